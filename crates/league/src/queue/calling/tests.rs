use skidline_sync::Bytes;

use super::*;
use crate::leases::{Lease, Taken};

/// A look at a crowd takes long, so none of what it finds may go to waste.
#[tokio::test]
async fn every_race_of_one_look_is_called_the_longest_waits_first() {
    let folder = tempfile::tempdir().unwrap();
    let flags = ["league", "--seats", "2", "--data", folder.path().to_str().unwrap()];
    let league = League::open(clap::Parser::parse_from(flags)).await.unwrap();
    let (room, now, board) = (&league.leases.room, unix_ms(), Board::default());
    room.begin_term(Some(TermId::default()));
    for n in 0..2 * (MOST_RACES as i64 + 50) {
        let (key, since, expires) = (Bytes::of(&n.to_le_bytes()), now - n, now + 3_600_000);
        let (pin, parting) = room.pin(key).unwrap();
        let (stub, (rating, met, barred_until, call)) =
            (Stub { key, expires, ..Stub::default() }, Default::default());
        let lease = Lease { stub, board: board.clone(), rating, met, barred_until, call }.into();
        room.welcome(Taken { pin, lease, parting }, since);
        let (mode, origin) = (board.mode.clone(), Bytes::of(&key.0));
        let ticket = Ticket { key, mode, origin, expires, signed_at: since, ..Ticket::default() };
        room.enter(&ticket, &board, (None, false), since);
    }
    let mut matched = match_up(&league);
    let batches = [(); 3].map(|()| begin_calls(room, &mut matched));
    assert_eq!(batches.each_ref().map(Vec::len), [MOST_RACES, 50, 0]);
    assert!(batches.iter().flatten().map(|it| it.1.iter().map(|it| it.0.since).min()).is_sorted());
}
