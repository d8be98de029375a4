//! The call and its vouches, twelve seats, and the next race.

use super::*;

fn knock(room: &mut Room, number: u8, after: u32) -> Option<Notice> {
    let hello = hello_of(&room.secret, player(number, false), after);
    room.read(hello.player.key, &postcard::to_stdvec(&hello).unwrap())
}

#[test]
fn a_host_can_change_nothing_on_a_card_and_so_cannot_pick_its_track() {
    let card = card_of(["Ann", "Bob", "Cat"]);
    let lies: [fn(&mut Card); 8] = [
        |it| it.start = None,
        |it| it.heat += 1,
        |it| it.seconds += 1,
        |it| it.introducer = Some("http://spy".into()),
        |it| it.players[0].life = Bytes([9; 8]),
        |it| it.players[0].name.push('e'),
        |it| it.players[2].address = Some(Vec::new()),
        |it| it.players.push(player(3, false)),
    ];
    assert!(card.clone().sealed(card.room()).is_true_to(&card.players[1]));
    for lie in lies {
        let mut other = card.clone();
        lie(&mut other);
        assert!(!other.sealed(card.room()).is_true_to(&card.players[1]));
    }
    assert_ne!(card.race, card_of(["Ann", "Bob", "Cat"]).race, "the same people get another track");
}

#[test]
fn a_lot_gives_its_first_life_once_and_only_for_its_own_card() {
    let (earlier, card) = (card_of(["Ann", "Bob", "Cat"]), card_of(["Ann", "Bob", "Cat"]));
    let is_first = |card: &Card| lot(1).life_for(card) == card.players[1].life;
    assert_eq!([&earlier, &card, &card].map(is_first), [false, true, false]);
}

#[test]
fn one_who_does_not_vouch_is_left_out_and_the_rest_are_told_of_the_second_draw() {
    let mut room = called(&["Ann", "Bob", "Cat"], 60);
    vouch(&mut room, [2]);
    assert_eq!((start_in(&mut room, 0..=99), lot(2).warning()), (Some(11), None));
    assert_eq!(deal(&mut room).names().0[..2], ["Ann", "Cat"]);
    assert!(lot(2).warning().is_some_and(|it| it.contains("2 times")));
    assert_eq!(room.notice(&player(1, false).key), Notice::Refused(Refusal::Started));
}

#[test]
fn one_who_restarts_during_a_call_is_called_again_but_only_once() {
    let mut room = called(&["Ann", "Bob", "Cat"], 60);
    for seats in [3, 2] {
        let anew = Lot::draw(&SecretKey::from_seed([2; 32]));
        let hello = Applicant::new(secret(), player(2, false), 0, &anew).hello();
        room.admit(hello, Door::Link(player(2, false).key)).unwrap();
        vouch(&mut room, [1]);
        assert!(room.advance(Time(0), false));
        assert_eq!(room.members.len(), seats);
    }
}

#[test]
fn a_card_that_an_earlier_version_stored_is_read() {
    let mut card = Card { grid: Grid::default(), ..card_of(["Ann", "Bob", "Cat"]) };
    let Card { race, heat, seconds, build, introducer, players, start, .. } = &card;
    let stored = postcard::to_stdvec(&(race, heat, seconds, build, introducer, players, start));
    assert_eq!(postcard::from_bytes(&stored.unwrap()).as_ref(), Ok(&card));
    card.start = None;
    let Card { race, heat, seconds, build, introducer, players, .. } = &card;
    let stored = postcard::to_stdvec(&(race, heat, seconds, build, introducer, players)).unwrap();
    assert_eq!(postcard::from_bytes(&stored), Ok(card));
}

#[test]
fn twelve_get_a_card_and_a_newcomer_takes_no_seat_of_theirs_in_the_next_race() {
    let mut room = called(&["Ann"; 12], 60);
    assert_eq!(deal(&mut room).roster().unwrap().seats().len(), 12);
    room.reopen(player(0, false), &lot(0));
    assert_eq!(knock(&mut room, 12, 0), Some(Notice::Refused(Refusal::Full)));
    assert!((1..12).all(|it| knock(&mut room, it, 1).is_none()));
}

#[test]
fn a_friend_who_comes_between_races_waits_and_the_next_race_waits_for_the_regulars() {
    let mut room = called(&["Ann", "Bob"], 60);
    deal(&mut room);
    assert_eq!(knock(&mut room, 2, 0), Some(Notice::Refused(Refusal::Started)));
    room.handle_ending();
    assert_eq!(knock(&mut room, 2, 0), Some(Notice::Closed));
    room.reopen(player(0, false), &lot(0));
    assert_eq!((knock(&mut room, 2, 0), room.advance(Time(0), false)), (None, false));
    assert_eq!((knock(&mut room, 1, 1), room.advance(Time(0), false)), (None, true));
}

#[test]
fn one_who_waits_by_the_link_is_in_the_next_lobby_before_the_regulars_can_start_its_race() {
    let mut room = called(&["Ann", "Bob"], 60);
    deal(&mut room);
    [2, 3].into_iter().for_each(|number| _ = knock(&mut room, number, 0));
    room.see_out(Door::Link(player(3, false).key));
    room.reopen(player(0, false), &lot(0));
    assert_eq!((knock(&mut room, 1, 1), room.advance(Time(0), false)), (None, true));
    assert_eq!(Vec::from_iter(room.players().iter().map(|it| it.life.0[0])), [0, 2, 1]);
}
