//! The lines that players have at home, or on the move.

use rand::RngExt;
use skidline_sync::Seat;

use super::{any, pick};
use crate::scenario::{Recording, SeatSpec};
use crate::seed::{Dice, Seed};

/// A kind of line.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Line {
    Wired,
    Wifi,
    PoorWifi,
    Cellular,
    /// An uplink of 1 Mbit/s or less.
    Thin,
    /// One of under 400 kbit/s, which only a strained population has.
    Narrow,
}

impl Line {
    pub(super) fn draw(dice: &mut Dice) -> Line {
        use Line::{Cellular, PoorWifi, Thin, Wifi, Wired};
        pick(dice, &[(Wired, 35), (Wifi, 42), (PoorWifi, 11), (Cellular, 7), (Thin, 5)])
    }

    pub(super) fn is_wireless(self) -> bool {
        !matches!(self, Line::Wired | Line::Thin | Line::Narrow)
    }

    /// One line of this kind.
    pub(super) fn spec(self, seat: Seat, mobile: &[[Recording; 2]], dice: &mut Dice) -> SeatSpec {
        let broadband = SeatSpec {
            uplink_kbit: Some(any(dice, &[5e3, 10e3, 20e3])),
            downlink_kbit: Some(50e3),
            queue_ms: Some(any(dice, &[50.0, 100.0, 250.0])),
            ..SeatSpec::plain(seat)
        };
        match self {
            Line::Wired => broadband,
            Line::Wifi => SeatSpec {
                loss: dice.random_range(0.0..0.005),
                clump_ms: dice.random_range(2.0..8.0),
                spike_every_s: dice.random_range(40.0..120.0),
                spike_ms: dice.random_range(40.0..90.0),
                ..broadband
            },
            Line::PoorWifi => SeatSpec {
                loss: dice.random_range(0.01..0.03),
                clump_ms: dice.random_range(12.0..28.0),
                spike_every_s: dice.random_range(15.0..40.0),
                spike_ms: dice.random_range(80.0..160.0),
                outage_every_s: dice.random_range(10.0..30.0),
                outage_ms: dice.random_range(40.0..100.0),
                ..broadband
            },
            Line::Cellular => {
                let [uplink_trace, downlink_trace] = any(dice, mobile).map(Some);
                SeatSpec {
                    uplink_trace,
                    downlink_trace,
                    queue_ms: Some(600.0),
                    loss: dice.random_range(0.0..0.005),
                    clump_ms: dice.random_range(6.0..14.0),
                    ..SeatSpec::plain(seat)
                }
            }
            Line::Thin => SeatSpec {
                uplink_kbit: Some(any(dice, &[600.0, 800.0, 1000.0])),
                downlink_kbit: Some(8000.0),
                queue_ms: Some(any(dice, &[200.0, 400.0, 800.0])),
                ..broadband
            },
            Line::Narrow => SeatSpec {
                uplink_kbit: Some(pick(dice, &[(128.0, 1), (192.0, 2), (256.0, 4), (384.0, 3)])),
                downlink_kbit: Some(2000.0),
                queue_ms: Some(any(dice, &[200.0, 400.0, 800.0])),
                ..broadband
            },
        }
    }
}

/// A minute of a made-up mobile link: 2 to 6 Mbit/s up, 4 to 12 down, and three gaps of 50 to 300 ms.
pub(super) fn mobile_link(seed: Seed, index: usize) -> [Recording; 2] {
    let dice = &mut seed.dice("mobile link", index);
    let gaps = [0, 20_000, 40_000].map(|third| {
        let start = third + dice.random_range(500..19_000);
        start..start + any(dice, &[50, 70, 90, 120, 180, 300])
    });
    [("up", 2e3..6e3), ("down", 4e3..12e3)].map(|(way, rates)| {
        let (mut now, mut until, mut kbit, mut chances) = (0.0, 0.0, 0.0, Vec::new());
        while now < 59_980.0 {
            if now >= until {
                (kbit, until) = (dice.random_range(rates.clone()), now + 500.0);
            }
            now += (8 * Recording::BYTES) as f64 / kbit * dice.random_range(0.2..1.8);
            chances.extend(Some(now as u32).filter(|ms| !gaps.iter().any(|gap| gap.contains(ms))));
        }
        chances.push(60_000);
        Recording::made_up(format!("mobile-{index}.{way}"), chances.into())
    })
}
