//! One JSON object on one line, shaped like the answer of `POST /v1/search` or `/v1/sightings`.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};
use std::sync::Arc;

use api::{ContextFields, DepositContexts, Hit, Sighting};
use serde::Serialize;
use serde_json::json;

use super::{Layout, Run, Spool};
use crate::AnsweredBatch;

pub struct Json {
    batches: Spool,
    /// As the first batch with a hit of each gave it.
    deposits: BTreeMap<String, BTreeMap<u32, Arc<ContextFields>>>,
    distinct_contexts: BTreeSet<Arc<ContextFields>>,
}

impl Json {
    pub(super) fn new(batches: Spool) -> Json {
        Json { batches, deposits: BTreeMap::new(), distinct_contexts: BTreeSet::new() }
    }

    fn note_contexts(&mut self, deposits: &DepositContexts) {
        for (lab, contexts) in deposits {
            let known = self.deposits.entry(lab.clone()).or_default();
            for (deposit, context) in contexts {
                let Ok(deposit) = deposit.parse() else { continue };
                known.entry(deposit).or_insert_with(|| {
                    let shared = self.distinct_contexts.get(context).cloned();
                    let shared = shared.unwrap_or_else(|| Arc::new(context.clone()));
                    self.distinct_contexts.insert(shared.clone());
                    shared
                });
            }
        }
    }
}

#[derive(Serialize)]
struct Result<'a> {
    id: &'a str,
    precursor_mz: f64,
    charge: Option<i64>,
    /// A place in `batches`, which has this spectrum's file and exact coverage.
    batch: usize,
    #[serde(flatten)]
    found: Found<'a>,
}

#[derive(Serialize)]
#[serde(rename_all = "lowercase")]
enum Found<'a> {
    Hits(&'a [Hit]),
    Sightings(&'a [Sighting]),
}

impl Layout for Json {
    fn head(&self, run: &Run, out: &mut dyn Write) -> io::Result<()> {
        let summary = serde_json::to_string(&run.summary)?;
        let unclosed = &summary[..summary.len() - 1];
        write!(out, r#"{unclosed},"options":{},"results":["#, json!(run.given_options()))
    }

    fn batch(&mut self, run: &Run, batch: &AnsweredBatch, out: &mut dyn Write) -> io::Result<()> {
        for (count, (_, query, result)) in (run.summary.spectra..).zip(batch.results()) {
            let (precursor_mz, charge) = (query.precursor_mz, query.charge);
            let found = match run.options.is_for_sightings() {
                true => Found::Sightings(&result.sightings),
                false => Found::Hits(&result.hits),
            };
            write!(out, "{}", comma_after(count))?;
            let result = Result { id: &result.id, precursor_mz, charge, batch: run.batches, found };
            serde_json::to_writer(&mut *out, &result)?;
        }
        self.note_contexts(&batch.answer.deposits);
        let file = run.file_name(batch.batch.file);
        let described =
            json!({"file": file, "status": batch.answer.status, "coverage": batch.answer.coverage});
        write!(self.batches.0, "{}{described}", comma_after(run.batches))
    }

    fn tail(&mut self, _: &Run, out: &mut dyn Write) -> io::Result<()> {
        write!(out, r#"],"batches":["#)?;
        self.batches.copy_to(out)?;
        write!(out, r#"],"deposits":"#)?;
        serde_json::to_writer(&mut *out, &self.deposits)?;
        writeln!(out, "}}")
    }
}

fn comma_after(elements: usize) -> &'static str {
    if elements == 0 { "" } else { "," }
}
