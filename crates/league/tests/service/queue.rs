use std::collections::BTreeSet;

use axum::http::StatusCode;
use axum::{Json, Router, routing};
use serde_json::{Value, json};
use skidline_league::League;
use skidline_league_client::{Client, Entry, Error, http_client};
use skidline_net::fresh_key;

use crate::field::*;

#[tokio::test]
async fn each_player_is_called_to_one_race_whichever_copy_they_ask() {
    let field = Field::open("").await;
    let rosters = field.call(&keys(64)).await;
    assert_eq!(BTreeSet::from_iter(rosters.iter().map(|it| it.race())).len(), 8);
    let is_whole = |it: &skidline_sync::Roster| it.seats().len() == 8 && it.start_by().is_some();
    assert!(rosters.iter().all(|it| is_whole(it) && it.build() == Some("test")));
}

#[tokio::test]
async fn a_lost_call_is_given_again_and_is_believed_only_from_the_pinned_league() {
    let field = Field::open("--seats 2").await;
    let ([one, other], key, its) = (&field.copies, fresh_key(), entry("Ann"));
    let ask = async |copy: &Client| loop {
        if let Some(call) = copy.queue(&key, &its).await.unwrap() {
            break call;
        }
    };
    let rival = keys(1);
    let (first, _) = tokio::join!(ask(one), field.call(&rival));
    assert_eq!(ask(other).await.text, first.text);
    assert_eq!(refusal(one.leave(&key).await), (409, "called".into()));

    let misled = Client::new(http_client(None).unwrap(), &field.urls[0], fresh_key().public());
    assert!(matches!(misled.open_call(&first, &key.public()), Err(Error::NotTheLeague)));
    assert!(matches!(misled.greet().await, Err(Error::NotTheLeague)));
}

#[tokio::test]
async fn one_who_has_left_the_queue_is_not_called() {
    let (field, leaver) = (Field::open("--seats 2").await, fresh_key());
    assert!(field.copies[0].queue(&leaver, &entry("")).await.unwrap().is_none());
    field.copies[1].leave(&leaver).await.unwrap();
    assert!(field.copies[0].queue(&fresh_key(), &entry("")).await.unwrap().is_none());
}

#[tokio::test]
async fn the_studios_accounts_admit_name_and_ban() {
    let accounts = async |Json(asked): Json<Value>| match asked["token"].as_str() {
        Some("good") => (StatusCode::OK, Json(json!({ "name": "Verified Ann" }))),
        Some("down") => (StatusCode::BAD_GATEWAY, Json(json!({}))),
        _ => (StatusCode::FORBIDDEN, Json(json!({ "reason": "banned for ramming" }))),
    };
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let flags = format!("--seats 2 --accounts http://{}/", listener.local_addr().unwrap());
    tokio::spawn(
        axum::serve(listener, Router::new().route("/", routing::post(accounts))).into_future(),
    );
    let field = Field::open(&flags).await;
    let (copy, [ann, bob]) = (&field.copies[0], [(); 2].map(|()| fresh_key()));
    let with = |token: &str| Entry { token: Some(token.into()), ..entry("Impostor") };
    let banned = copy.queue(&ann, &with("bad")).await.unwrap_err();
    assert!(banned.is("not_admitted") && banned.to_string().contains("ramming"));
    assert_eq!(refusal(copy.queue(&ann, &with("down")).await), (503, "unavailable".into()));
    let ask = async |key, entry: Entry| loop {
        if let Some(call) = copy.queue(key, &entry).await.unwrap() {
            break call;
        }
    };
    let (call, _) = tokio::join!(ask(&ann, with("good")), ask(&bob, with("good")));
    assert_eq!(copy.open_call(&call, &ann.public()).unwrap().entrants[0].name, "Verified Ann");
}

#[tokio::test]
async fn a_copy_with_another_key_will_not_serve_the_database() {
    let (field, folder) = (Field::open("").await, tempfile::tempdir().unwrap());
    let mut settings = field.settings.clone();
    settings.key = Some(folder.path().join("other.key"));
    skidline_net::create_key(settings.key.as_ref().unwrap()).unwrap();
    assert!(League::open(settings).await.is_err_and(|error| error.to_string().contains("--key")));
}

/// Each names a build of its own. They are written straight to the table, where many addresses could keep them.
#[tokio::test]
async fn old_tickets_that_match_nobody_do_not_keep_the_rest_from_racing() {
    let field = Field::open("--seats 2").await;
    let file = || format!("sqlite://{}", field.settings.data.join("league.sqlite").display());
    let database = field.settings.database.clone().unwrap_or_else(file);
    let life = skidline_net::fresh_life();
    let ticket =
        |n| format!("('{n:064x}', '{life}', '', '[\"{n}\",3]', '{{}}', '', 25, '[]', 0, 9e15)");
    let sql = format!(
        "INSERT INTO tickets (key, life, name, build, delays, address, rating, met, since, expires) VALUES {}",
        Vec::from_iter((0..10_000).map(ticket)).join(",")
    );
    let pool = sqlx::AnyPool::connect(&database).await.unwrap();
    sqlx::raw_sql(sqlx::AssertSqlSafe(sql)).execute(&pool).await.unwrap();
    // The limit only turns a hang into a failure.
    let race = tokio::time::timeout(std::time::Duration::from_secs(60), field.race()).await;
    assert!(race.is_ok(), "no race is made");
}
