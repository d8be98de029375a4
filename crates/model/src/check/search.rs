//! The exhaustive model.
//!
//! Its state is only what has been said, not who has heard it. For each step a peer's court is built
//! anew from its own words and any selection of the others', and asked under every view. That allows
//! all that loss, delay, reordering and crashes can do, and more, since a peer may even forget what
//! it heard. Any round may open at any time, as no claim rests on who gave up.

use std::collections::BTreeSet;
use std::hash::Hash;
use std::sync::Arc;

use dashmap::DashMap;
use itertools::Itertools;
use skidline_sync::wire::{Round, Ruling};
use skidline_sync::{Frame, PerSeat, Seat};
use stateright::{Checker, HasDiscoveries, Model, Property};

use super::claims::Subject;
use super::code::{Answer, Ballot, Court, Say};
use super::history::{Deed, History, Peer};
use super::senses::{dockets, next_say, show_polka, views};
use super::{Case, Claim, Findings, calm};

/// Threads for one search. Tests run several searches at once.
const THREADS: usize = 4;

/// Checks every run of `case`, or stops at the first that breaks a claim.
pub fn search(case: Case) -> Findings {
    let (rulings, by_offer, by_court) = (case.rulings(), Memo::new(), Memo::new());
    let checker = Search { case, rulings, by_offer, by_court }.checker();
    Findings::of(
        checker.threads(THREADS).finish_when(HasDiscoveries::AnyFailures).spawn_dfs().join(),
    )
}

/// Something that a peer may have heard.
#[derive(Clone, PartialEq, Eq, Hash)]
enum News {
    Stance(Seat, Answer),
    Polka(Round, Ruling),
    /// The round has opened, perhaps with this proposal from its leader.
    Round(Round, Option<Ruling>),
}

/// All that a peer may have heard: one item from each list.
type Offer = Vec<Vec<Option<News>>>;

/// What a peer can do next. Most of the work would be done many times over without these.
type Memo<K> = DashMap<K, Arc<BTreeSet<Deed>>>;

fn recall<K: Eq + Hash>(
    memo: &Memo<K>,
    key: K,
    work: impl FnOnce(&K) -> BTreeSet<Deed>,
) -> Arc<BTreeSet<Deed>> {
    let known = memo.get(&key).map(|deeds| deeds.clone());
    known.unwrap_or_else(|| {
        let deeds = Arc::new(work(&key));
        memo.insert(key, deeds.clone());
        deeds
    })
}

struct Search {
    case: Case,
    rulings: Vec<Ruling>,
    by_offer: Memo<(Seat, Peer, Offer)>,
    by_court: Memo<(Court<()>, Frame, PerSeat<Frame>)>,
}

impl Search {
    fn offer(&self, history: &History, me: Seat) -> Offer {
        let case = &self.case;
        let mut optional: Vec<Vec<News>> = Vec::new();
        for seat in case.members.without(me) {
            let honest = history.said_by(seat).filter_map(|say| match say {
                Say::Answer(answer) => Some(answer),
                Say::Ballot(..) => None,
            });
            let answers = honest.chain(history.lies.iter().filter(|_| case.liars.contains(seat)));
            let (late, first): (Vec<_>, _) = answers.partition(|answer| answer.is_late());
            let stances =
                |list: Vec<&Answer>| list.into_iter().map(|&it| News::Stance(seat, it)).collect();
            optional.extend([first, late].map(stances));
        }
        let polkas = history.polkas.iter().cloned();
        optional.extend(polkas.map(|(round, ruling)| vec![News::Polka(round, ruling)]));
        let optional = optional.into_iter().filter(|list| !list.is_empty());
        let optional = optional.map(|list| list.into_iter().map(Some).chain([None]).collect());
        let rounds = (history.peers[me].round()..case.rounds).flat_map(|round| {
            let proposals = self.proposals(history, me, round).into_iter().map(Some).chain([None]);
            proposals.map(move |proposal| Some(News::Round(round, proposal)))
        });
        optional.chain([rounds.collect()]).collect()
    }

    fn proposals(&self, history: &History, me: Seat, round: Round) -> Vec<Ruling> {
        let mut court = self.case.court(me);
        self.open(&mut court, me, round);
        let Some(leader) = court.agreement.leader().filter(|&leader| leader != me) else {
            return Vec::new();
        };
        let proposed = |ruling: &&Ruling| {
            let proposal = Say::Ballot(round, Ballot::Prevote((*ruling).clone()));
            self.case.liars.contains(leader) || history.said_by(leader).contains(&proposal)
        };
        self.rulings.iter().filter(proposed).cloned().collect()
    }

