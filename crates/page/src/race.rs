//! A seat in a browser, from the lobby to the result and on to the next race.

mod friends;

use std::cell::RefCell;
use std::time::Duration;

use n0_future::time::Instant;
use serde::Serialize;
use skidline_kart::{Bot, Controls, Rules, Skidline, Slot, finishing_order};
use skidline_league_client::Client;
use skidline_lobby::{Card, Company, HostGone, Link, Lot, Notice, Room, Unsaid, Visit};
use skidline_sync::{
    Ending, Frame, Life, MAX_GUESTS, Obstacle, Outcome, PROTOCOL_VERSION, RaceResult, Seat,
    SecretKey, Statement, Time, USUAL_SEATS,
};
use skidline_watch::webrtc::{Booth, Follow, Venue};
use skidline_webrtc::{Endpoint, Player, now, random};
use skidline_window::{Live, Scene, Stage, Verdict, Watched};
use wasm_bindgen::prelude::*;
use web_sys::HtmlCanvasElement;

use crate::locker::{Locker, Organiser, label};
use crate::lookup::Lookup;
use crate::picture::Picture;
use crate::queue::{Called, Queue, Wishes};
use friends::Doubt;

const BOT_PRESSES_PER_S: f64 = 3.0;
const NO_LINK: &str =
    ". If the others were there, your networks let no link through: those need a TURN server";

thread_local! {
    static TRACE: RefCell<String> = const { RefCell::new(String::new()) };
}

/// What the page shows around the canvas.
#[derive(Default, Serialize)]
struct Status {
    /// `lobby`, `queue`, `racing`, `leaving` or `over`.
    phase: &'static str,
    link: String,
    /// For spectators, if they may watch.
    watch_link: Option<String>,
    is_host: bool,
    can_start: bool,
    /// Who is in the lobby, or the ranking.
    names: Vec<String>,
    /// A time, or that the player went, beside each place.
    notes: Vec<String>,
    /// Which of those is this player.
    own: Option<usize>,
    text: String,
    seat: Option<Seat>,
    frame: i32,
    /// The others may still need this tab.
    is_busy: bool,
    /// The missing have had their time, and the player may finish unranked.
    is_overdue: bool,
    /// The host, or the server, is not there.
    is_unanswered: bool,
    /// The host gathers for the next race.
    is_lobby_open: bool,
    /// The race may have a result that only the rivals can give this tab.
    lacks_result: bool,
    /// The STUN and TURN servers that it does without.
    servers: Vec<String>,
    /// Who would hear it in the chat, with the round trip to each in milliseconds.
    listeners: Vec<(String, u128)>,
    redrawn: Option<String>,
}

#[wasm_bindgen]
pub struct Racer {
    locker: Locker,
    key: SecretKey,
    endpoint: Option<Endpoint>,
    /// From the first lobby that this page is let into, or the first result that it shows.
    company: Option<Company>,
    /// A host's, even in the race: a guest may have missed the card.
    room: Option<Room>,
    phase: Phase,
    /// After a reload, it offers the result to stragglers, as the last page would have.
    herald: Option<Player<Skidline>>,
    /// While a guest who is back from a crash can't tell whether its race is still on.
    doubt: Option<Doubt>,
    picture: Picture,
    scene: Scene,
    controls: Controls,
    /// An earlier page began this race.
    is_back: bool,
    bot: Option<Bot>,
    is_traced: bool,
    has_touch: bool,
    booth: Option<Booth>,
    replay: Vec<u8>,
    /// The last frame, the ranking and who was removed, until the screen has come to that frame.
    end: Option<(Frame, Vec<Slot>, Vec<Seat>)>,
    /// Why a guest has no answer, and since when.
    unanswered: Option<(HostGone, Time)>,
    /// That the host drew this race's track more than once.
    redrawn: Option<String>,
    /// In a league.
    client: Option<Client>,
    wishes: Wishes,
    /// While it lacks the result.
    lookup: Option<Lookup>,
    /// For a league's race that this page was called to: the last second to start it in by this machine's clock, and when to stop waiting.
    deadline: Option<(u64, Instant)>,
}

