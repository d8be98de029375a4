//! The lobby, the party and the WebRTC stack, with scripts from a seed.

fn scripts(count: usize) -> impl Iterator<Item = Vec<u8>> {
    let mut dice = fastrand::Rng::with_seed(1);
    (0..count).map(move |_| Vec::from_iter((0..1400).map(|_| dice.u8(..))))
}

#[test]
fn no_guest_spoils_a_lobby_and_no_host_crashes_a_guest() {
    let dealt = scripts(100).filter(|script| skidline_fuzz::lobby::play(script)).count();
    assert!(dealt >= 50, "only {dealt} got as far as a card");
}

#[test]
fn the_scripts_get_past_the_handshake_and_cost_no_other_link() {
    let heard = scripts(100).filter(|script| skidline_fuzz::webrtc::play(script)).count();
    assert!(heard >= 10, "the rival was heard in only {heard}");
}

#[test]
fn no_member_of_a_party_gets_the_others_into_different_races() {
    let raced = scripts(100).filter(|script| skidline_fuzz::party::play(script)).count();
    assert!(raced >= 50, "only {raced} got as far as a race");
}
