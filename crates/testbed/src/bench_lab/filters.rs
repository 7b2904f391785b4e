//! What a filter on the deposits' contexts costs a search without a threshold.

use index::{Scope, Searcher};

use super::timing::Stand;
use super::workload::{Stream, Workload};
use super::{Filtered, Options, Report, fill};

/// A filter keeps one deposit in so many.
const STEPS: [usize; 5] = [2, 10, 30, 100, 1000];
const FIRST_BATCH: usize = 200;

pub(super) fn time(options: &Options, stand: &Stand<'_>, queries: usize, report: &mut Report) {
    let (deposits, each) = (fill::deposit_sizes(options).len(), FIRST_BATCH + queries);
    let workload = Workload::new(options, Stream::Filtered, 0..2 * each * STEPS.len());
    let (probes, mut searcher) = (workload.probes(), Searcher::default());
    for (step, probes) in STEPS.into_iter().zip(probes.chunks(2 * each)) {
        let mut only = vec![0; deposits / 64 + 1];
        (1..=deposits).step_by(step).for_each(|deposit| only[deposit / 64] |= 1 << (deposit % 64));
        let filtered = Stand { scope: Scope { only: Some(&only), ..stand.scope }, ..*stand };
        let (first, later) = probes.split_at(2 * FIRST_BATCH);
        let [first_batch_ratio, ratio] = [first, later].map(|probes| {
            let (some, others) = probes.split_at(probes.len() / 2);
            let (plain, pass) =
                (stand.time(&mut searcher, some), filtered.time(&mut searcher, others));
            report.checked += pass.answers();
            report.wrong += filtered.wrong_answers(&pass);
            pass.us_per_query() / plain.us_per_query()
        });
        report.filters.push(Filtered {
            deposits: deposits.div_ceil(step),
            first_batch_ratio,
            ratio,
        });
    }
}
