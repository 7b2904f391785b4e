//! Measures sightings among a lab's unidentified spectra, with cold files and with warm ones.
//!
//! `cargo run --release --example disk_index -- FOLDER SPECTRA [SHARE]` fills FOLDER unless it is
//! full, at 210 bytes a spectrum. With a SHARE it keeps that part of the lab, in narrow ranges of
//! precursors, so that a query meets as many candidates and files as in the whole lab.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::{Duration, Instant};

use generator::{LabProfile, LabSource, MassSlice, QueryMix, World};
use spectra::{FragmentTolerance, Query, SearchOptions, precursor_key, score};
use spectramesh_index::{DepositKey, DiskIndex, DiskScope, Tuning, page_cache};

const RUN_SPECTRA: u32 = 24_000;
const COLD_QUERIES: usize = 300;
const CHECKED_QUERIES: usize = 8;
/// A lab of 32 cores gives one researcher's sightings so many.
const THREADS: usize = 8;

fn in_parallel<T: Sync, U: Send>(items: &[T], work: impl Fn(&T) -> U + Sync) -> Vec<U> {
    std::thread::scope(|threads| {
        let shares = items.chunks(items.len().div_ceil(THREADS));
        let all = shares.map(|share| threads.spawn(|| Vec::from_iter(share.iter().map(&work))));
        Vec::from_iter(all).into_iter().flat_map(|it| it.join().unwrap()).collect()
    })
}

fn key(deposit: u32) -> DepositKey {
    (bytemuck::cast([deposit; 8]), [0; 16])
}

/// Full files are made side by side, as one deposit each. The rest comes run by run, and is merged.
fn fill(index: &DiskIndex, lab: &LabSource, sizes: &[u32], full_files: usize) {
    let add = |deposit: u32| {
        let mut builder = index.builder();
        for part in Vec::from_iter(0..sizes[deposit as usize - 1]).chunks(100_000) {
            let prepared =
                in_parallel(part, |&nth| Query::prepare(&lab.entry(deposit, nth).spectrum));
            part.iter().zip(&prepared).for_each(|(&nth, it)| builder.push_prepared(nth, it));
        }
        index.add(builder.finish(key(deposit)).unwrap().unwrap()).unwrap();
    };
    std::thread::scope(|threads| {
        (1..=full_files as u32).for_each(|deposit| _ = threads.spawn(move || add(deposit)));
        let mut merging = Duration::ZERO;
        for deposit in full_files as u32 + 1..=sizes.len() as u32 {
            add(deposit);
            let began = Instant::now();
            while index.merge_step().unwrap() {}
            merging += began.elapsed();
        }
        println!("{} runs took {merging:.1?} to merge", sizes.len() - full_files);
    });
}

/// The count of matches, and of pages that were read.
fn search(scope: &DiskScope, options: &SearchOptions, query: &Query) -> (usize, usize) {
    let mut matches = 0;
    let pages =
        scope.all_matches(options, query, &mut || true, |_| matches += 1).unwrap().pages_read;
    (matches, pages)
}

/// The counts of matches and of candidates, from the generator alone.
fn brute_force(
    lab: &LabSource,
    sizes: &[u32],
    options: &SearchOptions,
    query: &Query,
) -> (usize, usize) {
    let (mut matches, mut candidates) = (0, 0);
    for (deposit, nth) in
        sizes.iter().zip(1..).flat_map(|(&size, at)| (0..size).map(move |it| (at, it)))
    {
        let (mz, charge) = lab.precursor(deposit, nth);
        if [0, charge].contains(&query.charge)
            && options.windows(query.key, charge).any(|it| it.contains(&precursor_key(mz)))
        {
            let peaks = Query::prepare(&lab.entry(deposit, nth).spectrum).peaks;
            let found = score::cosine(&query.peaks, &peaks, options.fragment);
            (matches, candidates) =
                (matches + usize::from(found.millionths >= options.floor), candidates + 1);
        }
    }
    (matches, candidates)
}