    /// Brings a court to `round`. In round 0, it learns only that someone else has cast a ballot.
    fn open(&self, court: &mut Court<()>, me: Seat, round: Round) {
        let give_up = Say::Ballot(round.saturating_sub(1), Ballot::GiveUp);
        let others = self.case.members.without(me).iter();
        let voters = others.chain([me]).take(if round == 0 { 1 } else { self.case.quorum });
        voters.for_each(|seat| court.record(seat, give_up.clone(), ()));
    }

    fn hear(&self, court: &mut Court<()>, me: Seat, news: &News) {
        match news {
            News::Stance(seat, answer) => court.record(*seat, Say::Answer(*answer), ()),
            News::Polka(round, ruling) => show_polka(court, *round, ruling),
            News::Round(round, proposal) => {
                self.open(court, me, *round);
                if let Some((leader, ruling)) = court.agreement.leader().zip(proposal.clone()) {
                    court.record(leader, Say::Ballot(*round, Ballot::Prevote(ruling)), ());
                }
            }
        }
    }

    fn deeds_after_hearing(&self, me: Seat, peer: &Peer, offer: &Offer) -> BTreeSet<Deed> {
        let (alone, mut deeds) = (peer.court(&self.case, me), BTreeSet::new());
        let (holds, cut) = (peer.holds(&alone), peer.foresaw.present());
        for selection in offer.iter().multi_cartesian_product() {
            let mut court = alone.clone();
            selection.into_iter().flatten().for_each(|news| self.hear(&mut court, me, news));
            // It can't forget the seals on which it took the shortcut.
            let unheard = |seat| court.seals.first_answer(seat).is_none();
            if !cut.is_empty() && (self.case.active - cut).iter().any(unheard) {
                continue;
            }
            let ask = |(court, settled, holds): &_| self.deeds_of(me, court, *settled, holds);
            deeds.extend(recall(&self.by_court, (court, peer.settled, holds), ask).iter().cloned());
        }
        // How far a peer has settled limits its votes only on a ruling that names a frame.
        let matters = self.case.claims.contains(&Claim::NoQuorumUnaware);
        deeds
            .extend((matters && peer.settled < peer.reach(&self.case, me)).then_some(Deed::Settle));
        deeds
    }

    fn deeds_of(
        &self,
        me: Seat,
        court: &Court<()>,
        settled: Frame,
        holds: &PerSeat<Frame>,
    ) -> BTreeSet<Deed> {
        let (case, mut deeds) = (&self.case, BTreeSet::new());
        let dockets = dockets(case, settled);
        for view in views(case, me, court, holds) {
            let says = dockets.iter().filter_map(|docket| next_say(court, &view, docket));
            deeds.extend(says.map(|say| Deed::saying(say, case, court, &view)));
            if case.shortcuts {
                deeds.extend(court.foregone(&view).map(Deed::Foresee));
            }
        }
        deeds
    }
}

impl Model for Search {
    type State = History;
    type Action = (Seat, Deed);

    fn init_states(&self) -> Vec<History> {
        History::beginnings(&self.case).collect()
    }

    fn actions(&self, history: &History, actions: &mut Vec<(Seat, Deed)>) {
        for me in self.case.speakers() {
            let key = (me, history.peers[me].clone(), self.offer(history, me));
            let work = |(me, peer, offer): &_| self.deeds_after_hearing(*me, peer, offer);
            actions.extend(recall(&self.by_offer, key, work).iter().map(|deed| (me, deed.clone())));
            actions.extend(history.may_restart(&self.case, me).then_some((me, Deed::Restart)));
        }
    }

    fn next_state(&self, history: &History, (seat, deed): (Seat, Deed)) -> Option<History> {
        let mut history = history.clone();
        history.apply(&self.case, seat, deed);
        Some(history)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        self.case.claims.iter().map(|claim| claim.property()).collect()
    }
}

impl Subject for Search {
    fn case(&self) -> &Case {
        &self.case
    }

    fn history(history: &History) -> &History {
        history
    }

    /// Each peer is left with its own words and its round, and one perhaps with a stance of the liar's.
    fn deadlocks(&self, history: &History) -> bool {
        let bench = self.case.speakers().iter().map(|me| {
            let peer = &history.peers[me];
            let mut court = peer.court(&self.case, me);
            self.open(&mut court, me, peer.round());
            (me, court)
        });
        let bench = bench.collect_vec();
        let lies = self.case.liars.iter().cartesian_product(&history.lies).map(Some);
        lies.chain([None]).any(|lie| {
            let mut bench = bench.clone();
            if let Some((liar, &answer)) = lie {
                bench[0].1.record(liar, Say::Answer(answer), ());
            }
            calm::deadlocks(&self.case, history, bench)
        })
    }
}
