//! Strings of bits, highest first. One function both writes and reads a value, so the two can't disagree.

/// Each method writes the value that it is given, or ignores it and reads one. It gives what is on the wire,
/// or `None` if that doesn't fit or has run out.
pub trait Coder: Sized {
    fn raw(&mut self, width: u32, value: u64) -> Option<u64>;

    /// Adds what was read to a list that will have `count` items. A writer has no use for it.
    fn keep<T>(_list: &mut Vec<T>, _count: usize, _item: T) {}

    fn bits<T: Into<u64> + TryFrom<u64>>(&mut self, width: u32, value: T) -> Option<T> {
        self.raw(width, value.into())?.try_into().ok()
    }

    fn flag(&mut self, value: bool) -> Option<bool> {
        Some(self.raw(1, value.into())? == 1)
    }

    fn bytes<const N: usize>(&mut self, mut bytes: [u8; N]) -> Option<[u8; N]> {
        for word in bytes.as_chunks_mut().0 {
            *word = self.bits(32, u32::from_be_bytes(*word))?.to_be_bytes();
        }
        const { assert!(N.is_multiple_of(4)) };
        Some(bytes)
    }

    /// An exponential Golomb code: `width` bits and a flag, and two bits more for each doubling.
    fn number<T: Into<u64> + TryFrom<u64>>(&mut self, mut width: u32, value: T) -> Option<T> {
        let (value, mut least) = (value.into(), 0);
        while self.flag(value.wrapping_sub(least) >> width != 0)? {
            least += 1 << width;
            width = Some(width + 1).filter(|&width| width <= u32::BITS)?;
        }
        (least + self.raw(width, value.wrapping_sub(least))?).try_into().ok()
    }

    /// One bit for the `usual` value, and otherwise its `code` too.
    fn unless<T: PartialEq>(
        &mut self,
        usual: T,
        value: T,
        code: impl FnOnce(&mut Self, T) -> Option<T>,
    ) -> Option<T> {
        if self.flag(value != usual)? { code(self, value) } else { Some(usual) }
    }

    fn one_of<T: Copy + PartialEq>(&mut self, all: &[T], value: T) -> Option<T> {
        let index = self.number(1, all.iter().position(|it| *it == value)? as u8)?;
        all.get(usize::from(index)).copied()
    }
}

/// Bytes that are being written, or read, and the bits that are on their way in or out of them.
pub struct Bits<B> {
    bytes: B,
    used: usize,
    waiting: u128,
    count: u32,
}

impl<B> From<B> for Bits<B> {
    fn from(bytes: B) -> Bits<B> {
        Bits { bytes, used: 0, waiting: 0, count: 0 }
    }
}

impl Bits<&mut [u8]> {
    /// Fills the last byte with zeros.
    pub fn finish(mut self) -> Option<usize> {
        self.raw((64 - self.count) % 8, 0)?;
        let rest = &self.waiting.to_be_bytes()[16 - self.count as usize / 8..];
        self.bytes.get_mut(self.used..self.used + rest.len())?.copy_from_slice(rest);
        Some(self.used + rest.len())
    }
}

impl Bits<&[u8]> {
    /// The bytes that have been begun.
    pub fn used(&self) -> usize {
        self.used - self.count as usize / 8
    }
}

impl Coder for Bits<&mut [u8]> {
    fn raw(&mut self, width: u32, value: u64) -> Option<u64> {
        self.waiting = self.waiting << width | u128::from(value);
        self.count += width;
        if self.count >= 64 {
            self.count -= 64;
            let word = (self.waiting >> self.count) as u64;
            *self.bytes[self.used..].first_chunk_mut()? = word.to_be_bytes();
            self.used += 8;
        }
        (value.unbounded_shr(width) == 0).then_some(value)
    }
}

impl Coder for Bits<&[u8]> {
    fn raw(&mut self, width: u32, _: u64) -> Option<u64> {
        while self.count < width {
            let (more, bits) = match self.bytes[self.used..].first_chunk() {
                Some(&word) => (u64::from_be_bytes(word), 64),
                None => (u64::from(*self.bytes.get(self.used)?), 8),
            };
            self.waiting = self.waiting << bits | u128::from(more);
            (self.used, self.count) = (self.used + bits as usize / 8, self.count + bits);
        }
        self.count -= width;
        Some((self.waiting >> self.count & ((1 << width) - 1)) as u64)
    }

    fn keep<T>(list: &mut Vec<T>, count: usize, item: T) {
        list.reserve_exact(count - list.len());
        list.push(item);
    }
}
