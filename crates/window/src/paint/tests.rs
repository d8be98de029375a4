use skidline_kart::{Bot, Rules, Skidline};
use skidline_sync::{Frame, Game, Time};

use super::*;

/// All round a lap, the followed kart is in the middle of the picture, in its own colour.
#[test]
fn the_camera_never_loses_the_players_kart() {
    let mut game =
        Skidline::new(Rules { seats: 8, seconds: 30, state_bytes: 0, stick_bits: 0, seed: 5 });
    let mut scene = Scene::new(game.clone(), Seat::new(4).unwrap());
    let mut bots: Vec<_> = (0..8).map(|seed| Bot::new(seed, 3.0)).collect();
    let mut painter = Painter::new();
    for frame in 0..1800 {
        let now = Time(frame as u64 * 16_667);
        let inputs: Vec<_> = bots.iter_mut().map(|bot| Some(bot.controls(now, 0))).collect();
        game.step(&mut scene.race, Frame(frame), &inputs);
        if frame % 60 == 59 {
            let rows = painter.paint(&scene).chunks(WIDTH).skip(HEIGHT / 2);
            let middle = rows.flat_map(|row| &row[WIDTH / 4..WIDTH * 3 / 4]);
            let own = middle.filter(|&&pixel| pixel == 0xb15cff).count();
            assert!(own > 100, "{own} pixels in frame {frame}");
        }
    }
}

#[test]
fn a_result_of_twelve_shows_every_kart_in_a_colour_of_its_own() {
    let rules = Rules { seats: MAX_SEATS, seconds: 30, state_bytes: 0, stick_bits: 0, seed: 5 };
    let mut scene = Scene::new(Skidline::new(rules), Seat::new(11).unwrap());
    let ranking = Vec::from_iter(skidline_sync::Seats::ALL);
    let summary = "signed".into();
    scene.stage = crate::Stage::Over(crate::Verdict { ranking, summary, verified: true });
    let mut painter = Painter::new();
    let pixels = painter.paint(&scene);
    // The left edge of each place's plate, in two columns of six.
    let plate = |at: usize| pixels[(145 + at % 6 * 39) * WIDTH + 108 + at / 6 * 420];
    let plates = Vec::from_iter((0..MAX_SEATS).map(plate));
    let colour = |seat| livery(seat).rgb.iter().fold(0, |all, &it| all << 8 | it as u32);
    assert_eq!(plates, Vec::from_iter(skidline_sync::Seats::ALL.iter().map(colour)));
    assert!((1..MAX_SEATS).all(|at| !plates[..at].contains(&plates[at])));
}

#[test]
fn the_widest_name_leaves_room_for_its_ping() {
    let rules = Rules { seats: 2, seconds: 30, state_bytes: 0, stick_bits: 0, seed: 5 };
    let mut scene = Scene::new(Skidline::new(rules), Seat::new(0).unwrap());
    let mut beside = |name: &str| {
        scene.names.0.fill(name.into());
        let rows = Vec::from(Painter::new().paint(&scene));
        Vec::from_iter(rows.chunks(WIDTH).take(70).flat_map(|row| row[156..200].to_vec()))
    };
    assert!(beside("WWWWWWWWWW") == beside("W"));
}

#[test]
fn each_on_a_couch_sees_its_own_kart_in_its_part_of_the_screen() {
    use skidline_kart::{Grid, Pick};
    for guests in [1, 2] {
        let rules = Rules { seats: 2, seconds: 30, state_bytes: 0, stick_bits: 0, seed: 5 };
        let grid = Grid { karts: 8, picks: vec![Pick { guests, ..Pick::default() }], track: None };
        let mut game = Skidline::with_grid(rules, grid);
        let mut scene = Scene { is_live: true, ..Scene::new(game.clone(), Seat::new(0).unwrap()) };
        let (mut painter, followed) = (Painter::new(), scene.followed());
        assert_eq!(followed.len(), 1 + usize::from(guests));
        for frame in 0..900 {
            // Long skids take a kart to the walls.
            let buttons = skidline_sync::Input::from_bits(if frame % 70 < 45 { 7 } else { 0 });
            game.step(&mut scene.race, Frame(frame), &[Some(buttons), None]);
            if frame % 45 != 44 {
                continue;
            }
            let pixels = painter.paint(&scene);
            for (player, slot) in followed.iter().enumerate() {
                let colour = livery(slot).rgb.iter().fold(0, |all, &it| all << 8 | it as u32);
                let middle = pane(player, followed.len()).sum::<usize>() / (WIDTH / followed.len());
                let rows = pixels.chunks(WIDTH).skip(HEIGHT / 2);
                let own = rows.flat_map(|row| &row[middle - 70..middle + 70]);
                let own = own.filter(|&&it| it == colour).count();
                assert!(own > 100, "{own} pixels of player {player} in frame {frame}");
            }
        }
    }
}
