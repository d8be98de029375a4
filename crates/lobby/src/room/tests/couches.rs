//! Players who share a keyboard, and the game's own bots.

use skidline_kart::Model;

use super::*;

fn couch(guests: u8) -> Pick {
    Pick { model: Model::Sprinter, guests }
}

fn guest(room: &Room, number: u8, pick: Pick) -> Applicant {
    applicant(&room.secret, player(number, true), 0).bringing(pick)
}

fn room() -> Room {
    Room::new(Secret::draw(), player(0, true), &lot(0), 12, 60, None)
}

#[test]
fn three_friends_at_two_keyboards_race_on_a_grid_of_eight() {
    let mut room = room();
    room.fill_grid(8);
    let friend = guest(&room, 1, couch(1));
    room.admit(friend.hello(), Door::Ticket(1)).unwrap();
    assert!(room.advance(Time(0), true) && room.advance(Time(0), false));
    friend.hear(room.notice(&player(1, true).key));
    room.admit(friend.hello(), Door::Ticket(1)).unwrap();
    assert!(room.advance(Time(0), false));
    let Notice::Start(card) = friend.hear(room.notice(&player(1, true).key)) else { panic!() };
    assert_eq!((card.players.len(), card.game().racers().len()), (2, 8));
    assert_eq!(card.names().0[1..4], ["Player (1)", "Player (1) +1", "Gecko (bot)"]);
    assert_eq!(postcard::from_bytes(&postcard::to_stdvec(&card).unwrap()).as_ref(), Ok(&card));

    let restarted =
        Applicant::new(room.secret, player(1, true), 0, &Lot::draw(&SecretKey::from_seed([1; 32])));
    assert_eq!(restarted.hear(Notice::Start(card.clone())), Notice::Start(card.clone()));

    // Neither a grid that it has not vouched for, nor a kart that it has not picked.
    let other = Card { grid: Grid { karts: 9, ..card.grid.clone() }, ..card.clone() };
    for (who, card) in [(friend, other), (guest(&room, 1, couch(0)), card)] {
        assert_eq!(who.hear(Notice::Start(card)), Notice::Refused(Refusal::FalseCard));
    }
}

#[test]
fn a_couch_is_let_in_only_if_each_on_it_has_a_kart() {
    let mut room = room();
    room.pick = couch(2);
    let mut knock = |number, guests| {
        room.admit(guest(&room, number, couch(guests)).hello(), Door::Ticket(number.into())).err()
    };
    assert_eq!(knock(1, 3), Some(Refusal::Unusable));
    assert_eq!([knock(1, 2), knock(2, 2), knock(3, 0)], [None, None, None]);
    assert_eq!([knock(4, 2), knock(4, 1), knock(4, 1)], [Some(Refusal::Full), None, None]);
    assert_eq!([knock(5, 0), knock(3, 1)], [Some(Refusal::Full), Some(Refusal::Full)]);
}

#[test]
fn each_on_a_couch_takes_the_place_of_a_bot() {
    let mut room = room();
    (room.seats, room.pick) = (8, couch(2));
    room.advance(Time(0), true);
    assert_eq!(room.notice(&player(0, true).key), Notice::Filling(5));
}
