use skidline_league_client::http_client;
use skidline_net::fresh_key;

use super::*;

/// A second restore may have undone the first of them, and the latest, which are asked about anyway, would not show it.
#[tokio::test]
async fn every_race_is_asked_about_again_once_lost_ones_have_been_dealt_with() {
    let (folder, key) = (tempfile::tempdir().unwrap(), fresh_key());
    let [first, last] = ["first", "last"].map(|it| folder.path().join(it));
    let receipt = Signed { text: String::new(), signature: key.sign(b"") };
    // The last has no paper, so no league is needed.
    std::fs::create_dir(&last).unwrap();
    let mut courier = Courier {
        client: Client::new(http_client(None).unwrap(), "http://127.0.0.1:9", key.public()),
        key,
        watched: [(last.clone(), None)].into(),
        confirmed: [(first.clone(), receipt)].into(),
        unchecked: BTreeSet::new(),
        lost: [last].into(),
    };
    while !courier.watched.is_empty() {
        courier.deliver(|_| false).await;
    }
    assert!(courier.unchecked.contains(&first));
}
