//! A party, as a node whose news comes as signals.

use std::cell::RefCell;
use std::rc::Rc;

use godot::prelude::*;
use rustls_pki_types::CertificateDer;
use rustls_pki_types::pem::PemObject;
use skidline_net::{DataFolder, Launch, Player, Threads, read_or_create_key};
use skidline_party::{
    Contact, Contender, Error, Event, Invitation, Options, OverUdp, OverWebRtc, Party, Start, To,
};
use skidline_sync::{Config, Ending, PublicKey, SecretKey};
use skidline_webrtc::{Endpoint, Meeting, random};

use crate::convert::{bytes, list, optional, or_null, path, record, seed, text, word};
use crate::race::SkidlineRace;
use crate::script::Script;
use crate::{Failure, Signal, noted, run_first, settings};

/// Up to twelve players who stay together from race to race. Set its properties, add it to the tree, and `host` or `join`.
#[derive(GodotClass)]
#[class(init, base = Node)]
pub struct SkidlineParty {
    base: Base<Node>,
    #[export]
    #[init(val = "user://skidline/party".into())]
    data_folder: GString,
    #[export]
    player_name: GString,
    #[export]
    build: GString,
    #[export]
    introducer: GString,
    #[export]
    certificate: GString,
    /// It is off since a relay adds to the round trip and costs its owner. Turn it on among strangers. See `journal/ice.md`.
    #[export]
    hide_address: bool,
    #[export]
    listen: GString,
    #[export]
    reached_at: GString,
    #[export]
    #[init(val = Options::default().capacity)]
    capacity: u8,
    #[export]
    #[init(val = Options::default().cup_races)]
    cup_races: u8,
    #[export]
    config: VarDictionary,
    /// It is off since a race then has 0.8 frames more lag. Turn it on for a game that is tuned to one delay. See `journal/switches.md`.
    #[export]
    keeps_input_delay: bool,
    /// It is off since a minute takes about 1 MB, and every settled state is hashed. Turn it on in play tests. See `journal/own-races.md`.
    #[export]
    trace: bool,
    #[var]
    last_error: GString,
    membership: Option<Membership>,
}

struct Membership {
    /// Its race scores it.
    party: Rc<RefCell<Party>>,
    key: SecretKey,
    is_hidden: bool,
    /// Whether the present cup has been told to be over.
    has_told_cup: bool,
}

#[godot_api]
impl INode for SkidlineParty {
    fn ready(&mut self) {
        run_first(&mut self.base_mut());
    }

    fn process(&mut self, _delta: f64) {
        while let Some((name, args)) = self.poll() {
            self.base_mut().emit_signal(name, &args);
        }
    }
}

impl SkidlineParty {
    fn enter(&mut self, invited: Option<&str>) -> Result<(), Failure> {
        if self.membership.is_some() {
            return Err("this node is in a party: leave that first".into());
        }
        let invited = invited.map(str::parse::<Invitation>).transpose()?;
        let options = Options {
            name: self.player_name.to_string(),
            build: self.build.to_string(),
            config: settings::config(Config::default(), &self.config)?,
            fits_input_delay: !self.keeps_input_delay,
            capacity: self.capacity,
            cup_races: self.cup_races,
            ..Options::default()
        };
        let key = self.read_key()?;
        let launch = Launch::begin(key.clone(), b"party")?;
        let party = match (invited, self.introducer.is_empty()) {
            (None, true) => Party::host(launch.clone(), options, self.udp(&launch)?),
            (Some(it), true) => Party::join(launch.clone(), &it, options, self.udp(&launch)?),
            (Some(it), false) => Party::join(launch, &it, options, self.ice(&key, &it)?),
            (None, false) => {
                let it = Invitation::open(
                    random().0,
                    Contact { key: key.public(), address: Vec::new() },
                );
                let ice = self.ice(&key, &it)?;
                Party::found(launch, it, options, ice)
            }
        };
        let (party, is_hidden) = (Rc::new(RefCell::new(party?)), self.hide_address);
        self.membership = Some(Membership { party, key, is_hidden, has_told_cup: false });
        Ok(())
    }

    fn read_key(&self) -> Result<SecretKey, Failure> {
        let folder = path(&self.data_folder);
        std::fs::create_dir_all(&folder).map_err(|it| format!("{}: {it}", folder.display()))?;
        Ok(read_or_create_key(&folder.join("key"))?)
    }

    fn udp(&self, launch: &Launch) -> Result<OverUdp, Failure> {
        if self.hide_address {
            return Err("hide_address needs an introducer".into());
        }
        let listen = self.listen.to_string().parse();
        let listen = listen.map_err(|_| "give an introducer, or an IP:PORT to listen on")?;
        let udp = launch.bind(listen).and_then(OverUdp::new);
        let udp = udp.map_err(|it| format!("can't listen on {listen}: {it}"))?;
        let Some(reached_at) = optional(&self.reached_at) else { return Ok(udp) };
        Ok(udp.reached_at(reached_at.parse().map_err(|_| "reached_at is not IP:PORT")?))
    }

