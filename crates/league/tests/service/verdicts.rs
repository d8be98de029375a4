//! A verdict depends only on the set of papers, and nothing that one seat signs alone erases a race or lifts anybody.

use fastrand::Rng;
use skidline_league::trials::Notary;
use skidline_league_client::{KeptPaper, PaperKind, RaceState};
use skidline_net::fresh_life;
use skidline_protocol::wire::{Decision, JoinRequest, Ruling, Strike, Tally};
use skidline_sync::{Change, Frame, Hash, Outcome, RaceResult, Seat, Seats, Why};

use crate::counting::all_leave_but;
use crate::field::*;

type Paper = (PaperKind, String);

async fn hand_in(field: &Field, race: &Race, papers: &[Paper]) {
    for (kind, file) in papers {
        let file = file.clone().into_bytes();
        field.copies[0].hand_in(&race.keys[0], race.id(), *kind, file).await.unwrap();
    }
}

/// All that the race has done to each seat.
async fn table(field: &Field, race: &Race) -> Vec<String> {
    let both = field.placings(race).await.into_iter().zip(field.standings(race).await);
    let rows = both.map(|(placing, it)| {
        let counts = (placing.place, placing.is_partial, it.races, it.wins, it.barred_until > 0);
        format!("{counts:?} {:.6} ± {:.6}, fined {:.6}", it.rating, it.uncertainty, it.fine)
    });
    rows.collect()
}

/// A race of four, as it truly went.
#[derive(Debug)]
struct Story {
    teams: Vec<u8>,
    ranking: Vec<Seat>,
    /// In the order of their going. The first `quitters` are the last of the ranking, and the rest leave after the line.
    leavers: Vec<Seat>,
    quitters: usize,
    /// They crossed the line in one frame.
    dead_heat: Seats,
    /// It stays, alone or not.
    liar: Seat,
    has_a_result: bool,
}

impl Story {
    fn draw(rng: &mut Rng) -> Story {
        let mut ranking = order("0123");
        rng.shuffle(&mut ranking);
        let gone = [0, 2, 3, 3, 3][rng.usize(..5)];
        let quitters = rng.usize(..=gone).min(rng.usize(..=gone));
        let mut finishers = ranking[..4 - quitters].to_vec();
        let dead_heat = finishers.windows(2).nth(rng.usize(..3)).unwrap_or_default();
        let dead_heat = dead_heat.iter().copied().collect();
        rng.shuffle(&mut finishers);
        let leavers = ranking.iter().rev().take(quitters).chain(&finishers[1..]).take(gone);
        let (leavers, liar) = (leavers.copied().collect(), finishers[0]);
        let teams = if rng.bool() { vec![0, 0, 1, 1] } else { Vec::new() };
        Story { teams, ranking, leavers, quitters, dead_heat, liar, has_a_result: rng.bool() }
    }

    fn level_with(&self, seat: Seat) -> Seats {
        if self.dead_heat.contains(seat) { self.dead_heat.without(seat) } else { Seats::NONE }
    }

    fn log(&self, race: &Race) -> Notary {
        let (all, teams) = (race.roster.seats(), self.teams.clone());
        let mut notary = Notary::start_in_teams(&race.roster, race.keys.clone(), all, teams);
        notary.signers = all;
        for (at, &leaver) in self.leavers.iter().enumerate() {
            let before = self.ranking.iter().copied().take_while(|&it| it != leaver);
            let open = self.level_with(leaver);
            let place = (at >= self.quitters).then(|| (Seats::from_iter(before) - open, open));
            notary.rule(leaving(leaver, place));
            notary.signers = notary.signers.without(leaver);
        }
        notary
    }

    fn honest(&self, race: &Race) -> Paper {
        let mut notary = self.log(race);
        if self.has_a_result {
            return (PaperKind::Result, notary.finish(self.ranking.clone()).to_json());
        }
        notary.signers = race.roster.seats();
        let by = seat((self.liar.index() + 1) % 4);
        let record = notary.abandon(by, Seats::NONE, Frame(3480), &self.ranking);
        (PaperKind::Abandonment, record.to_json())
    }

