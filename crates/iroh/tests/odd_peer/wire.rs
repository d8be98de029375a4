//! QUIC's numbers and frames, by RFC 9000 and the drafts that iroh speaks.

pub const LARGEST: u64 = (1 << 62) - 1;

pub const PING: u64 = 0x01;
pub const ACK: u64 = 0x02;
pub const CRYPTO: u64 = 0x06;
pub const PATH_CHALLENGE: u64 = 0x1a;
pub const PATH_RESPONSE: u64 = 0x1b;
pub const HANDSHAKE_DONE: u64 = 0x1e;
pub const IMMEDIATE_ACK: u64 = 0x1f;
pub const DATAGRAM: u64 = 0x31;
pub const PATH_ACK: u64 = 0x3e;
pub const PATH_ABANDON: u64 = 0x3e75;
pub const PATH_NEW_CONNECTION_ID: u64 = 0x3e78;

/// Each kind's fields: a `n`umber, a `p`ath, `s`ized bytes, `r`anges, an `i`d with its token, `e`ight bytes, or an address of IPv`4` or `6`.
#[rustfmt::skip]
pub const SHAPES: &[(u64, &str)] = &[
    (0x00, ""), (PING, ""), (ACK, "nnr"), (0x03, "nnrnnn"), (0x04, "nnn"), (0x05, "nn"), (CRYPTO, "ns"), (0x07, "s"),
    (0x0a, "ns"), (0x0b, "ns"), (0x0e, "nns"), (0x0f, "nns"), (0x10, "n"), (0x11, "nn"), (0x12, "n"), (0x13, "n"),
    (0x14, "n"), (0x15, "nn"), (0x16, "n"), (0x17, "n"), (0x18, "nni"), (0x19, "n"), (PATH_CHALLENGE, "e"),
    (PATH_RESPONSE, "e"), (0x1c, "nns"), (0x1d, "ns"), (HANDSHAKE_DONE, ""), (IMMEDIATE_ACK, ""), (DATAGRAM, "s"), (PATH_ACK, "pnnr"),
    (0x3f, "pnnrnnn"), (0xaf, "nnnn"), (PATH_ABANDON, "pn"), (0x3e76, "pn"), (0x3e77, "pn"),
    (PATH_NEW_CONNECTION_ID, "pnni"), (0x3e79, "pn"), (0x3e7a, "n"), (0x3e7b, "p"), (0x3e7c, "pn"), (0x3d7f90, "n4"),
    (0x3d7f91, "n6"), (0x3d7f92, "n4"), (0x3d7f93, "n6"), (0x3d7f94, "n"), (0x9f81a6, "n4"), (0x9f81a7, "n6"),
];

#[derive(Clone, Debug)]
pub struct Frame {
    pub kind: u64,
    pub numbers: Vec<u64>,
    pub bytes: Vec<u8>,
}

pub fn numbers(all: &[u64]) -> Vec<u8> {
    let one = |&number: &u64| {
        let log = (0..4).find(|log| number < 1 << ((8 << log) - 2)).unwrap();
        (number | log << ((8 << log) - 2)).to_be_bytes()[8 - (1 << log)..].to_vec()
    };
    all.iter().flat_map(one).collect()
}

pub fn sized(bytes: &[u8]) -> Vec<u8> {
    [&numbers(&[bytes.len() as u64]), bytes].concat()
}

pub fn take_number(from: &mut &[u8]) -> Option<u64> {
    let bytes = from.split_off(..1 << (from.first()? >> 6))?;
    Some(bytes[1..].iter().fold(u64::from(bytes[0] & 63), |sum, &it| sum << 8 | u64::from(it)))
}

pub fn take_sized<'a>(from: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = take_number(from)?;
    from.split_off(..length as usize)
}

/// `None` at the end, or at a frame that runs to it.
pub fn take_frame(from: &mut &[u8]) -> Option<Frame> {
    let (kind, mut numbers, mut bytes) = (take_number(from)?, Vec::new(), Vec::new());
    for field in SHAPES.iter().find(|it| it.0 == kind)?.1.chars() {
        match field {
            'n' | 'p' => numbers.push(take_number(from)?),
            'r' => (0..=2 * take_number(from)?).try_for_each(|_| take_number(from).map(drop))?,
            's' => bytes = take_sized(from)?.into(),
            'i' => (bytes, _) = (take_sized(from)?.into(), from.split_off(..16)?),
            'e' => bytes = from.split_off(..8)?.into(),
            '4' => bytes = from.split_off(..6)?.into(),
            _ => bytes = from.split_off(..18)?.into(),
        }
    }
    Some(Frame { kind, numbers, bytes })
}
