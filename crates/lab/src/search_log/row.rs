//! What the log keeps about one researcher on one day.

use api::{DeclineCounts, OptionsUsed, SearchLogRow};
use search::{Decline, LogEntry};
use serde::{Deserialize, Serialize};
use spectra::{Distinct, FragmentTolerance, PrecursorTolerance, SearchOptions};

/// A researcher who tries more sets of options in a day gets the others counted together.
const MAX_OPTION_SETS: usize = 8;

/// A batch's options, as far as the lab sees them.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Options {
    search: SearchOptions,
    has_as_of: bool,
    has_after: bool,
    is_lookup: bool,
}

/// Times are seconds since 1970.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Row {
    first: u64,
    last: u64,
    batches: u64,
    spectra: u64,
    budget_used: u64,
    declined: DeclineCounts,
    /// Batches, searched or declined. Nearly all have the defaults, which need no allocation.
    with_defaults: u64,
    with_options: Vec<(Options, u64)>,
    with_other_options: u64,
}

/// As release 0.1 stored it.
#[derive(Deserialize)]
pub struct RowOfFormat1(u64, u64, u64, u64);

impl From<RowOfFormat1> for Row {
    fn from(RowOfFormat1(first, last, batches, spectra): RowOfFormat1) -> Row {
        Row { first, last, batches, spectra, ..Row::default() }
    }
}

/// A batch that was searched with the default options, as nearly all are.
pub struct DefaultOptionsBatch {
    pub time: u64,
    spectra: u32,
    budget_used: u64,
}

impl DefaultOptionsBatch {
    pub fn of(
        time: u64,
        entry: &LogEntry,
        defaults: &SearchOptions,
    ) -> Option<DefaultOptionsBatch> {
        let budget_used = entry.outcome.ok().filter(|_| has_defaults(entry, defaults))?;
        Some(DefaultOptionsBatch { time, spectra: entry.spectra, budget_used })
    }
}

impl From<DefaultOptionsBatch> for Row {
    fn from(DefaultOptionsBatch { time, spectra, budget_used }: DefaultOptionsBatch) -> Row {
        Row { batches: 1, spectra: spectra.into(), budget_used, with_defaults: 1, ..Row::at(time) }
    }
}

fn has_defaults(LogEntry { params, has_after, .. }: &LogEntry, defaults: &SearchOptions) -> bool {
    params.options == *defaults && !params.as_of && !has_after && !params.work.is_lookup()
}

impl Row {
    fn at(time: u64) -> Row {
        Row { first: time, last: time, ..Row::default() }
    }

    pub fn of_batch(time: u64, entry: &LogEntry, defaults: &SearchOptions) -> Row {
        let mut row = match entry.outcome {
            Ok(budget_used) => {
                Row { batches: 1, spectra: entry.spectra.into(), budget_used, ..Row::at(time) }
            }
            Err(decline) => Row::of_decline(time, decline),
        };
        let (search, has_as_of, has_after) =
            (&entry.params.options, entry.params.as_of, entry.has_after);
        let is_lookup = entry.params.work.is_lookup();
        if has_defaults(entry, defaults) {
            row.with_defaults = 1;
        } else {
            row.with_options =
                vec![(Options { search: search.clone(), has_as_of, has_after, is_lookup }, 1)];
        }
        row
    }

    pub fn of_decline(time: u64, decline: Decline) -> Row {
        let mut row = Row::at(time);
        match decline {
            Decline::Access | Decline::Sightings => row.declined.access = 1,
            Decline::Options => row.declined.options = 1,
            Decline::Budget => row.declined.budget = 1,
        }
        row
    }

    pub fn add(&mut self, more: Row) {
        (self.first, self.last) = (self.first.min(more.first), self.last.max(more.last));
        self.budget_used = self.budget_used.max(more.budget_used);
        let add = |count: &mut u64, more: u64| *count = count.saturating_add(more);
        add(&mut self.batches, more.batches);
        add(&mut self.spectra, more.spectra);
        add(&mut self.declined.access, more.declined.access);
        add(&mut self.declined.options, more.declined.options);
        add(&mut self.declined.budget, more.declined.budget);
        add(&mut self.with_defaults, more.with_defaults);
        add(&mut self.with_other_options, more.with_other_options);
        for (options, batches) in more.with_options {
            let has_room = self.with_options.len() < MAX_OPTION_SETS;
            match self.with_options.iter_mut().find(|(known, _)| *known == options) {
                Some((_, count)) => add(count, batches),
                None if has_room => self.with_options.push((options, batches)),
                None => add(&mut self.with_other_options, batches),
            }
        }
    }

    pub fn describe(self, researcher: String) -> SearchLogRow {
        let Row { first, last, batches, spectra, budget_used, declined, .. } = self;
        let listed = self.with_options.iter().map(|(options, count)| (options.describe(), *count));
        let rest = [("defaults", self.with_defaults), ("other", self.with_other_options)];
        let mut options: Vec<_> = (listed.chain(rest.map(|(name, count)| (name.into(), count))))
            .filter(|(_, batches)| *batches > 0)
            .map(|(options, batches)| OptionsUsed { options, batches })
            .collect();
        options.sort_by_key(|used| std::cmp::Reverse(used.batches));
        SearchLogRow { researcher, first, last, batches, spectra, budget_used, declined, options }
    }
}

impl Options {
    /// Those that differ from the defaults, under their names in the API.
    fn describe(&self) -> String {
        let SearchOptions { k, distinct, precursor, isotope_errors, fragment, floor } =
            &self.search;
        let usual = SearchOptions::default();
        let precursor_text = match precursor {
            PrecursorTolerance::Ppm(ppm) => format!("precursor_ppm={ppm}"),
            PrecursorTolerance::Da(da) => format!("precursor_da={da}"),
        };
        let fragment_text = match fragment {
            FragmentTolerance::Ppm(ppm) => format!("fragment_ppm={ppm}"),
            FragmentTolerance::Da(da) => format!("fragment_da={da}"),
        };
        let errors: Vec<_> = isotope_errors.iter().map(i8::to_string).collect();
        let all = [
            (*k != usual.k, format!("k={k}")),
            (*distinct == Distinct::Spectrum, "distinct=spectrum".to_owned()),
            (*precursor != usual.precursor, precursor_text),
            (
                *isotope_errors != usual.isotope_errors,
                format!("isotope_errors={}", errors.join(",")),
            ),
            (*fragment != usual.fragment, fragment_text),
            (*floor != usual.floor, format!("min_score={}", f64::from(*floor) / 1e6)),
            (self.has_as_of, "as_of".to_owned()),
            (self.has_after, "after".to_owned()),
            // Only a look-up of spectra has a floor.
            (self.is_lookup, if *floor == usual.floor { "lookup" } else { "sightings" }.to_owned()),
        ];
        let given: Vec<_> =
            all.into_iter().filter_map(|(differs, text)| differs.then_some(text)).collect();
        given.join(" ")
    }
}
