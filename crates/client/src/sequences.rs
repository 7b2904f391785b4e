//! Looking up any number of sequences, in batches.

use std::collections::BTreeMap;

use api::{
    DepositContexts, LabCount, MAX_LOOKUP_SEQUENCES, SearchAnswer, SequencesAnswer,
    SequencesRequest, SpectrumResult,
};

use crate::{Error, Gateways, RunSummary};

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
    /// `options` has no sequences. A batch whose answer would be too large is halved.
    pub async fn lookup_all(
        &self,
        sequences: &[String],
        options: &SequencesRequest,
    ) -> Result<SequenceRun, Error> {
        let (mut run, mut rest, mut size) =
            (SequenceRun::default(), sequences, MAX_LOOKUP_SEQUENCES);
        while !rest.is_empty() {
            let (batch, later) = rest.split_at(size.min(rest.len()));
            let request = SequencesRequest { sequences: batch.to_vec(), ..options.clone() };
            match self.lookup_sequences(&request).await {
                Err(Error::Rejected(problem)) if problem.status == 413 && batch.len() > 1 => {
                    size = batch.len() / 2;
                }
                answer => {
                    run.add(answer?);
                    rest = later;
                }
            }
        }
        Ok(run)
    }
}

impl SequenceRun {
    fn add(&mut self, answer: SequencesAnswer) {
        let SequencesAnswer { status, coverage, results, contacts, deposits } = answer;
        self.is_answered |= !coverage.covered.is_empty();
        let blank = SpectrumResult { id: String::new(), hits: Vec::new() };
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
