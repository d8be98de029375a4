//! Getting a state that can be trusted.

pub mod fetch;
