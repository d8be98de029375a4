//! The same check over a copy of the library's source with one rule damaged (see `build.rs`). It must
//! find each bug.

use std::sync::{Mutex, PoisonError, RwLock};

#[allow(unused)]
#[path = "../src"]
mod model {
    pub mod check;
}
use model::check;

#[allow(unused, clippy::all)]
mod code {
    use skidline_sync::wire::{Cut, Ruling, quorum};
    include!(concat!(env!("OUT_DIR"), "/code.rs"));
    pub use self::roll::{Roll, Rules, history::History, verdict::*};
    pub use self::{agreement::*, lineup::*, seals::*};
}

use check::{Case, Claim, Findings, Vote, search, walk};

/// There is one copy for all mutants, which is quick to build, so they take turns.
static TURN: Mutex<()> = Mutex::new(());
static MUTANT: RwLock<&str> = RwLock::new("");

fn is(name: &str) -> bool {
    *MUTANT.read().unwrap() == name
}

fn damaged(name: &'static str, check: impl FnOnce() -> Findings) -> Findings {
    let _turn = TURN.lock().unwrap_or_else(PoisonError::into_inner);
    *MUTANT.write().unwrap() = name;
    check()
}

macro_rules! mutants {
    ($($name:ident breaks $claim:ident in $check:expr;)*) => {$(
        #[test]
        fn $name() {
            let check = || $check(Claim::$claim);
            damaged(stringify!($name), check).assert_breaks(Claim::$claim);
            damaged("nothing", check).assert_sound(&[]);
        }
    )*};
}

/// Seat 0's input is late, and the stream of seat 2, which judges it, may be cut.
fn cut_juror(claim: Claim) -> Findings {
    search(Case::of(3).late(&[0]).suspects(&[2]).only(claim))
}

mutants! {
    no_lock breaks OneRuling in |_| Vote::of(4, 3).search();
    cut_lacked breaks HadCounts in cut_juror;
    cut_abstains breaks HadCounts in cut_juror;
    seal_ignored breaks SealersStand in cut_juror;
    lowest_cut breaks SealersStand in cut_juror;
    one_lacked breaks OneRoll in cut_juror;
    own_word breaks OneRoll in cut_juror;
    cut_unnoticed breaks OneRoll in cut_juror;
    blind_trust breaks OneRoll in |claim| search(Case::of(3).late(&[0]).firm(&[0]).only(claim));
    unbacked_seal breaks NoDeadlock in |claim| walk(Case::wild(4).liar(3).only(claim), 0..100);
    no_resumption breaks NoDeadlock in |claim| walk(Case::wild(3).only(claim), 0..100);
}
