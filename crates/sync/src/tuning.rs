//! The numbers that several components share, or that depend on one another, and how they must relate.
//!
//! What only one estimator uses stays beside it. What every peer must have the same is in `protocol`.

use std::ops::Range;
use std::time::Duration;

use crate::FRAMES_PER_SECOND;
use crate::base::time::{FRAME, Micros};
use crate::protocol::DELTA;
use crate::protocol::mark::Deadlines;

// The search for forks.

/// Beats between two digests to one peer, and two mentions of an address.
pub const DIGEST_BEATS: u32 = 20;

const _: () = {
    let period = FRAME.as_micros() * DIGEST_BEATS as u128;
    assert!(
        period < DELTA.as_micros(),
        "a digest must leave before its receiver can know it is stuck"
    );
    let kept = FRAME.as_micros() * ROLLS_KEPT as u128;
    assert!(kept > 5 * DELTA.as_micros(), "a search must find the rolls of the fork");
};

// How far ahead and how far back, in frames.

/// How far the race clock, and the button with it, runs on through a stall before it marks time.
pub const CLOCK_LEAD: i32 = 60;
/// The history runs at most this far ahead of the physics, since it keeps every frame between.
/// After a long fetch it must reach the newest certificate, or no frame stands and the physics never starts.
pub const MOST_UNPLAYED: i32 = MOST_AHEAD - CLOCK_LEAD;
/// Inputs further ahead of the decided frame are not stored. Both bounds grow by the time that a fetch takes.
pub const MOST_AHEAD: i32 = 60 * FRAMES_PER_SECOND;
/// Settled frames keep their rolls this long, to search for forks and to see what a strike undoes.
pub const ROLLS_KEPT: i32 = 150;
/// Settled inputs are kept this long for peers that fall behind.
pub const INPUTS_KEPT: i32 = 15 * FRAMES_PER_SECOND;
/// The most frames of inputs that are asked for instead of a snapshot.
pub const LONG_REPLAY: i32 = 12 * FRAMES_PER_SECOND;
/// How long clocks take to fall back into step after they have stood still or jumped.
pub const BACK_IN_STEP: i32 = FRAMES_PER_SECOND;
/// A stream this far beyond the allowance is no longer in good time, and a peer says that it is stalled for it.
pub const STALLED: i32 = 6;

const _: () = {
    assert!(CLOCK_LEAD > Deadlines::LONGEST, "a stalled peer must get to sign its verdicts");
    assert!(ROLLS_KEPT > CLOCK_LEAD + Deadlines::LONGEST, "what a strike can undo must be kept");
    assert!(LONG_REPLAY + CLOCK_LEAD < INPUTS_KEPT, "what is asked for must still be kept");
    assert!(INPUTS_KEPT < MOST_UNPLAYED && MOST_UNPLAYED < MOST_AHEAD, "a backlog must fit");
};

// Links.

/// A peer not heard for this long is out of touch, and a stream that hasn't grown no longer flows.
pub const IN_TOUCH: Duration = DELTA.saturating_add(FRAME);
/// The most that inputs can lag a beat and still be shown in time, without raising the lag by half a frame.
pub const TOLERANCE: Micros = Micros(15_100);
/// A peer can claim any round trip, and is waited for by no more than this one.
pub const LONGEST_ROUND_TRIP: Duration = Duration::from_millis(400);
/// The most frames of extra delay that distance and gaps earn, or that a juror asks for. Only a queue earns more.
pub const USUAL_EXTRA_DELAY: i32 = 10;

// Snapshots.

/// In bytes. A smaller one has come before the speed of a line could be measured.
pub const BIG_SNAPSHOT: u32 = 128 * 1024;
/// The most pieces asked of one peer and not yet received, and so the most that one is owed.
pub const PIECES_IN_FLIGHT: usize = 120;
/// How long a peer waits for more offers of a snapshot, and for the next piece of an outdated one.
pub const FETCH_PATIENCE: Duration = Duration::from_millis(1500);

const _: () = {
    assert!(FETCH_PATIENCE.as_millis() > 2 * LONGEST_ROUND_TRIP.as_millis(), "one loss is allowed");
};

// The end of a race.

/// How long a peer with the result in hand goes on trying to reach the last frame itself.
pub const CATCH_UP: Duration = Duration::from_secs(3);
/// How long a leaver stays unless the log removes it: to be removed and to see who has just gone, and at most.
pub const LEAVING: Range<Duration> = Duration::from_secs(2)..Duration::from_secs(79);
/// The frames after it has crossed the line for which a leaver stays a member.
pub const RUN_OUT: i32 = 4 * FRAMES_PER_SECOND;
/// Ample time to rule on a window that has closed.
pub const WINDOW_SLACK: Duration = Duration::from_secs(10);

const _: () = {
    let round_trip = LONGEST_ROUND_TRIP.as_millis();
    assert!(
        LEAVING.start.as_millis() > IN_TOUCH.as_millis() + 3 * round_trip,
        "so long a ruling takes"
    );
    assert!(LEAVING.end.as_millis() + round_trip < 80_000, "a leaver is gone within 80 s");
    assert!(WINDOW_SLACK.as_millis() > 5 * DELTA.as_millis() + 3 * round_trip, "and the end");
};
