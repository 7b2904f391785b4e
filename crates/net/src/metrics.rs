//! Prometheus's text format, in which every node serves `/metrics`.

use std::fmt::Display;

use crate::WireVersions;

#[derive(Default)]
pub struct Metrics(String);

impl Metrics {
    pub fn counter(&mut self, name: &str, help: &str, value: u64) {
        let name = format!("{name}_total");
        self.describe(&name, "counter", help);
        self.sample(&name, value);
    }

    pub fn gauge(&mut self, name: &str, help: &str, value: impl Display) {
        self.describe(name, "gauge", help);
        self.sample(name, value);
    }

    pub(crate) fn build_info(&mut self, WireVersions { oldest, newest }: WireVersions) {
        self.describe("build_info", "gauge", "The release, and the wire versions that it speaks.");
        let version = env!("CARGO_PKG_VERSION");
        let labels =
            format!(r#"version="{version}",oldest_wire="{oldest}",newest_wire="{newest}""#);
        self.sample(&format!("build_info{{{labels}}}"), 1);
    }

    /// `counts` has one for each bound, and then one for all beyond.
    pub(crate) fn histogram(
        &mut self,
        name: &str,
        help: &str,
        bounds: &[f64],
        counts: &[u64],
        sum: f64,
    ) {
        self.describe(name, "histogram", help);
        let mut total = 0;
        for (bound, count) in bounds.iter().map(f64::to_string).chain(["+Inf".into()]).zip(counts) {
            total += count;
            self.sample(&format!("{name}_bucket{{le=\"{bound}\"}}"), total);
        }
        self.sample(&format!("{name}_sum"), sum);
        self.sample(&format!("{name}_count"), total);
    }

    pub fn into_text(self) -> String {
        self.0
    }

    fn describe(&mut self, name: &str, kind: &str, help: &str) {
        self.0 += &format!("# HELP spectramesh_{name} {help}\n# TYPE spectramesh_{name} {kind}\n");
    }

    fn sample(&mut self, series: &str, value: impl Display) {
        self.0 += &format!("spectramesh_{series} {value}\n");
    }
}
