//! `spectramesh status`: the directory, the tiers and the labs.

use std::path::PathBuf;
use std::process::ExitCode;

use admin::{AdminFolder, LabLine, NodeLine, Overview, ReplicaLine};
use anyhow::Context;

use crate::diagnosis;

/// With more lines than this, a table shows only those in trouble.
const SHORT_TABLE: usize = 40;

/// Exits with 0 if all is well, and with 2 if anything is in trouble. A lab is well only if every
/// gateway covers it.
#[derive(clap::Args)]
pub struct Arguments {
    /// The administrator's folder, or the one that `spectramesh up` runs in.
    #[arg(long, value_name = "DIR", env = "SPECTRAMESH_MESH")]
    mesh: PathBuf,
    /// List every node and lab, however many there are.
    #[arg(long)]
    all: bool,
    /// Say what is wrong with this lab, since when, and what to do. Exits with 2 if anything is.
    #[arg(long, value_name = "NAME", conflicts_with = "all")]
    lab: Option<String>,
    /// Print one JSON object.
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let overview = runtime.block_on(AdminFolder::open(&arguments.mesh)?.settled_overview())?;
    if let Some(name) = &arguments.lab {
        return explain(&overview, name, arguments.json);
    }
    if arguments.json {
        println!("{}", serde_json::to_string(&overview)?);
    } else {
        print_directory(&overview.directory);
        print_tiers(&overview.nodes, arguments.all);
        super::releases::print(&overview.releases, arguments.all);
        print_members(&overview, arguments.all);
        overview.warning.iter().for_each(|warning| println!("\nWARNING: {warning}"));
    }
    Ok(ExitCode::from(if overview.healthy { 0 } else { 2 }))
}

fn explain(overview: &Overview, name: &str, json: bool) -> anyhow::Result<ExitCode> {
    let labs = overview.labs.as_ref().with_context(|| {
        format!(
            "no lab can be looked up, because {}; see `spectramesh status`",
            overview.why_no_labs()
        )
    })?;
    let lab = labs.iter().find(|lab| lab.name == name).with_context(|| {
        format!("no lab is named {name}; `spectramesh status --all` lists those that have joined")
    })?;
    let healthy = lab.diagnosis.findings.is_empty();
    if json {
        let mut object = serde_json::to_value(lab)?;
        object["healthy"] = healthy.into();
        println!("{object}");
    } else {
        diagnosis::print(name, &lab.diagnosis);
        println!("It has {} deposits, with {} spectra.", lab.deposits, lab.spectra);
        lab.node_warnings.iter().for_each(|warning| println!("Warning from {warning}."));
        lab.warnings.iter().for_each(|warning| println!("Warning: {warning}."));
        if !lab.contact.is_empty() {
            println!("Contact: {}", client::printable(&lab.contact));
        }
    }
    Ok(ExitCode::from(if healthy { 0 } else { 2 }))
}

fn print_directory(replicas: &[ReplicaLine]) {
    println!("Directory");
    for ReplicaLine { address, state, term, applied, trouble, .. } in replicas {
        let position =
            term.zip(*applied).map(|(term, entry)| format!("term {term}, entry {entry}"));
        let remarks: Vec<_> = position.into_iter().chain(trouble.clone()).collect();
        println!("  {address:28} {state:12} {}", remarks.join("; "));
    }
}

fn print_tiers(nodes: &[NodeLine], all: bool) {
    println!("\nTiers");
    if nodes.is_empty() {
        println!("  No gateway or aggregator has checked in.");
    }
    for tier in nodes.chunk_by(|one, other| one.tier == other.tier) {
        let well = tier.iter().filter(|node| node.trouble.is_none()).count();
        println!("  {}: {well} of {} well", tier[0].tier, tier.len());
        for NodeLine { name, labs_up, trouble, region, address, draining, .. } in tier {
            if all || nodes.len() <= SHORT_TABLE || trouble.is_some() {
                let state = trouble.as_deref().unwrap_or(if *draining { "draining" } else { "ok" });
                let place = region.as_ref().zip(address.as_ref());
                let place = place.map(|(region, address)| format!("   in {region}, at {address}"));
                println!("    {name:26} {labs_up:5} labs   {state}{}", place.unwrap_or_default());
            }
        }
    }
}

fn print_members(overview: &Overview, all: bool) {
    let (Some(labs), Some(researchers)) = (&overview.labs, overview.researchers) else {
        return println!("\nThe labs cannot be listed while {}.", overview.why_no_labs());
    };
    let members = || labs.iter().filter(|lab| !lab.revoked);
    println!(
        "\nLabs: {} of {} well, with {} spectra",
        members().filter(|lab| lab.trouble.is_none()).count(),
        members().count(),
        members().map(|lab| lab.spectra).sum::<u64>(),
    );
    for LabLine {
        name,
        deposits,
        retired,
        spectra,
        revoked,
        has_left,
        suspended,
        trouble,
        diagnosis,
        ..
    } in labs
    {
        let has_findings = !revoked && !diagnosis.findings.is_empty();
        if all || labs.len() <= SHORT_TABLE || trouble.is_some() || has_findings {
            let gone = if *has_left { "has left" } else { "revoked" };
            let member = if *suspended { "suspended" } else { "ok" };
            let state = trouble.as_deref().unwrap_or(if *revoked { gone } else { member });
            let retired =
                if *retired > 0 { format!(" ({retired} retired)") } else { String::new() };
            println!("  {name:28} {deposits:5} deposits {spectra:10} spectra   {state}{retired}");
        }
        if has_findings {
            let findings = diagnosis::in_short(&diagnosis.findings);
            println!("      {findings}: see `spectramesh status --lab {name}`");
        }
    }
    print_conduct(labs, all);
    println!("\nResearchers: {researchers}");
}

fn print_conduct(labs: &[LabLine], all: bool) {
    // After an upgrade every lab has this one, and it would drown the others.
    let is_folded = |warning: &String| {
        !all && labs.len() > SHORT_TABLE && warning.contains(spectra::Revision::WARNING)
    };
    let folded = labs.iter().filter(|lab| lab.node_warnings.iter().any(is_folded)).count();
    if folded > 0 {
        println!(
            "  At {folded} labs, {}. Their curators should send those again with --replace; --all \
             names them.",
            spectra::Revision::WARNING
        );
    }
    for LabLine { name, suspended, warnings, node_warnings, .. } in
        labs.iter().filter(|lab| !lab.revoked)
    {
        node_warnings
            .iter()
            .filter(|it| !is_folded(it))
            .for_each(|warning| println!("  Warning from {warning}."));
        warnings.iter().for_each(|warning| println!("  Warning about {name}: {warning}."));
        if *suspended {
            println!(
                "  {name} is suspended; `spectramesh admin reinstate-lab {name}` ends the \
                 suspension."
            );
        } else if !warnings.is_empty() {
            println!("  `spectramesh admin suspend-lab {name}` leaves it out of all searches.");
        }
    }
}
