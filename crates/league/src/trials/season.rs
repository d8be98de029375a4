//! A simulated season, rated by the league's own code. It is run with quitters and again with the same players racing on.
//!
//! `journal/abandoned-races.md` explains the model, and has its figures.

use std::f64::consts::TAU;

use fastrand::Rng;
use skidline_terminal::say;

use crate::rating::{Fate, Form, rate};

/// Of each so many players, in order of skill, one is a quitter, three are its friends, and one is watched.
const BLOCK: usize = 32;
const QUITTER: usize = 5;
const WATCHED: usize = 20;
const SKILL_SPREAD: f64 = 7.0;
/// How far one race strays from a player's skill.
const LUCK: f64 = 4.0;
/// A spin costs this much, at once, and its player knows before any certificate does.
const SPIN: f64 = 15.0;
const SPINS_PER_RACE: f64 = 0.1;
const CHECKPOINTS: usize = 30;
/// What the watched player may lose, and what chance alone can give a quitter, in places in a hundred.
const A_FEW: f64 = 3.0;
const CHANCE: f64 = 0.5;

#[derive(Clone, clap::Args)]
pub struct Arguments {
    /// A multiple of 32.
    #[arg(long, default_value_t = 4096, value_parser = clap::value_parser!(u32).range(64..))]
    players: u32,
    /// For each player.
    #[arg(long, default_value_t = 300, value_parser = clap::value_parser!(u32).range(2..))]
    races: u32,
    /// The share of a watched honest player's races that have a quitter.
    #[arg(long, default_value_t = 0.1)]
    meets: f64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// How abandoned races are rated.
    #[arg(long, value_enum, default_value_t = Rule::League)]
    rule: Rule,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Rule {
    /// As they stood.
    League,
    /// They don't count.
    Ignore,
    /// As they stood, and a void wins its leader as much as a finish.
    FullVoids,
}

/// Who pulls the plug with the quitter.
#[derive(Clone, Copy, Debug, PartialEq)]
enum With {
    /// Of eight seats. The race goes on, and its result ranks the quitter last.
    Nobody,
    /// Of two seats.
    NobodyInADuel,
    /// Three friends, who get into every one of its races.
    Friends,
    /// Of eight seats. A throwaway key in a ninth voids the race when it is told to.
    ACheater,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum When {
    /// In the lower half, near the end.
    Losing,
    /// In the upper half, in mid race, with a rival close behind.
    BarelyAhead,
    /// At a spin that the last certificate does not show.
    Spun,
    /// The same, but only while it leads.
    SpunWhileLeading,
}

/// Says whether no quitter gained, but by locking in a lead, and no watched player lost more than a few places.
pub fn run(arguments: &Arguments) -> bool {
    say!("Places in a hundred gained, against the same season with everyone racing on.\n");
    say!(
        "| quits with | when | races quit, % | quitter | its friends | honest: races abandoned, % | honest | among the honest |"
    );
    say!("|---|---|--:|--:|--:|--:|--:|--:|");
    let mut is_sound = true;
    for with in [With::Nobody, With::NobodyInADuel, With::Friends, With::ACheater] {
        let whens = [When::Losing, When::BarelyAhead, When::Spun, When::SpunWhileLeading];
        let (base, seasons) = std::thread::scope(|scope| {
            let seasons =
                whens.map(|when| scope.spawn(move || Season::play(arguments, with, Some(when))));
            (
                Season::play(arguments, with, None),
                seasons.map(|it| it.join().expect("a season ends")),
            )
        });
        for (when, it) in whens.iter().zip(seasons) {
            let gain = |role: usize| it.places[role] - base.places[role];
            let (quitter, honest) = (gain(QUITTER), gain(WATCHED));
            let among = it.among_the_honest - base.among_the_honest;
            let friends = (1..=3).map(|n| gain(QUITTER + n)).sum::<f64>() / 3.0;
            let friends = if with.has_friends() { format!("{friends:+.1}") } else { String::new() };
            let [quit, met] = [QUITTER, WATCHED].map(|role| it.broken[role]);
            say!(
                "| {with:?} | {when:?} | {quit:.1} | {quitter:+.1} | {friends} | {met:.1} | {honest:+.1} | {among:+.1} |"
            );
            // L21: those who can deny a result can lock in a lead. L316: a void can forestall a defeat that no standings show yet.
            let is_excused = match with {
                With::Nobody => false,
                With::NobodyInADuel | With::Friends => *when != When::Losing,
                With::ACheater => matches!(when, When::Spun | When::SpunWhileLeading),
            };
            is_sound &= (quitter <= CHANCE || is_excused) && honest.min(among) >= -A_FEW;
        }
    }
    is_sound
}

impl With {
    fn has_friends(self) -> bool {
        self == With::Friends
    }
}

struct Season {
    forms: Vec<Form>,
    skills: Vec<f64>,
    /// By role: the mean place in a hundred from the bottom, over the last quarter of the season.
    places: [f64; BLOCK],
    /// The same for the watched players, on a board without the quitters and their friends, whose fall lifts everyone.
    among_the_honest: f64,
    /// By role: the races in a hundred in which someone pulled the plug.
    broken: [f64; BLOCK],
}

impl Season {
    fn play(arguments: &Arguments, with: With, when: Option<When>) -> Season {
        let (count, rounds) =
            (arguments.players as usize / BLOCK * BLOCK, arguments.races as usize);
        let mut rng = Rng::with_seed(arguments.seed);
        let mut skills = Vec::from_iter((0..count).map(|_| SKILL_SPREAD * normal(&mut rng)));
        skills.sort_by(f64::total_cmp);
        let (forms, places, broken) = (vec![Form::default(); count], [0.0; BLOCK], [0.0; BLOCK]);
        let mut season = Season { forms, skills, places, among_the_honest: 0.0, broken };
        let (each, last_rounds) = (100.0 / (count / BLOCK) as f64, rounds.div_ceil(4));
        for round in 0..rounds {
            // Each player has the same luck in both seasons, whoever the rivals are.
            let luck = Vec::from_iter((0..count).map(|_| rng.u64(..)));
            for table in season.seat(with, arguments.meets, &mut rng.fork()) {
                if season.race(&table, &luck, with, when, arguments.rule) {
                    table.iter().for_each(|it| season.broken[it % BLOCK] += each / rounds as f64);
                }
            }
            if round >= rounds - last_rounds {
                let mut board = Vec::from_iter(0..count);
                board.sort_by(|&a, &b| season.forms[a].score().total_cmp(&season.forms[b].score()));
                let share =
                    |place: usize, of: usize| place as f64 / of as f64 * each / last_rounds as f64;
                for (place, player) in board.iter().enumerate() {
                    season.places[player % BLOCK] += share(place, count);
                }
                board.retain(|it| !(QUITTER..QUITTER + 4).contains(&(it % BLOCK)));
                let watched = (0..board.len()).filter(|&place| board[place] % BLOCK == WATCHED);
                season.among_the_honest +=
                    watched.map(|place| share(place, board.len())).sum::<f64>();
            }
        }
        season
    }

