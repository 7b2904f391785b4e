//! One TOML file says all that a node needs to start.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use net::NetConfig;
use net::http::TlsFiles;
use serde::{Deserialize, Serialize};

pub use lab::LabConfig;
pub use search::Tuning;

const MAX_THREADS: usize = 1024;
/// An aggregator or a leaf that waited longer would make every batch miss its deadline.
const MAX_PAUSE_MS: u64 = 1000;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NodeConfig {
    /// The node's state. Its configuration and keys live elsewhere.
    pub data_dir: PathBuf,
    /// The address of each directory replica, in order of slot. A replica tells all other nodes the
    /// address that its own list has for it.
    pub directory: Vec<String>,
    /// Where the node renews its certificate.
    pub registrar: Option<String>,
    pub net: NetConfig,
    pub role: RoleConfig,
    #[serde(default)]
    pub tuning: Tuning,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum RoleConfig {
    Directory(DirectoryConfig),
    Gateway(GatewayConfig),
    Aggregator(AggregatorConfig),
    Lab(LabConfig),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DirectoryConfig {
    /// This replica's place in `directory`.
    pub slot: usize,
    pub listen: String,
    /// Where to serve `/healthz` and `/metrics`.
    pub status_listen: Option<String>,
    /// A tmpfs in which it leaves word for its next process, if not `/dev/shm`. Empty for none.
    pub witness_dir: Option<PathBuf>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GatewayConfig {
    pub http_listen: String,
    /// A certificate that browsers trust. Without it, HTTPS shows the node's own.
    pub tls: Option<TlsFiles>,
    /// Addresses of regional aggregators. The gateway dials these and all that have registered.
    #[serde(default)]
    pub aggregators: Vec<String>,
    /// If given, the only regionals that it dials besides `aggregators`, as `NAME` or `region:NAME`.
    pub allowed_aggregators: Option<Vec<String>>,
    /// Threads that parse requests and write answers; by default one for each core, up to 4.
    pub threads: Option<usize>,
    /// An MGF file that the web page offers as its example, in place of the built-in one.
    pub example: Option<PathBuf>,
    /// Makes the web page say that the labs were filled with generated spectra.
    // It keeps visitors from taking made-up matches for real ones, which is nothing to measure. It
    // is off because real labs hold real spectra. `up` turns it on when it fills the labs from the
    // generator of journal/generator.md.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub generated_data: bool,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AggregatorConfig {
    /// Labs, lower aggregators and gateways all dial this address.
    pub listen: String,
    /// Where other nodes are told to dial it. By default that is `listen`, with the host from which
    /// it calls the directory in place of `0.0.0.0`.
    pub address: Option<String>,
    /// By default that of its `parents`, or of the leaves that list it.
    pub region: Option<String>,
    /// By default it is a leaf if it lists `parents`.
    pub tier: Option<Tier>,
    /// Addresses in the tier above. A leaf dials these and all the regionals of its region.
    #[serde(default)]
    pub parents: Vec<String>,
    /// Whether labs may dial it. By default they may until another aggregator has dialled it.
    pub accepts_labs: Option<bool>,
    /// Where to serve `/healthz` and `/metrics`.
    pub status_listen: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Tier {
    Leaf,
    Regional,
}

impl AggregatorConfig {
    pub(crate) fn is_top_tier(&self) -> bool {
        self.parents.is_empty() && self.tier != Some(Tier::Leaf)
    }

    fn check(&self) -> anyhow::Result<()> {
        ensure!(
            self.tier != Some(Tier::Regional) || self.parents.is_empty(),
            "a regional aggregator has no `parents`"
        );
        let has_port = |address: &String| {
            address.rsplit_once(':').is_some_and(|(host, port)| {
                !host.is_empty() && !host.contains('/') && port.parse::<u16>().is_ok()
            })
        };
        ensure!(
            self.address.as_ref().is_none_or(has_port),
            "`address` must be a host and a port, such as m0.example:7300"
        );
        self.region
            .iter()
            .try_for_each(|region| directory::check_name(region))
            .context("`region` is wrong")
    }
}

impl NodeConfig {
    pub fn load(path: &Path) -> anyhow::Result<NodeConfig> {
        let failure = || format!("cannot read the node configuration {}", path.display());
        toml::from_str(&std::fs::read_to_string(path).with_context(failure)?).with_context(failure)
    }

    /// Refuses the settings with which a node would start, and then abort or never answer.
    pub fn check(&self) -> anyhow::Result<()> {
        ensure!(!self.directory.is_empty(), "`directory` must list the directory's replicas");
        for (key, pause) in
            [("wake_interval_ms", self.tuning.wake_interval_ms), ("tick_ms", self.tuning.tick_ms)]
        {
            ensure!(pause <= MAX_PAUSE_MS, "`{key}` must be at most {MAX_PAUSE_MS}, not {pause}");
        }
        if let RoleConfig::Gateway(gateway) = &self.role {
            ensure!(
                gateway.threads.is_none_or(|threads| (1..=MAX_THREADS).contains(&threads)),
                "`threads` must be from 1 to {MAX_THREADS}; leave it out for the default"
            );
            ensure!(
                !gateway.aggregators.is_empty() || gateway.allowed_aggregators != Some(Vec::new()),
                "`aggregators` must list regionals if `allowed_aggregators` is empty"
            );
        }
        if let RoleConfig::Aggregator(aggregator) = &self.role {
            aggregator.check()?;
        }
        if let RoleConfig::Lab(lab) = &self.role {
            ensure!(
                !lab.leaves.is_empty() || lab.allowed_leaves != Some(Vec::new()),
                "`leaves` must list some if `allowed_leaves` is empty"
            );
            let allowed = lab.allowed_leaves.iter().flatten();
            let allowed =
                allowed.map(|it| it.strip_prefix(directory::tree::REGION_PREFIX).unwrap_or(it));
            for name in allowed.chain(lab.region.as_deref()) {
                directory::check_name(name).with_context(|| {
                    format!("`region` and `allowed_leaves` take names, which {name:?} is not")
                })?;
            }
            ensure!(lab.scrub_every_s != Some(0), "`scrub_every_s` must be at least 1");
        }
        Ok(())
    }

    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        files::replace(path, toml::to_string_pretty(self)?.as_bytes(), files::Access::AsBefore)
            .with_context(|| format!("cannot write {}", path.display()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(settings: &str) -> Result<Tuning, toml::de::Error> {
        let file = format!(
            "data_dir = 'd'\ndirectory = ['a:1']\n[role.aggregator]\nlisten = 'a:2'\n\
             [net]\nauthority = 'a'\ncertificate = 'c'\nkey = 'k'\n[tuning]\n{}",
            settings.replace(' ', "\n")
        );
        toml::from_str(&file).map(|config: NodeConfig| config.tuning)
    }

    #[test]
    fn a_setting_loads_and_an_unknown_one_is_named() {
        let expected = Tuning { tick_ms: 5, hedge_after_ms: 9, ..Tuning::default() };
        assert_eq!(read("tick_ms=5 hedge_after_ms=9").unwrap(), expected);
        for unknown in ["tik_ms", "nap_ms", "labs_per_first_wave_lab"] {
            let error = read(&format!("{unknown}=5")).unwrap_err().to_string();
            assert!(error.contains(&format!("unknown field `{unknown}`")), "{error}");
        }
    }
}
