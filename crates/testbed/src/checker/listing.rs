//! An answer's coverage, checked against the list of member labs.

use std::collections::HashMap;
use std::ops::Range;
use std::time::Duration;

/// A lab is not expected in answers until this long after its fault has ended.
pub const RECOVERY: Duration = Duration::from_secs(5);

/// The member labs, numbered by their place in the list.
#[derive(Clone, Debug, Default)]
pub struct Members {
    names: Vec<String>,
    places: HashMap<String, usize>,
}

impl Members {
    pub fn new(names: Vec<String>) -> Members {
        let places = names.iter().cloned().zip(0..).collect();
        Members { names, places }
    }

    pub fn names(&self) -> &[String] {
        &self.names
    }

    pub fn place(&self, name: &str) -> Option<usize> {
        self.places.get(name).copied()
    }

    /// Checks that `covered` and `missing` together name each member once and nobody else, and
    /// that an answer with a missing lab does not call itself complete.
    pub fn listing<'a>(
        &self,
        complete: bool,
        covered: impl IntoIterator<Item = (&'a str, u32)>,
        missing: impl IntoIterator<Item = &'a str>,
    ) -> Result<Listing, String> {
        let mut listed = vec![None; self.names.len()];
        let covered = covered.into_iter().map(|(lab, count)| (lab, Some(count)));
        let mut next = 0;
        for (lab, count) in covered.chain(missing.into_iter().map(|lab| (lab, None))) {
            // Labs mostly come in order, which saves hashing thousands of names for each answer.
            let place = match self.names.get(next) {
                Some(name) if name == lab => next,
                _ => self.place(lab).ok_or_else(|| format!("{lab} is listed but is no member"))?,
            };
            if listed[place].replace(count).is_some() {
                return Err(format!("{lab} is listed twice"));
            }
            if complete && count.is_none() {
                return Err(format!("{lab} is missing from an answer marked complete"));
            }
            next = place + 1;
        }
        let counts = listed.into_iter().zip(&self.names).map(|(count, lab)| {
            count.ok_or_else(|| format!("{lab} is neither covered nor missing"))
        });
        Ok(Listing { counts: counts.collect::<Result<_, _>>()? })
    }
}

#[derive(Clone, Debug)]
pub struct Listing {
    /// For each member, its deposits that are covered, or `None` if it is missing.
    pub counts: Vec<Option<u32>>,
}

impl Listing {
    /// The missing labs that no fault touched during the batch or shortly before it.
    pub fn healthy_but_missing<'a>(
        &'a self,
        faults: &'a LabFaults,
        batch: Range<Duration>,
    ) -> impl Iterator<Item = usize> + 'a {
        let missing = (0..self.counts.len()).filter(|&lab| self.counts[lab].is_none());
        missing.filter(move |&lab| !faults.excuse(lab, &batch))
    }
}

/// When each member lab was touched by a fault.
#[derive(Clone, Debug, Default)]
pub struct LabFaults {
    spans: HashMap<usize, Vec<Range<Duration>>>,
}

impl LabFaults {
    pub fn insert(&mut self, lab: usize, during: Range<Duration>) {
        self.spans.entry(lab).or_default().push(during);
    }

    /// The labs that are not healthy for this batch.
    pub fn excused(&self, batch: &Range<Duration>) -> impl Iterator<Item = usize> {
        self.spans.keys().copied().filter(|&lab| self.excuse(lab, batch))
    }

    pub fn excuse(&self, lab: usize, batch: &Range<Duration>) -> bool {
        let mut spans = self.spans.get(&lab).into_iter().flatten();
        spans.any(|fault| {
            fault.start <= batch.end && batch.start < fault.end.saturating_add(RECOVERY)
        })
    }
}
