//! Pins the version to the wire: one of everything that is sent or signed, against `fixtures/protocol-N/wire.txt`.
//!
//! No two fields of a value are alike and none is left to a default, so that none can be added, moved or changed unseen.
//!
//! While a version is unreleased, `.ci/repin` writes the file anew.

use skidline_sync::wire::*;
use skidline_sync::{
    Bytes, Change, Config, Frame, Outcome, PROTOCOL_VERSION, PerSeat, Roster, Seat, Seats,
    SecretKey, Standings, Why,
};

pub fn is_repinning() -> bool {
    std::env::var_os("SKIDLINE_REPIN").is_some()
}

fn seat(index: usize) -> Seat {
    Seat::new(index).unwrap()
}

fn key(index: u8) -> SecretKey {
    SecretKey::from_seed([index; 32])
}

fn terms() -> Terms {
    vec![(seat(2), 3)].into()
}

fn mark(stance: Stance) -> Mark {
    let [lacked, blamed, unheard, expired] = [1, 2, 3, 4].map(Seats::first);
    let (deadlines, ready, state) =
        (Deadlines(Bytes([5, 6, 7, 8, 11, 12, 13, 14])), terms(), Bytes([9; _]));
    Mark { deadlines, lacked, blamed, unheard, expired, ready, stance, state, extra_delay: 10 }
}

fn checkpoint() -> Checkpoint {
    let outline = Outline { bytes: 3, state_bytes: 4, top: Bytes([5; _]) };
    let (standings, charged) = (PerSeat::from_iter((0..7).map(Seat::new)).0, PerSeat::usual(|_| 6));
    let (frame, state, inputs) = (Frame(120), Bytes([1; _]), Bytes([2; _]));
    Checkpoint { frame, state, inputs, outline, standings, charged }
}

fn rulings(request: Signed<JoinRequest>) -> Vec<Ruling> {
    use Why::*;
    let changes = [Change::Suspend, Change::Readmit, Change::Remove].into_iter().cycle();
    let decisions = changes.zip([NoShow, Late, Returned, TimedOut, Divergent, Left]);
    let decisions =
        decisions.map(|(change, why)| Decision { seat: seat(7), change, frame: Frame(8), why });
    let (frame, hash, ranking) = (Frame(9), Bytes([3; _]), vec![seat(1), seat(0)]);
    let tally = Tally {
        order: Vec::new(),
        charged: PerSeat::usual(|_| 4),
        standings: Some(Standings { frame: Frame(5), hash: Bytes([6; _]), ranking: vec![seat(7)] }),
        tied: seat(3).into(),
        payload: vec![3],
        last: Some(checkpoint().into()),
    };
    vec![
        Ruling::Start {
            lives: PerSeat::usual(|_| Some(Bytes([1; _]))),
            setup: Bytes([2; _]),
            teams: vec![1, 2],
        },
        Ruling::Admit(request),
        Ruling::Strike(Strike { after: frame, out: seat(6).into(), kept: 3, short: seat(5) }),
        Ruling::Resume { frame, terms: terms() },
        Ruling::Record {
            frame,
            decisions: decisions.collect(),
            finishers: vec![Finisher {
                seat: seat(5),
                ahead: Seats::first(2),
                open: seat(6).into(),
            }],
        },
        Ruling::End(Outcome::Finished { frame, hash, ranking }, tally.clone()),
        Ruling::End(Outcome::Void { cheater: seat(4) }, tally),
        Ruling::BareStrike { after: frame, out: seat(6).into() },
    ]
}

fn report(need: Need, redundancy: Redundancy) -> Report {
    let [needed, standby, unanchored, heard] = [2, 3, 4, 5].map(Seats::first);
    Report {
        transit: [6, 7],
        rise: 8,
        spread: 9,
        height: 10,
        need,
        redundancy,
        decided: 11,
        pledge: Pledge {
            digest: Bytes([12; _]),
            print: Bytes([13, 14]),
            acknowledged: Some(PerSeat::usual(|seat| 4 * u8::from(seat))),
            is_stopped: true,
        },
        legacy: Legacy { waited: 1, is_partial: true, spent: 3 },
        relays: Relays { needed, standby },
        unanchored,
        heard,
        held: Held::new(&PerSeat::usual(|seat| Frame(20 + seat.index() as i32)))
            .among(Seats::USUAL),
        terms: terms(),
    }
}

