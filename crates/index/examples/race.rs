//! `race MESH/data VARIANT...`: variants of the kernel take turns on the frames of a dense mesh's labs.
//! A variant is `TRIAL:FRAME`. The mesh has the seed 7719 and a slice of 0.05.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use generator::{MassSlice, QueryMix, World};
use spectra::{PackedQuery, Query, SearchOptions};
use spectramesh_index::{Bar, Index, IndexQuery, Scope, Searcher, TRIAL};

fn main() {
    let args = Vec::from_iter(std::env::args().skip(1));
    let open = |lab| Index::open(format!("{}/lab-{lab:04}/index", args[0])).unwrap();
    let indexes = Vec::from_iter((0..28).map(open));
    let labs = Vec::from_iter(indexes.iter().map(Index::snapshot));
    let (world, options) = (World::new(7719), SearchOptions::default());
    let source = world.queries(QueryMix::default()).within(&MassSlice::new(&world, 0.05));
    let pack = |n| {
        let mut bytes = Vec::new();
        Query::prepare(&source.spectrum(n)).pack(&mut bytes);
        bytes
    };
    let packed = Vec::from_iter((0..6400).map(pack));
    let open = Vec::from_iter(packed.iter().map(|bytes| IndexQuery {
        query: PackedQuery::split(bytes).unwrap().0,
        threshold: 0,
        bars: &[],
    }));
    let mut found = vec![Vec::new(); open.len()];
    for lab in &labs[..16] {
        let keep = |n: usize, hit: spectra::HitRef<'_>| found[n].push((hit.score, hit.peptide.to_vec()));
        Searcher::default().search(lab, Scope::EVERYTHING, &options, &open, &mut || true, keep).unwrap();
    }
    for hits in &mut found {
        hits.sort_by(|a, b| b.cmp(a));
        let mut seen = std::collections::HashSet::new();
        hits.retain(|it| seen.insert(it.1.clone()));
    }
    let threshold = |n: usize| found[n].get(9).map_or(0, |it| it.0);
    let bars = Vec::from_iter(found.iter().enumerate().map(|(n, hits)| {
        let high = hits.iter().take(2).filter(|it| it.0 > (threshold(n) * 3 / 2).max(300_000));
        Vec::from_iter(high.map(|it| Bar { peptide: &it.1, score: it.0 }))
    }));
    // A lab is in the first wave of one batch in eight.
    let queries = Vec::from_iter((0..open.len()).map(|n| match n % 8 {
        0 => open[n],
        _ => IndexQuery { threshold: threshold(n), bars: &bars[n], ..open[n] },
    }));
    let variants = Vec::from_iter(args[1..].iter().map(|it| {
        let (trial, frame) = it.split_once(':').unwrap();
        (trial.parse::<u32>().unwrap(), frame.parse::<usize>().unwrap())
    }));
    let mut searchers = Vec::from_iter((0..12 * variants.len()).map(|_| Searcher::default()));
    let (mut times, mut sums) = (vec![Vec::new(); variants.len()], vec![0u64; variants.len()]);
    let cpu = || std::time::Duration::try_from(rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime)).unwrap();
    let (began, mut round) = (Instant::now(), 0);
    while began.elapsed().as_secs() < std::env::var("SECS").map_or(30, |it| it.parse().unwrap()) {
        let some = &queries[round % 4 * 1600..][..1600];
        for turn in 0..variants.len() {
            let variant = (turn + round) % variants.len();
            let ((trial, frame), start) = (variants[variant], cpu());
            TRIAL.store(trial, Relaxed);
            for frame in some.chunks(frame) {
                for (lab, searcher) in labs[16..].iter().zip(&mut searchers[12 * variant..]) {
                    let add = |n: usize, hit: spectra::HitRef<'_>| sums[variant] += u64::from(hit.score ^ hit.index) * u64::from(frame[n].query.key() % 97);
                    searcher.search(lab, Scope::EVERYTHING, &options, frame, &mut || true, add).unwrap();
                }
            }
            times[variant].push((cpu() - start).as_secs_f64() * 1e6 / 1600.0 / 12.0);
        }
        round += 1;
    }
    for (variant, own) in times.iter().enumerate() {
        assert_eq!(sums[variant], sums[0]);
        let mut shares = Vec::from_iter(own.iter().zip(&times[0]).map(|(own, first)| own / first));
        shares.sort_by(f64::total_cmp);
        let [low, median, high] = [1, 2, 3].map(|it| shares[it * round / 4]);
        let mean = own.iter().sum::<f64>() / round as f64;
        println!("{:?}: {mean:.2} us, {median:.3} ({low:.3} to {high:.3}) in {round}", variants[variant]);
    }
}
