//! How a guest who is back from a crash tells that its race is no more.

use std::time::Duration;

use skidline_sync::{Config, Status, Time};

use crate::{Notice, Refusal};

/// How long the seats have to answer once the host has said that there is a newer race.
const SILENCE: Duration = Duration::from_secs(3);
/// It is done before the race gives up by itself.
const LONGEST: Duration = Duration::from_secs(50);

/// A crash leaves no note that a race is over, and the host may have left one that goes on without it.
/// So the guest rejoins, and goes to the host's next race only if no seat of its own tells it of the start.
/// To be in touch is not enough: that seat may be back from a crash too.
pub struct Lookout {
    began: Time,
    /// When the host first told of a newer race.
    told: Option<Time>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Advice {
    Wait,
    /// Say hello to the host, or go on listening. That takes a seat in its lobby, so it doesn't come first.
    Ask,
    /// Stay in the race, and ask no more.
    Stay,
    /// Drop the race as in a crash, and go to the lobby.
    MoveOn,
}

impl Lookout {
    pub fn new(now: Time) -> Lookout {
        Lookout { began: now, told: None }
    }

    /// `race` is how the rejoined race stands, and `notice` the host's newest answer.
    pub fn advise(&mut self, now: Time, race: Status, notice: Option<&Notice>) -> Advice {
        use Notice::{Calling, Filling, Gathering, Refused, Start};
        let is_newer = matches!(
            notice,
            Some(
                Gathering(_)
                    | Filling(_)
                    | Calling(_)
                    | Start(_)
                    | Refused(Refusal::Started | Refusal::Full)
            )
        );
        self.told = is_newer.then(|| self.told.unwrap_or(now));
        // For so long its race may still keep its seat.
        let window = Config::default().rejoin_window;
        if race != Status::Lobby || now - self.began > LONGEST {
            Advice::Stay
        } else if now - self.began > window && self.told.is_some_and(|told| now - told > SILENCE) {
            Advice::MoveOn
        } else if now - self.began > window - SILENCE {
            Advice::Ask
        } else {
            Advice::Wait
        }
    }
}
