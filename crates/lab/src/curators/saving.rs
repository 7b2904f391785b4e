//! From an upload to its receipt. The machine decides, and this reads the file when it is told to.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use api::DepositReceipt;
use library::SpectrumHashes;

use super::comparing::Comparer;
use super::context::CuratorApi;
use super::error::DepositError;
use super::known_files::{KnownFiles, Staged};
use super::parse::{DepositRequest, ParseReport};
use super::upload_progress::UploadFile;
use super::{doubts, given_context};
use crate::machine::{Finding, Receipt, UploadOutcome, UploadStep};
use crate::storage::Storage;

/// Says too whether this node had not known the deposit by its number.
pub async fn save(
    api: &Arc<CuratorApi>,
    request: DepositRequest,
    (watched, progress): (Option<UploadFile>, Option<Arc<AtomicU64>>),
) -> Result<(DepositReceipt, bool), DepositError> {
    let request = Arc::new(request);
    let comparer = Comparer::new(api.clone(), request.clone(), progress);
    let (known, report, failure) = Default::default();
    let mut reader = Reader { api: api.clone(), request, comparer, known, report, failure };
    let (mut steps, outcome) = api.driver.upload(reader.request.upload.clone());
    while let Some((step, finding)) = steps.recv().await {
        let found = reader.take(step).await.map_err(|error| reader.failure = Some(error));
        if let Ok(Finding::Staged(file) | Finding::Examined(_, Some(file))) = &found {
            watched.iter().for_each(|it| _ = it.send_replace(Some(file.digest)));
        }
        let _ = finding.send(found.unwrap_or(Finding::Failed));
    }
    match outcome.await? {
        UploadOutcome::Saved(saved) => {
            let copies = reader.comparer.warning_of_copies(saved.number).await;
            let mut receipt = reader.receipt(&saved);
            receipt.warnings.extend(copies);
            Ok((receipt, saved.is_new))
        }
        UploadOutcome::Asked(doubt) => {
            Err(doubts::ask(doubt, &reader.request.upload.answer, reader.known.as_ref()))
        }
        UploadOutcome::Refused(objection) => Err(objection.into()),
        UploadOutcome::Unread => Err(reader.failure.expect("a step has failed")),
    }
}

struct Reader {
    api: Arc<CuratorApi>,
    request: Arc<DepositRequest>,
    comparer: Comparer,
    /// The deposit that was last examined.
    known: Option<KnownFiles>,
    /// On the file that was last staged, unless a deposit has been examined since.
    report: Option<ParseReport>,
    failure: Option<DepositError>,
}

impl Reader {
    async fn take(&mut self, step: UploadStep) -> Result<Finding, DepositError> {
        let is_new = matches!(step, UploadStep::Stage { .. });
        let (digest, staging): (_, Box<Work<Staged>>) = match step {
            UploadStep::Compare(all) => {
                return self.comparer.compare(all).await.map(Finding::Compared);
            }
            UploadStep::Learn(digest) => {
                return self.comparer.learn(digest).await.map(|()| Finding::Learnt);
            }
            UploadStep::Examine(digest, record) => {
                let examine =
                    move |disk: &_, request: &_| KnownFiles::read(disk, request, digest, record);
                let known = self.read(digest, Box::new(examine)).await?;
                let finding = known.finding(self.api.driver.storage());
                (self.known, self.report) = (Some(known), None);
                return Ok(finding);
            }
            UploadStep::Stage { digest, replaces, waived } => {
                let stage = move |disk: &Storage, request: &_| {
                    let staged = Staged::anew(disk, request, digest, replaces)?;
                    let none = SpectrumHashes::default();
                    waived.iter().try_for_each(|it| disk.withdrawn_hashes.keep(it, &none))?;
                    Ok(staged)
                };
                (digest, Box::new(stage))
            }
            UploadStep::Restore(record) => {
                let known = self.known.take().expect("only what was examined is restored");
                (
                    record.digest,
                    Box::new(move |disk, request| known.restore(disk, request, &record)),
                )
            }
        };
        let Staged { manifest, report } = self.read(digest, staging).await?;
        self.report = Some(report);
        if is_new {
            self.comparer.note_staged(((digest, manifest.provenance.entries), manifest.spectra));
        }
        Ok(Finding::Staged(self.api.driver.storage().describe(digest, manifest)))
    }

    /// Parses the upload, for the sake of the deposit with this digest.
    async fn read<T: Send + 'static>(
        &self,
        digest: library::Digest,
        work: Box<Work<T>>,
    ) -> Result<T, DepositError> {
        let (driver, request) = (&self.api.driver, self.request.clone());
        let turn = self.api.parsers.take(&request.curator, request.is_large()).await;
        *request.parser.lock() = Some(turn);
        let outcome = driver.storage().blocking(move |disk| work(disk, &request)).await;
        self.request.parser.lock().take();
        driver.note_file(digest);
        outcome
    }

    fn receipt(self, saved: &Receipt) -> DepositReceipt {
        let (upload, spectra) = (&self.request.upload, saved.reading.spectra());
        tracing::info!(deposit = saved.number, spectra, is_new = saved.is_new, "saved a deposit");
        let was_known = self.known.is_some() || !saved.is_new;
        let report = self.report.or(self.known.map(KnownFiles::into_report)).unwrap_or_default();
        let ParseReport {
            unidentified,
            decoys,
            skipped,
            left_out,
            corrected_precursors,
            problems,
            mut warnings,
        } = report;
        if upload.answer.replace.is_some() && saved.reading.provenance.replaces.is_none() {
            let why = match was_known {
                true => "these files are this deposit already, and are still read alike",
                false => "no deposit was found that these files repeat",
            };
            warnings.push(format!(
                "nothing was replaced, since {why}. To take another deposit back, run `spectramesh withdraw`"
            ));
        }
        let is_replaced = |it: &library::Digest| {
            self.api.driver.query(|machine| machine.replacement_of(*it)) == Some(saved.number)
        };
        let labelled = saved.replaced.filter(|_| self.comparer.labelled.iter().any(is_replaced));
        warnings.extend(labelled.map(|old| {
            format!(
                "deposit {old} had identified spectra, and this one has none, so searches no longer \
                 find the run. To bring them back, deposit it with --identifications and with \
                 --replace={} --revive {old}",
                saved.number
            )
        }));
        let dropped = self.comparer.whole_runs.iter().any(is_replaced);
        warnings.extend((dropped && !self.request.keeps_unidentified).then(|| {
            "the deposit that it replaces had unidentified spectra, and this one has none. To keep \
             them, repeat the command with --keep-unidentified (unidentified=keep)"
                .to_owned()
        }));
        let (context, doubts) = given_context::report(saved.context.as_ref(), &upload.context);
        warnings.extend(doubts);
        DepositReceipt {
            lab: self.api.lab.clone(),
            deposit: saved.number,
            digest: library::hex(&saved.digest),
            spectra,
            unidentified,
            decoys,
            skipped,
            left_out,
            corrected_precursors,
            problems,
            warnings,
            replaced: saved.replaced,
            context,
        }
    }
}

type Work<T> = dyn FnOnce(&Storage, &DepositRequest) -> Result<T, DepositError> + Send;
