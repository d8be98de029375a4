//! Files and peers of other versions of the protocol.

use serde_json::{Value, json};
use skidline_sync::wire::encode;
use skidline_sync::{
    Abandonment, Bytes, Config, Ending, Hash, InvalidAbandonment, InvalidReplay, InvalidResult,
    LateProof, Obstacle, OtherProtocol, PROTOCOL_VERSION, RaceResult, Replay, Replayed, Roster,
    Seat, Seats, SecretKey, Session, Setting, Setup, Time, UnreadableVersion,
};

use crate::table::Table;
use crate::tally::Tally;

fn fixture(path: &str) -> String {
    std::fs::read_to_string(format!("../../fixtures/{path}")).unwrap()
}

/// A file of a race in `fixtures`, and its roster.
fn old(race: &str, file: &str) -> (String, Value) {
    let read = |file| fixture(&format!("{race}/{file}"));
    (read(file), serde_json::from_str(&read("roster.json")).unwrap())
}

/// The roster, naming this version or none.
fn naming(protocol: Option<u32>, roster: &Value) -> Roster {
    let mut roster = roster.clone();
    roster["protocol"] = json!(protocol);
    serde_json::from_value(roster).unwrap()
}

/// Results and records, each with its version.
const OLD_FILES: [(u32, &str, &str); 22] = [
    (3, "protocol-3/clean", "data/result.json"),
    (3, "protocol-3/restart", "data/result.json"),
    (3, "protocol-3/removed", "data/result.json"),
    (3, "protocol-3/removed-after-the-line", "result.json"),
    (3, "protocol-3/void", "result.json"),
    (3, "protocol-3/abandoned", "data/abandonment.json"),
    (4, "protocol-4/left", "data/result.json"),
    (4, "protocol-4/struck-and-void", "data/result.json"),
    (4, "protocol-4/abandoned", "data/abandonment.json"),
    (4, "saved-by-96d1da74/restart", "data/result.json"),
    (4, "saved-by-96d1da74/void", "data/result.json"),
    (4, "saved-by-96d1da74/abandoned", "data/abandonment.json"),
    (5, "saved-by-5b4cea25/twelve", "data/result.json"),
    (5, "saved-by-5b4cea25/removal", "data/result.json"),
    (5, "saved-by-5b4cea25/void", "data/result.json"),
    (5, "saved-by-5b4cea25/abandoned", "data/abandonment.json"),
    (6, "saved-by-054b4d11/four", "data/result.json"),
    (6, "saved-by-054b4d11/strike", "data/result.json"),
    (6, "saved-by-054b4d11/wifi", "data/result.json"),
    (6, "saved-by-054b4d11/removal", "data/result.json"),
    (6, "saved-by-054b4d11/void", "data/result.json"),
    (6, "saved-by-054b4d11/abandoned", "data/abandonment.json"),
];

fn verifies(text: &str, roster: &Roster) -> bool {
    RaceResult::from_json(text).is_ok_and(|it| it.verify(roster).is_ok())
        || Abandonment::from_json(text).is_ok_and(|it| it.verify(roster).is_ok())
}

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
fn an_old_file_verifies_and_is_written_again_as_it_was() {
    for (version, race, file) in OLD_FILES {
        let (text, roster) = old(race, file);
        let read = match RaceResult::from_json(&text) {
            Ok(result) => {
                assert_eq!(serde_json::from_str::<RaceResult>(&text).unwrap(), result);
                (result.protocol(), result.to_json())
            }
            Err(_) => {
                Abandonment::from_json(&text).map(|it| (it.protocol(), it.to_json())).unwrap()
            }
        };
        assert_eq!(read, (version, text.clone()));
        assert!([Some(version), None].iter().all(|&it| verifies(&text, &naming(it, &roster))));
    }
}

/// So the old reader does check every signature and every signed field.
#[test]
fn no_digit_of_an_old_file_can_be_changed() {
    for (_, race, file) in [1, 2, 4, 5, 6, 7, 11, 14, 15, 17, 21].map(|it| OLD_FILES[it]) {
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
            assert!(!verifies(&text, &roster), "{race}: {}", &text[at.saturating_sub(60)..=at]);
        }
    }
}

#[test]
fn a_roster_that_names_a_version_takes_no_file_of_another() {
    let other = OtherProtocol { file: 3, roster: PROTOCOL_VERSION };
    let (text, roster) = old("protocol-3/clean", "data/result.json");
    let said = RaceResult::from_json(&text).unwrap().verify(&naming(Some(other.roster), &roster));
    assert_eq!(said, Err(InvalidResult::OtherProtocol(other)));
    let (text, roster) = old("protocol-3/abandoned", "data/abandonment.json");
    let said = Abandonment::from_json(&text).unwrap().verify(&naming(Some(other.roster), &roster));
    assert_eq!(said, Err(InvalidAbandonment::OtherProtocol(other)));
}

