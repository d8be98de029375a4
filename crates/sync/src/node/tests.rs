//! One session, seat 0 of eight, put into each situation by hand. The test plays the other seats.

mod attend;
mod docket;
mod ending;
mod messages;
mod race;
mod receive;
mod recover;
mod rule;
mod send;
mod serve;
mod status;

use std::time::Duration;

use super::Node;
use super::docket::Docket;
use crate::feed::{Cue, Reading};
use crate::inputs::stream::Stream;
use crate::network::uplink::Uplink;
use crate::pacer::{Clock, FRAME};
use crate::tests::timeline::Diary;
use crate::tests::*;
use crate::wire::*;
use crate::{Bytes, Change, Event, Frame, Life, Outcome, PerSeat, Roster, Seat, Seats, Time, Why};
use crate::{Session, Setup, Simulation};

/// The last frame of the race.
const FINISH: i32 = 2030;
/// The life of a process that was not at the start.
const REBORN: Life = Bytes([0xee; _]);
/// Bytes left on a [line](Rig::line) that is far from full.
const ROOMY: i32 = 950;

struct Rig {
    session: Node,
    simulation: Simulation<Diary>,
    field: Field,
    now: Time,
    stamp: u32,
}

impl Rig {
    fn lobby(life: Life) -> Rig {
        Rig::of(roster("field"), life)
    }

    fn of(roster: Roster, life: Life) -> Rig {
        let setup = Setup::new(roster.clone(), key(seat(0)), life);
        let session = Session::new(Diary::of(FINISH as usize + 1), setup, Time(0)).unwrap();
        let (session, simulation) = session.split(crate::Schedule::OnDemand);
        Rig { session, simulation, field: Field::of(roster), now: Time(0), stamp: 0 }
    }

    fn started(life: Life) -> Rig {
        let mut rig = Rig::lobby(life);
        rig.rule(start("01234567", rig.session.setup));
        rig
    }

    /// It has settled `frame`, and signed six frames more.
    fn racing(frame: i32) -> Rig {
        let mut rig = Rig::started(life(seat(0)));
        rig.race_to(frame);
        rig
    }

    /// It has settled `frame`, the last before `away` are suspended. Their streams are cut.
    fn without(away: &str, frame: i32) -> Rig {
        let mut rig = Rig::racing(frame - 1);
        rig.lose(away);
        rig
    }

    /// Cuts the streams of `away`, settles the frame that suspends them, and records that.
    fn lose(&mut self, away: &str) -> &mut Rig {
        let frame = self.session.history.frame().0;
        self.rule(cut(away, frame)).race_to(frame + 1).rule(suspend(away, frame + 1))
    }

    fn admit(&mut self, of: usize, life: Life) -> &mut Rig {
        self.rule(self.field.admission(of, life, self.session.setup))
    }

    fn rule(&mut self, ruling: Ruling) -> &mut Rig {
        let entry = self.field.rule(ruling);
        self.session.enact(entry);
        self
    }

    fn pass(&mut self, span: Duration) -> &mut Rig {
        self.now += span;
        self.session.stopwatch.expect(self.session.now.session + span);
        self.session.set_time(self.now);
        self
    }

    /// Sets the race clock, with the next beat due at once.
    fn clock_at(&mut self, frame: i32) -> &mut Rig {
        self.session.clock = Clock::new(self.session.now.session, Frame(frame + 1));
        self
    }

    /// Runs the timers of the ending, as a beat does.
    fn keep_time(&mut self) {
        let has_quorum = self.session.in_touch().len() >= self.field.log.quorum();
        self.session.finale.keep_time(self.session.now.session, has_quorum);
    }

    /// Fills these seats' streams with inputs of 1, up to `frame` or their cuts.
    fn hold(&mut self, of: &str, frame: i32) -> &mut Rig {
        self.say(of, frame, firm())
    }

    /// The same, with this mark.
    fn say(&mut self, of: &str, frame: i32, mark: Mark) -> &mut Rig {
        for seat in seats(of) {
            let term = self.session.streams.followed_term(seat);
            let Some(tenure) = self.field.log.lineup().term(seat, term) else { continue };
            let last = tenure.cut.map_or(frame, |cut| frame.min(cut.0));
            let stream = self.session.streams.get_mut(seat, term).unwrap();
            while stream.held().0 < last {
                let claim =
                    self.field.claim(seat.index(), last.min(stream.held().0 + 64), &[(1, 64)]);
                stream.extend(
                    self.field
                        .reworded(&claim, |run| (run.term, run.marks[0].value) = (term, mark)),
                );
            }
        }
        self.session.attend();
        self
    }

