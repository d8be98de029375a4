//! The lobby and the WebRTC stack, with scripts from a seed.

fn scripts(count: usize) -> impl Iterator<Item = Vec<u8>> {
    let mut dice = fastrand::Rng::with_seed(1);
    (0..count).map(move |_| Vec::from_iter((0..1400).map(|_| dice.u8(..))))
}

#[test]
fn no_guest_spoils_a_lobby_and_no_host_crashes_a_guest() {
    scripts(100).for_each(|script| skidline_fuzz::lobby::play(&script));
}

#[test]
fn the_scripts_get_past_the_handshake_and_cost_no_other_link() {
    let heard = scripts(100).filter(|script| skidline_fuzz::webrtc::play(script)).count();
    assert!(heard >= 10, "the rival was heard in only {heard}");
}
