//! `spectramesh deposit`: add files to a lab's library.

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::ensure;
use serde_json::json;

use crate::depositor::{LabChoice, Selection, blames_the_file, describe};

#[derive(clap::Args)]
pub struct Arguments {
    /// MGF with SEQ, MSP, sptxt, mzSpecLib text or blib, gzipped or not. Each is one deposit, saved
    /// whole or not at all. Depositing a file again adds nothing.
    #[arg(required = true, value_name = "FILE")]
    files: Vec<PathBuf>,
    /// The FILEs are runs (mzML, mzXML or MGF), and this pepXML, mzIdentML, mzTab, TSV or PIN
    /// from a search engine names their peptides.
    #[arg(long, value_name = "TABLE")]
    identifications: Option<PathBuf>,
    #[command(flatten)]
    selection: Selection,
    /// Deposit this release's reading of FILEs that an earlier release read differently, although
    /// that deposit was withdrawn or retired.
    // It lets a curator correct an old reading, which is nothing to measure. It is off because a
    // repeated command would publish withdrawn data again. Turn it on if the deposit was withdrawn
    // in order to replace it. See journal/bugs/F310-withdrawn-old-deposit-returns.md.
    #[arg(long)]
    replace_withdrawn: bool,
    /// End with one JSON object.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    lab: LabChoice,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let (runtime, lab) = arguments.lab.connect()?;
    let (mut saved, mut failed) = (Vec::new(), Vec::new());
    let mut files = arguments.files.iter();
    for file in files.by_ref() {
        let name = file.to_string_lossy();
        let readings = arguments.selection.prepare(file, arguments.identifications.as_deref());
        let sending = async {
            let choice = readings?.choose(&lab).await?;
            // The lab would refuse the same bytes, but cannot know that these hold the same spectra.
            ensure!(
                arguments.replace_withdrawn || !choice.follows_withdrawal,
                "{name} was deposited by an earlier release, and that deposit was withdrawn or \
                 retired. This release reads it differently. To publish that, add --replace-withdrawn"
            );
            choice.prepared.send(&lab).await
        };
        match runtime.block_on(sending) {
            Ok(receipt) => {
                println!("{}", describe(file, &receipt));
                let mut described = json!(receipt);
                described["file"] = json!(name);
                saved.push(described);
            }
            Err(error) => {
                eprintln!("error: {error:#}");
                failed.push(json!({"file": name, "error": format!("{error:#}")}));
                if !blames_the_file(&error) {
                    eprintln!("{name} is not confirmed. It is safe to run this command again.");
                    break;
                }
            }
        }
    }
    failed.extend(files.map(|file| json!({"file": file.to_string_lossy(), "error": "not tried"})));

    if arguments.json {
        // With a single file, the object is also that file's receipt.
        let mut outcome = match &saved[..] {
            [only] if failed.is_empty() => only.clone(),
            _ => json!({}),
        };
        outcome["deposits"] = json!(saved);
        outcome["failed"] = json!(failed);
        println!("{outcome}");
    }
    Ok(if failed.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
