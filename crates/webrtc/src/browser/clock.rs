//! The page's clock, which never goes back and counts the time for which its machine slept.
//!
//! In most browsers `performance.now()` stands still in a sleep, though the other peers wait on. Only the date shows
//! one, and that can also be set. So each step of the date against that clock is taken for a sleep as long. A pause
//! that never was costs time at worst, where one that is missed can rank a player last for having given up.

use std::cell::Cell;

use js_sys::{Date, Reflect};
use skidline_sync::Time;
use web_sys::Performance;

use super::window;

/// In milliseconds. A browser may round both clocks to 100, and a sleep as short as this is missed by nobody.
const LEAST_STEP: f64 = 250.0;

/// All in milliseconds.
struct Clock {
    steady: Performance,
    /// What to add to that: its origin in Unix time, and all the steps so far.
    origin: Cell<f64>,
    /// The least and the most by which the date was ahead of it at the last reading.
    lead: Cell<(f64, f64)>,
}

thread_local! {
    static CLOCK: Clock = {
        let steady = window().performance().expect("a browser with wasm has this clock");
        let origin = Cell::new(steady.time_origin());
        Clock { steady, origin, lead: Cell::new((f64::NEG_INFINITY, f64::INFINITY)) }
    };
}

impl Clock {
    fn read(&self) -> Time {
        // On both sides of the date, so that being held up in between is not taken for a step.
        let (before, date, after) = (self.steady.now(), Date::now(), self.steady.now());
        let (least, most) = (date - after, date - before);
        let (was_least, was_most) = self.lead.replace((least, most));
        // A step back counts too: the date may have been set during a sleep, and hide it.
        let step = (least - was_most).max(was_least - most);
        if step > LEAST_STEP {
            self.origin.set(self.origin.get() + step);
        }
        self.at(after)
    }

    fn at(&self, steady: f64) -> Time {
        Time(((self.origin.get() + steady) * 1e3) as u64)
    }
}

/// The time now, in microseconds. It counts on from the wall clock as it was when the page was loaded.
///
/// It goes on while the machine sleeps. Setting the wall clock, either way, moves it forward by as much.
pub fn now() -> Time {
    CLOCK.with(Clock::read)
}

/// The time of the display's refresh for which this animation frame was called, which is steadier than the call.
pub fn refresh_time() -> Time {
    let began = window().document().and_then(|document| {
        let timeline = Reflect::get(&document, &"timeline".into()).ok()?;
        Reflect::get(&timeline, &"currentTime".into()).ok()?.as_f64()
    });
    let now = now();
    began.map_or(now, |began| CLOCK.with(|clock| clock.at(began)).min(now))
}