/// Signed in a race whose log has a start and an admission, so that every binding differs.
fn parts(context: &mut SigningContext) -> Vec<Part> {
    let request = JoinRequest { life: Bytes([7; _]), term: 1, setup: Bytes([8; _]) };
    let request = context.sign(&key(1), seat(1), request);
    let (rulings, mut log) = (rulings(request.clone()), Log::new(context.roster()));
    let vote = |ballot| Vote { height: 2, round: 3, ballot };
    for ruling in &rulings[..3] {
        log.push(
            Entry { body: vote(Ballot::Precommit(ruling.clone())), signatures: vec![] },
            context,
        );
    }
    fn signed<T: Signable>(context: &SigningContext, body: T) -> Signed<T> {
        context.sign(&key(1), seat(1), body)
    }
    let (frame, signature) = (Frame(70), Bytes([9; _]));
    let chain = Chain::new(seat(1), frame, Bytes([7; _]));
    let marks = [(Stance::Racing, 2), (Stance::Leaving, 7)];
    let marks = marks.map(|(stance, frames)| Span { value: mark(stance), frames }).into();
    let spans = vec![Span { value: 300, frames: 4 }, Span { value: 1, frames: 5 }];
    let run = signed(context, Run { term: 1, last: frame, spans, marks, anchor: chain.anchor() });
    let claim = Claim { run, same: chain.link(frame + 3).map(|link| (3, link)) };
    let complaint = Complaint { turn: 1, checkpoint: frame, seat: seat(2) };
    let presence = Presence {
        holds: Some((PerSeat::usual(u8::from), Bytes([3; _]))),
        term: 1,
        count: 2,
        due: frame,
        decided: Some((Frame(3), Bytes([4; _]))),
        height: 5,
    };
    let polka = Certificate {
        body: vote(Ballot::Prevote(rulings[2].clone())),
        signatures: vec![(seat(2), signature)],
    };
    let mut messages = vec![
        Message::JoinRequest(request),
        Message::Complaint(signed(context, complaint)),
        Message::Naming(Certificate { body: complaint, signatures: vec![(seat(2), signature)] }),
        Message::Halt(signed(
            context,
            Halt { turn: 1, term: 2, after: frame, holds: PerSeat::usual(u8::from) },
        )),
        Message::Polka(polka.clone()),
        Message::Checkpoint(signed(
            context,
            CheckpointVote { checkpoint: checkpoint(), height: 7, fair: true },
        )),
        Message::Proof(Proof::Inputs(claim.clone(), claim.clone())),
        Message::Endorsement(seat(2), signature),
        Message::Presence(signed(context, presence)),
        Message::Countersign(signed(context, Countersign { frame, state: Bytes([6; _]) })),
    ];
    let ballots = rulings.into_iter().map(Ballot::Precommit).chain([Ballot::GiveUp]);
    messages.extend(ballots.map(|ballot| Message::Vote(signed(context, vote(ballot)))));
    let (piece, print) = (PieceId { level: 1, index: 2 }, Bytes([1, 2]));
    let offer =
        Certificate { body: checkpoint(), signatures: vec![(seat(2), (3, true, signature))] };
    let mut parts = vec![
        Part::Inputs(claim.clone()),
        Part::Same(seat(1), frame, Bytes([2; _])),
        Part::Digest(frame, Bytes([2; _])),
        Part::Have(vec![Bytes([2; _])]),
        Part::Ruled(polka.into()),
        Part::Offer(Some(offer.into())),
        Part::Ask(frame, vec![piece]),
        Part::Piece(frame, piece, vec![3, 4]),
        Part::Extra,
        Part::Fragment(Bytes([1; _]), 2, vec![3]),
        Part::Address(seat(1), ([127, 0, 0, 1], 9).into()),
        Part::Skipped,
        Part::Trail(frame, vec![print]),
        Part::Prints(frame, vec![(seat(3), 4, vec![print])]),
        Part::Sheet(Sheet {
            seat: seat(3),
            term: 4,
            first: frame,
            prints: vec![Span { value: print, frames: 5 }],
        }),
        Part::Sequel(Sequel::new(claim.clone(), 5, &claim.cell(frame - 5).unwrap())),
    ];
    use Redundancy::*;
    let needs = [Need::Inputs, Need::Snapshot, Need::Nothing, Need::Leave, Need::Game];
    let redundancies = [Sparse, Light, Plain, Sometimes].into_iter().cycle();
    parts.extend(needs.into_iter().zip(redundancies).map(|it| Part::Report(report(it.0, it.1))));
    parts.extend(messages.into_iter().map(|it| Part::Gossip(it.into())));
    parts
}

