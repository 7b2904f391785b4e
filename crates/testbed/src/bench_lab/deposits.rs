//! What deposits cost: to take in, and to the queries that run meanwhile.

use std::path::Path;
use std::sync::Mutex;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};
use formats::LibraryItem;
use generator::LabProfile;
use index::{IndexQuery, Scope, Searcher};
use library::Library;

use super::timing::Stand;
use super::{Arrivals, Growth, Options, Report, fill, process};

const DEPOSIT_SPECTRA: u32 = 50_000;
const DEPOSIT_EVERY: Duration = Duration::from_secs(10);
const WITHDRAW_EVERY: Duration = Duration::from_secs(30);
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
            Ok(_) => None,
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

/// Times queries while other threads deposit, withdraw and merge, and again once the lab is one layer.
///
/// The queries repeat, since thresholds are dear. Between two turns of one, the others read many
/// times what the caches hold.
pub(super) fn arrivals(
    options: &Options,
    library: &Library,
    probes: &[IndexQuery<'_>],
    duration: Duration,
    report: &mut Report,
) -> Result<()> {
    let withdrawn = Mutex::new(Vec::new());
    let mut ask_while = |is_due: &dyn Fn() -> bool| {
        let (mut searcher, mut elapsed) = (Searcher::default(), Duration::ZERO);
        let (mut asked, mut most_segments) = (0, 0);
        for (turn, frame) in probes.chunks(options.frame).cycle().enumerate() {
            let (without, labs) = (withdrawn.lock().unwrap().clone(), [library.index().snapshot()]);
            let scope = Scope { without: &without, ..Scope::EVERYTHING };
            let stand = Stand { labs: &labs, scope, search: &options.search, frame: options.frame };
            let mut pass = stand.time(&mut searcher, frame);
            elapsed += pass.elapsed;
            asked += frame.len();
            most_segments = most_segments.max(labs[0].layer_sizes().len());
            // A scan of every query would leave no time to ask.
            if turn.is_multiple_of(100) {
                pass.keep_first(250);
                report.checked += pass.answers();
                report.wrong += stand.wrong_answers(&pass);
            }
            if !is_due() {
                break;
            }
        }
        (elapsed.as_secs_f64() * 1e6 / asked as f64, most_segments)
    };

    let end = Instant::now() + duration;
    let (us_per_query, most_segments) = thread::scope(|scope| {
        let depositing = scope.spawn(|| keep_depositing(options, library, end));
        let withdrawing = scope.spawn(|| keep_withdrawing(library, &withdrawn, end));
        let busy = ask_while(&|| Instant::now() < end);
        withdrawing.join().expect("a withdrawal panicked")?;
        depositing.join().expect("a deposit panicked").map(|()| busy)
    })?;
    library.index().merge_all()?;
    let started = Instant::now();
    let (us_per_query_when_quiet, _) = ask_while(&|| started.elapsed() < duration / 3);
    let ratio = us_per_query / us_per_query_when_quiet;
    report.arrivals =
        Some(Arrivals { us_per_query, us_per_query_when_quiet, ratio, most_segments });
    Ok(())
}

fn keep_depositing(options: &Options, library: &Library, end: Instant) -> Result<()> {
    let source = fill::source(options, 0);
    let mut number = fill::deposit_sizes(options).len() as u32;
    while Instant::now() < end {
        let next = end.min(Instant::now() + DEPOSIT_EVERY);
        number += 1;
        fill::deposit(library, &source, number, DEPOSIT_SPECTRA, &mut Growth::default())?;
        thread::sleep(next.saturating_duration_since(Instant::now()));
    }
    Ok(())
}

/// Withdraws the oldest deposits, which lie in the largest layer and so cost the most to remove.
fn keep_withdrawing(library: &Library, withdrawn: &Mutex<Vec<u32>>, end: Instant) -> Result<()> {
    let mut number = 0;
    while Instant::now() < end {
        let next = end.min(Instant::now() + WITHDRAW_EVERY);
        number += 1;
        withdrawn.lock().unwrap().push(number);
        let digest = fill::digest(number);
        library.erase(&digest)?;
        while library.index().purge_step(&[digest].into())? {}
        thread::sleep(next.saturating_duration_since(Instant::now()));
    }
    Ok(())
}
