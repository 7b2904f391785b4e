//! A quick reader for search requests as programs write them.
//!
//! Nearly all of a request is peak arrays, and a gateway spends more time reading them than on
//! anything else. This scanner reads the arrays itself and hands every other value to
//! `serde_json`. At the first surprise it gives up, and `serde_json` reads the whole body, so
//! errors are worded in one place.
//!
//! Invariant: whatever the scanner accepts, `serde_json` reads as the very same request.

use serde::Deserialize;

use crate::request::{MAX_BATCH_SPECTRA, MAX_SPECTRUM_PEAKS};
use crate::{QuerySpectrum, SearchRequest};

pub(crate) fn scan(body: &[u8]) -> Option<SearchRequest> {
    let mut scanner = Scanner { rest: body, numbers: Vec::new() };
    let request = scanner.request()?;
    scanner.skip_space();
    scanner.rest.is_empty().then_some(request)
}

struct Scanner<'a> {
    rest: &'a [u8],
    /// Reused, so that each array is allocated once and at its final size.
    numbers: Vec<f64>,
}

impl<'a> Scanner<'a> {
    fn request(&mut self) -> Option<SearchRequest> {
        let mut request = SearchRequest::default();
        let mut spectra = None;
        self.object(|scanner, key| {
            match key {
                b"spectra" => spectra = Some(scanner.spectra()?),
                b"k" => request.k = scanner.value()?,
                b"distinct" => request.distinct = scanner.value()?,
                b"precursor_ppm" => request.precursor_ppm = scanner.value()?,
                b"precursor_da" => request.precursor_da = scanner.value()?,
                b"isotope_errors" => request.isotope_errors = scanner.value()?,
                b"fragment_da" => request.fragment_da = scanner.value()?,
                b"fragment_ppm" => request.fragment_ppm = scanner.value()?,
                b"min_score" => request.min_score = scanner.value()?,
                b"deadline_ms" => request.deadline_ms = scanner.value()?,
                b"labs" => request.labs = scanner.value()?,
                b"exclude_labs" => request.exclude_labs = scanner.value()?,
                b"as_of" => request.as_of = scanner.value()?,
                b"after" => request.after = scanner.value()?,
                _ => return None,
            }
            Some(())
        })?;
        Some(SearchRequest { spectra: spectra?, ..request })
    }

    fn spectra(&mut self) -> Option<Vec<QuerySpectrum>> {
        let mut spectra = Vec::new();
        self.sequence(b'[', b']', |scanner| {
            spectra.push(scanner.spectrum()?);
            (spectra.len() <= MAX_BATCH_SPECTRA).then_some(())
        })?;
        Some(spectra)
    }

    fn spectrum(&mut self) -> Option<QuerySpectrum> {
        let (mut id, mut charge) = (String::new(), None);
        let (mut precursor_mz, mut mz, mut intensity) = (None, None, None);
        self.object(|scanner, key| {
            match key {
                b"id" => id = scanner.value()?,
                b"charge" => charge = scanner.value()?,
                b"precursor_mz" => precursor_mz = Some(scanner.value()?),
                b"mz" => mz = Some(scanner.peak_array()?),
                b"intensity" => intensity = Some(scanner.peak_array()?),
                _ => return None,
            }
            Some(())
        })?;
        Some(QuerySpectrum {
            id,
            precursor_mz: precursor_mz?,
            charge,
            mz: mz?,
            intensity: intensity?,
        })
    }

    fn peak_array(&mut self) -> Option<Vec<f64>> {
        self.numbers.clear();
        self.sequence(b'[', b']', |scanner| {
            scanner.skip_space();
            let (number, length) = unsigned_number(scanner.rest)?;
            scanner.rest = &scanner.rest[length..];
            scanner.numbers.push(number);
            (scanner.numbers.len() <= MAX_SPECTRUM_PEAKS).then_some(())
        })?;
        Some(self.numbers.clone())
    }

    /// Calls `member` with each key, when the scanner stands before its value. A key with an
    /// escape matches no field, so it needs no decoding.
    fn object(&mut self, mut member: impl FnMut(&mut Self, &[u8]) -> Option<()>) -> Option<()> {
        let mut seen: Vec<&[u8]> = Vec::with_capacity(5);
        self.sequence(b'{', b'}', |scanner| {
            scanner.take(b'"')?;
            let (key, rest) = scanner.rest.split_at(scanner.rest.iter().position(|&b| b == b'"')?);
            scanner.rest = &rest[1..];
            if seen.contains(&key) {
                return None;
            }
            seen.push(key);
            scanner.take(b':')?;
            member(scanner, key)
        })
    }

    #[inline]
    fn sequence(
        &mut self,
        open: u8,
        close: u8,
        mut element: impl FnMut(&mut Self) -> Option<()>,
    ) -> Option<()> {
        self.take(open)?;
        if self.take(close).is_some() {
            return Some(());
        }
        loop {
            element(self)?;
            if self.take(b',').is_none() {
                return self.take(close);
            }
        }
    }

    fn value<T: Deserialize<'a>>(&mut self) -> Option<T> {
        let mut values = serde_json::Deserializer::from_slice(self.rest).into_iter();
        let value = values.next()?.ok()?;
        self.rest = &self.rest[values.byte_offset()..];
        Some(value)
    }

    #[inline]
    fn take(&mut self, byte: u8) -> Option<()> {
        self.skip_space();
        self.rest = self.rest.strip_prefix(&[byte])?;
        Some(())
    }

    #[inline]
    fn skip_space(&mut self) {
        while let [b' ' | b'\n' | b'\r' | b'\t', rest @ ..] = self.rest {
            self.rest = rest;
        }
    }
}

