//! What this copy keeps for those whose heir it is.

use std::collections::{BTreeMap, HashMap};
use std::sync::{Mutex, MutexGuard};

use super::backlog::{Backlog, Calls};
use crate::tables::TermId;

#[derive(Default)]
pub struct Wards(Mutex<HashMap<TermId, Ward>>);

enum Ward {
    /// Its batches that the database may lack, by their number.
    AtWork(BTreeMap<u64, Calls>),
    /// For good. Its batches are in this copy's own backlog, up to this number.
    Ended(u64),
}

impl Wards {
    /// Says whether it has, and so whether those calls may go out.
    pub fn keep(&self, term: TermId, number: u64, calls: Calls) -> bool {
        match self.lock().entry(term).or_insert(Ward::AtWork(BTreeMap::new())) {
            Ward::AtWork(batches) => {
                batches.insert(number, calls);
                true
            }
            Ward::Ended(_) => false,
        }
    }

    /// Lets go of the batches up to `saved`. Says whether it has ended that term.
    pub(super) fn handle_ping(&self, term: TermId, saved: u64) -> bool {
        match self.lock().get_mut(&term) {
            Some(Ward::AtWork(batches)) => *batches = batches.split_off(&(saved + 1)),
            Some(Ward::Ended(_)) => return true,
            None => {}
        }
        false
    }

    /// Keeps no more for `term`. Says whether the database has all that it has kept.
    pub(super) fn end(&self, term: TermId, backlog: &Backlog) -> bool {
        let mut wards = self.lock();
        let last = match wards.remove(&term) {
            Some(Ward::AtWork(batches)) => backlog.inherit(batches.into_values()),
            Some(Ward::Ended(last)) => last,
            None => 0,
        };
        wards.insert(term, Ward::Ended(last));
        backlog.saved() >= last
    }

    pub(super) fn at_work(&self) -> Vec<TermId> {
        self.lock().iter().filter(|it| matches!(it.1, Ward::AtWork(_))).map(|it| *it.0).collect()
    }

    fn lock(&self) -> MutexGuard<'_, HashMap<TermId, Ward>> {
        self.0.lock().expect("nothing panics while it is held")
    }
}
