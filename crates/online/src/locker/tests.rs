use super::*;

/// It has waited for the first already. A second wait would keep every latecomer on a shared machine twice as long.
#[test]
fn a_guest_that_is_refused_waits_again_only_for_processes_that_had_no_card() {
    let race = tempfile::tempdir().unwrap();
    let [racer, in_the_lobby] = ["guest-1", "guest-2"].map(|it| race.path().join(it));
    let _held = [&racer, &in_the_lobby].map(|it| lock(it).unwrap().unwrap());
    fs::create_dir(racer.join("heat-1")).unwrap();
    fs::write(racer.join("heat-1").join(CARD), "").unwrap();
    // Made beforehand, since a slow disk would not do it in time.
    fs::create_dir(race.path().join("guest-3")).unwrap();
    create_key(&race.path().join("guest-3/key")).unwrap();
    let locker = Locker::take(race.path().into(), Role::Guest, None).unwrap();
    assert_eq!(locker.passed_over, [in_the_lobby]);
}
