//! Reads the lists of peaks in a search's body, and leaves all else to `serde_json`.
//!
//! They are 98% of a body, and a general parser takes four times as long over them.

/// How deep a spectrum's fields lie: in the request, in its list of spectra, and in the spectrum.
const SPECTRUM_DEPTH: isize = 3;
const POWERS_OF_TEN: [i64; 9] =
    [1, 10, 100, 1000, 10_000, 100_000, 1_000_000, 10_000_000, 100_000_000];

/// A body, taken apart.
#[derive(Default)]
pub(crate) struct PeakLists {
    /// The body with `[]` in the place of each list.
    pub rest: Vec<u8>,
    pub mz: Vec<Vec<f64>>,
    pub intensity: Vec<Vec<f64>>,
}

impl PeakLists {
    /// Gives nothing if a string has no end, a list has anything but numbers, or there are over `most`
    /// lists of a kind.
    pub fn take_from(mut body: &[u8], most: usize) -> Option<PeakLists> {
        let (mut lists, mut numbers, mut depth) = (PeakLists::default(), Vec::new(), 0);
        let mut last_string: &[u8] = &[];
        while let Some(&byte) = body.first() {
            let token = body.split_off(..if byte == b'"' { string_length(body)? } else { 1 })?;
            lists.rest.extend_from_slice(token);
            match (byte, last_string) {
                (b'[', br#""mz""# | br#""intensity""#) if depth == SPECTRUM_DEPTH => {
                    read_list(&mut body, &mut numbers)?;
                    lists.rest.push(b']');
                    let is_mz = last_string == br#""mz""#;
                    let kind = if is_mz { &mut lists.mz } else { &mut lists.intensity };
                    (kind.len() < most).then(|| kind.push(numbers.clone()))?;
                    last_string = &[];
                }
                (b'"', _) => last_string = token,
                (b'[' | b'{', _) => depth += 1,
                (b']' | b'}', _) => depth -= 1,
                _ => {}
            }
        }
        Some(lists)
    }
}

/// With both its quotes.
fn string_length(text: &[u8]) -> Option<usize> {
    let mut place = 1;
    loop {
        match text.get(place)? {
            b'"' => return Some(place + 1),
            b'\\' => place += 2,
            _ => place += 1,
        }
    }
}

/// Reads from behind a list's opening bracket to behind its closing one.
fn read_list(unread: &mut &[u8], numbers: &mut Vec<f64>) -> Option<()> {
    numbers.clear();
    let mut text = skip_space(unread);
    if !text.starts_with(b"]") {
        loop {
            let (number, length) = short_decimal(text).or_else(|| any_number(text))?;
            numbers.push(number);
            text = skip_space(&text[length..]);
            let [b',', rest @ ..] = text else { break };
            text = skip_space(rest);
        }
    }
    *unread = text.strip_prefix(b"]")?;
    Some(())
}

#[inline]
fn skip_space(mut text: &[u8]) -> &[u8] {
    while let [b' ' | b'\n' | b'\r' | b'\t', rest @ ..] = text {
        text = rest;
    }
    text
}

/// A number as instruments' files have it, and its length: at most 15 bytes, with no sign or exponent.
/// Its digits and its power of ten are then exact as doubles, so their quotient is correctly rounded.
#[inline]
fn short_decimal(text: &[u8]) -> Option<(f64, usize)> {
    const EACH_BYTE: u128 = u128::MAX / 255;
    let text: &[u8; 24] = text.first_chunk()?;
    let digits = u128::from_le_bytes(*text.first_chunk()?) ^ (0x30 * EACH_BYTE);
    let others = (digits.wrapping_add(0x76 * EACH_BYTE) | digits) & (0x80 * EACH_BYTE);
    let first_of = |marks: u128| marks.trailing_zeros() as usize / 8;
    let whole = first_of(others);
    if !(1..=8).contains(&whole) || text[0] == b'0' && whole > 1 {
        return None;
    }
    let value = value_of(text, whole)?;
    let (number, length) = if text[whole] == b'.' {
        let length = first_of(others & (others - 1));
        let places = length - whole - 1;
        let unit = *POWERS_OF_TEN.get(places).filter(|_| places > 0 && length < 16)?;
        ((value * unit + value_of(&text[whole + 1..], places)?) as f64 / unit as f64, length)
    } else {
        (value as f64, whole)
    };
    (!matches!(text[length], b'e' | b'E')).then_some((number, length))
}

/// The value of the first one to eight digits, worked out by pairs, by fours, and as a whole.
#[inline]
fn value_of(text: &[u8], digits: usize) -> Option<i64> {
    let ones =
        (u64::from_le_bytes(*text.first_chunk()?) & 0x0f0f_0f0f_0f0f_0f0f) << (64 - 8 * digits);
    let pairs = (ones.wrapping_mul(10 << 8 | 1) >> 8) & 0x00ff_00ff_00ff_00ff;
    let fours = (pairs.wrapping_mul(100 << 16 | 1) >> 16) & 0x0000_ffff_0000_ffff;
    Some((fours.wrapping_mul(10_000 << 32 | 1) >> 32) as i64)
}

fn any_number(text: &[u8]) -> Option<(f64, usize)> {
    let (number, length) = fast_float2::parse_partial::<f64, _>(text).ok()?;
    // That parser also takes `+1`, `01`, `.5`, `5.` and `nan`, which JSON does not.
    let unsigned = &text[usize::from(text[0] == b'-')..length];
    let whole = unsigned.iter().take_while(|byte| byte.is_ascii_digit()).count();
    let is_json = (whole == 1 || whole > 1 && unsigned[0] != b'0')
        && !matches!(unsigned[whole..], [b'.'] | [b'.', b'e' | b'E', ..]);
    (is_json && number.is_finite()).then_some((number, length))
}
