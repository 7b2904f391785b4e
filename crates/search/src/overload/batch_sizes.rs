//! The sizes of the batches that a gateway has lately let in, in default spectra.

use std::collections::VecDeque;

pub(super) const FULL_BATCH: f64 = 200.0;
const KEPT: usize = 64;

#[derive(Default)]
pub(super) struct BatchSizes {
    latest: VecDeque<f64>,
    usual: Option<f64>,
}

impl BatchSizes {
    pub fn add(&mut self, size: f64) {
        self.latest.truncate(KEPT - 1);
        self.latest.push_front(size);
        let mut sizes = Vec::from(self.latest.clone());
        sizes.sort_unstable_by(f64::total_cmp);
        let mut half = sizes.iter().sum::<f64>() / 2.0;
        self.usual = sizes.into_iter().find(|size| {
            half -= size;
            half < 0.0
        });
    }

    /// Half of the work came in batches that were at least so large.
    pub fn usual(&self) -> f64 {
        self.usual.unwrap_or(FULL_BATCH)
    }

    /// A batch that is large among these, and so the measure of a quota's margins.
    pub fn large(&self) -> f64 {
        FULL_BATCH.min(2.0 * self.usual())
    }
}
