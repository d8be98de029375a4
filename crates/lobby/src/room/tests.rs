use skidline_sync::{Bytes, PROTOCOL_VERSION, SecretKey};

use super::*;
use crate::{Applicant, Link};

fn player(number: u8, has_ticket: bool) -> Player {
    let key = SecretKey::from_seed([number; 32]).public();
    let address = has_ticket.then(Vec::new);
    Player { name: String::new(), bot: false, key, address, life: Bytes([number; 8]) }
}

thread_local! {
    static LOTS: [Lot; 16] = std::array::from_fn(|it| Lot::draw(&SecretKey::from_seed([it as u8; 32])));
}

fn lot(number: u8) -> Lot {
    LOTS.with(|it| it[usize::from(number)].clone())
}

fn applicant(secret: &Secret, player: Player, after: u32) -> Applicant {
    let number = (0..16).find(|&it| self::player(it, false).key == player.key);
    Applicant::new(*secret, player, after, &lot(number.unwrap_or(15)))
}

fn hello_of(secret: &Secret, player: Player, after: u32) -> Hello {
    applicant(secret, player, after).hello()
}

/// The guests in these seats hear the call, and answer it.
fn vouch(room: &mut Room, seats: impl IntoIterator<Item = usize>) {
    for seat in seats {
        let Member { player, door, .. } = &room.members[seat];
        let (guest, door) = (applicant(&room.secret, player.clone(), 0), *door);
        guest.hear(room.notice(&player.key));
        room.admit(guest.hello(), door).unwrap();
    }
}

/// All vouch for the call that is open.
fn deal(room: &mut Room) -> Card {
    vouch(room, 1..room.members.len());
    assert!(room.advance(Time(0), false));
    let Notice::Start(card) = room.notice(&player(0, true).key) else { panic!("no card") };
    card
}

