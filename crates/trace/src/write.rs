//! Writes trace lines. A peer writes 180 a second, so the common ones skip all general machinery.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::Path;

use serde::Serialize;
use skidline_sync::{Certified, Frame, Hash, USUAL_SEATS};

use super::{End, Entry, Inputs, Line};

/// Lines wait in memory until there are this many bytes of them.
const BUFFER: usize = 8192;

/// Writes whole lines, so that killing the process tears at most one.
///
/// `input`, `show`, `wait`, `drop` and `settle` wait for [`flush`](Writer::flush) or a full buffer. Every other
/// line goes out at once, with all before it.
pub struct Writer<W: Write> {
    out: W,
    waiting: Vec<u8>,
    /// How many seats the race has.
    pub seats: usize,
}

/// Opens or creates a trace to add to, closing the torn line that a killed process may have left.
pub fn open_to_append(path: &Path) -> io::Result<File> {
    let mut file = File::options().read(true).append(true).create(true).open(path)?;
    let mut last = [b'\n'];
    if file.metadata()?.len() > 0 {
        file.seek(SeekFrom::End(-1))?;
        file.read_exact(&mut last)?;
    }
    if last != [b'\n'] {
        file.write_all(b"\n")?;
    }
    Ok(file)
}

/// The same for a path that a user has named, perhaps by mistake. Any other file is left alone.
pub fn open_if_a_trace(path: &Path) -> io::Result<File> {
    let mut first = Vec::new();
    match path.metadata() {
        Ok(it) if it.is_file() => _ = File::open(path)?.take(5).read_to_end(&mut first)?,
        Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
        _ => {}
    }
    // A power cut can leave zeros.
    let written = first.split(|&it| it == 0).next().unwrap_or_default();
    match br#"{"t":"#.starts_with(written) {
        true => open_to_append(path),
        false => Err(io::Error::other("it holds something other than a trace")),
    }
}

impl<W: Write> Writer<W> {
    pub fn new(out: W) -> Writer<W> {
        Writer { out, waiting: Vec::with_capacity(BUFFER + 256), seats: USUAL_SEATS }
    }

    /// Adds one line.
    pub fn write(&mut self, line: &Line<impl Serialize>) -> io::Result<()> {
        line.encode(self.seats, &mut self.waiting);
        let common = matches!(
            line.entry,
            Entry::Input { .. }
                | Entry::Show { .. }
                | Entry::Wait { .. }
                | Entry::Drop { .. }
                | Entry::Settle { .. }
        );
        if common && self.waiting.len() < BUFFER { Ok(()) } else { self.flush() }
    }

    /// Hands over the waiting lines in one system call, or none if there are none.
    pub fn flush(&mut self) -> io::Result<()> {
        let written = self.out.write_all(&self.waiting);
        self.waiting.clear();
        written
    }

    /// The same, and has whatever it writes to pass them on.
    pub fn close(&mut self) -> io::Result<()> {
        self.flush().and_then(|()| self.out.flush())
    }
}

impl<W: Write> Drop for Writer<W> {
    fn drop(&mut self) {
        // Whoever cares about the error has called `flush`.
        let _ = self.flush();
    }
}

impl<L: Serialize> Line<L> {
    /// Appends the line's JSON and a newline to `out`, for a race of so many `seats`.
    pub fn encode(&self, seats: usize, out: &mut Vec<u8>) {
        let mut json = Json(out);
        json.raw("{\"t\":").value(&self.t);
        match &self.entry {
            Entry::Start { clock } => json.ev("start").optional("clock", clock),
            Entry::Settings(settings) => json.ev("settings").field("settings", settings),
            Entry::Input { frame, value } => {
                json.ev("input").frame(*frame).field("value", &u8::from(*value))
            }
            Entry::Show { frame, rollback, work_us } => {
                json.ev("show").frame(*frame).field("rollback", rollback).field("work_us", work_us)
            }
            Entry::Wait { frame, seats } => {
                json.ev("wait").frame(*frame).field("seats", &Vec::from_iter(*seats))
            }
            Entry::Settle { frame, inputs, hash } => {
                json.ev("settle").frame(*frame).inputs(inputs, seats).hash(hash)
            }
            Entry::Checkpoint(certified) => json.ev("checkpoint").certified(certified),
            Entry::Vote { frame, fair } => json.ev("vote").frame(*frame).field("fair", fair),
            Entry::Ruling(ruling) => json
                .ev("ruling")
                .field("kind", &ruling.kind)
                .field("seat", &ruling.seat)
                .frame(ruling.frame)
                .field("why", &ruling.why),
            Entry::Drop { seat, frame, frames } => {
                json.ev("drop").field("seat", seat).frame(*frame).field("frames", frames)
            }
            Entry::Load { snapshot, why } => json.ev("load").certified(snapshot).field("why", why),
            Entry::Blocked { why: Some(why) } => json.ev("blocked").field("why", why),
            Entry::Blocked { why: None } => json.ev("unblocked"),
            Entry::Held { us } => json.ev("held").field("us", us),
            Entry::Delay { frames } => json.ev("delay").field("frames", frames),
            Entry::Lie { lie, attempts } => {
                json.ev("lie").field("lie", lie).field("attempts", attempts)
            }
            Entry::End(end) => json.ev("end").end(end),
        };
        json.raw("}\n");
    }
}

/// A JSON object being written.
struct Json<'a>(&'a mut Vec<u8>);

impl Json<'_> {
    fn raw(&mut self, text: &str) -> &mut Self {
        self.0.extend_from_slice(text.as_bytes());
        self
    }

    fn value(&mut self, value: &(impl Serialize + ?Sized)) -> &mut Self {
        serde_json::to_writer(&mut *self.0, value).expect("plain values, written to memory");
        self
    }

    fn field(&mut self, name: &str, value: &(impl Serialize + ?Sized)) -> &mut Self {
        self.raw(",\"").raw(name).raw("\":").value(value)
    }

    fn optional(&mut self, name: &str, value: &Option<impl Serialize>) -> &mut Self {
        if value.is_some() { self.field(name, value) } else { self }
    }

    fn ev(&mut self, name: &str) -> &mut Self {
        self.raw(",\"ev\":\"").raw(name).raw("\"")
    }

    fn frame(&mut self, frame: Frame) -> &mut Self {
        self.field("frame", &frame)
    }

    fn inputs(&mut self, inputs: &Inputs, seats: usize) -> &mut Self {
        self.field("inputs", &inputs.0.map(|input| input.map(u8::from))[..seats.max(USUAL_SEATS)])
    }

    fn hash(&mut self, hash: &Hash) -> &mut Self {
        let mut digits = [0; 64];
        hex::encode_to_slice(hash.0, &mut digits).expect("two digits for each byte");
        self.raw(",\"hash\":\"").0.extend_from_slice(&digits);
        self.raw("\"")
    }

    fn certified(&mut self, certified: &Certified) -> &mut Self {
        let signers: Vec<_> = certified.signers.iter().collect();
        self.frame(certified.frame).hash(&certified.hash).field("signers", &signers)
    }

    fn end(&mut self, end: &End) -> &mut Self {
        self.field("outcome", &end.outcome)
            .field("sent_bytes", &end.sent_bytes)
            .field("cpu_us", &end.cpu_us)
            .optional("wake_late_us", &end.wake_late_us)
            .optional("rss_kb", &end.rss_kb)
    }
}