/// The JSON number at the start of `text`, correctly rounded, and its length.
#[inline]
fn unsigned_number(text: &[u8]) -> Option<(f64, usize)> {
    short_decimal(text).or_else(|| any_unsigned_number(text))
}

/// Reads a number like `1234.5678`, with under eight digits on each side, without a loop. Its
/// digits and its power of ten are both exact doubles, so their quotient is correctly rounded.
#[inline]
fn short_decimal(text: &[u8]) -> Option<(f64, usize)> {
    const POWERS_OF_TEN: [u64; 8] = [1, 10, 100, 1_000, 10_000, 100_000, 1_000_000, 10_000_000];
    let text = text.first_chunk::<16>()?;
    let (whole, whole_digits) = leading_digits(text)?;
    if text[whole_digits] != b'.' || (text[0] == b'0' && whole_digits > 1) {
        return None;
    }
    let (fraction, decimals) = leading_digits(&text[whole_digits + 1..])?;
    let length = whole_digits + 1 + decimals;
    let scale = POWERS_OF_TEN[decimals];
    let has_exponent = matches!(text[length], b'e' | b'E');
    (!has_exponent)
        .then(|| ((whole * scale + fraction) as i64 as f64 / scale as i64 as f64, length))
}

/// The value and the count of the one to seven digits that `text` starts with.
#[inline]
fn leading_digits(text: &[u8]) -> Option<(u64, usize)> {
    const EACH: u64 = 0x0101_0101_0101_0101;
    let digits = u64::from_le_bytes(*text.first_chunk()?) ^ (EACH * u64::from(b'0'));
    // A byte above 9 gets its top bit set. A carry spoils only bytes after the first such.
    let others = (digits.wrapping_add(EACH * 0x76) | digits) & (EACH * 0x80);
    let count = others.trailing_zeros() as usize / 8;
    if !(1..8).contains(&count) {
        return None;
    }
    // Pad with leading zeros, then add neighbours up: to pairs, to fours, to all eight.
    let ones = digits << (64 - 8 * count);
    let pairs = (ones * 10 + (ones >> 8)) & 0x00ff_00ff_00ff_00ff;
    let fours = (pairs * 100 + (pairs >> 16)) & 0x0000_ffff_0000_ffff;
    Some(((fours & 0xffff) * 10_000 + (fours >> 32), count))
}

#[inline]
fn any_unsigned_number(text: &[u8]) -> Option<(f64, usize)> {
    // `fast_float2` also takes `+1`, `01`, `.5`, `1.` and `inf`, which are not JSON.
    let whole_digits = text.iter().position(|byte| !byte.is_ascii_digit())?;
    let has_bare_point =
        text[whole_digits] == b'.' && !text.get(whole_digits + 1)?.is_ascii_digit();
    if whole_digits == 0 || (whole_digits > 1 && text[0] == b'0') || has_bare_point {
        return None;
    }
    fast_float2::parse_partial::<f64, _>(text).ok().filter(|(number, _)| number.is_finite())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    const BODY: &str = r#"{"k": 3, "spectra":[{"id":"a\"é","precursor_mz":582.3189,"charge":2,
        "mz":[175.119, 0.5,1e3,1234.5678901234567890123],"intensity":[1200,0,2.5E-3 ,9007199254740993]},
        {"intensity":[],"mz":[ ],"charge":null,"precursor_mz":1}],"distinct":"spectrum","min_score":0.5,
        "isotope_errors":[0,-1],"precursor_ppm":5,"precursor_da":1,"fragment_da":2,"fragment_ppm":3,"deadline_ms":9} "#;

    /// Compares the debug forms, which tell 0 from -0.
    fn assert_agrees_with_serde(body: &[u8]) {
        if let Some(scanned) = scan(body) {
            let parsed = serde_json::from_slice::<SearchRequest>(body).ok();
            assert_eq!(
                format!("{:?}", Some(scanned)),
                format!("{parsed:?}"),
                "{}",
                body.escape_ascii()
            );
        }
    }

    #[test]
    fn an_ordinary_request_needs_no_second_reading() {
        assert!(scan(BODY.as_bytes()).is_some());
        assert_agrees_with_serde(BODY.as_bytes());
    }

    #[test]
    fn every_edit_of_one_byte_is_read_as_serde_reads_it() {
        for place in 0..BODY.len() {
            assert_agrees_with_serde(&BODY.as_bytes()[..place]);
            for removed in [0, 1] {
                for inserted in (0..=255).map(Some).chain([None]) {
                    let mut body = BODY.as_bytes().to_vec();
                    body.splice(place..place + removed, inserted);
                    assert_agrees_with_serde(&body);
                }
            }
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        #[test]
        fn numbers_and_near_numbers_are_read_as_serde_reads_them(
            number in r"[0-9]{1,22}(\.[0-9]{1,25})?([eE][-+]?[0-9]{1,3})?|[0-9]{1,8}\.[0-9]{1,8}|[-+0-9.eE ,]{1,8}",
        ) {
            let body = format!(r#"{{"spectra":[{{"precursor_mz":1,"mz":[{number}],"intensity":[]}}]}}"#);
            assert_agrees_with_serde(body.as_bytes());
        }

        #[test]
        fn shuffled_pieces_are_read_as_serde_reads_them(
            cuts in prop::collection::vec((0..BODY.len(), 0..40usize, 0..BODY.len(), 0..40usize), 1..3),
        ) {
            let mut body = BODY.as_bytes().to_vec();
            for (from, length, to, replaced) in cuts {
                let piece = BODY.bytes().skip(from).take(length);
                body.splice(to.min(body.len())..(to + replaced).min(body.len()), piece);
            }
            assert_agrees_with_serde(&body);
        }
    }
}
