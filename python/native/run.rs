//! A whole run, which goes on in other threads while Python makes objects of its answers.

use std::path::PathBuf;
use std::sync::{Arc, Mutex};

use api::{MAX_BATCH_SPECTRA, MAX_IDENTIFY_SPECTRA, QuerySpectrum, SearchAnswer, SearchRequest};
use client::identification::Scan;
use client::{Batch, Misfits, RunPlan};
use formats::Acquisition;
use futures::{StreamExt, TryStreamExt};
use pyo3::prelude::*;
use spectra::Spectrum;
use tokio::sync::{mpsc, oneshot};
use tokio::task::{AbortHandle, JoinHandle};

use crate::errors::{faulty, raised, rejected};
use crate::gateways::Gateways;
use crate::study::{Gathered, NO_PANIC, Study};
use crate::variants::{Fields, Shifts};
use crate::waiting::{runtime, wait_for};
use crate::{from_json, reader, to_json};

/// Give it spectra with `push` or files with `read`, and then take each batch's answer from it.
#[pyclass]
pub struct Run {
    /// `None` once all spectra have been given.
    input: Option<Input>,
    gathered: Option<Arc<Mutex<Gathered>>>,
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
    /// Only for an identification. A spectrum's scan is sent before its batch.
    scans: Option<std::sync::mpsc::Sender<Scan>>,
    filling: Batch,
    /// The options, except for an identification, which has its own warnings.
    request: Option<SearchRequest>,
    /// Among the spectra that were pushed.
    misfits: Misfits,
}

#[pymethods]
impl Run {
    /// With a `study`, it is an identification.
    #[new]
    fn new(
        gateways: &Gateways,
        request: &str,
        parallel: usize,
        study: Option<PyRef<Study>>,
    ) -> PyResult<Run> {
        let mut request: SearchRequest = from_json(request)?;
        let gathered = study.map(|it| it.gathered.clone());
        let (options, filling) = match gathered {
            Some(_) => (identify::search_options(&mut request), Batch::with_decoys(0)),
            None => (request.options(), Batch::default()),
        };
        let (options, client) = (options.map_err(rejected)?, gateways.client()?);
        let (misfits, own) = (Misfits::new(&request), gathered.is_none().then(|| request.clone()));
        let plan = RunPlan { parallel, ..RunPlan::new(request) };
        let (batches, mut given) = mpsc::channel(client::BATCHES_READ_AHEAD);
        let ((answered, answers), (scans, sent_scans)) =
            (mpsc::unbounded_channel(), std::sync::mpsc::channel());
        let to_fill = gathered.clone();
        let searching = runtime()?.spawn(async move {
            let batches = futures::stream::poll_fn(move |context| given.poll_recv(context));
            let mut answers = match to_fill {
                Some(gathered) => (client.identify_run(batches, &plan, &options))
                    .map_ok(move |(batch, mut it)| {
                        gathered
                            .lock()
                            .expect(NO_PANIC)
                            .searched
                            .add(it.clone(), sent_scans.try_iter());
                        to_json((batch.file, take_results(&mut it.search), it))
                    })
                    .boxed(),
                None => (client.search_run(batches, &plan))
                    .map_ok(|mut it| {
                        to_json((it.batch.file, take_results(&mut it.answer), it.answer))
                    })
                    .boxed(),
            };
            while answers.next().await.is_some_and(|answer| answered.send(answer).is_ok()) {}
        });
        Ok(Run {
            input: Some(Input {
                batches,
                scans: gathered.is_some().then_some(scans),
                filling,
                request: own,
                misfits,
            }),
            gathered,
            reading: None,
            answers,
            searching: searching.abort_handle(),
            task: Some(searching),
            remarks: Remarks::default(),
        })
    }

