use skidline_kart::Rules;

use super::*;

fn scene() -> Scene {
    let game =
        Skidline::new(Rules { seats: 8, seconds: 30, state_bytes: 0, stick_bits: 0, seed: 5 });
    Scene::new(game, Seat::new(0).unwrap())
}

fn seats(indices: &[usize]) -> Seats {
    indices.iter().copied().filter_map(Seat::new).collect()
}

#[test]
fn a_wait_names_the_connection_at_fault() {
    let scene = scene();
    let told = |awaited| scene.waiting_for(scene.at_fault(seats(awaited)));
    assert_eq!(told(&[3]), "Waiting for Seat 3's connection");
    assert_eq!(told(&[3, 5]), "Waiting for Seat 3 and Seat 5");
    assert_eq!(told(&[0]), "Waiting for your own connection");
    assert_eq!(told(&[1, 2, 4, 6]), "Waiting for your own connection");
    assert_eq!(told(&[]), "Waiting for the other players");
}

#[test]
fn a_late_input_marks_its_seat_for_a_second() {
    let mut scene = scene();
    scene.lag(seats(&[3]));
    for frame in 0..FRAMES_PER_SECOND {
        assert_eq!(Seats::USUAL.filter(|seat| scene.is_lagging(seat)), seats(&[3]));
        scene.game.step(&mut scene.race, Frame(frame), &[Some(false.into()); 8]);
    }
    assert!(Seats::USUAL.iter().all(|seat| !scene.is_lagging(seat)));
}
