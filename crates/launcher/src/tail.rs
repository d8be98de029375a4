//! The tail of a launched peer's trace: its newest lines, in memory that outlives the process.
//!
//! A killed peer's trace must hold every input that another seat saw. Handing each frame's lines to
//! the disk before sending takes two more wake-ups and a write. Copying them into a mapped file takes no
//! system call, and the launcher [adds](salvage) what the disk never got once the process is gone.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use std::sync::atomic::{Ordering, compiler_fence};

use memmap2::MmapMut;
use skidline_net::Spool;

/// The file is a ring of this many bytes, and then how long the trace is with all of them.
const RING: usize = 1 << 17;
/// The lines go on to the disk once there are so many bytes, which is about a second.
const BATCH: usize = RING / 8;

pub struct Tail {
    ring: MmapMut,
    /// The length of the trace, and how much of it the spool has been given.
    end: usize,
    spooled: usize,
    spool: Spool,
}

impl Tail {
    /// Begins the tail of the trace at `path`, which has this `length` and is written through `spool`.
    pub fn new(path: &Path, length: u64, spool: Spool) -> io::Result<Tail> {
        let mut file = File::create_new(path.with_extension("tail"))?;
        // Written out, so that a full disk is an error now and no fault later.
        file.write_all(&[0; RING + size_of::<u64>()])?;
        // SAFETY: the file is new and this process's own. The launcher touches it only once that is gone.
        #[allow(unsafe_code)]
        let ring = unsafe { MmapMut::map_mut(&file)? };
        Ok(Tail { ring, end: length as usize, spooled: length as usize, spool })
    }
}

impl Write for Tail {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let at = self.end % RING;
        let len = bytes.len().min(RING - at).min(BATCH);
        self.ring[at..at + len].copy_from_slice(&bytes[..len]);
        self.end += len;
        // A kill can come between any two instructions.
        compiler_fence(Ordering::SeqCst);
        self.ring[RING..].copy_from_slice(&(self.end as u64).to_le_bytes());
        if self.end - self.spooled >= BATCH || self.end.is_multiple_of(RING) {
            self.flush()?;
        }
        Ok(len)
    }

    fn flush(&mut self) -> io::Result<()> {
        let from = std::mem::replace(&mut self.spooled, self.end);
        self.spool.push(&self.ring[from % RING..][..self.end - from]);
        Ok(())
    }
}

/// Completes the trace at `path`, whose process is gone, and removes its tail.
pub fn salvage(path: &Path) -> io::Result<()> {
    let tail = match fs::read(path.with_extension("tail")) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        tail => tail?,
    };
    let mut trace = File::options().append(true).open(path)?;
    let written = trace.metadata()?.len() as usize;
    let end = tail.last_chunk().map_or(0, |&end| u64::from_le_bytes(end) as usize);
    // The oldest bytes may be half overwritten.
    if end > written + (RING - BATCH) {
        return Err(io::Error::other("the disk fell too far behind a trace"));
    }
    trace.write_all(&(written..end).map(|at| tail[at % RING]).collect::<Vec<_>>())?;
    fs::remove_file(path.with_extension("tail"))
}

#[cfg(test)]
mod tests;
