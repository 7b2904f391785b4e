//! `spectramesh policy`: who may search a lab, and with which options.

mod unseen_names;

use std::collections::BTreeMap;
use std::process::ExitCode;

use anyhow::ensure;
use api::{BlockSpread, LabPolicy, Permission, PolicyChange, Sightings};

use crate::depositor::LabChoice;

/// The exit status when a change is saved, and may not yet keep out those whom it is meant for.
const NOT_EVERYWHERE: u8 = 3;
const UNRECORDED: &str = "the change is saved, but the directory has not noted it yet. Until it has, a \
                          node that is restored would follow the old policy. Repeat this command to check.";
const LOST: &str = "this node has lost changes of the policy, and answers nobody. Start the lab's other \
                    nodes. Or give what is missing again, and then run `spectramesh policy accept-loss`.";

#[derive(clap::Args)]
#[command(mut_args(|flag| flag.global(true)))]
#[command(after_help = "\
A researcher's own entry counts first, then those of their groups, and then the one for everyone.
To open the lab to one group alone:

  spectramesh policy allow --group consortium
  spectramesh policy block --everyone")]
pub struct Arguments {
    #[command(subcommand)]
    task: Option<Task>,
    /// Print one JSON object.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    lab: LabChoice,
}

#[derive(clap::Subcommand)]
enum Task {
    /// Show the policy. This is the default.
    Show,
    /// Answer their standard searches, within the daily budget.
    Allow(Who),
    /// Answer their searches with any options, and with no budget.
    Trust(Who),
    /// Decline all their searches.
    Block {
        #[command(flatten)]
        who: Who,
        /// Do not check that the lab has seen these names. A block is saved either way.
        #[arg(long)]
        ahead: bool,
    },
    /// Remove their entries, so that their groups or the entry for everyone decide.
    Remove(Who),
    /// Set how many spectra a researcher who is not trusted may send the lab in a day.
    Budget { spectra: u64 },
    /// Set which of the researchers that the lab answers get its sightings.
    Sightings {
        #[arg(value_name = "WHO", value_parser = ["everyone", "trusted", "off"])]
        who: String,
    },
    /// Answer again, although changes of the policy were lost. Give those again first.
    AcceptLoss,
}

#[derive(clap::Args)]
struct Who {
    /// Researchers, by the names that the mesh's administrator gave them.
    #[arg(value_name = "RESEARCHER", required_unless_present_any = ["group", "everyone"])]
    researchers: Vec<String>,
    /// A group that the mesh's administrator has made. Repeat the flag for several.
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    group: Vec<String>,
    /// All researchers who have no entry, and none of whose groups has one.
    #[arg(long)]
    everyone: bool,
}

impl Who {
    fn get(self, permission: Option<Permission>) -> PolicyChange {
        let entries =
            |names: Vec<String>| names.into_iter().map(|name| (name, permission)).collect();
        PolicyChange {
            everyone: permission.filter(|_| self.everyone),
            groups: entries(self.group),
            researchers: entries(self.researchers),
            ..PolicyChange::default()
        }
    }
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let accepts_loss = matches!(arguments.task, Some(Task::AcceptLoss));
    let checks_names = matches!(arguments.task, Some(Task::Block { ahead: false, .. }));
    let change = match arguments.task.unwrap_or(Task::Show) {
        Task::Show | Task::AcceptLoss => None,
        Task::Allow(who) => Some(who.get(Some(Permission::Standard))),
        Task::Trust(who) => Some(who.get(Some(Permission::Trusted))),
        Task::Block { who, .. } => Some(who.get(Some(Permission::Blocked))),
        Task::Remove(who) => {
            ensure!(
                !who.everyone,
                "there is always an entry for everyone; use allow, trust or block"
            );
            Some(who.get(None))
        }
        Task::Budget { spectra } => {
            Some(PolicyChange { daily_budget: Some(spectra), ..Default::default() })
        }
        Task::Sightings { who } => {
            let sightings = Some(serde_json::from_value(who.into())?);
            Some(PolicyChange { sightings, ..Default::default() })
        }
    };
    let (runtime, lab) = arguments.lab.connect()?;
    let policy = match &change {
        Some(change) => runtime.block_on(lab.change_policy(change))?,
        None if accepts_loss => runtime.block_on(lab.accept_lost_policy())?,
        None => runtime.block_on(lab.policy())?,
    };
    let unseen = change
        .as_ref()
        .filter(|_| checks_names)
        .and_then(|change| runtime.block_on(unseen_names::warning(&lab, change)));
    // The change is saved, so a failure to ask only means that nobody can tell.
    let spread = change.is_some_and(|change| change.blocks_anyone()).then(|| {
        let unknown = BlockSpread { heard_by_all: false, unheard_nodes: Vec::new() };
        runtime.block_on(lab.block_spread()).unwrap_or(unknown)
    });
    if arguments.json {
        println!("{}", serde_json::to_string(&Outcome { policy: &policy, spread: &spread })?);
    } else {
        print(&policy);
    }
    let warnings = [
        unseen,
        of_unreached(&policy),
        spread.as_ref().and_then(of_unheard),
        policy.unrecorded.then(|| UNRECORDED.to_owned()),
        policy.lost_changes.then(|| LOST.to_owned()),
    ];
    warnings.iter().flatten().for_each(|warning| eprintln!("warning: {warning}"));
    Ok(ExitCode::from(if warnings.iter().any(Option::is_some) { NOT_EVERYWHERE } else { 0 }))
}

