//! A whole run, which goes on in other threads while Python makes objects of its answers.

use std::path::{Path, PathBuf};

use api::{MAX_BATCH_SPECTRA, MAX_IDENTIFY_SPECTRA, QuerySpectrum, SearchAnswer, SearchRequest};
use client::run::Batches;
use client::{Batch, RunPlan};
use futures::{StreamExt, TryStreamExt};
use pyo3::prelude::*;
use tokio::sync::{mpsc, oneshot};
use tokio::task::{AbortHandle, JoinHandle};

use crate::errors::{faulty, raised, rejected};
use crate::gateways::Gateways;
use crate::waiting::{runtime, wait_for};
use crate::{from_json, reader, to_json};

/// Give it spectra with `push` or a file with `read`, and then take each batch's answer from it.
#[pyclass]
pub struct Run {
    /// `None` once all spectra have been given.
    input: Option<Input>,
    filling: Batch,
    reading: Option<oneshot::Receiver<PyResult<Remarks>>>,
    answers: mpsc::UnboundedReceiver<Result<Vec<u8>, client::Error>>,
    searching: AbortHandle,
    task: Option<JoinHandle<()>>,
    #[pyo3(get)]
    remarks: Remarks,
}

/// What was wrong with the entries that were left out, and the reader's warnings.
type Remarks = (Vec<String>, Vec<String>);

struct Input {
    batches: mpsc::Sender<Batch>,
    empty: Batch,
    size: usize,
}

#[pymethods]
impl Run {
    #[new]
    fn new(gateways: &Gateways, request: &str, parallel: usize, identifies: bool) -> PyResult<Run> {
        let mut request: SearchRequest = from_json(request)?;
        let (options, empty, size) = match identifies {
            true => (
                identify::search_options(&mut request),
                Batch::with_decoys(0),
                MAX_IDENTIFY_SPECTRA,
            ),
            false => (request.options(), Batch::default(), MAX_BATCH_SPECTRA),
        };
        let (options, client) = (options.map_err(rejected)?, gateways.client()?);
        let plan = RunPlan { parallel, ..RunPlan::new(request) };
        let (batches, mut given) = mpsc::channel(client::BATCHES_READ_AHEAD);
        let (answered, answers) = mpsc::unbounded_channel();
        let searching = runtime()?.spawn(async move {
            let batches = futures::stream::poll_fn(move |context| given.poll_recv(context));
            let mut answers = match identifies {
                true => (client.identify_run(batches, &plan, &options))
                    .map_ok(|(_, mut it)| to_json((take_results(&mut it.search), it)))
                    .boxed(),
                false => (client.search_run(batches, &plan))
                    .map_ok(|mut it| to_json((take_results(&mut it.answer), it.answer)))
                    .boxed(),
            };
            while answers.next().await.is_some_and(|answer| answered.send(answer).is_ok()) {}
        });
        Ok(Run {
            filling: empty.clone(),
            input: Some(Input { batches, empty, size }),
            reading: None,
            answers,
            searching: searching.abort_handle(),
            task: Some(searching),
            remarks: Remarks::default(),
        })
    }

    /// Takes a spectrum that the package has checked. False once the run has failed.
    fn push(
        &mut self,
        py: Python,
        precursor_mz: f64,
        mz: Vec<f64>,
        intensity: Vec<f64>,
        charge: Option<i64>,
        id: String,
    ) -> PyResult<bool> {
        self.filling.push(
            0,
            String::new(),
            QuerySpectrum { id, precursor_mz, charge, mz, intensity },
        );
        match &self.input {
            Some(input) if self.filling.spectra.len() < input.size => Ok(true),
            _ => self.send_filled(py),
        }
    }

    fn read(&mut self, path: PathBuf, skips_invalid: bool) {
        let Some(input) = self.input.take() else { return };
        let ((ended, reading), searching) = (oneshot::channel(), self.searching.clone());
        self.reading = Some(reading);
        std::thread::spawn(move || {
            ended.send(input.read(&path, skips_invalid).inspect_err(|_| searching.abort())).is_ok()
        });
    }

    /// Sends no further batch, so that no budget is spent on answers that nobody will read.
    fn cancel(&self) {
        self.searching.abort();
    }

    fn __iter__(this: PyRef<Self>) -> PyRef<Self> {
        this
    }

    fn __next__(&mut self, py: Python) -> PyResult<Option<Vec<u8>>> {
        if !self.filling.spectra.is_empty() {
            self.send_filled(py)?;
        }
        self.input = None;
        if let Some(answer) = wait_for(py, self.answers.recv())? {
            return answer.map(Some).map_err(raised);
        }
        if let Some(reading) = self.reading.take() {
            self.remarks = wait_for(py, reading)?.expect("reading does not panic")?;
        }
        // A run that broke off must not pass for a shorter one.
        if let Some(task) = self.task.take() {
            wait_for(py, task)?.expect("a run does not panic");
        }
        Ok(None)
    }
}

impl Run {
    fn send_filled(&mut self, py: Python) -> PyResult<bool> {
        let Some(input) = &self.input else { return Ok(false) };
        let batch = std::mem::replace(&mut self.filling, input.empty.clone());
        Ok(wait_for(py, input.batches.send(batch))?.is_ok())
    }
}

/// Each id, and its hits or sightings as lines of JSON, which Python reads only if they are asked for.
fn take_results(answer: &mut SearchAnswer) -> Vec<(String, String)> {
    fn line_of(row: impl serde::Serialize) -> String {
        serde_json::to_string(&row).expect("it is plain data")
    }
    let results = answer.results.drain(..).map(|it| {
        let lines = it.hits.iter().map(line_of).chain(it.sightings.iter().map(line_of));
        (it.id, Vec::from_iter(lines).join("\n"))
    });
    results.collect()
}

impl Input {
    fn read(&self, path: &Path, skips_invalid: bool) -> PyResult<Remarks> {
        let mut batches = Batches::new(reader::open(path)?, self.empty.clone(), self.size);
        let mut skipped = Vec::new();
        for batch in &mut batches {
            match batch.map(|batch| self.batches.blocking_send(batch).is_ok()) {
                Ok(true) => {}
                Ok(false) => break,
                Err(problem) => {
                    let fault = reader::describe_skippable(&problem)?;
                    if !skips_invalid {
                        return Err(faulty(format!(
                            "{fault}; skip_invalid=True leaves such spectra out"
                        )));
                    }
                    skipped.push(fault);
                }
            }
        }
        Ok((skipped, batches.warnings().iter().map(ToString::to_string).collect()))
    }
}