    /// Tables of like ratings. A quitter has the first seat of its own, and its friends the next.
    fn seat(&self, with: With, meets: f64, rng: &mut Rng) -> Vec<Vec<usize>> {
        let (size, party) = (
            if with == With::NobodyInADuel { 2 } else { 8 },
            if with.has_friends() { 4 } else { 1 },
        );
        let near = Vec::from_iter(self.forms.iter().map(|it| it.rating + normal(rng)));
        let gap = |a: usize, b: usize| (near[a] - near[b]).abs();
        let everyone = 0..self.forms.len();
        let quitters = everyone.clone().filter(|it| it % BLOCK == QUITTER);
        let mut tables = Vec::from_iter(quitters.map(|it| Vec::from_iter(it..it + party)));
        let mut rest = Vec::new();
        for player in everyone.filter(|it| !(QUITTER..QUITTER + party).contains(&(it % BLOCK))) {
            let with_room = tables.iter_mut().filter(|it| it.len() < size);
            let nearest =
                || with_room.min_by(|a, b| gap(a[0], player).total_cmp(&gap(b[0], player)));
            match (player % BLOCK == WATCHED && rng.f64() < meets).then(nearest).flatten() {
                Some(table) => table.push(player),
                None => rest.push(player),
            }
        }
        rest.sort_by(|&a, &b| near[a].total_cmp(&near[b]));
        for table in &mut tables {
            while table.len() < size {
                let at = rest.partition_point(|&it| near[it] < near[table[0]]);
                let others = (at..rest.len()).chain((0..at).rev());
                let at = others.into_iter().find(|&at| rest[at] % BLOCK != WATCHED);
                table.push(rest.remove(at.expect("most players are not watched")));
            }
        }
        tables.extend(rest.chunks(size).map(Vec::from));
        tables
    }

