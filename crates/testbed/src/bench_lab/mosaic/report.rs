//! The figures of one run on a mosaic.

use std::fmt;

use serde::Serialize;

#[derive(Clone, Debug, Default, Serialize)]
pub struct MosaicReport {
    /// In each of the labs that the mosaic has pieces of.
    pub spectra: u64,
    pub first_wave: u32,
    pub frame: usize,
    pub candidates_per_query: f64,
    pub median_threshold: f64,
    pub resident_bytes_per_spectrum: f64,
    pub rows: Vec<Row>,
    pub checked: usize,
    pub wrong: usize,
}

#[derive(Clone, Debug, Serialize)]
pub struct Row {
    pub kind: &'static str,
    /// So many search at once, each its own frames.
    pub threads: usize,
    pub us_per_query: Costs,
}

/// Each is the median over frames. There is none if they were too small to hold such a query.
#[derive(Clone, Debug, Serialize)]
pub struct Costs {
    pub open: Option<f64>,
    pub with_threshold: Option<f64>,
    pub with_bars: Option<f64>,
}

impl fmt::Display for MosaicReport {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { spectra, first_wave, frame, checked, wrong, .. } = self;
        writeln!(
            out,
            "labs of {spectra} spectra: {:.0} candidates a query, {:.1} bytes a spectrum",
            self.candidates_per_query, self.resident_bytes_per_spectrum
        )?;
        let threshold = self.median_threshold;
        writeln!(
            out,
            "frames of {frame}, and a threshold of {threshold:.3} from {first_wave} labs"
        )?;
        writeln!(out, "µs a query  threads     open  threshold  and bars")?;
        for Row { kind, threads, us_per_query: Costs { open, with_threshold, with_bars } } in
            &self.rows
        {
            let [open, threshold, bars] = [open, with_threshold, with_bars]
                .map(|us| us.map_or("-".into(), |us| format!("{us:.2}")));
            writeln!(out, "{kind:<10} {threads:>8} {open:>8} {threshold:>10} {bars:>9}")?;
        }
        writeln!(out, "{wrong} of {checked} checked answers differ from a plain scan's")
    }
}
