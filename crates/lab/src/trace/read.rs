//! Reads a trace, passing over unknown events and fields, and the line that a kill tore.

use std::borrow::Cow;

use serde::de::value::StrDeserializer;
use serde::{Deserialize, Deserializer};
use skidline_sync::{Certified, Change, Frame, Hash, LoadReason, PerSeat, Seat, Why};

use super::{End, Entry, Inputs, Line, Outcome, Ruling, Settings, WakeLate};
use crate::scenario::Lie;

/// A line that is not in the format.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("line {number}: {problem}")]
pub struct BadLine {
    /// Counted from 1.
    pub number: usize,
    pub problem: String,
}

/// Reads a whole trace.
pub fn parse(text: &[u8]) -> Result<Vec<Line>, BadLine> {
    let mut lines = Vec::new();
    let rows = text.split(|&byte| byte == b'\n').zip(1..);
    let mut rows = rows.filter(|(row, _)| !row.trim_ascii().is_empty()).peekable();
    while let Some((row, number)) = rows.next() {
        match parse_line(row) {
            Ok(line) => lines.extend(line),
            Err(problem) => {
                let dies_here = rows.peek().is_none_or(|(next, _)| as_start(next).is_some());
                if let Some(start) = start_after_tear(row) {
                    lines.push(start);
                } else if !(dies_here && is_torn(row)) {
                    return Err(BadLine { number, problem });
                }
            }
        }
    }
    Ok(lines)
}

/// Whether `row` is the beginning of a line. A power cut can leave zeros in place of the rest.
fn is_torn(row: &[u8]) -> bool {
    let written = row.split(|&byte| byte == 0).next().unwrap_or_default();
    written.first().is_none_or(|&byte| byte == b'{')
        && serde_json::from_slice::<Named>(written).is_err_and(|error| error.is_eof())
}

fn as_start(row: &[u8]) -> Option<Line> {
    parse_line(row).ok().flatten().filter(|line| matches!(line.entry, Entry::Start { .. }))
}

/// The `start` that a new process wrote straight after a torn line.
fn start_after_tear(row: &[u8]) -> Option<Line> {
    let opening = row.iter().rposition(|&byte| byte == b'{')?;
    as_start(&row[opening..])
}

/// `None` for an event that this version doesn't know.
fn parse_line(row: &[u8]) -> Result<Option<Line>, String> {
    const KNOWN: [&str; 14] = [
        "start",
        "settings",
        "input",
        "show",
        "wait",
        "settle",
        "checkpoint",
        "vote",
        "ruling",
        "drop",
        "load",
        "held",
        "lie",
        "end",
    ];
    match serde_json::from_slice::<Fields>(row) {
        Ok(fields) => fields.line(),
        // An unknown event may use a known field's name for something else.
        Err(error) => match serde_json::from_slice::<Named>(row) {
            Ok(named) if !KNOWN.contains(&named.ev.as_str()) => Ok(None),
            _ => Err(error.to_string().replace("line 1 column", "column")),
        },
    }
}

#[derive(Deserialize)]
struct Named {
    ev: String,
}

/// The fields of all the events.
#[derive(Deserialize)]
struct Fields<'a> {
    t: u64,
    #[serde(borrow)]
    ev: Cow<'a, str>,
    clock: Option<String>,
    settings: Option<Settings>,
    frame: Option<Frame>,
    frames: Option<u32>,
    value: Option<u8>,
    rollback: Option<u32>,
    work_us: Option<u64>,
    inputs: Option<PerSeat<Option<u8>>>,
    #[serde(default, deserialize_with = "any_hash")]
    hash: Option<Hash>,
    signers: Option<Vec<Seat>>,
    seats: Option<Vec<Seat>>,
    fair: Option<bool>,
    kind: Option<Change>,
    seat: Option<Seat>,
    why: Option<String>,
    us: Option<u64>,
    lie: Option<Lie>,
    attempts: Option<u64>,
    outcome: Option<Outcome>,
    sent_bytes: Option<u64>,
    cpu_us: Option<u64>,
    wake_late_us: Option<WakeLate>,
    rss_kb: Option<u64>,
}

