//! Races with faults and no liars, in virtual time. Each is held to every promise, and then to what
//! the test is about.

mod abandonment;
mod absence;
mod big_states;
mod displays;
mod divergence;
mod dropped_inputs;
mod ending;
mod findings;
mod full_lines;
mod late_inputs;
mod leaving;
mod overlaps;
mod paces;
mod partitions;
mod paths;
mod poor_lines;
mod race;
mod regressions;
mod rejoining;
mod screens;
mod thin_lines;
mod twelve;
mod verify;
