//! The gaps that this peer's line has had, from which it expects more.
//!
//! A *spell* is a time in which the line is a spike late without a break. One that lasts is an *outage*, be it a
//! cut or a standing queue. That says nothing of spikes to come, and is forgotten unless it soon follows another.

use std::collections::VecDeque;

use super::SPIKE;
use crate::FRAMES_PER_SECOND;
use crate::protocol::roll::MOST_DROPS;

/// The seconds for which a gap is remembered.
const MEMORY: usize = 20;

#[derive(Debug)]
pub struct Gaps {
    /// The longest of each recent second, newest first.
    longest: VecDeque<i32>,
    spell: Option<Spell>,
    seconds_since_outage: usize,
    /// Whether there has been a spike in this race, once there have been jurors enough to tell.
    had_spike: Option<bool>,
}

#[derive(Debug, Default)]
struct Spell {
    beats: i32,
    /// The beats since the line was first in time again.
    over: i32,
    /// Its longest silence of about the last second, and the beat of that.
    silence: (i32, i32),
    had_spike_before: Option<bool>,
    is_outage: bool,
    is_forgotten: bool,
    is_hopeless: bool,
}

impl Default for Gaps {
    fn default() -> Gaps {
        let longest = [0; MEMORY].into();
        Gaps { longest, spell: None, seconds_since_outage: MEMORY, had_spike: None }
    }
}

impl Gaps {
    pub fn handle_second(&mut self) {
        self.longest.pop_back();
        self.longest.push_front(0);
        self.seconds_since_outage += 1;
    }

    /// Takes a beat's `gap`, how `late` the line is, and for how long nothing has come.
    pub fn handle_beat(&mut self, gap: i32, late: i32, silence: i32) {
        if late.max(gap) >= SPIKE {
            let fresh = Spell { had_spike_before: self.had_spike, ..Spell::default() };
            let spell = self.spell.get_or_insert(fresh);
            spell.beats += 1;
            spell.over += i32::from(spell.over > 0);
            if silence >= spell.silence.0 || spell.beats > spell.silence.1 + FRAMES_PER_SECOND {
                spell.silence = (silence, spell.beats);
            }
        } else if let Some(spell) = &mut self.spell {
            spell.over += 1;
        }
        if self.spell.as_ref().is_some_and(|it| it.beats >= MOST_DROPS) {
            self.note_outage();
        }
        // Catching up belongs to the outage.
        self.spell.take_if(|it| it.over > if it.is_outage { MOST_DROPS } else { 0 });
        if !self.is_in_a_lone_outage() {
            self.longest[0] = self.longest[0].max(gap);
        }
    }

    /// Takes whether this spell is beyond what any delay makes up for.
    pub fn handle_hopeless(&mut self, is_hopeless: bool) {
        self.spell.iter_mut().for_each(|spell| spell.is_hopeless = is_hopeless);
        if is_hopeless {
            self.note_outage();
        }
    }

    fn note_outage(&mut self) {
        let Some(spell) = &mut self.spell else { return };
        let is_lone = std::mem::take(&mut self.seconds_since_outage) >= MEMORY;
        if !std::mem::replace(&mut spell.is_outage, true) && is_lone {
            (spell.is_forgotten, self.had_spike) = (true, spell.had_spike_before);
            (self.longest[0], self.longest[1]) = (0, 0);
        }
    }

    pub fn is_hopeless(&self) -> bool {
        self.spell.as_ref().is_some_and(|it| it.is_hopeless)
    }

    /// There are jurors enough to tell that a spike is this line's.
    pub fn handle_sure_jury(&mut self) {
        self.had_spike = self.had_spike.max(Some(self.has_spiked()));
    }

    pub fn had_spike(&self) -> Option<bool> {
        self.had_spike
    }

    pub fn has_spiked(&self) -> bool {
        self.longest.iter().any(|&gap| gap >= SPIKE)
    }

    pub fn is_in_a_lone_outage(&self) -> bool {
        self.spell.as_ref().is_some_and(|it| it.is_forgotten)
    }

    /// How much longer the way in has just become, if that was sudden.
    pub fn longest_silence(&self) -> i32 {
        self.spell.as_ref().map_or(0, |it| it.silence.0)
    }

    /// The third longest. One gap can fall in two seconds, and is no reason to expect another.
    pub fn common(&self) -> i32 {
        let longest =
            |[a, b, c]: [i32; 3], &gap: &i32| [a.max(gap), b.max(a.min(gap)), c.max(b.min(gap))];
        self.longest.iter().fold([0; 3], longest)[2]
    }
}
