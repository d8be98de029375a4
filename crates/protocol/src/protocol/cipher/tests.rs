//! What someone with no key can learn of a datagram, or do to it.

use std::collections::HashSet;

use super::{Cipher, TAG};

const HEADER: [u8; 9] = [1, 2, 3, 4, 5, 6, 7, 8, 9];

fn sealed(secret: &[u8], header: &[u8; 9], parts: &[u8]) -> (Vec<u8>, [u8; TAG]) {
    let mut bytes = parts.to_vec();
    let tag = Cipher::new(secret).seal(header, &mut bytes);
    (bytes, tag)
}

fn keystream(secret: &[u8], header: &[u8; 9], parts: &[u8]) -> Vec<u8> {
    sealed(secret, header, parts).0.iter().zip(parts).map(|(a, b)| a ^ b).collect()
}

#[test]
fn parts_of_any_length_come_back_and_none_of_their_bytes_show() {
    for len in 0..=crate::MAX_DATAGRAM {
        let parts = vec![7; len];
        let (mut bytes, tag) = sealed(b"link", &HEADER, &parts);
        assert!(bytes.windows(4).all(|it| it != [7; 4]), "{len}");
        assert!(Cipher::new(b"link").open(&HEADER, &mut bytes, &tag));
        assert_eq!(bytes, parts);
    }
}

/// As two processes of one key would send them, with one life and the same clock.
#[test]
fn no_keystream_comes_twice_when_a_header_does() {
    let mut blocks = HashSet::new();
    for bit in 0..8 * 200 {
        let mut parts = [0; 200];
        parts[bit / 8] = 1 << (bit % 8);
        let stream = keystream(b"link", &HEADER, &parts);
        assert!(stream.chunks(8).all(|it| blocks.insert(it.to_vec())), "{bit}");
    }
}

#[test]
fn the_same_parts_look_different_under_any_other_header_or_key() {
    let mut seen = HashSet::from([keystream(b"link", &HEADER, &[0; 16])]);
    assert!(seen.insert(keystream(b"other link", &HEADER, &[0; 16])));
    for bit in 0..8 * HEADER.len() {
        let mut header = HEADER;
        header[bit / 8] ^= 1 << (bit % 8);
        assert!(seen.insert(keystream(b"link", &header, &[0; 16])), "{bit}");
    }
}

/// Tags are short, so two in a long race are alike. The stamp and the life then keep their nonces apart.
#[test]
fn one_tag_has_another_keystream_for_each_stamp_and_life() {
    let mut seen = HashSet::new();
    for at in 2..HEADER.len() {
        let (mut header, mut stream) = (HEADER, [0; 16]);
        header[at] ^= 1;
        assert!(!Cipher::new(b"link").open(&header, &mut stream, &[0; TAG]));
        assert!(seen.insert(stream), "{at}");
    }
}

#[test]
fn no_bit_can_be_changed_unnoticed() {
    let (bytes, tag) = sealed(b"link", &HEADER, &[7; 70]);
    let whole = [&HEADER[..], &bytes, &tag].concat();
    for bit in 0..8 * whole.len() {
        let mut changed = whole.clone();
        changed[bit / 8] ^= 1 << (bit % 8);
        let (header, rest) = changed.split_first_chunk_mut().unwrap();
        let (parts, tag) = rest.split_last_chunk_mut().unwrap();
        assert!(!Cipher::new(b"link").open(header, parts, tag), "{bit}");
    }
}
