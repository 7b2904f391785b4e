//! `spectramesh inspect`: what a file holds, without a mesh.

use std::path::{Path, PathBuf};

use std::process::ExitCode;

use client::report::printable;
use formats::{DEFAULT_MAX_Q, FileError, Identifications, Inspection, Problem, Summary};
use serde_json::json;

use crate::depositor::FixedModifications;

#[derive(clap::Args)]
pub struct Arguments {
    /// Spectra (MGF, mzML, mzXML, MSP, sptxt, mzSpecLib text, blib, dlib, elib or a TSV or Parquet library)
    /// or identifications (pepXML,
    /// mzIdentML, mzTab, TSV or PIN), gzipped or not.
    file: PathBuf,
    #[command(flatten)]
    fixed: FixedModifications,
    /// Print one JSON object.
    #[arg(long)]
    json: bool,
}

/// Fails when the file cannot be read to its end. Faulty entries alone are reported, but are no failure.
pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let mut outcome = formats::inspect(&arguments.file, arguments.fixed.rules());
    if let Err(FileError::UnknownFormat { identifications: true, .. }) = outcome {
        match summarise(&arguments.file) {
            Ok(summary) => {
                print_identifications(&arguments, &summary);
                return Ok(ExitCode::SUCCESS);
            }
            Err(error) => outcome = Err(error),
        }
    }
    let inspection = match outcome {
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

/// With the usual cut, if one can be made.
fn summarise(file: &Path) -> Result<Summary, FileError> {
    let read = |max_q| Identifications::read(formats::open(file)?, &file.to_string_lossy(), max_q);
    Ok(read(Some(DEFAULT_MAX_Q)).or_else(|_| read(None))?.summary().clone())
}

fn print_identifications(arguments: &Arguments, summary: &Summary) {
    let Summary { format, runs, confidence, matches, passing, lowest_q, .. } = summary;
    let passing = lowest_q.map_or(0, |_| *passing);
    if arguments.json {
        let described = json!({
            "format": format, "spectra": 0, "annotated": 0, "problems": [], "whole": true,
            "runs": runs, "matches": matches, "q_values": confidence.to_string(),
            "lowest_q": lowest_q, "passing": passing,
        });
        return println!("{described}");
    }
    println!("file         {}", arguments.file.display());
    println!("format       {format}");
    println!("runs         {}", printable(&Vec::from_iter(runs.iter().cloned()).join(", ")));
    println!("matches      {matches} of the first rank");
    println!("q-values     {confidence}");
    if let Some(lowest_q) = lowest_q {
        println!(
            "passing      {passing} at a q-value of {DEFAULT_MAX_Q}; the lowest is {lowest_q:.4}"
        );
    }
    println!("It holds no spectra. Deposit its run, and give this file with --identifications.");
}

fn as_json(inspection: &Inspection) -> serde_json::Value {
    let lines = |problems: &[Problem]| Vec::from_iter(problems.iter().map(Problem::to_string));
    json!({
        "format": inspection.format.to_string(),
        "spectra": inspection.spectra,
        "annotated": inspection.annotated,
        "decoys": inspection.decoys,
        "corrected_precursors": inspection.corrected_precursors,
        "left_out": inspection.left_out,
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
    if inspection.corrected_precursors > 0 {
        println!(
            "precursors   {} get their peptide's m/z in a deposit",
            inspection.corrected_precursors
        );
    }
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