enum Phase {
    /// While there is `news` of why it has to wait, a player who has raced is shown that with its last race.
    Lobby {
        lot: Lot,
        visit: Option<Box<Visit>>,
        notice: Option<Notice>,
        news: Option<String>,
    },
    Queue(Queue),
    Racing(Box<Player<Watched>>, Live),
    Over,
}

#[wasm_bindgen]
impl Racer {
    /// Takes up where `locker` says that this player was. `wishes` are what it asks of a league, as JSON.
    // `hides` keeps the address from rivals. It is off since a relay adds to the round trip and costs its owner. Turn it
    // on among strangers. See `journal/ice.md`.
    // `is_traced` lets the race be checked afterwards. It is off since each settled state is then hashed, and the lines
    // are kept. Turn it on for tests, or to report a fault. See "Traces" in `journal/page.md`.
    #[wasm_bindgen(constructor)]
    pub fn new(
        canvas: HtmlCanvasElement,
        locker: &str,
        has_bot: bool,
        is_traced: bool,
        hides: bool,
        wishes: &str,
    ) -> Result<Racer, JsError> {
        let mut locker: Locker = serde_json::from_str(locker)?;
        locker.hides |= hides;
        // A feed would show its address to spectators.
        locker.feed.take_if(|_| hides);
        let rules =
            Rules { seats: USUAL_SEATS, seconds: 50, state_bytes: 0, stick_bits: 0, seed: 0 };
        let mut racer = Racer {
            key: SecretKey::from_seed(locker.seed.0),
            endpoint: None,
            company: None,
            room: None,
            phase: Phase::Over,
            herald: None,
            doubt: None,
            picture: Picture::on(canvas)?,
            scene: Scene::new(Skidline::new(rules), Seat::new(0).expect("every race has a seat 0")),
            controls: Controls::default(),
            is_back: false,
            bot: has_bot.then(|| Bot::new(u64::from_le_bytes(random().0), BOT_PRESSES_PER_S)),
            is_traced,
            has_touch: false,
            booth: None,
            replay: Vec::new(),
            end: None,
            unanswered: None,
            redrawn: None,
            client: locker.client()?,
            wishes: serde_json::from_str(wishes)?,
            lookup: None,
            deadline: None,
            locker,
        };
        let Some(card) = racer.locker.card.clone() else {
            racer.again()?;
            return Ok(racer);
        };
        if racer.locker.protocol() != PROTOCOL_VERSION {
            let summary = format!(
                "That race is of version {} of the protocol, and this page is newer",
                racer.locker.protocol()
            );
            racer.scene.stage =
                Stage::Over(Verdict { ranking: Vec::new(), summary, verified: false });
            return Ok(racer);
        }
        if let Some(secret) = racer.locker.link().map(|it| it.secret).filter(|_| racer.is_host()) {
            racer.endpoint()?;
            racer.room = Some(Room::resume(secret, &card, &racer.lot()));
        }
        match (racer.locker.is_over, racer.locker.wants_more) {
            // A fresh life, which can rejoin the race but never start it.
            (false, _) => {
                racer.race(card, random())?;
                racer.is_back = true;
                let is_guest = racer.locker.link().is_some() && !racer.is_host();
                racer.doubt = is_guest.then(|| Doubt::new(racer.lot()));
            }
            (true, false) => {
                racer.recall(&card)?;
                racer.herald = racer.pass_on(&card);
            }
            (true, true) => racer.again()?,
        }
        Ok(racer)
    }

    /// Looks after the lobby. Call it from a timer, which goes on in a hidden tab. `start` is the host's wish.
    pub fn poll(&mut self, start: bool) -> Result<(), JsError> {
        self.see_off_spectators();
        self.take_papers();
        match self.locker.link().cloned() {
            Some(link) => self.mind_the_lobby(&link, start),
            None => self.look_up_the_result().and_then(|()| self.mind_the_queue()),
        }
    }

