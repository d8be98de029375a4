//! Results that a quorum really signed, and that still must not pass. The lab has the forged ones.

use crate::fixture::*;
use crate::protocol::result::{final_ranking, finisher};
use crate::protocol::roll::Roll;
use crate::{BadRanking, Details, InvalidResult, RaceResult, Seats, Standings, Statement};

fn result(rulings: &[Ruling], proof: Option<Proof>, signers: &str) -> RaceResult {
    endorsed(&Field::after(rulings), proof, signers)
}

pub(super) fn endorsed(
    Field { log, context }: &Field,
    proof: Option<Proof>,
    signers: &str,
) -> RaceResult {
    let statement = Statement::of(log, context.roster()).map_or(String::new(), |it| it.text());
    let signatures = seats(signers).iter().map(|by| (by, key(by).sign(statement.as_bytes())));
    RaceResult {
        signatures: signatures.collect(),
        statement,
        log: log.entries().to_vec(),
        proof,
        old: None,
    }
}

pub(super) fn rejection(result: &RaceResult) -> Option<InvalidResult> {
    RaceResult::from_json(&result.to_json()).unwrap().verify(&roster("field")).err()
}

pub(super) fn finished(ranking: &[usize]) -> Ruling {
    let ranking = ranking.iter().copied().map(seat).collect();
    Ruling::End(
        Outcome::Finished { frame: Frame(9), hash: Hash::default(), ranking },
        Tally::default(),
    )
}

#[test]
fn a_ranking_has_every_seat_once() {
    let why = |ranking: &[_]| rejection(&result(&[finished(ranking)], None, "01234"));
    assert_eq!(why(&[7, 6, 5, 4, 3, 2, 1, 0]), None);
    assert_eq!(why(&[7, 6, 5, 4, 3, 2, 1]), Some(InvalidResult::BadRanking));
    assert_eq!(why(&[7, 6, 5, 4, 3, 2, 1, 0, 7]), Some(InvalidResult::BadRanking));
    assert_eq!(rejection(&result(&[], None, "01234")), Some(InvalidResult::NoOutcome));
}

#[test]
fn a_void_needs_a_good_proof_against_the_seat_it_names_and_a_quorum() {
    let (field, void) = (Field::after(&[]), [void(1)]);
    let proved = |signers| result(&void, Some(field.equivocation(1)), signers);
    assert_eq!((rejection(&proved("02345")), proved("02345").signers()), (None, seats("02345")));
    let too_few = InvalidResult::TooFewSigners { signed: 4, needed: 5 };
    assert_eq!(rejection(&proved("0234")), Some(too_few));
    let honest = Proof::Inputs(field.claim(1, 5, &[(1, 1)]), field.claim(1, 5, &[(1, 2)]));
    for proof in [None, Some(honest), Some(field.equivocation(2))] {
        let why = rejection(&result(&void, proof, "02345"));
        assert_eq!(why, Some(InvalidResult::UnprovedCheat(seat(1))));
    }
}

#[test]
fn a_finish_with_a_made_up_proof_is_invalid() {
    let field = Field::after(&[]);
    let honest = Proof::Inputs(field.claim(1, 5, &[(1, 1)]), field.claim(1, 5, &[(1, 2)]));
    let framed = result(&[finished(&[7, 6, 5, 4, 3, 2, 1, 0])], Some(honest), "01234");
    assert_eq!(rejection(&framed), Some(InvalidResult::UnprovedCheat(seat(1))));
}