/// Earlier rules were weaker, and version 3's let the last key that was left sign any ranking. None may go on from a later start.
#[test]
fn no_start_begins_a_log_of_an_earlier_version() {
    let (_, mut ours, roster) = duel();
    // Only the start, in the shape that they read.
    ours["log"].as_array_mut().unwrap().truncate(1);
    ours["log"][0]["body"]["ballot"]["precommit"]["start"]["lives"]
        .as_array_mut()
        .unwrap()
        .resize(8, Value::Null);
    let (text, of_4) = old("protocol-4/clean", "data/result.json");
    let fourth = (4, serde_json::from_str::<Value>(&text).unwrap(), of_4);
    let ours = (PROTOCOL_VERSION, ours, roster);
    let earlier = ["", r#""protocol":4,"#, r#""protocol":5,"#, r#""protocol":6,"#];
    for ((version, file, roster), instead) in
        earlier.map(|it| (&ours, it)).into_iter().chain([(&fourth, "")])
    {
        let text = restated(file.clone(), &format!(r#""protocol":{version},"#), instead);
        let result = RaceResult::from_json(&text).unwrap();
        assert!(result.protocol() < *version);
        assert_eq!(result.verify(&naming(None, roster)), Err(InvalidResult::UnprovedRuling(0)));
    }
}

#[test]
fn a_late_proof_of_an_earlier_version_convicts_only_as_that() {
    for (version, release) in [(5, "5b4cea25"), (6, "054b4d11")] {
        let (text, roster) = old(&format!("saved-by-{release}/late-proof"), "proof.json");
        let proof = LateProof::from_json(&text).unwrap();
        assert_eq!((proof.protocol(), proof.to_json()), (version, text.clone()));
        assert_eq!(proof.verify(&naming(Some(version), &roster)).unwrap().len(), 1);
        assert!(proof.verify(&naming(Some(PROTOCOL_VERSION), &roster)).is_err());
        let [said, instead] = [version, PROTOCOL_VERSION].map(|it| format!(r#""protocol":{it}"#));
        let renamed = LateProof::from_json(&text.replace(&said, &instead)).unwrap();
        assert!(renamed.verify(&naming(None, &roster)).is_err());
    }
}

#[test]
fn an_old_paper_shows_a_league_what_it_did() {
    let (text, roster) = old("saved-by-96d1da74/restart", "data/result.json");
    let shown = RaceResult::from_json(&text).unwrap().particulars(&naming(None, &roster));
    assert_eq!((shown.interval, shown.admissions), (120, vec![(Seat::new(3).unwrap(), 1)]));
    let (text, roster) = old("saved-by-96d1da74/abandoned", "data/abandonment.json");
    let shown = Abandonment::from_json(&text).unwrap().particulars(&naming(None, &roster));
    assert_eq!(shown.last_inputs.iter().map(|it| it.0).collect::<Seats>(), Seats::first(4));
    assert!(shown.last_inputs.iter().all(|it| it.1.0 >= 300 && it.2 == 0), "{shown:?}");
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
    let (old, _) = old("protocol-3/clean", "data/inputs.replay");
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

/// The race in `datagrams.hex`, whose roster names no version, but with first lives.
fn table() -> Roster {
    let (keys, lives) =
        ([0, 1].map(|it| SecretKey::from_seed([it; 32]).public()), [0, 1].map(|it| Bytes([it; 8])));
    serde_json::from_value(json!({ "race": "table", "keys": keys, "first_lives": lives })).unwrap()
}

fn bare_seat(seat: u8) -> Session<Tally> {
    let setup = Setup::new(table(), SecretKey::from_seed([seat; 32]), Bytes([seat; _]));
    Session::new(Tally { seats: 2, ..Tally::default() }, setup, Time(0)).unwrap()
}

/// A datagram of that file, with the tag that version 3 gives it on a roster with first lives.
fn with_first_lives(recorded: Vec<u8>) -> Vec<u8> {
    let [zero, one] = [0, 1].map(|it| SecretKey::from_seed([it; 32]));
    let tagged = |roster: Vec<u8>| {
        let link = (one.shared_with(&zero.public()), Hash::of(&roster), 1u8, 0u8);
        let (key, body) = (
            blake3::derive_key("skidline/1 link", &encode(&link)),
            &recorded[..recorded.len() - 5],
        );
        [body, &blake3::keyed_hash(&key, body).as_bytes()[..5]].concat()
    };
    assert_eq!(tagged(encode(&("table", vec![zero.public(), one.public()]))), recorded);
    tagged(encode(&table()))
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
        fixture("protocol-3/datagrams.hex")
            .lines()
            .map(|it| with_first_lives(hex::decode(it).unwrap())),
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

/// It greets nobody unasked. Its datagram with a long header is the last but one of its pinned lines.
#[test]
fn and_so_is_a_peer_of_version_4() {
    assert_is_greeted(fixture("protocol-4/wire.txt").lines().nth_back(1).unwrap());
}

/// Its datagram with a long header is the last but four.
#[test]
fn and_so_is_a_peer_of_version_5_or_6() {
    for version in [5, 6] {
        assert_is_greeted(
            fixture(&format!("protocol-{version}/wire.txt")).lines().nth_back(4).unwrap(),
        );
    }
}

fn assert_is_greeted(datagram: &str) {
    let old = hex::decode(datagram).unwrap();
    let keys = [0, 1].map(|it| SecretKey::from_seed([it; 32]).public());
    let lives = [Bytes([1; 8]), Bytes([2; 8])];
    let roster = json!({ "race": "pinned", "keys": keys, "first_lives": lives });
    let setup = Setup::new(naming(None, &roster), SecretKey::from_seed([1; 32]), lives[1]);
    let mut session = Session::new(Tally { seats: 2, ..Tally::default() }, setup, Time(0)).unwrap();
    let sent = greetings(&mut session, &[old]);
    let why = Obstacle::Settings { setting: Setting::Protocol, seats: Seats::first(1) };
    assert_eq!(session.ending(), Some(&Ending::NoQuorum(why)));
    assert!((1..=3).contains(&sent.len()), "{}", sent.len());
}
