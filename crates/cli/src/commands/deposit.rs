//! `spectramesh deposit`: add files to a lab's library.

use std::path::PathBuf;
use std::process::ExitCode;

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
        let prepared = arguments.selection.prepare(file, arguments.identifications.as_deref());
        let sending = async { prepared?.send(&lab).await };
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
