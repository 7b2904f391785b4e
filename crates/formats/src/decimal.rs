//! Plain decimals, eight digits at a time. Nearly all of a text file's bytes are these.
//!
//! A loop over digits mispredicts its exit on every number. This has no branch that depends on a
//! short number's length, and leaves signs, exponents and long numbers to the general parser.

/// How many bytes [`plain_decimal`] may look at.
pub(crate) const WINDOW: usize = 32;

const POWERS: [u64; 17] = {
    let mut powers = [1; 17];
    let mut exponent = 1;
    while exponent < powers.len() {
        powers[exponent] = powers[exponent - 1] * 10;
        exponent += 1;
    }
    powers
};

/// The correctly rounded value of a leading `123` or `123.456`, and its length. The caller must
/// check the byte after it, which may be a further digit or an exponent.
#[inline(always)]
pub(crate) fn plain_decimal(text: &[u8; WINDOW]) -> Option<(f64, usize)> {
    let (whole, point) = digits(text, 0);
    if point == 0 {
        return None;
    }
    if text[point] != b'.' {
        return Some((whole as f64, point));
    }
    let (fraction, mut decimals) = digits(text, point + 1);
    let mut mantissa = whole * POWERS[decimals] + fraction;
    if decimals == 8 {
        let (more, count) = digits(text, point + 9);
        decimals += count;
        if point + decimals > 15 {
            return fast_float2::parse_partial(text).ok().filter(|&(_, length)| length < WINDOW);
        }
        mantissa = mantissa * POWERS[count] + more;
    }
    // Under 10^15 both numbers are exact as doubles, so their quotient is rounded only once.
    Some((mantissa as i64 as f64 / POWERS[decimals] as i64 as f64, point + 1 + decimals))
}

/// The value and the count of the digits, at most eight, that begin at `start`.
#[inline(always)]
fn digits(text: &[u8; WINDOW], start: usize) -> (u64, usize) {
    const EACH: u64 = u64::from_le_bytes([1; 8]);
    let bytes = text[start..start + 8].try_into().expect("eight bytes");
    let values = u64::from_le_bytes(bytes) ^ (EACH * u64::from(b'0'));
    // A carry can spoil only the bytes after one that is no digit.
    let over_nine = (values.wrapping_add(EACH * (0x80 - 10)) | values) & (EACH * 0x80);
    let count = over_nine.trailing_zeros() / 8;
    let aligned = values.unbounded_shl(64 - 8 * count);
    let pairs = (aligned.wrapping_mul(10 << 8 | 1) >> 8) & 0x00ff_00ff_00ff_00ff;
    let quads = (pairs.wrapping_mul(100 << 16 | 1) >> 16) & 0x0000_ffff_0000_ffff;
    (quads.wrapping_mul(10_000 << 32 | 1) >> 32, count as usize)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::{WINDOW, plain_decimal};

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        #[test]
        fn a_decimal_is_rounded_as_the_standard_library_rounds_it(
            number in "[0-9]{1,8}(\\.[0-9]{0,20})?",
            next in any::<u8>().prop_filter("ends a number", |byte| !b"0123456789.eE".contains(byte)),
            mut text: [u8; WINDOW],
        ) {
            text[..number.len()].copy_from_slice(number.as_bytes());
            text[number.len()] = next;
            prop_assert_eq!(plain_decimal(&text), Some((number.parse().unwrap(), number.len())));
        }
    }
}
