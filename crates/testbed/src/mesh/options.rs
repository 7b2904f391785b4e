//! What kind of mesh to build. These are the flags that `up` and `bench mesh` share.

use std::path::PathBuf;

use generator::{MassSlice, World};
use serde::{Deserialize, Serialize};

use super::LaunchError;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, clap::Args)]
pub struct MeshOptions {
    /// How many labs.
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u32).range(1..=10_000))]
    pub labs: u32,
    /// Fill the labs with this many generated spectra on average. Their sizes differ tenfold.
    #[arg(long, default_value_t = 0)]
    pub spectra_per_lab: u64,
    /// How many researchers get a token.
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u32).range(1..=100_000))]
    pub researchers: u32,
    /// The simulated network: `lan`, `global`, `measured`, or a profile's file.
    #[arg(long, default_value = "lan")]
    pub wan: String,
    /// Decides every generated spectrum.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Nodes watch `faults.toml` in the mesh's folder for simulated partitions.
    // It lets a test cut links; its cost was not measured. It is off because nodes must then watch
    // a file. Turn it on to stage partitions, as in journal/faults.md.
    #[arg(long)]
    pub network_faults: bool,

    /// The spectra of each lab, in place of sizes around --spectra-per-lab. `45x100000,3x12000000`
    /// stands for 45 labs of one size and 3 of another.
    #[arg(long, value_parser = parse_lab_sizes, default_value = "", hide_default_value = true)]
    #[arg(value_name = "SPECTRA", help_heading = "Labs")]
    #[serde(default)]
    pub lab_sizes: LabSizes,
    /// Keep only this share of every lab's spectra, in a few narrow ranges of precursors, and put all
    /// queries there. A query meets as many candidates as in whole labs, whose sizes the flags still give.
    #[arg(long, value_name = "SHARE", help_heading = "Labs")]
    pub mass_slice: Option<f64>,
    /// The most spectra in each of the deposits that a lab starts with.
    #[arg(long, default_value_t = usual_deposit_size(), value_name = "SPECTRA", help_heading = "Labs")]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=10_000_000))]
    #[serde(default = "usual_deposit_size")]
    pub deposit_size: u64,
    /// Which peaks of generated library spectra to store.
    #[arg(long, value_enum, default_value_t = StoredPeaks::Auto, help_heading = "Labs")]
    pub peaks: StoredPeaks,
    /// The share of labs that hold only a narrow band of masses.
    #[arg(long, default_value_t = 0.0, value_name = "SHARE", help_heading = "Labs")]
    pub specialists: f64,
    /// Labs answer only standard searches, within a daily budget, as a lab that joins does. Without
    /// it they trust every researcher. `bench mesh` always guards its labs.
    // It makes a test mesh decline what a real one would, for about 1.2% more CPU. It is off so
    // that every option can be tried. Turn it on to test access or privacy. See journal/access.md.
    #[arg(long, help_heading = "Labs")]
    #[serde(default)]
    pub guarded: bool,
    /// Labs publish no summary, so that no score ceiling can rule them out.
    // It gains no speed, and is off because real labs send summaries by default. Turn it on to see
    // what ceilings save: 61.8% of the pairs at a floor of 0.7 (journal/routing-and-ceilings.md).
    #[arg(long, help_heading = "Labs")]
    pub withhold_summaries: bool,
    /// Nodes for each lab.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=16), help_heading = "Labs")]
    pub lab_replicas: u32,
    /// This many labs, those with the most candidates for crowded queries, get --hot-lab-replicas.
    #[arg(long, default_value_t = 0, help_heading = "Labs")]
    pub hot_labs: u32,
    /// Nodes for each of the --hot-labs.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..=16), help_heading = "Labs")]
    pub hot_lab_replicas: u32,

    /// 3 or 5.
    #[arg(long, default_value_t = 3, help_heading = "Tiers")]
    pub directory_replicas: u32,
    /// The most labs that have one leaf aggregator as their first choice. [default: 32, or 128
    /// with over 1,000 labs on one machine]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..), help_heading = "Tiers")]
    pub fan_out: Option<u32>,
    /// Gateways in each region. A mesh has at least two in all.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=64), help_heading = "Tiers")]
    pub gateways_per_region: u32,
    /// Regional aggregators in each region that has labs.
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u32).range(1..=64), help_heading = "Tiers")]
    pub regionals_per_region: u32,
    /// A gateway dials only so many of each region's regionals. [default: all]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..), help_heading = "Tiers")]
    pub regionals_per_gateway: Option<u32>,
    /// Overrides a setting of the nodes, as in `gateway.threads=4` or `all.tick_ms=50`. WHO is
    /// `all`, `directory`, `gateway`, `regional`, `leaf`, `lab`, or a node's name.
    #[arg(long, value_name = "WHO.KEY=VALUE", help_heading = "Tiers")]
    pub set: Vec<String>,

    /// Spreads the mesh over these machines. Run the same command on each, with its own --machine.
    #[arg(long, value_delimiter = ',', requires = "authority", help_heading = "Several machines")]
    pub hosts: Vec<String>,
    /// This machine's place in --hosts, from 0.
    #[arg(long, default_value_t = 0, help_heading = "Several machines")]
    pub machine: usize,
    /// Use the certificate authority in this folder. All machines need the same one.
    #[arg(long, value_name = "DIR", help_heading = "Several machines")]
    pub authority: Option<PathBuf>,
    /// Nodes listen on the ports from this one up. [default: any free ones; 7400 with --hosts]
    #[arg(long, help_heading = "Several machines")]
    pub base_port: Option<u16>,
    /// Put labs wherever that evens out the machines' memory and CPU, and not in the regions by turns.
    // At full size it kept every machine under 159.5 million spectra, against a mean of 156.25; by
    // turns, regions differ by about 4%. It is off because one machine has nothing to even out.
    // Turn it on when labs nearly fill several, as `bench scale` does. See
    // journal/full-size-run.md.
    #[arg(long, help_heading = "Several machines")]
    #[serde(default)]
    pub pack_labs: bool,
    /// The time that a query takes on each machine, in any unit, as `bench machine` measures it.
    /// Slow machines then get fewer and larger labs, and no gateway or regional.
    #[arg(long, value_delimiter = ',', value_name = "TIME", help_heading = "Several machines")]
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub machine_times: Vec<f64>,
    /// Put each lab's leaves, and each gateway's researchers, on other machines of their region.
    /// Gateways then serve HTTPS.
    // It puts every hop on a real link, which gains realism and no speed. It is off because it
    // needs several machines in each region. Turn it on with --real-network. See
    // journal/real-network.md.
    #[arg(long, help_heading = "Several machines")]
    #[serde(default)]
    pub apart: bool,
    /// Simulate nothing, because the machines' own network is like --wan. It still gives the regions.
    // It shows what the simulator hides: at first 53% of the batches were good, against 100%. It is
    // off because nearby machines have no such delays. Turn it on if their links have them. See
    // journal/real-network.md.
    #[arg(long, conflicts_with = "network_faults", help_heading = "Several machines")]
    #[serde(default)]
    pub real_network: bool,
    /// A folder on another disk. It takes some labs' data, in proportion to its free space.
    #[arg(long, value_name = "DIR", help_heading = "Several machines")]
    pub second_dir: Option<PathBuf>,
}

