use super::*;

const EVERY_KEY: &str = r#"
name = "example"
weight = 2
seconds = 60
game = { step_us = 10, state_bytes = 1048576, presses_per_s = 4.5 }
fault = [
    { at_s = 20.0, kind = "kill", seats = [3], for_s = 4, disk = "old", new_address = true },
    { at_start = true, kind = "cut", seats = [1], others = [2], direction = "in" },
    { at_finish = true, kind = "lie", lie = "frame_ahead", seats = [0, 5], frames = 9 },
    { kind = "delay", seats = [1], ms = 40 },
    { kind = "transfer", seats = [1], direction = "out" },
    { kind = "diverge", seats = [6] },
]

[network]
region = [0, 0, 0, 0, 1, 1, 1, 1]
delay_ms = [[10, 100], [90.5, 10]]
jitter_ms = 20
jitter_hold_ms = 50
loss = 0.02
duplicate = 0.01
corrupt = 0.01
outage_every_s = 20
outage_ms = 40
uplink_kbit = 2000
downlink_kbit = 9000
queue_ms = 300

[[seat]]
seat = 3
clock_ppm = -500
step_us = 2000
loss = 0.05
outage_every_s = 10
outage_ms = 80
spike_every_s = 30
spike_ms = 120
uplink_kbit = 500
downlink_kbit = 2000
queue_ms = 600
clump_ms = 25
uplink_trace = "a.up"
downlink_trace = "a.down"
"#;

fn numbers(seats: Seats) -> Vec<usize> {
    seats.iter().map(Seat::index).collect()
}

#[test]
fn every_key_survives_being_written_back() {
    for scenario in [Scenario::parse(EVERY_KEY).unwrap(), Scenario::built_in()] {
        assert_eq!(Scenario::parse(&scenario.to_toml()), Ok(scenario));
    }
}

#[test]
fn faults_decide_who_is_honest_steady_and_a_victim() {
    let scenario = Scenario::parse(EVERY_KEY).unwrap();
    assert_eq!(numbers(scenario.honest()), [1, 2, 3, 4, 7]);
    assert_eq!(numbers(scenario.steady()), [2, 4, 7]);
    assert_eq!(numbers(scenario.faults[2].others()), [1, 2, 3]);
}

#[test]
fn a_mistake_gets_one_line_that_names_its_key() {
    let mistakes = [
        ("wieght = 1", "wieght"),
        ("players = 13", "players"),
        ("players = 3\nseat = [{ seat = 3 }]", "seat[0].seat"),
        ("players = 3\nfault = [{ kind = 'kill', seats = [3] }]", "fault[0].seats"),
        ("config.input_delay = 1", "config.input_delay"),
        ("config.rejoin_window_s = 30", "config.rejoin_window_s"),
        ("weight = ", "weight"),
        ("seconds = 6", "seconds"),
        ("game.state_bytes = 20000000", "game.state_bytes"),
        ("game.step_us = -1", "game.step_us"),
        ("network.los = 0.1", "network.los"),
        ("network.loss = 1.5", "network.loss"),
        ("network.loss = nan", "network.loss"),
        ("network.jitter_ms = 'lots'", "network.jitter_ms"),
        ("network.region = [0]", "network.region"),
        ("network.delay_ms = [[1, 2]]", "network.delay_ms"),
        ("network = { region = [0, 0, 0, 0, 0, 0, 0, 1], delay_ms = [[1]] }", "network.region"),
        ("seat = [{ seat = 8 }]", "seat[0].seat"),
        ("seat = [{ seat = 1 }, { seat = 1 }]", "seat[1].seat"),
        ("fault = [{ kind = 'melt', seats = [1] }]", "fault[0].kind"),
        ("fault = [{ kind = 'lie', seats = [1] }]", "fault[0].lie"),
        ("fault = [{ kind = 'kill' }]", "seats"),
        ("fault = [{ kind = 'kill', seats = [1], for_s = -1 }]", "fault[0].for_s"),
        ("fault = [{ kind = 'kill', seats = [1], when = 1 }]", "fault[0].when"),
    ];
    for (text, key) in mistakes {
        let error = Scenario::parse(&format!("seconds = 5\n{text}")).unwrap_err().to_string();
        assert!(error.contains(key) && !error.contains('\n'), "{text}: {error}");
    }
}

