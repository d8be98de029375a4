//! Files and peers of other versions of the protocol.

use serde_json::{Value, json};
use skidline_sync::{
    Abandonment, Bytes, Config, Ending, InvalidAbandonment, InvalidReplay, InvalidResult, Obstacle,
    OtherProtocol, PROTOCOL_VERSION, RaceResult, Replay, Replayed, Roster, Seat, SecretKey,
    Session, Setting, Setup, Time, UnreadableVersion,
};

use crate::table::Table;
use crate::tally::Tally;

fn fixture(path: &str) -> String {
    std::fs::read_to_string(format!("../../fixtures/{path}")).unwrap()
}

fn old(race: &str, file: &str) -> (String, Value) {
    let read = |file| fixture(&format!("protocol-3/{race}/{file}"));
    (read(file), serde_json::from_str(&read("roster.json")).unwrap())
}

/// The roster, naming this version or none.
fn naming(protocol: Option<u32>, roster: &Value) -> Roster {
    let mut roster = roster.clone();
    roster["protocol"] = json!(protocol);
    serde_json::from_value(roster).unwrap()
}

const OLD_RESULTS: [(&str, &str); 5] = [
    ("clean", "data/result.json"),
    ("restart", "data/result.json"),
    ("removed", "data/result.json"),
    ("removed-after-the-line", "result.json"),
    ("void", "result.json"),
];

/// A duel of this version: its result and its roster.
fn duel() -> (Table, Value, Value) {
    let mut table = Table::new(2, &Config::default());
    table.finish(0..2);
    let session = &table.peers[0].session;
    let (result, roster) =
        (json!(session.ending().unwrap().result()), json!(session.node().roster()));
    (table, result, roster)
}

/// `file` with another statement, which both keys of the duel sign.
fn restated(mut file: Value, said: &str, instead: &str) -> String {
    let statement = file["statement"].as_str().unwrap().replace(said, instead);
    let [first, second] =
        [0, 1].map(|it| SecretKey::from_seed([it; 32]).sign(statement.as_bytes()));
    (file["statement"], file["signatures"]) =
        (json!(statement), json!({ "0": first, "1": second }));
    file.to_string()
}

#[test]
fn a_file_of_version_3_verifies_and_is_written_again_as_it_was() {
    for (race, file) in OLD_RESULTS {
        let (text, roster) = old(race, file);
        let result = RaceResult::from_json(&text).unwrap();
        assert_eq!((result.protocol(), result.to_json()), (3, text.clone()));
        assert_eq!(serde_json::from_str::<RaceResult>(&text).unwrap(), result);
        for protocol in [Some(3), None] {
            result.verify(&naming(protocol, &roster)).unwrap();
        }
    }
    let (text, roster) = old("abandoned", "data/abandonment.json");
    let record = Abandonment::from_json(&text).unwrap();
    assert_eq!((record.protocol(), record.to_json()), (3, text));
    record.verify(&naming(None, &roster)).unwrap();
}

/// So the old reader does check every signature and every signed field.
#[test]
fn no_digit_of_a_file_of_version_3_can_be_changed() {
    let record = ("abandoned", "data/abandonment.json");
    for (race, file) in [OLD_RESULTS[1], OLD_RESULTS[2], OLD_RESULTS[4], record] {
        let (text, roster) = old(race, file);
        let roster = naming(None, &roster);
        let mut digits = text.match_indices(|it: char| it.is_ascii_digit()).peekable();
        while let Some((at, digit)) = digits.next() {
            // One in each number, and a few in each signature.
            if digits.peek().is_some_and(|next| {
                next.0 - at <= 3 && at % 32 != 0 && text.as_bytes()[at + 1].is_ascii_hexdigit()
            }) {
                continue;
            }
            let text =
                [&text[..at], if digit == "1" { "2" } else { "1" }, &text[at + 1..]].concat();
            let passes = RaceResult::from_json(&text).is_ok_and(|it| it.verify(&roster).is_ok())
                || Abandonment::from_json(&text).is_ok_and(|it| it.verify(&roster).is_ok());
            assert!(!passes, "{race}: {}", &text[at.saturating_sub(60)..=at]);
        }
    }
}

#[test]
fn a_roster_that_names_a_version_takes_no_file_of_another() {
    let other = OtherProtocol { file: 3, roster: PROTOCOL_VERSION };
    let (text, roster) = old("clean", "data/result.json");
    let said = RaceResult::from_json(&text).unwrap().verify(&naming(Some(other.roster), &roster));
    assert_eq!(said, Err(InvalidResult::OtherProtocol(other)));
    let (text, roster) = old("abandoned", "data/abandonment.json");
    let said = Abandonment::from_json(&text).unwrap().verify(&naming(Some(other.roster), &roster));
    assert_eq!(said, Err(InvalidAbandonment::OtherProtocol(other)));
}

