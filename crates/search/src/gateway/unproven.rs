//! Asking again, in a search of their own, the labs that could not vouch for their pins.
//!
//! They had to vouch because the directory had not been read in time. Once it has, they need not.

use std::sync::Arc;

use spectra::SearchOptions;

use crate::protocol::hits::TopKMerger;
use crate::{Answer, Batch, BatchParams, Reason, Selection, View};

impl View {
    /// A batch for the labs that are unproven in `answer` to `older`, and need not vouch by this
    /// view. It excludes all others. Nothing if there is no such lab, or the members have changed.
    ///
    /// It may be submitted only if the view has been renewed since `older` came.
    pub fn route_unproven(&self, older: &Batch, answer: &Answer) -> Option<Batch> {
        let (roster, older_roster) = (self.roster().iter(), older.roster.iter());
        if !roster.map(|it| (it.id, &it.name)).eq(older_roster.map(|it| (it.id, &it.name))) {
            return None;
        }
        let unproven = answer.unproven().filter_map(|ordinal| {
            let member = &self.roster()[usize::from(ordinal)];
            let pin = older.target(ordinal).filter(|_| member.is_confirmed)?.pin;
            Some((member.name.to_string(), pin))
        });
        let pins = Vec::from_iter(unproven);
        let selection = Selection {
            labs: Some(pins.iter().map(|(name, _)| name.clone()).collect()),
            as_of: (older.params.as_of)
                .then(|| pins.iter().map(|(name, pin)| (name.clone(), pin.deposits)).collect()),
            after: pins.iter().map(|(name, pin)| (name.clone(), pin.after)).collect(),
            ..Selection::default()
        };
        let params = BatchParams { require_lease: false, ..(*older.params).clone() };
        let mut batch = self.route(params, (*older.packed).clone(), &selection);
        Arc::make_mut(&mut batch.params).names_labs = older.params.names_labs;
        (!pins.is_empty() && batch.params.era == older.params.era).then_some(batch)
    }
}

impl Answer {
    pub fn unproven(&self) -> impl Iterator<Item = u16> {
        let unproven = self.missing.iter().filter(|(_, reason)| **reason == Reason::Unproven);
        unproven.map(|(ordinal, _)| *ordinal)
    }

    /// Takes in the answer to a batch of [`View::route_unproven`]. The two cover different labs,
    /// so the best of their hits are the top k over both.
    pub fn fill_in(&mut self, later: Answer, options: &SearchOptions) {
        let is_asked = |ordinal: &u16| later.missing.get(ordinal) != Some(&Reason::Excluded);
        for ordinal in Vec::from_iter(self.unproven().filter(is_asked)) {
            let place = usize::from(ordinal);
            Arc::make_mut(&mut self.roster)[place] = later.roster[place].clone();
            self.first_pinned.remove(&ordinal);
            match later.missing.get(&ordinal) {
                Some(reason) => self.missing.insert(ordinal, *reason),
                None => self.missing.remove(&ordinal),
            };
        }
        self.counts.extend(later.counts);
        let mut hits = TopKMerger::default();
        hits.add(std::mem::take(&mut self.hits), options);
        hits.add(later.hits, options);
        self.hits = hits.take(options);
    }
}
