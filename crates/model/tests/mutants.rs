//! The same check over a copy of the library's source with one rule damaged (see `build.rs`). It must
//! find each bug.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, PoisonError};

#[allow(unused)]
#[path = "../src"]
mod model {
    pub mod check;
}
use model::check;

#[allow(unused, clippy::all)]
mod code {
    include!(concat!(env!("OUT_DIR"), "/code.rs"));
    pub use self::roll::{Roll, Rules, history::History, verdict::*};
    pub use self::{agreement::*, checkpoints::*, halts::*};

    pub fn keeps(mutant: &str) -> bool {
        !crate::is(mutant)
    }
}

use check::{Case, Claim, Findings, Vote, search, walk};

/// There is one copy for all mutants, which is quick to build, so they take turns.
static TURN: Mutex<()> = Mutex::new(());
static MUTANT: AtomicU64 = AtomicU64::new(0);

/// Stands for a name. It is worked out by the compiler, since the damaged code asks very often.
#[inline(always)]
fn hash(name: &str) -> u64 {
    name.bytes().fold(0, |hash: u64, byte| hash.wrapping_mul(31).wrapping_add(byte.into()))
}

#[inline(always)]
fn is(name: &str) -> bool {
    MUTANT.load(Relaxed) == hash(name)
}

fn damaged(name: &'static str, check: impl FnOnce() -> Findings) -> Findings {
    let _turn = TURN.lock().unwrap_or_else(PoisonError::into_inner);
    MUTANT.store(hash(name), Relaxed);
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

/// Seat 0's input is late, and seat 2, which judges it, may be struck.
fn struck_juror(claim: Claim) -> Findings {
    search(Case::of(3).late(&[0]).suspects(&[2]).only(claim))
}

mutants! {
    no_lock breaks OneRuling in |_| Vote::of(4, 3).search();
    one_lacked breaks HadCounts in struck_juror;
    own_word breaks OneRoll in struck_juror;
    strike_unnoticed breaks OneRoll in struck_juror;
    blind_trust breaks OneRoll in |claim| search(Case::of(3).late(&[0]).firm(&[0]).only(claim));
    no_resumption breaks NoDeadlock in |claim| walk(Case::wild(3).only(claim), 0..100);
}
