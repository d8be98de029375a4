//! Feeds that lie. Each passes on an honest racer's stream with something changed, and may have a racer's key.

use skidline_lab::plan::Plan;
use skidline_lab::record::Record;
use skidline_protocol::wire::{Ballot, Log, Ruling, SigningContext};
use skidline_sync::{Frame, Hash, Roster, Time};
use skidline_watch::wire::{Answer, Ask, Datagram, Item, Visit};
use skidline_watch::{Address, Carrier, Lie, News, Options, Status};

use crate::air::{Port, STANDS, address};
use crate::stadium::{Fan, Stadium, at, plan, seat};

const HONEST: u16 = 0;
const SOURCE: u16 = 1;
const LIAR: u16 = 50;

/// What the liar knows, as it decides what to send for an item.
struct Known<'a> {
    plan: &'a Plan,
    log: Log,
    context: SigningContext,
    now: Time,
}

/// Stands between one spectator and the source, on links that lose nothing.
struct Liar<'a> {
    port: Port,
    known: Known<'a>,
    visit: Visit,
    /// What has come from the source and is no item yet, how much has come, and how much has gone on.
    stream: Vec<u8>,
    came: u64,
    went: u64,
}

impl Liar<'_> {
    fn new(plan: &Plan, port: Port) -> Liar<'_> {
        let (log, context) = (Log::new(&plan.roster), SigningContext::new(plan.roster.clone()));
        let known = Known { plan, log, context, now: Time(0) };
        Liar { port, known, visit: Visit::default(), stream: Vec::new(), came: 0, went: 0 }
    }

    fn tick(&mut self, edit: &mut impl FnMut(Item, &Known) -> Vec<u8>) {
        while let Some((from, bytes)) = self.port.receive() {
            let to = address(if from == address(SOURCE) { STANDS } else { SOURCE });
            match Datagram::from_bytes(&bytes).unwrap() {
                Datagram::Ask(visit, ask) => {
                    if std::mem::replace(&mut self.visit, visit) != visit {
                        (self.stream, self.came, self.went) = Default::default();
                    }
                    let ask = Ask { have: self.came, gaps: Vec::new(), ..ask };
                    self.port.send(to, &Datagram::Ask(visit, ask).to_bytes());
                }
                Datagram::Answer(visit, Answer::Data(_, bytes)) if visit == self.visit => {
                    self.came += bytes.len() as u64;
                    self.stream.extend(bytes);
                    self.pass_on(to, edit);
                }
                _ => self.port.send(to, &bytes),
            }
        }
    }

    fn pass_on(&mut self, to: Address, edit: &mut impl FnMut(Item, &Known) -> Vec<u8>) {
        let mut out = Vec::new();
        while let Some((item, length)) = Item::first_in(&self.stream) {
            self.stream.drain(..length);
            let Known { log, context, .. } = &mut self.known;
            if let Some(Item::Ruling(entry)) = &item
                && log.is_next(entry, context)
            {
                log.push(entry.clone(), context);
            }
            out.extend(edit(item.unwrap(), &self.known));
        }
        for bytes in out.chunks(500).chain([&[][..]]) {
            let data = Datagram::Answer(self.visit, Answer::Data(self.went, bytes.into()));
            self.port.send(to, &data.to_bytes());
            self.went += bytes.len() as u64;
        }
    }
}

/// A spectator comes at `from`, and can reach the honest feed only once the liar has given it a place.
fn watch_with(
    plan: &Plan,
    from: f64,
    mut edit: impl FnMut(Item, &Known) -> Vec<u8>,
) -> (Fan, Record) {
    let mut stadium = Stadium::new(plan);
    stadium.admit(at(from), [HONEST, LIAR], &Options::default());
    let mut liar = Liar::new(plan, stadium.port(LIAR));
    let record = stadium.run(|stadium, now| {
        stadium.air.borrow_mut().down =
            stadium.fans[0].news.is_empty().then_some(HONEST).into_iter().collect();
        liar.known.now = now;
        liar.tick(&mut edit);
    });
    let mut fan = stadium.fans.remove(0);
    assert_eq!(fan.news[0], News::Fed(address(LIAR)));
    assert_eq!(fan.news.last(), Some(&News::Fed(address(HONEST))), "{:?}", fan.news);
    fan.ended_as(&record);
    let has_strayed = fan.count(|it| matches!(it, News::Strayed(_))) > 0;
    assert!(has_strayed || fan.false_frames(&record, seat(0)) == 0);
    (fan, record)
}

fn race() -> Plan {
    plan(5, 20, "[game]\nstate_bytes = 9000\n[[fault]]\nat_s = 7.0\nkind = \"quit\"\nseats = [4]")
}

