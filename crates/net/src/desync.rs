//! Finding where a game went wrong, from the files that its players have.

mod files;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::path::Path;

use skidline_sync::{Difference, Frame, Game, InvalidReplay};

use crate::FileError;
use files::Files;
pub use files::paths_in;

/// What the race is called as it is run again.
const HERE: &str = "this machine";

/// Where the states in players' folders part from the race as it runs here. Its `Display` is the whole report,
/// with a dozen fields for each finding, or with `{:#}` all of them.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Desync {
    /// The last frame that the signed inputs reach.
    pub played: Frame,
    /// The earliest first. Players who went the same way share one.
    pub findings: Vec<Finding>,
}

/// How some players' states compare.
#[derive(Clone, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Finding {
    /// Their folders. The states that a quorum certified are called `the quorum`.
    pub who: Vec<String>,
    /// `this machine`, or if the inputs don't reach so far another folder. `None` if no other has that frame either.
    pub against: Option<String>,
    /// The last frame known to be alike before any that differs.
    pub alike: Option<Frame>,
    /// The first frame known to differ. The states parted after `alike`, and no later than this.
    pub differs: Option<Frame>,
    /// What differs in that frame.
    pub fields: Vec<Difference>,
}

/// Why [`find_desync`] has no report.
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum DesyncError {
    /// No folder was given.
    #[error("no folder is named")]
    NoFolder,
    /// A folder or a file can't be read, lacks something, or is of another race.
    #[error(transparent)]
    File(#[from] FileError),
    /// The inputs don't verify, or are of another game.
    #[error("the race can't be run again: {0}")]
    Replay(#[from] InvalidReplay),
}

/// The saved states that one machine is known to have come to.
struct Witness {
    name: String,
    states: BTreeMap<Frame, Vec<u8>>,
}

/// Runs a race again from its signed inputs, and names the first frame and the fields in which each player's state differed.
///
/// `folders` are [data folders](crate::DataFolder) of one race, as many as you have. One is enough if its player diverged.
/// `make_game` gets the race's [`Game::rules`]. The fields are those of [`Game::describe`].
///
/// The states in a folder are only its player's word, and [`Game::load`] is given them as they are.
pub fn find_desync<G: Game>(
    folders: &[impl AsRef<Path>],
    make_game: impl FnOnce(&str) -> Option<G>,
) -> Result<Desync, DesyncError> {
    let folders = Vec::from_iter(folders.iter().map(AsRef::as_ref));
    let Files { roster, rulings, replays, mut witnesses } = Files::read(&folders)?;
    let wanted = BTreeSet::from_iter(witnesses.iter().flat_map(|it| it.states.keys().copied()));
    let mut states = BTreeMap::new();
    let (game, race) = rulings.run_with(&roster, &replays, make_game, |game, frame, state| {
        if wanted.contains(&frame) {
            game.save(state, states.entry(frame).or_default());
        }
    })?;
    witnesses.insert(0, Witness { name: HERE.into(), states });

    let mut findings: Vec<Finding> = Vec::new();
    for witness in &witnesses[1..] {
        let others = witnesses.iter().filter(|it| it.name != witness.name);
        let new = witness.examine(&game, others);
        let is_same = |it: &&mut Finding| {
            (&it.against, it.alike, it.differs, &it.fields)
                == (&new.against, new.alike, new.differs, &new.fields)
        };
        match findings.iter_mut().find(is_same) {
            Some(same) => same.who.extend(new.who),
            None => findings.push(new),
        }
    }
    findings.sort_by_key(|it| (it.differs.is_none(), it.differs));
    Ok(Desync { played: race.last, findings })
}

impl Witness {
    /// Compares it with the first of `others` that either differs or goes as far.
    fn examine<'a, G: Game>(&self, game: &G, others: impl Iterator<Item = &'a Witness>) -> Finding {
        let who = vec![self.name.clone()];
        for other in others {
            let (against, mut alike) = (Some(other.name.clone()), None);
            for (&frame, found) in &self.states {
                let Some(expected) = other.states.get(&frame) else { continue };
                let fields = Difference::between(game, expected, found);
                if !fields.is_empty() {
                    return Finding { who, against, alike, differs: Some(frame), fields };
                }
                alike = Some(frame);
            }
            if alike.as_ref() == self.states.keys().next_back() {
                return Finding { who, against, alike, differs: None, fields: Vec::new() };
            }
        }
        Finding { who, against: None, alike: None, differs: None, fields: Vec::new() }
    }
}

impl Desync {
    /// The first frame in which any state is known to differ.
    pub fn first_frame(&self) -> Option<Frame> {
        self.findings.first()?.differs
    }
}

impl fmt::Display for Desync {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "{HERE} ran the signed inputs as far as frame {}", self.played)?;
        if self.findings.is_empty() {
            writeln!(f, "no folder has a state that diverged")?;
        }
        self.findings.iter().try_for_each(|it| it.fmt(f))
    }
}

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}: ", self.who.join(", "))?;
        let Some(other) = &self.against else {
            return writeln!(f, "the inputs don't reach its states; add another player's folder");
        };
        match (self.alike.map(|it| Frame(it.0.saturating_add(1))), self.differs) {
            (_, None) => writeln!(f, "the same as {other}"),
            (None, Some(by)) => writeln!(f, "differs from {other} by frame {by}"),
            (Some(from), Some(by)) if from == by => {
                writeln!(f, "first differs from {other} in frame {by}")
            }
            (Some(from), Some(by)) => {
                writeln!(f, "first differs from {other} in one of frames {from} to {by}; in {by}:")
            }
        }?;
        let shown = if f.alternate() { self.fields.len() } else { self.fields.len().min(12) };
        self.fields[..shown].iter().try_for_each(|it| writeln!(f, "  {it}"))?;
        match self.fields.len() - shown {
            0 => Ok(()),
            more => writeln!(f, "  and {more} more"),
        }
    }
}
