//! The pace of the screen. Frames come in batches, so it keeps some in hand.

use skidline_sync::{FRAMES_PER_SECOND, Time};

/// The frames that it waits for before it plays: a batch, and time to have a lost datagram again.
const CUSHION: u32 = 45;
/// With more in hand it plays a little faster, and with far more it jumps.
const AMPLE: u32 = 75;
const FASTER: f64 = 1.05;
const FAR_TOO_MANY: u32 = 180;
/// The most frames that one tick simulates.
const MOST_AT_ONCE: u32 = 120;

#[derive(Debug, Default)]
pub struct Pace {
    /// While it plays: when it last looked, and how much of the newest frame's time had passed.
    playing: Option<(Time, f64)>,
    is_jumping: bool,
}

impl Pace {
    pub fn is_playing(&self) -> bool {
        self.playing.is_some()
    }

    pub fn fraction(&self) -> f32 {
        self.playing.map_or(1.0, |(_, fraction)| fraction as f32)
    }

    /// How many of the frames in hand to show now. Once the race is no longer live there is nothing to catch up with.
    pub fn poll_due(&mut self, in_hand: u32, is_live: bool, now: Time) -> u32 {
        self.is_jumping = is_live && in_hand > if self.is_jumping { AMPLE } else { FAR_TOO_MANY };
        let Some((then, fraction)) = self.playing else {
            let may_start = in_hand >= if is_live { CUSHION } else { 1 };
            self.playing = may_start.then_some((now, 0.0));
            return may_start.into();
        };
        let speed = if is_live && in_hand > AMPLE { FASTER } else { 1.0 };
        let passed = fraction + (now - then).as_secs_f64() * f64::from(FRAMES_PER_SECOND) * speed;
        let due = if self.is_jumping { in_hand - CUSHION } else { passed as u32 }.min(MOST_AT_ONCE);
        self.playing = (due <= in_hand).then_some((now, passed.fract()));
        due.min(in_hand)
    }
}
