use skidline_sync::{Bytes, SecretKey};

use super::*;
use crate::Link;

fn player(number: u8, has_ticket: bool) -> Player {
    let key = SecretKey::from_seed([number; 32]).public();
    let address = has_ticket.then(Vec::new);
    Player { name: String::new(), bot: false, key, address, life: Bytes([number; 8]) }
}

/// A room of people who have tickets or not, the host first, just after the host has said to start.
fn started(people: &[bool]) -> Room {
    let secret = Secret::draw();
    let mut room = Room::new(secret, player(0, people[0]), MAX_SEATS, 60, None);
    for (number, &has_ticket) in people.iter().enumerate().skip(1) {
        let hello = Hello::new(&secret, player(number as u8, has_ticket), 0);
        room.admit(hello, Door::Ticket(number)).unwrap();
    }
    room.advance(Time(0), true);
    room
}

#[test]
fn bots_go_only_to_machines_with_a_ticket() {
    let bots = |people| Vec::from_iter(started(people).members.iter().map(|it| it.bots));
    assert_eq!(bots(&[true, false, false]), [5, 0, 0]);
    assert_eq!(bots(&[true, false, true]), [2, 0, 3]);
    assert_eq!(bots(&[false, false]), [0, 0]);
}

#[test]
fn a_browser_hosts_a_race_of_those_who_came_but_not_of_itself_alone() {
    let (mut alone, mut three) = (started(&[false]), started(&[false; 3]));
    assert!(!alone.advance(Time(1), true));
    assert!(three.advance(Time(1), false));
    assert!(
        matches!(three.notice(&player(0, false).key), Notice::Start(it) if it.players.len() == 3)
    );
}

#[test]
fn a_hello_that_the_introducer_has_read_gets_no_other_key_in() {
    let secret = Secret::draw();
    let mut room = Room::new(secret, player(0, false), MAX_SEATS, 60, None);
    let overheard = postcard::to_stdvec(&Hello::new(&secret, player(1, false), 0)).unwrap();
    let refused = Some(Notice::Refused(Refusal::WrongTicket));
    assert_eq!(room.read(player(2, false).key, &overheard), refused);
    assert_eq!(room.read(player(1, false).key, &overheard), None);
    assert_eq!(room.players().len(), 2);
}

#[test]
fn another_version_is_told_both() {
    let secret = Secret::draw();
    let mut room = Room::new(secret, player(0, true), MAX_SEATS, 60, None);
    let hello = Hello { version: "karts 0".into(), ..Hello::new(&secret, player(1, true), 0) };
    assert_eq!(room.admit(hello, Door::Ticket(1)), Err(Refusal::OtherVersion(version())));
}

#[test]
fn a_link_is_read_back_whole_or_not_at_all() {
    for introducer in ["https://a.example/karts", "https://b.example"] {
        let (page, host) = ("https://a.example/karts".into(), player(0, false).key);
        let link = Link { page, introducer: introducer.into(), secret: Secret::draw(), host };
        assert_eq!(format!("{link}&trace").parse::<Link>().unwrap(), link);
        assert!(link.to_string()[..100].parse::<Link>().is_err());
    }
}