    fn stream(&self, of: usize) -> &Stream {
        self.session.streams.followed(seat(of)).unwrap()
    }

    /// The first frame whose inputs are still kept.
    fn oldest(&self) -> i32 {
        self.session.streams.needed_from().0
    }

    /// Simulates as far as the clock and the inputs allow, and gives the settled frame.
    fn catch_up(&mut self) -> i32 {
        loop {
            self.session.attend();
            self.exchange();
            let before = self.session.follower.settled();
            self.simulation.advance(self.session.clock.frame());
            self.exchange();
            if self.session.follower.settled() == before {
                return before.0;
            }
        }
    }

    /// Passes the messages of each half to the other.
    fn exchange(&mut self) -> &mut Rig {
        self.simulation.handle_feed(self.session.poll_feed());
        self.session.handle_feedback(self.simulation.poll_feedback());
        self
    }

    fn race_to(&mut self, frame: i32) -> &mut Rig {
        self.hold("0", frame + 6).hold("1234567", frame);
        // A peer that is no juror has to wait for the verdicts of the others.
        if !self.session.history.roll().jurors().contains(seat(0))
            && self.session.history.frame().0 < frame
        {
            self.hold("1234567", frame + 2);
        }
        self.clock_at(frame).catch_up();
        self
    }

    fn held(&self, of: usize) -> i32 {
        self.stream(of).held().0
    }

    fn datagram(&mut self, from: usize, life: Life, parts: &[Part]) -> Vec<u8> {
        let (from, mut packet) = (seat(from), Packet::default());
        let [key, _] = LinkKey::pair(&self.field.notary, &key(from), from, seat(0)).unwrap();
        assert!(parts.iter().all(|part| packet.push(part)));
        self.stamp += 1;
        packet.seal(&Header { from, life: life.prefix(), stamp: self.stamp }, &key).to_vec()
    }

    fn send(&mut self, from: usize, part: Part) -> &mut Rig {
        let datagram = self.datagram(from, life(seat(from)), &[part]);
        self.session.receive(self.now, self.now, &datagram);
        self
    }

    /// These seats report that they are level with this one, but for `change`.
    fn report(&mut self, from: &str, change: impl Fn(&mut Report)) -> &mut Rig {
        let mut report = Report {
            transit: [0; 2],
            height: self.field.log.height(),
            need: Need::Inputs,
            care: Care::Plain,
            late: Seats::NONE,
            relays: Relays::default(),
            unanchored: Seats::NONE,
            heard: Seats::NONE,
            held: Held::new(&self.session.streams.held()),
            terms: Terms::default(),
        };
        change(&mut report);
        seats(from).iter().for_each(|from| _ = self.send(from.index(), Part::Report(report)));
        self
    }

    /// A report from each of these seats that measures this round trip. A link's first sets it.
    fn measure(&mut self, from: &str, round_trip: Duration) -> &mut Rig {
        for from in seats(from) {
            let sent_ago = ((self.now.0 / STAMP_US) as u16).wrapping_sub(self.stamp as u16);
            let transit =
                ((round_trip.as_micros() as u64 / STAMP_US) as u16 + 1).wrapping_sub(sent_ago);
            self.report(&from.to_string(), |its| its.transit = transit.to_le_bytes());
        }
        self
    }

    /// Gives it a thin line of 1,000 bytes a beat, with this many `left`. Bulk has just had its turn.
    fn line(&mut self, left: i32) -> &mut Rig {
        let Node { uplink, now, .. } = &mut self.session;
        *uplink = Uplink::new(480, Time(0));
        uplink.refill(now.session, Duration::ZERO);
        uplink.spend((1000 - 28 - left) as usize, true);
        uplink.served_bulk();
        self
    }

    fn open(&self, to: Seat, datagram: &[u8]) -> Vec<Part> {
        let [key, _] = LinkKey::pair(&self.field.notary, &key(seat(0)), seat(0), to).unwrap();
        key.open(datagram).unwrap().1.collect()
    }

