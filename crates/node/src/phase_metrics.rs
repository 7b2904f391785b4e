//! The metric that shows where a search's time goes, which gateways and aggregators share.

use net::{Counted, Metrics};
use search::PhaseTimes;

pub(crate) fn measure_phases(times: &PhaseTimes, metrics: &mut Metrics) {
    let series = times.0.iter().map(|(phase, histogram)| {
        let counted = Counted { buckets: histogram.buckets(), sum: histogram.sum.as_secs_f64() };
        (vec![("phase", phase.as_str().to_owned())], counted)
    });
    metrics.histograms("phase_seconds", "How long a search took here to reach each phase.", series);
}