/// The roll as a snapshot holds it, and its digest, after one frame.
fn roll() -> Roll {
    let mut roll = Roll::new(Seats::USUAL, Seats::first(7));
    let cell = |seat: Seat| Cell { value: seat.index() as u64, mark: mark(Stance::Racing) };
    let cells = PerSeat::usual(|seat| (seat.index() < 6).then(|| cell(seat)));
    roll.step(&cells, Rules::new(120, 10_000), &mut Vec::new());
    roll
}

#[test]
fn nothing_that_is_sent_or_signed_changes_within_a_version() {
    let roster = serde_json::json!({ "race": "pinned", "keys": [key(0).public(), key(1).public()],
        "first_lives": [Bytes([1; 8]), Bytes([2; 8])] });
    let mut context = SigningContext::new(serde_json::from_value::<Roster>(roster).unwrap());
    let [link, _] = LinkKey::pair(&context, &key(0), seat(0), seat(1)).unwrap();
    let header = Header { from: seat(0), life: Bytes([1; _]), stamp: 0x7_bcde };
    let conditions = Conditions::new(&Config::default(), "rules".into(), Bytes([1; _]));
    let snapshot = Snapshot::new(&roll(), &[seat(1)], vec![7; 2000], &encode(&roll()));
    let mut lines = vec![
        conditions.hash().0.into(),
        encode(&snapshot.checkpoint),
        link.receipt(&Bytes([1; _])).0.into(),
    ];
    for part in parts(&mut context) {
        lines.extend([encode(&part), part.packed()]);
    }
    for is_short in [false, true] {
        let mut packet = Packet::default();
        packet.push(&Part::Extra);
        lines.push(packet.authenticate_with(&header, is_short, &link).into());
    }
    // The seats past the usual ones.
    let mut mark = Mark { lacked: Seats::first(10), ..Mark::default() };
    mark.ready.set(seat(9), Some(1));
    let held =
        Held::new(&PerSeat::from_fn(|it| Frame(20 - it.index() as i32))).among(Seats::first(11));
    let wide = Part::Report(Report {
        held,
        heard: Seats::first(9),
        terms: mark.ready,
        ..Report::default()
    });
    lines.extend([encode(&mark), encode(&wide), wide.packed()]);
    lines.dedup();
    let now = String::from_iter(lines.iter().map(|line| hex::encode(line) + "\n"));
    let file = format!("../../fixtures/protocol-{PROTOCOL_VERSION}/wire.txt");
    if is_repinning() {
        std::fs::write(&file, &now).unwrap();
    }
    let pinned =
        std::fs::read_to_string(&file).unwrap_or_else(|_| panic!("{file} should be:\n{now}"));
    let advice =
        "the wire has changed, so it needs a new version, or if this one is unreleased, .ci/repin";
    pinned.lines().zip(now.lines()).for_each(|(then, now)| assert_eq!(then, now, "{advice}"));
    assert_eq!(pinned.len(), now.len(), "{advice}");
    // Nor is there a new kind of part, message or ruling.
    for tags in [&[18][..], &[4, 11], &[4, 4, 0, 0, 0, 0, 7]] {
        assert!(Part::unpack(&[tags, &[0; 1000]].concat()).is_none(), "{advice}");
    }
}
