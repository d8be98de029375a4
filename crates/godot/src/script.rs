//! An object with methods called `_race_…`, as a [`Game`].

use std::cell::OnceCell;
use std::rc::Rc;

use godot::global::{bytes_to_var, var_to_bytes};
use godot::prelude::*;
use skidline_sync::{Details, Event, Fields, Frame, Game, Racer, Seat};

use crate::convert::{or_null, record, seats, text, word};
use crate::{Failure, Signal};

/// A dictionary that nothing else holds.
pub struct State(VarDictionary);

impl State {
    /// For the game to keep, or to change.
    pub fn copy(&self) -> VarDictionary {
        self.0.duplicate_deep()
    }
}

impl Clone for State {
    fn clone(&self) -> State {
        State(self.copy())
    }
}

pub struct Script {
    object: Gd<Object>,
    build: String,
    step: StringName,
    ranking: StringName,
    standings: Option<StringName>,
    finished_at: Option<StringName>,
    effects: Option<StringName>,
    /// GDScript has no exceptions: a function that fails returns nothing. So the first wrong answer ends the race for this player.
    mistake: Rc<OnceCell<String>>,
    /// The last frame that the game was told to be final. After a load, frames may be settled again.
    told: Frame,
    /// Whether anything listens for that, since it costs a copy of each state.
    pub tells_settled: bool,
    pub news: Vec<Signal>,
}

impl Script {
    pub fn new(object: Gd<Object>, build: &GString) -> Result<Script, Failure> {
        let find = |name: &str| object.has_method(name).then(|| StringName::from(name));
        let need = |name| find(name).ok_or_else(|| format!("the game has no method {name}"));
        need("_race_start")?;
        Ok(Script {
            build: build.to_string(),
            step: need("_race_step")?,
            ranking: need("_race_ranking")?,
            standings: find("_race_standings"),
            finished_at: find("_race_finished_at"),
            effects: find("_race_effects"),
            tells_settled: false,
            mistake: Rc::default(),
            told: Frame::START,
            news: Vec::new(),
            object,
        })
    }

    /// The game, once its `_race_set_up` has set it up by the `rules` of a race. One with no such method is taken as it is.
    pub fn of_rules(object: Gd<Object>, rules: &str) -> Option<Script> {
        let script = Script::new(object, &GString::new()).ok()?;
        let is_its = script.ask_if_there("_race_set_up", &[rules.to_variant()], "a bool");
        is_its.unwrap_or(true).then_some(script)
    }

    /// For whatever else may make a mistake on the game's behalf.
    pub fn blamer(&self) -> impl Fn(String) + use<> {
        let mistake = self.mistake.clone();
        move |it| _ = mistake.set(it)
    }

    pub fn mistake(&self) -> Option<&str> {
        self.mistake.get().map(String::as_str)
    }

    /// Whether it can still simulate. A node that has left the tree has no physics.
    pub fn is_there(&self) -> bool {
        let as_node = || self.object.clone().try_cast::<Node>().ok();
        self.object.is_instance_valid() && as_node().is_none_or(|it| it.is_inside_tree())
    }

    /// What asks the game for its controls, and borrows nothing.
    pub fn reader(&self) -> Option<impl FnOnce() -> Variant + use<>> {
        let mut object = self.is_there().then(|| self.object.clone())?;
        Some(move || object.try_call("_race_input", &[]).unwrap_or_default())
    }

    /// Finds the mistakes that a game makes at once, before it takes a seat with them.
    pub fn into_racer(mut self) -> Result<Script, Failure> {
        if !self.object.has_method("_race_input") {
            return Err("the game has no method _race_input".into());
        }
        let state = self.start();
        let _only_to_try = (self.rules(), self.buttons(), self.details(&state), self.order(&state));
        self.mistake().map_or(Ok(()), Err)?;
        Ok(self)
    }

    fn call(&self, method: &StringName, args: &[Variant]) -> Variant {
        if self.mistake.get().is_some() {
            return Variant::nil();
        }
        if !self.object.is_instance_valid() {
            self.blame("the game was freed".into());
            return Variant::nil();
        }
        let answer = self.object.clone().try_call(method, args);
        answer
            .map_err(|error| self.blame(format!("{method} can't be called: {error}")))
            .unwrap_or_default()
    }

    fn blame(&self, mistake: String) {
        let _only_the_first = self.mistake.set(mistake);
    }

