//! What must always hold, and what must come about in some run so that this is not an empty boast.

use skidline_sync::wire::{FIRST_FRAME, Ruling};
use skidline_sync::{Change, Frame, Seat};

use super::Case;
use super::peer::{AtHand, Peer};
use super::world::World;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Claim {
    /// No two peers can decide different rulings.
    OneRuling,
    /// Peers that know the same rulings have the same rolls. So a peer that a strike undoes notices.
    OneRoll,
    /// A racing peer goes back only for a strike of its own seat.
    OnlyTheStruckGoBack,
    /// No honest game is given a frame otherwise than any was before. That is so on any network against one liar, from four
    /// seats up, and against more unless they and the seats that are out are over half of the members.
    SettledIsFinal,
    /// When a seat's process is replaced, every quorum has another member that has decided the settled frames with its inputs, or holds all cells of those with no drop.
    FramesHaveWitnesses,
    /// An input is dropped only if every honest juror lacked it, but for one on a jury that is more than a quorum.
    HadCounts,
    /// It takes as many jurors' word as a quorum has, or that of all. So a quorum's honest seats are among them.
    ADropTakesAQuorum,
    /// No strike has an input count that one of its honest voters has seen dropped.
    DropsStand,
    /// Verdicts alone decide the inputs of seats that have fallen silent.
    NoStrikeIsNeeded,
    /// No honest voter backs a ruling that none of them would have accepted.
    GoodReason,
    /// A quorum that is honest and timely decides, and before its rounds cease to be promising.
    Decides,
    /// With such a quorum a naming ends in a strike, whatever halts the liars sign.
    NamingEnds,
    /// No timely seat complains that a timely one has not halted, unless that halted too far ahead.
    TimeToHalt,
    /// A seat is struck only if a quorum could have named it, in this turn and not long ago.
    OnlyTheNamedAreStruck,
    /// No strike goes back before an earlier ruling.
    RulingsStand,
    /// No strike undoes a certificate that a timely seat has believed.
    CertificatesStand,
    /// No record or void has standings that the honest seats call unfair.
    StandingsAreFair,
    /// A void loses its standings only if an honest seat has called later ones unfair.
    LiarsEraseNoStandings,
    /// A duel comes to no checkpoint that is over two intervals past its standings.
    StandingsAreFresh,
    /// The roll times out a seat that has gone, and none that stays.
    OnlyTheAbsentTimeOut,
    /// A seat that nobody drove in the last frame keeps its place only if its player was there, and has signed for it.
    APlaceIsSignedFor,
    /// The finish removes only such a seat, from a frame in which it was put out, and none that is back in time or may have given up.
    OnlyTheAbsentForfeit,
    /// It waits for no other seat, and for each of those no longer than its answer or its window takes.
    TheFinishComes,
    /// Once the liar is silent and all else is delivered, the race goes on for everyone.
    NoDeadlock,
    /// No minority can make a seat on a good line take an extra delay, beyond a loner's for its true distance, or put it on probation.
    NoDelayImposed,
    /// Nor can it make the honest jurors' deadlines so short that an input of that seat's is dropped.
    TimelyInputsCount,
    /// A seat that declares an extra delay is waited for no longer than it could be without.
    DelayGainsNothing,
    /// Those who can vote are a quorum after any leaver has gone, if they were before.
    LeavesKeepAQuorum,
    /// Every leaver goes, if those who stay are a quorum without the leavers.
    SpareLeaversGo,
    /// If two honest members have taken in different cells for a frame in which neither counted, one comes to hold a proof.
    LooseForksAreFound,
    /// Claims that give every frame the same cell make no proof.
    NobodyIsFramed,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Sight {
    Drop,
    Strike,
    /// A strike makes a peer go back.
    Undone,
    /// It goes back only over frames that its game had yet to be given.
    Spared,
    Readmission,
    Resumption,
    Removal,
    /// A frame is released that has too few words.
    OnHolders,
    /// A frame is released that only promises decide.
    OnPromises,
    /// A process is replaced whose inputs are in settled frames, and enough others have those.
    Witnessed,
    /// A strike has every input count in some frames.
    Kept,
    /// An input is dropped though a juror had it.
    Outvoted,
    Decision,
    /// A voter locks on one value, and later on another.
    ChangedLock,
    /// A voter knows two polkas of one round.
    Rival,
    /// A peer complains of a seat that holds up a strike.
    MissingHalt,
    /// A peer believes a certificate.
    Belief,
    /// A strike undoes what a quorum had voted for.
    VoidCertificate,
    /// The newest fair standings are out of date.
    Unfair,
    /// A duel stops.
    Stop,
    /// A quorum has blamed an honest seat.
    Debt,
    /// A declared delay brings a deadline forward.
    ShorterDeadline,
    /// A seat that was out at the last frame keeps its place.
    Countersignature,
    /// A sheet is answered, and the answer makes a proof.
    Proof,
}

impl World {
    /// Holds the claims against a world in which the history of `seat` has changed.
    pub fn check(&mut self, case: &Case, seat: Seat) {
        let peer = &self.peers[&seat];
        let verdicts = [
            (Claim::HadCounts, self.drops_are_fair(case, peer)),
            (Claim::OneRoll, self.peers.values().all(|other| peer.agrees_with(other))),
        ];
        verdicts.into_iter().for_each(|(claim, holds)| self.require(case, claim, holds));
    }

    pub fn require(&mut self, case: &Case, claim: Claim, holds: bool) {
        self.broken = self.broken.or((!holds && case.checks(claim)).then_some(claim));
    }

    pub fn sights(&self) -> impl Iterator<Item = Sight> {
        let ruled = self.log.iter().filter_map(|entry| match entry.ruling {
            Ruling::Strike { .. } => Some(Sight::Strike),
            Ruling::Resume { .. } => Some(Sight::Resumption),
            _ => None,
        });
        let decided = self.peers.values().flat_map(|peer| {
            let dropped = !peer.history.roll().dropped().is_empty();
            let back = peer.history.decisions().iter().any(|it| it.1.change == Change::Readmit);
            [dropped.then_some(Sight::Drop), back.then_some(Sight::Readmission), peer.went_back]
        });
        ruled.chain(decided.flatten())
    }

    fn drops_are_fair(&self, case: &Case, peer: &Peer) -> bool {
        (FIRST_FRAME.0..=peer.history.frame().0).map(Frame).all(|frame| {
            let dropped = peer.history.at(frame).expect("it forgets nothing").dropped();
            dropped.iter().all(|seat| {
                let before = peer.history.before(frame, &AtHand(peer, &self.streams));
                let before = before.expect("it forgets nothing");
                let jury = (before.jury(seat) - case.liars).iter();
                let streams = jury.filter_map(|by| Some((by, before.term(by)?)));
                let having = streams.filter(|id| !self.streams[id].lacked.contains(&(seat, frame)));
                having.count() <= usize::from(before.jury(seat).len() > before.quorum())
            })
        })
    }
}