/// The spectator comes in mid-race. It must name the lie, show nothing false, and never go back.
fn is_caught(lie: Lie, mut edit: impl FnMut(&mut Item, &Known)) {
    let (mut fan, _) = watch_with(&race(), 5.0, |mut item, known| {
        edit(&mut item, known);
        item.to_bytes()
    });
    assert_eq!(fan.news[1..], [News::Caught(address(LIAR), lie), News::Fed(address(HONEST))]);
    let is_load = |it: &&skidline_sync::Event<_>| matches!(it, skidline_sync::Event::Loaded { .. });
    assert_eq!(fan.seen().events.iter().filter(is_load).count(), 1);
}

#[test]
fn another_roster_is_caught() {
    is_caught(Lie::Roster, |item, known| {
        if let Item::Roster(json) = item {
            let keys = known.plan.keys.0.each_ref().map(|key| key.public());
            *json = serde_json::to_string(
                &Roster::new(known.plan.roster.race(), &keys[1..6], &[Default::default(); 5])
                    .unwrap(),
            )
            .unwrap();
        }
    });
}

#[test]
fn other_rules_are_caught() {
    is_caught(Lie::Conditions, |item, _| {
        if let Item::Conditions(conditions) = item {
            let json = serde_json::to_string(conditions).unwrap();
            *conditions = serde_json::from_str(&json.replace("10000", "10001")).unwrap();
        }
    });
}

#[test]
fn a_changed_ruling_is_caught() {
    is_caught(Lie::Ruling, |item, _| {
        if let Item::Ruling(entry) = item
            && let Ballot::Precommit(Ruling::Record { decisions, .. }) = &mut entry.body.ballot
        {
            decisions[0].seat = seat(0);
        }
    });
}

#[test]
fn a_ruling_of_a_minority_is_caught() {
    is_caught(Lie::Ruling, |item, _| {
        if let Item::Ruling(entry) = item {
            entry.signatures.truncate(2);
        }
    });
}

#[test]
fn a_changed_input_is_caught() {
    is_caught(Lie::Inputs, |item, known| {
        if let Item::Claim(claim) = item
            && known.now > at(8.0)
        {
            claim.run.body.spans[0].value ^= 1;
        }
    });
}

#[test]
fn an_input_that_is_held_longer_than_its_chain_shows_is_caught() {
    is_caught(Lie::Inputs, |item, _| {
        if let Item::Claim(claim) = item {
            claim.same.iter_mut().for_each(|(frames, _)| *frames += 1);
        }
    });
}

#[test]
fn a_snapshot_that_a_minority_certifies_is_caught() {
    is_caught(Lie::Certificate, |item, _| {
        if let Item::Join(Some(certificate)) = item {
            certificate.signatures.truncate(2);
        }
    });
}

#[test]
fn a_changed_certificate_is_caught() {
    is_caught(Lie::Certificate, |item, _| {
        if let Item::Certificate(certificate) = item {
            certificate.body.state = Hash::default();
        }
    });
}

#[test]
fn one_changed_bit_of_a_snapshot_is_caught() {
    let mut pieces = 0;
    is_caught(Lie::Snapshot, |item, _| {
        if let Item::Piece(piece) = item {
            pieces += 1;
            piece[0] ^= u8::from(pieces == 9);
        }
    });
}

#[test]
fn a_result_with_too_few_signers_is_caught() {
    is_caught(Lie::Result, |item, _| {
        if let Item::Result(json) = item {
            let mut file: serde_json::Value = serde_json::from_str(json).unwrap();
            file["signatures"].as_object_mut().unwrap().retain(|seat, _| seat == "0");
            *json = file.to_string();
        }
    });
}

#[test]
fn junk_is_caught() {
    let junk = |item: Item, known: &Known| {
        if known.now > at(8.0) { vec![0xff; 9] } else { item.to_bytes() }
    };
    let (fan, _) = watch_with(&race(), 5.0, junk);
    assert_eq!(fan.news[1], News::Caught(address(LIAR), Lie::Malformed));
}

/// Nothing that it sends is false, so it is only left.
fn is_left(withholds: impl Fn(&Item, &Known) -> bool) -> Fan {
    let edit = |item: Item, known: &Known| {
        if withholds(&item, known) { Vec::new() } else { item.to_bytes() }
    };
    let (fan, _) = watch_with(&plan(4, 24, ""), 0.0, edit);
    assert_eq!(fan.news[1..], [News::Left(address(LIAR)), News::Fed(address(HONEST))]);
    fan
}

#[test]
fn a_feed_that_withholds_one_seat_is_left() {
    is_left(
        |item, known| matches!(item, Item::Claim(it) if it.seat() == seat(2) && known.now > at(5.0)),
    );
}

