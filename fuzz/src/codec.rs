//! The packed parts, which are the only bytes that a decoder of our own reads.

use skidline_sync::wire::Part;

/// Whatever `bytes` are read as must come back the same, and not be read from less.
pub fn round_trip(mut bytes: &[u8]) {
    let is_packed = |bytes: &[u8]| bytes.first() >= Some(&0x80);
    while let Some((part, rest)) = Part::unpack(bytes).filter(|_| is_packed(bytes)) {
        let packed = part.packed();
        assert_eq!(Part::unpack(&packed[..packed.len() - 1]), None);
        assert_eq!(Part::unpack(&packed), Some((part, &[][..])));
        bytes = rest;
    }
}
