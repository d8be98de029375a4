//! However the launcher ends, it leaves no process behind, not even a stopped one.

use std::fs;

use nix::sys::signal::Signal;

use crate::{Bench, wait_until};

/// The state and the parent of a process, unless it is dead.
pub fn status(pid: u32) -> Option<(char, u32)> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).ok()?;
    let mut fields = stat.rsplit_once(") ")?.1.split(' ');
    let state = fields.next()?.chars().next().filter(|state| !"ZX".contains(*state))?;
    Some((state, fields.next()?.parse().ok()?))
}

pub fn children(parent: u32) -> Vec<u32> {
    let all = fs::read_dir("/proc").unwrap().flatten();
    let pids = all.filter_map(|entry| entry.file_name().to_str()?.parse().ok());
    pids.filter(|&pid| status(pid).is_some_and(|(_, of)| of == parent)).collect()
}

/// Returns the launcher's exit status.
fn end_the_launcher_with(signal: Signal) -> Option<i32> {
    let bench = Bench::new();
    let scenario = "seconds = 600\n[[fault]]\nat_start = true\nkind = 'pause'\nseats = [2]";
    bench.write("long.toml", scenario);
    let launcher = bench.start("race long.toml");
    wait_until("a peer is stopped", || {
        children(launcher.pid()).into_iter().filter_map(status).any(|(state, _)| state == 'T')
    });
    let peers = children(launcher.pid());
    assert_eq!(peers.len(), 8);
    launcher.signal(signal);
    wait_until("every peer is gone", || peers.iter().all(|&pid| status(pid).is_none()));
    launcher.finish().status.code()
}

#[test]
fn ctrl_c() {
    assert_eq!(end_the_launcher_with(Signal::SIGINT), Some(130));
}

#[test]
fn sigkill() {
    assert_eq!(end_the_launcher_with(Signal::SIGKILL), None);
}
