//! A list of doubles in few bits, with none of them lost.
//!
//! The doubles of a library file were parsed from short decimals or widened from 32-bit floats, so
//! most of their 64 bits follow from the rest. A column names the rule that gives its values back
//! exactly, and stores one integer for each.

use super::bits::{BitReader, BitWriter, bit_length};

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
    fn integer(self, value: f64) -> u64 {
        match self {
            Notation::Decimal(places) => (value * POWERS_OF_TEN[places] + 0.5) as i64 as u64,
            Notation::Square => value.sqrt() as i64 as u64,
            Notation::Single => (value as f32).to_bits().into(),
            Notation::Double => value.to_bits(),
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

    /// Fills `integers`, or finds a value that would not come back to the last bit.
    #[inline]
    fn spell(self, values: &[f64], integers: &mut Vec<u64>) -> Result<Notation, f64> {
        integers.clear();
        for &value in values {
            let integer = self.integer(value);
            // A negative integer would take all 64 bits, and a NaN may change when it is narrowed.
            let plain = self == Notation::Double || value >= 0.0;
            if !plain || self.value(integer).to_bits() != value.to_bits() {
                return Err(value);
            }
            integers.push(integer);
        }
        Ok(self)
    }

    /// The fewest decimal places, if they are within `most`, that spell every value.
    fn spell_decimals(values: &[f64], most: usize, integers: &mut Vec<u64>) -> Option<Notation> {
        (0..=most).find_map(|places| Notation::Decimal(places).spell(values, integers).ok())
    }

    /// Tries the notations from the shortest to the longest. One that does not fit mostly fails at
    /// the first value.
    fn choose(values: &[f64], integers: &mut Vec<u64>) -> Notation {
        (Notation::Square.spell(values, integers).ok())
            .or_else(|| Notation::spell_decimals(values, 3, integers))
            .or_else(|| Notation::Single.spell(values, integers).ok())
            .or_else(|| Notation::spell_decimals(values, POWERS_OF_TEN.len() - 1, integers))
            .or_else(|| Notation::Double.spell(values, integers).ok())
            .expect("a double's own bits give it back")
    }
}

/// Appends `values`, but not their count. `integers` is scratch space.
pub fn encode(values: &[f64], integers: &mut Vec<u64>, bits: &mut BitWriter) {
    let notation = Notation::choose(values, integers);
    let Some(&least) = integers.iter().min() else { return };
    bits.put(notation.code(), Notation::CODE_BITS);
    bits.put_sized(least);
    if values.len() == 1 {
        return;
    }
    let ascending = integers.is_sorted();
    let mut origin = least;
    let mut total_length = 0;
    for integer in integers.iter_mut() {
        let step = *integer - origin;
        origin = if ascending { *integer } else { least };
        *integer = step;
        total_length += bit_length(step) as usize;
    }
    let scale = (total_length / values.len()).min(63) as u32;
    bits.put(ascending.into(), 1);
    bits.put(scale.into(), 6);
    // The first step of an ascending column is always zero.
    for &step in &integers[usize::from(ascending)..] {
        bits.put_scaled(step, scale);
    }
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
