//! What a leaf knows of its labs' spectra: enough to send each only the query entries that concern
//! it, and to give its ceilings when it cannot speak for itself.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use spectra::{Bins, LabId, Outline, Query, Summary, bins, score};

use crate::bin_index::BinIndex;
use crate::protocol::packed_batch::EntryMask;
use crate::relay::extra_work::ExtraWorkBudget;
use crate::{BatchParams, EraId, PackedBatch, QuerySubset, Target};

/// What became of the (spectrum, lab) pairs that reached a leaf.
#[derive(Clone, Copy, Debug, Default)]
pub struct PairCounts {
    pub offered: u64,
    /// The lab has a bin in the window.
    pub routed: u64,
    /// Routed, but the lab's ceiling is below the threshold.
    pub settled: u64,
}

/// Invariant: an outline speaks only for the deposits that it was built from. For a pin beyond
/// them nothing is ruled out, nor for one that still counts a deposit which the lab knew as retired,
/// nor for one of another era.
#[derive(Default)]
struct Known {
    /// Its place in the bin indexes.
    lab_bit: usize,
    /// That of the latest whole outline. The counts below are of that era.
    era: Option<EraId>,
    retired: u32,
    /// Those in the bin index, so that a lab which repeats itself costs little.
    bins: Bins,
    bins_through: u32,
    summary: Summary,
    summary_through: u32,
}

impl Known {
    fn speaks_for(&self, target: Target, params: &BatchParams) -> bool {
        self.era == Some(params.era) && self.retired <= target.pin.retired
    }
}

pub(crate) struct Outlines {
    /// In ceilings of unheard labs, each of which costs about as much as searching a thin lab.
    ceiling_budget: ExtraWorkBudget,
    labs: FxHashMap<LabId, Known>,
    bin_indexes: Vec<BinIndex>,
    pub pairs: PairCounts,
}

/// One packed batch, routed to all of a leaf's labs at once.
#[derive(Default)]
pub(crate) struct Routing {
    /// For each bin index, and within it for each query entry: the labs that it concerns.
    holders: Vec<u64>,
    /// The query entries whose ceilings are worth a look: place, threshold and query.
    demanding: Vec<(usize, u32, Query)>,
}

impl Routing {
    fn entries_for(&self, lab_bit: usize, entries: usize) -> EntryMask {
        let holders = &self.holders[lab_bit / BinIndex::LABS * entries..][..entries];
        let (mut chosen, bit) = (EntryMask::default(), lab_bit % BinIndex::LABS);
        for (word, holders) in chosen.iter_mut().zip(holders.chunks(64)) {
            *word = holders.iter().rfold(0, |later, labs| later << 1 | labs >> bit & 1);
        }
        chosen
    }
}

impl Default for Outlines {
    fn default() -> Self {
        let (labs, bin_indexes, pairs) = Default::default();
        Outlines { ceiling_budget: ExtraWorkBudget::new(0.002, 20_000), labs, bin_indexes, pairs }
    }
}

impl Outlines {
    pub fn learn(
        &mut self,
        lab: LabId,
        era: EraId,
        after: u32,
        through: u32,
        retired: u32,
        outline: &Outline,
    ) {
        let lab_bit = self.labs.len();
        let known = self.labs.entry(lab).or_insert_with(|| Known { lab_bit, ..Known::default() });
        if known.era != Some(era) {
            if after > 0 {
                return;
            }
            // The bins and the summary may keep what is no longer there.
            (known.era, known.retired, known.bins_through, known.summary_through) =
                (Some(era), 0, 0, 0);
        }
        known.retired = known.retired.max(retired);
        let new_bins = outline.bins.without(&known.bins);
        known.bins.union_with(&new_bins);
        BinIndex::add(&mut self.bin_indexes, known.lab_bit, &new_bins);
        if after <= known.bins_through {
            known.bins_through = known.bins_through.max(through);
        }
        match &outline.summary {
            Some(summary) if after <= known.summary_through => {
                known.summary.union_with(summary);
                known.summary_through = known.summary_through.max(through);
            }
            Some(_) => {}
            None => (known.summary, known.summary_through) = (Summary::default(), 0),
        }
    }

