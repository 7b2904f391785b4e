//! `spectramesh identify`: from a run to peptides and proteins, with q-values.

mod copies;
mod corrections;
mod reading;
mod resumed;
mod variants;

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, BufRead, Read};
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, bail, ensure};
use api::{Coverage, SearchRequest};
use client::identification::{Checkpoint, Identification, Settings};
use client::{Credentials, Gateways, RunPlan};
use futures::TryStreamExt;
use serde_json::json;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc;

use self::corrections::forget_corrected;
use self::reading::RunReader;
use self::variants::VariantPlan;
use super::search::{INCOMPLETE, fail_for_want_of_labs, progress_bar};
use crate::connection::Connection;
use crate::earlier_search::EarlierSearch;
use crate::lab_selection::LabSelection;
use crate::protein_input::open_fasta;
use crate::run_flags::RunFlags;
use crate::tolerances::Tolerances;

const DEFAULT_DEADLINE_MS: i64 = 5000;
const RESTLESS: &str = "deposits keep being withdrawn or corrected while the run is searched";
const UNREADABLE: &str = "cannot read the results";
/// The pauses before batches are searched again because something was taken away meanwhile. The
/// second is for a gateway that had not heard of it yet.
const PAUSES_BEFORE_REPEATING: [Duration; 2] = [Duration::ZERO, Duration::from_secs(10)];

#[derive(clap::Args)]
pub struct Arguments {
    /// MGF, mzML or mzXML, gzipped or not. The q-values are counted over all of them together.
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
    /// The folder for the tables and the report. An unfinished run there is resumed.
    #[arg(short, long, value_name = "DIR")]
    output: PathBuf,
    /// Proteins to find the peptides in, gzipped or not.
    #[arg(long, value_name = "FILE")]
    fasta: Option<PathBuf>,
    /// The other proteins that the sample can have, such as the host's. A peptide that they have too counts for no protein of --fasta.
    #[arg(long, value_name = "FILE", requires = "fasta")]
    background: Option<PathBuf>,
    /// Also look for peptides that differ from a library's by one substitution or modification.
    // It found about 180 of 248 planted variants, which a plain search cannot find. It is off because
    // it needs a FASTA file, takes up to three more spectra of the budget for each, and gives no error
    // rate. Turn it on for a strain that no lab may hold. See journal/variants.md.
    #[arg(long, requires = "fasta")]
    variants: bool,
    /// The false discovery rate up to which a confident match is identified [default: 0.01].
    #[arg(long, value_name = "RATE")]
    fdr: Option<f64>,
    /// Print the counts, the coverage and the warnings as one JSON object.
    #[arg(long)]
    json: bool,
    /// Leave faulty spectra out, and list them, instead of stopping.
    // As for `search --skip-invalid`, which says what it gains and why it is off.
    #[arg(long)]
    skip_invalid: bool,
    /// Search everything again, even if an unfinished run could be resumed.
    // It lets the whole run see the newest deposits; that gain was not measured. It is off because
    // searching again spends the budget at guarded labs. Turn it on if the unfinished run is old.
    // See journal/identification.md.
    #[arg(long)]
    restart: bool,
    #[command(flatten)]
    run: RunFlags,
    #[command(flatten)]
    options: Options,
    #[command(flatten)]
    connection: Connection,
    /// With --mesh: as which of its researchers [default: the first].
    #[arg(long, value_name = "NAME")]
    researcher: Option<String>,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Matching")]
struct Options {
    #[command(flatten)]
    tolerances: Tolerances,
    /// How long each batch waits for slow labs [default: 5000].
    #[arg(long, value_name = "MS")]
    deadline_ms: Option<i64>,
    #[command(flatten)]
    labs: LabSelection,
}

impl Arguments {
    fn settings(
        &self,
        earlier: Option<&EarlierSearch>,
        after: Option<&EarlierSearch>,
    ) -> anyhow::Result<Settings> {
        let fdr = self.fdr.or_else(|| earlier?.fdr()).unwrap_or(api::DEFAULT_FDR);
        ensure!(fdr > 0.0 && fdr < 1.0, "--fdr must lie between 0 and 1; 0.01 is 1%");
        let given = &self.options;
        let mut request = SearchRequest {
            deadline_ms: given.deadline_ms,
            ..given.tolerances.set_in(given.labs.request(after))
        };
        if let Some(earlier) = earlier {
            // A match is judged only against the usual ten peptides, whatever a search had.
            request = SearchRequest {
                k: None,
                distinct: None,
                min_score: None,
                ..earlier.repeat(request)
            };
        }
        request.deadline_ms.get_or_insert(DEFAULT_DEADLINE_MS);
        let options =
            identify::search_options(&mut request).map_err(|problem| anyhow!(problem.detail))?;
        let (files, fasta) = (self.files.clone(), self.fasta.clone());
        Ok(Settings { files, fasta, background: self.background.clone(), fdr, request, options })
    }

