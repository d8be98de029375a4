//! A party with a member who says anything at all, as its host or as a guest.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use arbitrary::{Result, Unstructured};
use skidline_party::{Contact, Core, Event, Invitation, MAX_MESSAGE, Options, Start, To};
use skidline_sync::{Life, MAX_SEATS, PublicKey, SecretKey, Time};

use crate::damage;

struct Party {
    cores: Vec<Core>,
    keys: Vec<PublicKey>,
    liar: usize,
    now: Time,
    last_datagram: Vec<u8>,
    /// By the life that an honest member has in it.
    starts: BTreeMap<Life, Start>,
    lives: BTreeSet<Life>,
}

/// Nothing may panic, no honest member's life may be in two races, and none may be seated with a choice that it did not make.
///
/// Says whether an honest member got as far as a race.
pub fn play(script: &[u8]) -> bool {
    let Some((liar, script)) = script.split_first() else { return false };
    let mut party = Party::new(usize::from(liar % 3));
    let _out_of_script = party.run(&mut Unstructured::new(script));
    !party.lives.is_empty()
}

impl Party {
    fn new(liar: usize) -> Party {
        let key = |number| SecretKey::from_seed([number; 32]);
        let keys = Vec::from_iter((0..3).map(|it| key(it).public()));
        let invitation = Invitation::open([7; 16], Contact { key: keys[0], address: Vec::new() });
        let member = |number| {
            let make = if number == 0 { Core::host } else { Core::join };
            let core =
                make(key(number), invitation.clone(), Options::default(), [number; 32], Time(0));
            let mut core = core.expect("the options are the usual ones");
            core.choose(&[number]).expect("it is short");
            core
        };
        let (now, last_datagram, starts, lives) = Default::default();
        let mut party = Party {
            cores: (0..3).map(member).collect(),
            keys,
            liar,
            now,
            last_datagram,
            starts,
            lives,
        };
        (0..20).for_each(|_| party.step(Duration::from_millis(50)));
        party
    }

    fn run(&mut self, script: &mut Unstructured) -> Result<()> {
        while !script.is_empty() {
            let victim = (self.liar + script.int_in_range(1..=2)?) % 3;
            let (to, now) = (self.keys[victim], self.now);
            match script.int_in_range(0..=15)? {
                0 | 1 => {
                    let mut message = script.choose(&self.cores[self.liar].own_words())?.clone();
                    damage::binary(script, &mut message)?;
                    self.cores[self.liar].send_unchecked(&to, &message);
                }
                2 => {
                    // Such as the other member's pledge, or its vouch.
                    let stolen =
                        script.choose(&self.cores[3 - self.liar - victim].own_words())?.clone();
                    self.cores[self.liar].send_unchecked(&to, &stolen);
                }
                3 => {
                    let forged = self.cores[self.liar].forge(&to, &damage::bytes(script, 48)?);
                    self.cores[victim].receive(now, &forged.unwrap_or_default());
                }
                4 => {
                    damage::binary(script, &mut self.last_datagram)?;
                    self.cores[victim].receive(now, &self.last_datagram);
                }
                5..=7 => {
                    for core in &mut self.cores {
                        let _unless_it_hosts = core.start();
                        core.set_ready(true);
                    }
                }
                8 => self.cores.iter_mut().for_each(Core::end_race),
                9 => self.step(Duration::from_millis(script.int_in_range(0..=4000)?)),
                _ => (0..3).for_each(|_| self.step(Duration::from_millis(20))),
            }
        }
        Ok(())
    }

    fn step(&mut self, span: Duration) {
        self.now += span;
        for at in 0..3 {
            let mut sent = Vec::new();
            self.cores[at].tick(self.now, |to, datagram| sent.push((*to, datagram.to_vec())));
            for (to, datagram) in sent {
                if let Some(to) = self.keys.iter().position(|it| *it == to) {
                    self.cores[to].receive(self.now, &datagram);
                }
                self.last_datagram = datagram;
            }
            while let Some(event) = self.cores[at].poll() {
                self.act_on(at, event);
            }
        }
    }

    fn act_on(&mut self, at: usize, event: Event) {
        let core = &mut self.cores[at];
        match event {
            Event::Load(start) => {
                assert!(start.roster().seat_of(&self.keys[at]).is_some());
                for honest in (0..3).filter(|&it| it != self.liar) {
                    if let Some(entry) =
                        start.call().seats.iter().find(|it| it.key == self.keys[honest])
                    {
                        assert_eq!(entry.choice, [honest as u8]);
                        assert_eq!(
                            *self.starts.entry(entry.pledge.life).or_insert(*start.clone()),
                            *start
                        );
                    }
                }
                core.loaded();
            }
            Event::Go => {
                if let Ok(setup) = core.take_setup() {
                    assert!(self.lives.insert(setup.life) && setup.config.problem().is_none());
                }
            }
            Event::Message { bytes, .. } => assert!(bytes.len() <= MAX_MESSAGE),
            Event::Joined(place) => {
                assert!(usize::from(place) < MAX_SEATS);
                let _unless_it_has_gone = core.send(To::One(place), b"hello");
            }
            _ => {
                let (cup, invitation) = (core.cup(), core.invitation());
                assert!(cup.raced <= cup.races && core.contacts().len() <= 6 * MAX_SEATS);
                assert_eq!(invitation.to_string().parse::<Invitation>().ok(), Some(invitation));
            }
        }
    }
}
