//! One page of `/metrics`.
//!
//! A page is gathered when it is asked for, from the counts that the node keeps anyway. So a node
//! that nobody scrapes holds no registry, and spends no time on one.

use std::fmt::{self, Debug};

use axum::http::header;
use axum::response::{IntoResponse, Response};
use prometheus_client::encoding::{
    EncodeGaugeValue, EncodeMetric, MetricEncoder, NoLabelSet, prometheus_text,
};
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
pub use prometheus_client::metrics::histogram::Histogram;
use prometheus_client::metrics::{MetricType, TypedMetric};
use prometheus_client::registry::{Metric, Registry};

/// Every value of a label makes a series, so a client's own text must never become one.
pub type Labels = Vec<(&'static str, String)>;

pub struct Metrics(Registry);

impl Default for Metrics {
    fn default() -> Metrics {
        Metrics(Registry::with_prefix("spectramesh"))
    }
}

impl Metrics {
    pub fn counter(&mut self, name: &str, help: &str, value: u64) {
        self.add(name, help, ConstCounter::new(value));
    }

    pub fn gauge<Value>(&mut self, name: &str, help: &str, value: Value)
    where
        Value: EncodeGaugeValue + Debug + Send + Sync + 'static,
    {
        self.add(name, help, ConstGauge::new(value));
    }

    pub fn counters(&mut self, name: &str, help: &str, all: impl Iterator<Item = (Labels, u64)>) {
        let series = all.map(|(labels, value)| (labels, ConstCounter::new(value)));
        self.add(name, help, Labelled(series.collect()));
    }

    pub fn gauges<Value>(
        &mut self,
        name: &str,
        help: &str,
        all: impl Iterator<Item = (Labels, Value)>,
    ) where
        Value: EncodeGaugeValue + Debug + Send + Sync + 'static,
    {
        let series = all.map(|(labels, value)| (labels, ConstGauge::new(value)));
        self.add(name, help, Labelled(series.collect()));
    }

    pub fn histograms(
        &mut self,
        name: &str,
        help: &str,
        all: impl Iterator<Item = (Labels, Counted)>,
    ) {
        self.add(name, help, Labelled(all.collect()));
    }

    pub fn add(&mut self, name: &str, help: &str, metric: impl Metric) {
        // The registry adds a full stop of its own.
        self.0.register(name, help.trim_end_matches('.'), metric);
    }

    pub fn into_text(self) -> String {
        let mut page = String::new();
        prometheus_text::encode(&mut page, &self.0).expect("a string takes any text");
        page
    }
}

impl IntoResponse for Metrics {
    fn into_response(self) -> Response {
        ([(header::CONTENT_TYPE, prometheus_text::CONTENT_TYPE)], self.into_text()).into_response()
    }
}

#[derive(Debug)]
struct Labelled<Kind>(Vec<(Labels, Kind)>);

impl<Kind: EncodeMetric + TypedMetric> EncodeMetric for Labelled<Kind> {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        self.0.iter().try_for_each(|(labels, value)| value.encode(encoder.encode_family(labels)?))
    }

    fn metric_type(&self) -> MetricType {
        Kind::TYPE
    }
}

/// A histogram whose counts are kept elsewhere. Each bucket has its upper bound and its own count.
#[derive(Debug)]
pub struct Counted {
    pub buckets: Vec<(f64, u64)>,
    pub sum: f64,
}

impl TypedMetric for Counted {
    const TYPE: MetricType = MetricType::Histogram;
}

impl EncodeMetric for Counted {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        let count = self.buckets.iter().map(|(_, count)| count).sum();
        encoder.encode_histogram::<NoLabelSet>(self.sum, count, &self.buckets, None)
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Histogram
    }
}