    fn proteins(&self, request: &SearchRequest) -> anyhow::Result<Option<GivenProteins>> {
        let Some(path) = &self.fasta else { return Ok(None) };
        let variants = self.variants.then(|| {
            let request = identify::shift_request(request).map_err(|it| anyhow!(it.detail))?;
            // A peptide of the background is no variant of another, so it competes as a parent.
            let mut proteins = open_fasta(path, "--fasta")?;
            if let Some(background) = &self.background {
                proteins = Box::new(
                    proteins.chain(&b"\n"[..]).chain(open_fasta(background, "--background")?),
                );
            }
            let parents = identify::Parents::read(proteins)
                .with_context(|| format!("cannot use {} for --variants", path.display()))?;
            anyhow::Ok(VariantPlan { parents: Arc::new(parents), plan: self.run.plan(request) })
        });
        Ok(Some(GivenProteins {
            variants: variants.transpose()?,
            fasta: open_fasta(path, "--fasta")?,
            background: self
                .background
                .as_ref()
                .map(|it| open_fasta(it, "--background"))
                .transpose()?,
        }))
    }
}

struct GivenProteins {
    fasta: Box<dyn BufRead>,
    background: Option<Box<dyn BufRead>>,
    variants: Option<VariantPlan>,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let earlier = arguments.options.labs.search_to_repeat()?;
    let after = arguments.options.labs.search_to_go_on_from()?;
    let mut settings = arguments.settings(earlier.as_ref(), after.as_ref())?;
    let folder = &arguments.output;
    // Whatever can fail at once comes before the search, which spends the labs' budgets.
    let read_twice =
        arguments.fasta.iter().chain(&arguments.background).filter(|_| arguments.variants);
    for path in settings.files.iter().chain(read_twice) {
        ensure!(
            !fs::metadata(path).is_ok_and(|it| !it.is_file() && !it.is_dir()),
            "{} is a pipe or a device, but identify opens it more than once; save it as a file first",
            path.display()
        );
    }
    copies::refuse_copies(&settings.files)?;
    arguments.options.labs.refuse_to_overwrite(&folder.join("summary.json"), false)?;
    let credentials = arguments.connection.to_gateways(arguments.researcher.as_deref())?;
    if let Some(after) = &after {
        after.drop_outdated_counts(&mut settings.request, &credentials)?;
    }
    let proteins = arguments.proteins(&settings.request)?;
    let has_variants = proteins.as_ref().is_some_and(|it| it.variants.is_some());
    client::identification::check_folder(folder, proteins.is_some(), has_variants)
        .with_context(|| format!("cannot write in {}", folder.display()))?;
    let search = what_is_searched(&settings, &credentials)?;
    let is_new = !folder.exists();
    fs::create_dir_all(folder).with_context(|| format!("cannot make {}", folder.display()))?;