    /// The members meet in a room that has the party's name.
    fn ice(&self, key: &SecretKey, invitation: &Invitation) -> Result<OverWebRtc, Failure> {
        if !["http://", "https://"].iter().any(|it| self.introducer.begins_with(*it)) {
            return Err("introducer is not like https://races.example".into());
        }
        let root =
            optional(&self.certificate).map(|it| CertificateDer::from_pem_slice(it.as_bytes()));
        let root = root.transpose().map_err(|_| "certificate is not PEM text")?;
        let meeting = Meeting {
            hide_address: self.hide_address,
            certificate: root.map(|it| it.to_vec()),
            ..Meeting::new(self.introducer.to_string(), invitation.name())
        };
        Ok(OverWebRtc::new(&Endpoint::open(key.clone(), &meeting)?))
    }

    fn poll(&mut self) -> Option<Signal> {
        let Membership { party, key, has_told_cup, .. } = self.membership.as_mut()?;
        if party.borrow().is_replaced() {
            self.membership = None;
            return Some(("replaced", Vec::new()));
        }
        let event = party.borrow_mut().poll();
        if event.is_some() {
            let cup = party.borrow().cup();
            *has_told_cup &= cup.raced == cup.races && event != Some(Event::Go);
        }
        Some(match event {
            Some(Event::Joined(place)) => ("joined", vec![place.to_variant()]),
            Some(Event::Left(place)) => ("left", vec![place.to_variant()]),
            Some(Event::Host(place)) => ("host_changed", vec![place.to_variant()]),
            Some(Event::Message { from, bytes: said }) => {
                ("message", vec![from.to_variant(), bytes(&said).to_variant()])
            }
            Some(Event::Load(it)) => ("load_race", vec![start(&it, &key.public()).to_variant()]),
            Some(Event::Go) => ("go", Vec::new()),
            Some(Event::CalledOff { waited_for }) => {
                ("called_off", vec![list(waited_for.iter().map(text)).to_variant()])
            }
            Some(_) => ("changed", Vec::new()),
            None => {
                // A newcomer who lacks a result takes the cup back to not being over, for a moment.
                let is_new = party.borrow().is_cup_over() && !std::mem::replace(has_told_cup, true);
                is_new.then(|| ("cup_over", vec![self.cup().to_variant()]))?
            }
        })
    }

    fn ask<T: Default>(&self, ask: impl FnOnce(&Party) -> T) -> T {
        self.membership.as_ref().map(|it| ask(&it.party.borrow())).unwrap_or_default()
    }

    fn act(&mut self, act: impl FnOnce(&mut Party) -> Result<(), Failure>) -> bool {
        let membership = self.membership.as_ref().ok_or("this node is in no party".into());
        let outcome = membership.and_then(|it| act(&mut it.party.borrow_mut()));
        noted(&mut self.last_error, outcome).is_some()
    }

    fn tell(&mut self, tell: impl FnOnce(&mut Party)) -> bool {
        self.act(|party| {
            tell(party);
            Ok(())
        })
    }

    fn start_race(&mut self, game: Gd<Object>) -> Result<Gd<SkidlineRace>, Failure> {
        let Membership { party, key, is_hidden, .. } =
            self.membership.as_ref().ok_or(Error::NoRace)?;
        let name = party.borrow().last_start().ok_or(Error::NoRace)?.roster().race().to_owned();
        let folder = path(&self.data_folder);
        let data = DataFolder::new(folder.join("races").join(name)).with_line_records_in(&folder);
        let data = if self.trace { data.with_trace() } else { data };
        let script = Script::new(game, &self.build)?.into_racer()?;
        let player = party.borrow_mut().race(script, data, Threads::Two)?;
        let mut unscored = Some(Rc::downgrade(party));
        let score = move |player: &Player<Script>| {
            if let Some(result) = player.ending().and_then(Ending::result)
                && let Some(party) = unscored.take().and_then(|it| it.upgrade())
                && let Err(error) = party.borrow_mut().score(result)
            {
                godot_error!("Skidline: the race is not in the cup: {error}");
            }
        };
        Ok(SkidlineRace::new(player, (!is_hidden).then(|| key.clone()), Box::new(score)))
    }
}

fn start(start: &Start, me: &PublicKey) -> VarDictionary {
    let call = start.call();
    let seats = call.seats.iter().map(|it| {
        record! { "key": text(it.key), "name": it.name, "place": it.place, "choice": bytes(&it.choice) }
    });
    record! {
        "number": call.number,
        "seed": seed(start.seed()),
        "seats": list(seats),
        "seat": or_null(start.roster().seat_of(me).map(u8::from)),
        "settings": bytes(&call.settings),
    }
}

