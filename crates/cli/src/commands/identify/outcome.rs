//! What `identify` prints at its end.

use client::identification::Identification;

use super::Arguments;

pub fn sum_up(arguments: &Arguments, run: &Identification) {
    eprint!("{}", run.summary);
    for warning in &run.warnings {
        eprintln!("warning: {warning}");
    }
    if run.files.len() > 1 || run.settings.fasta.is_some() {
        run.files.iter().for_each(|file| eprintln!("{file}"));
    }
    let counts = run.counts();
    eprintln!(
        "Of {} spectra, {} have hits and {} are confident. At a false discovery rate of {}, {} spectra \
         and {} peptides are identified.",
        run.summary.spectra,
        run.summary.spectra_with_hits,
        counts.confident_spectra,
        run.settings.fdr,
        counts.identified_spectra,
        counts.identified_peptides,
    );
    match counts.protein_groups {
        Some(1) => eprintln!("There is 1 protein group."),
        Some(groups) => eprintln!("There are {groups} protein groups."),
        None => {}
    }
    for words in run.specificity_in_words().into_iter().chain(run.limit_of_samples()) {
        eprintln!("{words}");
    }
    if let Some(variants) = &run.variants {
        let (searched, confident) = (variants.summary.spectra, variants.confident());
        eprintln!(
            "Spectra searched for variants: {searched}. Confident candidates in variants.tsv: {confident}."
        );
        if searched > 0 {
            eprint!("{}", variants.summary);
        }
    }
    eprintln!("The report is {}.", arguments.output.join("report.html").display());
    if arguments.json {
        println!("{}", run.to_json());
    }
}
