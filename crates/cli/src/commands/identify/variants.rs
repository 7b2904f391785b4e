//! `--variants`: a second search, of the spectra that the first left without a confident match.

use std::path::PathBuf;
use std::sync::{Arc, mpsc};

use anyhow::bail;
use api::{Coverage, QuerySpectrum};
use client::identification::{Checkpoint, Identification};
use client::{Credentials, Gateways, RunPlan, VariantSearch};
use identify::Parents;
use indicatif::ProgressBar;

use super::{coverage_now, interruption, progress_bar};

const SPECTRA_READ_AHEAD: usize = 1000;

pub struct VariantPlan {
    pub parents: Arc<Parents>,
    pub plan: RunPlan,
}

impl VariantPlan {
    /// Also returns what the mesh holds by the end.
    pub fn search(
        &self,
        run: &Identification,
        credentials: Credentials,
        checkpoint: &mut Checkpoint,
    ) -> anyhow::Result<(VariantSearch, Coverage)> {
        let (gateways, settings) = (Gateways::new(credentials)?, &run.settings);
        let progress = progress_bar(&settings.files)?.with_message("searching for variants");
        let (sender, spectra) = mpsc::sync_channel(SPECTRA_READ_AHEAD);
        let found = std::thread::scope(|threads| {
            let reading = threads.spawn(|| read_again(&settings.files, run, sender, &progress));
            let (parents, options) = (self.parents.clone(), settings.options.clone());
            let searching = async {
                let found = gateways
                    .search_variants(spectra.into_iter(), parents, &self.plan, options)
                    .await?;
                let now = coverage_now(&gateways, &self.plan, checkpoint, &found.coverages).await?;
                anyhow::Ok((found, now))
            };
            let found = client::runtime()?.block_on(async {
                tokio::select! {
                    biased;
                    caught = interruption() => caught.map(|()| bail!("interrupted"))?,
                    found = searching => found,
                }
            })?;
            reading.join().expect("reading does not panic").map(|()| found)
        });
        progress.finish_and_clear();
        found
    }
}

/// Sends the spectra that have no confident match. The first reading has reported the faulty ones.
fn read_again(
    files: &[PathBuf],
    run: &Identification,
    spectra: mpsc::SyncSender<(usize, QuerySpectrum)>,
    progress: &ProgressBar,
) -> anyhow::Result<()> {
    let (confident, mut count) = (run.confident_places(), 0_u64);
    for (file, path) in files.iter().enumerate() {
        let source = progress.wrap_read(formats::open(path)?);
        for entry in formats::read_queries(source, &path.to_string_lossy())? {
            match entry {
                Ok(it) if !confident.contains(&(file, it.index)) => {
                    let id = &it.id[..it.id.floor_char_boundary(api::MAX_ID_BYTES)];
                    if spectra.send((file, QuerySpectrum::new(id, it.spectrum))).is_err() {
                        return Ok(());
                    }
                    count += 1;
                    progress.set_prefix(count.to_string());
                }
                Err(problem) if problem.fatal => bail!(problem),
                _ => {}
            }
        }
    }
    Ok(())
}
