//! A list of doubles in few bits, with none of them lost.
//!
//! The doubles of a library file were parsed from short decimals or widened from 32-bit floats, so
//! most of their 64 bits follow from the rest. A column names the rule that gives its values back
//! exactly, and stores one integer for each.

use std::iter::once;

use spectra::bits::{BitReader, BitWriter, bit_length};

/// Each of these is exact, so dividing an exact integer by one rounds just as parsing does.
const POWERS_OF_TEN: [f64; 13] =
    [1e0, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12];

/// How a value follows from its integer.
#[derive(Clone, Copy, PartialEq)]
enum Notation {
    /// The integer with a decimal point this many places from its end.
    Decimal(usize),
    /// The integer's square, as the intensities of prepared spectra are.
    Square,
    /// The bits of a 32-bit float.
    Single,
    Double,
}

impl Notation {
    const CODE_BITS: u32 = 4;

    fn code(self) -> u64 {
        match self {
            Notation::Decimal(places) => places as u64,
            Notation::Square => 13,
            Notation::Single => 14,
            Notation::Double => 15,
        }
    }

    fn from_code(code: u64) -> Notation {
        match code {
            0..=12 => Notation::Decimal(code as usize),
            13 => Notation::Square,
            14 => Notation::Single,
            _ => Notation::Double,
        }
    }

    #[inline]
    fn value(self, integer: u64) -> f64 {
        match self {
            Notation::Decimal(places) => integer as i64 as f64 / POWERS_OF_TEN[places],
            Notation::Square => integer as i64 as f64 * integer as i64 as f64,
            Notation::Single => f32::from_bits(integer as u32).into(),
            Notation::Double => f64::from_bits(integer),
        }
    }

    /// Fills `integers`, and says whether [`value`](Self::value) gives every bit back from them.
    fn spell(self, values: &[f64], integers: &mut [u64]) -> bool {
        match self {
            Notation::Decimal(places) => {
                let power = POWERS_OF_TEN[places];
                spell_rounded(values, integers, |value| value * power, |whole| whole / power)
            }
            Notation::Square => spell_rounded(values, integers, f64::sqrt, |whole| whole * whole),
            Notation::Single => values.iter().zip(integers).all(|(&value, integer)| {
                *integer = (value as f32).to_bits().into();
                self.value(*integer).to_bits() == value.to_bits()
            }),
            Notation::Double => {
                values.iter().zip(integers).for_each(|(value, integer)| *integer = value.to_bits());
                true
            }
        }
    }

    /// Tries the notations from the shortest to the longest, first on a few values only.
    fn choose(values: &[f64], integers: &mut [u64]) -> Notation {
        let (short, long) = ((0..4).map(Notation::Decimal), 4..POWERS_OF_TEN.len());
        let sample = &values[..values.len().min(4)];
        (once(Notation::Square).chain(short))
            .chain(once(Notation::Single).chain(long.map(Notation::Decimal)))
            .chain(once(Notation::Double))
            .find(|notation| notation.spell(sample, integers) && notation.spell(values, integers))
            .expect("a double's own bits give it back")
    }
}

/// Adding 2^52 rounds a small positive double, and leaves the integer in its low bits. With no
/// conversion and no branch, the compiler does several values at once.
#[inline]
fn spell_rounded(
    values: &[f64],
    integers: &mut [u64],
    to_whole: impl Fn(f64) -> f64,
    from_whole: impl Fn(f64) -> f64,
) -> bool {
    const SHIFT: f64 = (1u64 << 52) as f64;
    let mut faults = 0;
    for (&value, integer) in values.iter().zip(integers) {
        let shifted = to_whole(value) + SHIFT;
        *integer = shifted.to_bits() ^ SHIFT.to_bits();
        faults |= *integer >> 52 | (from_whole(shifted - SHIFT).to_bits() ^ value.to_bits());
    }
    faults == 0
}

