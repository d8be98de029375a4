//! One player's end of one race, as a node that refreshes itself.

use std::time::Duration;

use godot::classes::notify::NodeNotification;
use godot::prelude::*;
use skidline_net::Player;
use skidline_sync::{Ending, SecretKey, Stage};
use skidline_watch::OnAir;

use crate::convert::{links, list, or_null, plain, record, seats, statement, text, word};
use crate::script::Script;
use crate::{Failure, Signal, noted, run_first};

/// What the party or league that has started a race does after each of its refreshes.
pub type Follow = Box<dyn FnMut(&Player<Script>)>;

/// One player's end of one race. A party or a league makes it, and has it as a child.
#[derive(GodotClass)]
#[class(no_init, base = Node)]
pub struct SkidlineRace {
    base: Base<Node>,
    /// Until it is abandoned.
    player: Option<Player<Script>>,
    follow: Follow,
    /// None if the player hides its address, and so must feed nobody.
    key: Option<SecretKey>,
    on_air: Option<OnAir>,
    told_status: GString,
    has_ended: bool,
    is_done: bool,
    #[var]
    last_error: GString,
}

#[godot_api]
impl INode for SkidlineRace {
    fn ready(&mut self) {
        run_first(&mut self.base_mut());
    }

    fn process(&mut self, _delta: f64) {
        let wants_settled = self.base().has_connections("settled");
        let Some(player) = self.player.as_mut().filter(|_| !self.is_done) else { return };
        player.game_mut().tells_settled = wants_settled;
        // The game may look at this node as it chooses its input, but its physics may not.
        let reader = player.game().reader().filter(|_| !player.has_left() || player.is_unranked());
        let input = reader.map(|read| (self.base_mut(), read()).1);
        for (name, args) in self.refresh(input) {
            self.base_mut().emit_signal(name, &args);
        }
    }

    fn on_notification(&mut self, what: NodeNotification) {
        let will_quit = || self.base().get_tree().is_auto_accept_quit();
        if what == NodeNotification::WM_CLOSE_REQUEST && will_quit() {
            // The tree is still whole, and so the game's physics can run for as long as the rest need this seat's vote.
            let _nobody_to_tell = self.player.as_mut().map(Player::close);
        }
    }
}

/// The game may be gone, so it is never run from here.
impl Drop for SkidlineRace {
    fn drop(&mut self) {
        self.player.take().into_iter().for_each(Player::abandon);
    }
}

impl SkidlineRace {
    pub fn new(player: Player<Script>, key: Option<SecretKey>, follow: Follow) -> Gd<SkidlineRace> {
        Gd::from_init_fn(|base| SkidlineRace {
            base,
            player: Some(player),
            follow,
            key,
            on_air: None,
            told_status: GString::new(),
            has_ended: false,
            is_done: false,
            last_error: GString::new(),
        })
    }

    /// The last race's feed no longer minds the uplink, which the next needs.
    pub fn stop_feeds(parent: &Node) {
        for child in parent.get_children().iter_shared() {
            child
                .try_cast::<SkidlineRace>()
                .into_iter()
                .for_each(|mut it| it.bind_mut().on_air = None);
        }
    }

    fn refresh(&mut self, input: Option<Variant>) -> Vec<Signal> {
        let Some(player) = &mut self.player else { return Vec::new() };
        let refreshed = run(player, input);
        let mut news = std::mem::take(&mut player.game_mut().news);
        if refreshed.is_err() {
            noted(&mut self.last_error, refreshed);
            self.abandon();
            news.extend([("failed", vec![self.last_error.to_variant()]), ("done", Vec::new())]);
            return news;
        }
        (self.follow)(player);
        let view = player.view();
        news.extend(view.effects.iter().map(|effect| {
            let name = match effect.stage {
                Stage::Predicted => "effect_predicted",
                Stage::Confirmed => "effect_confirmed",
                Stage::Cancelled => "effect_cancelled",
            };
            (name, vec![effect.id.cast_signed().to_variant(), effect.frame.0.to_variant()])
        }));
        let (ending, is_done) = (player.ending().map(|it| [word(it), text(it)]), player.is_done());
        if self.base().has_connections("corrected")
            && let Some(it) = self.player.as_ref().and_then(|it| it.view().correction)
        {
            news.push(("corrected", vec![it.was.copy().to_variant(), it.is.copy().to_variant()]));
        }
        if self.status() != self.told_status {
            self.told_status = self.status();
            news.push(("status_changed", vec![self.told_status.to_variant()]));
        }
        if let Some(ending) = ending.filter(|_| !self.has_ended) {
            self.has_ended = true;
            news.push(("ended", ending.map(|it| it.to_variant()).into()));
        }
        self.is_done = is_done;
        news.extend(is_done.then(|| ("done", Vec::new())));
        news
    }

    fn ask<T: Default>(&self, ask: impl FnOnce(&Player<Script>) -> T) -> T {
        self.player.as_ref().map(ask).unwrap_or_default()
    }

