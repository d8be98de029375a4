//! Two copies with an `--outage`, each the other's heir, while their database is away.

use std::time::Duration;

use skidline_league_client::{
    Client, Error, RacePage, RaceState, Seeker, Step, http_client, unix_ms,
};
use skidline_net::{fresh_key, fresh_life};
use skidline_sync::{Frame, SecretKey};
use tokio::time::timeout;

use crate::field::*;
use crate::requests::send;

struct Duel {
    field: Field,
    players: [(SecretKey, Client); 2],
}

async fn status(field: &Field, copy: usize, target: &str) -> u16 {
    send(&field.urls[copy], target, ("accept", "*/*"), b"").await.0
}

impl Duel {
    /// Its players have had one race, and so have their leases.
    async fn begin(seconds: u32) -> Duel {
        let field = Field::open(&format!("--seats 2 --outage 300 --seconds {seconds}")).await;
        let players = [(); 2].map(|()| {
            let client =
                Client::new(http_client(None).unwrap(), &field.urls[0], field.copies[0].league());
            (fresh_key(), client.also_at(&field.urls[1]))
        });
        let heirs = "SELECT 1 AS found WHERE (SELECT COUNT(*) FROM copies WHERE heir <> '0000000000000000') = 2";
        field.until_found(heirs).await;
        let duel = Duel { field, players };
        let race = duel.race().await;
        until("a receipt", async || duel.hand_in(&race).await.is_ok()).await;
        // They enter once more, and so their copy knows that they are free.
        let last = duel.race().await;
        until("a receipt", async || duel.hand_in(&last).await.is_ok()).await;
        duel
    }

    async fn race(&self) -> Race {
        let seek = async |(key, client): &(SecretKey, Client)| {
            let mut seeker = Seeker::new(client, key, entry(""));
            loop {
                if let Step::Called(call, _) = seeker.step().await.unwrap() {
                    return call;
                }
            }
        };
        let both = async { tokio::join!(seek(&self.players[0]), seek(&self.players[1])) };
        // The limit only turns a hang into a failure.
        let (call, _) = timeout(Duration::from_secs(100), both).await.expect("they are not called");
        let (key, client) = &self.players[0];
        let roster = client.open_call(&call, &key.public()).unwrap().roster;
        let mut keys = Vec::from_iter(self.players.iter().map(|it| it.0.clone()));
        keys.sort_by_key(|key| roster.seat_of(&key.public()).unwrap());
        Race { roster, call, keys }
    }

    async fn hand_in(&self, race: &Race) -> Result<RaceState, Error> {
        let ((key, client), result) = (&self.players[0], race.start().finish(order("01")));
        client.hand_in_result(key, race.id(), &result).await.map(|it| it.state)
    }

    /// It lasts until this is dropped.
    async fn outage(&self) -> sqlx::Transaction<'static, sqlx::Any> {
        let is_sqlite = self.field.settings.database.is_none();
        let lock = if is_sqlite {
            "BEGIN IMMEDIATE"
        } else {
            "BEGIN; LOCK TABLE tickets; LOCK TABLE copies"
        };
        let lock = self.field.pool().await.begin_with(lock).await.unwrap();
        for copy in 0..2 {
            until("that it is away", async || {
                status(&self.field, copy, "GET /health").await == 503
            })
            .await;
        }
        lock
    }

    /// The copy that owes the database a call.
    async fn caller(&self) -> usize {
        let owes = async |copy| self.field.metric(copy, "unsaved").await > 0;
        until("a call that is owed", async || owes(0).await || owes(1).await).await;
        owes(1).await.into()
    }
}

#[tokio::test]
async fn players_with_leases_race_on_and_their_results_are_counted_afterwards_unasked() {
    let duel = Duel::begin(3600).await;
    let (field, outage) = (&duel.field, duel.outage().await);
    let first = duel.race().await;
    assert_eq!(refusal(duel.hand_in(&first).await).0, 503, "a receipt means the commit");
    let second = duel.race().await;
    assert_eq!(refusal(field.copies[0].queue(&fresh_key(), &entry("")).await).0, 503);
    assert!(timeout(Duration::from_secs(4), duel.race()).await.is_err(), "a key is in two races");
    until("that it is ready", async || status(field, 0, "GET /ready").await == 200).await;
    drop(outage);
    field
        .until_found(&format!("SELECT id FROM races WHERE id = '{}' AND lost = 2", second.id()))
        .await;
    for (race, state) in [(&first, RaceState::Finished), (&second, RaceState::Open)] {
        let path = format!("/v1/races/{}", race.id());
        let is_so = async || match http_client(None)
            .unwrap()
            .get(format!("{}{path}", field.urls[0]))
            .send()
            .await
            .unwrap()
        {
            it if it.status() == 503 => false,
            it => {
                serde_json::from_slice::<RacePage>(&it.bytes().await.unwrap()).unwrap().state
                    == state
            }
        };
        until("that it is saved", is_so).await;
    }
}

