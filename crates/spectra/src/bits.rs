//! Streams of bits, lowest first, and a code for integers of a roughly known size. Logs and the wire
//! have them, so the codes never change.

/// The most bits that fit a word beside an unfinished byte.
const MAX_STEP: u32 = 56;
/// The longest code: 64 zeros, a one, and 63 bits.
const MAX_CODE_BYTES: usize = 16;

#[derive(Default)]
pub struct BitWriter {
    /// Longer than what has been written, so that a whole word can always be stored.
    buffer: Vec<u8>,
    cursor: Cursor,
}

#[derive(Clone, Copy, Default)]
struct Cursor {
    whole_bytes: usize,
    /// The unfinished byte, and how many of its bits are in use.
    word: u64,
    used: u32,
}

impl Cursor {
    /// Stores the word every time: a branch on whether it is full would be guessed wrong too often.
    #[inline]
    fn put_short(&mut self, buffer: &mut [u8], value: u64, width: u32) {
        let (word, used) = (self.word | value << self.used, self.used + width);
        buffer[self.whole_bytes..][..8].copy_from_slice(&word.to_le_bytes());
        self.whole_bytes += used as usize / 8;
        (self.word, self.used) = (word >> (used & !7), used % 8);
    }

    #[cold]
    fn put(mut self, buffer: &mut [u8], value: u64, width: u32) -> Cursor {
        self.put_short(buffer, value & low_bits(32), width.min(32));
        self.put_short(buffer, value >> 32, width.saturating_sub(32));
        self
    }
}

impl BitWriter {
    #[inline]
    fn make_room(&mut self, codes: usize) {
        let needed = self.cursor.whole_bytes + (codes + 1) * MAX_CODE_BYTES;
        if self.buffer.len() < needed {
            self.buffer.resize(2 * needed, 0);
        }
    }

    /// Appends the low `width` bits of `value`, whose other bits are zero.
    #[inline(always)]
    pub fn put(&mut self, value: u64, width: u32) {
        self.make_room(1);
        match width <= MAX_STEP {
            true => self.cursor.put_short(&mut self.buffer, value, width),
            false => self.cursor = self.cursor.put(&mut self.buffer, value, width),
        }
    }

    /// Appends each value in `scale + 1` bits if it is below `2^scale`. Each doubling beyond that
    /// costs at most two more, so a base peak among noise does not widen its neighbours.
    #[inline(always)]
    pub fn put_scaled(&mut self, values: &[u64], scale: u32) {
        self.make_room(values.len());
        let (mut cursor, buffer) = (self.cursor, &mut self.buffer[..]);
        for &value in values {
            let excess = bit_length(value >> scale);
            let width = scale + excess.saturating_sub(1);
            let rest = value & !(1 << width);
            if excess + width < MAX_STEP {
                cursor.put_short(buffer, (rest << 1 | 1) << excess, excess + 1 + width);
            } else {
                cursor = cursor.put(buffer, 0, excess).put(buffer, 1, 1).put(buffer, rest, width);
            }
        }
        self.cursor = cursor;
    }

    /// Appends a value of any size.
    pub fn put_sized(&mut self, value: u64) {
        let width = bit_length(value);
        self.put(width.into(), 7);
        self.put(value, width);
    }

    pub fn whole_bytes(&self) -> usize {
        self.cursor.whole_bytes
    }

    /// With the unfinished one.
    pub fn byte_count(&self) -> usize {
        self.cursor.whole_bytes + usize::from(self.cursor.used > 0)
    }

    /// Moves everything written to `output`, padded to a whole byte.
    pub fn drain_into(&mut self, output: &mut Vec<u8>) {
        let Cursor { whole_bytes, word, used } = std::mem::take(&mut self.cursor);
        output.extend_from_slice(&self.buffer[..whole_bytes]);
        output.extend((used > 0).then_some(word as u8));
    }
}

/// Reads what [`BitWriter`] wrote. Every method gives `None` on bits that it cannot have written.
pub struct BitReader<'a> {
    bytes: &'a [u8],
    position: usize,
}

impl<'a> BitReader<'a> {
    pub fn new(bytes: &'a [u8]) -> BitReader<'a> {
        BitReader { bytes, position: 0 }
    }

    #[inline]
    pub fn remaining(&self) -> usize {
        self.bytes.len() * 8 - self.position
    }

    /// At least the next 120 bits, with zeros past the end.
    #[inline]
    fn peek(&self) -> u128 {
        let rest = &self.bytes[self.position / 8..];
        let window = rest.first_chunk().copied().unwrap_or_else(|| {
            let mut padded = [0; 16];
            padded[..rest.len()].copy_from_slice(rest);
            padded
        });
        u128::from_le_bytes(window) >> (self.position % 8)
    }

    #[inline]
    fn skip(&mut self, width: u32) -> Option<()> {
        (width as usize <= self.remaining()).then(|| self.position += width as usize)
    }

    #[inline(always)]
    pub fn take(&mut self, width: u32) -> Option<u64> {
        match self.bytes[self.position / 8..].first_chunk() {
            Some(&bytes) if width <= MAX_STEP => {
                let word = u64::from_le_bytes(bytes) >> (self.position % 8);
                self.position += width as usize;
                Some(word & ((1 << width) - 1))
            }
            _ => self.take_any(width),
        }
    }

    #[cold]
    fn take_any(&mut self, width: u32) -> Option<u64> {
        let value = self.peek() as u64 & low_bits(width);
        self.skip(width).map(|()| value)
    }

    /// Nearly every code lies in one word, and is read from that at once.
    #[inline(always)]
    pub fn take_scaled(&mut self, scale: u32) -> Option<u64> {
        let Some(&bytes) = self.bytes[self.position / 8..].first_chunk() else {
            return self.take_any_scaled(scale);
        };
        let word = u64::from_le_bytes(bytes) >> (self.position % 8);
        let excess = (word | 1 << MAX_STEP).trailing_zeros();
        let width = scale + excess.saturating_sub(1);
        if excess + width >= MAX_STEP {
            return self.take_any_scaled(scale);
        }
        self.position += (excess + 1 + width) as usize;
        Some(word >> (excess + 1) & ((1 << width) - 1) | u64::from(excess > 0) << width)
    }

    #[cold]
    fn take_any_scaled(&mut self, scale: u32) -> Option<u64> {
        let excess = self.peek().trailing_zeros();
        if scale + excess > 64 {
            return None;
        }
        self.skip(excess + 1)?;
        let width = scale + excess.saturating_sub(1);
        Some(self.take(width)? | u64::from(excess > 0) << width)
    }

    pub fn take_sized(&mut self) -> Option<u64> {
        let width = self.take(7).filter(|&width| width <= 64)?;
        self.take(width as u32)
    }
}

#[inline]
pub fn bit_length(value: u64) -> u32 {
    u64::BITS - value.leading_zeros()
}

#[inline]
fn low_bits(width: u32) -> u64 {
    ((1u128 << width) - 1) as u64
}
