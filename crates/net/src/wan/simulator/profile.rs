//! What lies between sites.

use std::path::Path;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::{NetError, Result};

/// A rate of zero means no limit. A file's missing fields are those of `lan`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields, default = "Profile::lan")]
pub struct Profile {
    /// Round trips between regions, as a square table. Its diagonal is not used.
    pub between_regions_ms: Vec<Vec<f64>>,
    /// Each pair of sites in a region has a fixed round trip, drawn evenly from this range.
    pub within_region_ms: [f64; 2],
    /// If not empty, it replaces that range with one round trip for each region.
    pub within_each_region_ms: Vec<f64>,
    /// Each frame is delayed by up to this much more, without overtaking another.
    pub jitter_ms: f64,
    /// The share of TCP segments lost, in each direction.
    pub loss: f64,
    pub lab_mbit_per_s: f64,
    pub node_mbit_per_s: f64,
    /// The most that congestion control lets one connection carry.
    pub connection_mbit_per_s: f64,
    /// The most that a connection has in flight, as the kernel's socket buffers would limit it.
    pub window_bytes: usize,
    /// What a new connection may send in its first round trip. With 0 there is no slow start.
    pub initial_window_bytes: usize,
    /// Whether a researcher's wait includes handshakes, and the time that the bytes take.
    pub client_transfers: bool,
}

impl Profile {
    /// Adds nothing.
    pub fn lan() -> Self {
        Self {
            between_regions_ms: vec![vec![0.0]],
            within_region_ms: [0.0, 0.0],
            within_each_region_ms: Vec::new(),
            jitter_ms: 0.0,
            loss: 0.0,
            lab_mbit_per_s: 0.0,
            node_mbit_per_s: 0.0,
            connection_mbit_per_s: 0.0,
            window_bytes: 16 << 20,
            initial_window_bytes: 0,
            client_transfers: false,
        }
    }

    /// Eight regions, with round trips modelled on those between real ones and held to 60-250 ms.
    pub fn global() -> Self {
        let table: [[u8; 8]; 8] = [
            [0, 65, 75, 105, 115, 190, 150, 200],   // eastern North America
            [65, 0, 135, 160, 175, 225, 100, 140],  // western North America
            [75, 135, 0, 60, 185, 120, 210, 250],   // western Europe
            [105, 160, 60, 0, 215, 135, 235, 250],  // eastern Europe
            [115, 175, 185, 215, 0, 250, 250, 250], // South America
            [190, 225, 120, 135, 250, 0, 125, 150], // South Asia
            [150, 100, 210, 235, 250, 125, 0, 105], // East Asia
            [200, 140, 250, 250, 250, 150, 105, 0], // Oceania
        ];
        Self {
            between_regions_ms: table.map(|row| row.map(f64::from).to_vec()).to_vec(),
            within_region_ms: [5.0, 40.0],
            jitter_ms: 1.0,
            loss: 0.001,
            lab_mbit_per_s: 1_000.0,
            node_mbit_per_s: 10_000.0,
            ..Self::lan()
        }
    }

    /// `global` as it was on real packets, in `docs/evaluation/real-network.md`.
    pub fn measured() -> Self {
        Self {
            within_each_region_ms: vec![5.0, 10.0, 15.0, 20.0, 40.0, 30.0, 25.0, 35.0],
            initial_window_bytes: 10 * 1448,
            client_transfers: true,
            ..Self::global()
        }
    }

    /// `lan`, `global`, `measured`, or the path of a TOML file.
    pub fn named(name: &str) -> Result<Self> {
        match name {
            "lan" => Ok(Self::lan()),
            "global" => Ok(Self::global()),
            "measured" => Ok(Self::measured()),
            path => Self::read(Path::new(path))
                .map_err(|problem| NetError::file(Path::new(path), problem)),
        }
    }

