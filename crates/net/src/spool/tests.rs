use std::io::Read;

use super::*;

const FOR_EVER: Duration = Duration::from_secs(180);

#[test]
fn a_stuck_disk_costs_bounded_memory_and_what_it_takes_later_has_no_gap() {
    let (mut reader, writer) = io::pipe().unwrap();
    let mut spool = Spool::new(|| Ok(writer));
    let block = |number: usize| [number as u8; 1 << 16];
    (0..1000).for_each(|number| spool.write_all(&block(number)).unwrap());
    assert!(spool.progress().unwrap_err().to_string().contains("too far behind"));
    drop(spool);

    let mut written = Vec::new();
    reader.read_to_end(&mut written).unwrap();
    assert!((ROOM..=3 * ROOM).contains(&written.len()));
    assert!(written.chunks(1 << 16).enumerate().all(|(number, it)| it == block(number)));
}

#[test]
fn it_says_whether_all_is_written() {
    let (mut reader, writer) = io::pipe().unwrap();
    let spool = Spool::new(|| Ok(writer));
    spool.push(&vec![0; 1 << 21]);
    assert_eq!(spool.drain(Duration::from_millis(20)).unwrap_err().kind(), io::ErrorKind::TimedOut);
    reader.read_exact(&mut vec![0; 1 << 21]).unwrap();
    spool.drain(FOR_EVER).unwrap();

    drop(reader);
    spool.push(b"more");
    assert_ne!(spool.drain(FOR_EVER).unwrap_err().kind(), io::ErrorKind::TimedOut);
}
