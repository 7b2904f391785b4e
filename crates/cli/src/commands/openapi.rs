//! `spectramesh openapi`: what a gateway serves at `/openapi.json`, without needing a gateway.

use std::process::ExitCode;

#[derive(clap::Args)]
pub struct Arguments {}

pub fn run(_: Arguments) -> anyhow::Result<ExitCode> {
    println!("{}", api::openapi().to_pretty_json()?);
    Ok(ExitCode::SUCCESS)
}
