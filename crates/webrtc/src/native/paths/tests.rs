use super::*;

/// A link to a far end with two ports, of which the first answers sooner. ICE checks each every 5 s.
struct Link {
    paths: Paths,
    now: Time,
    /// The answers that are on their way, and when each comes.
    answers: Vec<(Time, Ends, Vec<u8>)>,
}

fn to(port: u16) -> Ends {
    (([192, 0, 2, 1], 9).into(), ([192, 0, 2, 2], port).into())
}

impl Link {
    fn new() -> Link {
        Link { paths: Paths::new(Time(0)), now: Time(0), answers: Vec::new() }
    }

    /// Gives the port that it sends to after so many seconds in which only these are `open`.
    fn after(&mut self, seconds: u64, open: &[u16]) -> u16 {
        for _ in 0..seconds * 100 {
            let (now, mut checks) = (self.now, self.paths.poll_checks(self.now));
            if now.0.is_multiple_of(5_000_000) {
                let check = [now.0.to_le_bytes(); 3].concat();
                let goes = |&it: &Ends| self.paths.handle_check(now, it, &check, true);
                checks
                    .extend([to(1), to(2)].into_iter().filter(goes).map(|it| (it, check.clone())));
            }
            for (ends, check) in checks.into_iter().filter(|it| open.contains(&it.0.1.port())) {
                let round_trip = Duration::from_millis(40) * ends.1.port().into();
                self.answers.push((now + round_trip, ends, check));
            }
            for (at, ends, answer) in self.answers.extract_if(.., |it| it.0 <= now) {
                self.paths.handle_answer(at, ends, &answer);
            }
            if self.paths.chosen().is_some_and(|it| open.contains(&it.1.port())) {
                self.paths.handle_message(now);
            }
            self.now += Duration::from_millis(10);
        }
        self.paths.chosen().unwrap().1.port()
    }
}

#[test]
fn a_path_that_dies_is_left_however_soon_another_has_answered() {
    for seconds in 1..=6 {
        let mut link = Link::new();
        assert_eq!(link.after(seconds, &[1, 2]), 1);
        assert_eq!(link.after(2, &[2]), 2, "after {seconds} s");
    }
}

#[test]
fn a_path_that_comes_out_of_each_outage_a_little_after_another_is_taken_again() {
    let mut link = Link::new();
    link.after(1, &[1, 2]);
    for _ in 0..2 {
        assert_eq!(link.after(8, &[]), 1);
        link.after(1, &[2]);
        assert_eq!(link.after(6, &[1, 2]), 1);
    }
}

#[test]
fn the_pair_that_a_browser_goes_by_is_left_only_while_it_does_not_answer() {
    let mut link = Link::new();
    link.after(1, &[1, 2]);
    link.paths.handle_nomination(to(2));
    assert_eq!(link.after(11, &[1, 2]), 2);
    assert_eq!(link.after(2, &[1]), 1);
    link.paths.handle_nomination(to(2));
    assert_eq!(link.after(1, &[1]), 1);
    assert_eq!(link.after(6, &[1, 2]), 2);
}

/// A race to a rival whose second line is in reserve, and the quicker. Gives how many of its datagrams arrive, and how many go by that line.
fn race(link: &mut Link, seconds: u64, open: &[u8]) -> (u64, u64) {
    let line = |number| (to(1).0, ([192, 0, 2, number], 9).into());
    let number = |ends: &Ends| if *ends == line(2) { 2 } else { 3 };
    link.paths.handle_reserves([BTreeSet::new(), [line(3).1.ip()].into()]);
    let (mut arrived, mut paid_for) = (0, 0);
    for _ in 0..seconds * 100 {
        let (now, mut checks) = (link.now, link.paths.poll_checks(link.now));
        if now.0.is_multiple_of(5_000_000) {
            let check = [now.0.to_le_bytes(); 3].concat();
            let goes = |&it: &Ends| link.paths.handle_check(now, it, &check, false);
            checks
                .extend([line(2), line(3)].into_iter().filter(goes).map(|it| (it, check.clone())));
        }
        for (ends, check) in checks.into_iter().filter(|it| open.contains(&number(&it.0))) {
            link.answers.push((
                now + Duration::from_millis(120) / u32::from(number(&ends)),
                ends,
                check,
            ));
        }
        for (at, ends, answer) in link.answers.extract_if(.., |it| it.0 <= now) {
            link.paths.handle_answer(at, ends, &answer);
        }
        let sent = link.paths.poll_standbys(now).into_iter().chain(link.paths.consented(now));
        let sent = Vec::from_iter(sent.map(|it| number(&it)));
        paid_for += u64::from(sent.contains(&3));
        if sent.iter().any(|it| open.contains(it)) {
            arrived += 1;
            link.paths.handle_accepted(now, false);
        }
        link.now += Duration::from_millis(10);
    }
    (arrived, paid_for)
}

#[test]
fn a_line_in_reserve_carries_nothing_until_the_other_fails_and_each_outage_costs_forty_milliseconds()
 {
    let mut link = Link::new();
    race(&mut link, 1, &[2, 3]);
    assert_eq!(race(&mut link, 100, &[2, 3]), (10_000, 0));
    assert_eq!(race(&mut link, 12, &[3]), (1196, 1196));
    assert_eq!(race(&mut link, 12, &[2]).0, 1196);
    race(&mut link, 12, &[2, 3]);
    assert_eq!(race(&mut link, 12, &[3]).0, 1196);
    assert_eq!(race(&mut link, 6, &[2, 3]).0, 600);
    assert_eq!(race(&mut link, 12, &[2, 3]), (1200, 0));
}
