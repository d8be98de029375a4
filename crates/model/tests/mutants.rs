//! The same check over copies of the library's source with one rule taken out (see `build.rs`).
//! It must find each bug.

#![allow(clippy::duplicate_mod)]

macro_rules! mutant {
    ($name:ident breaks $claim:ident in $($check:expr),+) => {
        #[path = "../src"]
        mod $name {
            #[allow(unused, clippy::all)]
            mod code {
                use skidline_sync::wire::{Cuts, Height, Ruling};
                include!(concat!(env!("OUT_DIR"), "/", stringify!($name), ".rs"));
            }
            #[allow(unused)]
            mod check;

            #[test]
            fn is_caught() {
                use check::*;
                $($check(Claim::$claim).assert_breaks(Claim::$claim);)+
            }
        }
    };
}

mutant!(no_lock breaks OneRuling in
    |claim| search(Case::rivals(4).only(claim)),
    |claim| walk(Case::rivals(8).with_rounds(3).only(claim), 1, 500_000));
mutant!(no_promise breaks NoQuorumUnaware in |claim| search(Case::readmission(4).only(claim)));
mutant!(any_height breaks ForegoneHolds in
    |claim| walk(Case::shortcut(6).with_last_silent().only(claim), 1, 2_000_000));
mutant!(unbound_accepts breaks ForegoneHolds in
    |claim| walk(Case::shortcut(4).with_rounds(2).only(claim), 1, 2_000_000));
mutant!(unbound_wishes breaks ForegoneHolds in
    |claim| walk(Case::shortcut(4).only(claim), 1, 2_000_000));
mutant!(gives_up breaks NoQuorumUndone in
    |claim| search(Case::blackout(4).with_last_silent().only(claim)));
mutant!(lowest_cut breaks SealsAreCovered in
    |claim| search(Case::seals(4).with_last_silent().only(claim)));
mutant!(no_release breaks NoDeadlock in |claim| search(Case::readmission(4).only(claim)));
