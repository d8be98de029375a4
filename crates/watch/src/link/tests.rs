use super::*;

fn link() -> Link {
    let (feeds, notes) =
        (vec!["192.0.2.1:7".parse().unwrap()], vec![("name".into(), "A, b".into())]);
    Link { page: None, race: Hash::of(b""), feeds, notes }
}

#[test]
fn a_link_to_a_race_of_another_version_is_called_that() {
    let (text, field) = (link().to_string(), format!(",protocol{PROTOCOL_VERSION}"));
    assert_eq!(text.parse(), Ok(link()));
    assert_eq!(text.replace(&field, "").parse::<Link>(), Err(BadLink::OtherProtocol(3)));
    let newer = text.replace(&field, ",protocol99,what,it,likes");
    assert_eq!(newer.parse::<Link>(), Err(BadLink::OtherProtocol(99)));
}

/// A program of version 3 takes each plain field after the first for a feed, and refuses a link with one that is none.
#[test]
fn an_older_spectator_refuses_a_link() {
    let text = link().to_string();
    assert!(text.split(',').skip(1).any(|it| !it.contains('=') && it.parse::<Address>().is_err()));
}