    fn read(path: &Path) -> Result<Self, String> {
        let text = std::fs::read_to_string(path).map_err(|error| {
            format!("{error}; a WAN profile is `lan`, `global`, `measured` or a TOML file")
        })?;
        let profile: Self = toml::from_str(&text).map_err(|error| error.to_string())?;
        let table = &profile.between_regions_ms;
        if table.is_empty() || table.iter().any(|row| row.len() != table.len()) {
            return Err("between_regions_ms must be a square table".into());
        }
        if ![0, table.len()].contains(&profile.within_each_region_ms.len()) {
            return Err("within_each_region_ms must have one time for each region".into());
        }
        if !table
            .iter()
            .flatten()
            .chain(&profile.within_region_ms)
            .chain(&profile.within_each_region_ms)
            .chain([&profile.jitter_ms])
            .all(|ms| (0.0..=60_000.0).contains(ms))
        {
            return Err("times must be between 0 and 60,000 ms".into());
        }
        if !(0.0..=0.5).contains(&profile.loss) || profile.window_bytes < 4096 {
            return Err("loss must be between 0 and 0.5, and window_bytes at least 4,096".into());
        }
        Ok(profile)
    }

    pub fn regions(&self) -> usize {
        self.between_regions_ms.len()
    }

    /// Between two sites, each a region and a name. The same in every process and every run.
    pub fn round_trip(&self, one: (u32, &str), other: (u32, &str)) -> Duration {
        let [(low, low_name), (high, high_name)] =
            if one <= other { [one, other] } else { [other, one] };
        let (low, high) = (low as usize % self.regions(), high as usize % self.regions());
        let [shortest, longest] = self.within_region_ms;
        let ms = match self.within_each_region_ms.get(low) {
            _ if low != high => self.between_regions_ms[low][high],
            Some(&ms) => ms,
            None => shortest + (longest - shortest) * fraction_of([low_name, "/", high_name]),
        };
        Duration::from_secs_f64(ms / 1e3)
    }
}

/// A hash in [0, 1).
fn fraction_of(words: [&str; 3]) -> f64 {
    let mix = |hash: u64, byte: u8| {
        (hash ^ (hash >> 29) ^ u64::from(byte)).wrapping_mul(0x9e37_79b9_7f4a_7c15)
    };
    let hash = words.into_iter().flat_map(str::bytes).chain([0; 2]).fold(1, mix);
    (hash >> 11) as f64 / (1u64 << 53) as f64
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn measured_has_one_round_trip_inside_each_region_and_those_of_global_between() {
        let profile = Profile::named("measured").unwrap();
        let ms = |one, other| profile.round_trip(one, other).as_millis();
        assert_eq!([ms((4, "a"), (4, "b")), ms((4, "c"), (4, "d"))], [40, 40]);
        assert_eq!([ms((0, "a"), (0, "b")), ms((4, "a"), (7, "b"))], [5, 250]);
    }

    #[test]
    fn global_spans_the_documented_ranges() {
        let profile = Profile::global();
        let ms = |one, other| profile.round_trip(one, other).as_secs_f64() * 1e3;
        for (one, other) in (0..8).flat_map(|one| (0..one).map(move |other| (one, other))) {
            assert!((60.0..=250.0).contains(&ms((one, "a"), (other, "b"))));
            let table = &profile.between_regions_ms;
            assert_eq!(table[one as usize][other as usize], table[other as usize][one as usize]);
        }
        let labs: Vec<_> = (0..2000).map(|lab| format!("lab-{lab:04}")).collect();
        let mut near: Vec<_> = labs.iter().map(|lab| ms((3, lab), (3, "leaf"))).collect();
        assert_eq!(near[7], ms((3, "leaf"), (3, &labs[7])));
        near.sort_by(f64::total_cmp);
        assert!((5.0..6.0).contains(&near[0]) && (39.0..=40.0).contains(&near[1999]));
        assert!((21.0..24.0).contains(&near[1000]));
    }
}
