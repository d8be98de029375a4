//! A player's part in a league, as a node whose news comes as signals.

use std::cell::RefCell;
use std::rc::Rc;

use godot::prelude::*;
use skidline_net::{JoinError, Player};
use skidline_ranked::{Event, Member, Options, Race};

use crate::convert::{list, optional, path, record, seed, text};
use crate::race::SkidlineRace;
use crate::script::Script;
use crate::{Failure, Signal, noted, run_first, settings};

/// Finds rivals, gets through their routers and hands in the result. Set its properties, add it to the tree, and `open` it.
#[derive(GodotClass)]
#[class(init, base = Node)]
pub struct SkidlineLeague {
    base: Base<Node>,
    #[export]
    url: GString,
    #[export]
    league_key: GString,
    #[export]
    #[init(val = "user://skidline/league".into())]
    data_folder: GString,
    #[export]
    build: GString,
    #[export]
    certificate: GString,
    /// It is off since a relay adds to the round trip and costs its owner. Turn it on for a player who asks. See `journal/ice.md`.
    #[export]
    hide_address: bool,
    #[export]
    config: VarDictionary,
    /// It is off since a minute takes about 1 MB, and every settled state is hashed. Turn it on in play tests. See `journal/own-races.md`.
    #[export]
    trace: bool,
    #[var]
    last_error: GString,
    membership: Option<Membership>,
}

struct Membership {
    /// Its race reports to it.
    member: Rc<RefCell<Member>>,
    /// That of the last call, once it has been started.
    race: Option<Gd<SkidlineRace>>,
}

#[godot_api]
impl INode for SkidlineLeague {
    fn ready(&mut self) {
        run_first(&mut self.base_mut());
    }

    fn process(&mut self, _delta: f64) {
        while let Some(news) = self.poll() {
            for (name, args) in news {
                self.base_mut().emit_signal(name, &args);
            }
        }
    }
}

impl SkidlineLeague {
    fn enter(&mut self) -> Result<(), Failure> {
        if self.membership.is_some() {
            return Err("this node is in a league: close that first".into());
        }
        settings::config(Default::default(), &self.config)?;
        let league_key = optional(&self.league_key).map(|it| it.parse()).transpose();
        let member = Member::open(Options {
            url: self.url.to_string(),
            league_key: league_key.map_err(|_| "league_key is not 64 hex digits")?,
            data: path(&self.data_folder),
            build: self.build.to_string(),
            certificate: optional(&self.certificate).map(Vec::from),
            hide_address: self.hide_address,
            trace: self.trace,
            ..Options::default()
        })?;
        let member = Rc::new(RefCell::new(member));
        self.membership = Some(Membership { member, race: None });
        Ok(())
    }

    fn poll(&mut self) -> Option<Vec<Signal>> {
        let Membership { member, race, .. } = self.membership.as_mut()?;
        let event = member.borrow_mut().poll()?;
        let said = text(&event).to_variant();
        let signal = match &event {
            Event::Called => {
                *race = None;
                member.borrow_mut().race().map(|it| ("called", vec![call(it).to_variant()]))
            }
            Event::CalledOff => {
                race.take()
                    .filter(Gd::is_instance_valid)
                    .into_iter()
                    .for_each(|mut it| it.bind_mut().abandon());
                Some(("called_off", Vec::new()))
            }
            Event::Confirmed { race, .. } if event.is_counted() => {
                Some(("counted", vec![race.to_variant()]))
            }
            Event::Ready => Some(("opened", Vec::new())),
            Event::Waiting => Some(("waiting", Vec::new())),
            Event::QueueLength(players) => Some(("queue_length", vec![players.to_variant()])),
            Event::LeftQueue => Some(("left_queue", Vec::new())),
            Event::Failed(_) => Some(("failed", vec![said.clone()])),
            Event::Closed => {
                self.membership = None;
                Some(("closed", Vec::new()))
            }
            _ => None,
        };
        Some([("news", vec![said])].into_iter().chain(signal).collect())
    }

    fn act(&mut self, act: impl FnOnce(&mut Member) -> Result<(), Failure>) -> bool {
        let membership = self.membership.as_ref().ok_or("this node is in no league".into());
        let outcome = membership.and_then(|it| act(&mut it.member.borrow_mut()));
        noted(&mut self.last_error, outcome).is_some()
    }

    /// None if the crash that a rejoin follows came after the finish.
    fn start_race(&mut self, game: Gd<Object>) -> Result<Option<Gd<SkidlineRace>>, Failure> {
        let unstarted = self.membership.as_mut().filter(|it| it.race.is_none());
        let Membership { member, race } = unstarted.ok_or("there is no race to start")?;
        let script = Script::new(game, &self.build)?.into_racer()?;
        let (reported, mut member) = (Rc::downgrade(member), member.borrow_mut());
        let called = member.race().ok_or("there is no race to start")?;
        let is_hidden = called.is_hidden();
        let player = match called.start(script, settings::config(called.config(), &self.config)?) {
            Err(JoinError::AlreadyOver(_)) => return Ok(None),
            started => started?,
        };
        let follow = move |player: &Player<Script>| {
            reported.upgrade().inspect(|member| member.borrow_mut().follow(player));
        };
        let key = member.key().filter(|_| !is_hidden).cloned();
        Ok(Some(race.insert(SkidlineRace::new(player, key, Box::new(follow))).clone()))
    }
}

fn call(race: &Race) -> VarDictionary {
    let keys = race.roster.seats().iter().filter_map(|seat| race.roster.key(seat));
    let seats = keys
        .zip(&race.call.entrants)
        .map(|(key, it)| record! { "key": text(key), "name": it.name, "choice": it.choice });
    record! {
        "race": race.roster.race(),
        "mode": race.call.board.mode,
        "season": race.call.board.season,
        "seconds": race.call.seconds,
        "seed": seed(race.call.seed()),
        "seats": list(seats),
        "seat": u8::from(race.seat()),
        "is_rejoin": race.called_off_at.is_none(),
    }
}

#[godot_api]
impl SkidlineLeague {
    #[signal]
    fn news(text: GString);
    #[signal]
    fn opened();
    #[signal]
    fn waiting();
    #[signal]
    fn queue_length(players: u32);
    #[signal]
    fn called(call: VarDictionary);
    #[signal]
    fn called_off();
    #[signal]
    fn left_queue();
    #[signal]
    fn counted(race: GString);
    #[signal]
    fn failed(reason: GString);
    #[signal]
    fn closed();

    #[func]
    fn open(&mut self) -> bool {
        let entered = self.enter();
        noted(&mut self.last_error, entered).is_some()
    }

    #[func]
    fn key(&self) -> GString {
        let key = self.membership.as_ref().and_then(|it| Some(it.member.borrow().key()?.public()));
        key.map(text).unwrap_or_default()
    }

    #[func]
    fn queue(&mut self, entry: VarDictionary) -> bool {
        self.act(|it| settings::entry(&entry).map(|entry| it.queue(entry)))
    }

    #[func]
    fn leave_queue(&mut self) -> bool {
        self.act(|it| {
            it.leave_queue();
            Ok(())
        })
    }

    #[func]
    fn race(&mut self, game: Gd<Object>) -> Option<Gd<SkidlineRace>> {
        SkidlineRace::stop_feeds(&self.base());
        let race = self.start_race(game);
        self.last_error = GString::new();
        noted(&mut self.last_error, race)?.inspect(|race| self.base_mut().add_child(race))
    }

    #[func]
    fn close(&mut self) -> bool {
        self.act(|it| {
            it.close();
            Ok(())
        })
    }
}
