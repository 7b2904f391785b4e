//! The values that every format has, as real tools spell them.

use crate::problem::Fault;
use crate::readers::Readers;
use crate::text::excerpt;

/// What a file says of a precursor's charge.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) enum Charge {
    #[default]
    Unstated,
    One(u8),
    Several,
}

impl Charge {
    /// Reads `2`, `2+`, `+2`, `2.0+` and lists such as `2+ and 3+`. Zero is no charge.
    pub fn parse(text: &[u8]) -> Result<Self, Fault> {
        let mut charge = Self::Unstated;
        for word in text.split(|byte| b" \t,;/|".contains(byte)) {
            let fillers = ["", "+", "and", "or", "Mr", "none", "null", "NA", "unknown"];
            if fillers.iter().any(|filler| is(word, filler)) {
                continue;
            }
            let unsigned = word.strip_suffix(b"+").or(word.strip_suffix(b"-")).unwrap_or(word);
            let value = fast_float2::parse(unsigned).unwrap_or(f64::NAN);
            if value == 0.0 {
                continue;
            }
            if value < 0.0 || (value > 0.0 && word.ends_with(b"-")) {
                return Err(Fault::NegativeCharge(excerpt(text)));
            }
            if value != f64::from(value as u8) {
                return Err(Fault::NotACharge(excerpt(text)));
            }
            charge = charge.and(Self::One(value as u8));
        }
        Ok(charge)
    }

    /// Both statements together.
    pub fn and(self, other: Self) -> Self {
        match (self, other) {
            (Self::Unstated, only) | (only, Self::Unstated) => only,
            _ if self == other => self,
            _ => Self::Several,
        }
    }

    /// This statement, or the fallback where there is none.
    pub fn or(self, fallback: Self) -> Self {
        if self == Self::Unstated { fallback } else { self }
    }

    pub fn known(self) -> Option<u8> {
        if let Self::One(charge) = self { Some(charge) } else { None }
    }
}

/// A correctly rounded, finite double.
pub(crate) fn number(field: &'static str, text: &[u8]) -> Result<f64, Fault> {
    let value =
        fast_float2::parse::<f64, _>(text.trim_ascii()).ok().filter(|value| value.is_finite());
    value.ok_or_else(|| Fault::NotANumber { field, text: excerpt(text) })
}

/// An m/z or a mass. Tools write an empty value or a zero when they have none.
pub(crate) fn mass(field: &'static str, text: &[u8]) -> Result<Option<f64>, Fault> {
    if text.is_empty() {
        return Ok(None);
    }
    Ok(Some(number(field, text)?).filter(|&value| value != 0.0))
}

pub(crate) fn count(field: &'static str, text: &[u8]) -> Result<usize, Fault> {
    Ok(number(field, text)? as usize)
}

/// Files in Latin-1 or a Windows code page are common, and only titles suffer from the loss.
pub(crate) fn string(text: &[u8]) -> String {
    String::from_utf8_lossy(text).into_owned()
}

#[inline]
pub(crate) fn is(text: &[u8], word: &str) -> bool {
    text.eq_ignore_ascii_case(word.as_bytes())
}

#[inline]
pub(crate) fn starts_with(text: &[u8], word: &str) -> bool {
    text.get(..word.len()).is_some_and(|head| is(head, word))
}

/// What a field called `decoy` may say, in a library or in a table. A number may end in `.0`.
pub(crate) const DECOY_MARKS: &str = "1 true t yes y + decoy";
pub(crate) const TARGET_MARKS: &str = "0 false f no n - target target+decoy";

/// Whether a library's field of that name marks a decoy.
pub(crate) fn marks_a_decoy(text: &[u8], readers: Readers) -> Result<bool, Fault> {
    let is_in = |mark, words: &str| words.split(' ').any(|word| is(mark, word));
    if readers == Readers::Of030 {
        return Ok(is_in(text, "1 true yes y + decoy"));
    }
    let mark = unquote(text);
    match mark.strip_suffix(b".0").unwrap_or(mark) {
        mark if is_in(mark, DECOY_MARKS) => Ok(true),
        mark if mark.is_empty() || is_in(mark, TARGET_MARKS) || is_in(mark, "na nan none null") => {
            Ok(false)
        }
        _ => Err(Fault::Cell(format!(
            "its decoy mark \"{}\" is neither a decoy's ({DECOY_MARKS}) nor a target's ({TARGET_MARKS})",
            excerpt(text)
        ))),
    }
}

/// The folded names under which a library gives the q-value of an entry's match or precursor.
pub(crate) const Q_VALUE: &str = "qvalue psmqvalue egqvalue";

/// Whether a field of a text format has one of those names.
pub(crate) fn names_a_q_value(key: &[u8]) -> bool {
    let letters = || key.iter().filter(|it| it.is_ascii_alphanumeric()).map(u8::to_ascii_lowercase);
    key.last().is_some_and(|it| it.eq_ignore_ascii_case(&b'e'))
        && Q_VALUE.split(' ').any(|name| letters().eq(name.bytes()))
}

/// An entry's or a match's q-value, or why it cannot be held against a cut.
pub(crate) type QValue = Result<f64, Fault>;

/// Tools write a negative number or a word where they have none. Anything else with a digit, such
/// as `0,5` or `50%`, is meant as a q-value, and must not pass for a missing one.
pub(crate) fn q_value(text: &[u8]) -> Option<QValue> {
    match fast_float2::parse::<f64, _>(unquote(text.trim_ascii())) {
        Ok(value) => (value >= 0.0).then_some(Ok(value)),
        Err(_) => text.iter().any(u8::is_ascii_digit).then(|| {
            Err(Fault::Cell(format!(
                "the q-value \"{}\" is not a number. Write it as in 0.005, or give \
                 `spectramesh deposit` --prefiltered if the file holds only accepted matches",
                excerpt(text)
            )))
        }),
    }
}

pub(crate) fn is_comment(line: &[u8]) -> bool {
    matches!(line, [b'#' | b';' | b'!' | b'/', ..])
}

pub(crate) fn unquote(text: &[u8]) -> &[u8] {
    match text {
        [b'"', inner @ .., b'"'] => inner,
        _ => text,
    }
}

/// Both sides of the first `separator`, trimmed.
pub(crate) fn split_at(text: &[u8], separator: u8) -> Option<(&[u8], &[u8])> {
    let place = text.iter().position(|&byte| byte == separator)?;
    Some((text[..place].trim_ascii(), text[place + 1..].trim_ascii()))
}
