//! Text files, as editors and shells save them.

use std::borrow::Cow;
use std::path::Path;
use std::{fs, io};

use skidline_sync::{MalformedReplay, Replay};

/// Reads a file as [`decode_text`] does.
pub fn read_text(path: &Path) -> io::Result<String> {
    Ok(decode_text(&fs::read(path)?)?.into_owned())
}

/// The text of a file in UTF-8, or in UTF-16 with a byte-order mark. The mark is left out.
pub fn decode_text(bytes: &[u8]) -> io::Result<Cow<'_, str>> {
    match encoding_rs::UTF_8.decode(bytes) {
        (text, _, false) => Ok(text),
        (_, encoding, true) => Err(io::Error::new(
            io::ErrorKind::InvalidData,
            format!("it is not valid {}: save it as UTF-8", encoding.name()),
        )),
    }
}

/// As [`Replay::parse`], in those encodings. It is no error that a crash has cut a character short.
pub fn parse_replay(bytes: &[u8]) -> Result<Replay, MalformedReplay> {
    Replay::parse(encoding_rs::UTF_8.decode(bytes).0.as_bytes())
}