#[test]
fn signatures_that_are_no_map_of_seats_are_malformed() {
    let read = |signatures: &str| {
        RaceResult::from_json(&format!(r#"{{"statement":"","signatures":{signatures}}}"#))
    };
    assert!(read("[]").unwrap_err().to_string().contains("a map from seats to signatures"));
    let by = |seat| read(&format!(r#"{{"{seat}":"{}"}}"#, "0".repeat(128))).is_ok();
    assert_eq!([11, 12].map(by), [true, false]);
}

#[test]
fn removed_seats_rank_last_the_earliest_lowest_unless_they_had_finished() {
    let roll = Roll::new(Seats::USUAL, Seats::USUAL);
    let ranking = |removal| {
        let field = Field::after(&[removal, remove(0, 60)]);
        let by_game = (&[0, 2, 1].map(seat)[..], &Details::default());
        let (ranking, _) = final_ranking(by_game, (&field.log, &roll), |_| None);
        Vec::from_iter(ranking.into_iter().map(Seat::index))
    };
    let removals = [remove(1, 50), remove_finisher(1, 50, "", "2"), remove_finisher(1, 50, "", "")];
    assert_eq!(removals.map(ranking), [[2, 0, 1], [2, 1, 0], [1, 2, 0]]);
}

pub(super) fn remove_finisher(of: usize, frame: i32, ahead: &str, open: &str) -> Ruling {
    let Ruling::Record { frame, decisions, .. } = remove(of, frame) else { unreachable!() };
    let finisher = Finisher { seat: seat(of), ahead: seats(ahead), open: seats(open) };
    Ruling::Record { frame, decisions, finishers: vec![finisher] }
}

#[test]
fn the_last_member_cannot_move_those_who_have_gone() {
    // Seat 0 won and left, seats 1 to 6 gave up in turn, and seat 7 signs alone.
    let mut rulings = vec![remove_finisher(0, 10, "", "")];
    rulings.extend((1..7).map(|of| remove(of, 20 + of as i32)));
    let why = |more: &[Ruling], ranking: [usize; 8], tied| {
        let Ruling::End(outcome, _) = finished(&ranking) else { unreachable!() };
        let end = Ruling::End(outcome, Tally { tied: seats(tied), ..Tally::default() });
        rejection(&result(&[&rulings[..], more, &[end]].concat(), None, "7"))
    };
    let (fair, moved) = ([0, 7, 6, 5, 4, 3, 2, 1], Some(InvalidResult::MovedSeat));
    assert_eq!(why(&[], fair, ""), None);
    assert_eq!([why(&[], fair, "7"), why(&[], fair, "5")], [moved.clone(), moved.clone()]);
    assert_eq!(why(&[], [0, 7, 1, 2, 3, 4, 5, 6], ""), moved);
    assert_eq!(why(&[], [7, 0, 6, 5, 4, 3, 2, 1], ""), moved);
    assert_eq!(why(&[remove_finisher(0, 90, "7", "")], [7, 0, 6, 5, 4, 3, 2, 1], ""), moved);
}

#[test]
fn the_signed_text_is_compact_json_with_its_keys_in_order() {
    let rulings = [remove(7, 9), void(1)];
    let text = r#"{"charged":[0,0,0,0,0,0,0,0],"cheater":1,"lives":[LIVES],"outcome":"void","protocol":7,"race":"field","removed":[7]}"#;
    let lives = Vec::from_iter(Seats::USUAL.iter().map(|seat| format!("\"{}\"", life(seat))));
    let text = text.replace("LIVES", &lives.join(","));
    assert_eq!(result(&rulings, None, "").statement, text);
}

#[test]
fn what_was_charged_and_how_a_void_race_stood_are_proved_and_cannot_be_changed() {
    let mut last =
        Checkpoint { charged: PerSeat::from_iter([0, 31, 0, 0, 0, 0, 0, 2]), ..checkpoint(120, 1) };
    last.standings[..2].copy_from_slice(&[Some(seat(5)), Some(seat(3))]);
    let end = Ruling::End(Outcome::Void { cheater: seat(1) }, last.tally());
    let result = result(&[end], Some(Field::after(&[]).equivocation(1)), "02345");
    let proved =
        RaceResult::from_json(&result.to_json()).unwrap().verify(&roster("field")).unwrap();
    let standings =
        Standings { frame: Frame(120), hash: last.state, ranking: vec![seat(5), seat(3)] };
    assert_eq!((&proved.charged[..], proved.standings), (&last.charged.0[..8], Some(standings)));
    for (said, instead) in [("[0,31,", "[31,0,"), ("[5,3]", "[3,5]")] {
        let changed =
            RaceResult { statement: result.statement.replace(said, instead), ..result.clone() };
        assert_eq!(rejection(&changed), Some(InvalidResult::OtherStatement));
    }
}

fn finished_with(Details { tied, teams, payload }: Details) -> RaceResult {
    let Ruling::End(outcome, tally) = finished(&[7, 6, 5, 4, 3, 2, 1, 0]) else { unreachable!() };
    in_teams(teams, Ruling::End(outcome, Tally { tied, payload, ..tally }), |_| None)
}

fn in_teams(teams: Vec<u8>, end: Ruling, proof: fn(&Field) -> Option<Proof>) -> RaceResult {
    let (mut field, lives) = (Field::lobby(), PerSeat::usual(|seat| Some(life(seat))));
    field.rule(Ruling::Start { lives, setup: Hash::default(), teams });
    field.rule(end);
    endorsed(&field, proof(&field), "01234")
}

#[test]
fn a_void_has_the_teams_of_the_start() {
    let void = |teams| in_teams(teams, void(1), |field| Some(field.equivocation(1)));
    assert_eq!(void(vec![3; 8]).verify(&roster("field")).unwrap().teams, [3; 8]);
    assert_eq!(rejection(&void(vec![3])), Some(InvalidResult::BadDetails(BadRanking::Teams(1))));
}

#[test]
fn draws_teams_and_a_payload_are_proved_and_cannot_be_changed() {
    let (teams, payload) = (vec![0, 0, 0, 0, 1, 1, 1, 1], vec![0xab, 0xcd]);
    let details = Details { tied: seats("6210"), teams: teams.clone(), payload: payload.clone() };
    let result = finished_with(details);
    let proved = result.verify(&roster("field")).unwrap();
    assert_eq!(proved.places, [5, 5, 5, 5, 4, 3, 1, 1]);
    assert_eq!((proved.teams, proved.payload), (teams, payload));
    for (said, instead) in [("3,1,1]", "3,2,1]"), ("0,1,1,1,1]", "1,1,1,1,1]"), ("abcd", "abce")] {
        let changed =
            RaceResult { statement: result.statement.replace(said, instead), ..result.clone() };
        assert_eq!(rejection(&changed), Some(InvalidResult::OtherStatement));
    }
}

#[test]
fn details_that_no_race_can_have_do_not_pass_though_a_quorum_signed_them() {
    let none = Details::default;
    for (details, mistake) in [
        (Details { tied: seats("7"), ..none() }, BadRanking::TiedWithNobody(7)),
        (Details { teams: vec![0; 7], ..none() }, BadRanking::Teams(7)),
        (Details { payload: vec![0; 257], ..none() }, BadRanking::Payload(257)),
    ] {
        assert_eq!(rejection(&finished_with(details)), Some(InvalidResult::BadDetails(mistake)));
    }
}

#[test]
fn the_ruling_with_the_most_details_fits_a_packet() {
    let (tied, payload) = (seats("0"), vec![255; Details::MAX_PAYLOAD]);
    let Ruling::End(outcome, _) = finished(&[7, 6, 5, 4, 3, 2, 1, 0]) else { unreachable!() };
    let (charged, standings) = (PerSeat([u32::MAX; _]), [Some(seat(7)); _]);
    let start = crate::protocol::snapshot::Snapshot::start(vec![0; 1 << 21]).checkpoint;
    let last = crate::protocol::checkpoint::Checkpoint { charged, standings, ..start };
    let tally = Tally {
        charged,
        standings: None,
        tied,
        payload,
        last: Some(last.into()),
        order: Vec::new(),
    };
    let entry = Field::after(&[]).entry("01234567", Ruling::End(outcome, tally));
    assert!(Packet::default().push(&Part::Ruled(entry.into())));
}

#[test]
fn a_removed_seat_draws_with_nobody_and_those_on_either_side_of_it_still_draw() {
    let (field, roll) = (Field::after(&[remove(1, 50)]), Roll::new(Seats::USUAL, Seats::USUAL));
    let places = |tied| {
        let by_game =
            (&[0, 1, 2].map(seat)[..], &Details { tied: seats(tied), ..Details::default() });
        let (ranking, details) = final_ranking(by_game, (&field.log, &roll), |_| None);
        details.places(&ranking)
    };
    assert_eq!(["12", "1", "2"].map(places), [[1, 3, 1], [1, 3, 2], [1, 3, 2]]);
}

#[test]
fn a_result_has_one_identity_whoever_signed_it_and_another_result_has_another() {
    let id = |ranking: &[_], signers| result(&[finished(ranking)], None, signers).id();
    assert_eq!(id(&[0, 1], "01234"), id(&[0, 1], "34567"));
    assert_ne!(id(&[0, 1], "01234"), id(&[1, 0], "01234"));
    let abc = RaceResult { statement: "abc".into(), ..result(&[], None, "") };
    assert!(abc.id().to_string().starts_with("ba7816bf8f01cfea"), "it is plain SHA-256");
}

/// Whoever sends the roster along with the files holds every key.
#[test]
fn a_replay_of_settings_that_no_race_can_have_is_rejected_without_a_panic() {
    use crate::{Config, Replay, Replayed};
    let config = Config { checkpoint_interval: 0, ..Config::default() };
    let conditions = crate::replay::Conditions::new(&config, String::new(), Hash::of(&[]));
    let (mut field, start) = (Field::lobby(), start("01234567", conditions.hash()));
    let header =
        serde_json::json!({ "start": Hash::of(&encode(&start)), "conditions": conditions });
    field.rule(start);
    let mut file = format!("{}\n", serde_json::json!({ "race": header }));
    for (by, last) in (0..8).flat_map(|by| [(by, -40), (by, 20)]) {
        file += &format!("{}\n", serde_json::json!({ "claim": field.claim(by, last, &[(0, 64)]) }));
    }
    field.rule(finished(&[0, 1, 2, 3, 4, 5, 6, 7]));
    let (roster, log) = (roster("field"), field.log.entries().to_vec());
    let statement = Statement::of(&field.log, &roster).unwrap().text();
    let signatures =
        Seats::USUAL.iter().map(|by| (by, key(by).sign(statement.as_bytes()))).collect();
    let result = RaceResult { statement, signatures, log, proof: None, old: None };
    let files = [Replay::parse(file.as_bytes()).unwrap()];
    assert!(Replayed::check(&roster, &result, &files, |_| Some(Diary::of(10))).is_err());
}

#[test]
fn the_last_member_cannot_give_its_own_place_away() {
    // Seat 7 won and stayed. The rest left after the line, in the order in which they had crossed it.
    let left = |of| remove_finisher(of, 10 + of as i32, &"7012345"[..=of], "");
    let why = |more: &[Ruling], ranking: [usize; 8]| {
        let rulings = (0..7).map(left).chain(more.iter().cloned()).chain([finished(&ranking)]);
        rejection(&result(&Vec::from_iter(rulings), None, "7"))
    };
    assert_eq!(why(&[], [7, 0, 1, 2, 3, 4, 5, 6]), None);
    assert_eq!(why(&[], [0, 7, 1, 2, 3, 4, 5, 6]), Some(InvalidResult::MovedSeat));
    let rewritten =
        Field::after(&Vec::from_iter((0..7).map(left).chain([remove_finisher(7, 90, "0", "")])));
    let beaten_by = [0, 7].map(|it| rewritten.log.lineup().beaten_by(seat(it)));
    assert_eq!(beaten_by, [seats("7"), Seats::NONE]);
}

#[test]
fn a_finisher_is_behind_those_who_raced_over_the_line_sooner_and_the_finish_orders_the_doubtful() {
    // Seat 1 crossed while it was out, seat 2 after its return, and seat 4 in the same frame as seat 3.
    let crossed = PerSeat::from_iter(
        [10, 11, 12, 13, 13, 14, -1, -1].map(|at| (at > 0).then_some(Frame(at))),
    );
    let change = |of, change, at| Decision::new(seat(of), change, Frame(at), Why::Late);
    let (out, back) = (Change::Suspend, Change::Readmit);
    let decisions = [change(1, out, 5), change(2, out, 5), change(0, out, 11), change(2, back, 12)];
    let roll = Roll::new(Seats::USUAL, Seats::USUAL);
    let place = |gone| finisher(&crossed, (seat(3), Frame(gone)), &roll, &decisions);
    let expected = Finisher { seat: seat(3), ahead: seats("02"), open: seats("14") };
    assert_eq!([place(13), place(14)], [None, Some(expected)]);
}

#[test]
fn the_ranking_keeps_a_finishers_place_whatever_the_game_says() {
    let field = Field::after(&[remove_finisher(1, 50, "0", "2")]);
    let roll = Roll::new(Seats::USUAL, Seats::USUAL);
    let places = |by_game: [usize; 4], tied| {
        let details = Details { tied: seats(tied), ..Details::default() };
        let by_game = (&by_game.map(seat)[..], &details);
        let (ranking, details) = final_ranking(by_game, (&field.log, &roll), |_| None);
        details.places(&ranking)
    };
    assert_eq!(places([3, 1, 0, 2], ""), [1, 2, 4, 3]);
    assert_eq!(places([0, 2, 1, 3], "1"), [1, 2, 2, 4]);
    assert_eq!(places([0, 2, 1, 3], "123"), [1, 3, 1, 4]);
}

#[test]
fn a_kart_that_crosses_the_line_in_a_return_with_no_input_has_no_place() {
    use crate::protocol::mark::{Cell, Terms};
    use crate::protocol::roll::{Amendment, Rules};
    let has_a_place = |protocol| {
        let rules = Rules { protocol, ..Rules::new(120, 10_000) };
        let (mut roll, mut made) = (Roll::new(Seats::USUAL, Seats::USUAL).under(rules), Vec::new());
        while roll.frame() < Frame(25) {
            if roll.frame() == Frame(9) {
                roll.amend(Amendment::Strike(seats("0567")), &mut made);
                roll.amend(Amendment::Resume(Terms::from(vec![(seat(0), 0)])), &mut made);
            }
            let counts = |it| it != seat(0) || roll.frame() < Frame(9);
            let cells =
                PerSeat::from_fn(|it| roll.term(it).filter(|_| counts(it)).map(|_| Cell::BLANK));
            roll.step(&cells, rules, &mut made);
        }
        let crossed = PerSeat::from_fn(|it| (it == seat(0)).then_some(Frame(15)));
        finisher(&crossed, (seat(0), Frame(26)), &roll, &made).is_some()
    };
    assert_eq!([6, 7].map(has_a_place), [true, false]);
}

#[test]
fn a_quitter_that_is_resumed_is_last_whenever_its_first_input_counts() {
    use crate::protocol::mark::{Cell, Mark, Stance, Terms};
    use crate::protocol::roll::{Amendment, Rules};
    // It is out from frame 10, crosses the line in 15, and is resumed in 20.
    let winner = |cells: &[Option<Stance>]| {
        let (mut roll, mut made) = (Roll::new(Seats::USUAL, Seats::USUAL), Vec::new());
        let mut own = cells.iter();
        while roll.frame() < Frame(19) + cells.len() as i32 {
            match roll.frame().0 {
                9 => roll.amend(Amendment::Strike(seats("0")), &mut made),
                19 => {
                    roll.amend(Amendment::Strike(seats("567")), &mut made);
                    roll.amend(Amendment::Resume(Terms::from(vec![(seat(0), 0)])), &mut made);
                }
                _ => {}
            }
            let mut counting = PerSeat::from_fn(|it| roll.term(it).map(|_| Cell::BLANK));
            if roll.frame() >= Frame(19) {
                let cell = |stance| Cell { value: 0, mark: Mark { stance, ..Mark::default() } };
                counting[seat(0)] = own.next().unwrap().map(cell);
            }
            roll.step(&counting, Rules::new(120, 10_000), &mut made);
        }
        let (by_game, log) = (Vec::from_iter(Seats::USUAL), Field::after(&[]).log);
        let crossed = |it| (it == seat(0)).then_some(Frame(15));
        final_ranking((&by_game, &Details::default()), (&log, &roll), crossed).0[0].index()
    };
    let (late, racing, leaving) = (None, Some(Stance::Racing), Some(Stance::Leaving));
    assert_eq!([&[leaving][..], &[leaving; 2], &[late, leaving, leaving]].map(winner), [1; 3]);
    assert_eq!(
        [&[racing][..], &[racing, leaving], &[late, racing, leaving, leaving]].map(winner),
        [0; 3]
    );
}
