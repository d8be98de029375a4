//! Key and roster files.

use skidline_net::{RosterFile, create_key, read_key};
use skidline_sync::{Roster, Seat};

#[test]
fn a_key_is_private_never_overwritten_and_never_quoted() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("key");
    let key = create_key(&path).unwrap();
    assert!(create_key(&path).is_err());
    assert_eq!(read_key(&path).unwrap().public(), key.public());
    #[cfg(unix)]
    assert_eq!(std::os::unix::fs::MetadataExt::mode(&path.metadata().unwrap()) & 0o777, 0o600);

    let cut = std::fs::read_to_string(&path).unwrap()[..60].to_owned();
    std::fs::write(&path, &cut).unwrap();
    assert!(!read_key(&path).unwrap_err().to_string().contains(&cut[..8]));
}

#[test]
fn a_roster_keeps_its_addresses() {
    let folder = tempfile::tempdir().unwrap();
    let keys = ["a", "b", "c"].map(|name| create_key(&folder.path().join(name)).unwrap().public());
    let address = "192.0.2.1:7000".parse().ok();
    let path = folder.path().join("roster.json");
    let roster = Roster::new("race", &keys, &[Default::default(); 3]).unwrap();
    RosterFile { roster, addresses: vec![None, address] }.write(&path).unwrap();

    let read = RosterFile::read(&path).unwrap();
    assert_eq!(read.roster.seat_of(&keys[2]), Seat::new(2));
    let addresses: Vec<_> = read.roster.seats().iter().map(|seat| read.address(seat)).collect();
    assert_eq!(addresses, [None, address, None]);
}