    /// Takes a spectrum that the package has checked, at this place of a sample. False once the run has failed.
    /// `how` says whether it is known to be an ion trap's, and to be a profile.
    fn push(
        &mut self,
        py: Python,
        place: (usize, u32),
        file_name: Option<&str>,
        spectrum: Fields,
        how: (bool, bool),
    ) -> PyResult<bool> {
        let ((file, place), (precursor_mz, mz, intensity, charge, id)) = (place, spectrum);
        let Some(input) = &mut self.input else { return Ok(false) };
        if let Some(gathered) = &self.gathered {
            gathered.lock().expect(NO_PANIC).marks[file].add(precursor_mz, &mz, &intensity);
        }
        let peaks = Spectrum { precursor_mz, charge: None, mz, intensity };
        let (ion_trap, profile) = (how.0.then_some(true), how.1.then_some(true));
        let how = Acquisition { ion_trap, profile, ..Acquisition::default() };
        let scan = || Scan::of_stray((file, file_name), place, &id, &peaks, how);
        input.scans.iter().for_each(|it| _ = it.send(scan()));
        input.misfits.note(&how, &peaks);
        match input.add(file, QuerySpectrum { charge, ..QuerySpectrum::new(id, peaks) }) {
            Some(full) => Ok(wait_for(py, input.batches.send(full))?.is_ok()),
            None => Ok(true),
        }
    }

    fn read(&mut self, paths: Vec<PathBuf>, skips_invalid: bool) {
        let Some(input) = self.input.take() else { return };
        let ((ended, reading), searching) = (oneshot::channel(), self.searching.clone());
        self.reading = Some(reading);
        std::thread::spawn(move || {
            ended.send(input.read(&paths, skips_invalid).inspect_err(|_| searching.abort())).is_ok()
        });
    }

    /// Takes all the guesses that have been made.
    fn take(&mut self, mut shifts: PyRefMut<Shifts>) {
        let (Some(mut input), guesses) = (self.input.take(), std::mem::take(&mut shifts.guesses))
        else {
            return;
        };
        std::thread::spawn(move || {
            let mut sent = guesses
                .into_iter()
                .map(|it| input.add(0, it).map(|it| input.batches.blocking_send(it).is_ok()));
            if sent.all(|is_taken| is_taken != Some(false)) {
                input.end();
            }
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
        if let Some(Input { batches, filling, request, misfits, .. }) = self.input.take() {
            self.remarks.1.extend(request.iter().flat_map(|it| misfits.warnings("spectra", it)));
            if !filling.spectra.is_empty() {
                let _ = wait_for(py, batches.send(filling))?;
            }
        }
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
    /// Gives the batch that it fills, or that it ends by being of another file.
    fn add(&mut self, file: usize, spectrum: QuerySpectrum) -> Option<Batch> {
        let (empty, size) = match self.scans {
            Some(_) => (Batch::with_decoys(file), MAX_IDENTIFY_SPECTRA),
            None => (Batch { file, ..Batch::default() }, MAX_BATCH_SPECTRA),
        };
        let ended = (self.filling.file != file)
            .then(|| std::mem::replace(&mut self.filling, empty.clone()));
        self.filling.push(0, String::new(), spectrum);
        let full = (self.filling.spectra.len() == size)
            .then(|| std::mem::replace(&mut self.filling, empty));
        ended.filter(|it| !it.spectra.is_empty()).or(full)
    }

    fn read(mut self, paths: &[PathBuf], skips_invalid: bool) -> PyResult<Remarks> {
        let (mut skipped, mut warnings) = Remarks::default();
        for (file, path) in paths.iter().enumerate() {
            let (mut entries, mut misfits) = (reader::open(path)?, self.misfits.clone());
            while let Some(entry) = entries.next() {
                match entry {
                    Ok(entry) => {
                        misfits.note(&entry.acquisition, &entry.spectrum);
                        self.scans
                            .iter()
                            .for_each(|it| _ = it.send(Scan::of(file, entries.format(), &entry)));
                        let full = self.add(file, QuerySpectrum::new(entry.id, entry.spectrum));
                        if full.is_some_and(|it| self.batches.blocking_send(it).is_err()) {
                            return Ok((skipped, warnings));
                        }
                    }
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
            warnings.extend(entries.warnings().iter().map(ToString::to_string));
            warnings.extend(
                self.request.iter().flat_map(|it| misfits.warnings(&path.to_string_lossy(), it)),
            );
        }
        self.end();
        Ok((skipped, warnings))
    }

    fn end(self) {
        if !self.filling.spectra.is_empty() {
            let _ = self.batches.blocking_send(self.filling);
        }
    }
}