    /// One more paper, for which only the liar has signed anything.
    fn made_up(&self, race: &Race, rng: &mut Rng) -> Paper {
        let (mut notary, liar) = (self.log(race), self.liar);
        let (fork, mut certificate) = (notary.fork(liar), None);
        if notary.signers.len() == 1 {
            let request = JoinRequest { life: fresh_life(), term: 0, setup: Hash::default() };
            match rng.u8(..3) {
                0 => notary.admit(liar, fresh_life()),
                1 => notary.rule(Ruling::Admit(notary.context.sign(
                    &race.keys[liar.index()],
                    seat(7),
                    request,
                ))),
                _ => {}
            }
            let swaps = rng.bool();
            let swap = |&it: &Seat| self.level_with(it).iter().find(|_| swaps).unwrap_or(it);
            let (mut ranking, frame) = (Vec::from_iter(self.ranking.iter().map(swap)), Frame(1));
            let (void, tally) = (Outcome::Void { cheater: liar }, Tally::default());
            match rng.u8(..6) {
                0 => return (PaperKind::Result, notary.finish(ranking).to_json()),
                1 => return (PaperKind::Result, notary.end(void, tally, Some(fork)).to_json()),
                2 => notary.rule(Ruling::End(void, tally)),
                3 => {
                    let finish = Outcome::Finished { frame, hash: Hash::default(), ranking };
                    notary.rule(Ruling::End(finish, tally));
                }
                4 => {
                    let decisions = vec![Decision {
                        seat: liar,
                        change: Change::Remove,
                        frame,
                        why: Why::Left,
                    }];
                    notary.rule(Ruling::Record { frame, decisions, finishers: Vec::new() });
                }
                _ => {
                    rng.shuffle(&mut ranking);
                    certificate = Some(notary.certify(Frame(9000), &ranking));
                }
            }
        } else if rng.bool() {
            return (PaperKind::Proof, notary.late_proof(vec![fork]).to_json());
        }
        let record = notary.record(liar, Seats::NONE, certificate, rng.bool().then_some(fork));
        (PaperKind::Abandonment, record.to_json())
    }
}

/// Each story is raced thrice: with its honest paper, with three made-up ones after that, and with all four the other way round.
#[tokio::test]
async fn neither_the_order_of_papers_nor_what_one_seat_makes_up_moves_another() {
    let (field, mut trials) = (Field::open("--seats 4 --hearing 0 --seconds 1").await, Vec::new());
    for seed in 0..40 {
        let (mut rng, mut races) = (Rng::with_seed(seed), Vec::new());
        let story = Story::draw(&mut rng);
        for (made_up, is_reversed) in [(0, false), (3, false), (3, true)] {
            let (race, mut rng) = (field.race().await, rng.clone());
            let mut papers = vec![story.honest(&race)];
            papers.extend((0..made_up).map(|_| story.made_up(&race, &mut rng)));
            if is_reversed {
                papers.reverse();
            }
            hand_in(&field, &race, &papers[..1]).await;
            races.push((race, papers));
        }
        trials.push((seed, story, races));
    }
    let mut broken = Vec::new();
    for (seed, story, races) in trials {
        let mut tables = Vec::new();
        for (race, papers) in races {
            if papers[0].0 != PaperKind::Result {
                field.until_rated(&race).await;
            }
            hand_in(&field, &race, &papers[1..]).await;
            tables.push(table(&field, &race).await);
        }
        // Only the last seat can say who won a dead heat.
        let team = |seat: Seat| story.teams.get(seat.index()).map_or(seat.index(), |&it| it.into());
        let has_a_say = |seat| {
            story.leavers.len() == 3 && story.dead_heat.iter().any(|it| team(it) == team(seat))
        };
        let is_moved =
            |seat: Seat| !has_a_say(seat) && tables[0][seat.index()] != tables[1][seat.index()];
        if tables[1] != tables[2] || seats("0123").without(story.liar).iter().any(is_moved) {
            broken.push(format!("seed {seed}, {story:?}: {tables:#?}"));
        }
    }
    assert!(broken.is_empty(), "{} stories: {}", broken.len(), broken.join("\n"));
}

/// Seat 0 leaves after a dead heat with seat 2, who stays. Seat 1 has quit.
#[tokio::test]
async fn the_last_seat_may_concede_its_own_dead_heat_and_nothing_else() {
    let field = Field::open("--seats 3").await;
    for steps in [[("201", "231"), ("021", "132")], [("021", "132"), ("201", "132")]] {
        let race = field.race().await;
        for (ranking, places) in steps {
            let mut notary = race.start();
            notary.signers = seats("02");
            notary.rule(removal(seat(1), None));
            notary.rule(leaving(seat(0), Some((Seats::NONE, seats("2")))));
            notary.signers = seats("2");
            field.result(&race, &notary.finish(order(ranking))).await.unwrap();
            assert_eq!(field.places(&race).await, places);
        }
    }
}

