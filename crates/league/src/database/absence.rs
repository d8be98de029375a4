//! Whether the database is away. Only a copy that can go on without it keeps track.
//!
//! Meanwhile no request waits for it, and players are told to ask again ever later. So an outage does not bring a crowd.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::watch;

const LONGEST_WAIT: Duration = Duration::from_secs(20);

#[derive(Clone, Default)]
pub struct Absence(Arc<watch::Sender<Latest>>);

#[derive(Clone, Copy, Default)]
enum Latest {
    #[default]
    Never,
    Since(Instant),
    /// With its length.
    Ended(Instant, Duration),
}

impl Latest {
    fn is_away(&self) -> bool {
        matches!(self, Latest::Since(_))
    }
}

impl Absence {
    pub fn set(&self, is_away: bool) {
        self.0.send_if_modified(|it| {
            *it = match (*it, is_away) {
                (Latest::Since(then), false) => Latest::Ended(Instant::now(), then.elapsed()),
                (Latest::Never | Latest::Ended(..), true) => Latest::Since(Instant::now()),
                _ => return false,
            };
            true
        });
    }

    pub fn is_away(&self) -> bool {
        self.0.borrow().is_away()
    }

    pub async fn until(&self, is_away: bool) {
        let _the_sender_is_here =
            self.0.subscribe().wait_for(|it| it.is_away() == is_away).await.is_ok();
    }

    /// In seconds: as long as it has been away. Afterwards less, while the backlog is counted.
    pub fn ask_again_in(&self) -> u64 {
        let wait = match *self.0.borrow() {
            Latest::Never => Duration::ZERO,
            Latest::Since(then) => then.elapsed(),
            Latest::Ended(then, length) => (length / 2).saturating_sub(then.elapsed()) / 2,
        };
        wait.min(LONGEST_WAIT).as_secs().max(1)
    }
}