    /// Keeps the player out of a league's queue while it is so.
    pub fn set_away(&self, is_away: bool) {
        if let Phase::Queue(queue) = &self.phase {
            queue.set_away(is_away);
        }
    }

    /// Stands in for the endpoint's timer, which a hidden tab slows, and for the frames of a leaver, whose vote may be needed.
    pub fn wake(&mut self) -> Result<(), JsError> {
        self.endpoint.iter().for_each(Endpoint::wake);
        let has_left = matches!(&self.phase, Phase::Racing(player, _) if player.has_left());
        if has_left { self.frame() } else { Ok(()) }
    }

    /// One animation frame.
    pub fn frame(&mut self) -> Result<(), JsError> {
        if let Phase::Racing(player, live) = &mut self.phase {
            let was_over = self.locker.is_over;
            let controls = self.bot.as_mut().map_or(self.controls, |bot| bot.button(now()).into());
            live.refresh(player, controls, &mut self.scene)?;
            // Its rival alone is no quorum to let it in, so no wait is of use.
            let is_doomed = self.is_back && player.roster().seats().len() == 2;
            if is_doomed && player.holdup().is_some_and(|it| !it.is_overdue()) {
                self.scene.stage =
                    Stage::Waiting("A race of two can't go on after a reload".into());
            }
            // It has chosen to go, and has no button left with which to say so again.
            if player.has_left() && !player.is_unranked() {
                player.leave();
            }
            player.with_node(|node| {
                self.booth.iter_mut().for_each(|booth| booth.tick(node, now()));
                self.replay.extend(node.take_replay());
            });
            if let Some(ending) = player.ending().filter(|_| !self.locker.is_over) {
                (self.locker.is_over, self.locker.result) =
                    (true, ending.result().map(RaceResult::to_json));
                self.locker.has_left = player.has_left();
                let statement = ending.result().and_then(|it| it.verify(player.roster()).ok());
                self.end = statement.and_then(|it| match it.outcome {
                    Outcome::Finished { frame, .. } => {
                        Some((frame, finishing_order(&it), it.removed))
                    }
                    Outcome::Void { .. } => None,
                });
            }
            // An unranked finish is shown long after the ending.
            if let (Some(ending), Stage::Over(verdict), None) =
                (player.ending(), &mut self.scene.stage, &self.locker.summary)
            {
                if matches!(ending, Ending::NoQuorum(Obstacle::NotAdmitted | Obstacle::Absent(_)))
                    && !player.is_unranked()
                {
                    verdict.summary += ". The race may have ended without you";
                }
                if matches!(ending, Ending::NoQuorum(_)) && self.scene.race.frame() <= Frame(0) {
                    verdict.summary += NO_LINK;
                }
                self.locker.summary = Some(verdict.summary.clone());
            }
            if let Some((last, ranking, removed)) = &self.end {
                // An earlier frame may rest on guesses.
                let has_times = self.scene.race.frame() >= *last;
                self.locker.notes = notes(&self.scene, ranking, removed, has_times);
                self.end.take_if(|_| has_times);
            }
            let is_called_off = player.view().status == skidline_sync::Status::Lobby
                && self.deadline.is_some_and(|(_, at)| at <= Instant::now());
            if is_called_off {
                (self.locker.is_over, self.scene.stage) =
                    (true, Stage::Over(Verdict::called_off()));
            }
            // At once, since a tab may be closed at any time.
            if let Some(client) = self.client.clone().filter(|_| self.locker.is_over && !was_over) {
                client.report(player.roster().race(), player.summary());
                let key = self.key.clone();
                n0_future::task::spawn(async move { client.run_errands(&key).await });
            }
            let is_done = is_called_off || player.is_done();
            self.take_papers();
            if is_done {
                self.phase = Phase::Over;
                self.hang_up();
            }
        }
        if self
            .herald
            .as_mut()
            .is_some_and(|it| it.refresh(Default::default()).is_err() || it.is_done())
        {
            self.take_papers();
            self.herald = None;
            self.hang_up();
        }
        self.see_off_spectators();
        self.scene.has_touch = self.has_touch;
        Ok(())
    }