#[tokio::test]
async fn the_last_two_erase_no_race_by_letting_a_stranger_in() {
    let field = Field::open("--seats 4 --hearing 0 --seconds 1").await;
    let race = field.race().await;
    let mut notary = all_leave_but(&race, 2);
    let request = JoinRequest { life: fresh_life(), term: 0, setup: Hash::default() };
    notary.rule(Ruling::Admit(notary.context.sign(&race.keys[3], seat(7), request)));
    let record = notary.abandon(seat(3), Seats::NONE, Frame(3600), &order("0123"));
    field.record(&race, &record).await.unwrap();
    field.until_rated(&race).await;
    assert_eq!((&*field.places(&race).await, field.standings(&race).await[0].wins), ("1234", 1));
}

#[tokio::test]
async fn a_late_cheater_goes_by_its_team_whether_the_proof_comes_first_or_last() {
    let (field, mut tables) = (Field::open("--seats 4").await, Vec::new());
    for first in 0..2 {
        let race = field.race().await;
        let notary = crate::counting::all_leave_teams_but(&race, vec![0, 0, 1, 1], 4);
        let mut papers = [
            (PaperKind::Proof, notary.late_proof(vec![notary.fork(seat(1))]).to_json()),
            (PaperKind::Result, notary.finish(order("0231")).to_json()),
        ];
        papers.rotate_left(first);
        hand_in(&field, &race, &papers).await;
        tables.push(table(&field, &race).await);
    }
    assert_eq!(tables[0], tables[1]);
}

/// The void is a result, or was only ruled.
#[tokio::test]
async fn a_friends_void_wins_the_leader_nothing() {
    let field = Field::open("--seats 4 --hearing 0 --seconds 1").await;
    for is_signed in [true, false] {
        let race = field.race().await;
        let (mut notary, void) = (race.start(), Outcome::Void { cheater: seat(3) });
        let (early, fork) =
            (notary.certify(Frame(240), &order("0123")), Some(notary.fork(seat(3))));
        if is_signed {
            field.result(&race, &notary.end(void, early.body.tally(), fork)).await.unwrap();
        } else {
            notary.rule(Ruling::End(void, early.body.tally()));
            field
                .record(&race, &notary.record(seat(0), Seats::NONE, Some(early), fork))
                .await
                .unwrap();
            field.until_rated(&race).await;
        }
        // Nor does it when the race is looked at again.
        field
            .proof(&race, &race.start().late_proof(vec![race.start().fork(seat(2))]))
            .await
            .unwrap();
        let leader = &field.standings(&race).await[0];
        assert!(leader.wins == 0 && leader.score < 1e-9, "{leader:?}");
        assert_eq!(field.moves(&race).await, "==--");
    }
}

/// Seats 0 to 4 sign two results. One copy of the first shows only two of them, among its signers or among the voters too.
#[tokio::test]
async fn every_copy_of_a_result_is_evidence_whichever_comes_first() {
    let field = Field::open("").await;
    for (first, only_votes_tell) in (0..3).flat_map(|it| [(it, false), (it, true)]) {
        let race = field.race().await;
        let by = |signers, ranking| {
            let mut notary = race.start();
            notary.signers = seats(signers);
            notary.finish(order(ranking))
        };
        let (trimmed, mut telling) = (by("34567", "76543210"), by("01234", "76543210"));
        match only_votes_tell {
            true => telling.signatures.clone_from(&trimmed.signatures),
            false => telling.log.clone_from(&trimmed.log),
        }
        let mut results = [trimmed, telling, by("01234", "01234567")];
        results.rotate_left(first);
        for result in &results {
            field.result(&race, result).await.unwrap();
        }
        assert_eq!(field.moves(&race).await, "-----===", "{first} {only_votes_tell}");
    }
}

/// Or a restore of a backup from between the two would go unnoticed by whoever brought the second.
#[tokio::test]
async fn a_copy_with_new_signatures_gets_a_later_folio() {
    let field = Field::open("").await;
    let (race, mut folios) = (field.race().await, Vec::new());
    for signers in ["01234", "34567", "34567"] {
        let mut notary = race.start();
        notary.signers = seats(signers);
        folios.push(field.result(&race, &notary.finish(order("01234567"))).await.unwrap().folio);
    }
    assert!(folios[0] != folios[1] && folios[1] == folios[2], "{folios:?}");
}