/// Of the largest file, with nothing in the page cache.
fn measure_the_disk(folder: &Path) {
    let paths = std::fs::read_dir(folder).unwrap().map(|file| file.unwrap().path());
    let file = File::open(paths.max_by_key(|it| it.metadata().unwrap().len()).unwrap()).unwrap();
    let (pages, mut buffer) = (file.metadata().unwrap().len() / 4096, vec![0; 1 << 20]);
    page_cache::evict(&file);
    let (began, megabytes) = (Instant::now(), (pages / 256).min(1000));
    (0..megabytes).for_each(|nth| file.read_exact_at(&mut buffer, nth << 20).unwrap());
    println!("disk: {:.0} MiB/s in order", megabytes as f64 / began.elapsed().as_secs_f64());
    for threads in [1, 64] {
        page_cache::evict(&file);
        let read = || {
            let starts = (0..200).map(|_| rand::random_range(0..pages) * 4096);
            starts.for_each(|start| file.read_exact_at(&mut [0; 4096], start).unwrap());
        };
        let began = Instant::now();
        std::thread::scope(|scope| (0..threads).for_each(|_| _ = scope.spawn(read)));
        let rate = f64::from(200 * threads) / began.elapsed().as_secs_f64();
        println!("disk: {rate:.0} random pages/s, {threads} at a time");
    }
}

fn main() {
    let arguments = Vec::from_iter(std::env::args().skip(1));
    let (folder, whole) = (Path::new(&arguments[0]), arguments[1].parse::<f64>().unwrap());
    let share = arguments.get(2).map_or(1.0, |share| share.parse().unwrap());
    let world = World::new(1);
    let (mut lab, mut source) =
        (world.lab(0, LabProfile::default()), world.queries(QueryMix::default()));
    if share < 1.0 {
        let slice = MassSlice::new(&world, share);
        (lab, source) = (lab.within(&slice), source.within(&slice));
    }
    let usual = Tuning::default().disk_file_spectra as f64;
    let [full, run] = [usual, RUN_SPECTRA.into()].map(|spectra| (spectra * share) as u32);
    let (full_files, runs) = ((whole / usual) as usize, (whole % usual) as u32 / RUN_SPECTRA);
    let sizes = [vec![full; full_files], vec![run; runs as usize]].concat();
    let tuning = Tuning { disk_file_spectra: full.into(), ..Tuning::default() };
    if DiskIndex::open(folder, tuning).unwrap().size().files == 0 {
        fill(&DiskIndex::open(folder, tuning).unwrap(), &lab, &sizes, full_files);
    }
    let (began, index) = (Instant::now(), DiskIndex::open(folder, tuning).unwrap());
    println!("opened in {:.1?}: {:?}", began.elapsed(), index.size());
    measure_the_disk(folder);

    let scope = index.scope((1..=sizes.len() as u32).map(|it| (key(it), it))).unwrap();
    let queries =
        Vec::from_iter((0..RUN_SPECTRA).map(|it| Query::prepare(&source.spectrum(it.into()))));
    let isotope_errors = (-2..=2).collect();
    let usual = SearchOptions { floor: 700_000, isotope_errors, ..SearchOptions::default() };
    let cases = [
        ("default", usual.clone(), true),
        ("no charge", usual.clone(), false),
        ("floor 0.5", SearchOptions { floor: 500_000, ..usual.clone() }, true),
        ("0.5 Da", SearchOptions { fragment: FragmentTolerance::Da(0.5), ..usual.clone() }, true),
    ];
    for (name, options, has_charge) in cases {
        let (mut times, mut pages) = (Vec::new(), 0);
        for query in &queries[..COLD_QUERIES] {
            let query =
                Query { charge: if has_charge { query.charge } else { 0 }, ..query.clone() };
            index.evict();
            let began = Instant::now();
            pages += search(&scope, &options, &query).1;
            times.push(began.elapsed());
        }
        times.sort_unstable();
        let [median, p99, most] = [50, 99, 100].map(|it| times[(COLD_QUERIES - 1) * it / 100]);
        let pages = pages / COLD_QUERIES;
        println!(
            "cold, {name}: {median:.1?} median, {p99:.1?} p99, {most:.1?} most, {pages} pages"
        );
    }
    index.evict();
    let mut found = Vec::new();
    for name in ["cold", "warm"] {
        let began = Instant::now();
        found = in_parallel(&queries, |query| search(&scope, &usual, query));
        let (matches, pages) = found.iter().fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
        println!(
            "a run on {THREADS} threads, {name}: {:.1?}, {matches} matches, {pages} pages",
            began.elapsed()
        );
    }
    let chosen = (0..queries.len()).filter(|&nth| (found[nth].0 > 0) == (nth % 2 == 0));
    let candidates = in_parallel(&Vec::from_iter(chosen.take(CHECKED_QUERIES)), |&nth| {
        let (matches, candidates) = brute_force(&lab, &sizes, &usual, &queries[nth]);
        assert_eq!(matches, found[nth].0, "query {nth}");
        candidates
    });
    let candidates: usize = candidates.iter().sum();
    println!(
        "{CHECKED_QUERIES} queries equal brute force, with {} candidates each",
        candidates / CHECKED_QUERIES
    );
}