    /// Draws the scene as the last frame left it.
    pub fn paint(&mut self, is_narrow: bool) -> Option<String> {
        self.picture.paint(&self.scene, is_narrow)
    }

    /// The button has gone down or up, by a touch or a key.
    pub fn press(&mut self, is_down: bool, by_touch: bool) {
        self.has_touch = by_touch;
        self.press_for(0, is_down);
    }

    /// The same for the button of guest 1 or 2.
    pub fn press_for(&mut self, guest: u8, is_down: bool) {
        self.controls = self.controls.with(guest.min(MAX_GUESTS), is_down);
        if let (Phase::Racing(player, _), None) = (&mut self.phase, &self.bot) {
            player.read_controls(self.controls);
        }
    }

    /// Lets spectators watch the next races, so many seconds behind, or none.
    // `feed` in the link. It lets others watch. Two simulated spectators took a racer's stall on `world` from 0.35 to
    // 0.36%, and each takes 37 kbit/s. It is off since they learn the player's address, and could coach. Turn it on
    // for a race that is meant to be seen. See `journal/watching.md`.
    pub fn set_feed(&mut self, hold_back: Option<u32>) {
        self.locker.feed = hold_back.filter(|_| !self.locker.hides);
    }

    /// Leaves politely. The tab should stay open while its status `is_busy`.
    pub fn leave(&mut self) {
        if let Phase::Racing(player, _) = &mut self.phase {
            player.leave();
        }
    }

    /// Leaves, and drives on alone. It does nothing if the missing have just come back.
    pub fn finish_unranked(&mut self) {
        if let Phase::Racing(player, _) = &mut self.phase {
            let _the_race_goes_on = player.finish_unranked();
        }
    }

    /// Goes back to the lobby or the queue, once this race needs the tab no more.
    pub fn again(&mut self) -> Result<(), JsError> {
        let is_on_a_result = matches!(
            (&self.phase, &self.scene.stage),
            (Phase::Over, _) | (Phase::Lobby { .. }, Stage::Over(_))
        );
        match (self.locker.link(), &self.client) {
            _ if !is_on_a_result => {}
            (None, None) => {}
            (Some(link), _) => self.gather(&link.clone(), self.lot())?,
            (_, Some(client)) => {
                let Locker { name, card, result, .. } = &self.locker;
                let gave_up = card.as_ref().filter(|_| result.is_none()).map(|it| it.race.clone());
                let entry = self.wishes.entry((label(name), self.locker.pick.model), gave_up)?;
                self.wait_in(Phase::Queue(Queue::join(client, &self.key, entry)));
                self.endpoint = None;
            }
        }
        Ok(())
    }

    /// Ends the race with a verified `result` from a rival or the league, while the status is `lacks_result`.
    pub fn take_result(&mut self, result: String) -> Result<(), JsError> {
        let Some(card) = self.locker.card.clone().filter(|_| self.lacks_result()) else {
            return Ok(());
        };
        self.take_papers();
        (self.locker.is_over, self.locker.result) = (true, Some(result));
        self.phase = Phase::Over;
        self.hang_up();
        self.recall(&card)
    }

    /// Takes the times from the race's replay, if the screen has not come to the last frame.
    pub fn take_times(&mut self, file: &[u8]) {
        if !self.locker.notes.is_empty() && !self.locker.notes.iter().any(String::is_empty) {
            return;
        }
        let Some(mut rerun) = crate::reel::rerun(file) else { return };
        rerun.seek(rerun.race.last);
        let mut scene = Scene::new(rerun.race.game.clone(), self.scene.seat);
        scene.race.clone_from(&rerun.states()[1]);
        rerun.race.changes.iter().for_each(|&(_, seat, change, why)| scene.rule(seat, change, why));
        if let it @ Statement { outcome: Outcome::Finished { .. }, removed, .. } =
            &rerun.race.statement
        {
            (self.locker.notes, self.end) =
                (notes(&scene, &finishing_order(it), removed, true), None);
        }
    }

