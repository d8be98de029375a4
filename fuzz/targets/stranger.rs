//! Datagrams from someone with no key.

#![no_main]

use std::cell::RefCell;

use skidline_fuzz::{Phase, Table, stranger};

thread_local! {
    /// A stranger changes nothing, so the same races serve for every input.
    static TABLES: RefCell<[Table; Phase::ALL.len()]> = RefCell::new(Phase::ALL.map(Table::at));
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    if let Some((&phase, input)) = input.split_first() {
        let phase = usize::from(phase) % Phase::ALL.len();
        TABLES.with_borrow_mut(|tables| stranger::intrude(&mut tables[phase], input));
    }
});
