use skidline_sync::{Certified, Frame, Hash, Seats};

use super::*;

const START: &str = r#"{"t":1,"ev":"start"}"#;
const INPUT: &str = r#"{"t":2,"ev":"input","frame":6,"value":1}"#;

fn count(text: String) -> Result<usize, String> {
    parse(text.as_bytes()).map(|lines| lines.len()).map_err(|bad| bad.to_string())
}

#[test]
fn every_event_is_written_as_documented_and_read_back() {
    let text = r#"{"t":1,"ev":"start","clock":"a"}
{"t":2,"ev":"input","frame":6,"value":1}
{"t":3,"ev":"show","frame":0,"rollback":2,"work_us":17}
{"t":4,"ev":"settle","frame":0,"inputs":[0,1,null,0,0,0,0,1],"hash":"HASH"}
{"t":5,"ev":"checkpoint","frame":120,"hash":"HASH","signers":[0,1,2,3,4]}
{"t":6,"ev":"ruling","kind":"suspend","seat":2,"frame":0,"why":"no_show"}
{"t":6,"ev":"drop","seat":2,"frame":9,"frames":3}
{"t":7,"ev":"load","frame":-1,"hash":"HASH","signers":[0,7],"why":"rejoin"}
{"t":7,"ev":"held","us":90000}
{"t":8,"ev":"end","outcome":"no_quorum","sent_bytes":9,"cpu_us":10}
{"t":8,"ev":"end","outcome":"void","sent_bytes":9,"cpu_us":10,"wake_late_us":{"p99":1,"max":2},"rss_kb":3}
"#;
    let hash = Hash::of(b"state");
    let text = text.replace("HASH", &hash.to_string());
    let lines = parse(text.as_bytes()).unwrap();
    let certified = Certified { frame: Frame(120), hash, signers: Seats::first(5) };
    assert_eq!(lines[4], Line { t: 5, entry: Entry::Checkpoint(certified) });

    let mut written = Vec::new();
    lines.iter().for_each(|line| line.encode(8, &mut written));
    assert_eq!(String::from_utf8(written).unwrap(), text);
}

#[test]
fn unknown_events_and_fields_are_passed_over() {
    let strange = r#"{"t":2,"ev":"lap","frame":"last"}"#;
    let extra = r#"{"t":2,"ev":"input","frame":6,"value":1,"pad":[{}]}"#;
    assert_eq!(count(format!("{START}\n{strange}\n{extra}\n")), Ok(2));
}

#[test]
fn a_line_torn_anywhere_is_passed_over_only_where_a_process_died() {
    for length in 1..INPUT.len() {
        let torn = &INPUT[..length];
        assert_eq!(count(format!("{START}\n{torn}")), Ok(1));
        assert_eq!(count(format!("{START}\n{torn}\0\0\n{START}\n")), Ok(2));
        assert_eq!(count(format!("{START}\n{torn}{START}\n{INPUT}\n")), Ok(3));
        assert!(count(format!("{START}\n{torn}\n{INPUT}\n")).is_err());
    }
}

#[test]
fn a_bad_line_is_named() {
    let bad = r#"{"t":2,"ev":"input","value":1}"#;
    assert_eq!(count(format!("{START}\n{bad}")), Err("line 2: missing field `frame`".into()));
    assert!(count("not a trace".into()).unwrap_err().starts_with("line 1: "));
}

#[test]
fn a_restarted_writer_begins_on_a_new_line() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("seat-0.jsonl");
    std::fs::write(&path, &INPUT[..9]).unwrap();
    let mut writer = Writer::new(open_to_append(&path).unwrap());
    writer.write(&Line { t: 1, entry: Entry::Start { clock: None } }).unwrap();
    assert_eq!(std::fs::read_to_string(&path).unwrap(), format!("{}\n{START}\n", &INPUT[..9]));
}

#[test]
fn nothing_is_added_to_a_file_that_is_no_trace() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("mine");
    for text in ["0123abcd", "{\n  \"race\"", "\n{", r#"{"statement":""}"#] {
        std::fs::write(&path, text).unwrap();
        assert!(open_if_a_trace(&path).is_err());
        assert_eq!(std::fs::read_to_string(&path).unwrap(), text);
    }
}
