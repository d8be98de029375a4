//! Turns a fuzzer's bytes into parts. Small bytes give values near what the race expects, which
//! get past the first checks; large ones give the extremes.

use arbitrary::Unstructured;
use skidline_sync::wire::*;
use skidline_sync::{Bytes, Frame, Outcome, PerSeat, Seat, Seats, Why};

use super::{Liar, gossip};
use crate::Table;
use crate::table::{first_life, seat};

/// Every kind of part and of message, and what needs no forging.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    Report,
    Inputs,
    Same,
    Digest,
    Have,
    Ruled,
    Offer,
    Ask,
    Piece,
    Knock,
    Farewell,
    Stance,
    Vote,
    Polka,
    Checkpoint,
    Proof,
    Endorsement,
    /// An honest peer's part, perhaps with one byte changed.
    Overheard,
    Junk,
}

impl Kind {
    #[rustfmt::skip]
    pub const ALL: [Kind; 19] = {
        use Kind::*;
        [Report, Inputs, Same, Digest, Have, Ruled, Offer, Ask, Piece, Knock, Farewell, Stance,
         Vote, Polka, Checkpoint, Proof, Endorsement, Overheard, Junk]
    };
}

/// Once the bytes run out, every draw is zero.
pub struct Draw<'a, 'b> {
    pub bytes: &'a mut Unstructured<'b>,
    pub table: &'a Table,
    pub liar: &'a Liar,
}

impl Draw<'_, '_> {
    /// An encoded part of this kind.
    pub fn part(&mut self, kind: Kind) -> Vec<u8> {
        let liar = self.liar;
        encode(&match kind {
            Kind::Report => Part::Report(self.report()),
            Kind::Inputs => Part::Inputs(self.claim()),
            Kind::Same => Part::Same(self.seat(), self.frame(), self.hash()),
            Kind::Digest => Part::Digest(self.frame(), self.hash()),
            Kind::Have => Part::Have(self.list(Self::hash)),
            Kind::Ruled => Part::Ruled(Box::new(self.certificate())),
            Kind::Offer => Part::Offer(self.offer().map(Box::new)),
            Kind::Ask => Part::Ask(self.checkpoint().frame, self.list(Self::piece)),
            Kind::Piece => {
                Part::Piece(self.checkpoint().frame, self.piece(), self.list(Self::byte))
            }
            Kind::Knock => gossip(Message::Knock(liar.sign(self.knock()))),
            Kind::Farewell => {
                gossip(Message::Farewell(liar.sign(Farewell { frame: self.frame() })))
            }
            Kind::Stance => gossip(Message::Stance(self.stance())),
            Kind::Vote => gossip(Message::Vote(liar.sign(self.vote()))),
            Kind::Polka => gossip(Message::Polka(self.certificate())),
            Kind::Checkpoint => gossip(Message::Checkpoint(self.checkpoint_vote())),
            Kind::Proof => gossip(Message::Proof(self.proof())),
            Kind::Endorsement => gossip(Message::Endorsement(self.seat(), liar.key.sign(b"{}"))),
            Kind::Overheard => return self.overheard(),
            Kind::Junk => return self.list(Self::byte),
        })
    }

    fn byte(&mut self) -> u8 {
        self.bytes.arbitrary().unwrap_or(0)
    }

    fn below(&mut self, count: usize) -> usize {
        usize::from(self.byte()) % count
    }

    fn list<T>(&mut self, item: fn(&mut Self) -> T) -> Vec<T> {
        (0..self.below(72)).map(|_| item(self)).collect()
    }

    fn number(&mut self, usual: u32) -> u32 {
        match self.byte() {
            0..128 => usual,
            near @ 128..224 => usual.wrapping_add(u32::from(near % 8)).wrapping_sub(2),
            224..240 => u32::MAX,
            _ => self.bytes.arbitrary().unwrap_or(0),
        }
    }

    fn near(&mut self, usual: Frame) -> Frame {
        match self.byte() {
            0..64 => usual,
            near @ 64..208 => usual + (i32::from(near) - 112),
            208..224 => usual + 16 * i32::from(self.byte()),
            224..232 => Frame(i32::MAX),
            232..240 => Frame(i32::MIN),
            _ => Frame(self.bytes.arbitrary().unwrap_or(0)),
        }
    }