    fn ask<T: FromGodot>(&self, method: &StringName, args: &[Variant], wanted: &str) -> Option<T> {
        let answer = self.call(method, args);
        answer
            .try_to()
            .map_err(|_| self.blame(format!("{method} returned {answer}, and not {wanted}")))
            .ok()
    }

    fn ask_if_there<T: FromGodot>(
        &self,
        method: &str,
        args: &[Variant],
        wanted: &str,
    ) -> Option<T> {
        let is_there = self.object.is_instance_valid() && self.object.has_method(method);
        is_there.then(|| self.ask(&method.into(), args, wanted))?
    }

    /// A function that fails gives an empty dictionary, if it is declared to return one.
    fn ask_state(&self, method: &StringName, args: &[Variant]) -> State {
        let state = self.ask::<VarDictionary>(method, args, "the state, as an untyped Dictionary");
        if state.as_ref().is_some_and(|it| it.is_empty()) {
            self.blame(format!("{method} returned an empty state"));
        }
        State(state.unwrap_or_default())
    }

    fn numbers<T: TryFrom<i64>>(&self, what: &str, items: &Variant) -> Vec<T> {
        let items = items.try_to::<AnyArray>().ok();
        let number = |it: Variant| T::try_from(it.try_to().ok()?).ok();
        items.and_then(|it| it.iter_shared().map(number).collect()).unwrap_or_else(|| {
            self.blame(format!("{what} is not an Array of ints in their range"));
            Vec::new()
        })
    }

    fn seats(&self, what: &str, items: &Variant) -> Vec<Seat> {
        let seats = self.numbers(what, items).into_iter().map(Seat::new).collect::<Option<_>>();
        seats.unwrap_or_else(|| {
            self.blame(format!("{what} has a seat that no race has"));
            Vec::new()
        })
    }
}

/// Calls `visit` with the name of each value in `value` that is no array or dictionary.
fn walk(name: String, value: &Variant, visit: &mut impl FnMut(String, &Variant)) {
    if let Ok(fields) = value.try_to::<AnyDictionary>() {
        let dot = if name.is_empty() { "" } else { "." };
        fields.iter_shared().for_each(|(key, it)| walk(format!("{name}{dot}{key}"), &it, visit));
    } else if let Ok(items) = value.try_to::<AnyArray>() {
        items
            .iter_shared()
            .enumerate()
            .for_each(|(at, it)| walk(format!("{name}[{at}]"), &it, visit));
    } else {
        visit(name, value);
    }
}

impl Game for Script {
    type State = State;
    type Input = u64;

    fn rules(&self) -> String {
        self.ask_if_there("_race_rules", &[], "a String").unwrap_or_default()
    }

    fn build(&self) -> String {
        self.build.clone()
    }

    fn buttons(&self) -> u64 {
        self.ask_if_there("_race_buttons", &[], "an int").map_or(u64::MAX, i64::cast_unsigned)
    }

    fn start(&mut self) -> State {
        // The game may hold on to what it has returned.
        let state = self.ask_state(&"_race_start".into(), &[]).clone();
        walk(String::new(), &state.0.to_variant(), &mut |name, value| {
            let own =
                [VariantType::OBJECT, VariantType::RID, VariantType::CALLABLE, VariantType::SIGNAL];
            if own.contains(&value.get_type()) {
                self.blame(format!("the state's {name} is {value}, which can't be copied or sent"));
            }
        });
        state
    }

    fn step(&mut self, state: &mut State, frame: Frame, inputs: &[Option<u64>]) {
        let inputs: VarArray = inputs.iter().map(|it| or_null(it.map(u64::cast_signed))).collect();
        let args = [state.0.to_variant(), frame.0.to_variant(), inputs.to_variant()];
        *state = self.ask_state(&self.step, &args);
    }

    fn save(&self, state: &State, out: &mut Vec<u8>) {
        out.extend(var_to_bytes(&state.0.to_variant()).as_slice());
    }

    fn load(&self, bytes: &[u8]) -> Option<State> {
        bytes_to_var(&PackedByteArray::from(bytes)).try_to().ok().map(State)
    }

    fn describe(&self, state: &State, fields: &mut Fields) {
        walk(String::new(), &state.0.to_variant(), &mut |name, value| {
            // Godot prints too few digits to tell two floats apart.
            match value.get_type() {
                VariantType::FLOAT => fields.add(&name, &value.to::<f64>()),
                VariantType::VECTOR2 => fields.add(&name, &value.to::<Vector2>().to_array()),
                VariantType::VECTOR3 => fields.add(&name, &value.to::<Vector3>().to_array()),
                _ => fields.add_text(name, value),
            }
        });
    }

