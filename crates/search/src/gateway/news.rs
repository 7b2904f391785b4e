//! Bringing an answer up to a view that was read while its labs searched.

use std::sync::Arc;

use spectra::SearchOptions;

use crate::protocol::hits::TopKMerger;
use crate::{Answer, Batch, Target};

impl Batch {
    /// The batch for just the labs that have changed since `earlier` was routed, and their ordinals.
    /// There is none if more has changed than pins.
    pub fn news_since(mut self, earlier: &Batch) -> Option<(Batch, Vec<u16>)> {
        let ids = |batch: &Batch| Vec::from_iter(batch.roster.iter().map(|member| member.id));
        let terms = |batch: &Batch| (batch.params.era, batch.params.require_lease);
        if terms(&self) != terms(earlier)
            || self.left_out != earlier.left_out
            || ids(&self) != ids(earlier)
        {
            return None;
        }
        let members = (0..).zip(self.roster.iter().zip(earlier.roster.iter()));
        let changed = members.filter(|(_, (now, then))| now != then).map(|(ordinal, _)| ordinal);
        let changed = Vec::from_iter(changed);
        let has_changed = |target: &Target| changed.binary_search(&target.ordinal).is_ok();
        self.targets.retain(has_changed);
        self.ruled_out.retain(has_changed);
        Some((self, changed))
    }
}

impl Answer {
    /// Takes what `news` says of the `changed` labs. That fails if one of their hits here must go,
    /// since nobody knows what it has displaced.
    pub fn with_news(
        mut self,
        news: Answer,
        changed: &[u16],
        options: &SearchOptions,
    ) -> Option<Answer> {
        for &ordinal in changed {
            let place = usize::from(ordinal);
            let (then, now) = (&self.roster[place], &news.roster[place]);
            let has_only_gained = !news.missing.contains_key(&ordinal)
                && now.deposits >= then.deposits
                && now.retired == then.retired;
            if !has_only_gained && self.hits.iter().any(|(_, hit)| hit.lab == ordinal) {
                return None;
            }
            Arc::make_mut(&mut self.roster)[place] = now.clone();
            self.missing.remove(&ordinal);
            self.counts.remove(&ordinal);
        }
        let mut hits = TopKMerger::default();
        hits.add(self.hits, options);
        hits.add(news.hits, options);
        self.hits = hits.take(options);
        self.missing.extend(news.missing);
        self.counts.extend(news.counts);
        Some(self)
    }
}
