//! How quick each machine is, and what its host takes from it, as in the report of a real run.

use std::path::{Path, PathBuf};
use std::time::Duration;

use rand::prelude::*;

use crate::cpu::{Steal, log_normal};

/// In the second run, no machine lost more of its time in any five seconds.
const MOST_STOLEN: f64 = 0.49;
/// The standard deviation of the logarithm of a machine's stolen time, from one spell to the next.
const SPELLS_VARY: f64 = 0.3;

#[derive(clap::Args)]
#[command(next_help_heading = "Hosts")]
pub struct HostOptions {
    /// The output of `bench report --json` whose machines to draw from [default: the second run at full size].
    #[arg(long)]
    pub report: Option<PathBuf>,
    /// Which of its steps, from 0.
    #[arg(long, default_value_t = 0)]
    pub step: usize,
    /// Multiplies their stolen time.
    #[arg(long, default_value_t = 1.0)]
    pub steal: f64,
    /// How much of the differences between their own loads is left: 0 makes them equal.
    #[arg(long, default_value_t = 1.0)]
    pub uneven: f64,
    /// They take a core only as it wakes, for a mean of so many milliseconds times their stolen share.
    #[arg(long, value_name = "MS")]
    pub at_wake_ups: Option<f64>,
    /// In their place, equal machines of which one at a time is stopped for this share, as by `bench mesh --starve`.
    #[arg(long, value_name = "SHARE")]
    pub starve: Option<f64>,
}

/// In shares of a machine's time.
#[derive(Clone, Copy)]
pub struct Host {
    own: f64,
    stolen: f64,
}

pub fn read(report: &Path, step: usize) -> Result<Vec<Host>, String> {
    let text = std::fs::read(report).map_err(|error| format!("{}: {error}", report.display()))?;
    let report: serde_json::Value = serde_json::from_slice(&text).map_err(|it| it.to_string())?;
    let [busy, stolen] = ["machine_busy", "machine_stolen"].map(|field| {
        let shares = report["steps"][step][field].as_array().into_iter().flatten();
        shares.map(serde_json::Value::as_f64)
    });
    let hosts = busy.zip(stolen).filter_map(|(busy, stolen)| {
        Some(Host { own: busy? - stolen?, stolen: stolen? }).filter(|host| host.own > 0.0)
    });
    let hosts = Some(Vec::from_iter(hosts)).filter(|hosts| !hosts.is_empty());
    hosts.ok_or(format!("the report's step {step} lacks machine_busy or machine_stolen"))
}

/// A host for each of so many machines, and its speed. Each is used once before any is used again.
pub fn draw(
    all: &[Host],
    machines: usize,
    options: &HostOptions,
    random: &mut StdRng,
) -> Vec<(Host, f64)> {
    let mut hosts = all.repeat(machines.div_ceil(all.len()));
    hosts.shuffle(random);
    hosts.truncate(machines);
    let mean = hosts.iter().map(|host| host.own).sum::<f64>() / machines as f64;
    let uneven = if options.starve.is_some() { 0.0 } else { options.uneven };
    hosts.into_iter().map(|host| (host, (mean / host.own).powf(uneven))).collect()
}

impl Host {
    pub fn next_spell(self, options: &HostOptions, random: &mut StdRng) -> Steal {
        let factor = log_normal(SPELLS_VARY, random);
        let lost = (self.stolen * factor).min(MOST_STOLEN.max(self.stolen)) * options.steal;
        match (options.starve, options.at_wake_ups) {
            (Some(_), _) => Steal::default(),
            (_, Some(ms)) => Steal { share: 0.0, at_wake_up: crate::ms(1).mul_f64(ms * lost) },
            _ => Steal { share: lost / (lost + self.own), at_wake_up: Duration::ZERO },
        }
    }
}
