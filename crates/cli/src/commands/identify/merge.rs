//! `identify --merge`.

use std::fs;
use std::process::ExitCode;

use anyhow::{Context, ensure};
use client::identification::{Identification, MergeOptions};

use super::{Arguments, INCOMPLETE, fail_for_want_of_labs, sum_up};
use crate::same_file::is_same_file;

pub fn run(arguments: &Arguments) -> anyhow::Result<ExitCode> {
    let Arguments { files: folders, output, fasta, background, fdr, .. } = arguments;
    ensure!(
        !folders.iter().any(|it| is_same_file(it, output)),
        "{} is one of the folders to merge; give -o another",
        output.display()
    );
    let options = MergeOptions { fasta: fasta.clone(), background: background.clone(), fdr: *fdr };
    let run = Identification::merge(folders, options)?;
    (fs::create_dir_all(output).and_then(|()| run.write(output, arguments.parquet)))
        .with_context(|| format!("cannot write in {}", output.display()))?;
    sum_up(arguments, &run);
    if !run.summary.has_any_lab {
        return Ok(fail_for_want_of_labs());
    }
    let of_variants = run.variants.iter().map(|it| &it.summary);
    if arguments.run.require_complete
        && !of_variants.chain([&run.summary]).all(|it| it.has_all_wanted())
    {
        eprintln!("error: some labs are missing. Repeat the runs that lack one, and merge again.");
        return Ok(ExitCode::from(INCOMPLETE));
    }
    Ok(ExitCode::SUCCESS)
}
