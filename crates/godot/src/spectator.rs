//! Someone with no seat, as a node that refreshes itself.

use godot::prelude::*;
use skidline_net::now;
use skidline_watch::{Carrier, Options, Spectator};

use crate::convert::{or_null, statement, word};
use crate::script::Script;
use crate::{Failure, Signal, noted, run_first};

/// Runs a race from what its racers have signed. Add it to the tree, and `watch` a link.
#[derive(GodotClass)]
#[class(init, base = Node)]
pub struct SkidlineSpectator {
    base: Base<Node>,
    /// With it, no other spectator is told this one's address. It is off since a racer feeds only two, and they the rest. See `journal/watching.md`.
    #[export]
    feeds_nobody: bool,
    #[var]
    last_error: GString,
    spectator: Option<Spectator<Script, Box<dyn Carrier + Send>>>,
    told_status: GString,
    is_done: bool,
}

#[godot_api]
impl INode for SkidlineSpectator {
    fn ready(&mut self) {
        run_first(&mut self.base_mut());
    }

    fn process(&mut self, _delta: f64) {
        for (name, args) in self.refresh() {
            self.base_mut().emit_signal(name, &args);
        }
    }
}

impl SkidlineSpectator {
    fn open(&mut self, link: &str, game: Gd<Object>) -> Result<(), Failure> {
        Script::new(game.clone(), &GString::new())?;
        let id = game.instance_id();
        let make = move |rules: &str| Script::of_rules(Gd::try_from_instance_id(id).ok()?, rules);
        let places = if self.feeds_nobody { 0 } else { Options::default().places };
        let options = Options { places, ..Options::default() };
        self.spectator = Some(Spectator::open(&link.parse()?, Box::new(make), &options)?);
        (self.told_status, self.is_done) = (GString::new(), false);
        Ok(())
    }

    fn refresh(&mut self) -> Vec<Signal> {
        let wants_settled = self.base().has_connections("settled");
        let Some(spectator) = self.spectator.as_mut().filter(|_| !self.is_done) else {
            return Vec::new();
        };
        spectator.game_mut().into_iter().for_each(|game| game.tells_settled = wants_settled);
        spectator.tick(now());
        self.is_done = spectator.is_done(now());
        let mut news =
            spectator.game_mut().map(|it| std::mem::take(&mut it.news)).unwrap_or_default();
        news.retain(|it| ["settled", "seat_ruled"].contains(&it.0));
        if let Some(mistake) = spectator.game_mut().and_then(|it| it.mistake()) {
            noted::<()>(&mut self.last_error, Err(mistake.into()));
            (self.spectator, self.is_done) = (None, true);
            news.push(("failed", vec![self.last_error.to_variant()]));
        } else if self.status() != self.told_status {
            self.told_status = self.status();
            news.push(("status_changed", vec![self.told_status.to_variant()]));
        }
        news.extend(self.is_done.then(|| ("done", Vec::new())));
        news
    }

    fn view(&self) -> Option<skidline_watch::View<'_, crate::script::State>> {
        self.spectator.as_ref()?.view()
    }
}

#[godot_api]
impl SkidlineSpectator {
    #[signal]
    fn status_changed(status: GString);
    #[signal]
    fn settled(frame: i32, state: VarDictionary);
    #[signal]
    fn seat_ruled(seat: u8, ruling: VarDictionary);
    #[signal]
    fn failed(reason: GString);
    #[signal]
    fn done();

    #[func]
    fn watch(&mut self, link: GString, game: Gd<Object>) -> bool {
        let opened = self.open(&link.to_string(), game);
        noted(&mut self.last_error, opened).is_some()
    }

    #[func]
    fn status(&self) -> GString {
        self.spectator.as_ref().map(|it| word(it.status())).unwrap_or_default()
    }

    #[func]
    fn frame(&self) -> i32 {
        self.view().map_or(-1, |it| it.frame.0)
    }

    #[func]
    fn state(&self) -> VarDictionary {
        self.view().map(|it| it.state.copy()).unwrap_or_default()
    }

    #[func]
    fn previous(&self) -> VarDictionary {
        self.view().map(|it| it.previous.copy()).unwrap_or_default()
    }

    #[func]
    fn fraction(&self) -> f32 {
        self.view().map_or(1.0, |it| it.fraction)
    }

    #[func]
    fn result(&mut self) -> Variant {
        let ended = self.spectator.as_ref().and_then(|it| it.result().zip(it.roster()));
        let proved = ended.map(|(result, roster)| statement(result, roster));
        or_null(proved.and_then(|it| noted(&mut self.last_error, it)))
    }
}
