//! Looking up any number of sequences, in batches.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicUsize;

use api::{
    DepositContexts, LabCount, MAX_LOOKUP_SEQUENCES, SearchAnswer, SequencesAnswer,
    SequencesRequest, SpectrumResult,
};
use futures::{StreamExt, TryStreamExt};

use crate::sequence_parts::lookup_part;
use crate::{Error, Gateways, RunSummary};

/// A quarter of the look-ups that a gateway allows one researcher.
const AT_ONCE: usize = 4;

#[derive(Clone, Debug, Default)]
pub struct SequenceRun {
    /// Its spectra are the sequences.
    pub summary: RunSummary,
    /// Each sequence that some lab holds.
    pub labs: BTreeMap<String, Vec<LabCount>>,
    /// The contexts that the labs' `by_context` name.
    pub deposits: DepositContexts,
    /// Whether any batch covered any lab.
    pub is_answered: bool,
}

impl Gateways {
    /// `options` has no sequences. A batch whose answer would be too large is split.
    pub async fn lookup_all(
        &self,
        sequences: &[String],
        options: &SequencesRequest,
    ) -> Result<SequenceRun, Error> {
        let mut run = SequenceRun::default();
        self.lookup_in_batches(sequences, options, |answer| run.add(answer)).await?;
        Ok(run)
    }

    /// As [`Gateways::lookup_all`], but gives each batch's answer to `take`, in order.
    pub async fn lookup_in_batches(
        &self,
        sequences: &[String],
        options: &SequencesRequest,
        mut take: impl FnMut(SequencesAnswer),
    ) -> Result<(), Error> {
        let size = &AtomicUsize::new(MAX_LOOKUP_SEQUENCES);
        let parts = sequences.chunks(MAX_LOOKUP_SEQUENCES);
        let ask = |request| async move { self.lookup_sequences(&request).await };
        let asking = Vec::from_iter(parts.map(|part| lookup_part(&ask, part, options, size)));
        let mut answers = futures::stream::iter(asking).buffered(AT_ONCE);
        while let Some(of_part) = answers.try_next().await? {
            of_part.into_iter().for_each(&mut take);
        }
        Ok(())
    }
}

impl SequenceRun {
    fn add(&mut self, answer: SequencesAnswer) {
        let SequencesAnswer { status, coverage, results, contacts, deposits } = answer;
        self.is_answered |= !coverage.covered.is_empty();
        let blank = SpectrumResult::default();
        self.summary.add(&SearchAnswer {
            status,
            coverage,
            results: vec![blank; results.len()],
            contacts,
            deposits: DepositContexts::new(),
        });
        api::add_contexts(&mut self.deposits, deposits);
        let held = results.into_iter().filter(|result| !result.labs.is_empty());
        self.labs.extend(held.map(|result| (result.sequence, result.labs)));
    }
}
