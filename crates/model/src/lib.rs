//! A model check of one ruling, run over the library's own `Court`, `Agreement` and `Seals`.
//!
//! A [`check::Case`] says who takes part and what may happen to them. [`check::search`] covers
//! every run of a small case, and [`check::walk`] samples runs of a large one.

pub mod check;

/// The code under test. `tests/mutants.rs` builds `check` again over damaged copies of it.
mod code {
    pub use skidline_sync::wire::{Answer, Ballot, Court, Opinion, Patience, Say, Seal, View};
}
