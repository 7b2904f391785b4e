//! The peak lines of the text formats.

use crate::decimal::{WINDOW, plain_decimal};
use crate::lines::{Line, Lines};
use crate::problem::{Fault, MAX_PEAKS};
use crate::text::excerpt;

#[derive(Clone, Debug, Default)]
pub(crate) struct PeakList {
    pub mz: Vec<f64>,
    pub intensity: Vec<f64>,
    /// Peaks met, sound or not.
    listed: usize,
    /// Those of them with a third column.
    annotated: usize,
    /// The file's unterminated last line is a peak that looks shortened.
    ragged: bool,
    unterminated: bool,
    ends_in_digit: bool,
    /// The file ends with a digit of the last intensity, so nothing shows that this is whole.
    pub ends_in_number: bool,
    last_line: u64,
    /// What follows a line's first pair and looks like more pairs, each with the peaks before it.
    further: Vec<(usize, f64, f64)>,
}

impl PeakList {
    /// Enough for a prepared spectrum without growing.
    pub fn with_room() -> Self {
        Self { mz: Vec::with_capacity(64), intensity: Vec::with_capacity(64), ..Self::default() }
    }

    /// Adds `m/z intensity [anything]`, or several pairs that semicolons part, as NIST allows.
    #[inline]
    pub fn push(&mut self, line: &Line<'_>) -> Result<(), Fault> {
        let mut rest = line.text;
        (self.unterminated, self.last_line) = (!line.terminated, line.number);
        self.ends_in_digit = line.untrimmed.last().is_some_and(u8::is_ascii_digit);
        loop {
            self.listed += 1;
            let Some((mz, intensity, tail)) = pair(rest) else {
                self.ragged = !line.terminated;
                return Err(Fault::MalformedPeak(excerpt(line.text)));
            };
            if !(mz.is_finite() && intensity.is_finite()) {
                return Err(Fault::PeakNotFinite(excerpt(line.text)));
            }
            if self.mz.len() == MAX_PEAKS {
                return Err(Fault::TooManyPeaks);
            }
            self.mz.push(mz);
            self.intensity.push(intensity);
            match tail {
                [b';', more @ ..] if matches!(more.trim_ascii_start(), [b'0'..=b'9', ..]) => {
                    rest = more.trim_ascii_start();
                }
                _ => {
                    self.note_further_pairs(tail);
                    self.note_ending(tail, line.terminated);
                    self.ends_in_number =
                        !line.terminated && tail.is_empty() && line.untrimmed.ends_with(line.text);
                    return Ok(());
                }
            }
        }
    }

    /// Keeps the rest of a line, if it is pairs of numbers with at most a quoted annotation after each.
    #[inline]
    fn note_further_pairs(&mut self, tail: &[u8]) {
        let (before, mut rest) = (self.further.len(), after_annotation(tail));
        while !rest.is_empty() {
            match pair(rest).filter(|it| it.0.is_finite() && it.1.is_finite()) {
                Some((mz, intensity, tail)) if self.further.len() <= MAX_PEAKS => {
                    self.further.push((self.mz.len(), mz, intensity));
                    rest = after_annotation(tail);
                }
                _ => return self.further.truncate(before),
            }
        }
    }

    /// For after the last line. Further numbers on the lines are peaks if the count that was
    /// `announced` says so. Where that says nothing, they are if the masses then ascend.
    pub fn take_further_pairs(&mut self, announced: Option<usize>) -> Result<(), Fault> {
        if self.further.is_empty() || announced == Some(self.listed) {
            return Ok(());
        }
        let further = std::mem::take(&mut self.further);
        let first = self.mz.iter().zip(&self.intensity).zip(1..).map(|((&a, &b), at)| (at, a, b));
        let mut all = Vec::from_iter(first.chain(further.iter().copied()));
        all.sort_by_key(|peak| peak.0);
        if announced != Some(all.len()) && !all.is_sorted_by(|a, b| a.1 < b.1) {
            return Ok(());
        }
        if all.len() > MAX_PEAKS {
            return Err(Fault::TooManyPeaks);
        }
        self.listed += further.len();
        self.ends_in_number |= self.unterminated && self.ends_in_digit;
        self.ragged &= !self.ends_in_number;
        (self.mz, self.intensity) = all.into_iter().map(|(_, mz, height)| (mz, height)).unzip();
        Ok(())
    }

