//! The threads and the sockets for a [`VariantSearch`].

use std::cell::RefCell;
use std::sync::Arc;

use api::QuerySpectrum;
use futures::{StreamExt, TryStreamExt, stream};
use identify::{Parents, ShiftTrial};
use rayon::prelude::*;
use spectra::SearchOptions;
use tokio::sync::mpsc;

use crate::{Error, Gateways, RunPlan, VariantSearch};

const GUESSED_AT_ONCE: usize = 1000;

impl Gateways {
    /// Searches each of `spectra`, which come with the numbers of their files, for the shifts that
    /// `parents` suggest. `plan` has the options of [`identify::shift_request`], and `options` are the
    /// identification's.
    pub async fn search_variants(
        &self,
        mut spectra: impl Iterator<Item = (usize, QuerySpectrum)> + Send + 'static,
        parents: Arc<Parents>,
        plan: &RunPlan,
        options: SearchOptions,
    ) -> Result<VariantSearch, Error> {
        let (sender, mut guesses) = mpsc::channel(1);
        let guessing = tokio::task::spawn_blocking(move || {
            let guess = |(file, query): (usize, QuerySpectrum)| {
                let (trial, spectra) = ShiftTrial::new(&query, &parents, &options)?;
                Some((file, query.id, trial, spectra))
            };
            loop {
                let some = Vec::from_iter(spectra.by_ref().take(GUESSED_AT_ONCE));
                if some.is_empty()
                    || sender
                        .blocking_send(some.into_par_iter().filter_map(guess).collect())
                        .is_err()
                {
                    break;
                }
            }
        });
        let search = RefCell::new(VariantSearch::default());
        let batches = stream::poll_fn(move |context| guesses.poll_recv(context))
            .flat_map(|guesses| stream::iter(search.borrow_mut().batches_of(guesses)));
        let mut answers = std::pin::pin!(self.search_run(batches, plan));
        while let Some(answered) = answers.try_next().await? {
            search.borrow_mut().note(answered.answer);
        }
        guessing.await.expect("guessing does not panic");
        Ok(search.take())
    }
}
