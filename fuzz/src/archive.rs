//! Files of version 3 that a stranger sends with their roster, and so has signed with every key.
//!
//! No mutation finds a signature, so only this takes the frozen reader's roll through logs and marks that no race had.

use arbitrary::Unstructured;
use serde_json::{Value, json};
use skidline_sync::wire::encode;
use skidline_sync::{
    Bytes, Frame, Hash, InvalidReplay, RaceResult, Replay, Replayed, Roster, Seat, Seats,
};

use crate::game::Stir;
use crate::table::key;

/// Far enough for the roll to compare states twice.
const LAST: Frame = Frame(400);

struct Forger<'a> {
    bytes: Unstructured<'a>,
    seats: Seats,
    race: Hash,
    start: Hash,
    rulings: Hash,
    log: Vec<Value>,
}

/// Draws a race, and has it replayed. Gives the last frame that its inputs lead to.
pub fn play(bytes: &[u8]) -> Result<Frame, InvalidReplay> {
    let mut bytes = Unstructured::new(bytes);
    let seats = Seats::first(2 + bytes.arbitrary::<u8>().map_or(0, usize::from) % 7);
    let keys = Vec::from_iter(seats.iter().map(|seat| key(seat).public()));
    let roster: Roster =
        serde_json::from_value(json!({ "race": "old", "keys": keys })).expect("a roster");
    let (race, (start, rulings, log)) = (Hash::of(&encode(&("old", keys))), Default::default());
    let mut forger = Forger { bytes, seats, race, start, rulings, log };
    let mut lines = vec![forger.begin()];
    (0..forger.byte() % 6).for_each(|_| forger.amend());
    for first in (-90..LAST.0 + 30).step_by(64) {
        lines.extend(seats.iter().map(|seat| forger.claim(seat, first, 0)));
    }
    let (result, file) =
        (forger.void(), String::from_iter(lines.iter().map(|it| format!("{it}\n"))));
    let replay = Replay::parse(file.as_bytes()).expect("it is well formed");
    let game = |_: &str| Some(Stir { seats: seats.len(), last: LAST });
    Replayed::check(&roster, &result, &[replay], game).map(|race| race.last)
}

