//! How a field that is no plain number or text goes into a column. Bytes travel as hex: see [`Table::BYTES`](crate::database::Table).

use serde::de::{DeserializeOwned, Error};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::database::json;

/// Text that holds JSON.
pub mod nested {
    use super::*;

    pub fn serialize<T: Serialize, S: Serializer>(value: &T, out: S) -> Result<S::Ok, S::Error> {
        out.serialize_str(&json(value))
    }

    pub fn deserialize<'de, T: DeserializeOwned, D: Deserializer<'de>>(
        from: D,
    ) -> Result<T, D::Error> {
        serde_json::from_str(&String::deserialize(from)?).map_err(D::Error::custom)
    }
}

/// A text of JSON as bytes: in zlib's format, which halves its hex, or else just as it is.
pub mod packed {
    use miniz_oxide::deflate::compress_to_vec_zlib;
    use miniz_oxide::inflate::decompress_to_vec_zlib;

    use super::*;

    /// Only liars make a longer one, and packing it would hold up its batch.
    pub const LONGEST: usize = 16 << 10;
    /// The first byte of that format, and of no JSON.
    const ZLIB: u8 = b'x';

    pub fn serialize<S: Serializer>(text: &str, out: S) -> Result<S::Ok, S::Error> {
        out.serialize_str(&match text.len() {
            1..=LONGEST => const_hex::encode(compress_to_vec_zlib(text.as_bytes(), 3)),
            _ => const_hex::encode(text),
        })
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<String, D::Error> {
        let mut bytes = const_hex::decode(String::deserialize(from)?).map_err(D::Error::custom)?;
        if bytes.first() == Some(&ZLIB) {
            bytes = decompress_to_vec_zlib(&bytes).map_err(D::Error::custom)?;
        }
        String::from_utf8(bytes).map_err(D::Error::custom)
    }
}

/// Any value, as its [`packed`] JSON.
pub mod packed_json {
    use super::*;

    pub fn serialize<T: Serialize, S: Serializer>(value: &T, out: S) -> Result<S::Ok, S::Error> {
        packed::serialize(&json(value), out)
    }

    pub fn deserialize<'de, T: DeserializeOwned, D: Deserializer<'de>>(
        from: D,
    ) -> Result<T, D::Error> {
        serde_json::from_str(&packed::deserialize(from)?).map_err(D::Error::custom)
    }
}

/// Items of one size, end to end.
pub mod joined {
    use skidline_sync::Bytes;

    use super::*;

    pub fn serialize<const N: usize, S: Serializer>(
        items: &[Bytes<N>],
        out: S,
    ) -> Result<S::Ok, S::Error> {
        out.serialize_str(&const_hex::encode(Vec::from_iter(items.iter().flat_map(|it| it.0))))
    }

    pub fn deserialize<'de, const N: usize, D: Deserializer<'de>>(
        from: D,
    ) -> Result<Vec<Bytes<N>>, D::Error> {
        let bytes = const_hex::decode(String::deserialize(from)?).map_err(D::Error::custom)?;
        Ok(bytes.as_chunks().0.iter().copied().map(Bytes).collect())
    }
}
