//! Whole races, through the interface that a session uses.

use skidline_kart::{Bot, Choice, Controls, Grid, Kart, Model, Pick, Race, Rules, Skidline};
use skidline_sync::{Frame, Game, Hash, Input, Seat, Time, check_determinism};

const RULES: Rules = Rules { seats: 8, seconds: 60, state_bytes: 0, stick_bits: 0, seed: 1 };

/// Chooses a seat's input from its index, its kart and the frame.
type Players = Box<dyn FnMut(usize, &Kart, Frame) -> Option<bool>>;

struct Table {
    game: Skidline,
    race: Race,
}

impl Table {
    fn new(rules: Rules) -> Table {
        let mut game = Skidline::new(rules);
        Table { race: game.start(), game }
    }

    fn step(&mut self, players: &mut Players) {
        let frame = self.race.frame() + 1;
        let karts = self.race.karts().iter().enumerate();
        let inputs: Vec<_> =
            karts.map(|(seat, kart)| players(seat, kart, frame).map(Controls::from)).collect();
        self.game.step(&mut self.race, frame, &inputs);
    }

    fn play(mut self, frames: i32, mut players: Players) -> Table {
        (0..frames).for_each(|_| self.step(&mut players));
        self
    }

    fn finish(mut self, mut players: Players) -> Table {
        while self.game.ranking(&self.race).is_none() {
            self.step(&mut players);
        }
        self
    }

    fn saved(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        self.game.save(&self.race, &mut bytes);
        bytes
    }
}

fn bots(seed: u64, rate: f64) -> Players {
    let mut bots: Vec<Bot> = (0..8).map(|seat| Bot::new(seed * 8 + seat, rate)).collect();
    Box::new(move |seat, _, frame| Some(bots[seat].button(Time(frame.0 as u64 * 1_000_000 / 60))))
}

/// Skids through every bend, and lets go just in time.
fn experts(rules: Rules) -> Players {
    let track = Skidline::new(rules).track().clone();
    Box::new(move |_, kart, _| {
        Some(track.bend(kart.distance) != 0 && kart.charge < Kart::FULL_CHARGE && kart.boost < 20)
    })
}

#[test]
fn a_race_lasts_as_long_as_asked_however_it_is_played() {
    for (seconds, seeds) in [(2, 40), (3, 20), (5, 20), (20, 10), (60, 5), (1800, 1)] {
        for (seats, seed) in (0..seeds).flat_map(|seed| [2, 5, 8].map(|seats| (seats, seed))) {
            let rules = Rules { seats, seconds, seed, ..RULES };
            let fixed =
                [None, Some(false), Some(true)].map(|i| Box::new(move |_, _: &_, _| i) as _);
            let lively = [bots(seed, 3.0), bots(seed, 30.0), experts(rules)];
            for players in fixed.into_iter().chain(lively) {
                let race = Table::new(rules).finish(players).race;
                let par = seconds as i32 * 60;
                let won = race.karts().iter().filter_map(|kart| kart.finished).min().unwrap();
                assert!(won.0 >= par * 9 / 10, "{rules:?} won at {won}");
                assert!(race.frame().0 < par * 6 / 5, "{rules:?} ended at {}", race.frame());
                assert!(race.frame() - won <= 180);
            }
        }
    }
}

#[test]
fn one_wrong_input_changes_every_karts_race() {
    for seed in 0..40 {
        let rules = Rules { seed, ..RULES };
        let wrong_at = (seed as usize % 8, Frame(100 + 53 * seed as i32));
        let mut right = bots(seed, 3.0);
        let wrong: Players = Box::new(move |seat, kart, frame| {
            right(seat, kart, frame).map(|down| down != ((seat, frame) == wrong_at))
        });
        let [a, b] =
            [bots(seed, 3.0), wrong].map(|p| Table::new(rules).play(wrong_at.1.0 + 600, p));
        assert!(a.race.karts().iter().zip(b.race.karts()).all(|(a, b)| a != b), "seed {seed}");
    }
}

#[test]
fn timing_beats_idling_mashing_and_luck() {
    for rate in [0.0, 3.0, 30.0] {
        let wins = (0..20).filter(|&seed| {
            let rules = Rules { seed, ..RULES };
            let (mut expert, mut others) = (experts(rules), bots(seed, rate));
            let table = Table::new(rules).finish(Box::new(move |seat, kart, frame| {
                if seat == 3 { expert(seat, kart, frame) } else { others(seat, kart, frame) }
            }));
            table.race.standings()[0].index() == 3
        });
        let wins = wins.count();
        assert!(wins >= 15, "{wins} of 20 against {rate} presses a second");
    }
}