#[test]
fn a_feed_that_withholds_certificates_is_not_followed_for_long() {
    let fan = is_left(|item, _| matches!(item, Item::Certificate(_)));
    assert!(fan.shown.range(Frame(490)..).all(|(_, &when)| when > at(14.0)));
}

/// Two seats die at once, so no frame can be decided without the strike.
#[test]
fn a_feed_that_hides_a_strike_is_left() {
    let plan = plan(8, 22, "[[fault]]\nat_s = 3.0\nkind = \"kill\"\nseats = [5, 6, 7]");
    let (fan, _) = watch_with(&plan, 0.0, |item, known| {
        let is_hidden = matches!(item, Item::Ruling(_)) && known.log.lineup().turn() > 0;
        if is_hidden { Vec::new() } else { item.to_bytes() }
    });
    assert_eq!(fan.news[1..], [News::Left(address(LIAR)), News::Fed(address(HONEST))]);
}

#[test]
fn a_feed_that_drips_is_left() {
    let (mut held, mut count) = (std::collections::VecDeque::new(), 0);
    let (fan, _) = watch_with(&plan(4, 24, ""), 0.0, |item, _| {
        held.push_back(item.to_bytes());
        count += 1;
        if count % 2 == 0 { held.pop_front().unwrap() } else { Vec::new() }
    });
    assert_eq!(fan.news[1], News::Left(address(LIAR)));
}

/// Only the spectator is shown these inputs, so the race is not void, and every signature is good.
fn with_other_inputs(mut item: Item, known: &Known) -> Vec<u8> {
    if let Item::Claim(claim) = &mut item
        && claim.seat() == seat(1)
    {
        let mut run = claim.run.body.clone();
        run.spans.iter_mut().for_each(|span| span.value ^= 1);
        claim.run = known.context.sign(&known.plan.keys[seat(1)], seat(1), run);
    }
    item.to_bytes()
}

/// The liar's copy of the race is one that an earlier spectator was given, so it has the late certificate from the start.
#[test]
fn a_late_certificate_buys_a_racer_no_more_false_frames() {
    let (plan, mut stream) = (plan(4, 30, ""), Vec::new());
    let mut stadium = Stadium::new(&plan);
    stadium.admit(at(0.0), [LIAR], &Options::default());
    let mut liar = Liar::new(&plan, stadium.port(LIAR));
    stadium.run(|_, _| {
        liar.tick(&mut |item, known| {
            let bytes = item.to_bytes();
            match item {
                Item::Certificate(it) if it.body.frame != Frame(1200) => {}
                Item::Ruling(it) if it.body.height > 0 => {}
                Item::Result(_) => {}
                item => stream.extend(with_other_inputs(item, known)),
            }
            bytes
        });
    });
    let mut pieces = stream.chunks(8000);
    let (fan, _) = watch_with(&plan, 0.0, |_, _| pieces.next().unwrap_or_default().into());
    assert_eq!(fan.news[1], News::Strayed(Frame(480)));
}

/// The liar brings every input, so the honest feed's log alone decides more than its snapshot has.
#[test]
fn a_feed_that_hides_a_ruling_gets_no_honest_one_called_a_liar() {
    let pause = |at, seat, lasts| {
        format!("[[fault]]\nat_s = {at}\nkind = 'pause'\nseats = [{seat}]\nfor_s = {lasts}\n")
    };
    let (plan, mut stream) = (plan(4, 36, &(pause(2.5, 3, 2.2) + &pause(3.7, 2, 4.0))), Vec::new());
    let mut stadium = Stadium::new(&plan);
    stadium.admit(at(0.0), [LIAR], &Options::default());
    let (mut liar, mut hides) = (Liar::new(&plan, stadium.port(LIAR)), false);
    stadium.run(|_, _| {
        liar.tick(&mut |item, _| {
            hides |= matches!(&item, Item::Ruling(it) if matches!(it.body.ballot.value(), Some(Ruling::Resume { .. })));
            if !(hides && matches!(item, Item::Ruling(_) | Item::Result(_))) {
                stream.extend(item.to_bytes());
            }
            item.to_bytes()
        });
    });
    assert!(hides);
    let mut pieces = stream.chunks(8000);
    let (fan, _) = watch_with(&plan, 20.0, |_, _| pieces.next().unwrap_or_default().into());
    assert_eq!(fan.news[1..], [News::Left(address(LIAR)), News::Fed(address(HONEST))]);
}

