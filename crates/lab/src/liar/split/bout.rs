//! One attempt to fork one height: how each side is given a good reason for a ruling of its own.

use std::time::Duration;

use skidline_sync::wire::{
    Cell, CheckpointVote, Halt, Height, JoinRequest, MIN_RUN, MOST_DROPS, Message, Part, Proof,
    Ruling, Strike,
};
use skidline_sync::{Bytes, Frame, Outcome, PerSeat, Seat, Time};

use crate::liar::{Turn, claims, gossip};

/// How long the honest seats are given to hear each other, before they hear the gang.
const SETTLING: Duration = Duration::from_millis(200);
/// A seat that has sent no input for this long has been suspended, and can pass for restarted.
const GONE: Duration = Duration::from_secs(1);

/// The two rulings that the sides are given reasons for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(in crate::liar) enum Wedge {
    /// A new term for the leader's life, or for one that doesn't exist. No game can tell them apart.
    Admit,
    /// A strike of the leader, after one frame or a later one.
    Strike,
    /// A void for the rest, and the finish for the victims.
    End,
}

/// A ruling, and what a side must be shown to want it.
pub(super) type Case = (Ruling, Vec<Part>);

pub(super) struct Bout {
    pub wedge: Wedge,
    pub height: Height,
    /// The liar that signs for the gang.
    pub leader: Seat,
    /// The leader has driven the wedge, as every liar can tell from the votes that follow.
    pub has_split: bool,
    /// It is one of many, so it can afford to miss its moment.
    is_repeated: bool,
    halts: PerSeat<Option<Frame>>,
    ripe_at: Option<Time>,
}

impl Bout {
    pub fn new(wedge: Wedge, is_repeated: bool, turn: &Turn) -> Bout {
        let (forger, (has_split, halts, ripe_at)) = (turn.forger, Default::default());
        let racing = (turn.gang & forger.active()).iter().filter(|_| wedge == Wedge::Strike);
        let leader = racing.chain(turn.gang).next().expect("it is in its own gang");
        Bout { wedge, height: forger.log.height(), leader, has_split, is_repeated, halts, ripe_at }
    }

    pub fn is_open(&self, turn: &Turn) -> bool {
        turn.forger.log.height() == self.height
    }

    pub fn overhear(&mut self, turn: &Turn, message: &Message) {
        match message {
            Message::Halt(halt) if halt.body.turn == turn.forger.log.lineup().turn() => {
                self.halts[halt.seat] = Some(halt.body.after);
            }
            Message::Vote(vote) if self.leader != turn.forger.me => {
                self.has_split |= matches!(
                    (self.wedge, vote.body.ballot.value()),
                    (Wedge::Admit, Some(Ruling::Admit(_)))
                        | (Wedge::Strike, Some(Ruling::Strike { .. }))
                );
            }
            _ => {}
        }
    }

    /// The cases for the rest and for the victims, once, when the moment has come.
    pub fn drive(
        &mut self,
        turn: &Turn,
        finish: Option<(&Ruling, CheckpointVote)>,
    ) -> Option<[Case; 2]> {
        let cases = match self.wedge {
            _ if self.has_split || !self.is_open(turn) => None,
            Wedge::Admit => self.admissions(turn),
            Wedge::Strike => self.strikes(turn),
            Wedge::End => self.ends(turn, finish?),
        };
        cases.inspect(|_| self.has_split = true)
    }

    fn is_ripe(&mut self, now: Time) -> bool {
        let wait = if self.wedge == Wedge::Admit { GONE } else { SETTLING };
        now >= *self.ripe_at.get_or_insert(now + wait)
    }

    /// The request is in the vote, so that is reason enough.
    fn admissions(&mut self, turn: &Turn) -> Option<[Case; 2]> {
        let forger = turn.forger;
        let (genuine, term) = forger.request.zip(forger.log.lineup().next_term(forger.me))?;
        let case =
            |life| (Ruling::Admit(forger.sign(JoinRequest { life, term, ..genuine })), Vec::new());
        // Once all have prevoted the record of its suspension, that round can't be split.
        let is_last_moment = self.is_repeated && forger.drops >= MOST_DROPS - 1;
        (is_last_moment || self.is_ripe(turn.now))
            .then(|| [genuine.life, Bytes::of(&[term])].map(case))
    }

    /// The honest seats have each other's halts, and wait for those of the other liars. The victims
    /// get later ones, with the inputs that make them sure of that frame.
    fn strikes(&mut self, turn: &Turn) -> Option<[Case; 2]> {
        let (forger, halts) = (turn.forger, self.halts);
        let racers = turn.outsiders() & forger.active();
        if !(racers - halts.present()).is_empty() || !self.is_ripe(turn.now) {
            return None;
        }
        let early = racers.iter().filter_map(|seat| halts[seat]).max()?;
        let more = Vec::from_iter(forger.sent.between(early, early + 3 * MIN_RUN));
        let Some(Part::Inputs(newest)) = more.last() else { return None };
        let case = |after, mut parts: Vec<Part>| {
            let halt = Halt::bare(forger.log.lineup().turn(), after);
            parts
                .extend(turn.gang.iter().map(|by| gossip(Message::Halt(forger.sign_as(by, halt)))));
            (Ruling::Strike(Strike::bare(after, self.leader.into())), parts)
        };
        Some([case(early, Vec::new()), case(newest.last().min(early + MIN_RUN), more.clone())])
    }

    /// The honest seats wait for the gang's word on the last frame.
    fn ends(
        &mut self,
        turn: &Turn,
        (finish, vote): (&Ruling, CheckpointVote),
    ) -> Option<[Case; 2]> {
        let forger = turn.forger;
        let claim = |value| {
            let cells = std::iter::repeat_n(Cell { value, ..Cell::default() }, MIN_RUN as usize);
            claims::sign(0, Frame(1_000_000), cells, Bytes::default(), forger)
        };
        self.is_ripe(turn.now).then(|| {
            let void = Ruling::End(Outcome::Void { cheater: forger.me }, vote.checkpoint.tally());
            let proof = gossip(Message::Proof(Proof::Inputs(claim(0), claim(1))));
            let votes = turn.gang.iter().map(|by| Message::Checkpoint(forger.sign_as(by, vote)));
            [(void, vec![proof]), (finish.clone(), votes.map(gossip).collect())]
        })
    }
}
