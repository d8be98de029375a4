//! From the league's call to a `Player`.

use std::io;
use std::path::PathBuf;
use std::time::Instant;

use skidline_league_client::Call;
use skidline_net::{DataFolder, JoinError, Launch, Player, Seating, Threads, fresh_life};
use skidline_sync::{Config, Game, Life, Phases, Roster, Seat, Setup, SetupError, Status};
use skidline_webrtc::{Endpoint, Mesh};

use crate::ice::Links;

/// A race that the league has called this player to, or that an earlier process was in when it crashed.
pub struct Race {
    /// What the league signed: who races, and for about how long. Make the game from it.
    pub call: Call,
    /// The call's, with its time to start by this machine's clock.
    pub roster: Roster,
    /// Its [`DataFolder`]. Whatever paper turns up there is handed in.
    pub folder: PathBuf,
    /// A race that is still in its lobby by then will never start. A rejoin has none.
    pub called_off_at: Option<Instant>,
    pub(crate) data: DataFolder,
    pub(crate) launch: Launch,
    /// The roster's, until it is used. Only the process that queued has it.
    pub(crate) first_life: Option<Life>,
    pub(crate) links: Option<Links>,
    /// None for a rejoin.
    pub(crate) waits: Option<Waits>,
    pub(crate) is_reported: bool,
}

/// When a player asked for its race, was called to it, and took its seat.
pub struct Waits {
    pub queued: Instant,
    pub called: Instant,
    pub seated: Option<Instant>,
}

impl Race {
    /// This player's.
    pub fn seat(&self) -> Seat {
        self.roster
            .seat_of(&self.launch.key().public())
            .expect("a call is believed only if it seats the player")
    }

    /// Whether this player hides its address from these rivals, over ICE. A rejoiner who did still does, whatever its options say. Open no feed then.
    pub fn is_hidden(&self) -> bool {
        self.links.as_ref().is_some_and(|it| it.is_hidden)
    }

    /// The default settings, with the input delay that the league has fitted to these seats, and a wait of 4 s for any that are late.
    pub fn config(&self) -> Config {
        self.call.config()
    }

    /// Joins or rejoins the race over ICE. Refresh straight away. It waits for no network, and for a stuck disk as [`Player::start`] does.
    ///
    /// After [`JoinError::AlreadyOver`], queue again. The result is handed in, and passed on to any rival who lacks it, in the background.
    pub fn start<G: Game>(&mut self, game: G, config: Config) -> Result<Player<G>, JoinError> {
        let by_address = || io::Error::other("the entry had an address, so bring a transport");
        let endpoint = self.endpoint().ok_or_else(by_address)?.clone();
        let setup = self.setup(config)?;
        let (life, mesh) = (setup.life, || Mesh::new(&endpoint, &self.roster));
        let started = self.launch.seat(setup.clone(), self.data.clone()).and_then(|seating| {
            let Some(saved) = seating.saved() else {
                return seating.start(game, |_| Ok(mesh()), Threads::Two);
            };
            let _the_result_stands = saved.pass_on_in_background(game, setup, mesh());
            Err(JoinError::AlreadyOver(saved.statement.clone().into()))
        });
        // A start that fails has sent nothing.
        started.inspect_err(|_| self.first_life = Some(life))
    }

    /// Takes the seat, for [`Seating::start`] over a transport of the game's own.
    pub fn seating(&mut self, config: Config) -> Result<Seating, JoinError> {
        let setup = self.setup(config)?;
        self.launch.seat(setup, self.data.clone())
    }

    /// For a game that [takes the seat](Launch::seat) itself. Only the first has the life that can begin the race.
    ///
    /// It refuses what [`Call::admit`] does: eager finality.
    pub fn setup(&mut self, config: Config) -> Result<Setup, SetupError> {
        Call::admit(&config)?;
        self.waits.iter_mut().for_each(|it| it.seated = Some(Instant::now()));
        let life = self.first_life.take().unwrap_or_else(fresh_life);
        Ok(Setup { config, ..Setup::new(self.roster.clone(), self.launch.key().clone(), life) })
    }

    /// What the race goes over, unless the entry had an address. It knows which links are relayed, and serves the next race too.
    pub fn endpoint(&self) -> Option<&Endpoint> {
        self.links.as_ref().map(|it| &it.endpoint)
    }

    pub(crate) fn add_waits(&self, phases: &mut Phases) {
        let Some(Waits { queued, called, seated }) = self.waits else { return };
        phases.queue_ms = Some((called - queued).as_millis() as u32);
        phases.seating_ms = seated.map(|it| (it - called).as_millis() as u32);
    }

    pub(crate) fn is_called_off(&self, status: Status) -> bool {
        status == Status::Lobby && self.called_off_at.is_some_and(|it| it <= Instant::now())
    }
}
