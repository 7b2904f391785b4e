//! What following proteins and following sightings share. No lab's answer depends on another's, so
//! all that is remembered of a batch is how far each lab has been asked.

use std::collections::BTreeMap;

use api::Coverage;
use client::Error;

use super::Follower;

impl Follower {
    /// Asks about the deposits after the counts that are remembered of a batch. A lab whose count no
    /// longer means what it did is asked about all its deposits.
    pub(super) async fn ask_about_new_deposits<Answer>(
        &mut self,
        key: &str,
        ask: impl AsyncFn(BTreeMap<String, u32>) -> Result<Answer, Error>,
        coverage_of: impl Fn(&Answer) -> &Coverage,
    ) -> anyhow::Result<Answer> {
        loop {
            let progress = self.state.batches.entry(key.to_owned()).or_default();
            let before = progress.searched.len();
            match ask(progress.searched.clone()).await {
                Ok(answer) => {
                    let coverage = coverage_of(&answer);
                    let (then, now) = (progress.era.as_deref(), coverage.era.as_deref());
                    let renumbered =
                        self.gateways.renumbered(&progress.searched, then, now).await?;
                    progress.searched.retain(|lab, count| {
                        !renumbered.contains(lab)
                            && coverage.covered.get(lab).is_none_or(|now| now >= count)
                    });
                    if progress.searched.len() == before {
                        return Ok(answer);
                    }
                }
                // The mesh may no longer know a lab that `after` names.
                Err(Error::Rejected(problem)) if problem.status == 400 && before > 0 => {
                    let now = self.gateways.current_coverage(self.request.deadline_ms).await?;
                    progress.searched.retain(|lab, _| now.lists(lab));
                    if progress.searched.len() == before {
                        progress.searched.clear();
                    }
                }
                Err(error) => return Err(error.into()),
            }
            // At once, because a count that has fallen may have risen again by the next round.
            self.state.save(&self.state_path)?;
        }
    }

    /// Remembers what an answer that has been printed covered, and adds that to what the `round` has.
    /// Says whether the state has changed.
    pub(super) fn note_covered(
        &mut self,
        key: &str,
        coverage: Coverage,
        round: &mut Coverage,
    ) -> bool {
        let progress = self.state.batches.entry(key.to_owned()).or_default();
        let before = (progress.searched.clone(), progress.era.clone());
        // A gateway may forget the name of a lab that has left, and another lab may take it.
        progress.searched.retain(|lab, _| !coverage.has_taken_out(lab));
        progress.searched.extend(coverage.covered.clone());
        progress.era = coverage.era;
        round.covered.extend(coverage.covered);
        round.missing.extend(coverage.missing);
        round.stale_members |= coverage.stale_members;
        (&progress.searched, &progress.era) != (&before.0, &before.1)
    }

    /// A lab's budget may not last for all batches. In the file's order the same ones would spend it
    /// every day.
    pub(super) fn furthest_behind_first<'a, Batch>(
        &self,
        batches: &'a [(String, Batch)],
    ) -> Vec<&'a (String, Batch)> {
        let mut batches = Vec::from_iter(batches);
        batches.sort_by_cached_key(|(key, _)| self.state.deposits_searched(key));
        batches
    }
}
