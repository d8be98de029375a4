//! What is taken from the other end's description. Anyone in the room may have written it.

use std::net::IpAddr;

use crate::NoPath;

/// Without its candidates. Those of browsers and of `str0m` take about 500 bytes.
const LONGEST: usize = 2048;
/// It is in every STUN check. `str0m` panics if the two ends' are together over 128 bytes.
const LONGEST_UFRAG: usize = 32;

/// The description without its candidates, if it could be an honest one for one data channel.
///
/// Candidates are handed over one by one, so that one which can't be used spoils no other.
pub fn without_candidates(sdp: &str) -> Option<String> {
    let kept = sdp.lines().filter(|line| !is_candidate(line) && *line != "a=end-of-candidates");
    let kept: String = kept.flat_map(|line| [line, "\r\n"]).collect();
    let values = |name| kept.lines().filter_map(move |line| line.strip_prefix(name));
    let is_plain = kept.len() <= LONGEST
        && values("m=").count() <= 1
        && values("a=ice-ufrag:").all(|ufrag| ufrag.len() <= LONGEST_UFRAG)
        // Or another parser might find lines that this one does not.
        && !sdp.lines().any(|line| line.contains(char::is_control));
    is_plain.then_some(kept)
}

pub fn candidates(sdp: &str) -> impl Iterator<Item = &str> {
    sdp.lines().filter(|line| is_candidate(line)).map(|line| &line["a=".len()..])
}

/// Whether to try `candidate` of a key that has no seat, after those that are `taken`. `own` is this end's description.
///
/// Checks go to whatever it names. So it gets a few, and none on this machine unless this end is only there too.
pub fn may_try<'a>(candidate: &str, taken: impl Iterator<Item = &'a str>, own: &str) -> bool {
    let field = |candidate: &'_ str, at| candidate.split_whitespace().nth(at).map(str::to_owned);
    let (address, kind) = (field(candidate, 4), field(candidate, 7));
    let most = match kind.as_deref() {
        Some("host") => 4,
        Some("srflx" | "relay") => 2,
        _ => 0,
    };
    let ip = address.as_ref().and_then(|it| it.parse::<IpAddr>().ok());
    let is_here = ip.is_some_and(|ip| ip.to_canonical().is_loopback() || ip.is_unspecified());
    taken.filter(|it| field(it, 7) == kind).count() < most
        && (!is_here || candidates(own).any(|it| field(it, 4) == address))
}

/// Why no pair of this end's description and the other's candidates has answered.
pub fn why_no_path<'a>(own: &'a str, its: impl Iterator<Item = &'a str>) -> NoPath {
    // A browser's name for its address may stand for either version.
    let address = |it: &str| it.split_whitespace().nth(4)?.parse::<IpAddr>().ok();
    let ends = [Vec::from_iter(candidates(own).map(address)), Vec::from_iter(its.map(address))];
    let has = |end: usize, is_ipv4| {
        ends[end].iter().any(|it| it.is_none_or(|it| !it.is_loopback() && it.is_ipv4() == is_ipv4))
    };
    match [0, 1].map(|end| (has(end, true), has(end, false))) {
        _ if ends.iter().any(Vec::is_empty) => NoPath::NoRelay,
        [(true, false), (false, true)] | [(false, true), (true, false)] => NoPath::Versions,
        _ => NoPath::Routers,
    }
}

fn is_candidate(line: &str) -> bool {
    line.starts_with("a=candidate:")
}