    pub fn route(&self, packed: &PackedBatch, params: &BatchParams, ceilings_from: u32) -> Routing {
        let mut routing = Routing::default();
        routing.holders.resize(self.bin_indexes.len() * packed.len(), 0);
        let mut runs = Vec::with_capacity(packed.len());
        for (place, entry) in packed.iter().enumerate() {
            if entry.query.peak_count() == 0 {
                continue;
            }
            let (key, charge) = (entry.query.key(), entry.query.charge());
            bins::visit_window(&params.options, key, charge, |run| runs.push((place, run)));
            let threshold = entry.threshold.max(params.options.floor);
            if threshold >= ceilings_from {
                routing.demanding.push((place, threshold, entry.query.unpack()));
            }
        }
        BinIndex::prefetch(&self.bin_indexes, runs.iter().map(|(_, run)| *run.start()));
        for (number, bin_index) in self.bin_indexes.iter().enumerate() {
            for (place, run) in &runs {
                routing.holders[number * packed.len() + place] |= bin_index.in_run(run.clone());
            }
        }
        routing
    }

    /// The query entries for which `target` may have a hit that matters.
    pub fn choose(
        &mut self,
        routing: &Routing,
        packed: &Arc<PackedBatch>,
        params: &BatchParams,
        target: Target,
    ) -> QuerySubset {
        // A lab that might decline is asked even then, and must not charge for it.
        if target.pin.is_spent() {
            return QuerySubset::some(packed.clone(), EntryMask::default());
        }
        if params.work.is_lookup() {
            return QuerySubset::all(packed.clone());
        }
        self.pairs.offered += packed.len() as u64;
        self.ceiling_budget.earn(packed.len(), 0);
        let known = self.labs.get(&target.lab).filter(|known| known.speaks_for(target, params));
        let Some(known) = known.filter(|known| known.bins_through >= target.pin.deposits) else {
            self.pairs.routed += packed.len() as u64;
            return QuerySubset::all(packed.clone());
        };
        let mut chosen = routing.entries_for(known.lab_bit, packed.len());
        self.pairs.routed += chosen.iter().map(|word| u64::from(word.count_ones())).sum::<u64>();
        if known.summary_through >= target.pin.deposits {
            for (place, threshold, query) in &routing.demanding {
                let (word, bit) = (&mut chosen[place / 64], 1 << (place % 64));
                if *word & bit != 0 && known.summary.ceiling(query, &params.options) < *threshold {
                    *word &= !bit;
                    self.pairs.settled += 1;
                }
            }
        }
        QuerySubset::some(packed.clone(), chosen)
    }

    /// The highest pin for which the entries that [`choose`](Self::choose) has just left out cannot matter.
    pub fn choice_holds_through(&self, Target { lab, pin, .. }: Target) -> u32 {
        match self.labs.get(&lab).filter(|_| !pin.is_spent()) {
            None => pin.deposits,
            Some(known) if known.summary_through < pin.deposits => known.bins_through,
            Some(known) => known.bins_through.min(known.summary_through),
        }
    }

    /// The lab's ceiling for each query entry, if it has published a summary that speaks for the
    /// pin.
    pub fn ceilings(
        &mut self,
        packed: &PackedBatch,
        params: &BatchParams,
        target: Target,
    ) -> Option<Vec<u32>> {
        let known = self.labs.get(&target.lab).filter(|known| known.speaks_for(target, params))?;
        let ceilings = packed.iter().map(|entry| {
            let query = entry.query.unpack();
            let ceiling = self
                .ceiling_budget
                .spend(1)
                .then(|| known.summary.ceiling(&query, &params.options));
            // No threshold is above a perfect score, so the other query entries would be wasted.
            ceiling.filter(|&ceiling| ceiling < score::PERFECT)
        });
        let must_be_heard = target.requires_lease(params) || params.work.is_lookup();
        (known.summary_through >= target.pin.deposits && !must_be_heard)
            .then(|| ceilings.collect())?
    }
}
