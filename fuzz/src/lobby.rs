//! A host with hostile guests, and a guest with a hostile host or link.

use std::collections::BTreeMap;
use std::time::Duration;

use arbitrary::{Result, Unstructured};
use skidline_lobby::{Applicant, Card, Door, Link, Lot, Notice, Player, Room, Secret};
use skidline_sync::{Bytes, MAX_SEATS, SecretKey, Session, Setup, Time};

use crate::damage;

/// The longest that the introducer is promised to carry.
const LONGEST_LETTER: usize = 16_000;
/// What a hello with the ticket leaves for an address.
const LONGEST_ADDRESS: usize = 1950;
const NAMES: [&str; 6] = ["Ann", "ann ", "A.n.n", "", "\u{1b}[2J", "ßßßßßßßßßßßß"];
/// The honest guest's number. The host's is 0.
const FRIEND: u8 = 1;

fn key(number: u8) -> SecretKey {
    SecretKey::from_seed([number; 32])
}

fn honest(number: u8, address: Option<Vec<u8>>) -> Player {
    Player {
        name: "Ann".into(),
        bot: false,
        key: key(number).public(),
        address,
        life: Bytes([number; 8]),
    }
}

fn secret() -> Secret {
    postcard::from_bytes(&[7; 16]).expect("any bytes will do")
}

fn encode(notice: &Notice) -> Vec<u8> {
    postcard::to_stdvec(notice).expect("plain values")
}

/// Nothing may panic, and no guest may spoil the card for another. Says whether the honest guest was given one.
pub fn play(script: &[u8]) -> bool {
    let mut was_dealt = false;
    let _out_of_script = run(&mut Unstructured::new(script), &mut was_dealt);
    was_dealt
}

fn run(script: &mut Unstructured, was_dealt: &mut bool) -> Result<()> {
    let lots = BTreeMap::from_iter((0..16).map(|it| (key(it).public(), Lot::draw(&key(it)))));
    let host = honest(0, script.arbitrary::<bool>()?.then(Vec::new));
    let (expected, lot) = (script.int_in_range(2..=MAX_SEATS)?, Lot::draw(&key(0)));
    let mut room = Room::new(secret(), host.clone(), &lot, expected, 5, Some("http://here".into()));
    let (friend, mut now, mut after) = (honest(FRIEND, None), Time(0), 0);
    let apply = |player: &Player, after| {
        let lot = lots.get(&player.key).unwrap_or(&lots[&host.key]);
        Applicant::new(secret(), player.clone(), after, lot)
    };
    let greet = |room: &mut Room, after| {
        let hello = postcard::to_stdvec(&apply(&friend, after).hello());
        assert_eq!(room.read(friend.key, &hello.expect("plain values")), None);
    };
    greet(&mut room, after);
    let mut guests = BTreeMap::new();
    while !script.is_empty() {
        let notice = room.notice(&friend.key);
        match (script.int_in_range(0..=11)?, &notice) {
            (0..=2, _) => {
                let (guest, door) = (guest(script)?, Door::Ticket(script.int_in_range(0..=9)?));
                if room.admit(apply(&guest, after).hello(), door).is_ok() {
                    guests.insert(guest.key, (guest, door));
                }
            }
            (3 | 4, _) => {
                let guest = guest(script)?;
                let hello = apply(&guest, after).hello();
                let mut letter = postcard::to_stdvec(&hello).expect("plain values");
                if script.arbitrary()? {
                    damage::binary(script, &mut letter)?;
                }
                room.read(guest.key, &letter);
            }
            (5, _) => {
                room.see_out(Door::Ticket(script.int_in_range(0..=9)?));
                room.see_out(Door::Link(guest(script)?.key));
            }
            (6 | 7, _) => {
                now += Duration::from_secs(script.int_in_range(0..=12)?);
                room.advance(now, script.arbitrary()?);
            }
            (8, Notice::Start(card)) => {
                room = Room::resume(secret(), card, &lot);
                greet(&mut room, after);
            }
            (9, Notice::Start(card)) => {
                after = card.heat;
                room.reopen(host.clone(), &lot);
                greet(&mut room, after);
            }
            (8, Notice::Calling(_)) => {
                for (guest, door) in guests.values() {
                    apply(guest, after).hear(notice.clone());
                    let _refused = room.admit(apply(guest, after).hello(), *door);
                }
            }
            (9, Notice::Filling(_) | Notice::Calling(_)) => {
                // A host that does not run for long waits afresh.
                let wait = |_| {
                    now += Duration::from_secs(3);
                    room.advance(now, false)
                };
                assert!((0..6).any(wait), "a guest holds up the start");
            }
            (10, _) => mislead(script, &friend, notice)?,
            _ => follow(script)?,
        }
        let notice = room.notice(&friend.key);
        assert!(encode(&notice).len() <= LONGEST_LETTER);
        assert_eq!(apply(&friend, after).hear(notice.clone()), notice);
        assert!(!matches!(notice, Notice::Filling(1..)), "one with a link is asked for bots");
        assert!(!matches!(notice, Notice::Refused(_)), "the honest guest is left out");
        *was_dealt |= matches!(notice, Notice::Start(_));
        if let Notice::Calling(_) = notice {
            greet(&mut room, after);
        }
    }
    Ok(())
}

