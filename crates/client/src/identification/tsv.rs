//! The tables of spectra, peptides and proteins: plain rectangles, with no comment lines.

use std::collections::{HashMap, HashSet};
use std::hash::BuildHasher;
use std::io::{self, Write};

use identify::{ProteinGroup, sequence_of};

use super::{Identification, Peptide, Psm, pin};
use crate::tables::{TableColumn, cell, table};

fn retention_time(psm: &Psm) -> String {
    let seconds = psm.spectrum.scan.acquisition.retention_time_s;
    seconds.map(|seconds| format!("{seconds:.3}")).unwrap_or_default()
}

fn unproven_order(psm: &Psm) -> String {
    psm.spectrum.assessment.unproven_order.clone().unwrap_or_default()
}

fn repeats_a_title(run: &Identification) -> bool {
    let mut seen = HashSet::<u64>::new();
    !run.spectra().all(|it| seen.insert(seen.hasher().hash_one((it.scan.file, it.id))))
}

pub(super) fn psms(run: &Identification, out: &mut dyn Write) -> io::Result<()> {
    let names = pin::run_names(&run.settings.files)?;
    let contact = |lab: &str| run.summary.contacts.get(lab).map_or("", String::as_str);
    let columns: &[TableColumn<Psm>] = &[
        ("file", &|psm| cell(&run.settings.files[psm.spectrum.scan.file].to_string_lossy())),
        ("id", &|psm| cell(&psm.spectrum.id)),
        ("peptide", &|psm| cell(&psm.target.peptide)),
        ("charge", &|psm| psm.target.charge.to_string()),
        ("q_value", &|psm| psm.spectrum.q_values.q_value.to_string()),
        ("identified", &|psm| psm.spectrum.q_values.identified.to_string()),
        ("confident", &|psm| psm.is_confident().to_string()),
        ("verdict", &|psm| psm.spectrum.assessment.verdict.as_str().to_owned()),
        ("unproven_order", &unproven_order),
        ("peptide_q_value", &|psm| psm.spectrum.q_values.peptide_q_value.to_string()),
        ("margin", &|psm| format!("{:.6}", psm.target.margin)),
        ("evidence", &|psm| format!("{:.6}", psm.target.evidence)),
        ("score", &|psm| format!("{:.6}", psm.target.score)),
        ("matched_ions", &|psm| psm.target.matched_ions.to_string()),
        ("retention_time_s", &retention_time),
        ("query_mz", &|psm| psm.spectrum.scan.precursor_mz.to_string()),
        ("calculated_mz", &|psm| format!("{:.5}", psm.target.calculated_mz)),
        ("mass_error_ppm", &|psm| format!("{:.2}", psm.target.mass_error_ppm)),
        ("isotope_error", &|psm| psm.target.isotope_error.to_string()),
        ("proteins", &|psm| cell(&run.proteins_of(&psm.target.peptide).join(";"))),
        ("lab", &|psm| cell(&psm.hit.lab)),
        ("deposit", &|psm| psm.hit.deposit.to_string()),
        ("index", &|psm| psm.hit.index.to_string()),
        ("usi", &|psm| cell(psm.hit.usi.as_deref().unwrap_or_default())),
        ("contact", &|psm| cell(contact(&psm.hit.lab))),
        ("missing_lab_count", &|psm| psm.spectrum.labs_missing.to_string()),
        ("status", &|psm| psm.spectrum.status.as_str().to_owned()),
        ("stale_members", &|psm| psm.spectrum.stale_members.to_string()),
        ("uneven_coverage", &|_| run.summary.uneven_coverage.to_string()),
        ("context", &|psm| cell(&psm.spectrum.context)),
        ("background", &|psm| cell(run.background_of(&psm.target.peptide).unwrap_or_default())),
        ("spec_id", &|psm| pin::spec_id(&names, &psm.spectrum.scan, &psm.spectrum.id, false)),
    ];
    let mut columns = columns.to_vec();
    columns.retain(|column| match column.0 {
        // `deposit` needs it only if `id` does not say which spectrum a row is of.
        "spec_id" => repeats_a_title(run),
        "background" => run.background.is_some(),
        _ => true,
    });
    table(out, ["", ""], &columns, run.psms())
}

