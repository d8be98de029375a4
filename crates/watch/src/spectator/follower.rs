//! The follower: checks each item of a feed, and makes a race of those that hold.
//!
//! Signatures show most lies at once. The rest take a racer's key, or leave something out, and show
//! when the state here is not the one that a quorum has certified.

mod cells;
mod pieces;
mod screening;

use skidline_protocol::wire::{
    CheckpointCertificate, Conditions, Entry, History, Log, Roll, Ruling, SigningContext,
    statement_text,
};
use skidline_sync::{Frame, Game, Hash, RaceResult, Roster, Statement, Time};

use crate::tape::Tape;
use crate::wire::{Ask, Item, Pass, prefix};
use pieces::Pieces;
use screening::Screening;

/// Makes the game whose [`Game::rules`] these are, if it knows them.
pub type MakeGame<G> = Box<dyn FnMut(&str) -> Option<G> + Send>;

/// What a feed has sent that no honest one would.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
#[non_exhaustive]
pub enum Lie {
    #[error("bytes that make no sense")]
    Malformed,
    #[error("the roster of another race")]
    Roster,
    #[error("a ruling that no quorum signed")]
    Ruling,
    #[error("rules that the race did not start with")]
    Conditions,
    #[error("inputs that their seat did not sign")]
    Inputs,
    #[error("a certificate that no quorum signed")]
    Certificate,
    #[error("a snapshot that is not the certified one")]
    Snapshot,
    #[error("a result that does not verify")]
    Result,
}

/// Why a visit has to end.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Lie(Lie),
    /// The state that had come to this frame is given up. The feed may have been misled itself.
    Strayed(Frame),
    OtherGame,
}

impl From<Lie> for Fault {
    fn from(lie: Lie) -> Fault {
        Fault::Lie(lie)
    }
}

/// The log, and what its signatures are bound to.
struct Rulings {
    log: Log,
    context: SigningContext,
}

pub struct Follower<G: Game> {
    race: Hash,
    make_game: MakeGame<G>,
    rulings: Option<Rulings>,
    game: Option<(Conditions, G)>,
    screening: Option<Screening<G>>,
    /// A screening that has strayed stays on the screen until there is another.
    has_strayed: bool,
    /// In this visit: the frame that it asked with, whether a state has been offered, and the snapshot that is on its way.
    asked_after: Option<Frame>,
    was_offered: bool,
    pieces: Option<Pieces>,
    /// How many of the log's decisions the game has been told of.
    announced: usize,
    result: Option<(RaceResult, Statement)>,
}

/// A piece of a snapshot earns a feed as much time as this many frames. That asks 5 kB a second of it.
const PIECE_IN_FRAMES: u32 = 6;

impl Rulings {
    fn new(roster: &Roster) -> Rulings {
        Rulings { log: Log::new(roster), context: SigningContext::new(roster.clone()) }
    }
}

/// A roster without its terms of entry. The race's hash does not cover those, so a feed could put anything there.
fn hashed_part(json: &str) -> Option<Roster> {
    let mut fields: serde_json::Map<_, _> = serde_json::from_str(json).ok()?;
    fields.retain(|name, _| ["race", "keys", "first_lives", "alone"].contains(&name.as_str()));
    serde_json::from_value(fields.into()).ok()
}

impl<G: Game> Follower<G> {
    pub fn new(race: Hash, make_game: MakeGame<G>) -> Self {
        Follower {
            race,
            make_game,
            rulings: None,
            game: None,
            screening: None,
            has_strayed: false,
            asked_after: None,
            was_offered: false,
            pieces: None,
            announced: 0,
            result: None,
        }
    }

    pub fn roster(&self) -> Option<&Roster> {
        Some(self.rulings.as_ref()?.context.roster())
    }

    pub fn game_mut(&mut self) -> Option<&mut G> {
        self.game.as_mut().map(|(_, game)| game)
    }

    pub fn shown(&self) -> Option<(Frame, [&G::State; 2])> {
        self.screening.as_ref().map(Screening::shown)
    }

    pub fn result(&self) -> Option<&RaceResult> {
        self.result.as_ref().map(|(result, _)| result)
    }

    pub fn has_confirmed(&self) -> bool {
        self.sound().is_some_and(Screening::has_confirmed)
    }

    /// How many frames are decided, and have yet to be shown.
    pub fn ahead(&self) -> u32 {
        self.sound().map_or(0, Screening::ahead)
    }

    /// Whether the race is still going on, as far as it knows.
    pub fn is_live(&self) -> bool {
        self.rulings.as_ref().is_none_or(|it| it.log.outcome().is_none())
    }

