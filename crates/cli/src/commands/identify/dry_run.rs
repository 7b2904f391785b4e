//! `identify --dry-run`.

use std::process::ExitCode;

use anyhow::Context;
use api::Coverage;
use client::budget::{Cost, left_for, shortfall};
use client::identification::Settings;
use client::{Credentials, Gateways, printable};
use serde_json::json;

use super::{Arguments, INCOMPLETE};

pub fn run(
    arguments: &Arguments,
    settings: &Settings,
    credentials: Credentials,
) -> anyhow::Result<ExitCode> {
    let gateways = Gateways::new(credentials)?;
    let budgets = client::runtime()?.block_on(gateways.budgets());
    let budgets = budgets.context("the mesh does not say what is left of your budget")?;
    let cost = Cost::of(settings);
    eprintln!(
        "The run takes up to {} spectra of your budget at each guarded lab: {} for the spectra and \
         their decoys, and {} to look up the proteins.{}",
        cost.total(),
        cost.searches,
        cost.lookups,
        if arguments.variants { " --variants takes more." } else { "" }
    );
    let shortfall = shortfall(&budgets, &settings.request, cost);
    match (&shortfall, left_for(&budgets, &settings.request).next()) {
        (Some(shortfall), _) => eprintln!("warning: {shortfall}"),
        (None, Some((left, lab))) => {
            eprintln!("That fits. The least that is left is {left}, at {}.", printable(lab));
        }
        (None, None) => eprintln!("No lab that answered gives you a budget."),
    }
    for (lab, reason) in budgets.missing.iter().filter(|it| it.1 != Coverage::SUSPENDED) {
        eprintln!("  {} did not say what is left: {}", printable(lab), printable(reason));
    }
    if arguments.json {
        let (left, missing) = (&budgets.left, &budgets.missing);
        let fits = shortfall.is_none();
        println!(
            "{}",
            json!({"cost": cost.total(), "fits": fits, "left": left, "missing": missing})
        );
    }
    Ok(if shortfall.is_some() { ExitCode::from(INCOMPLETE) } else { ExitCode::SUCCESS })
}
