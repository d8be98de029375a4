//! Every way to be rid of a player is polite, but for `abandon`.

use std::collections::BTreeMap;
use std::net::UdpSocket;
use std::thread;
use std::time::Duration;

use skidline_net::{DataFolder, Player, RosterFile, SeatLock, Threads, Udp, fresh_key, fresh_life};
use skidline_sync::{
    Abandonment, Config, Ending, Frame, Game, Outcome, PublicKey, Roster, Seat, Seats, Setup,
    Statement, Status,
};
use tempfile::TempDir;

/// The lowest seat wins after five seconds. It keeps the last frame that it was told is final.
struct Stroll {
    seats: usize,
    heard: Frame,
}

impl Game for Stroll {
    type State = i32;
    type Input = bool;

    fn start(&mut self) -> i32 {
        0
    }
    fn step(&mut self, frames: &mut i32, _: Frame, _: &[Option<bool>]) {
        *frames += 1;
    }
    fn save(&self, frames: &i32, out: &mut Vec<u8>) {
        out.extend(frames.to_le_bytes());
    }
    fn load(&self, bytes: &[u8]) -> Option<i32> {
        bytes.try_into().ok().map(i32::from_le_bytes)
    }
    fn ranking(&self, frames: &i32) -> Option<Vec<Seat>> {
        (*frames >= 300).then(|| Seats::first(self.seats).iter().collect())
    }
    fn settled(&mut self, frame: Frame, _: &[Option<bool>], _: &i32) {
        self.heard = frame;
    }
}

fn players<const N: usize>(folder: &TempDir, threads: Threads) -> [Player<Stroll>; N] {
    players_in(|key| DataFolder::open(&folder.path().join(key.to_string())).unwrap(), threads)
}

fn players_in<const N: usize>(
    data: impl Fn(PublicKey) -> DataFolder,
    threads: Threads,
) -> [Player<Stroll>; N] {
    let seats = [(); N].map(|()| (fresh_key(), UdpSocket::bind("127.0.0.1:0").unwrap()));
    let lives = [(); N].map(|()| fresh_life());
    let roster = RosterFile {
        roster: Roster::new("stroll", &seats.each_ref().map(|it| it.0.public()), &lives).unwrap(),
        addresses: seats.iter().map(|it| it.1.local_addr().ok()).collect(),
    };
    seats.map(|(key, socket)| {
        let data = data(key.public());
        let udp = Udp::new(socket, roster.routes(&BTreeMap::new())).unwrap();
        let config = Config { rejoin_window: Duration::from_secs(2), ..Config::default() };
        let life = lives[roster.roster.seat_of(&key.public()).unwrap().index()];
        let setup = Setup { config, ..Setup::new(roster.roster.clone(), key, life) };
        Player::start(Stroll { seats: N, heard: Frame::START }, setup, udp, data, threads).unwrap()
    })
}

fn play(mut player: Player<Stroll>, until: impl Fn(&Player<Stroll>) -> bool) -> Player<Stroll> {
    while !until(&player) {
        assert!(!player.is_done(), "it ended too soon: {:?}", player.ending());
        player.refresh(true).unwrap();
        thread::sleep(Duration::from_millis(8));
    }
    player
}

fn play_to(player: Player<Stroll>, frame: i32) -> Player<Stroll> {
    play(player, |it| it.view().frame >= Frame(frame))
}

fn result(player: Player<Stroll>) -> (Vec<usize>, Statement) {
    let player = play(player, Player::is_done);
    let result = player.ending().and_then(Ending::result).expect("a result");
    let statement = result.verify(player.roster()).unwrap();
    let Outcome::Finished { ranking, .. } = &statement.outcome else { panic!() };
    (ranking.iter().map(|seat| seat.index()).collect(), statement)
}

#[test]
fn a_duellist_who_is_dropped_leaves_politely_and_the_other_wins() {
    for threads in [Threads::Two, Threads::One] {
        let folder = tempfile::tempdir().unwrap();
        let [leaver, other] = players(&folder, threads);
        thread::scope(|scope| {
            scope.spawn(|| drop(play_to(leaver, 30)));
            assert_eq!(result(other).0, [1, 0]);
        });
    }
}

