//! `spectramesh searches`: who searched a lab.

use std::process::ExitCode;

use api::Searcher;
use client::report::printable;
use time::OffsetDateTime;

use crate::depositor::LabChoice;

#[derive(clap::Args)]
pub struct Arguments {
    /// How many days to list. A lab keeps 90.
    #[arg(long, default_value_t = 7)]
    days: u32,
    /// Print one JSON object.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    lab: LabChoice,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let (runtime, lab) = arguments.lab.connect()?;
    let log = runtime.block_on(lab.searches(arguments.days))?;
    if arguments.json {
        println!("{}", serde_json::to_string(&log)?);
        return Ok(ExitCode::SUCCESS);
    }
    println!("day (UTC)   first  last      batches       spectra  researcher");
    for Searcher { researcher, first, last, batches, spectra } in &log.searchers {
        let first = OffsetDateTime::from_unix_timestamp(i64::try_from(*first)?)?;
        let last = OffsetDateTime::from_unix_timestamp(i64::try_from(*last)?)?;
        let [from, to] = [first, last].map(|at| format!("{:02}:{:02}", at.hour(), at.minute()));
        let (day, researcher) = (first.date(), printable(researcher));
        println!("{day}  {from}  {to}  {batches:10}  {spectra:12}  {researcher}");
    }
    Ok(ExitCode::SUCCESS)
}
