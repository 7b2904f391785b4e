//! A lab that has taken the main job's deposits for hours, beside the same lab in one layer.
//!
//! The hours are not waited for. Deposits and merges follow each other as in a lab's node, on a
//! clock that moves a minute with each deposit.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use index::{Index, IndexQuery, MergeBudget, Scope, Searcher, Snapshot};
use library::Library;

use super::timing::Stand;
use super::{Ageing, Options, Report, fill, process};

const SPECTRA_A_MINUTE: u32 = 1000;
const TIMED_EVERY_MINUTES: u32 = 10;
/// Each of the two states is timed so often, by turns.
const TURNS: usize = 15;
const CHECKED_QUERIES: usize = 250;

pub(super) fn run(
    options: &Options,
    library: &Library,
    probes: &[IndexQuery<'_>],
    hours: u32,
    report: &mut Report,
) -> Result<()> {
    let (index, source) = (library.index(), fill::source(options, 0));
    let first = fill::deposit_sizes(options).len() as u32;
    index.merge_all()?;
    let (mut merged, mut budget) = (index.snapshot(), MergeBudget::default());
    let (mut ageing, mut ratios, mut merging) = (Ageing::default(), Vec::new(), Duration::ZERO);
    for minute in 1..=hours * 60 {
        fill::install(library, &source, first + minute, SPECTRA_A_MINUTE)?;
        let now = Duration::from_mins(minute.into());
        loop {
            let is_eager = budget.wait(now).is_zero();
            let step = if is_eager { Index::eager_merge_step } else { Index::merge_step };
            let (before, cpu_before) = (index.snapshot(), process::cpu_time());
            if !step(index)? {
                break;
            }
            let cpu = process::cpu_time() - cpu_before;
            budget.spend(cpu, now);
            merging += cpu;
            // The worst moment is the one before the largest layer is rewritten.
            if before.layer_sizes()[0] != index.snapshot().layer_sizes()[0] {
                let ratio = compare(options, &[merged, before], probes, report);
                ageing.worst_ratio = ageing.worst_ratio.max(ratio);
                ageing.rewrites += 1;
                merged = Arc::default();
            }
        }
        let sizes = index.snapshot().layer_sizes();
        ageing.most_recent_spectra = ageing.most_recent_spectra.max(sizes[1..].iter().sum());
        if sizes.len() == 1 {
            merged = index.snapshot();
        }
        if minute.is_multiple_of(TIMED_EVERY_MINUTES) {
            ratios.push(compare(options, &[merged.clone(), index.snapshot()], probes, report));
        }
    }
    ageing.mean_ratio = ratios.iter().sum::<f64>() / ratios.len() as f64;
    ageing.worst_ratio = ratios.iter().copied().fold(ageing.worst_ratio, f64::max);
    ageing.merge_share = merging.div_duration_f64(Duration::from_hours(hours.into()));
    report.ageing = Some(Ageing { hours, ratios, ..ageing });
    Ok(())
}

/// How many times as long the second state takes as the first: the median of the turns.
fn compare(
    options: &Options,
    states: &[Arc<Snapshot>; 2],
    probes: &[IndexQuery<'_>],
    report: &mut Report,
) -> f64 {
    let [merged, aged] = states.each_ref().map(|state| Stand {
        labs: std::slice::from_ref(state),
        scope: Scope::EVERYTHING,
        search: &options.search,
        frame: options.frame,
    });
    let mut searcher = Searcher::default();
    let sample = aged.time(&mut searcher, &probes[..probes.len().min(CHECKED_QUERIES)]);
    report.checked += sample.answers();
    report.wrong += aged.wrong_answers(&sample);
    let mut time = |stand: &Stand<'_>| stand.time(&mut searcher, probes).elapsed;
    let mut ratios = [(); TURNS].map(|()| time(&aged).div_duration_f64(time(&merged)));
    ratios.sort_by(f64::total_cmp);
    ratios[TURNS / 2]
}
