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

/// After a restore a rival may hand in the latest before they are asked about, and no loss is then seen among those.
#[test]
fn every_race_is_asked_about_in_turn_though_none_is_known_to_be_lost() {
    for (races, checks) in [(0, 1), (64, 1), (65, 1), (128, 1), (129, 2), (1000, 15)] {
        let confirmed = BTreeMap::from_iter((0..races).map(|it| (format!("{it:04}").into(), ())));
        let mut asked = BTreeSet::new();
        for due in (7..7 + checks).map(|it| due(&confirmed, it)) {
            assert!(due.len() <= 2 * MOST_RECEIPTS);
            assert!(confirmed.keys().rev().take(MOST_RECEIPTS).all(|it| due.contains(it)));
            asked.extend(due);
        }
        assert_eq!(asked.len(), races);
    }
}