#[test]
fn a_setting_replaces_or_adds_a_key() {
    let with = |setting: &str| Scenario::parse_with(EVERY_KEY, &[setting.parse().unwrap()]);
    assert_eq!(with("network.loss=0.5").unwrap().network.loss, 0.5);
    assert_eq!(with("machine.wake_late_ms=2").unwrap().machine.wake_late_ms, 2.0);
    assert_eq!(with("fault[0].disk=empty").unwrap().faults[0].disk, Disk::Empty);
    for key in ["network.los", "network.loss", "fault[9].for_s"] {
        assert!(with(&format!("{key}=2")).unwrap_err().to_string().starts_with(key));
    }
}

#[test]
fn a_bad_recording_is_named() {
    let folder = tempfile::tempdir().unwrap();
    for text in ["", "0\n", "2\n1\n", "1\nsoon\n"] {
        std::fs::write(folder.path().join("a.up"), text).unwrap();
        let error = Scenario::parse(EVERY_KEY).unwrap().read_recordings(folder.path()).unwrap_err();
        assert!(error.to_string().starts_with("seat[0].uplink_trace: "), "{error}");
    }
}

#[test]
fn a_shared_line_has_one_owner_and_outlasts_it_in_a_smaller_race() {
    let parse = |more: &str| Scenario::parse(&format!("seconds = 5\n{more}"));
    let error = |more| parse(more).unwrap_err().to_string();
    for table in ["line_of = 1", "line_of = 9", "line_of = 2, queue_ms = 9"] {
        let error = parse(&format!("seat = [{{ seat = 1, {table} }}]")).unwrap_err().to_string();
        assert!(error.starts_with("seat[0].line_of: "), "{error}");
    }
    let half = "seat = [{ seat = 1, line_of = 2 }]\nfault = [{ kind = 'transfer', seats = [2] }]";
    assert_eq!(error(half), "fault[0].seats: must name all who share the line");
    let house = "players = 3
        seat = [{ seat = 0, uplink_kbit = 700 }, { seat = 1, line_of = 0 }, { seat = 2, line_of = 0 }]";
    for seed in 0..9 {
        let two = parse(house).unwrap().among(2, crate::seed::Seed(seed));
        assert_eq!(two.validate(), Ok(()));
        let is_on_it = |it| two.uplink_kbit(it) == 700.0 && two.sharers(it).len() == 2;
        assert!(two.everyone().iter().all(is_on_it));
    }
}

#[test]
fn the_rest_are_the_rest_of_the_players() {
    let text = "seconds = 5\nplayers = 5\nfault = [
        { kind = 'cut', seats = [1] }, { kind = 'lie', lie = 'withhold', seats = [0] }]";
    let scenario = Scenario::parse(text).unwrap();
    assert_eq!(numbers(scenario.faults[0].others()), [0, 2, 3, 4]);
    assert_eq!(numbers(scenario.faults[1].others()), [1, 2]);
    assert_eq!(numbers(scenario.steady()), [2, 3, 4]);
}

#[test]
fn the_default_config_is_the_librarys() {
    assert_eq!(ConfigSpec::default().to_config(), skidline_sync::Config::default());
}

#[test]
fn outages_too_many_to_keep_are_refused() {
    let problem =
        Scenario::parse("seconds = 5\n[network]\noutage_every_s = 1e-9\noutage_ms = 1e-9");
    assert!(problem.unwrap_err().to_string().contains("outage_every_s"));
}
