//! `spectramesh lookup`: which labs hold a peptide.

use std::cmp::Reverse;
use std::fmt::Write;
use std::process::ExitCode;

use anyhow::ensure;
use api::{LabCount, LookupAnswer, LookupRequest};
use client::{Gateways, printable};

use super::search::{INCOMPLETE, fail_for_want_of_labs};
use crate::connection::Connection;

#[derive(clap::Args)]
pub struct Arguments {
    /// In ProForma, as in LVNELTEFAK or `PEM[Oxidation]K`. Modifications count; the charge does not.
    peptide: String,
    /// Print the gateway's answer as JSON.
    #[arg(long)]
    json: bool,
    /// How long to wait for slow labs [default: 1000].
    #[arg(long, value_name = "MS")]
    deadline_ms: Option<i64>,
    /// Exit with 3 if a lab is not covered.
    // It lets a script tell "nobody has it" from "a lab was missing", which is nothing to measure.
    // It is off because some lab is often stalled. Turn it on when absence matters. See
    // journal/whole-runs.md.
    #[arg(long)]
    require_complete: bool,
    #[command(flatten)]
    connection: Connection,
    /// With --mesh: as which of its researchers [default: the first].
    #[arg(long, value_name = "NAME")]
    researcher: Option<String>,
}

#[tokio::main(flavor = "current_thread")]
pub async fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let Arguments { peptide, json, deadline_ms, require_complete, connection, researcher } =
        arguments;
    let gateways = Gateways::new(connection.to_gateways(researcher.as_deref())?)?;
    let answer = gateways.lookup(&LookupRequest { peptide, deadline_ms }).await?;
    let has_no_lab = answer.coverage.covered.is_empty();
    let falls_short = has_no_lab || require_complete && !answer.coverage.has_all_wanted();
    // Saying that no lab holds it would be taken for an answer about the peptide that was meant.
    let is_misspelt = answer.labs.is_empty() && !answer.warnings.is_empty() && !falls_short;
    if json {
        println!("{}", serde_json::to_string(&answer)?);
    } else if !is_misspelt {
        print!("{}", describe(&answer)?);
    }
    let warnings = printable(&answer.warnings.join(" ")).to_string();
    ensure!(!is_misspelt, "the peptide may be misspelt. {warnings}");
    if !warnings.is_empty() {
        eprintln!("warning: {warnings}");
    }
    if has_no_lab {
        return Ok(fail_for_want_of_labs());
    }
    Ok(if falls_short { ExitCode::from(INCOMPLETE) } else { ExitCode::SUCCESS })
}

fn describe(answer: &LookupAnswer) -> Result<String, std::fmt::Error> {
    let LookupAnswer { status, coverage, peptide, labs, contacts, .. } = answer;
    let contact = |lab| printable(contacts.get(lab).map_or("", String::as_str));
    let (covered, missing) = (coverage.covered.len(), coverage.missing.len());
    let mut text = String::new();
    writeln!(text, "{} is at {} of the {covered} labs covered.", printable(peptide), labs.len())?;
    let mut labs = Vec::from_iter(labs);
    labs.sort_by_key(|count| Reverse(count.spectra));
    if let Some(width) = labs.iter().map(|count| count.lab.len()).max() {
        writeln!(text, "\n{:width$}  {:>9}  contact", "lab", "spectra")?;
        for LabCount { lab, spectra } in labs {
            writeln!(text, "{lab:width$}  {spectra:>9}  {}", contact(lab))?;
        }
    }
    writeln!(text, "\n{}: {covered} of {} labs covered.", status.as_str(), covered + missing)?;
    for (lab, reason) in &coverage.missing {
        writeln!(text, "{lab} is missing ({reason}), and may hold it. {}", contact(lab))?;
    }
    for declined in &coverage.declined {
        writeln!(text, "{}", printable(&declined.detail))?;
    }
    if coverage.stale_members {
        writeln!(
            text,
            "The gateway has not heard from the directory lately; a new lab may be unlisted."
        )?;
    }
    Ok(text)
}
