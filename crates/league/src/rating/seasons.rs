//! Seasons in which each player's true skill is known. `--nocapture` prints the tables of `journal/ratings.md`.
//!
//! The numbers in `skill.rs` were chosen with 2 and 8 seats, and with the first six of these worlds in view. The rest were written afterwards.

use fastrand::Rng;
use skidline_terminal::say;
use skillratings::MultiTeamOutcome;
use skillratings::weng_lin::{WengLinConfig, WengLinRating, weng_lin_multi_team};

use super::*;
use crate::trials::normal;

const PLAYERS: usize = 1320;
const RACES: usize = 250;
/// After so many races, the order of the board is held against that of the skills.
const LOOKS: [usize; 6] = [1, 3, 10, 30, 100, RACES];

struct World {
    name: &'static str,
    /// About a mean of 0.
    skill: fn(&mut Rng) -> f64,
    /// Of one run, for the player with this number.
    luck: fn(&mut Rng, usize) -> f64,
    /// How far the matcher strays from the order of the ratings.
    looseness: f64,
    /// The share of the players who give way to a newcomer after each race.
    turnover: f64,
    /// How far a skill wanders in each race.
    drift: f64,
}

fn exponential(rng: &mut Rng) -> f64 {
    -(1.0 - rng.f64()).ln()
}

const EVEN: World = World {
    name: "even skills, even luck",
    skill: |rng| 26.0 * (rng.f64() - 0.5),
    luck: |rng, _| 16.0 * (rng.f64() - 0.5),
    looseness: 2.0,
    turnover: 0.0,
    drift: 0.0,
};

const WORLDS: [World; 11] = [
    EVEN,
    World {
        name: "a few stars, and spins",
        skill: |rng| 4.0 * (exponential(rng) + exponential(rng) - 2.0),
        luck: |rng, _| 3.5 * normal(rng) - if rng.f64() < 0.1 { 9.0 } else { -1.0 },
        looseness: 0.5,
        ..EVEN
    },
    World {
        name: "novices and veterans, steady and wild",
        skill: |rng| 3.0 * normal(rng) + if rng.f64() < 0.7 { -3.6 } else { 8.4 },
        luck: |rng, player| normal(rng) * [2.5, 4.0, 6.5][player % 3],
        ..EVEN
    },
    World {
        name: "mostly luck, any rivals",
        skill: |rng| 5.0 * (rng.f64() + rng.f64() - 1.0) * 2.0,
        luck: |rng, _| 5.0 * (exponential(rng) - exponential(rng)),
        looseness: 1000.0,
        ..EVEN
    },
    World {
        name: "mostly skill, any rivals",
        skill: |rng| 20.0 * (rng.f64() + rng.f64() - 1.0),
        luck: |rng, _| 11.0 * (rng.f64() - 0.5),
        looseness: 1000.0,
        ..EVEN
    },
    World { name: "newcomers, and skills that wander", turnover: 0.02, drift: 0.3, ..EVEN },
    World {
        name: "a tail of weak players, and streaks of luck",
        skill: |rng| 3.0 * normal(rng) - 4.5 * (exponential(rng) - 1.0),
        luck: |rng, _| 3.0 * normal(rng) + 3.5 * (exponential(rng) - 1.0),
        looseness: 4.0,
        ..EVEN
    },
    World {
        name: "three classes",
        skill: |rng| 9.0 * f64::from(rng.i32(-1..=1)) + 2.0 * normal(rng),
        luck: |rng, _| 10.0 * (rng.f64() + rng.f64() - 1.0),
        looseness: 1.5,
        turnover: 0.002,
        ..EVEN
    },
    World {
        name: "nearly equal players",
        skill: |rng| 12.0 * (rng.f64() - 0.5),
        luck: |rng, _| 5.0 * normal(rng),
        looseness: 3.0,
        ..EVEN
    },
    World {
        name: "a crowd that comes and goes, any rivals",
        skill: |rng| 8.5 * normal(rng),
        luck: |rng, _| 3.0 * (exponential(rng) - exponential(rng)),
        looseness: 1000.0,
        turnover: 0.05,
        drift: 0.1,
    },
    World {
        name: "steady players, loosely matched",
        skill: |rng| 6.0 * normal(rng),
        luck: |rng, _| 2.5 * normal(rng),
        looseness: 6.0,
        turnover: 0.01,
        drift: 0.2,
    },
];

type Rule = fn(&[Form], &[Fate]) -> Vec<Change>;

