//! A histogram as inline SVG, which needs no script.

use std::io::{self, Write};
use std::ops::Range;

const BINS: usize = 40;
/// The edges of the plotted area, in a picture of 480 by 250.
const ACROSS: Range<f64> = 50.0..465.0;
const DOWN: Range<f64> = 12.0..205.0;

pub(super) struct Histogram<'a> {
    pub axis: &'a str,
    /// Values outside it go in the outer bins.
    pub range: Range<f64>,
    /// Each with its class in the style sheet.
    pub series: &'a [(&'a str, Vec<f64>)],
    /// Where to draw a vertical line.
    pub mark: f64,
}

impl Histogram<'_> {
    pub fn write(&self, out: &mut dyn Write) -> io::Result<()> {
        let (axis, span) = (self.axis, self.range.end - self.range.start);
        let share_of = |value: f64| (value - self.range.start) / span;
        let x_of = |share: f64| ACROSS.start + share * (ACROSS.end - ACROSS.start);
        // A square root keeps the few decoys with a high margin visible beside thousands near zero.
        let mut counts = vec![[0_u32; BINS]; self.series.len()];
        for (bins, (_, values)) in counts.iter_mut().zip(self.series) {
            for &value in values {
                bins[((share_of(value) * BINS as f64) as usize).min(BINS - 1)] += 1;
            }
        }
        let most = counts.iter().flatten().copied().max().unwrap_or(0).max(4);
        let y_of = |count: u32| {
            DOWN.end - (f64::from(count) / f64::from(most)).sqrt() * (DOWN.end - DOWN.start)
        };

        writeln!(out, r#"<svg viewBox="0 0 480 250" role="img" aria-label="{axis}">"#)?;
        let (left, right, top, bottom) = (ACROSS.start, ACROSS.end, DOWN.start, DOWN.end);
        for count in [0, most / 16, most / 4, most] {
            let y = y_of(count);
            writeln!(out, r#"<path class="grid" d="M{left} {y:.1}H{right}"/>"#)?;
            writeln!(out, r#"<text x="44" y="{:.1}" text-anchor="end">{count}</text>"#, y + 4.0)?;
        }
        for (bins, (class, _)) in counts.iter().zip(self.series) {
            write!(out, r#"<path class="{class}" d="M{left} {bottom}"#)?;
            for (&count, end) in bins.iter().zip(1..) {
                write!(out, "V{:.1}H{:.1}", y_of(count), x_of(f64::from(end) / BINS as f64))?;
            }
            writeln!(out, r#"V{bottom}"/>"#)?;
        }
        writeln!(
            out,
            r#"<path class="mark" d="M{:.1} {top}V{bottom}"/>"#,
            x_of(share_of(self.mark))
        )?;
        for share in [0.0, 0.25, 0.5, 0.75, 1.0] {
            let (x, value) = (x_of(share), self.range.start + share * span);
            writeln!(out, r#"<text x="{x:.1}" y="222" text-anchor="middle">{value}</text>"#)?;
        }
        writeln!(out, r#"<text x="258" y="243" text-anchor="middle">{axis}</text></svg>"#)
    }
}