/// Appends `values`, but not their count. `scratch` saves an allocation.
pub fn encode(values: &[f64], scratch: &mut Vec<u64>, bits: &mut BitWriter) {
    if values.is_empty() {
        return;
    }
    scratch.resize(values.len().max(scratch.len()), 0);
    let integers = &mut scratch[..values.len()];
    bits.put(Notation::choose(values, integers).code(), Notation::CODE_BITS);

    let ascending = integers.is_sorted();
    let least =
        if ascending { integers[0] } else { integers.iter().fold(u64::MAX, |a, &b| a.min(b)) };
    bits.put_sized(least);
    if values.len() == 1 {
        return;
    }
    let steps = if ascending {
        (0..integers.len() - 1).for_each(|at| integers[at] = integers[at + 1] - integers[at]);
        &integers[..values.len() - 1]
    } else {
        integers.iter_mut().for_each(|integer| *integer -= least);
        integers
    };
    // The typical step, judged by a third of them.
    let lengths = steps.iter().step_by(3).map(|&step| bit_length(step) as usize);
    let scale = (lengths.sum::<usize>() / steps.len().div_ceil(3)).min(63) as u32;
    bits.put(u64::from(scale) << 1 | u64::from(ascending), 7);
    bits.put_scaled(steps, scale);
}

pub fn decode(count: usize, bits: &mut BitReader) -> Option<Vec<f64>> {
    if count == 0 {
        return Some(Vec::new());
    }
    // Every value takes a bit, which bounds the allocation by the input.
    if count > bits.remaining() {
        return None;
    }
    let notation = Notation::from_code(bits.take(Notation::CODE_BITS)?);
    let mut origin = bits.take_sized()?;
    if count == 1 {
        return Some(vec![notation.value(origin)]);
    }
    let ascending = bits.take(1)? == 1;
    let scale = bits.take(6)? as u32;
    let mut values = Vec::with_capacity(count);
    if ascending {
        values.push(notation.value(origin));
    }
    while values.len() < count {
        let integer = origin.checked_add(bits.take_scaled(scale)?)?;
        values.push(notation.value(integer));
        if ascending {
            origin = integer;
        }
    }
    Some(values)
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn encoded(values: &[f64]) -> Vec<u8> {
        let (mut bits, mut bytes) = (BitWriter::default(), Vec::new());
        encode(values, &mut Vec::new(), &mut bits);
        bits.drain_into(&mut bytes);
        bytes
    }

    fn columns() -> impl Strategy<Value = Vec<f64>> {
        let parsed = (0u64..1 << 44, 0..9).prop_map(|(n, e)| format!("{n}e-{e}").parse().unwrap());
        let odd = [0.0, -0.0, -1.0, f64::MAX, f64::MIN_POSITIVE, f64::INFINITY, f64::NAN, 1e19];
        prop_oneof![
            vec(any::<u64>().prop_map(f64::from_bits), 0..40),
            vec(any::<f32>().prop_map(|value| value.abs().into()), 0..40),
            vec((0..300u32).prop_map(|root| (root * root).into()), 0..40),
            vec(proptest::sample::select(odd.to_vec()), 0..4),
            vec(parsed, 0..40),
        ]
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(5000))]

        #[test]
        fn every_bit_comes_back(mut values in columns(), sorted: bool) {
            if sorted {
                values.sort_by(f64::total_cmp);
            }
            let decoded = decode(values.len(), &mut BitReader::new(&encoded(&values))).unwrap();
            let bits = |values: &[f64]| values.iter().map(|v| v.to_bits()).collect::<Vec<_>>();
            prop_assert_eq!(bits(&decoded), bits(&values));
        }

        #[test]
        fn any_bytes_decode_or_are_refused(bytes in vec(any::<u8>(), 0..64), count in 0..99usize) {
            if let Some(values) = decode(count, &mut BitReader::new(&bytes)) {
                prop_assert_eq!(values.len(), count);
            }
        }
    }

    #[test]
    fn a_prepared_peak_takes_little_over_three_bytes() {
        let mz: Vec<f64> =
            (0..50).map(|i| f64::from(150_001 + i * 19_000 + i * i * 37) / 1000.0).collect();
        let intensity: Vec<f64> = (0..50).map(|i| f64::from(26 + i * 83 % 230).powi(2)).collect();
        assert!(encoded(&mz).len() + encoded(&intensity).len() <= 165);
    }
}
