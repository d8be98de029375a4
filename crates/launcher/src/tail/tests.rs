use std::time::Duration;

use super::*;

fn lines(count: usize) -> Vec<u8> {
    (0..count).flat_map(|line| format!("{line}\n").into_bytes()).collect()
}

/// Writes as a process that is killed before it closes its trace. Gives what the trace then has.
fn live_and_die(path: &Path, bytes: &[u8], disk: impl Write + Send + 'static) -> Vec<u8> {
    let spool = Spool::new(|| Ok(disk));
    let length = skidline_lab::trace::open_to_append(path).unwrap().metadata().unwrap().len();
    let mut tail = Tail::new(path, length, spool.clone()).unwrap();
    bytes.chunks(171).for_each(|chunk| tail.write_all(chunk).unwrap());
    spool.drain(Duration::from_secs(60)).unwrap();
    fs::read(path).unwrap()
}

#[test]
fn a_trace_is_whole_after_each_kill() {
    let folder = tempfile::tempdir().unwrap();
    let (path, mut all) = (folder.path().join("seat-0.jsonl"), Vec::new());
    for count in [3, 100_000, 30_000] {
        all.extend(lines(count));
        let disk = skidline_lab::trace::open_to_append(&path).unwrap();
        assert!(live_and_die(&path, &lines(count), disk).len() < all.len());
        salvage(&path).unwrap();
        assert!(fs::read(&path).unwrap() == all);
    }
    assert_eq!(fs::read_dir(folder.path()).unwrap().count(), 1);
}

#[test]
fn a_disk_that_took_nothing_is_made_up_for_or_is_an_error_and_never_leaves_a_gap() {
    for (count, fits) in [(20_000, true), (30_000, false)] {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("seat-0.jsonl");
        live_and_die(&path, &lines(count), io::sink());
        assert_eq!(salvage(&path).is_ok(), fits);
        assert!(fs::read(&path).unwrap() == if fits { lines(count) } else { Vec::new() });
    }
}
