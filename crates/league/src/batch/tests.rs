use super::*;
use crate::database::tests::database;

#[tokio::test]
async fn a_player_who_finds_no_room_is_an_outage_and_a_chore_is_none() {
    let (database, _folder) = database().await;
    let lane = Lane { name: "stuck", pace_ms: 0, most: 1 };
    let (began, mut has_begun) = mpsc::unbounded_channel();
    let stuck = move |_, _| {
        began.send(()).unwrap();
        std::future::pending()
    };
    let batcher = Batcher::<(), ()>::new(lane, &database, &Metrics::new(), stuck);
    batcher.tell(());
    has_begun.recv().await;
    (0..BACKLOG).for_each(|_| batcher.tell(()));
    for (by, is_an_outage) in [(By::League, false), (By::Check, false), (By::Player, true)] {
        assert!(batcher.ask_by(by, ()).await.is_err());
        assert_eq!(database.servers.to_review().is_some(), is_an_outage);
    }
}
