//! What a later try does with the batches that lack something, though all that they have still holds.

use std::collections::BTreeSet;
use std::io;

use api::Coverage;
use serde::Deserialize;
use serde::de::IgnoredAny;

use super::{BatchKey, Checkpoint, Line};
use crate::changes::grown_labs;

#[derive(Deserialize)]
struct EarlierAnswer {
    coverage: Coverage,
    /// 0.3.0 did not write them, so any covered lab may be one.
    labs_with_hits: Option<BTreeSet<String>>,
}

impl Checkpoint {
    /// Has the batches that fall short searched again. Until then they stay as they are.
    pub fn ask_again(&mut self, falls_short: impl Fn(&Coverage) -> bool) -> io::Result<()> {
        let mut repeats = Vec::new();
        for (key, batch) in self.lines.keys().zip(self.coverages()) {
            repeats.extend(falls_short(&batch?).then_some((*key, Vec::new())));
        }
        self.repeats.extend(repeats);
        Ok(())
    }

    /// If so, a new batch must lie wholly within this one or outside it.
    pub fn is_asked_again(&self, key: &BatchKey) -> bool {
        self.repeats.contains_key(key)
    }

    /// The batches to write, now that this one has come. A new answer replaces an earlier one only if
    /// each of its parts covers as many labs, and among them all members that gave any hit.
    pub(super) fn weigh_repeat(&mut self, batch: Line) -> io::Result<Vec<Line>> {
        let (key, size) = (batch.0, batch.2.len() as u32);
        self.repeats.retain(|earlier, _| self.lines.contains_key(earlier));
        let end_of = |earlier: &BatchKey| earlier.1 + self.sizes[earlier];
        let around = self.repeats.range_mut((key.0, 0)..=key).next_back();
        let Some((&earlier, parts)) = around.filter(|(earlier, _)| key.1 < end_of(earlier)) else {
            return Ok(vec![batch]);
        };
        let is_last = key.1 + size >= end_of(&earlier);
        parts.push(batch);
        if !is_last {
            return Ok(Vec::new());
        }
        let parts = self.repeats.remove(&earlier).expect("it was just found");
        let (IgnoredAny, EarlierAnswer { coverage, labs_with_hits }, IgnoredAny) =
            serde_json::from_slice(&self.read(&self.lines[&earlier])?)?;
        let sources = labs_with_hits.unwrap_or_else(|| coverage.covered.keys().cloned().collect());
        let loses_nothing = |now: &Coverage| {
            let members = coverage.covered.keys().filter(|lab| !now.has_taken_out(lab));
            now.covered.len() >= members.count()
                && sources.iter().all(|lab| now.covered.contains_key(lab) || now.has_taken_out(lab))
        };
        if parts.iter().all(|(_, part, _)| loses_nothing(&part.search.coverage)) {
            return Ok(parts);
        }
        self.repeated_in_vain += 1;
        Ok(Vec::new())
    }

    /// Sets [`Checkpoint::grown_labs`]. No later batch may be left that would show them.
    pub fn note_growth(&mut self, now: &Coverage) -> io::Result<()> {
        let mut grown = BTreeSet::new();
        for (place, batch) in self.lines.values().zip(self.coverages()) {
            let then = batch?;
            if place.start < self.resumed_at {
                grown.extend(grown_labs(&then, now).cloned());
            }
        }
        self.grown_labs = grown;
        Ok(())
    }
}
