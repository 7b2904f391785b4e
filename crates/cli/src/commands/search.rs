//! `spectramesh search`: search whole runs, and report the hits and the coverage. `seen` is the same
//! command with other [`Matching`] options.

use std::io::{ErrorKind, stdout};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, bail, ensure};
use api::{Distinct, MAX_BATCH_SPECTRA, SearchRequest};
use client::report::{Format, Report};
use client::run::Batches;
use client::{Batch, Gateways, Misfits, RunSummary};
use files::{Access, Draft};
use futures::TryStreamExt;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use tokio::sync::mpsc;

use crate::connection::Connection;
use crate::earlier_search::EarlierSearch;
use crate::lab_selection::LabSelection;
use crate::run_flags::RunFlags;
use crate::same_file::is_same_file;
use crate::tolerances::Tolerances;

/// The exit status when --require-complete was not met, or no lab was covered. The results are
/// written all the same.
pub(super) const INCOMPLETE: u8 = 3;

/// An empty result would otherwise pass for "nothing was found".
pub(super) fn fail_for_want_of_labs() -> ExitCode {
    eprintln!(
        "error: no lab answered, so nothing was searched. The coverage says why each lab is missing."
    );
    ExitCode::from(INCOMPLETE)
}

/// The flags that say what is asked about each spectrum.
pub trait Matching: clap::Args + Sync {
    fn labs(&self) -> &LabSelection;
    /// A request without spectra, from the `earlier` search to repeat and the one to go on `after`.
    fn request(
        &self,
        earlier: Option<&EarlierSearch>,
        after: Option<&EarlierSearch>,
    ) -> SearchRequest;
}

#[derive(clap::Args)]
pub struct Arguments<Flags: Matching = Options> {
    /// MGF, mzML or mzXML, gzipped or not.
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
    /// Write to a .tsv, .parquet, .json or .txt file instead of showing a table. A search can also write .mztab.
    #[arg(short, long, value_name = "OUT")]
    output: Option<PathBuf>,
    /// Print one JSON object: the results, or with -o their summary.
    #[arg(long)]
    json: bool,
    /// Leave faulty spectra out, and list them, instead of stopping.
    // It gets a file with a few faulty spectra through; that gain was not measured. It is off so
    // that nothing is left out unnoticed. Turn it on once you have read the faults. See
    // journal/file-formats.md.
    #[arg(long)]
    skip_invalid: bool,
    #[command(flatten)]
    run: RunFlags,
    /// The most spectra in one batch.
    #[arg(long, value_name = "N", default_value_t = MAX_BATCH_SPECTRA as u16, value_parser = clap::value_parser!(u16).range(1..=MAX_BATCH_SPECTRA as i64))]
    batch_size: u16,
    #[command(flatten)]
    options: Flags,
    #[command(flatten)]
    connection: Connection,
    /// With --mesh: the name of the researcher who searches [default: the first].
    #[arg(long, value_name = "NAME")]
    researcher: Option<String>,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Matching")]
pub struct Options {
    /// How many hits for each spectrum [default: 10].
    #[arg(short, long)]
    k: Option<i64>,
    /// Keep only each peptide's best hit, or every spectrum's [default: peptide].
    #[arg(long, value_parser = ["peptide", "spectrum"])]
    distinct: Option<String>,
    #[command(flatten)]
    tolerances: Tolerances,
    /// Leave out hits that score less, from 0 to 1 [default: 0].
    #[arg(long, value_name = "SCORE")]
    min_score: Option<f64>,
    /// How long each batch waits for slow labs [default: 1000].
    #[arg(long, value_name = "MS")]
    deadline_ms: Option<i64>,
    #[command(flatten)]
    labs: LabSelection,
}

impl Matching for Options {
    fn labs(&self) -> &LabSelection {
        &self.labs
    }

