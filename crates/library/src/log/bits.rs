//! Streams of bits, lowest first, and a code for integers of a roughly known size.

#[derive(Default)]
pub struct BitWriter {
    bytes: Vec<u8>,
    word: u64,
    /// Bits of `word` in use: always below 64.
    used: u32,
}

impl BitWriter {
    /// Appends the low `width` bits of `value`, whose other bits are zero.
    #[inline]
    pub fn put(&mut self, value: u64, width: u32) {
        self.word |= value << self.used;
        let total = self.used + width;
        if total >= 64 {
            self.bytes.extend_from_slice(&self.word.to_le_bytes());
            self.word = value.checked_shr(64 - self.used).unwrap_or(0);
        }
        self.used = total % 64;
    }

    /// Appends `value` in `scale + 1` bits if it is below `2^scale`. Each doubling beyond that costs
    /// at most two more, so a base peak among noise does not widen its neighbours.
    #[inline]
    pub fn put_scaled(&mut self, value: u64, scale: u32) {
        let excess = bit_length(value >> scale);
        let width = scale + excess.saturating_sub(1);
        let rest = value & low_bits(width);
        if excess + width < 63 {
            self.put((rest << 1 | 1) << excess, excess + 1 + width);
        } else {
            self.put(0, excess);
            self.put(1, 1);
            self.put(rest, width);
        }
    }

    /// Appends a value of any size.
    pub fn put_sized(&mut self, value: u64) {
        let width = bit_length(value);
        self.put(width.into(), 7);
        self.put(value, width);
    }

    pub fn whole_bytes(&self) -> usize {
        self.bytes.len()
    }

    /// Moves everything written to `output`, padded to a whole byte.
    pub fn drain_into(&mut self, output: &mut Vec<u8>) {
        output.append(&mut self.bytes);
        output.extend_from_slice(&self.word.to_le_bytes()[..self.used.div_ceil(8) as usize]);
        (self.word, self.used) = (0, 0);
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

    #[inline]
    pub fn take(&mut self, width: u32) -> Option<u64> {
        let value = self.peek() as u64 & low_bits(width);
        self.skip(width).map(|()| value)
    }

    #[inline]
    pub fn take_scaled(&mut self, scale: u32) -> Option<u64> {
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
