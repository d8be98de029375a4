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

/// The one thread for requests is stuck, from when all three have asked.
#[tokio::test]
async fn turns_are_taken_however_long_the_requests_wait_for_a_thread() {
    let (turns, (done, is_done)) = (Arc::new(Semaphore::new(0)), std::sync::mpsc::channel());
    let ask = |done: std::sync::mpsc::Sender<()>| in_turn(turns.clone(), move || done.send(()));
    let stick = async {
        turns.add_permits(1);
        // The limit only turns a hang into a failure.
        (0..3).for_each(|_| is_done.recv_timeout(Duration::from_secs(60)).unwrap());
    };
    let _all = tokio::join!(biased; ask(done.clone()), ask(done.clone()), ask(done), stick);
}