#[tokio::test]
async fn the_heir_saves_the_calls_of_a_copy_that_dies_in_an_outage_and_their_keys_stay_held() {
    let duel = Duel::begin(3600).await;
    let (field, outage) = (&duel.field, duel.outage().await);
    let race = duel.race().await;
    field.kill(duel.caller().await);
    drop(outage);
    field.until_found("SELECT 1 AS found WHERE (SELECT COUNT(*) FROM copies) = 1").await;
    assert_eq!(
        field
            .count(&format!("SELECT id FROM races WHERE id = '{}' AND lost <> 1", race.id()))
            .await,
        1
    );
    assert!(timeout(Duration::from_secs(5), duel.race()).await.is_err(), "a key is in two races");
    until("a receipt", async || duel.hand_in(&race).await.is_ok()).await;
    duel.race().await;
}

#[tokio::test]
async fn if_the_heir_dies_too_those_keys_wait_and_others_do_not() {
    let mut duel = Duel::begin(3600).await;
    let outage = duel.outage().await;
    duel.race().await;
    (0..2).for_each(|it| duel.field.kill(it));
    drop(outage);
    duel.field.restart().await;
    let (league, url) = (duel.field.copies[0].league(), &duel.field.urls[0]);
    let client = || Client::new(http_client(None).unwrap(), url, league);
    duel.players = duel.players.map(|it| (it.0, client()));
    assert!(timeout(Duration::from_secs(8), duel.race()).await.is_err(), "a key is in two races");
    duel.players = [(); 2].map(|()| (fresh_key(), client()));
    duel.race().await;
}

/// Two of three are losing, quit, and hand in nothing. A stranger then hands in a result of a race whose name it has made up.
#[tokio::test]
async fn a_paper_of_a_race_that_was_never_called_makes_no_outage() {
    let field = Field::open("--seats 3 --outage 90 --hearing 0 --seconds 3600").await;
    field.until_up().await;
    for is_pestered in [false, true] {
        let race = field.race().await;
        let record = race.start().abandon(seat(0), seats("0"), Frame(120), &order("012"));
        field.record(&race, &record).await.unwrap();
        if is_pestered {
            let made_up = format!("{:011x}{}", unix_ms() + 500, fresh_life());
            let result = race.start().finish(order("012"));
            assert!(field.copies[0].hand_in_result(&fresh_key(), &made_up, &result).await.is_err());
        }
        // For the next note of uptime.
        let noted = format!("SELECT id FROM league WHERE up_at > {}", unix_ms() + 2500);
        field.until_found(&noted).await;
        field.sql(&format!("UPDATE races SET due = {} WHERE state = 'reported'", unix_ms())).await;
        field.until_rated(&race).await;
        assert_eq!(field.places(&race).await, "123", "with the stranger's paper: {is_pestered}");
    }
}

#[tokio::test]
async fn a_roster_outlasts_the_deaths_of_its_copy_and_of_the_heir() {
    let mut duel = Duel::begin(3600).await;
    let outage = duel.outage().await;
    let race = duel.race().await;
    (0..2).for_each(|it| duel.field.kill(it));
    drop(outage);
    duel.field.restart().await;
    let field = &duel.field;
    field
        .until_found(&format!("SELECT id FROM races WHERE id = '{}' AND lost = 2", race.id()))
        .await;
    let receipt = field.result(&race, &race.start().finish(order("01"))).await.unwrap();
    assert_eq!(receipt.state, RaceState::Finished);
    let files = || std::fs::read_dir(field.settings.data.join("calls")).unwrap().count();
    until("that its file goes", async || files() == 0).await;
}

#[tokio::test]
async fn a_roster_that_no_disk_takes_waits_for_the_database() {
    let duel = Duel::begin(3600).await;
    let (outage, folder) = (duel.outage().await, duel.field.settings.data.join("calls"));
    until("that the folder goes", async || std::fs::remove_dir_all(&folder).is_ok()).await;
    let mut race = std::pin::pin!(duel.race());
    let waited = async {
        duel.caller().await;
        tokio::time::sleep(Duration::from_secs(2)).await;
    };
    tokio::select! { _ = &mut race => panic!("it is only in memory"), () = waited => {} }
    drop(outage);
}
