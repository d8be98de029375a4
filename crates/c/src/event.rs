//! The session's events, flattened for C.

use skidline_sync::{self as sync, Change, Frame, Obstacle, Seat};

use crate::game::NO_FRAME;

/// What happened. Later versions may add kinds.
#[repr(C)]
#[derive(Clone, Copy)]
pub enum EventKind {
    /// Datagrams have begun to come straight from the seat, for the first time or again.
    LinkUp,
    /// None has for half a second. The seat may still be racing, through the other peers.
    LinkDown,
    /// From the frame, the seat's inputs don't count. It may come back.
    Suspended,
    /// From the frame, they count again.
    Readmitted,
    /// From the frame, the seat is out for good.
    Removed,
    /// A quorum has signed the state at the frame.
    Certified,
    /// This peer gave up its state for the certified one at the frame.
    Loaded,
    /// This peer's state at the frame was wrong. The data folder gets the evidence.
    Diverged,
    /// The seat's input for the frame came too late, and plays as its last that counted. The seat
    /// races on. It comes just before that frame is settled.
    Dropped,
    /// The seat is set up differently, and can't race with this one. See skidline_peer_reason.
    OtherSettings,
    /// The seat is among those out of touch, without whom there is no quorum.
    Absent,
    /// The seat's state at the frame is not this one's, and no state has a quorum.
    OutOfSync,
    /// This process restarted or came late, and too few others are in touch to admit it.
    NotAdmitted,
    /// None of those four holds any longer, nor UNDECIDED.
    Unblocked,
    /// A quorum is in touch, but has certified nothing for 13 s or so. ABSENT follows for each seat that it waits for.
    Undecided,
}

/// News from the session.
#[repr(C)]
pub struct Event {
    pub kind: EventKind,
    /// 0 if the kind names no seat.
    pub seat: u8,
    /// SKIDLINE_NO_FRAME if the kind names no frame, or for the starting state.
    pub frame: i32,
}

impl Event {
    /// What C is told of `event`: one for each seat that it names.
    pub fn all_of(event: &sync::Event<u64>) -> Vec<Event> {
        use sync::Event::{Blocked, Dropped};
        let (kind, seats, frame) = match *event {
            Dropped { frame, seats } => (EventKind::Dropped, seats, frame.0),
            Blocked(Some(Obstacle::Settings { seats, .. })) => {
                (EventKind::OtherSettings, seats, NO_FRAME)
            }
            Blocked(Some(Obstacle::Absent(seats))) => (EventKind::Absent, seats, NO_FRAME),
            Blocked(Some(Obstacle::Stuck(seats))) => {
                let causes = [Obstacle::Undecided, Obstacle::Absent(seats)];
                return causes.iter().flat_map(|&it| Event::all_of(&Blocked(Some(it)))).collect();
            }
            Blocked(Some(Obstacle::Diverged { frame, seats })) => {
                (EventKind::OutOfSync, seats, frame.0)
            }
            _ => return Vec::from_iter(Event::of(event)),
        };
        let of = |seat: Seat| Event { kind, seat: seat.into(), frame };
        seats.iter().map(of).collect()
    }

    fn of(event: &sync::Event<u64>) -> Option<Event> {
        let (kind, seat, frame): (_, Option<Seat>, _) = match *event {
            sync::Event::LinkUp(seat) => (EventKind::LinkUp, Some(seat), Frame(NO_FRAME)),
            sync::Event::LinkDown(seat) => (EventKind::LinkDown, Some(seat), Frame(NO_FRAME)),
            sync::Event::Ruled { seat, change, frame, .. } => {
                let kind = match change {
                    Change::Suspend => EventKind::Suspended,
                    Change::Readmit => EventKind::Readmitted,
                    Change::Remove => EventKind::Removed,
                };
                (kind, Some(seat), frame)
            }
            sync::Event::Certified(certified) => (EventKind::Certified, None, certified.frame),
            sync::Event::Loaded { snapshot, .. } => (EventKind::Loaded, None, snapshot.frame),
            sync::Event::Diverged(ref divergence) => (EventKind::Diverged, None, divergence.frame),
            sync::Event::Blocked(Some(Obstacle::NotAdmitted)) => {
                (EventKind::NotAdmitted, None, Frame(NO_FRAME))
            }
            sync::Event::Blocked(Some(Obstacle::Undecided)) => {
                (EventKind::Undecided, None, Frame(NO_FRAME))
            }
            sync::Event::Blocked(None) => (EventKind::Unblocked, None, Frame(NO_FRAME)),
            _ => return None,
        };
        Some(Event { kind, seat: seat.map_or(0, u8::from), frame: frame.0 })
    }
}

#[cfg(test)]
mod tests;