    fn insight(&self) -> Insight<'_> {
        self.table.sessions[0].insight()
    }

    fn frame(&mut self) -> Frame {
        self.near(self.insight().held[seat(0)])
    }

    fn held(&mut self) -> PerSeat<Frame> {
        let (held, true_to_life) = (self.insight().held, self.byte() < 128);
        PerSeat(held.0.map(|frame| if true_to_life { frame } else { self.near(frame) }))
    }

    fn height(&mut self) -> Height {
        self.number(self.insight().log.height())
    }

    fn seat(&mut self) -> Seat {
        seat(self.below(8))
    }

    fn seats(&mut self) -> Seats {
        let bits = self.byte();
        Seats::ALL.filter(|seat| bits >> seat.index() & 1 == 1)
    }

    fn hash<const N: usize>(&mut self) -> Bytes<N> {
        Bytes([self.byte(); N])
    }

    /// The real one, if the race has said it yet.
    fn setup(&mut self) -> Bytes<32> {
        let knocked = || {
            self.liar.overheard(self.table).into_iter().find_map(|part| match part {
                Part::Gossip(ref it) if let Message::Knock(knock) = &**it => Some(knock.body.setup),
                _ => None,
            })
        };
        let real = match self.insight().log.ruling(0) {
            Some(Ruling::Start { setup, .. }) => Some(*setup),
            _ => knocked(),
        };
        real.filter(|_| self.byte() < 224).unwrap_or_default()
    }

    fn report(&mut self) -> Report {
        Report {
            transit: [self.byte(), self.byte()],
            height: self.height(),
            need: [Need::Inputs, Need::Snapshot, Need::Nothing][self.below(3)],
            care: [Care::Light, Care::Plain, Care::Double][self.below(3)],
            late: self.seats(),
            relays: Relays { needed: self.seats(), standby: self.seats() },
            unanchored: self.seats(),
            heard: self.seats(),
            held: Held::new(&self.held()),
        }
    }

    fn claim(&mut self) -> Claim {
        let last = self.near(self.insight().held[self.liar.seat] + 1);
        // Its session only ever signs 0, so that value contradicts nothing.
        let value = [0, 0, 1, u64::MAX][self.below(4)];
        let spans = vec![(value, self.number(1) as u8); self.below(66)];
        self.liar.claim(self.number(0) as u16, last, &spans, self.number(0) as u8)
    }

    fn stance(&mut self) -> Signed<Stance> {
        let seal = Seal { lost: self.seats(), holds: self.held() };
        let answer = [Answer::Seal(seal), Answer::Refusal, Answer::LateSeal(seal)][self.below(3)];
        self.liar.sign(Stance { height: self.height(), answer })
    }

    fn proof(&mut self) -> Proof {
        let honest = self.liar.overheard(self.table).into_iter().find_map(|part| match part {
            Part::Inputs(claim) => Some(claim),
            _ => None,
        });
        match (self.below(3), honest) {
            (0, _) => Proof::Stances(self.stance(), self.stance()),
            (1, Some(honest)) => {
                let mut framed = self.claim();
                framed.run.seat = honest.seat();
                Proof::Inputs(honest, framed)
            }
            _ => Proof::Inputs(self.claim(), self.claim()),
        }
    }

    fn knock(&mut self) -> Knock {
        let terms = self.insight().log.lineup().terms(self.liar.seat).len();
        Knock {
            life: self.hash(),
            attempt: self.number((self.table.now.0 / 1000) as u32),
            term: self.number(terms as u32) as u16,
            setup: self.setup(),
            from: (self.byte() < 192).then(|| self.frame()),
        }
    }

    fn ruling(&mut self) -> Ruling {
        let (seats, seat) = (self.seats(), self.seat());
        match self.below(7) {
            0 => Ruling::Release,
            1 => {
                let lives = PerSeat::from_fn(|it| seats.contains(it).then(|| first_life(it)));
                Ruling::Start { lives, setup: self.setup() }
            }
            2 => {
                let held = self.held();
                Ruling::Suspend {
                    cuts: PerSeat::from_fn(|it| seats.contains(it).then(|| held[it])),
                }
            }
            3 => Ruling::Readmit { seat, life: self.hash(), frame: self.frame() },
            4 => {
                let why = [Why::Left, Why::TimedOut, Why::Divergent, Why::Late][self.below(4)];
                Ruling::Remove { seat, frame: self.frame(), why }
            }
            5 => Ruling::End(Outcome::Void { cheater: seat }),
            _ => {
                let Checkpoint { frame, state, .. } = self.checkpoint();
                Ruling::End(Outcome::Finished {
                    frame,
                    hash: state,
                    ranking: self.list(Self::seat),
                })
            }
        }
    }

    fn vote(&mut self) -> Vote {
        let ballot = match self.below(3) {
            0 => Ballot::Prevote(self.ruling()),
            1 => Ballot::Precommit(self.ruling()),
            _ => Ballot::GiveUp,
        };
        let usual = if self.byte() < 192 { 0 } else { (self.table.now.0 / 1000) as u32 };
        Vote { height: self.height(), round: self.number(usual), ballot }
    }

    /// Its one signature, passed off as several seats'.
    fn certificate(&mut self) -> Certificate<Vote> {
        let Signed { body, signature, seat } = self.liar.sign(self.vote());
        let mut signers = self.seats().iter().chain([seat]).collect::<Vec<_>>();
        signers.resize(signers.len() + self.below(6), seat);
        Certificate { body, signatures: signers.into_iter().map(|it| (it, signature)).collect() }
    }

    fn checkpoint(&mut self) -> Checkpoint {
        let blank = Snapshot::new(Frame(0), Bytes::default(), Vec::new()).checkpoint;
        let mut checkpoint = self.insight().certificate.map_or(blank, |newest| newest.body);
        let due = checkpoint.frame + 60 * self.below(4) as i32;
        checkpoint.frame = self.near(due);
        match self.byte() {
            0..192 => {}
            192..224 => checkpoint.state = self.hash(),
            _ => checkpoint.outline = Some(Outline { bytes: self.number(0), top: self.hash() }),
        }
        checkpoint
    }

    fn checkpoint_vote(&mut self) -> Signed<CheckpointVote> {
        self.liar.sign(CheckpointVote { checkpoint: self.checkpoint(), height: self.height() })
    }

    /// The newest certificate, with the liar's own vote added and maybe put in its place.
    fn offer(&mut self) -> Option<CheckpointCertificate> {
        let mut offer = self.insight().certificate.cloned()?;
        let Signed { seat, body, signature } = self.checkpoint_vote();
        offer.body = body.checkpoint;
        offer.signatures.truncate(self.below(8));
        offer.signatures.push((seat, (body.height, signature)));
        Some(offer)
    }

    fn piece(&mut self) -> PieceId {
        PieceId { level: self.number(0) as u8, index: self.number(0) }
    }

    fn overheard(&mut self) -> Vec<u8> {
        let parts = self.liar.overheard(self.table);
        let Some(part) = parts.get(self.below(parts.len().max(1))) else { return Vec::new() };
        let mut bytes = encode(part);
        let at = self.below(bytes.len());
        bytes[at] ^= self.byte().saturating_sub(127);
        bytes
    }
}