#[test]
fn a_tap_changes_sides_and_a_hold_does_not() {
    let side_after = |press: i32| {
        let table = Table::new(RULES).play(60, Box::new(move |_, _, frame| Some(frame.0 < press)));
        table.race.karts()[0].keeps_left
    };
    assert_ne!(side_after(1), side_after(0));
    assert_ne!(side_after(6), side_after(0));
    assert_eq!(side_after(30), side_after(0));
}

#[test]
fn a_loaded_race_goes_on_like_the_saved_one() {
    let table = Table::new(Rules { seconds: 1800, ..RULES }).play(100_000, bots(1, 3.0));
    assert!(table.saved().len() < 256);
    let copy = Table { race: table.game.load(&table.saved()).unwrap(), game: table.game.clone() };
    assert_eq!(copy.finish(bots(1, 3.0)).race, table.finish(bots(1, 3.0)).race);
}

/// Peers built on other machines or from other versions must agree on this.
#[test]
fn the_physics_is_the_same_everywhere() {
    let table = Table::new(Rules { state_bytes: 1001, ..RULES }).finish(bots(1, 3.0));
    assert_eq!(
        Hash::of(&table.saved()).to_string(),
        "1a229a7d50b3d184dfe23933ee2214e9d1663d260d8a6b2eb79c50181802e5e8"
    );
}

#[test]
fn spoiled_bytes_are_refused_or_race_to_an_end() {
    let table = Table::new(Rules { seconds: 2, state_bytes: 3, ..RULES }).play(50, bots(1, 3.0));
    let good = table.saved();
    assert!((0..good.len()).all(|length| table.game.load(&good[..length]).is_none()));
    assert!(table.game.load(&[&good[..], &[0]].concat()).is_none());
    assert!(Skidline::new(Rules { seats: 7, state_bytes: 3, ..RULES }).load(&good).is_none());
    for bit in 0..good.len() * 8 {
        let mut bytes = good.clone();
        bytes[bit / 8] ^= 1 << (bit % 8);
        if let Some(race) = table.game.load(&bytes) {
            Table { race, game: table.game.clone() }.finish(Box::new(|_, _, _| Some(true)));
        }
    }
}

#[test]
fn a_glitch_or_a_nudge_never_heals() {
    let rules = Rules { seconds: 10, ..RULES };
    let ending = |spoil: &dyn Fn(&mut Race)| {
        let mut table = Table::new(rules).play(100, bots(1, 0.0));
        spoil(&mut table.race);
        table.finish(bots(1, 0.0)).saved()
    };
    let sound = ending(&|_| ());
    assert_ne!(ending(&Race::nudge), sound);
    for n in (0..128).chain([u64::MAX]) {
        assert_ne!(ending(&|race| race.flip_bit(n)), sound);
    }
}

#[test]
fn inputs_rewrite_all_the_ballast_within_two_seconds() {
    let rules = Rules { state_bytes: 1 << 20, ..RULES };
    let [a, b] = [Some(false), None].map(|first| {
        let players = move |_, _: &_, frame| if frame == Frame(0) { first } else { None };
        let saved = Table::new(rules).play(120, Box::new(players)).saved();
        saved[saved.len() - rules.state_bytes..].to_vec()
    });
    assert!(a.chunks(8).zip(b.chunks(8)).all(|(a, b)| a != b));
    let mut counts = [0; 256];
    a.iter().for_each(|&byte| counts[usize::from(byte)] += 1);
    assert!(counts.iter().all(|count| (3700..4500).contains(count)));
}

#[test]
fn copying_a_race_reuses_its_memory() {
    let mut copy = Table::new(RULES).race;
    let karts = copy.karts().as_ptr();
    let later = Table::new(RULES).play(10, bots(1, 3.0)).race;
    copy.clone_from(&later);
    assert_eq!((copy.karts().as_ptr(), &copy), (karts, &later));
}

#[test]
fn no_rollback_or_reload_changes_a_race() {
    let mut game = Skidline::new(Rules { seconds: 20, state_bytes: 4096, ..RULES });
    let last = check_determinism(&mut game, RULES.seats, u32::MAX, |frame, seat| {
        let turn = frame.0 as usize / (7 + seat.index());
        (!turn.is_multiple_of(23)).then_some(turn.is_multiple_of(2).into())
    });
    assert!(last.unwrap() > Frame(1000));
}

