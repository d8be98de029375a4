//! `stick_bits`: the stick is signed in every frame, and a trace still has only the button.

use std::collections::BTreeMap;

use skidline_sync::wire::Claim;

use crate::Bench;

#[test]
fn the_stick_is_signed_beside_the_button_which_alone_is_traced() {
    for command in ["sim", "race"] {
        let bench = Bench::new();
        bench.write("race.toml", "seconds = 4\nplayers = 3\ngame = { stick_bits = 32 }");
        bench.ok(&format!("{command} race.toml --out out"));
        bench.ok("replay out");

        let mut signed = BTreeMap::new();
        for line in bench.lines("out/race-0000/seat-0.replay") {
            let claim = serde_json::from_value::<Claim>(line["claim"].clone()).ok();
            let Some(claim) = claim.filter(|it| it.seat().index() == 0) else { continue };
            signed.extend(claim.cells().map(|(frame, cell)| (i64::from(frame.0), cell.value)));
        }
        let inputs = bench.events("out/race-0000/seat-0.jsonl", "input");
        let inputs = inputs.iter().filter_map(|line| {
            Some((line["value"].as_u64()?, *signed.get(&line["frame"].as_i64()?)?))
        });
        let inputs = Vec::from_iter(inputs);
        assert!(inputs.iter().all(|&(traced, signed)| traced == signed & 1));
        assert_eq!(inputs.iter().fold(0, |all, it| all | it.1), (1 << 33) - 1);
        // A real process that wakes late signs several frames from one reading.
        let moves = inputs.windows(2).filter(|it| it[0].1 >> 1 != it[1].1 >> 1).count();
        assert!(command == "race" || moves == inputs.len() - 1 && moves > 200, "{moves}");
    }
}

#[test]
fn a_stick_has_at_most_32_bits() {
    Bench::new().fails("sim --set game.stick_bits=33", 2, "stick_bits");
}
