//! The figures of one run. Times are per query and lab.

use std::fmt;

use serde::Serialize;

#[derive(Clone, Debug, Default, Serialize)]
pub struct Report {
    pub spectra: u64,
    pub labs: u32,
    /// The spectra in each layer.
    pub segments: Vec<u64>,
    /// The log holds only the peaks that preparation keeps. The index is the same either way.
    pub prepared_only: bool,
    pub frame: usize,
    pub candidates_per_query: f64,
    pub scan_us_per_query: f64,
    pub us_per_query: f64,
    pub us_per_query_with_threshold: f64,
    pub rounds_us: Vec<f64>,
    pub rounds_us_with_threshold: Vec<f64>,
    pub hits_per_query: f64,
    pub hits_per_query_with_threshold: f64,
    pub median_threshold: f64,
    pub resident_bytes_per_spectrum: f64,
    /// The log and the index together.
    pub disk_bytes_per_spectrum: f64,
    pub fill_s: f64,
    pub fill_cpu_us_per_spectrum: f64,
    /// The most memory that the process held until the labs were filled.
    pub fill_peak_bytes: u64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub growth: Option<Growth>,
    /// From opening the lab's folder to being able to answer, with its files in the page cache.
    pub restart_s: f64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub scaling: Option<Scaling>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub at_once: Option<ConcurrentLabs>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub deposited_spectra_per_s_per_core: Option<f64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub arrivals: Option<Arrivals>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub ageing: Option<Ageing>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub filters: Vec<Filtered>,
    pub checked: usize,
    pub wrong: usize,
}

/// Deposits that came one by one, and the merges that followed them.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Growth {
    pub deposits: u32,
    pub merge_s: f64,
    pub most_layers: usize,
    /// The most that segments took during a merge, beyond the index before it, as a share of that.
    pub most_extra_share: f64,
}

/// Queries that may use only so many deposits, against queries that may use all. Neither has a threshold.
#[derive(Clone, Debug, Serialize)]
pub struct Filtered {
    pub deposits: usize,
    /// For the first 200 queries with this filter, and then for the rest.
    pub first_batch_ratio: f64,
    pub ratio: f64,
}

/// Many threads on one lab, with no threshold.
#[derive(Clone, Debug, Serialize)]
pub struct Scaling {
    pub threads: usize,
    pub us_per_query: f64,
    /// Their throughput over one thread's.
    pub speedup: f64,
}

/// Copies of the lab that are searched at the same time, each by one thread.
#[derive(Clone, Debug, Serialize)]
pub struct ConcurrentLabs {
    pub labs: usize,
    pub us_per_query_with_threshold: f64,
}

/// Queries with a threshold, while a deposit of 50,000 spectra arrives every 10 s and an old one is
/// withdrawn every 30 s.
#[derive(Clone, Debug, Serialize)]
pub struct Arrivals {
    pub us_per_query: f64,
    pub us_per_query_when_quiet: f64,
    pub ratio: f64,
    pub most_segments: usize,
}

/// Queries with a threshold in a lab that takes 1,000 spectra a minute, as a multiple of their time
/// when it last had one layer.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Ageing {
    pub hours: u32,
    /// After every ten minutes.
    pub ratios: Vec<f64>,
    pub mean_ratio: f64,
    /// Of those, and of the moments before the largest layer was rewritten.
    pub worst_ratio: f64,
    pub rewrites: u32,
    /// Outside the largest layer.
    pub most_recent_spectra: u64,
    /// Of a core.
    pub merge_share: f64,
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut line = |name: &str, value: String| writeln!(f, "{name:<28}{value}");
        let peaks = if self.prepared_only { "prepared peaks only" } else { "raw peaks" };
        line("spectra", format!("{} in each of {} ({peaks})", self.spectra, self.labs))?;
        line("candidates per query", format!("{:.1}", self.candidates_per_query))?;
        line("plain scan", format!("{:.2} us", self.scan_us_per_query))?;
        let cost = |us: f64, hits: f64| {
            format!("{us:.2} us, {:.1} times as fast, {hits:.1} hits", self.scan_us_per_query / us)
        };
        line("no threshold", cost(self.us_per_query, self.hits_per_query))?;
        line(
            &format!("threshold (median {:.2})", self.median_threshold),
            cost(self.us_per_query_with_threshold, self.hits_per_query_with_threshold),
        )?;
        line("resident per spectrum", format!("{:.0} bytes", self.resident_bytes_per_spectrum))?;
        line("on disk per spectrum", format!("{:.0} bytes", self.disk_bytes_per_spectrum))?;
        if let Some(Growth { deposits, merge_s, most_extra_share, .. }) = self.growth {
            let extra = 100.0 * most_extra_share;
            line(
                &format!("merging {deposits} deposits"),
                format!("{merge_s:.0} s, {extra:.1}% more room"),
            )?;
        }
        line("fill, restart", format!("{:.1} s, {:.2} s", self.fill_s, self.restart_s))?;
        if let Some(Scaling { threads, speedup, .. }) = self.scaling {
            line(&format!("{threads} threads"), format!("{speedup:.1} times one"))?;
        }
        if let Some(ConcurrentLabs { labs, us_per_query_with_threshold: us }) = self.at_once {
            line(&format!("{labs} labs at once"), format!("{us:.2} us with a threshold"))?;
        }
        if let Some(rate) = self.deposited_spectra_per_s_per_core {
            line("deposits", format!("{rate:.0} spectra a second per core"))?;
        }
        if let Some(Arrivals { us_per_query, ratio, .. }) = self.arrivals {
            line("while deposits arrive", format!("{us_per_query:.2} us, {ratio:.2} times quiet"))?;
        }
        if let Some(Ageing { hours, mean_ratio, worst_ratio, merge_share, .. }) = self.ageing {
            line(
                &format!("over {hours} h of deposits"),
                format!("{mean_ratio:.3} times one layer, at worst {worst_ratio:.3}"),
            )?;
            line("merging meanwhile", format!("{:.1}% of a core", 100.0 * merge_share))?;
        }
        for Filtered { deposits, first_batch_ratio, ratio } in &self.filters {
            let cost = format!("{ratio:.2} times no filter, and {first_batch_ratio:.2} at first");
            line(&format!("only {deposits} deposits"), cost)?;
        }
        line("wrong answers", format!("{} of {}", self.wrong, self.checked))
    }
}
