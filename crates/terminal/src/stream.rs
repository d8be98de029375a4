//! Standard output and standard error, which may lead to a disk that is stuck.

use std::io::{self, Write};
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use skidline_net::Spool;

/// How long a program that is ending waits for its last lines to be taken.
const LAST_LINES: Duration = Duration::from_secs(3);

static IS_RACING: AtomicBool = AtomicBool::new(false);

pub static OUT: Stream = Stream::new(|bytes| io::stdout().write_all(bytes));
pub static ERR: Stream = Stream::new(|bytes| io::stderr().write_all(bytes));

/// For a program that races: from now on no line, the log's included, waits for a slow disk or reader.
pub fn never_wait_to_print() {
    IS_RACING.store(true, Relaxed);
}

pub struct Stream {
    write: fn(&[u8]) -> io::Result<()>,
    spool: OnceLock<Spool>,
    /// Why it first lost a line.
    pub error: OnceLock<io::Error>,
}

impl Stream {
    const fn new(write: fn(&[u8]) -> io::Result<()>) -> Stream {
        Stream { write, spool: OnceLock::new(), error: OnceLock::new() }
    }

    pub fn print(&'static self, bytes: &[u8]) {
        let _never_fails = match IS_RACING.load(Relaxed) {
            true => {
                self.spool.get_or_init(|| Spool::new(move || Ok(Direct(self)))).clone().write(bytes)
            }
            false => Direct(self).write(bytes),
        };
    }

    pub fn drain(&self) {
        if let Some(Err(error)) = self.spool.get().map(|spool| spool.drain(LAST_LINES)) {
            let _only_the_first = self.error.set(error);
        }
    }
}

/// It waits, and goes on after an error: a full disk may have room for the next line.
struct Direct(&'static Stream);

impl Write for Direct {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if let Err(error) = (self.0.write)(bytes) {
            let _only_the_first = self.0.error.set(error);
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
