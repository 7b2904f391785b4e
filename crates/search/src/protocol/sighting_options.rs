//! What a request for sightings asks for.

use serde::{Deserialize, Serialize};
use spectra::{SearchOptions, score};

/// A row's score is rounded down to so many millionths before it leaves its lab.
pub const SCORE_STEP: u32 = 10_000;

/// What a request for sightings has beside its [`SearchOptions`], whose floor is the least score.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SightingOptions {
    pub min_matched_peaks: u8,
}

impl SightingOptions {
    /// Whether a lab answers it for a researcher whom it does not trust. A finer floor would give
    /// away the digits of the score that a row leaves out.
    pub fn is_standard(self, options: &SearchOptions) -> bool {
        options.has_standard_tolerances()
            && options.isotope_errors.iter().all(|error| (-2..=2).contains(error))
            && options.floor >= score::PERFECT / 2
            && options.floor.is_multiple_of(SCORE_STEP)
            && self.min_matched_peaks >= 6
    }
}
