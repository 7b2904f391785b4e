//! The generated spectra of a mesh's labs: those they start with, and those they go on to deposit.

use std::sync::Arc;

use generator::{LabProfile, LabSource, MassSlice, QueryMix, World};

use super::MeshOptions;
use crate::oracle::Deposit;

/// The size of every deposit after the prefilled ones.
pub const LIVE_DEPOSIT_SPECTRA: u32 = 1000;

#[derive(Clone, Debug)]
pub struct Collection {
    source: Arc<LabSource>,
    /// Later deposits are never sliced, or they would soon make a slice denser than a whole lab.
    later_source: Arc<LabSource>,
    /// How many spectra the lab starts with.
    pub prefilled_spectra: u64,
    deposit_size: u64,
}

impl Collection {
    /// One for each lab.
    pub fn all(options: &MeshOptions, slice: Option<&MassSlice>) -> Vec<Collection> {
        let world = World::new(options.seed);
        let sizes = options.spectra_of_labs();
        let prepared_only = options.prepared_only();
        let specialists = (options.specialists * f64::from(options.labs)).round() as u32;
        let collections = (0..).zip(sizes).map(|(lab, size)| {
            let profile = LabProfile { specialist: lab < specialists, prepared_only };
            let whole = world.lab(lab, profile);
            Collection {
                source: Arc::new(slice.into_iter().fold(whole.clone(), LabSource::within)),
                later_source: Arc::new(whole),
                prefilled_spectra: (size as f64 * options.mass_slice.unwrap_or(1.0)).round() as u64,
                deposit_size: options.deposit_size,
            }
        });
        collections.collect()
    }

    pub fn prefilled_deposits(&self) -> u32 {
        self.prefilled_spectra.div_ceil(self.deposit_size) as u32
    }

    /// The deposit with this number, from 1. There is no last one.
    pub fn deposit(&self, number: u32) -> Deposit {
        let before = u64::from(number - 1) * self.deposit_size;
        let (source, spectra) = match self.prefilled_spectra.saturating_sub(before) {
            0 => (&self.later_source, LIVE_DEPOSIT_SPECTRA),
            left => (&self.source, left.min(self.deposit_size) as u32),
        };
        Deposit::Generated { source: source.clone(), deposit: number, spectra }
    }
}

/// The labs that have the most candidates for crowded queries, estimated from samples.
pub(super) fn hottest(options: &MeshOptions, collections: &[Collection]) -> Vec<usize> {
    if options.hot_labs == 0 {
        return Vec::new();
    }
    let band = |precursor_mz: f64| ((precursor_mz / 10.0) as usize).min(199);
    let queries =
        World::new(options.seed).queries(QueryMix { crowded: true, ..Default::default() });
    let mut queries_in_band = [0u64; 200];
    (0..10_000).for_each(|n| queries_in_band[band(queries.precursor(n).0)] += 1);

    let mut labs: Vec<usize> = (0..collections.len()).collect();
    labs.sort_by_cached_key(|&lab| {
        let Collection { source, prefilled_spectra, .. } = &collections[lab];
        let demand: u64 = (0..500).map(|n| queries_in_band[band(source.precursor(1, n).0)]).sum();
        std::cmp::Reverse(demand * prefilled_spectra)
    });
    labs.truncate(options.hot_labs as usize);
    labs
}