    /// After a mistake it is one that no race can have, so that nothing of a state that may be half stepped is signed.
    fn ranking(&self, state: &State) -> Option<Vec<Seat>> {
        let answer = self.call(&self.ranking, &[state.0.to_variant()]);
        let seats = (!answer.is_nil()).then(|| self.seats("the ranking", &answer));
        if self.mistake().is_some() { Some(Vec::new()) } else { seats.filter(|it| !it.is_empty()) }
    }

    fn standings(&self, state: &State) -> Vec<Seat> {
        let ask = |method| self.seats("the standings", &self.call(method, &[state.0.to_variant()]));
        self.standings.as_ref().map(ask).unwrap_or_default()
    }

    fn finished_at(&self, state: &State, seat: Seat) -> Option<Frame> {
        let args = [state.0.to_variant(), u8::from(seat).to_variant()];
        self.ask(self.finished_at.as_ref()?, &args, "an int").filter(|it| *it >= 0).map(Frame)
    }

    fn details(&self, state: &State) -> Details {
        let given = self.ask_if_there::<VarDictionary>(
            "_race_details",
            &[state.0.to_variant()],
            "a Dictionary",
        );
        let mut details = Details::default();
        for (name, value) in given.unwrap_or_default().iter_shared() {
            match (&*name.to_string(), value.try_to::<PackedByteArray>()) {
                ("tied", _) => details.tied = self.seats("tied", &value).into_iter().collect(),
                ("teams", _) => details.teams = self.numbers("teams", &value),
                ("payload", Ok(payload)) => details.payload = payload.to_vec(),
                _ => self.blame(format!("the details can't have {name}: {value}")),
            }
        }
        // A race's last ranking has been asked for by now, so a mistake here must spoil the details.
        if self.mistake().is_some() {
            details.payload = vec![0; Details::MAX_PAYLOAD + 1];
        }
        details
    }

    fn order(&self, state: &State) -> Vec<Racer> {
        let given =
            self.ask_if_there::<Variant>("_race_order", &[state.0.to_variant()], "an Array");
        let numbers = given.map(|it| self.numbers::<u8>("the order", &it)).unwrap_or_default();
        let order = numbers.into_iter().map(|it| Racer::try_from(it).ok()).collect::<Option<_>>();
        if order.is_none() {
            self.blame("the order has a number that is no seat, guest or bot".into());
        }
        // As for the details.
        order.filter(|_| self.mistake().is_none()).unwrap_or_else(|| vec![Racer::Bot(0); 2])
    }

    fn effects(&self, state: &State, effects: &mut Vec<u64>) {
        if let Some(method) = &self.effects {
            let ids = self.numbers("the effects", &self.call(method, &[state.0.to_variant()]));
            effects.extend(ids.into_iter().map(i64::cast_unsigned));
        }
    }

    fn settled(&mut self, frame: Frame, _: &[Option<u64>], state: &State) {
        if self.tells_settled && frame > self.told {
            self.told = frame;
            self.news.push(("settled", vec![frame.0.to_variant(), state.copy().to_variant()]));
        }
    }

    fn notice(&mut self, event: Event<u64>) {
        let seat = |seat: Seat| u8::from(seat).to_variant();
        self.news.push(match event {
            Event::LinkUp(its) => ("link_changed", vec![seat(its), true.to_variant()]),
            Event::LinkDown(its) => ("link_changed", vec![seat(its), false.to_variant()]),
            Event::Dropped { frame, seats: late } => {
                ("inputs_dropped", vec![frame.0.to_variant(), seats(late).to_variant()])
            }
            Event::Ruled { seat: its, change, frame, why } => {
                let ruling = record! { "change": word(change), "why": word(why), "frame": frame.0 };
                ("seat_ruled", vec![seat(its), ruling.to_variant()])
            }
            Event::Loaded { snapshot, why } => {
                ("state_loaded", vec![snapshot.frame.0.to_variant(), word(why).to_variant()])
            }
            Event::Diverged(divergence) => ("diverged", vec![divergence.frame.0.to_variant()]),
            Event::Blocked(obstacle) => {
                ("blocked", vec![obstacle.map(text).unwrap_or_default().to_variant()])
            }
            _ => return,
        });
    }
}