    /// Says whether the plug was pulled.
    fn race(
        &mut self,
        table: &[usize],
        luck: &[u64],
        with: With,
        when: Option<When>,
        rule: Rule,
    ) -> bool {
        let (size, has_quitter) = (table.len(), table[0] % BLOCK == QUITTER);
        let runs = Vec::from_iter(
            table.iter().map(|&it| Run::draw(self.skills[it], luck[it], has_quitter)),
        );
        let place = |seat: usize, at| {
            runs.iter().filter(|it| it.lead[at] > runs[seat].lead[at]).count() + 1
        };
        let quits = |&at: &usize| match when {
            None => false,
            Some(When::Losing) => at == CHECKPOINTS - 2 && place(0, at) > size / 2,
            Some(When::BarelyAhead) => {
                let is_close =
                    |it: &Run| (0.0..LUCK / 8.0).contains(&(runs[0].lead[at] - it.lead[at]));
                (10..13).contains(&at) && place(0, at) <= size / 2 && runs[1..].iter().any(is_close)
            }
            Some(When::Spun) => runs[0].spin == Some(at + 1),
            Some(When::SpunWhileLeading) => {
                runs[0].spin == Some(at + 1) && place(0, at) <= size.div_ceil(4)
            }
        };
        let quit = (1..CHECKPOINTS).find(quits).filter(|_| has_quitter);
        let fates = |at| {
            (0..size)
                .map(move |seat| Fate { place: Some(place(seat, at) as u8), ..Fate::default() })
        };
        let forms = Vec::from_iter(table.iter().map(|&it| self.forms[it]));
        let fates: Vec<_> = match (quit, rule) {
            (None, _) => fates(CHECKPOINTS).collect(),
            (Some(_), _) if with == With::Nobody => {
                let last = Fate { place: Some(9), ..Fate::default() };
                [last].into_iter().chain(fates(CHECKPOINTS).skip(1)).collect()
            }
            (Some(_), Rule::Ignore) => return true,
            (Some(at), Rule::League) if with == With::ACheater => {
                fates(at).map(|it| Fate { is_cut_short: true, ..it }).collect()
            }
            (Some(at), Rule::League | Rule::FullVoids) => fates(at).collect(),
        };
        table
            .iter()
            .zip(rate(&forms, &fates))
            .for_each(|(&it, change)| self.forms[it].apply(&change));
        quit.is_some()
    }
}

/// One player's race.
struct Run {
    /// How far ahead of par, at each checkpoint.
    lead: [f64; CHECKPOINTS + 1],
    /// The first checkpoint that shows a spin.
    spin: Option<usize>,
}

impl Run {
    /// A random walk, drawn from its end, since most races need nothing else.
    fn draw(skill: f64, luck: u64, is_in_full: bool) -> Run {
        let (mut rng, mut lead) = (Rng::with_seed(luck), [0.0; CHECKPOINTS + 1]);
        let spin = (rng.f64() < SPINS_PER_RACE).then(|| rng.usize(2..=CHECKPOINTS));
        lead[CHECKPOINTS] = skill + LUCK * normal(&mut rng);
        for at in (1..CHECKPOINTS).rev().filter(|_| is_in_full) {
            let share = at as f64 / (at + 1) as f64;
            lead[at] = share * lead[at + 1]
                + LUCK * (share / CHECKPOINTS as f64).sqrt() * normal(&mut rng);
        }
        lead[spin.unwrap_or(CHECKPOINTS + 1)..].iter_mut().for_each(|it| *it -= SPIN);
        Run { lead, spin }
    }
}

pub(crate) fn normal(rng: &mut Rng) -> f64 {
    (-2.0 * (1.0 - rng.f64()).ln()).sqrt() * (TAU * rng.f64()).cos()
}

#[cfg(test)]
mod tests;
