//! Modes and seasons.

use clap::Parser;
use skidline_league::{League, Settings};
use skidline_league_client::{
    About, Board, Credentials, Entry, Leaderboard, Party, PlayerPage, http_client,
};
use skidline_sync::SecretKey;

use crate::field::*;

const MODES: &str = "--seats 3 --mode duel:seats=2,seconds=30";

fn board(mode: &str, season: &str) -> Board {
    Board { mode: mode.into(), season: season.into() }
}

/// With `winner` first.
async fn finish(field: &Field, race: &Race, winner: &SecretKey) {
    let mut ranking = Vec::from_iter(race.roster.seats());
    ranking.sort_by_key(|&it| race.roster.key(it) != Some(winner.public()));
    field.result(race, &race.start().finish(ranking)).await.unwrap();
}

/// A player's rank, races, wins and latest races.
async fn shown(
    field: &Field,
    key: &SecretKey,
    query: &str,
) -> (Option<i64>, i64, i64, Vec<String>) {
    let path = format!("/v1/players/{}{query}", key.public());
    let PlayerPage { standing: it, placings } = field.copies[1].get(&path).await.unwrap();
    (it.rank, it.races, it.wins, placings.into_iter().map(|it| it.race).collect())
}

async fn html(field: &Field, path: &str) -> String {
    let page = http_client(None).unwrap().get(format!("{}{path}", field.urls[0]));
    page.send().await.unwrap().text().await.unwrap()
}

#[tokio::test]
async fn each_mode_has_its_own_queue_rules_and_ratings() {
    let (field, all) = (Field::open(MODES).await, keys(5));
    let (duel, main) =
        tokio::join!(field.race_in(Some("duel"), &all[..2]), field.race_of(&all[2..]));
    let call = field.copies[0].open_call(&duel.call, &all[0].public()).unwrap();
    assert_eq!((call.board, call.seconds, call.entrants.len()), (board("duel", "1"), 30, 2));
    finish(&field, &duel, &all[1]).await;
    finish(&field, &main, &all[4]).await;
    let third = field.race_of(&[&all[..1], &keys(2)].concat()).await;
    finish(&field, &third, &all[0]).await;

    assert_eq!(shown(&field, &all[0], "?mode=duel").await, (Some(2), 1, 0, vec![duel.id().into()]));
    assert_eq!(shown(&field, &all[0], "").await.3, [third.id()]);
    // Its lost duel has not followed it: it has done just as well as the other newcomer who won.
    let best: Leaderboard = field.copies[0].get("/v1/leaderboard").await.unwrap();
    assert!(
        best.players.len() == 6 && (best.players[0].score - best.players[1].score).abs() < 1e-9
    );
    assert_eq!(field.page(&duel).await.board, board("duel", "1"));

    let link = format!("players/{}?mode=duel", all[1].public());
    for path in ["/?mode=duel", "/players?q=%3Cb&mode=duel", &format!("/races/{}", duel.id())] {
        assert!(html(&field, path).await.contains(&link), "{path}");
    }
    let front = html(&field, "/").await;
    assert!(front.contains("./?mode=duel") && !front.contains(&all[1].public().to_string()));
}

#[tokio::test]
async fn a_key_is_held_and_barred_in_every_mode() {
    let (field, all) = (Field::open("--seats 3 --mode duel:seats=2,seconds=3600").await, keys(2));
    let (duel, copy) = (field.race_in(Some("duel"), &all).await, &field.copies[0]);
    assert!(copy.queue(&all[0], &entry("")).await.unwrap().is_none());
    assert_eq!(field.waiting().await, 0);

    finish(&field, &duel, &all[0]).await;
    field.proof(&duel, &duel.start().late_proof(vec![duel.start().fork(seat(0))])).await.unwrap();
    assert_eq!(refusal(copy.queue(&duel.keys[0], &entry("")).await), (403, "barred".into()));
}

#[tokio::test]
async fn a_new_season_begins_anew_and_a_race_counts_for_that_of_its_call() {
    let (mut field, all) = (Field::open(MODES).await, keys(2));
    let late = field.race_in(Some("duel"), &all).await;
    // The database loses the race, which comes back by its call.
    field.sql("DELETE FROM races").await;
    let seasons = "--season later=2999-01-01T00:00:00Z --season spring=2020-03-01T00:00:00Z";
    field.start_again(&format!("{MODES} {seasons}")).await;
    let (copy, call) = (&field.copies[0], serde_json::to_vec(&late.call).unwrap());
    let signed = Credentials::sign(&all[0], &copy.league(), copy.now_ms(), "POST /v1/races", &call);
    let recall = http_client(None).unwrap().post(format!("{}/v1/races", field.urls[0]));
    recall.header("authorization", signed.to_string()).body(call).send().await.unwrap();
    finish(&field, &late, &all[0]).await;
    let next = field.race_in(Some("duel"), &all).await;
    finish(&field, &next, &all[1]).await;

    let about: About = field.copies[0].get("/v1/league").await.unwrap();
    assert!(about.seasons == ["spring", "1"] && about.modes[1].name == "duel");
    let old = (Some(1), 1, 1, vec![late.id().into()]);
    assert_eq!(shown(&field, &all[0], &board("duel", "1").query()).await, old);
    let new = (Some(2), 1, 0, vec![next.id().into()]);
    assert_eq!(shown(&field, &all[0], "?mode=duel").await, new);

    field.start_again("").await;
    assert_eq!(shown(&field, &all[0], &board("duel", "spring").query()).await, new);
}

#[tokio::test]
async fn a_mode_or_season_that_there_is_not_is_refused() {
    let (field, key) = (Field::open("--mode duel:seats=2").await, &keys(1)[0]);
    let (copy, of) = (&field.copies[0], |it: &str| Entry { mode: Some(it.into()), ..entry("") });
    let why = copy.queue(key, &of("dual\0")).await.unwrap_err();
    assert!(why.is("no_mode") && !why.is_passing() && why.to_string().contains("main, duel"));
    let friends = Entry { party: Some(Party { code: "us".into(), size: 2 }), ..of("duel") };
    assert_eq!(refusal(copy.queue(key, &friends).await), (403, "party_size".into()));
    for query in ["mode=dual", "season=2", "mode=%00"] {
        let answer = copy.get::<Leaderboard>(&format!("/v1/leaderboard?{query}")).await;
        assert_eq!(refusal(answer), (404, "unknown".into()));
    }
}

#[tokio::test]
async fn settings_that_make_no_sense_are_refused() {
    for (flags, words) in [
        ("--mode Duel", "a name is"),
        ("--mode duel:laps=3", "a rule is"),
        ("--mode duel:seats=1", "a race has 2 to"),
        ("--mode duel:seats=2,fewest=3", "more than --seats"),
        ("--mode duel:seconds=0", "a race lasts"),
        ("--mode main", "there is a mode main"),
        ("--season spring=March", "its start in UTC"),
        ("--season 1=2031-03-01T00:00:00Z", "there is a season 1"),
    ] {
        let folder = tempfile::tempdir().unwrap();
        let why = match Settings::try_parse_from(format!("league {flags}").split(' ')) {
            Ok(it) => {
                let settings = Settings { data: folder.path().into(), ..it };
                League::open(settings).await.err().unwrap().to_string()
            }
            Err(why) => why.to_string(),
        };
        assert!(why.contains(words), "{flags}: {why}");
    }
}
