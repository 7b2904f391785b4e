//! `spectramesh inspect`: what a file holds, without a mesh.

use std::path::PathBuf;
use std::process::ExitCode;

use formats::{Inspection, Problem};
use serde_json::json;

use crate::depositor::FixedModifications;

#[derive(clap::Args)]
pub struct Arguments {
    /// An MGF, mzML, MSP, sptxt or mzSpecLib text file, gzipped or not.
    file: PathBuf,
    #[command(flatten)]
    fixed: FixedModifications,
    /// Print one JSON object.
    #[arg(long)]
    json: bool,
}

/// Fails when the file cannot be read to its end. Faulty entries alone are reported, but are no failure.
pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let inspection = match formats::inspect(&arguments.file, arguments.fixed.rules()) {
        Ok(inspection) => inspection,
        Err(error) if arguments.json => {
            eprintln!("error: {error}");
            let problems = [error.to_string()];
            println!(
                "{}",
                json!({"spectra": 0, "annotated": 0, "problems": problems, "whole": false})
            );
            return Ok(ExitCode::FAILURE);
        }
        Err(error) => return Err(error.into()),
    };
    if arguments.json {
        println!("{}", as_json(&inspection));
    } else {
        print_summary(&arguments, &inspection);
    }
    Ok(if inspection.whole { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn as_json(inspection: &Inspection) -> serde_json::Value {
    let lines = |problems: &[Problem]| Vec::from_iter(problems.iter().map(Problem::to_string));
    json!({
        "format": inspection.format.to_string(),
        "spectra": inspection.spectra,
        "annotated": inspection.annotated,
        "decoys": inspection.decoys,
        "problems": lines(&inspection.problems),
        "problem_count": inspection.problem_count,
        "warnings": lines(&inspection.warnings),
        "whole": inspection.whole,
    })
}

fn print_summary(arguments: &Arguments, inspection: &Inspection) {
    println!("file         {}", arguments.file.display());
    println!("format       {}", inspection.format);
    println!("MS2 spectra  {}", inspection.spectra);
    println!("annotated    {}", inspection.annotated);
    println!("decoys       {}", inspection.decoys);
    println!("problems     {}", inspection.problem_count);
    for problem in &inspection.problems {
        println!("  {problem}");
    }
    let unlisted = inspection.problem_count - inspection.problems.len() as u64;
    if unlisted > 0 {
        println!("  and {unlisted} more");
    }
    for warning in &inspection.warnings {
        println!("warning      {warning}");
    }
}
