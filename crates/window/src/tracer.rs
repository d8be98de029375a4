//! The trace of a person's seat, for `skidline check`. `docs/formats.md` has the format.
//!
//! The lab writes those of its own bots. This is for the window and the page, which carry no lab.

use std::sync::Arc;
use std::time::Duration;

use serde_json::{Value, json};
use skidline_kart::Controls;
#[cfg(not(target_arch = "wasm32"))]
use skidline_net::now;
use skidline_sync::{
    Certified, Ending, Event, Feed, Frame, Hash, Input, PerSeat, Seat, Seats, Stats, Time,
};
#[cfg(target_arch = "wasm32")]
use skidline_webrtc::now;

/// Two frames. With no refresh for longer than this, something has held the game's thread for over one.
const HELD: Duration = Duration::from_micros(33_334);

/// The IP and UDP headers that a trace counts for each datagram, whatever really carries it.
const HEADER_BYTES: u64 = 28;

/// Takes whole lines, and whether they say what was signed. Those should be written before the others see it.
pub type Sink = Arc<dyn Fn(&str, bool) + Send + Sync>;

pub struct Tracer {
    write: Sink,
    /// From this machine's clock to the wall clock, which a driver of browsers can read too.
    to_wall: i64,
    is_listening: bool,
    lines: String,
    /// The newest frame simulated since the last load, and the deepest rewind since the last show.
    newest: Frame,
    rewind: i32,
    /// Whose inputs don't count in the frame that is about to be settled.
    dropped: Seats,
    refreshed: Option<Time>,
    /// The longest refresh since the last show, and all of them together.
    work: (Duration, Duration),
}

impl Tracer {
    pub fn start(seat: Seat, write: Sink) -> Tracer {
        #[cfg(not(target_arch = "wasm32"))]
        let wall = std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_micros();
        #[cfg(target_arch = "wasm32")]
        let wall = now().0;
        let mut tracer = Tracer {
            write,
            to_wall: wall as i64 - now().0 as i64,
            is_listening: false,
            lines: String::new(),
            newest: Frame::START,
            rewind: 0,
            dropped: Seats::NONE,
            refreshed: None,
            work: Default::default(),
        };
        tracer.add(now(), "start", json!({ "clock": format!("wall clock of seat {seat}") }));
        tracer.flush();
        tracer
    }

    /// What writes the `input` lines, where the node runs. Only the first call gives it.
    pub fn poll_listener(&mut self) -> Option<impl FnMut(&Feed) + Send + use<>> {
        let (write, to_wall) = (self.write.clone(), self.to_wall);
        (!std::mem::replace(&mut self.is_listening, true)).then_some(move |feed: &Feed| {
            for event in feed.events() {
                if let Event::Signed { frame, input, read_at } = *event {
                    let value = u8::from(Controls::from_bits(input).button);
                    write(
                        &line(read_at, to_wall, "input", json!({ "frame": frame, "value": value })),
                        true,
                    );
                }
            }
        })
    }

    pub fn handle_step(&mut self, frame: Frame) {
        self.rewind = self.rewind.max(self.newest + 1 - frame);
        self.newest = self.newest.max(frame);
    }

    pub fn handle_settled(&mut self, frame: Frame, inputs: &[Option<Controls>], saved: &[u8]) {
        let dropped = std::mem::take(&mut self.dropped);
        let input =
            |seat: Seat| inputs.get(seat.index()).copied()?.filter(|_| !dropped.contains(seat));
        let inputs = PerSeat::from_fn(|seat| input(seat).map(|it| u8::from(it.button))).0;
        self.add(
            now(),
            "settle",
            json!({ "frame": frame, "inputs": inputs, "hash": Hash::of(saved) }),
        );
    }

    pub fn handle_event(&mut self, event: &Event<Controls>) {
        let certified = |Certified { frame, hash, signers }| json!({ "frame": frame, "hash": hash, "signers": Vec::from_iter(signers) });
        match *event {
            Event::Certified(checkpoint) => self.add(now(), "checkpoint", certified(checkpoint)),
            Event::Ruled { seat, change, frame, why } => {
                self.add(
                    now(),
                    "ruling",
                    json!({ "kind": change, "seat": seat, "frame": frame, "why": why }),
                );
            }
            Event::Loaded { snapshot, why } => {
                let mut fields = certified(snapshot);
                (fields["why"], self.newest) = (json!(why), snapshot.frame);
                self.add(now(), "load", fields);
                // The node may sign as soon as it hears of this.
                self.flush();
            }
            Event::Dropped { frame, seats } => {
                self.dropped = seats;
                for seat in seats {
                    self.add(now(), "drop", json!({ "seat": seat, "frame": frame, "frames": 1 }));
                }
            }
            Event::Blocked(Some(obstacle)) => {
                self.add(now(), "blocked", json!({ "why": obstacle.to_string() }))
            }
            Event::Blocked(None) => self.add(now(), "unblocked", json!({})),
            _ => {}
        }
    }

    /// The refresh that `began` then is over. A frame is `shown` at the time of the display's own refresh.
    pub fn handle_refresh(&mut self, began: Time, shown: Option<(Time, Frame)>) {
        let took = now() - began;
        self.work = (self.work.0.max(took), self.work.1 + took);
        let away = self.refreshed.replace(now()).map_or(Duration::ZERO, |last| began - last);
        if away > HELD {
            self.add(began, "held", json!({ "us": (away - HELD / 2).as_micros() as u64 }));
        }
        if let Some((at, frame)) = shown {
            let (rollback, work) =
                (std::mem::take(&mut self.rewind), std::mem::take(&mut self.work.0));
            let work_us = work.as_micros() as u64;
            self.add(
                at,
                "show",
                json!({ "frame": frame, "rollback": rollback, "work_us": work_us }),
            );
        }
        self.flush();
    }

    /// Its `cpu_us` is only the time in the game's refreshes, since a page can know no more.
    pub fn end(mut self, outcome: &str, stats: &Stats) {
        let sent_bytes = stats.sent_bytes + stats.sent_datagrams * HEADER_BYTES;
        let cpu_us = self.work.1.as_micros() as u64;
        self.add(
            now(),
            "end",
            json!({ "outcome": outcome, "sent_bytes": sent_bytes, "cpu_us": cpu_us }),
        );
        self.flush();
    }

    fn add(&mut self, at: Time, ev: &str, fields: Value) {
        self.lines += &line(at, self.to_wall, ev, fields);
    }

    fn flush(&mut self) {
        (self.write)(&std::mem::take(&mut self.lines), false);
    }
}

fn line(at: Time, to_wall: i64, ev: &str, mut fields: Value) -> String {
    let t = at.0.saturating_add_signed(to_wall);
    (fields["t"], fields["ev"]) = (t.into(), ev.into());
    format!("{fields}\n")
}

pub fn outcome(ending: &Ending) -> &'static str {
    match ending {
        Ending::Finished(_) => "finished",
        Ending::Void(_) => "void",
        Ending::Removed(_) => "removed",
        Ending::Left => "left",
        Ending::NoQuorum(_) => "no_quorum",
    }
}
