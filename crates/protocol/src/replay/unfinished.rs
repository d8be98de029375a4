//! Running a race again with no result, from the files of a player whose race ended without one.

use super::check::{changes, conditions};
use super::merged::MergedCells;
use super::{InvalidReplay, Replay};
use crate::base::game::saved;
use crate::protocol::log::{Entry, Log};
use crate::protocol::run::Claim;
use crate::protocol::version::{OtherProtocol, Reader};
use crate::{
    Change, Frame, Game, Hash, Input, InvalidResult, PROTOCOL_VERSION, PerSeat, Roster, Seat, Why,
};

/// The rulings of a race so far, each with its quorum's signatures. They say which process signs for each seat.
#[derive(Clone, Debug, Default, serde::Serialize, serde::Deserialize)]
pub struct Rulings {
    log: Vec<Entry>,
}

/// How far signed inputs take a race. No result confirms it, and a later ruling may have undone its last frames.
#[derive(Debug)]
pub struct Unfinished {
    /// The last frame that they decide, or the last before a gap.
    pub last: Frame,
    /// The hash of the state at that frame.
    pub hash: Hash,
    /// As [`Replayed::changes`](crate::Replayed::changes).
    pub changes: Vec<(Frame, Seat, Change, Why)>,
}

impl Rulings {
    #[doc(hidden)]
    pub fn of(log: &Log) -> Rulings {
        Rulings { log: log.entries().into() }
    }

    /// How many there are.
    pub fn height(&self) -> usize {
        self.log.len()
    }

    /// Verifies them and the inputs in `files`, and runs the race as [`Replayed::check`](crate::Replayed::check) does.
    ///
    /// The first file is that of the player who saved these rulings. The others go no further than it, or than the last
    /// frame that these name, since what came later may need a later ruling.
    pub fn run<G: Game>(
        &self,
        roster: &Roster,
        files: &[Replay],
        make_game: impl FnOnce(&str) -> Option<G>,
    ) -> Result<Unfinished, InvalidReplay> {
        Ok(self.run_with(roster, files, make_game, |_, _, _| ())?.1)
    }

    /// The same, showing `each` the starting state and the state after every frame. It gives the game back.
    pub fn run_with<G: Game>(
        &self,
        roster: &Roster,
        files: &[Replay],
        make_game: impl FnOnce(&str) -> Option<G>,
        mut each: impl FnMut(&G, Frame, &G::State),
    ) -> Result<(G, Unfinished), InvalidReplay> {
        // They name no version, but their signatures are good only in that of their replay.
        let header = files.iter().find_map(|it| it.live.headers.first());
        let protocol = header.map(|it| it.conditions.protocol).or(roster.protocol());
        let is_live = |&it: &u32| Reader::of(Some(it)) == Ok(Reader::Live(it));
        let protocol = protocol.filter(is_live).unwrap_or(PROTOCOL_VERSION);
        OtherProtocol::check(protocol, roster).map_err(InvalidResult::from)?;
        let (log, context) =
            Log::follow(protocol, &self.log, roster).map_err(InvalidResult::UnprovedRuling)?;
        let conditions = conditions(files, &log)?;
        // Another process may have gone on with the replay, past an admission that these lack. Nothing here can check its inputs.
        let is_admitted = |it: &Claim| log.lineup().term(it.seat(), it.term()).is_some();
        let mut seen = PerSeat::from_fn(|_| log.lineup().floor());
        for claim in
            files.iter().take(1).flat_map(|it| &it.live.claims).filter(|it| is_admitted(it))
        {
            seen[claim.seat()] = seen[claim.seat()].max(Some(claim.last()));
        }
        let mut files = files.to_vec();
        for file in &mut files {
            file.live.claims.retain(|it| is_admitted(it) && Some(it.last()) <= seen[it.seat()]);
        }
        let merged = MergedCells::merge(&files, log.lineup(), &context)?;
        let play = |last| merged.play(roster.seats(), conditions.roll_rules(), last);
        let played = match play(None) {
            Err(InvalidReplay::Missing { frame, .. }) => play(Some(frame - 1)),
            played => played,
        }?;
        let (mut game, mut state) = conditions.game(make_game).ok_or(InvalidReplay::OtherGame)?;
        let mut last = Frame::START;
        each(&game, last, &state);
        for inputs in played.inputs {
            if game.ranking(&state).is_some() {
                break;
            }
            let inputs = roster.seats().iter().map(|seat| inputs[seat].map(G::Input::from_bits));
            last = last + 1;
            game.step(&mut state, last, &Vec::from_iter(inputs));
            each(&game, last, &state);
        }
        let hash = Hash::of(&saved(&game, &state));
        Ok((game, Unfinished { last, hash, changes: changes(&log) }))
    }
}
