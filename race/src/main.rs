//! Copies of the index take turns on the same frames of a mosaic, and their hits are compared.
//!
//! race DIR key=value... [CASE...]: each word without `=` runs with the settings so far.
//! A case is `none` (nothing passes), `open`, `t32`, `t64` (thresholds of so many labs) or `bars` (of 64; `old` gets `t32`).
//! `v=old,new:3` names the variants, and after a colon what they get as `KNOB`.

mod cells;

use std::collections::HashMap;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::sync::Barrier;
use std::time::Instant;

use cells::{Cell, Kind};
use generator::{LabProfile, World, lab_sizes};
use rayon::prelude::*;
use spectra::{PackedQuery, Query, SearchOptions};

const FULL_LAB: u64 = 20_000_000;
type Findings = Vec<(u32, String)>;
type Probe<'a> = (PackedQuery<'a>, u32, &'a [(u32, String)]);
type Search = Box<dyn FnMut(&SearchOptions, &[Probe<'_>], &mut dyn FnMut(usize, u32, u64)) + Send>;
type Maker = Box<dyn Fn() -> Search>;

#[unsafe(no_mangle)]
pub static KNOB: AtomicU32 = AtomicU32::new(0);
#[unsafe(no_mangle)]
pub static COUNTS: [AtomicU32; 32] = [const { AtomicU32::new(0) }; 32];

macro_rules! variants {
    ($($name:ident: $format:literal, [$($bars:ident)?];)*) => {
        fn open(name: &str, dir: &str, (seed, spectra, labs): (u64, u64, u8), cells: &[Cell]) -> Maker {
            $(if name == stringify!($name) {
                let index = $name::Index::open_shared(&format!("{dir}/{}{}-{seed}-{spectra}-{labs}", $format, match KNOB.load(Relaxed) / 100 { 0 => String::new(), it => format!("+{it}") })).unwrap();
                let (bulk, threads) = (index.bulk(&[1]), rayon::current_num_threads());
                if bulk.wants(1) {
                    let ranges = cells::ranges_of(cells);
                    let fill = |charge: u8| {
                        let (mut sorter, mut count) = (bulk.sorter(), 0);
                        if labs < 2 {
                            let lab = World::new(seed).lab(0, LabProfile { prepared_only: true, ..LabProfile::default() });
                            let lab = if labs == 0 { lab.without_replicates() } else { lab };
                            (spectra * (charge as u64 - 1) / 32..spectra * charge as u64 / 32).for_each(|nth| sorter.push(1, &lab.entry(1, nth as u32)));
                            return (sorter, spectra / 32);
                        }
                        World::new(seed).lab(charge.into(), LabProfile { prepared_only: true, ..LabProfile::default() }).entries_in(&ranges, spectra, |mut entry| {
                            (entry.spectrum.charge, count) = (Some(charge), count + 1);
                            sorter.push(1, &entry);
                        });
                        (sorter, count)
                    };
                    let (sorters, counts): (_, Vec<u64>) = (1..=if labs < 2 { 32 } else { labs }).into_par_iter().map(fill).unzip();
                    let began = cpu();
                    bulk.install(sorters, &[(1, [1; 32], Default::default(), Count::of(counts.iter().sum()))], threads).unwrap();
                    print!("{name} built in {:.2}us {:.1}B; ", (cpu() - began) * 1e6 / counts.iter().sum::<u64>() as f64, index.snapshot().bytes() as f64 / index.snapshot().spectra() as f64);
                }
                let snapshot = index.snapshot();
                std::mem::forget(index.snapshot());
                return Box::new(move || {
                    let (snapshot, mut searcher) = (snapshot.clone(), $name::Searcher::default());
                    Box::new(move |options, probes, emit| {
                        $(let $bars = Vec::from_iter(probes.iter().flat_map(|it| it.2).map(|it| $name::Bar { peptide: it.1.as_bytes(), score: it.0 })); let mut $bars = &$bars[..];)?
                        let queries = Vec::from_iter(probes.iter().map(|&(query, threshold, own)| $name::IndexQuery { query, threshold, $($bars: $bars.split_off(..own.len()).unwrap())? }));
                        let began = Instant::now();
                        searcher.search(&snapshot, $name::Scope::EVERYTHING, options, &queries, &mut || began.elapsed().as_secs() < 999, |place, hit| {
                            emit(place, hit.score, u64::from(hit.deposit) << 32 | u64::from(hit.index))
                        }).unwrap();
                    })
                });
            })*
            panic!("no variant {name}")
        }
    };
}
include!("list.rs");

fn cpu() -> f64 { clock(libc::CLOCK_PROCESS_CPUTIME_ID) }
fn clock(id: libc::clockid_t) -> f64 {
    let mut time = libc::timespec { tv_sec: 0, tv_nsec: 0 };
    unsafe { libc::clock_gettime(id, &mut time) };
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

fn pin(cpu: usize) {
    unsafe {
        let mut set = std::mem::zeroed();
        libc::CPU_SET(cpu, &mut set);
        libc::sched_setaffinity(0, size_of_val(&set), &set);
    }
}

/// For each query: the threshold of 32 labs, that of 64, and their bars.
type Wave = Vec<(u32, u32, Findings)>;

fn wave(seed: u64, cells: &[Cell], queries: &[Query]) -> Wave {
    let (ranges, search) = (cells::ranges_of(cells), SearchOptions::default());
    let packed = Vec::from_iter(queries.iter().map(|it| { let mut bytes = Vec::new(); it.pack(&mut bytes); bytes }));
    let probes = Vec::from_iter(packed.iter().map(|it| new::IndexQuery { query: PackedQuery::split(it).unwrap().0, threshold: 0, bars: &[] }));
    let found: Vec<Vec<Findings>> = lab_sizes(seed, 64, FULL_LAB).into_par_iter().enumerate().map(|(nth, size)| {
        let folder = format!("/dev/shm/race/wave-{nth}");
        let index = new::Index::open_tuned(&folder, new::Tuning { fragment_index_rows: u64::MAX, ..Default::default() }).unwrap();
        let mut builder = index.builder();
        World::new(seed).lab(1_000_000 + nth as u32, Default::default()).entries_in(&ranges, size, |entry| builder.push(&entry));
        index.install(1, [1; 32], builder.finish().unwrap()).unwrap();
        let mut found = vec![Vec::new(); probes.len()];
        new::Searcher::default().search(&index.snapshot(), new::Scope::EVERYTHING, &search, &probes, &mut || true, |place, hit| found[place].push((hit.score, String::from_utf8_lossy(hit.peptide).into()))).unwrap();
        std::fs::remove_dir_all(folder).unwrap();
        found
    }).collect();
    let top = |place: usize, labs: usize| {
        let (mut all, mut seen) = (Findings::from_iter(found[..labs].iter().flat_map(|it| it[place].clone())), std::collections::HashSet::new());
        all.sort_by_key(|it| !it.0);
        all.retain(|it| seen.insert(it.1.clone()));
        let kth = all.get(9).map_or(0, |it| it.0);
        all.truncate(9);
        all.retain(|it| 2 * it.0 > 3 * kth);
        (kth, all)
    };
    (0..queries.len()).map(|place| (top(place, 32).0, top(place, 64).0, top(place, 64).1)).collect()
}

#[inline(never)]
fn timed(search: &mut Search, options: &SearchOptions, frame: &[Probe<'_>], part: usize) -> (f64, u64, u64) {
    let (began, mut sum, mut hits) = (clock(libc::CLOCK_THREAD_CPUTIME_ID), 0u64, 0);
    for some in frame.chunks(part) {
        search(options, some, &mut |place, score, id| {
            sum = sum.wrapping_add((id ^ (u64::from(score) << 20) ^ u64::from(some[place].0.key()) << 7).wrapping_mul(0x9e3779b97f4a7c15).rotate_left(29));
            hits += 1;
        });
    }
    ((clock(libc::CLOCK_THREAD_CPUTIME_ID) - began) * 1e6 / frame.len() as f64, sum, hits)
}

fn main() {
    unsafe { libc::umask(0o077) };
    let mut words = std::env::args().skip(1);
    let dir = words.next().unwrap();
    std::fs::create_dir_all(&dir).unwrap();
    let defaults = [("seed", "1"), ("spectra", "20000000"), ("labs", "30"), ("kind", "all"), ("frame", "3200"), ("part", "512"), ("turns", "20"), ("cpus", ""), ("v", "new"), ("da", "0.02"), ("k", "10"), ("warm", "0")];
    let (mut set, mut opened) = (HashMap::from(defaults.map(|(key, value)| (key.to_owned(), value.to_owned()))), HashMap::new());
    for word in words {
        if let Some((key, value)) = word.split_once('=') {
            assert!(set.insert(key.into(), value.into()).is_some());
            continue;
        }
        let number = |key: &str| set[key].parse::<usize>().unwrap();
        let (seed, frame, part, turns, warm, labs) = (number("seed") as u64, number("frame"), number("part"), number("turns"), number("warm"), number("labs") as u8);
        let (world, path) = (World::new(seed), format!("{}/data/{seed}.json", env!("CARGO_MANIFEST_DIR")));
        if !std::fs::exists(&path).unwrap() {
            let cells = cells::sample(&world, 256);
            let wave = wave(seed, &cells, &Vec::from_iter(cells.iter().flat_map(|it| it.queries(&world))));
            std::fs::write(&path, serde_json::to_vec(&(cells, wave)).unwrap()).unwrap();
        }
        let (cells, wave): (Vec<Cell>, Wave) = serde_json::from_slice(&std::fs::read(path).unwrap()).unwrap();
        let mut rest = wave.iter();
        let queries = &Vec::from_iter(cells.iter().map(|it| Vec::from_iter(it.queries(&world).into_iter().zip(&mut rest))));
        // `labs=1` is one whole lab, and `labs=0` one without replicates. Their thresholds are those of other queries.
        let source = world.queries(Default::default());
        let whole = &Vec::from_par_iter((0..if labs < 2 { 100_000 } else { 0 }).into_par_iter().map(|it| Query::prepare(&source.spectrum(it))));
        let cpus = Vec::from_iter(set["cpus"].split(',').flat_map(|it| { let (a, b) = it.split_once('-').unwrap_or((it, it)); a.parse::<usize>().unwrap_or(999)..=b.parse().unwrap_or(999) }));
        let names = &Vec::from_iter(set["v"].split(','));
        let key_of = |it: &str| (it.split(':').next().unwrap().to_owned(), (seed, number("spectra") as u64, labs), it.split_once(':').map_or(0, |it| it.1.parse::<u32>().unwrap() / 100 * 100));
        for key in names.iter().map(|it| key_of(it)) {
            KNOB.store(key.2, Relaxed);
            opened.entry(key.clone()).or_insert_with(|| open(&key.0, &dir, key.1, &cells));
        }
        let knobs = Vec::from_iter(names.iter().map(|it| it.split_once(':').map_or(0, |it| it.1.parse::<u32>().unwrap())));
        let kind = match &*set["kind"] { "unheld" => Some(Kind::Unheld), "held" => Some(Kind::Held), "popular" => Some(Kind::Popular), _ => None };
        let options = &SearchOptions { fragment: spectra::FragmentTolerance::Da(set["da"].parse().unwrap()), k: number("k") as u16, ..SearchOptions::default() };
        let (barrier, count, threads, cells, word) = (&Barrier::new(cpus.len()), names.len(), cpus.len(), &cells, &*word);
        let results: Vec<Vec<Vec<(f64, u64, u64)>>> = std::thread::scope(|scope| {
            let all = Vec::from_iter(cpus.iter().enumerate().map(|(thread, &cpu)| {
                let (mut searches, knobs) = (Vec::from_iter(names.iter().map(|it| opened[&key_of(it)]())), &knobs);
                scope.spawn(move || {
                    if cpu != 999 { pin(cpu) }
                    let mut results = vec![vec![(0.0, 0, 0); turns]; count];
                    for turn in 0..turns {
                        for nth in (0..count).map(|it| if turn % 2 == 0 { it } else { count - 1 - it }) {
                            // Each gets every frame, at a time when no other has just had it.
                            let own = (turn + nth * turns / count) % turns;
                            let mut state = (own * 1000 + thread) as u64;
                            let mut random = |below: usize| { state = state.wrapping_add(1).wrapping_mul(0x9e3779b97f4a7c15); state ^= state >> 29; (state.wrapping_mul(0xbf58476d1ce4e5b9) >> 33) as usize % below };
                            let (mut bytes, mut known, first) = (Vec::with_capacity(200 * frame), Vec::new(), random(cells.len()));
                            for cell in (0..frame).map(|it| (first + it * 77) % cells.len()).filter(|&it| kind.is_none_or(|kind| kind == cells[it].kind)) {
                                let (query, wave) = &queries[cell][random(queries[cell].len())];
                                if labs < 2 { whole[random(whole.len())].pack(&mut bytes) } else { Query { charge: 1 + random(labs.into()) as u8, ..query.clone() }.pack(&mut bytes) }
                                known.push(match word {
                                    "none" => (2_000_000, &[][..]), "open" => (0, &[][..]), "t32" => (wave.0, &[][..]), "t64" => (wave.1, &[][..]),
                                    "bars" => if names[nth] == "old" { (wave.0, &[][..]) } else { (wave.1, &wave.2[..]) }, _ => panic!() });
                            }
                            let mut rest = &bytes[..];
                            let mut own_frame = Vec::from_iter(known.iter().map(|it| { let query; (query, rest) = PackedQuery::split(rest).unwrap(); (query, it.0, it.1) }));
                            own_frame.sort_by_key(|it| (it.0.charge(), it.0.key()));
                            // Threads that swept one lab together would share lines, as separate labs cannot.
                            let shift = thread * own_frame.len() / threads;
                            own_frame.rotate_left(shift);
                            barrier.wait();
                            KNOB.store(knobs[nth], Relaxed);
                            // A warm part has just been searched.
                            results[nth][own] = if warm == 0 { timed(&mut searches[nth], options, &own_frame, part) } else {
                                own_frame.chunks(warm).fold((0.0, 0, 0), |sum, some| { timed(&mut searches[nth], options, some, part); let it = timed(&mut searches[nth], options, some, part); (sum.0 + it.0 * some.len() as f64 / own_frame.len() as f64, sum.1 ^ it.1, sum.2 + it.2) }) };
                            barrier.wait();
                        }
                    }
                    results
                })
            }));
            all.into_iter().map(|it| it.join().unwrap()).collect()
        });
        let of = |nth: usize| Vec::from_iter(results.iter().flat_map(|it| it[nth].iter().copied()));
        print!("{word} {} c{}{}:", set["kind"], set["cpus"], if warm > 0 { " warm" } else { "" });
        let judge = usize::from(word == "bars" && names[0] == "old" && count > 1);
        for (nth, name) in names.iter().enumerate() {
            let (own, first) = (of(nth), of(0));
            let median = |mut all: Vec<f64>| { all.sort_by(f64::total_cmp); all[all.len() / 2] };
            let wrong = if nth < judge || own.iter().zip(&of(judge)).all(|(a, b)| a.1 == b.1) { "" } else { " WRONG" };
            match nth {
                0 => print!(" {name} {:.2}us", median(own.iter().map(|it| it.0).collect())),
                _ => print!(" {name} {:.3}{wrong}", median(own.iter().zip(&first).map(|(a, b)| a.0 / b.0).collect())),
            }
        }
        let counts = COUNTS.each_ref().map(|it| it.swap(0, Relaxed));
        (1..32).filter(|&it| counts[it] > 0).for_each(|it| print!(" {it}={:.0}", counts[it] as f64 / counts[0] as f64));
        println!();
    }
}

trait Count { fn of(spectra: u64) -> Self; }
impl Count for u64 { fn of(spectra: u64) -> u64 { spectra } }
impl Count for [u64; 2] { fn of(spectra: u64) -> [u64; 2] { [spectra, 0] } }
