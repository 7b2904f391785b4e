//! `race KIND SLICE CORES CASE...`: both kernels by turns on the same frames, with every hit compared.
//! A case is like `wave16,avx2,da=0.5`.
#![allow(dead_code)]
mod data;
use data::*;
use rayon::prelude::*;
use spectra::*;
use std::{sync::Barrier, time::Instant};

macro_rules! side { ($name:ident, $krate:ident) => { mod $name {
    use super::*;
    pub fn fill(kind: &str, lab: &[Flat]) -> std::sync::Arc<$krate::Snapshot> {
        let (index, source) = (std::env::var("CACHE").map_or_else(|_| $krate::Index::in_memory(), |dir| $krate::Index::open(format!("{dir}/{}", stringify!($krate))).unwrap()), source(kind));
        if index.snapshot().spectra() > 0 { return index.snapshot() }
        let mut counts = std::collections::BTreeMap::new();
        lab.iter().for_each(|s| *counts.entry(u32::from(s.deposit)).or_insert(0u64) += 1);
        let bulk = index.bulk(&counts.keys().copied().collect::<Vec<_>>());
        let sorters = lab.par_chunks(lab.len().div_ceil(24)).map(|some| {
            let mut sorter = bulk.sorter();
            some.iter().for_each(|s| sorter.push(s.deposit.into(), &s.entry(&source)));
            sorter
        }).collect();
        let deposits: Vec<_> = counts.iter().map(|(&n, &count)| (n, [n as u8; 32], count)).collect();
        let began = Instant::now();
        bulk.install(sorters, &deposits, rayon::current_num_threads()).unwrap();
        println!("{}: {:.1} bytes a spectrum, built in {:.1} s", stringify!($krate), index.snapshot().bytes() as f64 / lab.len() as f64, began.elapsed().as_secs_f64());
        index.snapshot()
    }
    pub fn searcher(simd: usize) -> $krate::Searcher { $krate::Searcher::up_to($krate::Simd::ALL[simd]) }
    #[inline(never)]
    pub fn frame(searcher: &mut $krate::Searcher, snapshot: &$krate::Snapshot, options: &SearchOptions, after: u32, frame: &[(PackedQuery<'_>, u32)], hits: &mut Vec<(usize, Hit)>) -> f64 {
        hits.clear();
        let started = Instant::now();
        let frame: Vec<_> = frame.iter().map(|&(query, threshold)| $krate::IndexQuery { query, threshold }).collect();
        let mut scope = $krate::Scope::EVERYTHING;
        scope.after = after;
        searcher.search(snapshot, scope, options, &frame, &mut || true, |n, hit| hits.push((n, Hit::from(hit)))).unwrap();
        let took = started.elapsed().as_secs_f64() * 1e6;
        hits.sort_by_key(|hit| hit.0);
        took
    }
} } }
side!(before, old);
side!(now, new);
side!(start, mid);
side!(fourth, aside);

/// Only today's kernel, on an index that is kept in CACHE, for callgrind.
fn count(kind: &str, slice: u32, case: &str) {
    let flat: &[Flat] = match env("SPECTRA", 0) { _ if case != "build" => &[], 0 => lab(kind, slice), n => generate(kind, slice, 1..81, n / 80).leak() };
    let snapshot = now::fill(kind, flat);
    if case == "build" { return }
    let (queries, mut packed) = (queries(env("QUERIES", 48_000), slice), Vec::new());
    queries.iter().for_each(|(_, query)| query.pack(&mut packed));
    let mut rest = &packed[..];
    let probes: Vec<_> = thresholds(case, &queries).into_iter().map(|t| { let (q, after) = PackedQuery::split(rest).unwrap(); rest = after; (q, t) }).collect();
    let (mut searcher, mut hits) = (now::searcher(1), Vec::new());
    probes.chunks(640).for_each(|frame| _ = now::frame(&mut searcher, &snapshot, &SearchOptions::default(), 0, frame, &mut hits));
}

/// Settings of one kernel on one index, by turns frame by frame. That is good to a few thousandths.
fn settings(kind: &str, slice: u32, cases: &[String]) {
    let (snapshot, queries, mut packed) = (fourth::fill(kind, &[]), queries(48_000, slice), Vec::new());
    queries.iter().for_each(|(_, query)| query.pack(&mut packed));
    let mut rest = &packed[..];
    let probes: Vec<_> = thresholds(&env("FLOOR", "wave16".to_owned()), &queries).into_iter().map(|t| { let (q, after) = PackedQuery::split(rest).unwrap(); rest = after; (q, t) }).collect();
    let frames: Vec<_> = probes.chunks(3200 / slice as usize).take(13).collect();
    let (mut searcher, mut hits, mut times) = (fourth::searcher(1), Vec::new(), Vec::new());
    for n in 0..13 * cases.len() * env("ROUNDS", 9) {
        let get = |name: &str| cases[n % cases.len()].split(',').find_map(|w| w.strip_prefix(name)?.strip_prefix('=')?.parse::<usize>().ok()).unwrap_or(0);
        unsafe { aside::X = get("x") as u32; for n in 0..8 { aside::P[n] = get(&format!("p{n}")) } }
        times.push(fourth::frame(&mut searcher, &snapshot, &SearchOptions::default(), 0, frames[n % 13], &mut hits));
    }
    let median = |mut r: Vec<f64>| { r.sort_by(f64::total_cmp); r[r.len() / 2] };
    // Take out each frame's own cost, and then the machine's drift.
    let usual: Vec<_> = (0..13).map(|f| times[f..].iter().step_by(13).sum::<f64>()).collect();
    let times: Vec<_> = times.iter().enumerate().map(|(n, t)| t / usual[n % 13]).collect();
    for (c, case) in cases.iter().enumerate() {
        print!("{case} {:.3}; ", median(times.chunks(cases.len()).map(|all| all[c] / all[0]).collect()));
    }
    println!();
}

fn main() {
    let a: Vec<String> = std::env::args().collect();
    let (kind, slice) = (&a[1], a[2].parse::<u32>().unwrap());
    if env("ONLY", 0) == 2 { return settings(kind, slice, &a[4..]) }
    if env("ONLY", 0) == 1 { return count(kind, slice, &a[4]) }
    let flat = match env("SPECTRA", 0) { 0 => lab(kind, slice), n => generate(kind, slice, 1..81, n / 80).leak() };
    let (old, mid, new) = (&before::fill(kind, flat), &start::fill(kind, flat), &now::fill(kind, flat));
    let queries = queries(env("QUERIES", 48_000), slice);
    // The lab is built on many cores, and then timed on those that this file names.
    if let Ok(path) = std::env::var("WAIT") { std::fs::write(&path, std::process::id().to_string()).unwrap(); while std::fs::exists(&path).unwrap() { std::thread::sleep(std::time::Duration::from_millis(20)) } }
    for cores in a[3].split(',').map(|n| n.parse::<usize>().unwrap()) { for case in &a[4..] {
        let words: Vec<_> = case.split(',').collect();
        let get = |name: &str| words.iter().find_map(|w| w.strip_prefix(name)?.strip_prefix('=')?.parse::<f64>().ok());
        let cores = get("cores").map_or(cores, |n| n as usize);
        unsafe { aside::X = get("x").unwrap_or(0.0) as u32; for n in 0..8 { aside::P[n] = get(&format!("p{n}")).unwrap_or(0.0) as usize } }
        let simd = if words.contains(&"avx2") { 1 } else if words.contains(&"none") { 0 } else { 2 };
        let mut options = SearchOptions::default();
        get("da").map(|x| options.fragment = FragmentTolerance::Da(x));
        get("ppm").map(|x| options.fragment = FragmentTolerance::Ppm(x));
        get("pda").map(|x| options.precursor = PrecursorTolerance::Da(x));
        get("pppm").map(|x| options.precursor = PrecursorTolerance::Ppm(x));
        get("k").map(|x| options.k = x as u16);
        get("iso").map(|x| options.isotope_errors = (0..x as i8).collect());
        if words.contains(&"spectra") { options.distinct = Distinct::Spectrum }
        let (options, after, mut packed) = (&options, get("after").unwrap_or(0.0) as u32, Vec::new());
        let queries = &queries[..queries.len() / get("part").unwrap_or(1.0) as usize];
        for (_, query) in queries {
            Query { charge: if words.contains(&"z0") { 0 } else { query.charge }, ..query.clone() }.pack(&mut packed);
        }
        let mut rest = &packed[..];
        let probes: Vec<_> = thresholds(words[0], queries).into_iter().map(|t| { let (q, after) = PackedQuery::split(rest).unwrap(); rest = after; (q, t) }).collect();
        let size = (get("frame").unwrap_or(3200.0) as usize / slice as usize).clamp(1, probes.len());
        let (frames, barrier) = (&probes.chunks_exact(size).collect::<Vec<_>>(), &Barrier::new(cores));
        let mut results: Vec<[f64; 6]> = std::thread::scope(|scope| {
            let running: Vec<_> = (0..cores).map(|core| scope.spawn(move || {
                let (mut s0, mut s1, mut h0, mut h1) = (before::searcher(simd), now::searcher(simd), Vec::new(), Vec::new());
                let (mut s2, mut h2) = (start::searcher(simd), Vec::new());
                (0..env("ROUNDS", 5)).map(|_| {
                    let mut sums = [0.0; 6];
                    for n in 0..frames.len() {
                        let frame = frames[(n + core * frames.len() / cores) % frames.len()];
                        // Whoever goes first finds the frame cold, so they take turns at that too.
                        for turn in 0..3 {
                            barrier.wait();
                            match (n + turn) % 3 {
                                0 => sums[0] += before::frame(&mut s0, old, options, after, frame, &mut h0),
                                1 => sums[4] += start::frame(&mut s2, mid, options, after, frame, &mut h2),
                                _ => sums[1] += now::frame(&mut s1, new, options, after, frame, &mut h1),
                            }
                        }
                        sums[2] += h0.len() as f64;
                        sums[3] += f64::from(h0 != h1);
                    }
                    sums.map(|sum| sum / (frames.len() * size) as f64)
                }).collect::<Vec<_>>()
            })).collect();
            running.into_iter().flat_map(|r| r.join().unwrap()).collect()
        });
        results.sort_by(|a, b| (a[1] / a[0]).total_cmp(&(b[1] / b[0])));
        let (m, ratio) = (results[results.len() / 2], |r: [f64; 6]| r[1] / r[0]);
        let same = if results.iter().all(|r| r[3] == 0.0) { "" } else { " DIFFERENT HITS" };
        let of = |a: usize, b: usize| { let mut r: Vec<_> = results.iter().map(|r| r[a] / r[b]).collect(); r.sort_by(f64::total_cmp); r[r.len() / 2] };
        println!("{} {:.1} {:.3} was {:.3}{same}", case.replace("wave16", "w").replace(",avx2", "A"), m[1], of(1, 0), of(4, 0)); let _ = ratio;
    } }
}