/// Seats 0 to 4 make up a log that leaves seat 0 alone.
#[tokio::test]
async fn three_false_results_do_not_shut_out_the_true_one() {
    let field = Field::open("").await;
    let race = field.race().await;
    for frame in [3600, 3601, 3602].map(Frame) {
        let mut notary = race.start();
        for gone in order("7654321") {
            notary.rule(removal(gone, None));
            notary.signers = notary.signers.without(gone);
        }
        let finish = Outcome::Finished { frame, hash: Hash::default(), ranking: order("01234567") };
        field.result(&race, &notary.end(finish, Tally::default(), None)).await.unwrap();
    }
    let mut notary = race.start();
    notary.signers = seats("34567");
    let receipt = field.result(&race, &notary.finish(order("76543210"))).await.unwrap();
    assert_eq!((receipt.state, &*field.moves(&race).await), (RaceState::Conflict, "-==--==="));
}

#[tokio::test]
async fn a_late_result_brings_back_no_old_name() {
    let (field, keys) = (Field::open("--seats 2 --seconds 1").await, keys(2));
    let (oldest, old) = (field.race_of(&keys).await, field.race_of(&keys).await);
    let new = field.race_of(&keys).await;
    field
        .sql(&format!(r#"UPDATE races SET names = '["New","New"]' WHERE id = '{}'"#, new.id()))
        .await;
    for race in [&new, &oldest, &old] {
        field.result(race, &race.start().finish(order("01"))).await.unwrap();
        assert_eq!(field.standings(race).await[0].name, "New");
    }
}

#[tokio::test]
async fn a_voids_cheater_goes_by_its_own_place_though_a_record_had_the_same_order() {
    let field = Field::open("--seats 4 --hearing 0 --seconds 1").await;
    let race = field.race().await;
    let notary = crate::counting::all_leave_teams_but(&race, vec![0, 0, 1, 1], 3);
    let (last, fork) = (notary.certify(Frame(3600), &order("0231")), notary.fork(seat(1)));
    let tally = last.body.tally();
    field.record(&race, &notary.record(seat(2), Seats::NONE, Some(last), None)).await.unwrap();
    field.until_rated(&race).await;
    field
        .result(&race, &notary.end(Outcome::Void { cheater: seat(1) }, tally, Some(fork)))
        .await
        .unwrap();
    let standings = field.standings(&race).await;
    assert!(standings[0].rating > 25.0 && standings[1].rating < 25.0, "{standings:?}");
}

#[tokio::test]
async fn a_race_that_was_undone_is_no_older_for_that() {
    let field = Field::open("").await;
    let race = field.race().await;
    let mut other = race.start();
    other.signers = seats("34567");
    for result in [race.start().finish(order("01234567")), other.finish(order("76543210"))] {
        field.result(&race, &result).await.unwrap();
    }
    field.proof(&race, &race.start().late_proof(vec![race.start().fork(seat(0))])).await.unwrap();
    let standings = field.standings(&race).await;
    assert!((standings[0].fine - standings[3].fine).abs() < 1e-9, "{standings:?}");
}

/// Seats 0 and 1 cross the line in one frame, and leave. Seat 2 signs a result with each of `rankings`.
pub async fn places_after_a_photo_finish(rankings: &[&str]) -> String {
    let field = Field::open("--seats 3").await;
    let race = field.race().await;
    for ranking in rankings {
        let mut notary = race.start();
        notary.signers = seats("12");
        notary.rule(leaving(seat(0), Some((Seats::NONE, seats("1")))));
        notary.rule(leaving(seat(1), Some((Seats::NONE, seats("0")))));
        notary.signers = seats("2");
        field.result(&race, &notary.finish(order(ranking))).await.unwrap();
    }
    field.places(&race).await
}

#[tokio::test]
async fn the_last_seats_one_result_decides_a_photo_finish_of_two_who_left() {
    assert_eq!(places_after_a_photo_finish(&["102"]).await, "213");
}

#[tokio::test]
async fn a_record_with_no_news_leaves_a_race_as_an_earlier_release_rated_it() {
    let field = Field::open("--seats 4 --hearing 0 --seconds 1").await;
    let race = field.race().await;
    let record = |by| race.start().abandon(seat(by), Seats::NONE, Frame(120), &order("0123"));
    field.record(&race, &record(1)).await.unwrap();
    field.until_rated(&race).await;
    field.change_placings(|it| it["place"] = (5 - it["place"].as_i64().unwrap()).into()).await;
    let before = table(&field, &race).await;
    field.record(&race, &record(2)).await.unwrap();
    assert_eq!(table(&field, &race).await, before);
}

/// The second copy has a ruling more, which its statement does not show.
#[tokio::test]
async fn each_log_of_one_result_is_kept() {
    let field = Field::open("").await;
    let race = field.race().await;
    let mut other = race.start();
    other.rule(Ruling::Strike(Strike::bare(Frame(77), Seats::NONE)));
    let [first, second] = [race.start(), other].map(|it| it.finish(order("01234567")));
    assert_eq!(first.statement, second.statement);
    for result in [&first, &second, &second, &first] {
        assert_eq!(field.result(&race, result).await.unwrap().state, RaceState::Finished);
    }
    let papers = field.papers(&race).await;
    let kept = papers.iter().filter(|it| it.to_string().contains("strike")).count();
    assert_eq!((kept, papers.len()), (1, 2));
    assert_eq!(field.places(&race).await, "12345678");
    assert!(field.standings(&race).await.iter().all(|it| it.races == 1));
    let path = format!("/v1/races/{}/papers", race.id());
    assert_eq!(field.copies[0].get::<Vec<serde_json::Value>>(&path).await.unwrap().len(), 2);
}

/// Seats 0 to 4 vote for two ends in round 1. The true one was decided in round 0 too, and only seats 3 to 7 have signed its statement.
#[tokio::test]
async fn a_copy_of_another_round_is_evidence_whichever_comes_first() {
    let field = Field::open("").await;
    for first in 0..3 {
        let race = field.race().await;
        let by = |signers, round, ranking| {
            let mut notary = race.start();
            (notary.signers, notary.round) = (seats(signers), round);
            notary.finish(order(ranking))
        };
        let (early, mut telling) = (by("34567", 0, "76543210"), by("01234", 1, "76543210"));
        telling.signatures.clone_from(&early.signatures);
        let mut results = [early, telling, by("01234", 1, "01234567")];
        results.rotate_left(first);
        for result in &results {
            field.result(&race, result).await.unwrap();
        }
        assert_eq!(field.moves(&race).await, "-----===", "{first}");
    }
}

/// An honest race may end so. However many copies come, each gets its receipt.
#[tokio::test]
async fn a_result_that_was_decided_in_many_rounds_counts_once() {
    let field = Field::open("--seats 4").await;
    let race = field.race().await;
    for round in 0..5 {
        let mut notary = race.start();
        notary.round = round;
        let receipt = field.result(&race, &notary.finish(order("3210"))).await.unwrap();
        assert_eq!((receipt.state, &*field.places(&race).await), (RaceState::Finished, "4321"));
    }
    assert!(field.standings(&race).await.iter().all(|it| it.races == 1 && it.fine == 0.0));
    assert_eq!(field.count("SELECT slot FROM papers").await, 3);
}

/// Seats 0 to 4 vote for two ends in round 1, but first each hands in copies of other rounds. Seat 5 holds the one that tells.
#[tokio::test]
async fn a_copy_is_evidence_however_many_liars_have_handed_in_before() {
    let field = Field::open("").await;
    let race = field.race().await;
    let by = |signers, round, ranking| {
        let mut notary = race.start();
        (notary.signers, notary.round) = (seats(signers), round);
        notary.finish(order(ranking))
    };
    let idle = Vec::from_iter((2..14).map(|round| by("34567", round, "76543210")));
    let mut telling = by("01234", 1, "76543210");
    telling.signatures.clone_from(&idle[0].signatures);
    for (result, seat) in idle.iter().zip((0..5).cycle()).chain([(&telling, 5), (&telling, 6)]) {
        field.copies[seat % 2].hand_in_result(&race.keys[seat], race.id(), result).await.unwrap();
    }
    // The first, one for each liar, and that one.
    assert_eq!(field.count("SELECT slot FROM papers").await, 7);
    field.result(&race, &by("01234", 1, "01234567")).await.unwrap();
    assert_eq!(field.moves(&race).await, "-----===");
    let path = format!("/v1/races/{}/papers", race.id());
    for paper in field.copies[0].get::<Vec<KeptPaper>>(&path).await.unwrap() {
        let kept: RaceResult =
            field.copies[0].get(&format!("{path}/{}", paper.name)).await.unwrap();
        assert!(kept.verify(&race.roster).is_ok());
    }
}