#[test]
fn one_who_stops_as_in_a_crash_leaves_the_rulings_that_its_replay_needs() {
    let folder = tempfile::tempdir().unwrap();
    let players = thread::scope(|scope| {
        let racing = players::<2>(&folder, Threads::One).map(|it| scope.spawn(|| play_to(it, 30)));
        racing.map(|it| it.join().unwrap())
    });
    let key = players[0].roster().key(players[0].seat()).unwrap().to_string();
    players.into_iter().for_each(Player::abandon);
    let rulings = DataFolder::new(folder.path().join(key)).rulings_path();
    assert!(rulings.exists());
}

#[test]
fn a_duellist_does_not_give_way_to_a_launch_that_was_never_let_in() {
    let folder = tempfile::tempdir().unwrap();
    let [mut leaver, other] = thread::scope(|scope| {
        let racing = players(&folder, Threads::One).map(|it| scope.spawn(|| play_to(it, 30)));
        racing.map(|it| it.join().unwrap())
    });
    let mut launch = SeatLock::take(leaver.roster(), leaver.seat(), fresh_life()).unwrap();
    leaver.leave();
    // Its rival is still paused.
    let mut leaver = play(leaver, |it| it.obstacle().is_some());
    for _ in 0..40 {
        launch.beat();
        leaver.refresh(false).unwrap();
        thread::sleep(Duration::from_millis(8));
    }
    assert_eq!(leaver.ending(), None);
    thread::scope(|scope| {
        scope.spawn(|| drop(leaver));
        assert_eq!(result(other).0, [1, 0]);
    });
}

#[test]
fn a_leaver_votes_a_crashed_seat_out_before_it_goes_and_its_game_hears_nothing_of_that() {
    let folder = tempfile::tempdir().unwrap();
    let [leaver, crasher, other] = players(&folder, Threads::Two);
    thread::scope(|scope| {
        scope.spawn(|| play_to(crasher, 10).abandon());
        scope.spawn(|| {
            let mut leaver = play_to(leaver, 40);
            let heard = leaver.game().heard;
            leaver.close().unwrap();
            assert_eq!((leaver.ending(), leaver.game().heard), (Some(&Ending::Left), heard));
            assert!(leaver.view().frame > heard + 60);
        });
        assert_eq!(result(other).0, [2, 0, 1]);
    });
}

#[test]
fn an_adopted_player_is_dropped_at_once_and_still_votes() {
    for threads in [Threads::Two, Threads::One] {
        let (folder, leavers) = (tempfile::tempdir().unwrap(), skidline_net::Leavers::default());
        let [mut leaver, other] = players(&folder, threads);
        leavers.adopt(&mut leaver);
        // Its rival is on this thread, so a drop that waited for that would leave it no result.
        drop(leaver);
        assert!(!leavers.is_done());
        assert_eq!(result(other).0, [1, 0]);
    }
}

#[test]
fn a_player_closes_in_the_background_even_in_the_lobby() {
    let folder = tempfile::tempdir().unwrap();
    let [leaver, other] = players(&folder, Threads::Two);
    assert_eq!(leaver.view().status, Status::Lobby);
    let closing = leaver.close_in_background().unwrap();
    let (ranking, statement) = result(other);
    assert_eq!((ranking, statement.removed.len()), (vec![1, 0], 1));
    assert_eq!(closing.wait().unwrap(), Some(Ending::Left));
}

#[test]
fn a_duellist_who_abandons_its_stay_gives_no_win() {
    let folder = tempfile::tempdir().unwrap();
    let [quitter, other] = players(&folder, Threads::Two);
    thread::scope(|scope| {
        scope.spawn(|| play_to(quitter, 30).close_in_background().unwrap().abandon());
        let other = play(other, |it| it.obstacle().is_some() && it.view().frame > Frame(0));
        assert_eq!(other.ending(), None);
        other.abandon();
    });
}

