//! A line that several seats' processes share: the ends of its two queues, in memory that all of them map.

use std::fs::File;
use std::io;
use std::path::Path;
use std::sync::atomic::AtomicU64;

use memmap2::MmapRaw;
use skidline_sync::Seat;

/// Those of the uplink and the downlink of `owner`, in the race that has this `folder`.
pub fn tails(folder: &Path, owner: Seat) -> io::Result<&'static [AtomicU64; 2]> {
    let path = folder.join(format!("line-{owner}.queues"));
    let file = File::options().read(true).write(true).create(true).truncate(false).open(path)?;
    file.set_len(size_of::<[AtomicU64; 2]>() as u64)?;
    let map = Box::leak(Box::new(MmapRaw::map_raw(&file)?));
    // SAFETY: the map is that long, begins a page and is never unmapped. Every process uses it only as these atomics.
    #[allow(unsafe_code)]
    Ok(unsafe { &*map.as_mut_ptr().cast() })
}