    fn request(
        &self,
        earlier: Option<&EarlierSearch>,
        after: Option<&EarlierSearch>,
    ) -> SearchRequest {
        let request = SearchRequest {
            k: self.k,
            distinct: self.distinct.as_deref().map(|distinct| match distinct {
                "spectrum" => Distinct::Spectrum,
                _ => Distinct::Peptide,
            }),
            min_score: self.min_score,
            deadline_ms: self.deadline_ms,
            ..self.tolerances.set_in(self.labs.request(after))
        };
        match earlier {
            Some(earlier) => earlier.repeat(request),
            None => request,
        }
    }
}

pub fn run(arguments: Arguments<impl Matching>) -> anyhow::Result<ExitCode> {
    let started = Instant::now();
    if let Some(output) = &arguments.output {
        let is_an_input = arguments.files.iter().any(|input| is_same_file(input, output));
        ensure!(
            !is_an_input,
            "{} is one of the files to search; give -o another name",
            output.display()
        );
        arguments.options.labs().refuse_to_overwrite(output, !arguments.run.require_complete)?;
    }
    let format = match &arguments.output {
        Some(path) => Format::of_path(path).with_context(|| {
            format!("the name {}, given with -o, must end in {}", path.display(), Format::ENDINGS)
        })?,
        None if arguments.json => Format::Json,
        None => Format::Table,
    };
    // Made first, so that a folder that cannot be written to does not waste a search.
    let draft = arguments.output.as_deref().map(draft_of).transpose()?;
    let report = search(&arguments, format)?;
    let (summary, described) = (report.run.summary.clone(), report.run.to_json());
    let found = if report.run.options.is_for_sightings() { "were seen" } else { "have hits" };

    match draft.zip(arguments.output.as_ref()) {
        Some((mut draft, path)) => {
            let written = report.write(&mut draft).and_then(|()| draft.commit());
            written.with_context(|| format!("cannot write {}", path.display()))?;
            if arguments.json {
                println!("{described}");
            }
        }
        None => match report.write(stdout().lock()) {
            Err(error) if error.kind() == ErrorKind::BrokenPipe => {}
            written => written?,
        },
    }
    sum_up(&arguments, &summary, found, started.elapsed());
    if !summary.has_any_lab {
        return Ok(fail_for_want_of_labs());
    }
    let falls_short = arguments.run.require_complete && !summary.coverage.has_all_wanted();
    Ok(if falls_short { ExitCode::from(INCOMPLETE) } else { ExitCode::SUCCESS })
}

pub(super) fn draft_of(path: &Path) -> anyhow::Result<Draft> {
    Draft::open(path, Access::AsBefore).with_context(|| format!("cannot write {}", path.display()))
}

fn search(arguments: &Arguments<impl Matching>, format: Format) -> anyhow::Result<Report> {
    let earlier = arguments.options.labs().search_to_repeat()?;
    let after = arguments.options.labs().search_to_go_on_from()?;
    let mut plan = arguments.run.plan(arguments.options.request(earlier.as_ref(), after.as_ref()));
    plan.options.options().map_err(|problem| anyhow::anyhow!(problem.detail))?;
    ensure!(
        !(plan.options.is_for_sightings() && format == Format::MzTab),
        "mzTab cannot hold sightings; give -o a name that ends in .tsv, .parquet, .json or .txt"
    );
    let mut credentials = arguments.connection.to_gateways(arguments.researcher.as_deref())?;
    if let Some(after) = &after {
        after.drop_outdated_counts(&mut plan.options, &credentials)?;
    }
    let progress = progress_bar(&arguments.files)?;
    let notices = progress.clone();
    credentials.on_retry = Arc::new(move |reason| notices.set_message(reason.to_owned()));
    let gateways = Gateways::new(credentials.clone())?;
    let mut report = Report::new(format, arguments.files.clone(), plan.options.clone())?;

    let runtime = client::runtime()?;
    std::thread::scope(|threads| {
        let (sender, mut batches) = mpsc::channel(client::BATCHES_READ_AHEAD);
        let reader = threads.spawn(|| read_batches(arguments, &plan.options, sender, &progress));
        let uneven = runtime.block_on(async {
            let watch = &mut client::FilterWatch::default();
            gateways.corrected_labs(&plan.options, watch).await?;
            let batches = futures::stream::poll_fn(move |context| batches.poll_recv(context));
            let mut answers = std::pin::pin!(gateways.search_run(batches, &plan));
            while let Some(answered) = answers.try_next().await? {
                report.add(&answered).context("cannot keep the results in a temporary file")?;
                let summary = &report.run.summary;
                progress.set_position(answered.batch.bytes_read);
                progress.set_prefix(summary.spectra.to_string());
                progress.set_message(format!("{} labs missed", summary.coverage.missing.len()));
            }
            let covered = &report.run.summary.coverage.covered;
            anyhow::Ok(gateways.uneven_labs(&plan.options, watch, covered).await?)
        })?;
        if let Some(warning) = uneven.warning() {
            report.run.summary.uneven_coverage = true;
            progress.suspend(|| eprintln!("warning: {warning}"));
        }
        report.run.summary.skipped = reader.join().expect("reading does not panic")?;
        anyhow::Ok(())
    })?;
    progress.finish_and_clear();
    ensure!(report.run.summary.spectra > 0, "there is no MS2 spectrum to search");
    if let Some(after) = after {
        after.check_counts(&plan.options, &report.run.summary.coverage, &credentials)?;
    }
    if let Some(earlier) = earlier {
        earlier.warn_of_differences(&plan.options, &report.run.summary.coverage, &credentials);
    }
    Ok(report)
}

/// Measured in bytes, since the number of spectra is known only at the end.
pub(super) fn progress_bar(files: &[PathBuf]) -> anyhow::Result<ProgressBar> {
    let mut bytes = 0;
    for file in files {
        bytes += file.metadata().with_context(|| format!("cannot read {}", file.display()))?.len();
    }
    let style = ProgressStyle::with_template(
        "{bar:30} {percent:>3}%  {prefix} spectra, {eta} left  {wide_msg}",
    )?;
    let bar = ProgressBar::new(bytes)
        .with_style(style)
        .with_prefix("0")
        .with_finish(ProgressFinish::AndClear);
    bar.enable_steady_tick(Duration::from_millis(200));
    Ok(bar)
}

/// Returns how many faulty entries were skipped. Stops early once nobody takes the batches.
fn read_batches(
    arguments: &Arguments<impl Matching>,
    options: &SearchRequest,
    batches: mpsc::Sender<Batch>,
    progress: &ProgressBar,
) -> anyhow::Result<usize> {
    let bytes_read = ProgressBar::hidden();
    let mut skipped = 0;
    for (file, path) in arguments.files.iter().enumerate() {
        let source = formats::open(path)?;
        let entries = formats::read_queries(bytes_read.wrap_read(source), &path.to_string_lossy())?;
        let empty = Batch { file, ..Batch::default() };
        let mut read = Batches::new(entries, empty, arguments.batch_size.into());
        read.misfits = Misfits::new(options);
        for batch in &mut read {
            match batch {
                Ok(batch) => {
                    let batch = Batch { bytes_read: bytes_read.position(), ..batch };
                    if batches.blocking_send(batch).is_err() {
                        return Ok(skipped);
                    }
                }
                Err(problem) if problem.fatal => bail!(problem),
                Err(problem) => {
                    ensure!(
                        arguments.skip_invalid,
                        "{problem}\nPass --skip-invalid to leave it out and continue."
                    );
                    progress.suspend(|| eprintln!("left out: {problem}"));
                    skipped += 1;
                }
            }
        }
        let misfits = read.misfits.warnings(&path.to_string_lossy(), options);
        for warning in read.warnings().iter().map(ToString::to_string).chain(misfits) {
            progress.suspend(|| eprintln!("warning: {warning}"));
        }
    }
    Ok(skipped)
}

fn sum_up(arguments: &Arguments<impl Matching>, summary: &RunSummary, found: &str, took: Duration) {
    let RunSummary { spectra, spectra_with_hits, .. } = summary;
    let just_shown = arguments.output.is_none()
        && !arguments.json
        && std::io::IsTerminal::is_terminal(&stdout());
    if !just_shown {
        eprint!("{summary}");
    }
    eprintln!(
        "Searched {spectra} spectra in {:.1} s; {spectra_with_hits} {found}.",
        took.as_secs_f64()
    );
    if summary.coverage.has_all_wanted() {
        return;
    }
    match (summary.coverage.is_final(), arguments.run.require_complete) {
        (true, false) => {}
        (true, true) => eprintln!(
            "error: a lab has declined or is suspended or outdated, so waiting would not help; pass \
             --exclude-labs to search without it"
        ),
        (false, false) => eprintln!("Pass --require-complete to wait for the missing labs."),
        (false, true) => eprintln!(
            "error: still partial after asking again; raise --time-limit, or leave the missing \
             labs out with --exclude-labs"
        ),
    }
}