    fn open_feed(&mut self, at: &str, hold_back: f64) -> Result<GString, Failure> {
        let key = self.key.clone().ok_or("a player who hides its address can't feed spectators")?;
        let player = self.player.as_mut().ok_or("the race was abandoned")?;
        if self.on_air.is_none() {
            let hold_back = Duration::try_from_secs_f64(hold_back)?;
            let (on_air, observer) = match at.parse() {
                Ok(address) => OnAir::at(address, player.roster(), hold_back),
                Err(_) => OnAir::through(at, key, player.roster(), hold_back),
            }?;
            player.observe(observer);
            self.on_air = Some(on_air);
        }
        Ok(self.link())
    }
}

fn run(player: &mut Player<Script>, input: Option<Variant>) -> Result<(), Failure> {
    if !player.game().is_there() {
        return Err("the game left the tree before its race was done".into());
    }
    let bits =
        |it: Variant| it.try_to().map_err(|_| format!("_race_input returned {it}, and not an int"));
    let refreshed = player.refresh(input.map_or(Ok(0), bits).map(i64::cast_unsigned)?).map(drop);
    player.game().mistake().map_or_else(|| Ok(refreshed?), |it| Err(it.into()))
}

#[godot_api]
impl SkidlineRace {
    #[signal]
    fn status_changed(status: GString);
    #[signal]
    fn effect_predicted(id: i64, frame: i32);
    #[signal]
    fn effect_confirmed(id: i64, frame: i32);
    #[signal]
    fn effect_cancelled(id: i64, frame: i32);
    #[signal]
    fn corrected(was: VarDictionary, now: VarDictionary);
    #[signal]
    fn settled(frame: i32, state: VarDictionary);
    #[signal]
    fn link_changed(seat: u8, is_up: bool);
    #[signal]
    fn inputs_dropped(frame: i32, seats: VarArray);
    #[signal]
    fn seat_ruled(seat: u8, ruling: VarDictionary);
    #[signal]
    fn state_loaded(frame: i32, why: GString);
    #[signal]
    fn diverged(frame: i32);
    #[signal]
    fn blocked(reason: GString);
    #[signal]
    fn ended(how: GString, reason: GString);
    #[signal]
    fn failed(reason: GString);
    #[signal]
    fn done();

    #[func]
    fn seat(&self) -> u8 {
        self.ask(|it| it.seat().into())
    }

    #[func]
    fn status(&self) -> GString {
        self.player.as_ref().map_or("abandoned".into(), |it| word(it.view().status))
    }

    #[func]
    fn frame(&self) -> i32 {
        self.player.as_ref().map_or(-1, |it| it.view().frame.0)
    }

    #[func]
    fn state(&self) -> VarDictionary {
        self.ask(|it| it.view().state.copy())
    }

    #[func]
    fn previous(&self) -> VarDictionary {
        self.ask(|it| it.view().previous.copy())
    }

    #[func]
    fn fraction(&self) -> f32 {
        self.ask(|it| it.view().fraction)
    }

    #[func]
    fn is_done(&self) -> bool {
        self.is_done
    }

    #[func]
    fn read_controls(&mut self, input: i64) {
        self.player.iter_mut().for_each(|it| it.read_controls(input.cast_unsigned()));
    }

    #[func]
    fn result(&mut self) -> Variant {
        let Some(player) = &self.player else { return Variant::nil() };
        let proved =
            player.ending().and_then(Ending::result).map(|it| statement(it, player.roster()));
        or_null(proved.and_then(|it| noted(&mut self.last_error, it)))
    }

    /// The texts to hand to whoever counts results. A league's member does that by itself.
    #[func]
    fn papers(&self) -> VarDictionary {
        self.ask(|it| {
            record! {
                "result": or_null(it.ending().and_then(Ending::result).map(|it| it.to_json())),
                "abandonment": or_null(it.abandonment().map(|it| it.to_json())),
                "proof": or_null(it.late_proof().map(|it| it.to_json())),
            }
        })
    }

    #[func]
    fn unsaved(&self) -> VarArray {
        self.ask(|it| list(it.unsaved().iter().map(text)))
    }

    #[func]
    fn summary(&self) -> Variant {
        self.ask(|it| plain(&it.summary()))
    }

    #[func]
    fn links(&self) -> VarArray {
        self.ask(|it| links(&it.stats(), it.roster()))
    }

    #[func]
    fn holdup(&self) -> Variant {
        or_null(self.ask(Player::holdup).map(|it| {
            record! { "missing": seats(it.missing), "seconds_left": it.time_left.as_secs_f64() }
        }))
    }

    #[func]
    fn finish_unranked(&mut self) -> bool {
        let player = self.player.as_mut().ok_or("the race was abandoned".into());
        noted(&mut self.last_error, player.and_then(|it| Ok(it.finish_unranked()?))).is_some()
    }

    #[func]
    fn feed(&mut self, at: GString, hold_back_seconds: f64) -> GString {
        let link = self.open_feed(&at.to_string(), hold_back_seconds);
        noted(&mut self.last_error, link).unwrap_or_default()
    }

    #[func]
    fn link(&self) -> GString {
        self.on_air.as_ref().and_then(OnAir::link).map(text).unwrap_or_default()
    }

    #[func]
    fn leave(&mut self) {
        self.player.iter_mut().for_each(Player::leave);
    }

    #[func]
    pub fn abandon(&mut self) {
        self.is_done = true;
        self.player.take().into_iter().for_each(Player::abandon);
    }
}
