//! The score of `docs/reference/api.md`, written a second time and as plainly as it is stated
//! there.

use api::{Distinct, SearchRequest};

fn round(x: f64) -> i64 {
    (x + 0.5).floor() as i64
}

pub fn key(precursor_mz: f64) -> i64 {
    round(precursor_mz * 100_000.0)
}

/// `(position, weight)` of the peaks that preparation keeps, in order.
pub fn prepare(precursor_mz: f64, mz: &[f64], intensity: &[f64]) -> Vec<(i64, i64)> {
    let mut peaks: Vec<(f64, f64)> = mz
        .iter()
        .zip(intensity)
        .map(|(&mz, &intensity)| (mz, f64::from(intensity as f32)))
        .filter(|&(mz, intensity)| {
            intensity > 0.0 && (150.0..=4000.0).contains(&mz) && (mz - precursor_mz).abs() > 1.5
        })
        .collect();
    peaks.sort_unstable_by(|a, b| b.1.total_cmp(&a.1).then(a.0.total_cmp(&b.0)));
    peaks.truncate(50);
    let Some(&(_, base)) = peaks.first() else { return Vec::new() };
    let mut prepared: Vec<(i64, i64)> = peaks
        .into_iter()
        .filter(|&(_, intensity)| intensity * 100.0 >= base)
        .map(|(mz, intensity)| (round(mz * 1000.0), round(255.0 * (intensity / base).sqrt())))
        .collect();
    prepared.sort_unstable();
    prepared
}

/// The options of a request, with the defaults filled in.
#[derive(Clone, Debug)]
pub struct Rules {
    pub k: usize,
    pub distinct_peptides: bool,
    pub least_millionths: i64,
    precursor_ppm: f64,
    precursor_da: Option<f64>,
    isotope_errors: Vec<i64>,
    fragment_da: f64,
    fragment_ppm: Option<f64>,
}

impl Rules {
    pub fn of(request: &SearchRequest) -> Rules {
        Rules {
            k: request.k.unwrap_or(10) as usize,
            distinct_peptides: request.distinct != Some(Distinct::Spectrum),
            least_millionths: round(request.min_score.unwrap_or(0.0) * 1e6).max(1),
            precursor_ppm: request.precursor_ppm.unwrap_or(20.0),
            precursor_da: request.precursor_da,
            isotope_errors: request.isotope_errors.clone().unwrap_or_else(|| vec![0]),
            fragment_da: request.fragment_da.unwrap_or(0.02),
            fragment_ppm: request.fragment_ppm,
        }
    }

    fn width(&self, query_key: i64) -> i64 {
        match self.precursor_da {
            Some(da) => round(da * 100_000.0),
            None => round(query_key as f64 * self.precursor_ppm / 1e6),
        }
    }

    /// No candidate of any charge has a key further than this from the query's.
    pub fn farthest_candidate(&self, query_key: i64) -> i64 {
        let most_steps = self.isotope_errors.iter().map(|steps| steps.abs()).max().unwrap_or(0);
        self.width(query_key) + most_steps * 100_335
    }

    /// Each side is `(key, charge)`. The query's charge is 0 when unknown.
    pub fn is_candidate(&self, query: (i64, i64), library: (i64, i64)) -> bool {
        (query.1 == 0 || query.1 == library.1)
            && self.isotope_errors.iter().any(|&steps| {
                let shift = round(steps as f64 * 100_335.0 / library.1 as f64);
                (query.0 - shift - library.0).abs() <= self.width(query.0)
            })
    }

    /// The score in millionths, and the number of matched peaks.
    pub fn score(&self, query: &[(i64, i64)], library: &[(i64, i64)]) -> (i64, u32) {
        // Most peaks have no partner, which a coarse map of the library's positions shows quickly.
        const CELLS: usize = 4096;
        let mut is_occupied = [false; CELLS];
        library.iter().for_each(|peak| is_occupied[(peak.0 >> 6) as usize % CELLS] = true);
        let mut pairs = Vec::new();
        for (q, &(query_position, query_weight)) in query.iter().enumerate() {
            let reach = match self.fragment_ppm {
                Some(ppm) => round(query_position as f64 * ppm / 1e6),
                None => round(self.fragment_da * 1000.0),
            };
            let mut cells = ((query_position - reach) >> 6)..=((query_position + reach) >> 6);
            if !cells.any(|cell| is_occupied[cell as usize % CELLS]) {
                continue;
            }
            for (l, &(position, weight)) in library.iter().enumerate() {
                if (query_position - position).abs() <= reach {
                    pairs.push((-query_weight * weight, q, l));
                }
            }
        }
        pairs.sort_unstable();

        let (mut query_used, mut library_used) = ([false; 50], [false; 50]);
        let (mut dot, mut matched) = (0, 0);
        for (negated_product, q, l) in pairs {
            if !query_used[q] && !library_used[l] {
                (query_used[q], library_used[l]) = (true, true);
                dot -= negated_product;
                matched += 1;
            }
        }
        if matched == 0 {
            return (0, 0);
        }
        let norm = |peaks: &[(i64, i64)]| peaks.iter().map(|p| p.1 * p.1).sum::<i64>() as f64;
        (round(dot as f64 / (norm(query) * norm(library)).sqrt() * 1e6), matched)
    }
}