impl Fields<'_> {
    fn line(self) -> Result<Option<Line>, String> {
        let frame = || needed(self.frame, "frame");
        let entry = match &*self.ev {
            "start" => Entry::Start { clock: self.clock },
            "settings" => Entry::Settings(needed(self.settings, "settings")?),
            "input" => {
                Entry::Input { frame: frame()?, value: button(needed(self.value, "value")?)? }
            }
            "show" => Entry::Show {
                frame: frame()?,
                rollback: needed(self.rollback, "rollback")?,
                work_us: needed(self.work_us, "work_us")?,
            },
            "wait" => Entry::Wait {
                frame: frame()?,
                seats: needed(self.seats.as_ref(), "seats")?.iter().copied().collect(),
            },
            "settle" => Entry::Settle {
                frame: frame()?,
                inputs: self.inputs()?,
                hash: needed(self.hash, "hash")?,
            },
            "checkpoint" => Entry::Checkpoint(self.certified()?),
            "vote" => Entry::Vote { frame: frame()?, fair: needed(self.fair, "fair")? },
            "ruling" => Entry::Ruling(Ruling {
                kind: needed(self.kind, "kind")?,
                seat: needed(self.seat, "seat")?,
                frame: frame()?,
                why: self.why::<Why>().ok(),
            }),
            "drop" => Entry::Drop {
                seat: needed(self.seat, "seat")?,
                frame: frame()?,
                frames: needed(self.frames, "frames")?,
            },
            "load" => Entry::Load { snapshot: self.certified()?, why: self.why::<LoadReason>()? },
            "blocked" => Entry::Blocked { why: Some(needed(self.why, "why")?) },
            "unblocked" => Entry::Blocked { why: None },
            "held" => Entry::Held { us: needed(self.us, "us")? },
            "delay" => Entry::Delay { frames: needed(self.frames, "frames")? },
            "lie" => Entry::Lie {
                lie: needed(self.lie, "lie")?,
                attempts: needed(self.attempts, "attempts")?,
            },
            "end" => Entry::End(End {
                outcome: needed(self.outcome, "outcome")?,
                sent_bytes: needed(self.sent_bytes, "sent_bytes")?,
                cpu_us: needed(self.cpu_us, "cpu_us")?,
                wake_late_us: self.wake_late_us,
                rss_kb: self.rss_kb,
            }),
            _ => return Ok(None),
        };
        Ok(Some(Line { t: self.t, entry }))
    }

    fn inputs(&self) -> Result<Inputs, String> {
        let mut inputs = Inputs::default();
        for (seat, value) in needed(self.inputs, "inputs")?.iter() {
            inputs[seat] = value.map(button).transpose()?;
        }
        Ok(inputs)
    }

    fn certified(&self) -> Result<Certified, String> {
        Ok(Certified {
            frame: needed(self.frame, "frame")?,
            hash: needed(self.hash, "hash")?,
            signers: needed(self.signers.as_ref(), "signers")?.iter().copied().collect(),
        })
    }

    fn why<T: serde::de::DeserializeOwned>(&self) -> Result<T, String> {
        let why = needed(self.why.as_deref(), "why")?;
        T::deserialize(StrDeserializer::<serde_json::Error>::new(why)).map_err(|e| e.to_string())
    }
}

fn needed<T>(value: Option<T>, name: &str) -> Result<T, String> {
    value.ok_or_else(|| format!("missing field `{name}`"))
}

fn button(value: u8) -> Result<bool, String> {
    match value {
        0 | 1 => Ok(value == 1),
        _ => Err(format!("an input is 0 or 1, not {value}")),
    }
}

/// The format doesn't fix a hash's length. Hashes are only compared, so others are hashed to fit.
fn any_hash<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<Hash>, D::Error> {
    let text = <&str>::deserialize(deserializer)?;
    if !text.bytes().all(|byte| byte.is_ascii_hexdigit()) {
        return Err(serde::de::Error::custom("a hash is a hex string"));
    }
    Ok(Some(text.parse().unwrap_or_else(|_| Hash::of(text.as_bytes()))))
}