#[test]
fn the_state_depends_on_each_bit_of_the_stick_that_the_rules_have_and_on_no_other() {
    for stick_bits in [0, 1, 16, 32] {
        let after = |stick| {
            let mut table = Table::new(Rules { stick_bits, ..RULES });
            table.game.step(&mut table.race, Frame(0), &[Some(Controls { button: false, stick })]);
            table.play(100, bots(1, 3.0)).saved()
        };
        assert!((0..32).all(|bit| (after(1 << bit) != after(0)) == (bit < stick_bits)));
    }
}

fn on_grid(seats: usize, seed: u64, grid: Grid) -> Table {
    let mut game = Skidline::with_grid(Rules { seats, seed, seconds: 30, ..RULES }, grid);
    Table { race: game.start(), game }
}

fn couch(guests: u8) -> Grid {
    Grid { karts: 8, picks: vec![Pick::default(), Pick { guests, ..Pick::default() }], track: None }
}

#[test]
fn a_full_grid_survives_rollbacks_and_its_rules_are_read_back() {
    let Table { mut game, .. } = on_grid(3, 1, Grid { track: Some(7), ..couch(2) });
    let input = |frame: Frame, _| Some(Controls::from_bits(frame.0 as u64 / 11));
    check_determinism(&mut game, 3, 2200, input).unwrap();
    let read = Skidline::from_text(&game.rules()).unwrap();
    assert_eq!((read.grid(), read.racers().len(), read.buttons()), (game.grid(), 8, 7));
    assert!(read.racers().is_sorted(), "a result's racers are given their slots by sorting");
    let plain = Grid { picks: vec![Pick::default(); 8], ..Grid::default() };
    let rules = Skidline::with_grid(RULES, plain).rules();
    assert_eq!(rules, r#"{"seats":8,"seconds":60,"state_bytes":0,"seed":1}"#);
}

#[test]
fn each_button_of_a_couch_drives_one_kart() {
    for (player, slot) in [(0, 1), (1, 3), (2, 4)] {
        let Table { mut game, mut race } = on_grid(3, 1, couch(2));
        game.step(&mut race, Frame(0), &[None, Some(Controls::default().with(player, true)), None]);
        let held = Vec::from_iter((0..5).filter(|&it| race.karts()[it].held > 0));
        assert_eq!(held, [slot]);
    }
}

/// The mean place of seat 0 among eight karts.
fn mean_place(grid: &Grid, seats: usize, players: impl Fn(Rules) -> Players) -> f64 {
    let place = |seed| {
        let table = on_grid(seats, seed, grid.clone()).finish(players(Rules { seed, ..RULES }));
        table.race.place(Seat::new(0).unwrap()).unwrap()
    };
    (0..300).map(place).sum::<usize>() as f64 / 300.0
}

#[test]
fn the_games_bots_beat_an_idler_and_lose_to_an_expert() {
    let grid = Grid { karts: 8, ..Grid::default() };
    let idler = mean_place(&grid, 1, |_| Box::new(|_, _, _| None));
    let expert = mean_place(&grid, 1, experts);
    assert!(idler > 6.0 && expert < 3.0, "{idler} {expert}");
}

#[test]
fn the_sprinter_pays_off_only_with_skill() {
    let places = |players: &dyn Fn(Rules) -> Players| {
        let grid = |model| Grid { picks: vec![Pick { model, guests: 0 }], ..Grid::default() };
        [Model::Sprinter, Model::Cruiser].map(|it| mean_place(&grid(it), 8, players))
    };
    let (skilled, random) = (places(&experts), places(&|rules| bots(rules.seed, 3.0)));
    assert!(
        skilled[0] + 0.4 < skilled[1] && (random[0] - random[1]).abs() < 0.4,
        "{skilled:?} {random:?}"
    );
}

#[test]
fn a_vote_for_a_track_is_drawn_and_any_text_is_some_choice() {
    let sprinter = Choice { model: Model::Sprinter, track: Some(7) };
    let texts = [&sprinter.to_text(), "", "tank 9", "cruiser 99999"];
    let grids = [0, 1].map(|lot| Grid::of_choices(texts, [lot; 32]));
    assert_eq!(grids.each_ref().map(|it| it.track), [Some(7), Some(9)]);
    let models = Vec::from_iter(grids[0].picks.iter().map(|it| it.model));
    assert_eq!(models, [Model::Sprinter, Model::Standard, Model::Standard, Model::Cruiser]);
    assert!(Grid::of_choices([&*Choice::default().to_text(); 3], [1; 32]).is_plain());
}