/// A large lab starts with several deposits, so that many cores can fill it.
fn usual_deposit_size() -> u64 {
    250_000
}

/// Under this name, the list is one value to the parser of flags.
type LabSizes = Vec<u64>;

fn parse_lab_sizes(text: &str) -> Result<LabSizes, std::num::ParseIntError> {
    let mut sizes = Vec::new();
    for part in text.split_terminator(',') {
        let (labs, spectra) = part.split_once('x').unwrap_or(("1", part));
        sizes.extend(std::iter::repeat_n(spectra.parse::<u64>()?, labs.parse::<u16>()?.into()));
    }
    Ok(sizes)
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum StoredPeaks {
    /// `all` up to a million spectra in the mesh, and `prepared` beyond.
    Auto,
    /// Every peak, as an instrument would give them.
    All,
    /// Only the peaks that preparation keeps, at its precision, which saves disk.
    Prepared,
}

impl Default for MeshOptions {
    fn default() -> MeshOptions {
        use clap::{Args, FromArgMatches};
        let flags = MeshOptions::augment_args(clap::Command::new("mesh"));
        MeshOptions::from_arg_matches(&flags.get_matches_from(["mesh"]))
            .expect("every flag has a default")
    }
}

impl MeshOptions {
    /// From 0 at up to 20 labs for each of this machine's cores, to 1 at 60.
    pub(super) fn crowding(&self) -> f64 {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let labs_per_core = f64::from(self.labs) / (cores * self.hosts.len().max(1)) as f64;
        ((labs_per_core - 20.0) / 40.0).clamp(0.0, 1.0)
    }

    /// Every leaf wakes for every batch, which is dear on a crowded machine. The plan must come out
    /// the same for whoever reads the options, so this does not count cores.
    pub(super) fn fan_out(&self) -> u32 {
        let is_crowded = self.hosts.is_empty() && self.labs > 1000;
        self.fan_out.unwrap_or(if is_crowded { 128 } else { 32 })
    }

    pub(super) fn slice(&self) -> Option<MassSlice> {
        let share = self.mass_slice.filter(|&share| share < 1.0)?;
        Some(MassSlice::new(&World::new(self.seed), share))
    }

    /// How many spectra each lab starts with, if it is whole.
    pub fn spectra_of_labs(&self) -> Vec<u64> {
        match self.lab_sizes.as_slice() {
            [] => generator::lab_sizes(self.seed, self.labs as usize, self.spectra_per_lab),
            sizes => sizes.to_vec(),
        }
    }

    pub fn mean_spectra_per_lab(&self) -> u64 {
        self.spectra_of_labs().iter().sum::<u64>() / u64::from(self.labs)
    }

    pub fn prepared_only(&self) -> bool {
        match self.peaks {
            StoredPeaks::Auto => self.spectra_of_labs().iter().sum::<u64>() > 1_000_000,
            peaks => peaks == StoredPeaks::Prepared,
        }
    }

    pub(super) fn validate(&self) -> Result<(), LaunchError> {
        let problem = if ![3, 5].contains(&self.directory_replicas) {
            "--directory-replicas must be 3 or 5"
        } else if !(0.0..=1.0).contains(&self.specialists) {
            "--specialists must be between 0 and 1"
        } else if self.mass_slice.is_some_and(|f| !(MassSlice::LEAST_SHARE..=1.0).contains(&f)) {
            "--mass-slice must be between 0.0005 and 1"
        } else if self.mass_slice.is_some() && self.specialists > 0.0 {
            "--mass-slice does not go with --specialists"
        } else if ![0, self.labs as usize].contains(&self.lab_sizes.len()) {
            "--lab-sizes must give one size for each of the --labs"
        } else if self.machine >= self.hosts.len().max(1) {
            "--machine must be a place in --hosts, from 0"
        } else if ![0, self.hosts.len()].contains(&self.machine_times.len())
            || !self.machine_times.iter().all(|time| time.is_normal() && *time > 0.0)
        {
            "--machine-times must give one time above 0 for each machine"
        } else if !self.machine_times.is_empty() && !self.pack_labs {
            "--machine-times needs --pack-labs"
        } else {
            return Ok(());
        };
        Err(LaunchError::Options(problem.to_owned()))
    }

    /// The first flag that would give the nodes other data than `earlier` did.
    pub(super) fn conflict_with(&self, earlier: &MeshOptions) -> Option<String> {
        let [ours, theirs] = [self, earlier].map(|options| {
            [
                format!("--labs {}", options.labs),
                format!("--spectra-per-lab {}", options.spectra_per_lab),
                format!("--lab-sizes {:?}", options.lab_sizes),
                format!("--seed {}", options.seed),
                format!("--mass-slice {}", options.mass_slice.unwrap_or(1.0)),
                format!("--deposit-size {}", options.deposit_size),
                format!("--pack-labs {}", if options.pack_labs { "on" } else { "off" }),
                format!("--machine-times {:?}", options.machine_times),
                format!("--apart {}", if options.apart { "on" } else { "off" }),
                format!("--peaks {}", if options.prepared_only() { "prepared" } else { "all" }),
                format!("--specialists {}", options.specialists),
                format!("--directory-replicas {}", options.directory_replicas),
                format!("--machine {}", options.machine),
            ]
        });
        theirs.into_iter().zip(ours).find(|(theirs, ours)| theirs != ours).map(|pair| pair.0)
    }
}
