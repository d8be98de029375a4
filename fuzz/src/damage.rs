//! Small changes to something genuine, which get further than anything that is made up.

use arbitrary::{Result, Unstructured};

/// Numbers at which arithmetic goes wrong, in as many of their first bytes as a field has.
const EDGES: [u32; 6] = [0, u32::MAX, 1 << 31, u32::MAX >> 1, 1, 1 << 16];
const WORDS: [&str; 12] = [
    "",
    "0",
    "-1",
    "65535",
    "65536",
    "4294967295",
    "18446744073709551616",
    "::",
    "224.0.0.1",
    "é",
    " ",
    "passive",
];

pub fn number(script: &mut Unstructured) -> Result<u32> {
    match script.int_in_range(0..=2)? {
        0 => script.choose(&EDGES).copied(),
        1 => script.int_in_range(0..=8),
        _ => script.arbitrary(),
    }
}

pub fn bytes(script: &mut Unstructured, most: usize) -> Result<Vec<u8>> {
    let length = script.int_in_range(0..=most)?.min(script.len());
    Ok(script.bytes(length)?.into())
}

/// Makes a few changes to binary data.
pub fn binary(script: &mut Unstructured, data: &mut Vec<u8>) -> Result<()> {
    for _ in 0..script.int_in_range(1..=3)? {
        let at = script.int_in_range(0..=data.len())?;
        let new = match script.int_in_range(0..=5)? {
            0 => {
                data.truncate(at);
                continue;
            }
            1 => {
                data.splice(at..at, bytes(script, 16)?);
                continue;
            }
            2 => number(script)?.to_be_bytes().into(),
            3 => number(script)?.to_be_bytes()[2..].into(),
            _ => vec![script.arbitrary()?],
        };
        data[at..].iter_mut().zip(new).for_each(|(byte, new)| *byte = new);
    }
    Ok(())
}

/// Makes a few changes, or none, to text that is `parted` into lines or fields. `more` are some that it might have had.
pub fn text(script: &mut Unstructured, text: &str, parted: &str, more: &[&str]) -> Result<String> {
    let mut lines = Vec::from_iter(text.split_terminator(parted).map(String::from));
    for _ in 0..script.int_in_range(0..=5_usize)?.saturating_sub(2) {
        let at = script.int_in_range(0..=lines.len())?;
        match (script.int_in_range(0..=5)?, lines.get_mut(at)) {
            (0, Some(_)) => drop(lines.remove(at)),
            (1, Some(line)) => {
                let copy = line.clone();
                lines.insert(at, copy);
            }
            (2 | 3, Some(line)) => {
                let mut words =
                    Vec::from_iter(line.split_inclusive([' ', ':', '=']).map(String::from));
                let Ok(word) = script.choose_index(words.len()).map(|it| &mut words[it]) else {
                    continue;
                };
                let end = word.pop().filter(|it| " :=".contains(*it)).map(String::from);
                *word = match script.int_in_range(0..=3)? {
                    0 => String::from_utf8_lossy(&bytes(script, 12)?).into(),
                    1 => "x".repeat(script.int_in_range(0..=300)?),
                    _ => script.choose(&WORDS)?.to_string(),
                } + &end.unwrap_or_default();
                *line = words.concat();
            }
            _ => lines.insert(at, script.choose(more)?.to_string()),
        }
    }
    Ok(lines.join(parted) + if text.ends_with(parted) { parted } else { "" })
}
