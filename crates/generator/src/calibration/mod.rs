//! Generated spectra measured as real ones were, with the real figures beside them.
//!
//! The real figures are aggregates of 7,390 Orbitrap HCD spectra from public data sets.

mod pairs;
mod profile;
mod single;

use std::fmt;

use crate::{LabProfile, World};

const QUANTILES: [f64; 5] = [0.05, 0.25, 0.5, 0.75, 0.95];

/// One row of the comparison.
#[derive(Clone, Debug)]
pub struct Figure {
    pub name: &'static str,
    pub real: Vec<f64>,
    pub generated: Vec<f64>,
    decimals: usize,
}

/// Prints as a Markdown table.
#[derive(Clone, Debug, Default)]
pub struct Report {
    pub figures: Vec<Figure>,
}

/// Measures `sample` spectra, and as many pairs of each kind.
pub fn measure(seed: u64, sample: u32) -> Report {
    let world = World::new(seed);
    // Many labs, so that no single lab's instruments decide the figures.
    let scan = |n: u32| world.lab(n % 500, LabProfile::default()).scan(1, n);
    let scans: Vec<_> = (0..sample).map(scan).collect();
    let mut report = Report::default();
    single::precursors(&scans, &mut report);
    single::peaks(&scans, &mut report);
    single::backbone_ions(&scans, &mut report);
    pairs::replicates(&scans, &mut report);
    pairs::strangers(&scans, &mut report);
    report
}

impl Report {
    fn add(&mut self, name: &'static str, decimals: usize, real: &[f64], generated: Vec<f64>) {
        self.figures.push(Figure { name, real: real.to_vec(), generated, decimals });
    }

    fn add_quantiles(
        &mut self,
        name: &'static str,
        decimals: usize,
        real: [f64; 5],
        values: impl Iterator<Item = f64>,
    ) {
        self.add(name, decimals, &real, quantiles(values, &QUANTILES));
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "| Figure | Real | Generated |\n|---|---|---|")?;
        for Figure { name, real, generated, decimals } in &self.figures {
            let cell = |values: &[f64]| {
                let texts: Vec<_> = values.iter().map(|x| format!("{x:.decimals$}")).collect();
                texts.join(" / ")
            };
            writeln!(f, "| {name} | {} | {} |", cell(real), cell(generated))?;
        }
        Ok(())
    }
}

fn quantiles(values: impl Iterator<Item = f64>, at: &[f64]) -> Vec<f64> {
    let mut values: Vec<f64> = values.collect();
    values.sort_by(f64::total_cmp);
    let pick = |share: &f64| values.get((values.len() as f64 * share) as usize).copied();
    at.iter().map(|share| pick(share).unwrap_or(f64::NAN)).collect()
}

fn median(values: impl Iterator<Item = f64>) -> f64 {
    quantiles(values, &[0.5])[0]
}

fn mean(values: impl Iterator<Item = f64>) -> f64 {
    let (sum, count) = values.fold((0.0, 0.0), |(sum, count), x| (sum + x, count + 1.0));
    sum / count
}

fn percent(cases: impl Iterator<Item = bool>) -> f64 {
    100.0 * mean(cases.map(f64::from))
}