    /// Whether it needs nothing more of any feed.
    pub fn has_all(&self) -> bool {
        let statement = self.result.as_ref().map(|(_, statement)| statement);
        self.sound().zip(statement).is_some_and(|(screening, it)| screening.reaches(it))
    }

    /// Begins with another feed, and says what to ask of it.
    pub fn handle_visit(&mut self, feeds: bool) -> Ask {
        let (race, after) = (prefix(&self.race.0), self.sound().map(Screening::has_up_to));
        (self.asked_after, self.was_offered, self.pieces) = (after, false, None);
        Ask { pass: Pass::default(), race, after, feeds, have: 0, gaps: Vec::new() }
    }

    /// Takes the feed's next item, and tapes it if it is news. Says how many frames that has gained.
    pub fn handle_item(&mut self, item: Item, tape: &mut Tape, now: Time) -> Result<u32, Fault> {
        let mut gained = 0;
        match item {
            Item::Roster(json) => self.take_roster(&json)?,
            Item::Ruling(entry) => self.take_ruling(entry, tape, now)?,
            Item::Conditions(conditions) => self.take_conditions(conditions, tape, now)?,
            Item::Join(certificate) => self.take_offer(certificate, tape)?,
            Item::Piece(piece) => {
                self.take_piece(piece, tape, now)?;
                gained = PIECE_IN_FRAMES;
            }
            Item::Claim(claim) => self
                .screen(tape, |it, rulings, _, tape| it.handle_claim(claim, rulings, tape, now))?,
            Item::Certificate(certificate) => self.screen(tape, |it, rulings, _, tape| {
                it.handle_certificate(certificate, rulings, tape, now)
            })?,
            Item::Result(json) => self.take_result(&json, tape)?,
        }
        let statement = self.result.as_ref().map(|(_, statement)| statement);
        let screening = self.screening.as_mut().filter(|_| !self.has_strayed);
        let decided = screening.zip(self.rulings.as_ref());
        Ok(gained + decided.map_or(0, |(it, rulings)| it.decide(&rulings.log, statement)))
    }

    /// Shows so many frames more. Says whether the race has come to its end, and the result is here.
    pub fn play(&mut self, frames: u32, tape: &mut Tape, now: Time) -> Result<bool, Fault> {
        if self.sound().is_none() {
            return Ok(false);
        }
        let statement = self.result.as_ref().map(|(_, statement)| statement.clone());
        let mut announced = self.announced;
        let is_over = self.screen(tape, |screening, rulings, game, tape| {
            screening.compare(game, tape, now)?;
            (0..frames).try_for_each(|_| screening.step(game, tape, now))?;
            screening.decide(&rulings.log, statement.as_ref());
            let is_over =
                statement.map_or(Ok(false), |it| screening.end(game, &rulings.log, &it))?;
            screening.announce(game, &rulings.log, &mut announced, is_over);
            Ok(is_over)
        });
        self.announced = announced;
        is_over
    }

    fn sound(&self) -> Option<&Screening<G>> {
        self.screening.as_ref().filter(|_| !self.has_strayed)
    }

    /// Has the screening do something, and gives it up if it has strayed.
    fn screen<T>(
        &mut self,
        tape: &mut Tape,
        act: impl FnOnce(&mut Screening<G>, &Rulings, &mut G, &mut Tape) -> Result<T, Fault>,
    ) -> Result<T, Fault> {
        let screening = self.screening.as_mut().filter(|_| !self.has_strayed);
        let (Some(screening), Some(rulings), Some((_, game))) =
            (screening, &self.rulings, &mut self.game)
        else {
            return Err(Lie::Malformed.into());
        };
        act(screening, rulings, game, tape).inspect_err(|fault| {
            if matches!(fault, Fault::Strayed(_)) {
                self.has_strayed = true;
                tape.splice(None);
            }
        })
    }

    fn take_roster(&mut self, json: &str) -> Result<(), Lie> {
        let rulings = hashed_part(json).map(|roster| Rulings::new(&roster));
        let rulings = rulings.filter(|it| it.context.race() == self.race).ok_or(Lie::Roster)?;
        self.rulings.get_or_insert(rulings);
        Ok(())
    }

    fn take_ruling(&mut self, entry: Entry, tape: &mut Tape, now: Time) -> Result<(), Fault> {
        let rulings = self.rulings.as_mut().ok_or(Lie::Malformed)?;
        let (height, ruling) = (entry.body.height, entry.body.ballot.value());
        if height < rulings.log.height() {
            return if rulings.log.ruling(height) == ruling {
                Ok(())
            } else {
                self.fork(entry, tape)
            };
        } else if !rulings.log.is_next(&entry, &rulings.context) {
            return Err(Lie::Ruling.into());
        }
        let undoes_after = ruling.and_then(Ruling::undoes_after);
        rulings.log.push(entry, &mut rulings.context);
        tape.handle_log(rulings.log.entries(), now);
        match undoes_after.filter(|_| self.sound().is_some()) {
            Some(after) => self.screen(tape, |screening, _, _, _| screening.handle_strike(after)),
            None => Ok(()),
        }
    }

