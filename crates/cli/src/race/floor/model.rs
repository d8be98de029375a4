//! The cryptography that no peer of this protocol can do without, and nothing else.

use std::hint::black_box;

use anyhow::{Context, Result, ensure};
use skidline_sync::wire::{Header, LinkKey, Packet, Run, Signed, SigningContext};
use skidline_sync::{Bytes, Frame, Roster, Seat, SecretKey, USUAL_SEATS};

const OTHERS: usize = USUAL_SEATS - 1;
/// A button's stream has a new run in one beat of so many: three presses and releases a second, and a mark now and then.
const BEATS_IN_A_RUN: usize = 9;
/// The beats for which it has different runs to check.
const ROUNDS: usize = 16;

/// What the model's player has in hand.
#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
pub enum Controls {
    Button,
    /// Every frame of every stream is a new run.
    Stick,
}

pub struct Model {
    controls: Controls,
    context: SigningContext,
    me: (Seat, SecretKey),
    links: Vec<LinkKey>,
    runs: Vec<Signed<Run>>,
    packet: Packet,
}

impl Model {
    pub fn new(controls: Controls) -> Result<Model> {
        let keys = Vec::from_iter((1..=USUAL_SEATS).map(|it| SecretKey::from_seed([it as u8; 32])));
        let public = Vec::from_iter(keys.iter().map(SecretKey::public));
        let roster = Roster::new("", &public, &[Bytes([1; 8]); USUAL_SEATS])?;
        let seats = Vec::from_iter(roster.seats().iter().zip(keys));
        let (context, (me, others)) = (SigningContext::new(roster), (&seats[0], &seats[1..]));
        let link = |it: &(Seat, _)| Some(LinkKey::pair(&context, &me.1, me.0, it.0)?[0].clone());
        let links = others.iter().map(link).collect::<Option<_>>().context("a weak key")?;
        let runs =
            others.iter().cycle().take(OTHERS * ROUNDS).zip(0..).map(|((seat, key), last)| {
                context.sign(key, *seat, Run { last: Frame(last), ..Run::default() })
            });
        let (runs, me) = (runs.collect(), me.clone());
        Ok(Model { controls, context, me, links, runs, packet: Packet::default() })
    }

    /// Does the work of one frame.
    pub fn beat(&mut self, frame: u32) -> Result<()> {
        let header = Header { from: self.me.0, life: Bytes([0; 4]), stamp: frame };
        for link in &self.links {
            self.packet.push_encoded(&[0; 48]);
            black_box(link.open(self.packet.authenticate(&header, link), None));
            // A chain link, and a word and a print each way.
            let hash = black_box(Bytes::<16>::of(&[frame as u8; 17]));
            (0..4).for_each(|_| _ = black_box(link.receipt(black_box(&hash))));
        }
        let runs = &self.runs[frame as usize % ROUNDS * OTHERS..][..OTHERS];
        let turn = frame as usize % BEATS_IN_A_RUN;
        let are_signed = match self.controls {
            Controls::Stick => self.context.check_all(&Vec::from_iter(runs)),
            Controls::Button => runs.get(turn).is_none_or(|run| self.context.check(run)),
        };
        ensure!(are_signed, "the model's own signatures fail");
        if self.controls == Controls::Stick || turn == 0 {
            black_box(self.context.sign(&self.me.1, self.me.0, runs[0].body.clone()));
        }
        Ok(())
    }
}
