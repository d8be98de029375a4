//! Promise 3 again: a proof that an honest seat saved after the finish verifies, and convicts only liars.

use skidline_sync::LateProof;

use super::Found;
use crate::evidence::Evidence;
use crate::record::Record;

pub fn check(race: &Evidence, record: &Record, found: &mut Found) {
    for seat in race.seats - race.liars {
        let Some(text) = &record.proofs[seat] else { continue };
        let proof = LateProof::from_json(text).map_err(|it| it.to_string());
        match proof.and_then(|it| it.verify(&record.roster).map_err(|it| it.to_string())) {
            Err(problem) => found.add(seat, None, format_args!("bad late proof: {problem}")),
            // With no scenario, nobody has said who lied.
            Ok(convicted) if race.scenario.is_some() && !(convicted - race.liars).is_empty() => {
                let honest = convicted - race.liars;
                found.add(
                    seat,
                    None,
                    format_args!("its late proof convicts {honest:?}, who are honest"),
                );
            }
            Ok(convicted) if race.last_frame().is_some() => {
                let what =
                    format_args!("has a proof against {convicted:?}, yet the race is not void");
                found.add_as(Some("X6"), seat, None, what);
            }
            Ok(_) => {}
        }
    }
}
