//! What a query's k-th score depends on, as far as earlier queries show it.
//!
//! That score is mostly a stranger's. It grows with the query's weight on common fragments, and with
//! the logarithm of its candidates. Nothing here comes from a lab.

use spectra::PackedQuery;

pub(super) const TERMS: usize = 39;
/// Of 0.01 m/z.
const FRAGMENT_BINS: usize = 150_000;
/// A peak counts for so many bins on each side of its own.
const REACH: usize = 2;
/// Queries with few hits are harder to guess, so each range of levels has its own margin.
const LEVELS: [f32; 7] = [1.0, 1.6, 2.1, 2.6, 3.2, 3.8, 4.4];
pub(super) const CLASSES: usize = LEVELS.len() + 1;
/// All counts are halved after so many queries, so that they follow the traffic.
const MEMORY: f32 = 200_000.0;
const PROTON: f64 = 1.007_28;
/// Peptides' masses gather around the multiples of this.
const MASS_STEP: f64 = 1.000_495;
const DEFECTS: usize = 64;

#[derive(Clone, Copy)]
pub(super) struct Features {
    pub terms: [f32; TERMS],
    pub class: usize,
}

/// Counts over the earlier queries.
pub(super) struct Traffic {
    /// By bin, the sums of the peaks' weights to the powers 0, 1 and 2.
    fragments: Vec<[f32; 3]>,
    /// The same, by what a fragment lacks of the precursor. Candidates have one mass, so they share these too.
    losses: Vec<[f32; 3]>,
    /// By charge, and by the logarithm of the m/z.
    precursors: [[f32; 100]; 7],
    /// By mass, and by its distance from the usual masses. The last is the sum of the others.
    defects: [[f32; DEFECTS + 1]; 12],
    queries: f32,
    mean_density: f32,
}

impl Default for Traffic {
    fn default() -> Traffic {
        Traffic {
            fragments: vec![[0.0; 3]; FRAGMENT_BINS],
            losses: vec![[0.0; 3]; FRAGMENT_BINS],
            precursors: [[0.0; _]; _],
            defects: [[0.0; _]; _],
            queries: 1.0,
            mean_density: 1e-9,
        }
    }
}

impl Traffic {
    /// Describes a query by the earlier ones, and then counts it among them.
    pub fn describe(&mut self, query: PackedQuery) -> Features {
        let (mz, charge) = (f64::from(query.key()) / 1e5, query.charge());
        let mass = ((mz - PROTON) * f64::from(charge)).max(300.0);
        let sums = self.weigh_peaks(query, mass);
        let level = self.level_of(mz, charge, mass);
        self.count_query();
        let shape = [
            1.0,
            sums[0],
            sums[1].sqrt(),
            sums[2],
            sums[3].sqrt().sqrt(),
            sums[4].sqrt(),
            sums[5],
            sums[6].sqrt(),
            sums[7],
            sums[8],
            1000.0 / mass as f32,
            f32::from(charge == 2),
            query.peak_count() as f32 / 50.0,
        ];
        // Only a candidate that shares a peak is a hit, and libraries have few of the rarer charges.
        let share_of_hits =
            query.peak_count() as f32 / if matches!(charge, 2 | 3) { 50.0 } else { 250.0 };
        let level_of_hits = (level.exp_m1() * share_of_hits).ln_1p();
        Features {
            terms: std::array::from_fn(|n| shape[n / 3] * [1.0, level, level * level][n % 3]),
            class: LEVELS.partition_point(|&edge| edge < level_of_hits),
        }
    }

    /// Moments of the score that a stranger would get by chance.
    fn weigh_peaks(&mut self, query: PackedQuery, mass: f64) -> [f32; 9] {
        let (peaks, whole) = (query.peaks(), ((mass + 2.0 * PROTON) * 1000.0) as u32);
        let (norm, share) = ((peaks.squared_norm().max(1) as f32).sqrt(), 1.0 / self.queries);
        let binned = || {
            peaks.iter().map(|(position, weight)| {
                let bins = [position, whole.saturating_sub(position)].map(|it| it as usize / 10);
                (bins, f32::from(weight) / norm)
            })
        };
        // The bins are far apart. In one tight loop the waits for memory overlap.
        let ends = |table: &[[f32; 3]], bin: usize| {
            table
                .get(bin.wrapping_sub(REACH)..=bin + REACH)
                .map_or(0.0, |it| it[0][0] + it[2 * REACH][2])
        };
        let all = binned().map(|([fragment, loss], _)| {
            ends(&self.fragments, fragment) + ends(&self.losses, loss)
        });
        std::hint::black_box(all.sum::<f32>());
        let means = |table: &[[f32; 3]], bin: usize| {
            table.get(bin).map_or([0.0; 3], |sums| sums.map(|sum| sum * share))
        };
        let sums = binned().fold([0.0; 9], |sums, ([fragment, loss], unit)| {
            let (own, lost) = (means(&self.fragments, fragment), means(&self.losses, loss));
            let (square, root) = (unit * unit, own[0].sqrt());
            let terms = [
                unit * own[1],
                square * own[2],
                square * root,
                square * square * own[0],
                square * root.sqrt(),
                unit * lost[1],
                square * lost[2],
                square * lost[0].sqrt(),
                unit * (own[2] + lost[2]).sqrt(),
            ];
            std::array::from_fn(|n| sums[n] + terms[n])
        });
        for ([fragment, loss], unit) in binned() {
            for (table, bin) in [(&mut self.fragments, fragment), (&mut self.losses, loss)] {
                for sums in table.get_mut(bin.wrapping_sub(REACH)..=bin + REACH).unwrap_or_default()
                {
                    *sums = [sums[0] + 1.0, sums[1] + unit, sums[2] + unit * unit];
                }
            }
        }
        sums
    }

    /// Grows with the logarithm of the share of peptides that have this precursor. It is 4 for the mean.
    fn level_of(&mut self, mz: f64, charge: u8, mass: f64) -> f32 {
        let range = (((mz / 200.0).ln() * 12.0) as usize).min(99);
        let alike = &mut self.precursors[usize::from(charge.min(6))][range];
        let offset = ((mass / MASS_STEP + 0.5).fract() - 0.5) / mass.sqrt() * 2500.0;
        let defect = ((offset + (DEFECTS / 2) as f64) as usize).min(DEFECTS - 1);
        let defects = &mut self.defects[(mass as usize / 400).min(11)];
        let at_defect = defects[defect] / (defects[DEFECTS] + 20.0) * mass.sqrt() as f32;
        let density = *alike / self.queries * at_defect;
        *alike += 1.0;
        defects[defect] += 1.0;
        defects[DEFECTS] += 1.0;
        self.mean_density +=
            (density - self.mean_density) / (self.queries / 4.0).clamp(2.0, 5000.0);
        (50.0 * density / self.mean_density.max(1e-12)).ln_1p()
    }

    fn count_query(&mut self) {
        self.queries += 1.0;
        if self.queries >= MEMORY {
            let bins = self.fragments.iter_mut().chain(&mut self.losses).flatten();
            let others =
                self.precursors.iter_mut().flatten().chain(self.defects.iter_mut().flatten());
            bins.chain(others).chain([&mut self.queries]).for_each(|count| *count /= 2.0);
        }
    }
}