/// A room of people who have tickets or not, the host first, just after the host has said to start.
fn started(people: &[bool]) -> Room {
    let secret = Secret::draw();
    let mut room = Room::new(secret, player(0, people[0]), &lot(0), USUAL_SEATS, 60, None);
    for (number, &has_ticket) in people.iter().enumerate().skip(1) {
        let hello = hello_of(&secret, player(number as u8, has_ticket), 0);
        let door = if has_ticket { Door::Ticket(number) } else { Door::Link(hello.player.key) };
        room.admit(hello, door).unwrap();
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
    assert_eq!(deal(&mut three).players.len(), 3);
}

#[test]
fn a_hello_that_the_introducer_has_read_gets_no_other_key_in() {
    let secret = Secret::draw();
    let mut room = Room::new(secret, player(0, false), &lot(0), USUAL_SEATS, 60, None);
    let overheard = postcard::to_stdvec(&hello_of(&secret, player(1, false), 0)).unwrap();
    let refused = Some(Notice::Refused(Refusal::WrongTicket));
    assert_eq!(room.read(player(2, false).key, &overheard), refused);
    assert_eq!(room.read(player(1, false).key, &overheard), None);
    assert_eq!(room.players().len(), 2);
}

#[test]
fn another_version_is_told_both() {
    let secret = Secret::draw();
    let mut room = Room::new(secret, player(0, true), &lot(0), USUAL_SEATS, 60, None);
    for version in ["karts 0", "karts 0.1.0 with protocol 3"].map(String::from) {
        let hello = Hello { version, ..hello_of(&secret, player(1, true), 0) };
        let refusal = Refusal::OtherVersion(super::version());
        assert_eq!(room.admit(hello, Door::Ticket(1)), Err(refusal));
    }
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

#[test]
fn a_guest_who_would_end_the_race_for_all_is_refused() {
    let secret = Secret::draw();
    let mut room = Room::new(secret, player(0, true), &lot(0), USUAL_SEATS, 60, None);
    let small_order = Bytes(std::array::from_fn(|at| u8::from(at == 0)));
    for guest in [Player { key: small_order, ..player(1, true) }, player(0, true), player(1, false)]
    {
        let hello = hello_of(&secret, guest, 0);
        assert_eq!(room.admit(hello, Door::Ticket(1)), Err(Refusal::Unusable));
    }
    assert_eq!(room.players(), [player(0, true)]);
}

fn secret() -> Secret {
    postcard::from_bytes(&[7; 16]).unwrap()
}

/// A room of people by the link, just after its host has called the race.
fn called(names: &[&str], seconds: u32) -> Room {
    let named =
        |number: u8| Player { name: names[usize::from(number)].into(), ..player(number, false) };
    let mut room = Room::new(secret(), named(0), &lot(0), names.len(), seconds, None);
    for guest in (1..names.len() as u8).map(named) {
        room.admit(hello_of(&secret(), guest.clone(), 0), Door::Link(guest.key)).unwrap();
    }
    assert!(room.advance(Time(0), false) && room.advance(Time(0), false));
    room
}

fn card_of(names: [&str; 3]) -> Card {
    deal(&mut called(&names, 60))
}

#[test]
fn a_host_can_show_no_guest_other_names_for_the_same_race() {
    let (card, swapped) = (card_of(["Ann", "Bob", "Cat"]), card_of(["Ann", "Cat", "Bob"]));
    assert_ne!(card.race, swapped.race);
    let takes = |seat: usize, its: Card| {
        let guest = applicant(&secret(), card.players[seat].clone(), 0);
        matches!(guest.hear(Notice::Start(its)), Notice::Start(_))
    };
    assert!((0..3).all(|seat| takes(seat, card.clone())));
    assert!(!takes(0, Card { race: card.race.clone(), ..swapped.clone() }));
    assert!(!takes(1, swapped), "it has another's name");
    assert!(!takes(0, deal(&mut called(&["Ann", "Bob", "Cat"], u32::MAX))));
    assert!(!takes(0, Card { players: vec![card.players[0].clone(); 9], ..card.clone() }));
}

#[test]
fn nobody_passes_for_another_by_taking_its_name() {
    assert_eq!(card_of(["Ann", "a.nn !", "Bob"]).names().0[..3], ["Ann (0)", "a.nn (1)", "Bob"]);
}

#[test]
fn a_card_says_its_room_and_its_protocol_as_does_one_from_before_an_upgrade() {
    let card = card_of(["Ann", "Bob", "Cat"]);
    let old = Card { race: "race-0-1".into(), ..card.clone() };
    assert_eq!((card.room(), card.protocol()), (&*secret().name(), PROTOCOL_VERSION));
    assert_eq!((old.room(), old.protocol()), ("race-0", 3));
}

#[test]
fn a_card_of_another_room_is_refused() {
    let mut room = started(&[false; 2]);
    room.advance(Time(1), false);
    let guest = applicant(&room.secret, player(1, false), 0);
    let Notice::Start(card) = guest.hear(Notice::Start(deal(&mut room))) else { panic!("no card") };
    for name in [&Secret::draw().name(), "../\u{1b}[2J"] {
        let renamed = Notice::Start(card.clone().sealed(name));
        assert_eq!(guest.hear(renamed), Notice::Refused(Refusal::FalseCard));
    }
}

#[test]
fn a_person_whose_connection_is_lost_while_bots_take_their_seats_is_let_in_again() {
    let mut room = started(&[true, true, false]);
    for (number, door) in [(1, Door::Ticket(1)), (2, Door::Link(player(2, false).key))] {
        room.see_out(door);
        let hello = hello_of(&room.secret, player(number, number == 1), 0);
        assert_eq!(room.admit(hello, door), Ok(()));
    }
}

/// Runs the room at each of these seconds, and gives the one at which it moves on.
fn start_in(room: &mut Room, mut seconds: impl Iterator<Item = u64>) -> Option<u64> {
    seconds.find(|it| room.advance(Time(it * 1_000_000), false))
}

#[test]
fn a_person_who_does_not_come_back_is_not_on_the_card() {
    let mut room = started(&[true, true, true]);
    room.see_out(Door::Ticket(1));
    assert_eq!(start_in(&mut room, 0..=99), Some(16));
    assert_eq!(deal(&mut room).players.len(), 2);
}

/// The host wakes and finds the connection lost, however much of its wait had gone before.
#[test]
fn a_host_that_is_paused_for_long_while_bots_take_their_seats_keeps_its_guests() {
    for paused_at in [0, 14] {
        let mut room = started(&[true, true, true]);
        room.see_out(Door::Ticket(2));
        assert_eq!(start_in(&mut room, 0..=paused_at), None);
        room.see_out(Door::Ticket(1));
        assert_eq!(start_in(&mut room, paused_at + 20..=paused_at + 25), None);
        let hello = hello_of(&room.secret, player(1, true), 0);
        assert_eq!(room.admit(hello, Door::Ticket(1)), Ok(()));
        assert_eq!(start_in(&mut room, paused_at + 26..=99), Some(paused_at + 36));
    }
}

/// Only the host would join the two, and the race could not spare it.
#[test]
fn one_who_hides_and_one_who_comes_by_the_link_are_never_in_one_race() {
    for hider_is_first in [true, false] {
        let (secret, mut hider) = (Secret::draw(), player(1, true));
        hider.hide();
        let mut room = Room::new(secret, player(0, true), &lot(0), USUAL_SEATS, 60, None);
        let mut guests =
            [(player(2, false), Door::Link(player(2, false).key)), (hider, Door::Ticket(1))];
        guests.rotate_left(hider_is_first.into());
        let [first, second] = guests.map(|(it, door)| (hello_of(&secret, it, 0), door));
        room.admit(first.0, first.1).unwrap();
        room.admit(hello_of(&secret, player(3, true), 0), Door::Ticket(3)).unwrap();
        assert_eq!(room.admit(second.0.clone(), second.1), Err(Refusal::NoWay));
        room.see_out(first.1);
        assert_eq!(room.admit(second.0, second.1), Ok(()));
    }
}

/// Its bots have given up during a long pause.
#[test]
fn a_host_that_is_left_alone_deals_no_card() {
    let (mut room, host) = (started(&[true]), player(0, true));
    assert_eq!(start_in(&mut room, 25..=99), Some(36));
    assert_eq!(start_in(&mut room, 37..=99), None);
    assert_eq!(room.notice(&host.key), Notice::Gathering(vec![host.clone()]));
    room.advance(Time(0), true);
    assert_eq!(room.notice(&host.key), Notice::Filling(7));
}

#[test]
fn a_guest_who_left_while_the_host_had_no_introducer_is_seen_out() {
    let secret = Secret::draw();
    let mut room = Room::new(secret, player(0, true), &lot(0), USUAL_SEATS, 60, None);
    let says_hello = |room: &mut Room, number| {
        let hello = hello_of(&secret, player(number, false), 0);
        assert_eq!(room.read(hello.player.key, &postcard::to_stdvec(&hello).unwrap()), None);
    };
    let who_is_in = |room: &mut Room, is_introduced: bool, second| {
        room.call_the_roll(is_introduced.then_some(0), Time(0) + Duration::from_secs(second));
        Vec::from_iter(room.players().iter().map(|it| it.life.0[0]))
    };
    who_is_in(&mut room, true, 0);
    says_hello(&mut room, 1);
    says_hello(&mut room, 2);
    assert_eq!(who_is_in(&mut room, true, 60), [0, 1, 2], "a hidden tab says little");
    assert_eq!(who_is_in(&mut room, false, 61), [0, 1, 2]);
    assert_eq!(who_is_in(&mut room, false, 70), [0, 1, 2]);
    assert_eq!(who_is_in(&mut room, true, 70), [0, 1, 2]);
    says_hello(&mut room, 1);
    assert_eq!(who_is_in(&mut room, true, 74), [0, 1, 2]);
    assert_eq!(who_is_in(&mut room, true, 75), [0, 1]);
    says_hello(&mut room, 2);
    assert_eq!(who_is_in(&mut room, true, 90), [0, 1, 2]);
}

/// Whether a guest by the link is in after each roll call. It says hello before those that are marked.
fn is_in_after<const N: usize>(calls: [(u64, Option<u64>, bool); N]) -> [bool; N] {
    let secret = Secret::draw();
    let mut room = Room::new(secret, player(0, true), &lot(0), USUAL_SEATS, 60, None);
    room.call_the_roll(Some(0), Time(0));
    calls.map(|(second, introduction, says_hello)| {
        if says_hello {
            let hello = hello_of(&secret, player(1, false), 0);
            room.admit(hello, Door::Link(player(1, false).key)).unwrap();
        }
        room.call_the_roll(introduction, Time(0) + Duration::from_secs(second));
        room.members.len() == 2
    })
}

#[test]
fn a_guest_is_seen_out_while_the_introducer_stays_away_and_can_come_back() {
    let outage = [(1, Some(0), true), (2, None, false), (12, None, false), (13, None, false)];
    assert_eq!(is_in_after(outage), [true, true, true, false]);
    let [a, b, _, d] = outage;
    let calls = [a, b, d, (14, Some(1), true), (15, Some(1), true), (99, Some(1), false)];
    assert_eq!(is_in_after(calls), [true, true, false, true, true, true]);
}

#[test]
fn the_roll_is_called_though_the_introducer_was_lost_and_found_between_two_looks() {
    let calls =
        [(1, Some(0), true), (9, Some(1), false), (13, Some(1), false), (14, Some(1), false)];
    assert_eq!(is_in_after(calls), [true, true, true, false]);
}

#[test]
fn the_next_race_does_not_start_with_a_newcomer_in_a_regulars_place() {
    let mut room = started(&[false, false]);
    room.reopen(player(0, false), &lot(0));
    let newcomer = player(2, false);
    room.admit(hello_of(&room.secret, newcomer.clone(), 0), Door::Link(newcomer.key)).unwrap();
    assert!(!room.advance(Time(1), false), "it goes by the head count");
}

#[test]
fn a_regulars_place_is_kept_from_newcomers() {
    let mut room = started(&[false, false]);
    room.reopen(player(0, false), &lot(0));
    let mut knock = |number: u8| {
        room.admit(hello_of(&room.secret, player(number, true), 0), Door::Ticket(number.into()))
    };
    (2..=11).for_each(|number| knock(number).unwrap());
    assert_eq!((knock(12), knock(1), knock(12)), (Err(Refusal::Full), Ok(()), Err(Refusal::Full)));
    assert!(room.advance(Time(1), false));
}

#[test]
fn a_race_does_not_start_by_itself_with_a_ticket_holder_who_may_have_crashed() {
    let secret = Secret::draw();
    let mut room = Room::new(secret, player(0, true), &lot(0), 3, 60, None);
    for number in [1, 2] {
        let door = Door::Ticket(number.into());
        room.admit(hello_of(&secret, player(number, true), 0), door).unwrap();
        room.ask_who_is_there();
        room.take_answer(door, room.round());
    }
    assert!(!room.advance(Time(0), false), "the first has not answered since the second came");
    room.take_answer(Door::Ticket(1), room.round());
    assert!(room.advance(Time(0), false));
}

#[test]
fn a_guest_who_has_not_answered_the_roll_call_is_dealt_no_seat() {
    let mut room = started(&[false; 3]);
    room.call_the_roll(Some(1), Time(0));
    let hello = hello_of(&room.secret, player(1, false), 0);
    room.admit(hello, Door::Link(player(1, false).key)).unwrap();
    room.advance(Time(1), false);
    assert_eq!(room.notice(&player(0, false).key), Notice::Filling(0), "it is not called yet");
    room.call_the_roll(Some(1), Time(5_000_000));
    room.advance(Time(5_000_000), false);
    assert_eq!(deal(&mut room).players.len(), 2);
}

#[test]
fn a_rejoiner_stays_for_as_long_as_its_race_keeps_its_seat() {
    use crate::{Advice, Lookout};
    let (mut lookout, next_lobby) = (Lookout::new(Time(0)), Notice::Gathering(Vec::new()));
    for second in 4..10 {
        let now = Time(0) + Duration::from_secs(second);
        let advice = lookout.advise(now, skidline_sync::Status::Lobby, Some(&next_lobby));
        assert_ne!(advice, Advice::MoveOn, "it goes after {second} s");
    }
}

#[test]
#[should_panic = "known issue D324"]
fn a_name_that_only_looks_like_anothers_is_told_apart() {
    let mut room = started(&[false; 2]);
    room.advance(Time(1), false);
    let mut card = deal(&mut room);
    // The second begins with a Cyrillic letter.
    (card.players[0].name, card.players[1].name) = ("Ann".into(), "\u{410}nn".into());
    assert_eq!(card.names().0[0], "Ann (0)", "known issue D324");
}

mod couches;
mod drawing;