#[godot_api]
impl SkidlineParty {
    #[signal]
    fn joined(place: u8);
    #[signal]
    fn left(place: u8);
    #[signal]
    fn host_changed(place: u8);
    #[signal]
    fn changed();
    #[signal]
    fn message(from: u8, bytes: PackedByteArray);
    #[signal]
    fn load_race(start: VarDictionary);
    #[signal]
    fn go();
    #[signal]
    fn called_off(waited_for: VarArray);
    #[signal]
    fn cup_over(cup: VarDictionary);
    #[signal]
    fn replaced();

    #[func]
    fn host(&mut self) -> bool {
        let entered = self.enter(None);
        noted(&mut self.last_error, entered).is_some()
    }

    #[func]
    fn join(&mut self, invitation: GString) -> bool {
        let entered = self.enter(Some(invitation.to_string().trim()));
        noted(&mut self.last_error, entered).is_some()
    }

    #[func]
    fn leave(&mut self) {
        self.membership = None;
    }

    #[func]
    fn key(&self) -> GString {
        self.membership.as_ref().map(|it| text(it.key.public())).unwrap_or_default()
    }

    #[func]
    fn invitation(&self) -> GString {
        self.ask(|it| text(it.invitation()))
    }

    #[func]
    fn way_back(&self) -> GString {
        self.ask(|it| text(it.way_back()))
    }

    #[func]
    fn phase(&self) -> GString {
        self.ask(|it| word(it.phase()))
    }

    #[func]
    fn place(&self) -> Variant {
        or_null(self.ask(Party::place))
    }

    #[func]
    fn is_host(&self) -> bool {
        self.ask(Party::is_host)
    }

    #[func]
    fn members(&self) -> VarArray {
        list(self.ask(Party::members).into_iter().map(|it| {
            record! {
                "key": text(it.key),
                "name": it.name,
                "place": it.place,
                "choice": bytes(&it.choice),
                "is_host": it.is_host,
                "phase": word(it.phase),
                "round_trip_ms": or_null(it.round_trip.map(|it| it.as_secs_f64() * 1e3)),
            }
        }))
    }

    #[func]
    fn send(&mut self, bytes: PackedByteArray) -> bool {
        self.act(|it| Ok(it.send(To::All, bytes.as_slice())?))
    }

    #[func]
    fn send_to(&mut self, place: u8, bytes: PackedByteArray) -> bool {
        self.act(|it| Ok(it.send(To::One(place), bytes.as_slice())?))
    }

    #[func]
    fn choose(&mut self, choice: PackedByteArray) -> bool {
        self.act(|it| Ok(it.choose(choice.as_slice())?))
    }

    #[func]
    fn settings(&self) -> PackedByteArray {
        bytes(&self.ask(Party::settings))
    }

    #[func]
    fn set_settings(&mut self, settings: PackedByteArray) -> bool {
        self.act(|it| Ok(it.set_settings(settings.as_slice())?))
    }

    #[func]
    fn set_ready(&mut self, is_ready: bool) -> bool {
        self.tell(|it| it.set_ready(is_ready))
    }

    #[func]
    fn can_start_with_all(&self) -> bool {
        self.ask(Party::can_start_with_all)
    }

    #[func]
    fn start(&mut self) -> bool {
        self.act(|it| Ok(it.start()?))
    }

    #[func]
    fn start_without(&mut self, keys: PackedStringArray) -> bool {
        let keys = keys.as_slice().iter().map(|it| it.to_string().parse::<PublicKey>());
        self.act(|it| Ok(it.start_without(&keys.collect::<Result<Vec<_>, _>>()?)?))
    }

    #[func]
    fn loaded(&mut self) -> bool {
        self.tell(Party::loaded)
    }

    #[func]
    fn sit_out(&mut self) -> bool {
        self.tell(Party::sit_out)
    }

    #[func]
    fn race(&mut self, game: Gd<Object>) -> Option<Gd<SkidlineRace>> {
        SkidlineRace::stop_feeds(&self.base());
        let race = self.start_race(game);
        noted(&mut self.last_error, race).inspect(|race| self.base_mut().add_child(race))
    }

    #[func]
    fn cup(&self) -> VarDictionary {
        self.ask(|party| {
            let cup = party.cup();
            let scores = cup.table.iter().map(|it| {
                let places: VarArray = it.places.iter().map(|&it| or_null(it)).collect();
                let (key, guest, bot) = match it.contender {
                    Contender::Player(key) => (Some(text(key)), None, None),
                    Contender::Guest(key, number) => (Some(text(key)), Some(number), None),
                    Contender::Bot(number) => (None, None, Some(number)),
                };
                record! {
                    "key": or_null(key),
                    "guest": or_null(guest),
                    "bot": or_null(bot),
                    "points": it.points,
                    "places": places,
                }
            });
            record! { "raced": cup.raced, "races": cup.races, "scores": list(scores) }
        })
    }
}