/// Anyone who has the secret, with any key but the honest guest's.
fn guest(script: &mut Unstructured) -> Result<Player> {
    let key = match script.int_in_range(0..=15)? {
        FRIEND => Bytes([script.arbitrary()?; 32]),
        number => key(number).public(),
    };
    let name = match script.arbitrary()? {
        true => script.choose(&NAMES)?.to_string(),
        false => String::from_utf8_lossy(&damage::bytes(script, 24)?).into(),
    };
    let address = script
        .choose(&[None, Some(0), Some(40), Some(900), Some(LONGEST_ADDRESS)])?
        .map(|it| vec![1; it]);
    let life = Bytes([script.int_in_range(0..=3)?; 8]);
    Ok(Player { name, bot: script.arbitrary()?, key, address, life })
}

/// The host tells `me` something other than `notice`. Whatever passes is shown, or raced.
fn mislead(script: &mut Unstructured, me: &Player, mut notice: Notice) -> Result<()> {
    if let Notice::Start(card) = &mut notice {
        for _ in 0..script.int_in_range(0..=2)? {
            match script.int_in_range(0..=4)? {
                0 => card.players.truncate(script.int_in_range(0..=MAX_SEATS)?),
                1 => card.players.push(guest(script)?),
                2 => card.seconds = damage::number(script)?,
                3 => card.heat = damage::number(script)?,
                _ => card.players.reverse(),
            }
        }
    }
    let mut letter = encode(&notice);
    if script.arbitrary()? {
        damage::binary(script, &mut letter)?;
    }
    let Ok(mut notice) = postcard::from_bytes(&letter) else { return Ok(()) };
    if let Notice::Start(card) = &mut notice
        && script.arbitrary()?
    {
        *card = card.clone().sealed(&damage::text(script, card.room(), "-", &[".3", ".4.x"])?);
    }
    let is_plain = |text: &str| assert!(!text.contains(char::is_control), "{text:?}");
    match Applicant::new(secret(), me.clone(), 0, &Lot::draw(&key(FRIEND))).hear(notice) {
        Notice::Refused(refusal) => is_plain(&refusal.to_string()),
        Notice::Gathering(people) => people.iter().for_each(|it| is_plain(&it.label())),
        Notice::Start(card) => {
            card.names().0.iter().for_each(|name| is_plain(name));
            is_plain(&card.race);
            race(&card, me).inspect_err(|error| is_plain(error)).ok();
        }
        Notice::Filling(_) | Notice::Calling(_) | Notice::Closed => {}
    }
    Ok(())
}

fn race(card: &Card, me: &Player) -> std::result::Result<(), String> {
    let roster = card.roster().expect("it was vetted");
    let seat = roster.seat_of(&me.key).expect("it was vetted");
    assert!(!card.by_webrtc(seat).contains(seat));
    assert_eq!(card.protocol(), skidline_sync::PROTOCOL_VERSION);
    let session = Session::new(card.game(), Setup::new(roster, key(FRIEND), me.life), Time(0));
    session.map(drop).map_err(|error| error.to_string())
}

fn follow(script: &mut Unstructured) -> Result<()> {
    let (page, introducer) = ("http://here".into(), "http://there".into());
    let link = Link { page, introducer, secret: secret(), host: key(0).public() }.to_string();
    let mut link = damage::text(script, &link, "&", &["race=", "via=", "#", "?x"])?.into_bytes();
    damage::binary(script, &mut link)?;
    if let Ok(link) = String::from_utf8_lossy(&link).parse::<Link>() {
        assert_eq!(link.meeting().room, link.secret.name());
    }
    Ok(())
}
