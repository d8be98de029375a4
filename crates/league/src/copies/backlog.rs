//! The calls that go out before the database has them, and the heir that keeps them meanwhile.
//!
//! A call that is owed is never taken back, since the heir may save it at any time. The heir changes only while nothing is owed.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use skidline_league_client::CopyName;
use tokio::sync::watch;

use crate::queue::Made;
use crate::tables::TermId;

pub type Calls = Arc<[Made]>;

#[derive(Default)]
pub struct Backlog {
    state: Mutex<State>,
    /// The number of the last batch that the database has.
    saved: watch::Sender<u64>,
}

#[derive(Default)]
struct State {
    heir: Option<Heir>,
    /// Oldest first, each with its number and with when it came.
    batches: VecDeque<(u64, Instant, Calls)>,
    last: u64,
}

#[derive(Clone, Copy)]
pub struct Heir {
    pub name: CopyName,
    /// The term whose row names it.
    pub term: TermId,
    /// After this, other copies may take it that no more calls are made.
    pub until: Instant,
}

impl Backlog {
    /// The heir, while it may be given calls.
    pub fn heir(&self) -> Option<Heir> {
        self.lock().heir.filter(|it| Instant::now() < it.until)
    }

    /// The database has committed a beat that names it.
    pub fn set_heir(&self, heir: Option<Heir>) {
        self.lock().heir = heir;
    }

    /// Does without the heir, unless something is owed. Says whether it does.
    pub fn dismiss_heir(&self) -> bool {
        let state = &mut *self.lock();
        state.heir.take_if(|_| state.batches.is_empty());
        state.batches.is_empty()
    }

    /// Owes the database these `calls` of `term`, if there is an heir to keep them. Gives that, and their number.
    pub fn owe(&self, term: TermId, calls: &Calls) -> Option<(CopyName, u64)> {
        let state = &mut *self.lock();
        let heir = state.heir.filter(|it| it.term == term && Instant::now() < it.until)?;
        Some((heir.name, state.push(calls.clone())))
    }

    /// Takes over what another copy owed, and gives the number of the last.
    pub fn inherit(&self, batches: impl Iterator<Item = Calls>) -> u64 {
        let state = &mut *self.lock();
        batches.map(|it| state.push(it)).last().unwrap_or(0)
    }

    /// The oldest batches, until they have so many `races`, and the number of the last.
    pub fn oldest(&self, races: usize) -> Option<(u64, Vec<Calls>)> {
        let (state, mut count) = (self.lock(), 0);
        let has_room = |it: &&(_, _, Calls)| {
            let before = count;
            count += it.2.len();
            before < races
        };
        let some = Vec::from_iter(state.batches.iter().take_while(has_room));
        Some((some.last()?.0, some.iter().map(|it| it.2.clone()).collect()))
    }

    pub fn handle_saved(&self, number: u64) {
        let batches = &mut self.lock().batches;
        batches.drain(..batches.partition_point(|it| it.0 <= number));
        self.saved.send_replace(number);
    }

    pub fn saved(&self) -> u64 {
        *self.saved.borrow()
    }

    pub async fn until_saved(&self, number: u64) {
        let _the_sender_is_here = self.saved.subscribe().wait_for(|&it| it >= number).await.is_ok();
    }

    /// How long the oldest has been owed.
    pub fn age(&self) -> Duration {
        self.lock().batches.front().map_or(Duration::ZERO, |it| it.1.elapsed())
    }

    pub fn races(&self) -> usize {
        self.lock().batches.iter().map(|it| it.2.len()).sum()
    }

    fn lock(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("nothing panics while it is held")
    }
}

impl State {
    fn push(&mut self, calls: Calls) -> u64 {
        self.last += 1;
        self.batches.push_back((self.last, Instant::now(), calls));
        self.last
    }
}