    /// Adds the coming lines for as long as they are two plain decimals. Any other is left for `push`.
    pub fn push_plain_lines(&mut self, lines: &mut Lines<'_>) {
        let before = self.mz.len();
        lines.take_while(|text| {
            let (mz, intensity, length) = plain_line(text).filter(|_| self.mz.len() < MAX_PEAKS)?;
            self.mz.push(mz);
            self.intensity.push(intensity);
            Some(length)
        });
        self.listed += self.mz.len() - before;
    }

    /// A cut inside the last intensity leaves a valid, wrong number. Its missing annotation tells.
    #[inline]
    fn note_ending(&mut self, annotation: &[u8], terminated: bool) {
        if !terminated {
            let the_others_have_one = self.annotated > 0 && self.annotated + 1 == self.listed;
            let open_quote = annotation.iter().filter(|&&byte| byte == b'"').count() % 2 == 1;
            self.ragged = open_quote || (annotation.is_empty() && the_others_have_one);
        }
        self.annotated += usize::from(!annotation.is_empty());
    }

    pub fn is_empty(&self) -> bool {
        self.listed == 0
    }

    /// Whether a list at the very end of a file was cut short. Real tools announce more peaks than
    /// they write, so a short list proves a cut only when it is empty or ends inside a line.
    pub fn is_cut_off(&self, announced: Option<usize>) -> bool {
        let is_short = self.listed < announced.unwrap_or(1);
        self.ragged || (is_short && (self.unterminated || self.listed == 0))
    }

    /// Whether the list is short, and runs to the end of `lines` without the blank line that would
    /// show that its writer meant to stop there.
    pub fn breaks_off(&self, announced: Option<usize>, lines: &Lines<'_>) -> bool {
        self.listed < announced.unwrap_or(0) && self.last_line == lines.number()
    }

    pub fn miscount(&self, announced: Option<usize>) -> Option<Fault> {
        let announced = announced.filter(|&announced| announced != self.listed)?;
        Some(Fault::PeakCount { announced, found: self.listed })
    }
}

/// Ion mobility comes as `1/K0=0.9`, so a digit alone does not make a peak.
#[inline]
pub(crate) fn is_peak(line: &[u8]) -> bool {
    match line {
        [_, b'/', ..] => false,
        [b'0'..=b'9', ..] => true,
        _ => leading_number(line).is_some(),
    }
}

#[inline(always)]
fn plain_line(text: &[u8]) -> Option<(f64, f64, usize)> {
    let text: &[u8; 3 * WINDOW] = text.first_chunk()?;
    let (mz, gap) = plain_decimal(text.first_chunk()?)?;
    let (intensity, length) = plain_decimal(text[gap + 1..].first_chunk()?)?;
    let end = gap + 1 + length;
    let line_break = match text[end..] {
        [b'\n', ..] => 1,
        [b'\r' | b' ', b'\n', ..] => 2,
        _ => return None,
    };
    let is_plain = matches!(text[gap], b' ' | b'\t') && mz.is_finite() && intensity.is_finite();
    is_plain.then_some((mz, intensity, end + line_break))
}

#[inline]
fn after_annotation(text: &[u8]) -> &[u8] {
    let rest = match text {
        [b'"', quoted @ ..] if let Some(end) = memchr::memchr(b'"', quoted) => &quoted[end + 1..],
        _ => text,
    };
    let rest = rest.trim_ascii_start();
    rest.strip_prefix(b";").unwrap_or(rest).trim_ascii_start()
}

#[inline]
fn pair(text: &[u8]) -> Option<(f64, f64, &[u8])> {
    let (mz, rest) = leading_number(text)?;
    let (intensity, rest) = leading_number(rest)?;
    Some((mz, intensity, rest))
}

/// A number must end at a blank: `175,119` is a decimal comma, not 175.
#[inline]
fn leading_number(text: &[u8]) -> Option<(f64, &[u8])> {
    let (value, length) = fast_float2::parse_partial(text).ok()?;
    let rest = &text[length..];
    matches!(rest, [] | [b' ' | b'\t' | b';' | b'"', ..]).then(|| (value, rest.trim_ascii_start()))
}
