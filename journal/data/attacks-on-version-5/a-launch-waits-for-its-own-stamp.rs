//! A restart of `join` or `league` takes the lock twice: `refuse_a_second_launch`, and then `Player`.

use std::time::{Duration, Instant};

use skidline_net::{SeatLock, fresh_key, fresh_life};
use skidline_sync::{Roster, Seat};

#[test]
fn a_launch_beside_a_long_frozen_holder_does_not_wait_for_its_own_stamp() {
    let (keys, lives) = ([fresh_key().public(), fresh_key().public()], [fresh_life(), fresh_life()]);
    let (roster, seat) = (Roster::new("frozen", &keys, &lives).unwrap(), Seat::new(0).unwrap());
    let _frozen = SeatLock::take(&roster, seat, lives[0]).unwrap();
    std::thread::sleep(Duration::from_secs(4));
    let began = Instant::now();
    drop(SeatLock::take(&roster, seat, fresh_life()).unwrap());
    let first = began.elapsed();
    let _kept = SeatLock::take(&roster, seat, fresh_life()).unwrap();
    assert!(began.elapsed() < Duration::from_secs(2), "{first:?}, then {:?}", began.elapsed());
}