#[derive(serde::Serialize)]
struct Outcome<'a> {
    #[serde(flatten)]
    policy: &'a LabPolicy,
    #[serde(flatten)]
    spread: &'a Option<BlockSpread>,
}

fn of_unreached(LabPolicy { unreached_nodes, .. }: &LabPolicy) -> Option<String> {
    (!unreached_nodes.is_empty()).then(|| {
        format!(
            "the change is saved, but these nodes of the lab could not be told: {}. Each gets it as \
             soon as it reaches another node. Stop any of them that runs and cannot, because it \
             still follows the old policy. One that has a name here, and no address, is missing from \
             this node's `peers`: add it. If it is gone for good, have the administrator revoke it, or \
             run `spectramesh lab settle --old-machine-is-stopped` once it is stopped.",
            unreached_nodes.join(", ")
        )
    })
}

fn of_unheard(BlockSpread { heard_by_all, unheard_nodes }: &BlockSpread) -> Option<String> {
    let who = match &unheard_nodes[..] {
        [] => "the lab cannot ask the directory which gateways and aggregators have heard of it"
            .to_owned(),
        names => {
            format!("these nodes have not confirmed that they heard of it: {}", names.join(", "))
        }
    };
    (!heard_by_all).then(|| {
        format!(
            "the block is saved, but {who}. One that has not heard gets no hits from a node of the lab \
             that has the block, but can still show a blocked researcher where the lab has no precursor. \
             It hears by itself once it is connected again. Repeat this command to check."
        )
    })
}

fn print(policy: &LabPolicy) {
    let LabPolicy { lab, everyone, groups, researchers, daily_budget, .. } = policy;
    let line = |who: &str, permission: &Permission| {
        let allowed = match permission {
            Permission::Blocked => "blocked: no searches",
            Permission::Standard => "allowed: standard searches, within the budget",
            Permission::Trusted => "trusted: any options, and no budget",
        };
        println!("  {who:32}  {allowed}");
    };
    let list = |kind: &str, entries: &BTreeMap<String, Permission>| {
        entries.iter().for_each(|(name, permission)| line(&format!("{kind} {name}"), permission));
    };
    println!("Who may search {lab}:");
    list("researcher", researchers);
    list("group", groups);
    let has_entries = !researchers.is_empty() || !groups.is_empty();
    line(if has_entries { "everyone else" } else { "everyone" }, everyone);
    println!("The budget is {daily_budget} spectra a day for each researcher.");
    let shown_to = match policy.sightings {
        Sightings::Everyone => "everyone who may search",
        Sightings::Trusted => "trusted researchers only",
        Sightings::Off => "nobody",
    };
    println!("Sightings are shown to {shown_to}.");
}
