//! `spectramesh identify`: from a run to peptides and proteins, with q-values.

mod corrections;
mod dry_run;
mod flags;
mod merge;
mod outcome;
mod reading;
mod resumed;
mod variants;

use std::collections::BTreeMap;
use std::fs;
use std::io;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, bail, ensure};
use api::{Coverage, SearchRequest};
use client::identification::{
    Checkpoint, Contents, Identification, Marks, Settings, refuse_copies,
};
use client::{Credentials, Gateways, RunPlan};
use futures::TryStreamExt;
use serde_json::json;
use tokio::signal::unix::{SignalKind, signal};
use tokio::sync::mpsc;

use self::corrections::forget_corrected;
pub use self::flags::Arguments;
use self::flags::GivenProteins;
use self::outcome::sum_up;
use self::reading::RunReader;
use super::search::{INCOMPLETE, fail_for_want_of_labs, progress_bar};
use crate::earlier_search::EarlierSearch;

const RESTLESS: &str = "deposits keep being withdrawn or corrected while the run is searched";
const UNREADABLE: &str = "cannot read the results";
/// The pauses before batches are searched again because something was taken away meanwhile. The
/// second is for a gateway that had not heard of it yet.
const PAUSES_BEFORE_REPEATING: [Duration; 2] = [Duration::ZERO, Duration::from_secs(10)];

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    if arguments.merge {
        return merge::run(&arguments);
    }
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
    let marks =
        settings.files.iter().map(|it| Marks::of_file(it)).collect::<Result<Vec<_>, _>>()?;
    refuse_copies(&settings.files, &marks)?;
    arguments.options.labs.refuse_to_overwrite(&folder.join("summary.json"), false)?;
    let credentials = arguments.connection.to_gateways(arguments.researcher.as_deref())?;
    if let Some(after) = &after {
        after.drop_outdated_counts(&mut settings.request, &credentials)?;
    }
    let proteins = arguments.proteins(&settings.request)?;
    if arguments.dry_run {
        return dry_run::run(&arguments, &settings, credentials);
    }
    let has_variants = proteins.as_ref().is_some_and(|it| it.variants.is_some());
    Contents { has_proteins: proteins.is_some(), has_variants, has_parquet: arguments.parquet }
        .check_folder(folder)
        .with_context(|| format!("cannot write in {}", folder.display()))?;
    let search = what_is_searched(&settings, &credentials)?;
    let is_new = !folder.exists();
    fs::create_dir_all(folder).with_context(|| format!("cannot make {}", folder.display()))?;

    let outcome = identify_into_folder(
        &arguments,
        settings,
        credentials,
        &search,
        (proteins, marks),
        earlier,
        after,
    );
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
    (proteins, marks): (Option<GivenProteins>, Vec<Marks>),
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
    let done = checkpoint.sizes().into_iter().filter(|(key, _)| !checkpoint.is_asked_again(key));
    let (done, gateways) =
        (done.map(|it| u64::from(it.1)).sum(), Gateways::new(credentials.clone())?);
    if let Some(warning) =
        unless_interrupted(async { Ok(gateways.warn_of_budget(&settings, done).await) })?
    {
        eprintln!(
            "warning: {warning} With --require-complete, the same command finishes the run once the budget allows."
        );
    }
    let request = settings.request.clone();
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
    run.marks = marks;
    resumed::note_gaps(&request, &checkpoint, &mut run);
    corrections::note_doubts(&request, &checkpoint, &mut run);
    if let Some(after) = after {
        let of_variants = run.variants.as_ref().map(|it| &it.summary).filter(|it| it.spectra > 0);
        for summary in of_variants.into_iter().chain([&run.summary]) {
            after.check_counts(&request, &summary.coverage, &credentials)?;
        }
    }
    let mut are_all_looked_up = true;
    if let Some(GivenProteins { files, .. }) = proteins {
        run.infer_proteins(files)?;
        let gateways = Gateways::new(credentials.clone())?;
        are_all_looked_up = unless_interrupted(async {
            Ok(gateways.find_holdings(&mut run, checkpoint.filter()).await?)
        })
        .context("cannot look up the proteins")?;
        run.judge_samples()?;
    }
    run.write(folder, arguments.parquet).with_context(cannot_write)?;
    if let Some(earlier) = earlier {
        earlier.warn_of_differences(&request, &run.summary.coverage, &credentials);
    }
    sum_up(arguments, &run);
    if !run.summary.has_any_lab {
        checkpoint.remove().with_context(cannot_write)?;
        return Ok(fail_for_want_of_labs());
    }
    let of_variants = run.variants.as_ref().map(|it| &it.summary).filter(|it| it.spectra > 0);
    if of_variants.is_some_and(|it| !it.has_any_lab) {
        return Ok(fail_for_want_of_labs());
    }
    let is_whole = of_variants.into_iter().chain([&run.summary]).all(|it| it.has_all_wanted());
    if arguments.run.require_complete && !(is_whole && are_all_looked_up) {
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
