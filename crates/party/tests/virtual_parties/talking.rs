use skidline_party::{Error, Event, Invitation, MAX_CHOICE, MAX_MESSAGE, Phase, To};

use crate::world::{World, contact};

#[test]
fn messages_come_once_and_in_order_and_only_to_whom_they_are_for() {
    let mut world = World::of(4, 1);
    world.loss = 0.3;
    let sent = Vec::from_iter((0..200).map(|it| (1, vec![it as u8; it * 37 % (MAX_MESSAGE + 1)])));
    for (_, bytes) in &sent {
        while let Err(error) = world.core(1).send(To::All, bytes) {
            assert!(matches!(error, Error::Backlog(_)));
            world.step();
        }
    }
    world.core(1).send(To::One(3), b"psst").unwrap();
    world.pass(60.0);
    assert_eq!([0, 1, 2].map(|it| world.messages(it)), [sent.clone(), Vec::new(), sent.clone()]);
    assert_eq!(world.messages(3), [sent, vec![(1, b"psst".into())]].concat());
}

#[test]
fn nothing_that_is_said_can_be_read_on_the_wire() {
    let mut world = World::of(3, 2);
    world.core(1).send(To::All, b"a message").unwrap();
    world.core(1).choose(b"a choice").unwrap();
    world.core(0).set_settings(b"a setting").unwrap();
    let start = world.race();
    assert_eq!(start.call().seats[1].choice, b"a choice");
    let life = start.call().seats[1].pledge.life.0;
    for words in [&b"a message"[..], b"a choice", b"a setting", b"player 1", &life] {
        assert!(!world.tape.iter().any(|it| it.2.windows(words.len()).any(|it| it == words)));
    }
}

#[test]
fn a_recording_says_nothing_to_a_member_and_nothing_to_its_next_process() {
    let mut world = World::of(2, 3);
    world.core(1).send(To::All, b"once").unwrap();
    world.pass(3.0);
    world.crash(1);
    let tape = world.tape.clone();
    let replay = |world: &mut World| {
        for (_, _, datagram) in tape.iter().filter(|it| it.1 == 0).cycle().take(2500) {
            let now = world.now;
            world.core(0).receive(now, datagram);
            world.step();
        }
        (world.messages(0).len(), world.core(0).members().len())
    };
    assert_eq!(replay(&mut world), (1, 1));
    world.boot(0);
    assert_eq!(replay(&mut world), (0, 1));
}

#[test]
fn a_datagram_with_any_bit_changed_is_not_taken() {
    let mut world = World::of(2, 4);
    world.cut(&[0], &[1]);
    world.pass(1.0);
    let (now, datagram) = (world.now, world.tape.iter().rfind(|it| it.1 == 0).unwrap().2.clone());
    for bit in 0..8 * datagram.len() {
        let mut damaged = datagram.clone();
        damaged[bit / 8] ^= 1 << (bit % 8);
        assert_eq!(world.core(0).receive(now, &damaged), None);
    }
    assert_eq!(world.core(0).receive(now, &datagram), Some(contact(1).key));
}

#[test]
fn a_race_takes_no_datagram_of_a_party_for_a_seats() {
    let claimed_sender = skidline_protocol::protocol::packet::claimed_sender;
    for first in (0..=u8::MAX).filter(|&it| skidline_party::is_partys(&[it])) {
        assert_eq!(claimed_sender(&[first]), None);
    }
}

#[test]
fn two_with_no_path_between_them_talk_and_start_through_the_others() {
    let mut world = World::empty(5);
    world.cut(&[1], &[2]);
    world.loss = 0.05;
    let mut world = world.gather(4);
    world.core(1).send(To::One(2), b"round about").unwrap();
    world.pass(40.0);
    assert_eq!(world.messages(2), [(1, b"round about".into())]);
    assert!(!world.machine(2).events.contains(&Event::Left(1)));
    world.race();
}

#[test]
fn bad_input_is_refused_and_changes_nothing() {
    let mut world = World::of(2, 6);
    let guest = world.core(1);
    guest.choose(b"kept").unwrap();
    let said = |it: Result<(), Error>| it.unwrap_err().to_string();
    assert_eq!(said(guest.choose(&[0; MAX_CHOICE + 1])), "the choice is over 512 bytes");
    assert_eq!(said(guest.send(To::One(5), b"")), "nobody is in place 5 of the party");
    assert_eq!(said(guest.set_settings(b"")), "only the host can do that");
    assert_eq!(said(guest.start()), "only the host can do that");
    assert!(matches!(guest.take_setup(), Err(Error::NoRace)));
    assert_eq!((&guest.members()[1].choice[..], guest.phase()), (&b"kept"[..], Phase::Gathering));
    assert_eq!(said(world.core(0).start()), "the host is not ready for a race");
    let text = world.invitation.to_string();
    assert_eq!(text.parse::<Invitation>().unwrap(), world.invitation);
    assert!((0..text.len()).all(|end| text[..end].parse::<Invitation>().is_err()));
}
