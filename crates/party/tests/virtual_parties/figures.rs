use skidline_party::Phase;

use crate::world::World;

/// A guest's upload, in kbit/s with IPv4's and UDP's headers.
fn upload(world: &mut World) -> f64 {
    world.pass(10.0);
    world.tape.clear();
    world.pass(10.0);
    let bytes: usize = world.tape.iter().filter(|it| it.0 == 1).map(|it| it.2.len() + 28).sum();
    bytes as f64 * 8.0 / 10_000.0
}

/// With `--nocapture` it prints the table of `docs/party.md`.
#[test]
fn a_party_costs_its_race_little() {
    for count in [2, 8, 12] {
        let mut world = World::of(count, 1);
        world.loss = 0.0;
        let between = upload(&mut world);
        let mut start = |loss| {
            world.end_race();
            world.all_get_ready();
            world.pass(5.0);
            let began = world.now;
            world.loss = loss;
            world.core(0).start().unwrap();
            world.until("all race", 15, |it| it.running().all(|it| it.1.phase() == Phase::Racing));
            (world.now - began).as_secs_f64()
        };
        let starts = [0.0, 0.2].map(|loss| [(); 5].map(|()| start(loss)));
        let racing = upload(&mut world);
        println!("{count} members: {between:.0} and {racing:.0} kbit/s, starts in {starts:?} s");
        assert!(racing < 1.5 * f64::from(count - 1));
    }
}
