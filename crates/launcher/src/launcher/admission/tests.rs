use super::*;

/// The races that are launched in a second, beside so many, while so many of their 800 peers keep complaining.
fn launches(races: usize, complaining: u64) -> (usize, bool) {
    let (mut admission, mut launches) = (Admission::new(32), 0);
    let gap = COMPLAINT_GAP.as_millis() as u64;
    for ms in 0..2_000 {
        let now = Time(ms * 1_000);
        (0..complaining)
            .filter(|it| it % gap == ms % gap)
            .for_each(|_| admission.handle_complaint(now));
        launches += usize::from(ms >= 1_000 && admission.poll_launch(races, 800, now).is_ok());
    }
    (launches, admission.has_held_back())
}

#[test]
fn races_are_launched_more_slowly_as_peers_are_woken_late_and_then_not_at_all() {
    assert_eq!([0, 40, 80].map(|it| launches(128, it)), [(25, false), (8, false), (0, true)]);
}

#[test]
fn a_fuller_machine_fills_more_slowly() {
    assert_eq!([32, 64, 160].map(|it| launches(it, 0).0), [100, 50, 20]);
}

#[test]
fn a_few_races_run_however_busy_the_machine() {
    assert_eq!(launches(31, 800), (100, false));
}

#[test]
fn launches_go_on_once_the_complaints_have_stopped() {
    let mut admission = Admission::new(1);
    (0..8).for_each(|_| admission.handle_complaint(Time(0)));
    assert!(admission.poll_launch(1, 8, Time(0)).is_err());
    assert!(admission.poll_launch(1, 8, Time(0) + COMPLAINT_GAP).is_ok());
}