#[test]
fn a_racer_who_signs_another_race_for_a_spectator_is_found_out_at_the_next_certificate() {
    let (mut fan, record) = watch_with(&race(), 0.0, with_other_inputs);
    assert!(matches!(fan.news[1], News::Strayed(frame) if frame <= Frame(130)), "{:?}", fan.news);
    assert!((1..=131).contains(&fan.false_frames(&record, seat(0))));
}

/// A quorum of the keys has signed a second start. The liar shows that run, which was given up.
#[test]
fn a_run_of_the_race_that_was_given_up_does_not_keep_a_spectator_from_the_real_one() {
    let plan = plan(4, 16, "");
    let context = SigningContext::new(plan.roster.clone());
    let mut stadium = Stadium::new(&plan);
    stadium.admit(at(0.0), [HONEST, LIAR], &Options::default());
    let mut liar = Liar::new(&plan, stadium.port(LIAR));
    let mut edit = |mut item: Item, known: &Known| {
        if let Item::Ruling(entry) = &mut item
            && let Ballot::Precommit(Ruling::Start { lives, .. }) = &mut entry.body.ballot
        {
            lives[seat(0)] = Some(Default::default());
            for (seat, signature) in &mut entry.signatures {
                *signature =
                    context.sign(&known.plan.keys[*seat], *seat, entry.body.clone()).signature;
            }
        }
        item.to_bytes()
    };
    let record = stadium.run(|stadium, _| {
        stadium.air.borrow_mut().down =
            stadium.fans[0].news.is_empty().then_some(HONEST).into_iter().collect();
        liar.tick(&mut edit);
    });
    let fan = &stadium.fans[0];
    assert_eq!(fan.count(|it| matches!(it, News::Strayed(_))), 1, "{:?}", fan.news);
    assert_eq!(fan.spectator.status(), Status::Over);
    fan.ended_as(&record);
}

/// The race's hash does not cover them. A megabyte there would go to all whom the spectator feeds, ahead of any frame.
#[test]
fn a_rosters_terms_of_entry_are_not_believed() {
    let edit = |item: Item, known: &Known| match item {
        Item::Roster(_) => {
            let padded = known.plan.roster.clone().with_build("x".repeat(9000)).with_start_by(1);
            Item::Roster(serde_json::to_string(&padded).unwrap()).to_bytes()
        }
        _ => Vec::new(),
    };
    let (fan, _) = watch_with(&plan(4, 12, ""), 0.0, edit);
    let roster = fan.spectator.roster().unwrap();
    assert_eq!((roster.build().map(str::len), roster.start_by()), (None, None));
}

#[test]
fn a_feed_that_is_a_little_slow_is_left_once_it_is_far_behind() {
    let (plan, mut held) = (plan(2, 150, ""), std::collections::VecDeque::new());
    let mut stadium = Stadium::new(&plan);
    stadium.admit(at(0.0), [LIAR], &Options::default());
    let (mut liar, mut news) = (Liar::new(&plan, stadium.port(LIAR)), Vec::new());
    stadium.run(|stadium, now| {
        liar.tick(&mut |item, _| {
            held.push_back((Time(now.0 * 108 / 100), item.to_bytes()));
            std::iter::from_fn(|| held.pop_front_if(|it| it.0 <= now)).flat_map(|it| it.1).collect()
        });
        // By then it is 9 s behind.
        if now < at(125.0) {
            news.clone_from(&stadium.fans[0].news);
        }
    });
    assert_eq!(news[0], News::Fed(address(LIAR)));
    assert!(news.contains(&News::Left(address(LIAR))));
}

/// The honest feed can be reached from when the spectator has a place at the second liar.
#[test]
#[should_panic(expected = "known issue D1082")]
fn two_feeds_that_withhold_only_the_result_do_not_cost_it() {
    let plan = plan(4, 8, "");
    let mut stadium = Stadium::new(&plan);
    stadium.admit(at(0.0), [HONEST, LIAR, LIAR + 1], &Options::default());
    let mut liars = [LIAR, LIAR + 1].map(|port| Liar::new(&plan, stadium.port(port)));
    let mut edit = |item: Item, _: &Known| match item {
        Item::Result(_) => Vec::new(),
        _ => item.to_bytes(),
    };
    let record = stadium.run(|stadium, _| {
        let feeds = stadium.fans[0].count(|it| matches!(it, News::Fed(_)));
        stadium.air.borrow_mut().down = (feeds < 2).then_some(HONEST).into_iter().collect();
        liars.iter_mut().for_each(|it| it.tick(&mut edit));
    });
    let fan = &mut stadium.fans[0];
    assert!(fan.count(|it| matches!(it, News::Fed(_))) >= 2, "{:?}", fan.news);
    assert!(fan.news.contains(&News::Fed(address(HONEST))), "known issue D1082: {:?}", fan.news);
    fan.ended_as(&record);
}
