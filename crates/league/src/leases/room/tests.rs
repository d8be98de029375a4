use super::*;
use crate::leases::Lease;

const TERM: TermId = Bytes([1; 8]);

fn with_a_guest(now: i64) -> Arc<Room> {
    let room = Arc::<Room>::default();
    room.begin_term(Some(TERM));
    let (pin, parting) = room.pin(PublicKey::default()).unwrap();
    let stub = Stub { holder: TERM, expires: now + LEASE_MS, ..Stub::default() };
    let (board, rating, met, barred_until, call) = Default::default();
    let lease = Lease { stub, board, rating, met, barred_until, call }.into();
    room.welcome(Taken { pin, lease, parting }, now);
    room
}

fn place(room: &Room, now: i64) -> Option<i64> {
    let ticket = Ticket { signed_at: now, expires: now + 5000, ..Ticket::default() };
    match room.enter(&ticket, &Board::default(), (None, false), now) {
        Entered::Waiting(since, _) => Some(since),
        _ => None,
    }
}

#[test]
fn a_clock_that_is_set_back_uses_up_nobodys_patience() {
    let (now, ahead) = (1_000_000, 4_600_000);
    let room = with_a_guest(ahead);
    assert_eq!([place(&room, ahead), place(&room, ahead + 3000)], [Some(ahead); 2]);
    assert_eq!([place(&room, now), place(&room, now + 3000)], [Some(now); 2]);
}

#[test]
fn a_key_is_not_given_up_while_it_is_being_called_and_keeps_its_place_when_it_is() {
    let (room, key) = (with_a_guest(1000), PublicKey::default());
    place(&room, 1000);
    let (_, stub) = room.begin_call(&[&Ticket::default()], 1000).unwrap().remove(0);
    assert!(room.release(TERM, &key).is_none() && room.pin(key).is_none());
    room.call_off(&[stub], |_| false);
    assert_eq!(room.release(TERM, &key).unwrap().place, Some((Life::default(), 1000)));
    assert!(room.look(1000).is_empty() && place(&room, 2000).is_none());
}

/// The roster takes its build from whoever gets the first seat.
#[test]
fn a_ticket_that_has_changed_its_build_since_it_was_matched_is_not_called_with_it() {
    let room = with_a_guest(1000);
    place(&room, 1000);
    let matched = room.look(1000).remove(0);
    let other = Ticket { build: ("other".into(), 0), signed_at: 1001, ..Ticket::clone(&matched) };
    room.enter(&other, &Board::default(), (None, false), 1001);
    let called = room.begin_call(&[&matched], 1000).unwrap_or_default();
    assert!(called.iter().all(|it| it.0.build == matched.build), "two builds are in one race");
}

#[test]
fn a_guest_that_left_while_the_clock_was_ahead_is_taken_in_again() {
    let (now, ahead) = (1_000_000, 4_600_000);
    let room = with_a_guest(ahead);
    room.leave(&PublicKey::default(), ahead);
    assert_eq!([place(&room, ahead - 1), place(&room, now)], [None, Some(now)]);
}

/// Those are the entries that a copy under pressure does not refuse.
#[test]
fn a_key_is_queueing_from_its_entry_until_its_race_is_over() {
    let (room, key) = (with_a_guest(1000), PublicKey::default());
    assert!(!room.is_queueing(&key));
    place(&room, 1000);
    assert!(room.is_queueing(&key));
    let (_, stub) = room.begin_call(&[&Ticket::default()], 1000).unwrap().remove(0);
    assert!(room.is_queueing(&key));
    let race = serde_json::json!({
        "id": "1", "roster": "", "mode": "", "season": "", "names": "[]", "state": "open", "since": 0, "due": 0, "lost": 0, "folio": "null",
    });
    let made = Made {
        race: serde_json::from_value(race).unwrap(),
        signed: Signed { text: String::new(), signature: Default::default() },
        stubs: vec![Stub { race: "1".into(), held_until: 9000, ..stub }],
    };
    room.publish([&made].into_iter(), 0, false);
    assert!(room.is_queueing(&key));
    room.free("1", [&key]);
    assert!(!room.is_queueing(&key));
}
