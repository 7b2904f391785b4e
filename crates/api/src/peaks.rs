//! The peaks of a hit, which a lab may choose to show.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// A hit's identity.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct PeaksRequest {
    pub lab: String,
    pub deposit: u32,
    pub index: u32,
}

/// The at most 50 peaks that were scored, at the precision of the score. The rest stay at the lab.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct HitPeaks {
    pub mz: Vec<f64>,
    /// Relative to the highest, which is 1.
    pub intensity: Vec<f64>,
}

impl HitPeaks {
    /// From prepared (position, weight) pairs.
    pub fn of(peaks: &[(u32, u8)]) -> Self {
        let mz = peaks.iter().map(|&(position, _)| f64::from(position) / 1000.0);
        let intensity = peaks.iter().map(|&(_, weight)| (f64::from(weight) / 255.0).powi(2));
        Self { mz: mz.collect(), intensity: intensity.collect() }
    }
}
