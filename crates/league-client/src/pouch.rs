//! One player's [`Errands`], while they wait for its next request for a race.

use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use skidline_sync::{Bytes, Summary};
use tokio::sync::watch;

use crate::platform::Instant;
use crate::{Done, Entry, Errands, HandedIn, MOST_RECEIPTS, Reached, Report, Signed};

/// How long a result or a report waits, before it is sent by itself.
pub const WAIT_FOR_A_RIDE: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Pouch {
    contents: Mutex<Contents>,
    /// Whether the result still waits.
    waits: watch::Sender<bool>,
}

#[derive(Default)]
struct Contents {
    region: Option<String>,
    /// The race whose result may wait.
    may_wait: Option<String>,
    is_leaving: bool,
    result: Option<HandedIn>,
    /// With the result that it is for, until it is fetched.
    receipt: Option<(String, Signed)>,
    /// With when it is to go by itself.
    report: Option<(Report, Instant)>,
    books: Vec<Bytes<8>>,
    /// How many receipts had been kept when those were listed.
    receipts: u64,
    /// When they are to be checked.
    check_at: Option<Instant>,
    heard: Option<Heard>,
}

/// The league's answer about the books of the first so many `receipts`.
pub struct Heard {
    pub reached: Reached,
    pub receipts: u64,
    pub at: Instant,
}

/// Errands on their way. They stay in the pouch until they are answered, so a request that fails loses none.
pub struct Packed {
    pub errands: Errands,
    receipts: u64,
    at: Instant,
}

impl Pouch {
    /// The request that anything could ride on is going now, so nothing more waits for it.
    pub fn is_queueing(&self, entry: &Entry) {
        let it = &mut *self.lock();
        it.region = entry.home().map(String::from);
        it.may_wait = None;
    }

    /// The first seat's result never waits, so that a race is counted as soon as it ends.
    pub fn is_called(&self, race: String, seat: usize) {
        self.lock().may_wait = (seat > 0).then_some(race);
    }

    pub fn leave(&self) {
        let it = &mut *self.lock();
        it.is_leaving = true;
        self.waits.send_replace(false);
        it.report.iter_mut().for_each(|it| it.1 = Instant::now());
    }

    pub async fn while_the_result_waits(&self) {
        let _the_sender_is_here = self.waits.subscribe().wait_for(|it| !it).await.is_ok();
    }

    /// Whoever waits with a result checks no receipts meanwhile. So it goes once they are due, and the check rides with it.
    pub fn longest_wait(&self) -> Duration {
        let left = self.lock().check_at.map(|it| it.saturating_duration_since(Instant::now()));
        left.map_or(WAIT_FOR_A_RIDE, |it| it.min(WAIT_FOR_A_RIDE))
    }

    /// Says whether it may wait, which it may once.
    pub fn add_result(&self, race: &str, file: &[u8]) -> bool {
        let it = &mut *self.lock();
        let (Some(race), Ok(file)) = (it.may_wait.take_if(|it| it == race), str::from_utf8(file))
        else {
            return false;
        };
        it.result = Some(HandedIn { race, file: file.into() });
        self.waits.send_replace(!it.is_leaving);
        true
    }

    pub fn has_result(&self, file: &[u8]) -> bool {
        self.lock().result.as_ref().is_some_and(|it| it.file.as_bytes() == file)
    }

    /// Has the result go by its own route.
    pub fn drop_result(&self) {
        self.lock().result = None;
        self.waits.send_replace(false);
    }

    pub fn take_receipt(&self, file: &[u8]) -> Option<Signed> {
        self.lock().receipt.take_if(|it| it.0.as_bytes() == file).map(|it| it.1)
    }

    pub fn add_report(&self, race: &str, summary: Summary) {
        let it = &mut *self.lock();
        let wait = if it.is_leaving { Duration::ZERO } else { WAIT_FOR_A_RIDE };
        let report = Report { race: race.into(), region: it.region.clone(), summary };
        it.report = Some((report, Instant::now() + wait));
    }

    #[cfg(not(target_arch = "wasm32"))]
    pub fn has_report(&self) -> bool {
        self.lock().report.is_some()
    }

    /// Whether a report has waited for long enough. If so, it waits as long for its next try.
    pub fn is_report_due(&self) -> bool {
        let (it, now) = (&mut *self.lock(), Instant::now());
        it.report.as_mut().filter(|it| it.1 <= now).map(|it| it.1 = now + WAIT_FOR_A_RIDE).is_some()
    }

    pub fn ask_about(&self, books: Vec<Bytes<8>>, receipts: u64, check_at: Instant) {
        let it = &mut *self.lock();
        it.books = if books.len() <= MOST_RECEIPTS { books } else { Vec::new() };
        (it.receipts, it.check_at) = (receipts, Some(check_at));
    }

    pub fn take_heard(&self) -> Option<Heard> {
        self.lock().heard.take()
    }

    pub fn pack(&self, greets: bool) -> Packed {
        let it = &mut *self.lock();
        let errands = Errands {
            result: it.result.clone(),
            report: it.report.as_ref().map(|it| it.0.clone()),
            books: it.books.clone(),
            greets,
        };
        Packed { errands, receipts: it.receipts, at: Instant::now() }
    }

    pub fn unpack(&self, Packed { errands, receipts, at }: Packed, done: Done) {
        let it = &mut *self.lock();
        it.report.take_if(|it| Some(&it.0) == errands.report.as_ref());
        if let Some(sent) = it.result.take_if(|it| Some(&*it) == errands.result.as_ref()) {
            it.receipt = done.receipt.map(|it| (sent.file, it));
            self.waits.send_replace(false);
        }
        if let Some(reached) = done.reached {
            it.heard = Some(Heard { reached, receipts, at });
        }
    }

    fn lock(&self) -> MutexGuard<'_, Contents> {
        self.contents.lock().expect("nothing panics while it is held")
    }
}