    let outcome =
        identify_into_folder(&arguments, settings, credentials, &search, proteins, earlier, after);
    if outcome.is_err() {
        if folder.join(Checkpoint::FILE_NAME).exists() {
            eprintln!("The results so far are saved. Run the same command again to continue.");
        } else if is_new {
            let _ = fs::remove_dir(folder);
        }
    }
    outcome
}

/// A run is resumed only if all of this is unchanged. The FASTA file and --fdr may change.
fn what_is_searched(
    settings: &Settings,
    credentials: &Credentials,
) -> anyhow::Result<serde_json::Value> {
    let mut files = Vec::new();
    for path in &settings.files {
        let facts = formats::open(path)?.metadata()?;
        files.push(json!([
            fs::canonicalize(path)?.to_string_lossy(),
            facts.len(),
            facts.modified()?
        ]));
    }
    let options = SearchRequest { deadline_ms: None, context: None, ..settings.request.clone() };
    let version = env!("CARGO_PKG_VERSION");
    Ok(json!({
        "version": version,
        "readers": spectra::Revision::CURRENT,
        "files": files,
        "options": options,
        // Labs answer one researcher and decline another. The token also tells the mesh.
        "caller": blake3::derive_key("spectramesh identify caller", credentials.token.as_bytes()),
    }))
}

fn identify_into_folder(
    arguments: &Arguments,
    settings: Settings,
    credentials: Credentials,
    search: &serde_json::Value,
    proteins: Option<GivenProteins>,
    earlier: Option<EarlierSearch>,
    after: Option<EarlierSearch>,
) -> anyhow::Result<ExitCode> {
    let folder = &arguments.output;
    let cannot_write = || format!("cannot write in {}", folder.display());
    let falls_short =
        |coverage: &Coverage| arguments.run.require_complete && !coverage.has_all_wanted();
    if arguments.restart {
        Checkpoint::open(folder, search).and_then(Checkpoint::remove).with_context(cannot_write)?;
    }
    let mut checkpoint = Checkpoint::open(folder, search).with_context(cannot_write)?;
    checkpoint.ask_again(falls_short).context(UNREADABLE)?;
    if let done @ 1.. =
        checkpoint.done().iter().filter(|key| !checkpoint.is_asked_again(key)).count()
    {
        eprintln!(
            "Resuming: {done} batches were searched before. --restart would search them again."
        );
    }
    let (request, fdr) = (settings.request.clone(), settings.fdr);
    let mut pauses = PAUSES_BEFORE_REPEATING.into_iter();
    let mut pause = Duration::ZERO;
    let mut run = loop {
        let (RunReader { scans, skipped, .. }, unchecked_labs) =
            search_until_current(arguments, &settings, &credentials, &mut checkpoint, pause)?;
        ensure!(!scans.is_empty(), "there is no MS2 spectrum to search");
        let mut run =
            Identification::new(settings.clone(), scans, checkpoint.batches(), unchecked_labs)
                .with_context(|| {
                    format!("cannot use {}", folder.join(Checkpoint::FILE_NAME).display())
                })?;
        run.summary.skipped = skipped;
        let Some(plan) = proteins.as_ref().and_then(|it| it.variants.as_ref()) else { break run };
        let (variants, now) = plan.search(&run, credentials.clone(), &mut checkpoint)?;
        let searched = checkpoint.searched_labs(&variants.coverages).context(UNREADABLE)?;
        run.note_unchecked(now.silent_about(&searched));
        if !forget_corrected(&request, &credentials, &mut checkpoint)?
            && !variants.has_lost_a_hit(&now)
            && !checkpoint.has_lost_a_hit(now.clone()).context(UNREADABLE)?
        {
            run.variants = Some(variants);
            break run;
        }
        checkpoint.forget_outdated(now).context(UNREADABLE)?;
        pause = pauses.next().context(RESTLESS)?;
        eprintln!(
            "A deposit or a lab was taken away during the search for variants, so it is repeated."
        );
    };
    resumed::note_gaps(&request, &checkpoint, &mut run);
    corrections::note_doubts(&request, &checkpoint, &mut run);
    if let Some(after) = after {
        let of_variants = run.variants.as_ref().map(|it| &it.summary).filter(|it| it.spectra > 0);
        for summary in of_variants.into_iter().chain([&run.summary]) {
            after.check_counts(&request, &summary.coverage, &credentials)?;
        }
    }
    if let Some(GivenProteins { fasta, background, .. }) = proteins {
        if let Some(background) = background {
            run.mark_background(background)
                .context("cannot use the file given with --background")?;
        }
        run.infer_proteins(fasta).context("cannot read the file given with --fasta")?;
    }
    run.write(folder).with_context(cannot_write)?;
    if let Some(earlier) = earlier {
        earlier.warn_of_differences(&request, &run.summary.coverage, &credentials);
    }
    sum_up(arguments, &run, fdr);
    if !run.summary.has_any_lab {
        checkpoint.remove().with_context(cannot_write)?;
        return Ok(fail_for_want_of_labs());
    }
    let of_variants = run.variants.as_ref().map(|it| &it.summary).filter(|it| it.spectra > 0);
    if of_variants.is_some_and(|it| !it.has_any_lab) {
        return Ok(fail_for_want_of_labs());
    }
    let is_whole = of_variants.into_iter().chain([&run.summary]).all(|it| it.has_all_wanted());
    if arguments.run.require_complete && !is_whole {
        eprintln!(
            "error: some labs are still missing. The same command asks again for just the batches \
             that lack one, and --exclude-labs searches without a lab."
        );
        return Ok(ExitCode::from(INCOMPLETE));
    }
    // A budget that has ended in the second search would end there again, after the first.
    let mut missed = of_variants.into_iter().flat_map(|it| it.coverage.missing.keys());
    if missed.any(|lab| !run.summary.coverage.missing.contains_key(lab)) {
        eprintln!("The first search is saved. The same command searches only the variants again.");
    } else {
        checkpoint.remove().with_context(cannot_write)?;
    }
    Ok(ExitCode::SUCCESS)
}

/// Searches until the checkpoint has every batch, and none that rests on a retired deposit or on a
/// lab that has gone. Either may have happened before the run was resumed, or during it.
///
/// Also returns the labs for which that could not be checked.
fn search_until_current(
    arguments: &Arguments,
    settings: &Settings,
    credentials: &Credentials,
    checkpoint: &mut Checkpoint,
    mut pause: Duration,
) -> anyhow::Result<(RunReader, BTreeMap<String, String>)> {
    let mut pauses = PAUSES_BEFORE_REPEATING.into_iter();
    forget_corrected(&settings.request, credentials, checkpoint)?;
    loop {
        let (reader, now) =
            search_files(arguments, settings, credentials.clone(), checkpoint, pause)?;
        let unchecked_labs = now.silent_about(&checkpoint.searched_labs(&[]).context(UNREADABLE)?);
        let outdated = checkpoint.forget_outdated(now).context(UNREADABLE)?;
        if !forget_corrected(&settings.request, credentials, checkpoint)? && outdated == 0 {
            return Ok((reader, unchecked_labs));
        }
        pause = pauses.next().context(RESTLESS)?;
        if outdated > 0 {
            eprintln!(
                "{outdated} batches are searched again, because a deposit or a lab that they \
                 covered has been taken away."
            );
        }
    }
}

/// After `pause`, searches the batches that the checkpoint lacks, and adds them to it. Also returns
/// what the mesh holds by then.
fn search_files(
    arguments: &Arguments,
    settings: &Settings,
    mut credentials: Credentials,
    checkpoint: &mut Checkpoint,
    pause: Duration,
) -> anyhow::Result<(RunReader, Coverage)> {
    let plan = arguments.run.plan(settings.request.clone());
    let mut reader = RunReader::new(checkpoint, arguments.skip_invalid);
    let progress = progress_bar(&arguments.files)?;
    let notices = progress.clone();
    credentials.on_retry = Arc::new(move |reason| notices.set_message(reason.to_owned()));
    let gateways = Gateways::new(credentials)?;

    let now = std::thread::scope(|threads| {
        let (sender, mut batches) = mpsc::channel(client::BATCHES_READ_AHEAD);
        let reading = threads.spawn(|| reader.read(&arguments.files, sender, &progress));
        let searching = async {
            tokio::time::sleep(pause).await;
            let batches = futures::stream::poll_fn(move |context| batches.poll_recv(context));
            let mut answers =
                std::pin::pin!(gateways.identify_run(batches, &plan, &settings.options));
            let mut spectra = 0;
            while let Some((batch, assessed)) = answers.try_next().await? {
                checkpoint
                    .add((batch.file, batch.places[0]), assessed, batch.sources)
                    .context("cannot keep the results")?;
                spectra += batch.spectra.len();
                progress.set_position(batch.bytes_read);
                progress.set_prefix(spectra.to_string());
            }
            coverage_now(&gateways, &plan, checkpoint, &[]).await
        };
        let now = unless_interrupted(searching)?;
        reading.join().expect("reading does not panic").map(|()| now)
    })?;
    progress.finish_and_clear();
    Ok((reader, now))
}

/// What the mesh holds, with all that it takes to tell whether a batch of the checkpoint, or one
/// with any of the `other` coverages, is outdated.
async fn coverage_now(
    gateways: &Gateways,
    plan: &RunPlan,
    checkpoint: &mut Checkpoint,
    other: &[Coverage],
) -> anyhow::Result<Coverage> {
    let searched = checkpoint.searched_labs(other).context(UNREADABLE)?;
    let mut now = gateways.await_coverage_of(&searched, plan).await?;
    let still_holds = async |then: &Coverage| {
        let labs = gateways.renumbered(&then.covered, then.era.as_deref(), now.era.as_deref());
        anyhow::Ok(labs.await?.is_empty())
    };
    checkpoint.carry_over(&now, still_holds).await?;
    checkpoint.note_growth(&now).context(UNREADABLE)?;
    let in_doubt = checkpoint.labs_in_doubt(other, &now).context(UNREADABLE)?;
    gateways.list_retired(&mut now, |lab| in_doubt.contains(lab)).await?;
    // A lab that is missing now lists no retirements, but a batch may have seen them.
    other.iter().for_each(|batch| now.merge_retired(batch));
    Ok(now)
}

fn unless_interrupted<T>(work: impl Future<Output = anyhow::Result<T>>) -> anyhow::Result<T> {
    client::runtime()?.block_on(async {
        tokio::select! {
            biased;
            caught = interruption() => caught.map(|()| bail!("interrupted"))?,
            done = work => done,
        }
    })
}

/// The handlers stay once the search is over, so no signal cuts the writing of the files short.
async fn interruption() -> io::Result<()> {
    let (mut interrupt, mut terminate) =
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    tokio::select! {
        _ = interrupt.recv() => Ok(()),
        _ = terminate.recv() => Ok(()),
    }
}

fn sum_up(arguments: &Arguments, run: &Identification, fdr: f64) {
    eprint!("{}", run.summary);
    for warning in &run.warnings {
        eprintln!("warning: {warning}");
    }
    if run.files.len() > 1 {
        run.files.iter().for_each(|file| eprintln!("{file}"));
    }
    let counts = run.counts();
    eprintln!(
        "Of {} spectra, {} have hits and {} are confident. At a false discovery rate of {}, {} spectra \
         and {} peptides are identified.",
        run.summary.spectra,
        run.summary.spectra_with_hits,
        counts.confident_spectra,
        fdr,
        counts.identified_spectra,
        counts.identified_peptides,
    );
    match counts.protein_groups {
        Some(1) => eprintln!("There is 1 protein group."),
        Some(groups) => eprintln!("There are {groups} protein groups."),
        None => {}
    }
    if let Some(words) = run.specificity_in_words() {
        eprintln!("{words}");
    }
    if let Some(variants) = &run.variants {
        let (searched, confident) = (variants.summary.spectra, variants.confident());
        eprintln!(
            "Spectra searched for variants: {searched}. Confident candidates in variants.tsv: {confident}."
        );
        if searched > 0 {
            eprint!("{}", variants.summary);
        }
    }
    eprintln!("The report is {}.", arguments.output.join("report.html").display());
    if arguments.json {
        println!("{}", run.to_json());
    }
}