#[test]
fn a_deserted_duellist_has_a_record_at_the_window_and_can_finish_unranked() {
    let folder = tempfile::tempdir().unwrap();
    let [quitter, other] = players(&folder, Threads::Two);
    let files = |name: &str| {
        let folders = std::fs::read_dir(folder.path()).unwrap();
        folders.filter(|it| it.as_ref().unwrap().path().join(name).exists()).count()
    };
    thread::scope(|scope| {
        scope.spawn(|| play_to(quitter, 200).abandon());
        let is_overdue = |it: &Player<Stroll>| it.holdup().is_some_and(|it| it.is_overdue());
        let mut other = play(other, |it| is_overdue(it) && files("held-up.json") == 1);
        assert_eq!(files("abandonment.json"), 0, "a league would be handed that");
        other.finish_unranked().unwrap();
        let other = play(other, Player::is_done);
        assert_eq!((other.ending(), *other.view().state), (Some(&Ending::Left), 300));
        assert_eq!((files("abandonment.json"), files("result.json")), (1, 0));
    });
}

/// The text of each file of this name in `folder`, or in an `earlier-N/` there.
fn copies(folder: &TempDir, name: &str) -> Vec<String> {
    let earlier = std::fs::read_dir(folder.path()).unwrap().map(|it| it.unwrap().path());
    let folders = earlier.chain([folder.path().into()]);
    folders.filter_map(|it| std::fs::read_to_string(it.join(name)).ok()).collect()
}

#[test]
fn two_deserted_seats_in_one_folder_each_keep_their_record_of_the_holdup() {
    let folder = tempfile::tempdir().unwrap();
    let players = players_in::<4>(|_| DataFolder::new(folder.path()), Threads::Two);
    let has_its_record = |player: &Player<Stroll>| {
        let mut records = copies(&folder, "held-up.json").into_iter();
        let signer = |it: String| Abandonment::from_json(&it).unwrap().verify(player.roster());
        records.any(|it| signer(it).unwrap().account.seat == player.seat())
    };
    let [zero, one] = thread::scope(|scope| {
        let [zero, one, two, three] = players;
        let _quitters = [two, three].map(|it| scope.spawn(|| play_to(it, 200).abandon()));
        [zero, one].map(|it| scope.spawn(|| play(it, has_its_record))).map(|it| it.join().unwrap())
    });
    let are_kept = [&zero, &one].map(has_its_record);
    [zero, one].into_iter().for_each(Player::abandon);
    assert_eq!(are_kept, [true; 2]);
}

#[test]
#[should_panic = "known issue D1410"]
fn two_seats_in_one_folder_each_have_a_trace_of_their_own() {
    let folder = tempfile::tempdir().unwrap();
    let players = players_in::<2>(|_| DataFolder::new(folder.path()).with_trace(), Threads::Two);
    thread::scope(|scope| players.map(|it| drop(scope.spawn(|| result(it)))));
    assert_eq!(copies(&folder, "trace.jsonl").len(), 2, "known issue D1410");
}

#[test]
fn a_player_with_the_result_lingers_apart_and_has_timed_each_wait() {
    let folder = tempfile::tempdir().unwrap();
    let [first, other] = players(&folder, Threads::Two);
    assert_eq!(first.summary().phases.starting_ms, None);
    thread::scope(|scope| {
        let other = scope.spawn(|| result(other).0);
        let first = play(first, |it| it.ending().is_some());
        let phases = first.summary().phases;
        assert!(phases.linking_ms.is_some() && phases.linking_ms <= phases.starting_ms);
        assert!(phases.countdown_ms.and(phases.signing_ms).and(phases.saving_ms).is_some());
        let ending = first.linger_in_background().unwrap().wait().unwrap();
        assert!(matches!(ending, Some(Ending::Finished(_))));
        assert_eq!(other.join().unwrap(), [0, 1]);
    });
}
