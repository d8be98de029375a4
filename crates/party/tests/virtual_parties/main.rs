//! What a party promises, on a bad network that is not real. Every step also checks that no life is raced twice.

mod coming_and_going;
mod cups;
mod figures;
mod spikes;
mod starting;
mod talking;
mod world;
