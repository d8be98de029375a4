//! The short way through a league, for a game with no async runtime.

use std::collections::BTreeMap;
use std::net::UdpSocket;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use skidline_net::{
    DataFolder, JoinError, Player, RosterFile, Threads, Udp, fresh_life, unless_stuck,
};
use skidline_sync::{
    Config, Finality, Game, PROTOCOL_VERSION, PublicKey, SecretKey, Setup, Summary,
};
use tokio::runtime::{Builder, Runtime};

use crate::saved::save_call_among_others;
use crate::{
    Board, Call, Client, Entrant, Entry, Error, Leaderboard, Pause, Receipt, Relay, Seeker, Signed,
    Step, http_client,
};

/// How long handing in goes on trying a league that is down.
const HANDING_IN: Duration = Duration::from_secs(60);
/// How long a start waits for its call to be saved. A slower write goes on behind.
const BEFORE_THE_START: Duration = Duration::from_secs(1);

/// One player's [`Client`]. Its calls block, so make them off the thread that draws.
pub struct BlockingClient {
    runtime: Runtime,
    client: Client,
    key: SecretKey,
    /// By race, until it is known where that race's folder is.
    calls: Mutex<BTreeMap<String, Signed>>,
}

/// A race that the league has called this player to. Start it at once.
pub struct Called {
    /// With each address that is an `IP:PORT`. Save it, and [`Player::join`] can rejoin after a crash.
    pub roster: RosterFile,
    /// Its mode, and the season that it counts for.
    pub board: Board,
    /// About how long the race is to last.
    pub seconds: u32,
    /// In seat order.
    pub entrants: Vec<Entrant>,
    /// As in [`Call`]. To use it, put it in every seat's [`Config`], and keep it for a rejoin.
    pub input_delay: Option<u8>,
    /// For a transport that can use TURN.
    pub relays: Vec<Relay>,
    /// A race that is still in its lobby by then will never start, or has removed this seat. If your rejoin window is
    /// longer than the default, wait that much longer.
    pub called_off_at: Instant,
    setup: Setup,
    call: Signed,
}

impl BlockingClient {
    /// Fails unless the league at `url` answers, and has the key `league`. `key` is the player's.
    pub fn connect(url: &str, league: PublicKey, key: SecretKey) -> Result<Self, Error> {
        // Idle connections must be looked after between calls too.
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let client = Client::new(http_client(None)?, url, league);
        runtime.block_on(client.greet())?;
        Ok(BlockingClient { runtime, client, key, calls: Mutex::default() })
    }

    /// Waits for a race, through any outage of the league. It fills in the entry's life and protocol, and its delays to the league's relays.
    ///
    /// `gives_up` is asked every few seconds. Then this leaves the queue and gives `None`, unless a race
    /// has been made meanwhile.
    pub fn queue(
        &self,
        entry: Entry,
        mut gives_up: impl FnMut() -> bool,
    ) -> Result<Option<Called>, Error> {
        let BlockingClient { runtime, client, key, .. } = self;
        let entry = Entry { life: fresh_life(), protocol: PROTOCOL_VERSION, ..entry };
        let mut seeker = Seeker::new(client, key, entry);
        let (signed, life) = loop {
            if let Step::Called(signed, life) = runtime.block_on(seeker.step())? {
                break (signed, life);
            }
            // An entry that can't be withdrawn soon lapses.
            if gives_up() && !runtime.block_on(client.leave(key)).is_err_and(|it| it.is("called")) {
                return Ok(None);
            }
        };
        let call = client.open_call(&signed, &key.public())?;
        self.calls().insert(call.roster.race().into(), signed.clone());
        let (roster, called_off_at) = client.by_own_clock(&call)?;
        let addresses = call.entrants.iter().map(|it| it.address.parse().ok()).collect();
        Ok(Some(Called {
            setup: Setup::new(roster.clone(), key.clone(), life),
            roster: RosterFile { roster, addresses },
            board: call.board,
            seconds: call.seconds,
            entrants: call.entrants,
            input_delay: call.input_delay,
            relays: call.relays,
            called_off_at,
            call: signed,
        }))
    }