/// The rule of the last release: Weng and Lin's, with each pair a duel of its own.
fn as_duels(forms: &[Form], fates: &[Fate]) -> Vec<Change> {
    let skill = |it: &Form| [WengLinRating { rating: it.rating, uncertainty: it.uncertainty }];
    let skills = Vec::from_iter(forms.iter().map(skill));
    let place = |it: &Fate| MultiTeamOutcome::new(it.place.unwrap().into());
    let placed = Vec::from_iter(skills.iter().map(|it| &it[..]).zip(fates.iter().map(place)));
    let change = |(after, before): (Vec<WengLinRating>, &Form)| Change {
        rating: after[0].rating - before.rating,
        uncertainty: after[0].uncertainty - before.uncertainty,
        ..Change::default()
    };
    weng_lin_multi_team(&placed, &WengLinConfig::new()).into_iter().zip(forms).map(change).collect()
}

/// The most scores in a hundred that were ever above their skills at once, and at each look the pairs in a hundred that are in order.
fn season(world: &World, seats: usize, rule: Rule) -> (f64, Vec<f64>) {
    let mut rng = Rng::with_seed(seats as u64);
    let newcomer = |rng: &mut Rng| (Form::default(), skill::NEW.rating + (world.skill)(rng));
    let mut players = Vec::from_iter((0..PLAYERS).map(|_| newcomer(&mut rng)));
    let (mut most_above, mut in_order) = (0, Vec::new());
    for races in 1..=RACES {
        let near = |it: &(Form, f64)| it.0.rating + world.looseness * normal(&mut rng);
        let mut queue = Vec::from_iter(players.iter().map(near).zip(0..));
        queue.sort_by(|a, b| a.0.total_cmp(&b.0));
        for table in queue.chunks(seats) {
            let run = |&(_, it): &(f64, usize)| players[it].1 + (world.luck)(&mut rng, it);
            let runs = Vec::from_iter(table.iter().map(run));
            let place = |run: &f64| Some(runs.iter().filter(|&it| it > run).count() as u8 + 1);
            let fates = runs.iter().map(|it| Fate { place: place(it), ..Fate::default() });
            let forms = Vec::from_iter(table.iter().map(|it| players[it.1].0));
            for (it, change) in table.iter().zip(rule(&forms, &Vec::from_iter(fates))) {
                players[it.1].0.apply(&change);
            }
        }
        most_above = most_above.max(players.iter().filter(|it| it.0.score() > it.1).count());
        if LOOKS.contains(&races) {
            let pairs = (0..PLAYERS).flat_map(|a| (0..a).map(move |b| (a, b)));
            let pairs = pairs.map(|(a, b)| (&players[a], &players[b]));
            let right = pairs.filter(|(a, b)| (a.0.score() > b.0.score()) == (a.1 > b.1)).count();
            in_order.push(200.0 * right as f64 / (PLAYERS * (PLAYERS - 1)) as f64);
        }
        for player in &mut players {
            player.1 += world.drift * normal(&mut rng);
            if rng.f64() < world.turnover {
                *player = newcomer(&mut rng);
            }
        }
    }
    (100.0 * most_above as f64 / PLAYERS as f64, in_order)
}

#[test]
fn a_score_is_seldom_above_the_skill_and_the_board_ends_nearly_as_true_as_it_did() {
    let rows = |world: &World| {
        [2, 3, 5, 8, 12].map(|seats| {
            let [now, before] = [rate as Rule, as_duels].map(|it| season(world, seats, it));
            let row = format!(
                "| {} | {seats} | {:.1} | {:.1?} | {:.1} | {:.1?} |",
                world.name, now.0, now.1, before.0, before.1
            );
            let [ends, ended] = [&now, &before].map(|it| it.1[LOOKS.len() - 1]);
            (row, now.0 <= 2.0 && ends >= ended - 5.0)
        })
    };
    let rows = std::thread::scope(|scope| {
        WORLDS.each_ref().map(|it| scope.spawn(move || rows(it))).map(|it| it.join().unwrap())
    });
    say!(
        "| world | seats | above, % | in order after {LOOKS:?} races, % | before: above | in order |"
    );
    rows.iter().flatten().for_each(|(row, _)| say!("{row}"));
    let faults = Vec::from_iter(rows.iter().flatten().filter(|it| !it.1).map(|it| &it.0));
    assert!(faults.is_empty(), "{faults:#?}");
}
