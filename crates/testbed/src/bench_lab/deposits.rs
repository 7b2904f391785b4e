//! What deposits cost: to take in, and to the queries that run meanwhile.

use std::path::Path;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};
use formats::LibraryItem;
use generator::LabProfile;
use index::Searcher;
use library::Library;

use super::timing::Stand;
use super::workload::{Stream, Workload};
use super::{Arrivals, Growth, Options, Report, fill, process};

const DEPOSIT_SPECTRA: u32 = 50_000;
const DEPOSIT_EVERY: Duration = Duration::from_secs(10);
const TIMED_DEPOSITS: u32 = 3;

/// Spectra per CPU-second, from the bytes of an MGF file with raw peaks to durable and searchable.
pub(super) fn rate(options: &Options, scratch: &Path) -> Result<f64> {
    let library = Library::open(&scratch.join("deposits"))?;
    let source = options.world().lab(0, LabProfile::default());
    let spectra = options.spectra.min(DEPOSIT_SPECTRA.into()) as u32;
    let mut files = vec![Vec::new(); TIMED_DEPOSITS as usize];
    for (number, file) in (1..).zip(&mut files) {
        (0..spectra).try_for_each(|n| formats::mgf::write_entry(file, &source.entry(number, n)))?;
    }

    let (cpu_before, started) = (process::cpu_time(), Instant::now());
    for (number, file) in (1..).zip(&files) {
        let digest = *blake3::hash(file).as_bytes();
        let items = formats::read_library(&file[..], "generated.mgf")?;
        let entries = items.filter_map(|item| match item {
            Ok(LibraryItem::Entry(entry)) => Some(Ok(entry)),
            Ok(LibraryItem::Decoy { .. }) => None,
            Err(problem) => Some(Err(anyhow!("{problem}"))),
        });
        library.stage("generated.mgf", digest, entries)??;
        library.install(&digest, number)?;
    }
    // The wait for the disk counts too, and so does any work on other threads.
    let spent = started.elapsed().max(process::cpu_time() - cpu_before);
    let searchable = library.index().snapshot().spectra();
    ensure!(searchable == u64::from(spectra * TIMED_DEPOSITS), "deposited spectra went missing");
    Ok(searchable as f64 / spent.as_secs_f64())
}

/// Times queries while another thread deposits and merges, and again once the lab is one layer.
pub(super) fn arrivals(
    options: &Options,
    library: &Library,
    duration: Duration,
    report: &mut Report,
) -> Result<()> {
    let mut asked = 0;
    let mut ask_while = |is_due: &dyn Fn() -> bool| {
        let (mut searcher, mut elapsed, first) = (Searcher::default(), Duration::ZERO, asked);
        let mut most_segments = 0;
        while asked == first || is_due() {
            let workload = Workload::new(options, Stream::Arrivals, asked..asked + options.frame);
            let (probes, labs) = (workload.probes(), [library.index().snapshot()]);
            let stand = Stand { labs: &labs, search: &options.search, frame: options.frame };
            let pass = stand.time(&mut searcher, &probes);
            // A scan of every frame would leave no time to ask.
            if (asked / options.frame).is_multiple_of(100) {
                report.checked += pass.answers();
                report.wrong += stand.wrong_answers(&pass);
            }
            elapsed += pass.elapsed;
            asked += options.frame;
            most_segments = most_segments.max(labs[0].layer_sizes().len());
        }
        (elapsed.as_secs_f64() * 1e6 / (asked - first) as f64, most_segments)
    };

    let (us_per_query, most_segments) = thread::scope(|scope| {
        let curator = scope.spawn(|| keep_depositing(options, library, duration));
        let busy = ask_while(&|| !curator.is_finished());
        curator.join().expect("a deposit panicked").map(|()| busy)
    })?;
    library.index().merge_all()?;
    let started = Instant::now();
    let (us_per_query_when_quiet, _) = ask_while(&|| started.elapsed() < duration / 3);
    let ratio = us_per_query / us_per_query_when_quiet;
    report.arrivals =
        Some(Arrivals { us_per_query, us_per_query_when_quiet, ratio, most_segments });
    Ok(())
}

fn keep_depositing(options: &Options, library: &Library, duration: Duration) -> Result<()> {
    let (source, end) = (fill::source(options, 0), Instant::now() + duration);
    let mut number = fill::deposit_sizes(options).len() as u32;
    while Instant::now() < end {
        let next = end.min(Instant::now() + DEPOSIT_EVERY);
        number += 1;
        fill::deposit(library, &source, number, DEPOSIT_SPECTRA, &mut Growth::default())?;
        thread::sleep(next.saturating_duration_since(Instant::now()));
    }
    Ok(())
}
