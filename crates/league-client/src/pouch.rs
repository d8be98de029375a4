//! One player's [`Errands`], while they wait for its next request for a race.

use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use skidline_sync::{Bytes, Life, Summary};

use crate::platform::Instant;
use crate::{Done, Entry, Errands, MOST_RECEIPTS, Reached, Report};

/// How long a report waits, before it is sent by itself.
const WAIT_FOR_A_RIDE: Duration = Duration::from_secs(10);
/// While one life goes on asking. So the request that fetches its call seldom waits for the league's database.
const BOOKS_EVERY: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Pouch(Mutex<Contents>);

#[derive(Default)]
struct Contents {
    region: Option<String>,
    /// The life that asks for a race, and since when.
    life: Option<(Life, Instant)>,
    is_leaving: bool,
    /// With when it is to go by itself.
    report: Option<(Report, Instant)>,
    books: Vec<Bytes<8>>,
    /// When those last rode on a request of this life.
    asked_at: Option<Instant>,
    /// How many receipts had been kept when they were listed.
    receipts: u64,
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
    /// Gives the entry's [`waited_ms`](Entry::waited_ms).
    pub fn is_queueing(&self, entry: &Entry) -> u32 {
        let it = &mut *self.lock();
        it.region = entry.home().map(String::from);
        if let Some((_, since)) = it.life.filter(|it| it.0 == entry.life) {
            return since.elapsed().as_millis().clamp(1, u32::MAX.into()) as u32;
        }
        (it.life, it.asked_at) = (Some((entry.life, Instant::now())), None);
        0
    }

    pub fn leave(&self) {
        let it = &mut *self.lock();
        it.is_leaving = true;
        it.report.iter_mut().for_each(|it| it.1 = Instant::now());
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

    pub fn ask_about(&self, books: Vec<Bytes<8>>, receipts: u64) {
        let it = &mut *self.lock();
        it.books = if books.len() <= MOST_RECEIPTS { books } else { Vec::new() };
        it.receipts = receipts;
    }

    pub fn take_heard(&self) -> Option<Heard> {
        self.lock().heard.take()
    }

    pub fn pack(&self, greets: bool) -> Packed {
        let (it, at) = (&mut *self.lock(), Instant::now());
        let mut errands = Errands {
            report: it.report.as_ref().map(|it| it.0.clone()),
            greets,
            ..Errands::default()
        };
        if it.asked_at.is_none_or(|it| at >= it + BOOKS_EVERY) {
            (errands.books, it.asked_at) = (it.books.clone(), Some(at));
        }
        Packed { errands, receipts: it.receipts, at }
    }

    pub fn unpack(&self, Packed { errands, receipts, at }: Packed, done: Done) {
        let it = &mut *self.lock();
        it.report.take_if(|it| Some(&it.0) == errands.report.as_ref());
        if let Some(reached) = done.reached {
            it.heard = Some(Heard { reached, receipts, at });
        }
    }

    fn lock(&self) -> MutexGuard<'_, Contents> {
        self.0.lock().expect("nothing panics while it is held")
    }
}