    /// Takes another ruling than it has at that height. If that is proved too, an earlier feed has led it
    /// into a run of the race that was given up, and it begins again.
    fn fork(&mut self, entry: Entry, tape: &mut Tape) -> Result<(), Fault> {
        let own = self.rulings.as_ref().ok_or(Lie::Malformed)?;
        let mut other = Rulings::new(own.context.roster());
        for earlier in &own.log.entries()[..entry.body.height as usize] {
            other.log.push(earlier.clone(), &mut other.context);
        }
        if !other.log.is_next(&entry, &other.context) {
            return Err(Lie::Ruling.into());
        }
        other.log.push(entry, &mut other.context);
        let frame = self.screening.take().map_or(Frame::START, |it| it.shown().0);
        (self.rulings, self.game, self.announced, self.result) = (Some(other), None, 0, None);
        tape.splice(None);
        Err(Fault::Strayed(frame))
    }

    fn take_conditions(
        &mut self,
        conditions: Conditions,
        tape: &mut Tape,
        now: Time,
    ) -> Result<(), Fault> {
        let rulings = self.rulings.as_ref().filter(|it| conditions.began(&it.log));
        let Rulings { log, context } = rulings.ok_or(Lie::Conditions)?;
        if self.game.is_none() {
            let (game, _) = conditions.game(&mut self.make_game).ok_or(Fault::OtherGame)?;
            tape.handle_race(context.roster(), &conditions);
            tape.handle_log(log.entries(), now);
            self.game = Some((conditions, game));
        }
        Ok(())
    }

    fn take_offer(
        &mut self,
        certificate: Option<CheckpointCertificate>,
        tape: &mut Tape,
    ) -> Result<(), Lie> {
        let frame = certificate.as_ref().map(|certificate| certificate.body.frame);
        // This feed's rulings may have decided more since, which it can't know.
        let leads_back = self.asked_after.is_some() && self.asked_after >= frame;
        let is_first = !std::mem::replace(&mut self.was_offered, true);
        let race =
            self.rulings.as_ref().zip(self.game.as_mut()).filter(|_| is_first && !leads_back);
        let (Rulings { log, context }, (conditions, game)) = race.ok_or(Lie::Malformed)?;
        match certificate {
            Some(it) if it.verify(log, context) => self.pieces = Some(Pieces::new(it)),
            Some(_) => return Err(Lie::Certificate),
            None => {
                let roll = Roll::new(context.roster().seats(), log.lineup().starters());
                let history = History::new(conditions.roll_rules(), roll);
                let screening = Screening::new(game.start(), history, context.roster(), tape);
                (self.screening, self.has_strayed) = (Some(screening), false);
            }
        }
        Ok(())
    }

    fn take_piece(&mut self, piece: Vec<u8>, tape: &mut Tape, now: Time) -> Result<(), Fault> {
        self.pieces.as_mut().ok_or(Lie::Malformed)?.handle_piece(piece)?;
        let Some(pieces) = self.pieces.take_if(|it| it.is_whole()) else { return Ok(()) };
        let race = self.rulings.as_ref().zip(self.game.as_mut());
        let (rulings, (conditions, game)) = race.ok_or(Lie::Malformed)?;
        let (roster, rules) = (rulings.context.roster(), conditions.roll_rules());
        let loaded = Screening::load(game, pieces.finish(), (roster, rules), tape, now);
        // A quorum signed it, so only a game that differs from theirs can't read it.
        (self.screening, self.has_strayed) = (Some(loaded.ok_or(Fault::OtherGame)?), false);
        Ok(())
    }

    fn take_result(&mut self, json: &str, tape: &mut Tape) -> Result<(), Lie> {
        let Rulings { log, context } = self.rulings.as_ref().ok_or(Lie::Malformed)?;
        let bare = RaceResult::from_json(json).or(Err(Lie::Result))?;
        let result = RaceResult { log: log.entries().to_vec(), ..bare };
        if statement_text(log, context.roster()).as_ref() != Some(&result.statement) {
            return Err(Lie::Result);
        }
        let statement = result.verify(context.roster()).or(Err(Lie::Result))?;
        tape.handle_result(&result);
        self.result = Some((result, statement));
        Ok(())
    }
}

#[cfg(test)]
mod tests;