    /// Tells the league how `race` went, by [`Player::summary`], for its operator's metrics. It does not block: that goes
    /// with the next [`hand_in`](BlockingClient::hand_in) or [`queue`](BlockingClient::queue), and can fail neither.
    pub fn report(&self, race: &str, summary: Summary) {
        self.client.report(race, summary);
    }

    /// As [`Client::hand_in_saved`], but it tries for a minute, and sees its last try out: a long paper
    /// has its [`time_to_send`](crate::time_to_send). After an error, call it again later.
    ///
    /// It may be called for a race of any age. That gives a league that was restored from a backup what it has lost.
    pub fn hand_in(&self, race: &str, data: &DataFolder) -> Result<Option<Receipt>, Error> {
        let call = self.calls().get(race).cloned();
        // A full disk must not keep a saved paper from the league.
        if call.is_some_and(|it| save_call_among_others(data, race, &it).is_ok()) {
            self.calls().remove(race);
        }
        let (began, mut pause) = (Instant::now(), Pause::default());
        loop {
            match self.runtime.block_on(self.client.hand_in_saved(&self.key, race, data)) {
                Err(error) if error.is_passing() && began.elapsed() < HANDING_IN => {
                    self.runtime.block_on(pause.take());
                }
                Ok(receipt) if self.client.pouch.has_report() => {
                    let _it_is_kept = self.runtime.block_on(self.client.run_errands(&self.key));
                    return Ok(receipt);
                }
                answer => return answer,
            }
        }
    }

    /// The first page of the leaderboard of any mode and season, such as a race's [`Called::board`].
    pub fn leaderboard_of(&self, board: &Board) -> Result<Leaderboard, Error> {
        self.runtime.block_on(self.client.get(&format!("/v1/leaderboard{}", board.query())))
    }

    /// The same for the main mode, in the present season.
    pub fn leaderboard(&self) -> Result<Leaderboard, Error> {
        self.runtime.block_on(self.client.get("/v1/leaderboard"))
    }

    fn calls(&self) -> MutexGuard<'_, BTreeMap<String, Signed>> {
        self.calls.lock().expect("nothing panics while it is held")
    }
}

impl Called {
    /// Joins the race over plain UDP. `socket` is the one whose address was in the entry.
    ///
    /// It refuses what [`Call::admit`] does.
    pub fn start<G: Game>(
        self,
        game: G,
        config: Config,
        socket: UdpSocket,
        data: DataFolder,
    ) -> Result<Player<G>, JoinError> {
        Call::admit(&config)?;
        let udp = Udp::new(socket, self.roster.routes(&BTreeMap::new()))?;
        self.save_call(&data);
        Player::start(game, self.into_setup(config), udp, data, Threads::Two)
    }

    /// Keeps the league's call in `data`, so that even after a crash this player can give the race back to a league that has lost it.
    ///
    /// [`start`](Called::start) does that. Call it before [`into_setup`](Called::into_setup).
    pub fn save_call(&self, data: &DataFolder) {
        let (data, race, call) =
            (data.clone(), self.roster.roster.race().to_owned(), self.call.clone());
        let save = move || Ok(save_call_among_others(&data, &race, &call));
        let _handing_in_tries_again = unless_stuck(BEFORE_THE_START, save);
    }

    /// For [`Player::start`] over any other transport. It has the life that the roster names, which is good once.
    ///
    /// [`Finality::Eager`], which [`start`](Called::start) refuses, becomes [`Finality::Strict`].
    pub fn into_setup(self, mut config: Config) -> Setup {
        if config.finality == Finality::Eager {
            config.finality = Finality::Strict;
        }
        Setup { config, ..self.setup }
    }
}