    /// The datagrams of the next beat, and whom each is for. No time passes.
    fn sends(&mut self) -> Vec<(Seat, Vec<Part>)> {
        let mut sent = Vec::new();
        self.session.beats += 1;
        self.session.transmit(true, &mut |to, datagram: &[u8]| sent.push((to, datagram.to_vec())));
        sent.into_iter().map(|(to, datagram)| (to, self.open(to, &datagram))).collect()
    }

    /// Whether `message` is taken in, when it comes from seat 1.
    fn takes(&mut self, message: Message) -> bool {
        self.send(1, Part::Gossip(Box::new(message.clone()))).session.board.has(&message.id())
    }

    fn hear<T: Signable + Clone>(
        &mut self,
        by: &str,
        wrap: fn(Signed<T>) -> Message,
        body: T,
    ) -> &mut Rig {
        for by in seats(by) {
            self.session.publish(wrap(self.field.sign(by.index(), body.clone())));
        }
        self
    }

    fn prevote(&mut self, by: &str, ruling: Ruling) -> &mut Rig {
        self.hear(by, Message::Vote, self.field.vote(Ballot::Prevote(ruling)))
    }

    /// A quorum has complained of the first term of this seat.
    fn condemn(&mut self, of: usize) -> &mut Rig {
        self.hear("12345", Message::Complaint, complaint(of, self.session.checkpoints.horizon().0))
    }

    fn seal(&mut self, by: &str, of: usize, holds: i32) -> &mut Rig {
        self.hear(by, Message::Seal, Seal { seat: seat(of), term: 0, holds: Frame(holds) })
    }

    fn own_seal(&self, of: usize) -> Option<i32> {
        self.session.seals.seal(seat(0), seat(of), 0).map(|holds| holds.0)
    }

    fn deliberate(&mut self) -> &mut Rig {
        self.session.deliberate();
        self
    }

    fn vouch(&mut self, by: &str, checkpoint: Checkpoint) -> &mut Rig {
        let height = self.field.log.height();
        self.hear(by, Message::Checkpoint, CheckpointVote { checkpoint, height })
    }

    fn knock_of(&self, by: usize) -> Knock {
        let term = self.field.log.lineup().next_term(seat(by)).unwrap();
        Knock { life: life(seat(by)), term, setup: self.session.setup }
    }

    fn knock(&mut self, by: &str) -> &mut Rig {
        for by in seats(by) {
            self.hear(&by.to_string(), Message::Knock, self.knock_of(by.index()));
        }
        self
    }

    fn expose(&mut self, cheater: usize) -> &mut Rig {
        self.session.publish(Message::Proof(self.field.equivocation(cheater)));
        self
    }

    fn own(&self, frame: i32) -> Checkpoint {
        self.session.shelf.at(Frame(frame)).unwrap().checkpoint
    }

    fn wish(&self) -> Option<Ruling> {
        Docket(&self.session).wish()
    }

    fn accepts(&self, ruling: Ruling) -> bool {
        Docket(&self.session).accepts(&ruling)
    }

    /// The outcome that this peer has come to itself.
    fn finished(&self) -> Ruling {
        let (frame, ranking) = (Frame(FINISH), Seats::ALL.iter().collect());
        Ruling::End(
            Outcome::Finished { frame, hash: self.own(FINISH).state, ranking },
            Tally::default(),
        )
    }

    fn events<T>(&self, pick: impl Fn(&Event<u8>) -> Option<T>) -> Vec<T> {
        let unsent =
            self.session.follower.notices().map(|it| it.clone().map_input(|bits| bits as u8));
        let events = self.simulation.game().events.iter().cloned().chain(unsent);
        events.filter_map(|event| pick(&event)).collect()
    }
}

fn complaint(of: usize, checkpoint: i32) -> Complaint {
    Complaint { seat: seat(of), term: 0, checkpoint: Frame(checkpoint) }
}

/// The seat and last frame of each claim among `parts`.
fn claims(parts: &[Part]) -> Vec<(usize, i32)> {
    let claim = |part: &Part| match part {
        Part::Inputs(claim) => Some((claim.seat().index(), claim.last().0)),
        _ => None,
    };
    parts.iter().filter_map(claim).collect()
}

/// Makes a report say that every stream is held up to `frame`.
fn holding(frame: i32) -> impl Fn(&mut Report) {
    move |its| its.held = Held::new(&held_but(frame, "", 0))
}