/// Version 3 let the last key that was left sign any ranking. It must not be able to go on from a real start.
#[test]
fn no_start_of_this_version_begins_a_log_of_version_3() {
    let (_, result, roster) = duel();
    let text = restated(result, &format!(r#""protocol":{PROTOCOL_VERSION},"#), "");
    let result = RaceResult::from_json(&text).unwrap();
    assert_eq!(result.protocol(), 3);
    assert_eq!(result.verify(&naming(None, &roster)), Err(InvalidResult::UnprovedRuling(0)));
}

#[test]
fn a_replay_confirms_only_a_result_of_its_own_version() {
    let (mut table, result, roster) = duel();
    let lines = String::from_utf8(table.peers[0].session.node_mut().take_replay()).unwrap();
    let (roster, result) = (naming(None, &roster), serde_json::from_value(result).unwrap());
    let check = |files: &[&str]| {
        let files = Vec::from_iter(files.iter().map(|it| Replay::parse(it.as_bytes()).unwrap()));
        Replayed::check(&roster, &result, &files, |_| Some(Tally { seats: 2, ..Tally::default() }))
            .err()
    };
    let (old, _) = old("clean", "data/inputs.replay");
    assert_eq!(check(&[&lines, &old]), Some(InvalidReplay::OtherRace { file: 1 }));
    let [old, new] = [&old, &lines].map(|it| Replay::parse(it.as_bytes()).unwrap());
    assert!(
        old.is_same_race(&old) && !old.is_same_race(&new) && !old.is_same_race(&Replay::default())
    );
}

#[test]
fn a_file_of_a_version_that_cannot_be_read_is_called_that() {
    let earlier = Some(UnreadableVersion { protocol: None });
    let error =
        RaceResult::from_json(&fixture("before-protocol-3/seat-0.result.json")).unwrap_err();
    assert_eq!(error.unreadable(), earlier);
    let error = Replay::parse(fixture("before-protocol-3/seat-0.replay").as_bytes()).unwrap_err();
    assert_eq!(error.unreadable(), earlier);

    let later = Some(UnreadableVersion { protocol: Some(77) });
    let (text, signature) = (r#"{"protocol":77}"#, Bytes([0; 64]));
    let result = json!({ "statement": text, "signatures": {}, "log": "of any shape" }).to_string();
    let error = RaceResult::from_json(&result).unwrap_err();
    assert_eq!(error.unreadable(), later);
    assert!(error.to_string().starts_with("it is of version 77 of the protocol, and this"));
    let record = json!({ "abandonment": text, "signature": signature }).to_string();
    assert_eq!(Abandonment::from_json(&record).unwrap_err().unreadable(), later);
    let error = Replay::parse(b"\n{\"race\":{\"conditions\":{\"protocol\":77}}}\n{\"new\":1}\n");
    assert_eq!(error.unwrap_err().unreadable(), later);

    assert_eq!(RaceResult::from_json("{}").unwrap_err().unreadable(), None);
    assert_eq!(Replay::parse(b"[]").unwrap_err().unreadable(), None);
}

/// A seat of the race in `datagrams.hex`, whose roster names no version.
fn bare_seat(seat: u8) -> Session<Tally> {
    let keys = [0, 1].map(|it| SecretKey::from_seed([it; 32]).public());
    let roster = serde_json::from_value(json!({ "race": "table", "keys": keys })).unwrap();
    let setup = Setup::new(roster, SecretKey::from_seed([seat; 32]), Bytes([seat; _]));
    Session::new(Tally { seats: 2, ..Tally::default() }, setup, Time(0)).unwrap()
}

/// Hands it these datagrams in every millisecond of a second. Gives the greetings that it sends.
fn greetings(session: &mut Session<Tally>, datagrams: &[Vec<u8>]) -> Vec<Vec<u8>> {
    let mut sent = Vec::new();
    for now in (0..1000).map(|ms| Time(1000 * ms)) {
        assert!(datagrams.iter().all(|it| session.receive(now, now, it).is_none()));
        let _ = session.tick(now, 0, |_, datagram: &[u8]| sent.push(datagram.to_vec()));
    }
    sent.retain(|it| it.windows(17).any(|it| it == b"skidline protocol"));
    sent
}

#[test]
fn a_peer_of_version_3_is_not_heard_but_is_named_and_greeted() {
    let old = Vec::from_iter(
        fixture("protocol-3/datagrams.hex").lines().map(|it| hex::decode(it).unwrap()),
    );
    let mut session = bare_seat(0);
    let sent = greetings(&mut session, &old);
    let why =
        Obstacle::Settings { setting: Setting::Protocol, seats: Seat::new(1).unwrap().into() };
    assert_eq!(session.ending(), Some(&Ending::NoQuorum(why)));
    assert_eq!(why.to_string(), "the version of the protocol differs from that of seat 1");
    assert_eq!(session.node().stats().received_bytes, 0);
    assert!((1..=3).contains(&sent.len()), "{}", sent.len());
    // As far as the setup, it is laid out as that peer's own request to join is.
    assert_eq!(
        (sent[0].len(), &sent[0][9..11], &sent[0][20..27]),
        (old[1].len(), &old[1][9..11], &old[1][20..27])
    );

    // If that seat has upgraded by the time that it comes, it is no news.
    let mut upgraded = bare_seat(1);
    assert_eq!((greetings(&mut upgraded, &sent).len(), upgraded.ending()), (0, None));
}