impl Forger<'_> {
    fn byte(&mut self) -> u8 {
        self.bytes.arbitrary().unwrap_or(0)
    }

    /// Mostly nothing.
    fn rare(&mut self) -> u8 {
        if self.byte() < 160 { 0 } else { self.byte() }
    }

    fn frame(&mut self) -> Frame {
        match self.byte() {
            0..250 => Frame(2 * i32::from(self.byte()) - 91),
            _ => Frame(self.bytes.arbitrary().unwrap_or(0)),
        }
    }

    fn terms(&mut self) -> Vec<(u8, u8)> {
        let (seats, term) = (self.rare(), self.rare() % 2);
        (0..8).filter(|seat| seats >> seat & 1 == 1).map(|seat| (seat, term)).collect()
    }

    fn sign(&self, seat: Seat, kind: u8, binding: Hash, body: &[u8]) -> Value {
        let context = encode(&(b"skidline/2", self.race, binding, kind, seat));
        json!(key(seat).sign(&[&context, body].concat()))
    }

    fn rule(&mut self, ruling: Value, encoded: Vec<u8>) {
        let (height, precommit) = (self.log.len() as u32, 1u8);
        let vote = [encode(&(height, 0u32, precommit)), encoded.clone()].concat();
        let sign = |seat| (seat, self.sign(seat, 2, self.rulings, &vote));
        let signatures = Vec::from_iter(self.seats.iter().map(sign));
        let body = json!({ "height": height, "round": 0, "ballot": { "precommit": ruling } });
        self.log.push(json!({ "body": body, "signatures": signatures }));
        let before = if height == 0 { &[][..] } else { &self.rulings.0 };
        self.rulings = Hash::of(&[before, &encoded].concat());
    }

    /// Rules the start, and gives the replay's first line.
    fn begin(&mut self) -> Value {
        let interval = 120u16.wrapping_add_signed((self.rare() as i8).into());
        let window = [0, 500, 2000, u64::MAX][usize::from(self.byte() % 4)];
        let mut saved = Frame::START.0.to_le_bytes().to_vec();
        saved.resize(crate::game::SAVED_BYTES, 0);
        let state = Hash::of(&saved);
        let mut setup = Hash::of(&encode(&(6u8, 2u8, interval, window, "", state)));
        let legible = (6u8, 2u8, interval.to_le_bytes(), (window as u16).to_le_bytes());
        setup.0[..10].copy_from_slice(&encode(&(legible, Bytes::<4>::of(b""))));
        let lives = [(); 8].map(|()| Some(Bytes([0; 8])));
        self.rule(
            json!({ "start": { "lives": lives, "setup": setup } }),
            encode(&(0u8, lives, setup)),
        );
        self.start = self.rulings;
        let conditions = json!({ "input_delay": 6, "max_rollback": 2, "checkpoint_interval": interval,
            "rejoin_window_ms": window, "rules": "", "state": state });
        json!({ "race": { "start": self.start, "conditions": conditions } })
    }

    fn amend(&mut self) {
        let (frame, out, terms) = (self.frame(), self.byte(), self.terms());
        match self.byte() % 2 {
            0 => self.rule(
                json!({ "strike": { "after": frame, "out": out, "kept": out % 3, "short": 0 } }),
                encode(&(2u8, frame, out, out % 3, 0u8)),
            ),
            _ => self.rule(
                json!({ "resume": { "frame": frame, "terms": terms } }),
                encode(&(3u8, frame, &terms)),
            ),
        }
    }

    /// A line with 64 frames of one input, and of two marks.
    fn claim(&mut self, seat: Seat, first: i32, value: u64) -> Value {
        let (last, newer, anchor) = (Frame(first + 63), 1 + self.byte() % 63, Bytes([0; 12]));
        let mut encoded = encode(&(0u8, last, vec![(value, 64u8)], 2u8));
        let marks = [newer, 64 - newer].map(|frames| {
            let [lacked, blamed, unheard, expired, deadline, state, extra_delay] = [(); 7].map(|()| self.rare());
            let (deadlines, state) = (Bytes([deadline; 4]), Bytes([state % 2; 4]));
            let (ready, stance) = (self.terms(), self.rare() % 3);
            let sets = [lacked, blamed, unheard, expired];
            encoded.extend(encode(&(deadlines, sets, &ready, stance, state, extra_delay, frames)));
            let stance = ["droppable", "firm", "leaving"][usize::from(stance)];
            json!({ "frames": frames, "value": { "deadlines": deadlines, "lacked": lacked, "blamed": blamed,
                "unheard": unheard, "expired": expired, "ready": ready, "stance": stance, "state": state,
                "extra_delay": extra_delay } })
        });
        encoded.extend(anchor.0);
        let spans = [json!({ "value": value, "frames": 64 })];
        let body =
            json!({ "term": 0, "last": last, "spans": spans, "marks": marks, "anchor": anchor });
        let signature = self.sign(seat, 1, self.start, &encoded);
        json!({ "claim": { "run": { "seat": seat, "body": body, "signature": signature }, "same": null } })
    }

    /// A void may end anywhere, so its replay needs no hash of a last state.
    fn void(mut self) -> RaceResult {
        let (cheater, none) = (Seat::new(0).expect("the first seat"), [0u8; 0]);
        let proof = [0, 1].map(|value| self.claim(cheater, 9000, value)["claim"].take());
        let details = json!({ "tied": 0, "teams": none, "payload": none });
        let tally = json!({ "charged": vec![0; 8], "standings": null, "details": details });
        let ruling = json!({ "end": [{ "void": { "cheater": cheater } }, tally] });
        self.rule(ruling, encode(&(5u8, 1u8, cheater, [0u8; 12])));
        let seats = self.seats.len();
        let statement = json!({ "charged": vec![0; seats], "cheater": cheater, "lives": vec![Bytes([0; 8]); seats],
            "outcome": "void", "race": "old", "removed": none });
        let statement = statement.to_string();
        let sign = |seat: Seat| (seat.to_string(), json!(key(seat).sign(statement.as_bytes())));
        let signatures = Value::Object(self.seats.iter().map(sign).collect());
        let file = json!({ "statement": statement, "signatures": signatures, "log": self.log, "proof": { "inputs": proof } });
        serde_json::from_value(file).expect("it is well formed")
    }
}
