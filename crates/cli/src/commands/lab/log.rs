//! `spectramesh lab log`: who searched a lab.

use std::process::ExitCode;

use api::{DeclineCounts, OptionsUsed, SearchLogRow};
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
    println!(
        "day (UTC)   first  last      batches       spectra  budget used  declined  researcher"
    );
    for row in &log.searchers {
        let SearchLogRow { batches, spectra, budget_used, .. } = row;
        let first = OffsetDateTime::from_unix_timestamp(i64::try_from(row.first)?)?;
        let last = OffsetDateTime::from_unix_timestamp(i64::try_from(row.last)?)?;
        let [from, to] = [first, last].map(|at| format!("{:02}:{:02}", at.hour(), at.minute()));
        let (day, researcher) = (first.date(), printable(&row.researcher));
        let DeclineCounts { access, options, budget } = row.declined;
        let declined = access + options + budget;
        println!(
            "{day}  {from}  {to}  {batches:10}  {spectra:12}  {budget_used:11}  {declined:8}  {researcher}"
        );
        if declined > 0 {
            println!(
                "    declined: {access} blocked, {options} not standard, {budget} over budget"
            );
        }
        for OptionsUsed { options, batches } in &row.options {
            println!("    options of {batches} batches: {}", printable(options));
        }
    }
    println!("The budget is {} spectra a day for each researcher.", log.daily_budget);
    Ok(ExitCode::SUCCESS)
}