    /// Sends a line to the chat, or says why not.
    pub fn say(&mut self, text: &str) -> Option<String> {
        let said = self.company.as_mut().map_or(Err(Unsaid::Alone), |it| it.say(text));
        said.err().map(|it| it.to_string())
    }

    /// The next line of the chat.
    pub fn poll_line(&mut self) -> Option<String> {
        self.company.as_mut()?.poll_line()
    }

    /// What to store, as JSON.
    pub fn locker(&self) -> Result<String, JsError> {
        Ok(serde_json::to_string(&self.locker)?)
    }

    /// The last race's `roster.json`.
    pub fn roster(&self) -> Option<String> {
        self.locker.roster_file()
    }

    /// The replay's lines since the last call.
    pub fn take_replay(&mut self) -> Vec<u8> {
        std::mem::take(&mut self.replay)
    }

    /// The trace's lines since the last call.
    pub fn take_trace(&self) -> String {
        TRACE.take()
    }

    /// What to show, as JSON.
    pub fn status(&self) -> Result<String, JsError> {
        let link = self.locker.link().map(ToString::to_string).unwrap_or_default();
        let is_host = self.is_host();
        let mut status =
            Status { link, is_host, frame: self.scene.race.frame().0, ..Status::default() };
        match (&self.phase, &self.scene.stage) {
            (Phase::Lobby { notice, .. }, Stage::Lobby(_)) => {
                self.show_the_lobby(notice, &mut status)
            }
            (Phase::Queue(queue), _) => (status.phase, status.text) = ("queue", queue.text()),
            (_, Stage::Over(verdict)) => {
                status.names =
                    verdict.ranking.iter().map(|&it| self.scene.names[it].clone()).collect();
                status.notes = self.locker.notes.clone();
                status.is_unanswered = self.locker.was_turned_back;
                status.own = verdict.ranking.iter().position(|&it| it == self.scene.seat);
                (status.phase, status.text) = ("over", verdict.summary.clone());
            }
            (_, Stage::Unranked) => (status.phase, status.text) = ("racing", "Unranked".into()),
            (Phase::Racing(player, _), Stage::Waiting(reason))
                if player.has_left() && player.holdup().is_some() =>
            {
                (status.phase, status.text) = ("leaving", reason.clone());
            }
            (Phase::Racing(player, _), _) if player.has_left() => {
                (status.phase, status.text) =
                    ("leaving", "Staying on while the others need your vote, 80 s at most.".into());
            }
            (_, Stage::Waiting(reason) | Stage::Overdue(reason)) => {
                (status.phase, status.text) = ("racing", reason.clone())
            }
            _ => status.phase = "racing",
        }
        // A relay is first asked when the race begins, so its refusal is shown with the ending.
        let unusable = self.endpoint.iter().flat_map(Endpoint::unusable_servers);
        status.servers = unusable.map(|it| format!("This seat {it}.")).collect();
        let listeners =
            self.company.iter().filter(|_| status.phase != "racing").flat_map(Company::listeners);
        status.listeners = listeners.map(|(name, trip)| (name, trip.as_millis().max(1))).collect();
        status.redrawn = match &self.phase {
            Phase::Lobby { lot, .. } => lot.warning(),
            _ => self.redrawn.clone(),
        };
        status.watch_link = self.locker.feed.and(self.follow()).map(|it| it.to_string());
        status.is_overdue =
            status.phase == "racing" && matches!(self.scene.stage, Stage::Overdue(_));
        status.is_lobby_open = self.company.as_ref().is_some_and(Company::is_lobby_open);
        status.lacks_result = self.lacks_result();
        status.is_busy = matches!(self.phase, Phase::Racing(..));
        status.seat = Some(self.scene.seat).filter(|_| status.phase != "lobby");
        Ok(serde_json::to_string(&status)?)
    }
}

impl Racer {
    fn is_host(&self) -> bool {
        self.locker.link().is_some_and(|it| it.host == self.key.public())
    }

