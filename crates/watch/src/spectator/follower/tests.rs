use skidline_sync::{Life, SecretKey};

use super::*;

#[test]
fn the_roster_of_one_who_races_alone_is_no_lie() {
    let key = SecretKey::from_seed([1; 32]).public();
    let roster = Roster::alone("time trial", key, Life::default()).unwrap();
    let read = hashed_part(&serde_json::to_string(&roster).unwrap()).unwrap();
    assert_eq!(Rulings::new(&read).context.race(), Rulings::new(&roster).context.race());
}
