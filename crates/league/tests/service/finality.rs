//! No ranked race may replace more shown frames than its rollback allows.

use std::net::UdpSocket;

use skidline_kart::{Rules, Skidline};
use skidline_league_client::BlockingClient;
use skidline_net::{DataFolder, fresh_key};
use skidline_sync::{Config, Finality};

use crate::field::*;

#[tokio::test]
async fn no_call_leads_to_a_race_with_eager_finality() {
    let field = Field::open("--seats 3").await;
    let calls = [(); 3].map(|()| {
        let (url, league) = (field.urls[0].clone(), field.copies[0].league());
        tokio::task::spawn_blocking(move || {
            let client = BlockingClient::connect(&url, league, fresh_key()).unwrap();
            client.queue(entry("Ann"), || false).unwrap().unwrap()
        })
    });
    let [first, second, third] = calls;
    let config = |finality| Config { finality, ..Config::default() };

    let rules = Rules { seats: 3, seconds: 60, state_bytes: 0, stick_bits: 0, seed: 0 };
    let (game, folder) = (Skidline::new(rules), tempfile::tempdir().unwrap());
    let (socket, data) = (UdpSocket::bind("127.0.0.1:0").unwrap(), DataFolder::new(folder.path()));
    let started = first.await.unwrap().start(game, config(Finality::Eager), socket, data);
    assert!(started.is_err_and(|it| it.to_string().contains("eager")));
    for (called, asked, given) in [
        (second, Finality::Eager, Finality::Strict),
        (third, Finality::Trusting, Finality::Trusting),
    ] {
        assert_eq!(called.await.unwrap().into_setup(config(asked)).config.finality, given);
    }
}