pub(super) fn peptides(run: &Identification, out: &mut dyn Write) -> io::Result<()> {
    let identified = |psm: &&Psm| psm.spectrum.q_values.identified;
    let columns: &[TableColumn<Peptide>] = &[
        ("peptide", &|it| cell(&it.best().target.peptide)),
        ("q_value", &|it| it.best().spectrum.q_values.peptide_q_value.to_string()),
        ("identified", &|it| it.best().spectrum.q_values.peptide_identified.to_string()),
        ("confident", &|it| it.best().is_confident().to_string()),
        ("unproven_order", &|it| unproven_order(it.best())),
        ("spectra", &|it| it.0.len().to_string()),
        ("identified_spectra", &|it| it.0.iter().filter(identified).count().to_string()),
        ("best_id", &|it| cell(&it.best().spectrum.id)),
        ("charge", &|it| it.best().target.charge.to_string()),
        ("margin", &|it| format!("{:.6}", it.best().target.margin)),
        ("retention_time_s", &|it| retention_time(it.best())),
        ("mass_error_ppm", &|it| format!("{:.2}", it.best().target.mass_error_ppm)),
        ("proteins", &|it| cell(&run.proteins_of(&it.best().target.peptide).join(";"))),
        ("labs", &|it| cell(&it.labs())),
        ("status", &|_| run.summary.status.as_str().to_owned()),
        ("uneven_coverage", &|_| run.summary.uneven_coverage.to_string()),
        ("background", &|it| {
            cell(run.background_of(&it.best().target.peptide).unwrap_or_default())
        }),
    ];
    let wanted = columns.len() - usize::from(run.background.is_none());
    table(out, ["", ""], &columns[..wanted], run.peptides())
}

/// Each protein group with its confident spectra.
pub(super) fn groups(run: &Identification) -> impl Iterator<Item = (&ProteinGroup, Vec<Psm>)> {
    let mut by_sequence: HashMap<String, Vec<usize>> = HashMap::new();
    for place in (0..run.standings.len()).filter(|&place| run.standings[place].confident) {
        let sequence = run.psm(place).and_then(|psm| sequence_of(&psm.target.peptide));
        by_sequence.entry(sequence.unwrap_or_default()).or_default().push(place);
    }
    run.proteins.groups.iter().map(move |group| {
        let places = group.sequences.iter().flat_map(|sequence| &by_sequence[sequence]);
        (group, places.filter_map(|&place| run.psm(place)).collect())
    })
}

pub(super) fn has_identified_peptide(psms: &[Psm]) -> bool {
    psms.iter().any(|psm| psm.spectrum.q_values.peptide_identified)
}

pub(super) fn best_peptide_q_value(psms: &[Psm]) -> f64 {
    psms.iter().map(|psm| psm.spectrum.q_values.peptide_q_value).fold(1.0, f64::min)
}

pub(super) fn proteins(run: &Identification, out: &mut dyn Write) -> io::Result<()> {
    let names = |proteins: &[usize]| cell(&run.accessions(proteins.iter().copied()).join(";"));
    let first = |group: &ProteinGroup| &run.proteins.proteins[group.proteins[0]];
    let columns: &[TableColumn<(&ProteinGroup, Vec<Psm>)>] = &[
        ("proteins", &|(group, _)| names(&group.proteins)),
        ("description", &|(group, _)| cell(&first(group).description)),
        ("has_identified_peptide", &|(_, psms)| has_identified_peptide(psms).to_string()),
        ("best_peptide_q_value", &|(_, psms)| best_peptide_q_value(psms).to_string()),
        ("peptides", &|(group, _)| group.sequences.len().to_string()),
        ("unique_peptides", &|(group, _)| group.unique_sequences.to_string()),
        ("confident_spectra", &|(_, psms)| psms.len().to_string()),
        ("coverage", &|(group, _)| format!("{:.4}", first(group).coverage)),
        ("subset_proteins", &|(group, _)| names(&group.subsets)),
        ("sequences", &|(_, psms)| {
            let mut peptides: Vec<_> = psms.iter().map(|psm| psm.target.peptide.as_str()).collect();
            peptides.sort_unstable();
            peptides.dedup();
            cell(&peptides.join(";"))
        }),
        ("status", &|_| run.summary.status.as_str().to_owned()),
        ("uneven_coverage", &|_| run.summary.uneven_coverage.to_string()),
        ("specificity", &|_| run.specificity().to_owned()),
    ];
    table(out, ["", ""], columns, groups(run))
}