    fn lacks_result(&self) -> bool {
        self.locker.result.is_none()
            && !self.locker.has_left
            && match &self.phase {
                Phase::Racing(player, _) => self.locker.is_over || player.obstacle().is_some(),
                Phase::Over => true,
                Phase::Lobby { .. } | Phase::Queue(_) => false,
            }
    }

    fn follow(&self) -> Option<Follow> {
        let venue = |it: &Link| Venue::beside(&it.page, &it.introducer, &it.secret.name());
        Some(Follow { player: self.key.public(), venue: self.locker.link().map(venue)? })
    }

    fn see_off_spectators(&mut self) {
        self.booth
            .take_if(|booth| !matches!(self.phase, Phase::Racing(..)) && !booth.linger(now()));
    }

    fn endpoint(&mut self) -> Result<Endpoint, JsError> {
        let open = || Endpoint::open(self.key.clone(), &self.locker.meeting());
        let endpoint = self.endpoint.take().map_or_else(open, Ok)?;
        Ok(self.endpoint.insert(endpoint).clone())
    }

    /// After its race a guest stays linked only while the host is, so that an open tab keeps no introducer waiting.
    fn hang_up(&mut self) {
        let host = self.locker.link().map(|it| it.host).filter(|_| self.company.is_some());
        let has_a_host =
            self.endpoint.as_ref().zip(host).is_some_and(|(it, host)| it.is_linked(&host));
        if matches!(self.phase, Phase::Over)
            && self.herald.is_none()
            && self.room.is_none()
            && self.doubt.is_none()
            && !has_a_host
        {
            (self.company, self.endpoint) = (None, None);
        }
    }

    fn wait_in(&mut self, phase: Phase) {
        self.take_papers();
        (self.herald, self.doubt, self.deadline) = (None, None, None);
        (self.phase, self.unanswered) = (phase, None);
        self.show_waiting();
    }

    fn show_waiting(&mut self) {
        self.locker.wants_more = true;
        (self.scene.stage, self.scene.prompt) = (Stage::Lobby(Vec::new()), String::new());
    }

    fn look_up_the_result(&mut self) -> Result<(), JsError> {
        let (true, Some(client), Some(card)) =
            (self.lacks_result(), &self.client, &self.locker.card)
        else {
            self.lookup = None;
            return Ok(());
        };
        if self.lookup.is_none() {
            self.lookup = Some(Lookup::begin(client.clone(), self.locker.roster()?, card.seconds));
        }
        self.lookup.as_mut().and_then(Lookup::poll).map_or(Ok(()), |it| self.take_result(it))
    }

    fn mind_the_queue(&mut self) -> Result<(), JsError> {
        let (Phase::Queue(queue), Organiser::League(league)) =
            (&mut self.phase, &mut self.locker.organiser)
        else {
            return Ok(());
        };
        match queue.poll() {
            None => Ok(()),
            Some(Err(it)) => self.turn_back(format!("There is no next race, since {it}"), it),
            Some(Ok(Called { signed, card, life, deadline })) => {
                (league.call, self.deadline) = (Some(signed), Some(deadline));
                self.race(card, life)
            }
        }
    }

    /// A record can come before the ending, and a proof after it, in a hidden tab too.
    fn take_papers(&mut self) {
        let proof = match &self.phase {
            Phase::Racing(player, _) => {
                self.locker.abandonment = player.abandonment().map(|it| it.to_json());
                player.late_proof()
            }
            _ => self.herald.as_ref().and_then(Player::late_proof),
        };
        self.locker.proof = proof.map(|it| it.to_json()).or(self.locker.proof.take());
    }

