//! The three MS-Numpress codes (Teleman et al., Mol. Cell. Proteomics 13, 2014).

use crate::problem::MAX_PEAKS;

#[derive(Clone, Copy)]
pub(super) enum Numpress {
    /// Fixed-point values, as their distance from the line through the two before.
    Linear,
    PositiveInteger,
    /// Logarithms in 16 bits.
    ShortLogged,
}

impl Numpress {
    /// `None` when the bytes end inside a value.
    pub fn decode(self, bytes: &[u8]) -> Option<Vec<f64>> {
        match self {
            Self::Linear => linear(bytes),
            Self::PositiveInteger => Some(integers(bytes)?.into_iter().map(f64::from).collect()),
            Self::ShortLogged => {
                let (scale, rest) = scale(bytes)?;
                let (shorts, []) = rest.as_chunks() else { return None };
                let value = |&short| (f64::from(u16::from_le_bytes(short)) / scale).exp() - 1.0;
                Some(shorts.iter().map(value).collect())
            }
        }
    }
}

fn scale(bytes: &[u8]) -> Option<(f64, &[u8])> {
    let (scale, rest) = bytes.split_first_chunk()?;
    Some((f64::from_be_bytes(*scale), rest))
}

fn linear(bytes: &[u8]) -> Option<Vec<f64>> {
    let (scale, rest) = scale(bytes)?;
    let (first_two, residuals) = rest.split_at(rest.len().min(8));
    let (first_two, []) = first_two.as_chunks() else { return None };
    let mut fixed: Vec<i64> =
        first_two.iter().map(|&word| u32::from_le_bytes(word).into()).collect();
    for residual in integers(residuals)? {
        let &[before, last] = fixed.last_chunk()?;
        fixed
            .push(last.wrapping_mul(2).wrapping_sub(before).wrapping_add((residual as i32).into()));
    }
    Some(fixed.into_iter().map(|value| value as f64 / scale).collect())
}

/// Each integer is a half-byte that counts its leading 0s (or, less 8, its leading Fs), and then
/// its other half-bytes, lowest first. Stops one past the most peaks that a spectrum may have.
fn integers(bytes: &[u8]) -> Option<Vec<u32>> {
    let mut halves =
        bytes.iter().flat_map(|&byte| [byte >> 4, byte & 15]).map(u32::from).peekable();
    let mut values = Vec::new();
    while let Some(head) = halves.next() {
        let is_padding = head == 0 && halves.peek().is_none();
        if is_padding || values.len() > MAX_PEAKS {
            break;
        }
        let (leading, mut value) =
            if head <= 8 { (head, 0) } else { (head - 8, !(!0 >> (4 * (head - 8)))) };
        for place in 0..8 - leading {
            value |= halves.next()? << (4 * place);
        }
        values.push(value);
    }
    Some(values)
}
