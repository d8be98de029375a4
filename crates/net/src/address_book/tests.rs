use std::{fs, thread};

use super::*;
use crate::{fresh_key, fresh_life};

#[test]
fn an_address_that_the_disk_has_refused_is_written_later() {
    let top = tempfile::tempdir().unwrap();
    let folder = DataFolder::new(top.path().join("not-made-yet"));
    let keys = [fresh_key().public(), fresh_key().public()];
    let roster = Roster::new("race", &keys, &[fresh_life(), fresh_life()]).unwrap();
    let mut book = AddressBook::new(&folder, &roster);
    let (seat, address) = (Seat::new(1).unwrap(), SocketAddr::from(([127, 0, 0, 1], 2)));
    let give_up = Instant::now() + Duration::from_secs(60);
    let poll_until = |book: &mut AddressBook, is_done: &dyn Fn(&AddressBook) -> bool| {
        while !is_done(book) {
            assert!(Instant::now() < give_up);
            thread::sleep(Duration::from_millis(1));
            book.poll();
        }
    };
    book.locate(seat, None);
    book.locate(seat, Some(address));
    book.poll();
    poll_until(&mut book, &|it| it.writing.is_none());
    fs::create_dir(folder.path()).unwrap();
    poll_until(&mut book, &|it| read(&it.path).get(&seat) == Some(&address));
}