    fn race(&mut self, card: Card, life: Life) -> Result<(), JsError> {
        self.set_scene(&card)?;
        self.locker.proof.take_if(|_| self.locker.card.as_ref() != Some(&card));
        self.locker.card = Some(card.clone());
        let (game, mut setup) = (Watched::new(card.game()), self.locker.setup(life)?);
        if let Some((start_by, _)) = self.deadline {
            setup.roster = setup.roster.with_start_by(start_by);
        }
        let mut player = Player::start(game, setup, &self.endpoint()?)?;
        if self.company.as_ref().is_some_and(Company::has_seen_spikes) {
            player.recall_spikes();
        }
        if self.is_traced {
            player
                .trace(|lines| TRACE.with_borrow_mut(|it| *it += &String::from_utf8_lossy(lines)));
        }
        self.booth = self.open_booth(&card);
        (self.end, self.is_back) = (None, false);
        self.phase = Phase::Racing(Box::new(player), Live::default());
        let locker = &mut self.locker;
        (locker.result, locker.abandonment, locker.summary) = (None, None, None);
        (locker.has_left, locker.was_turned_back) = (false, false);
        (locker.notes, locker.is_over, locker.wants_more) = (Vec::new(), false, false);
        Ok(())
    }

    /// A feed that can't be opened is no reason not to race.
    fn open_booth(&self, card: &Card) -> Option<Booth> {
        let (venue, hold_back) =
            (self.follow()?.venue, Duration::from_secs(self.locker.feed?.into()));
        Booth::open(self.key.clone(), &card.roster().ok()?, &venue, hold_back, card.names().0).ok()
    }

    /// There is no race for this player. One who has raced is shown that race again, with the `news`.
    fn turn_back(&mut self, news: String, why: impl std::error::Error) -> Result<(), JsError> {
        if self.locker.card.is_none() {
            return Err(why.into());
        }
        (self.phase, self.company, self.endpoint) = (Phase::Over, None, None);
        self.show_last_race(news)
    }

    /// Its result may not have been saved yet.
    fn show_last_race(&mut self, news: String) -> Result<(), JsError> {
        let Some(card) = self.locker.card.clone() else { return Ok(()) };
        (self.locker.wants_more, self.locker.was_turned_back) = (false, true);
        self.recall(&card)?;
        if let Stage::Over(verdict) = &mut self.scene.stage {
            verdict.summary += &format!(". {news}");
        }
        Ok(())
    }

    /// Shows how the race ended before the reload.
    fn recall(&mut self, card: &Card) -> Result<(), JsError> {
        self.set_scene(card)?;
        let result = self.locker.result.as_deref().and_then(|it| RaceResult::from_json(it).ok());
        self.scene.stage = Stage::Over(match result {
            Some(result) => Verdict::of_result(&result, &self.locker.roster()?, &self.scene.names),
            None => Verdict {
                ranking: Vec::new(),
                summary: self
                    .locker
                    .summary
                    .clone()
                    .unwrap_or("You have no result of this race".into()),
                verified: false,
            },
        });
        Ok(())
    }

    fn pass_on(&mut self, card: &Card) -> Option<Player<Skidline>> {
        let result = RaceResult::from_json(self.locker.result.as_ref()?).ok()?;
        let setup = self.locker.setup(random()).ok()?;
        let player = Player::start(card.game(), setup, &self.endpoint().ok()?).ok()?;
        player.with_node(|node| node.recall_result(result)).ok()?;
        self.booth = self.open_booth(card);
        player.with_node(|node| self.booth.iter_mut().for_each(|booth| booth.tick(node, now())));
        Some(player)
    }

    fn set_scene(&mut self, card: &Card) -> Result<(), JsError> {
        let seat = card.roster()?.seat_of(&self.key.public());
        let seat = seat.ok_or_else(|| JsError::new("the host gave you no seat"))?;
        self.scene =
            Scene { names: card.names(), prompt: String::new(), ..Scene::new(card.game(), seat) };
        Ok(())
    }
}

/// What goes beside each place of the ranking.
fn notes(scene: &Scene, ranking: &[Slot], removed: &[Seat], has_times: bool) -> Vec<String> {
    let note = |slot: &Slot| match removed.iter().find(|&&it| scene.karts_of(it).contains(*slot)) {
        Some(&seat) if scene.left.contains(seat) => "left".into(),
        Some(_) => "removed".into(),
        None => scene.time_of(*slot).filter(|_| has_times).unwrap_or_default(),
    };
    ranking.iter().map(note).collect()
}
