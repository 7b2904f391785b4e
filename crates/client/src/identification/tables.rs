//! The tables of spectra, peptides and proteins: plain rectangles, with no comment lines.

use std::collections::{HashMap, HashSet};
use std::hash::BuildHasher;
use std::io;

use identify::{ProteinGroup, sequence_of};

use super::{Identification, Peptide, Psm, pin};
use crate::tables::Fill::{Flag, Number, Plain, Rounded, Text, Whole};
use crate::tables::{Sheet, TypedColumn, fill};

fn retention_time(psm: &Psm) -> f64 {
    psm.spectrum.scan.acquisition.retention_time_s.unwrap_or(f64::NAN)
}

fn unproven_order(psm: &Psm) -> String {
    psm.spectrum.assessment.unproven_order.clone().unwrap_or_default()
}

fn repeats_a_title(run: &Identification) -> bool {
    let mut seen = HashSet::<u64>::new();
    !run.spectra().all(|it| seen.insert(seen.hasher().hash_one((it.scan.file, it.id))))
}

pub(super) fn psms(run: &Identification, sheet: &mut dyn Sheet) -> io::Result<()> {
    let names = pin::run_names(&run.settings)?;
    let contact = |lab: &str| run.summary.contacts.get(lab).map_or("", String::as_str);
    let columns: &[TypedColumn<Psm>] = &[
        ("file", Text(&|psm| run.settings.files[psm.spectrum.scan.file].to_string_lossy().into())),
        ("id", Text(&|psm| psm.spectrum.id.clone())),
        ("peptide", Text(&|psm| psm.target.peptide.clone())),
        ("charge", Whole(&|psm| psm.target.charge.into())),
        ("q_value", Number(&|psm| psm.spectrum.q_values.q_value)),
        ("identified", Flag(&|psm| psm.spectrum.q_values.identified)),
        ("confident", Flag(&|psm| psm.is_confident())),
        ("verdict", Plain(&|psm| psm.spectrum.assessment.verdict.as_str().to_owned())),
        ("unproven_order", Plain(&unproven_order)),
        ("peptide_q_value", Number(&|psm| psm.spectrum.q_values.peptide_q_value)),
        ("margin", Rounded(6, &|psm| psm.target.margin)),
        ("evidence", Rounded(6, &|psm| psm.target.evidence)),
        ("score", Rounded(6, &|psm| psm.target.score)),
        ("matched_ions", Whole(&|psm| psm.target.matched_ions.into())),
        ("retention_time_s", Rounded(3, &retention_time)),
        ("query_mz", Number(&|psm| psm.spectrum.scan.precursor_mz)),
        ("calculated_mz", Rounded(5, &|psm| psm.target.calculated_mz)),
        ("mass_error_ppm", Rounded(2, &|psm| psm.target.mass_error_ppm)),
        ("isotope_error", Whole(&|psm| psm.target.isotope_error.into())),
        ("proteins", Text(&|psm| run.proteins_of(&psm.target.peptide).join(";"))),
        ("lab", Text(&|psm| psm.hit.lab.clone())),
        ("deposit", Whole(&|psm| psm.hit.deposit.into())),
        ("index", Whole(&|psm| psm.hit.index.into())),
        ("usi", Text(&|psm| psm.hit.usi.as_deref().unwrap_or_default().to_owned())),
        ("contact", Text(&|psm| contact(&psm.hit.lab).to_owned())),
        ("missing_lab_count", Whole(&|psm| psm.spectrum.labs_missing as i64)),
        ("status", Plain(&|psm| psm.spectrum.status.as_str().to_owned())),
        ("stale_members", Flag(&|psm| psm.spectrum.stale_members)),
        ("uneven_coverage", Flag(&|_| run.summary.uneven_coverage)),
        ("context", Text(&|psm| psm.spectrum.context.clone())),
        (
            "background",
            Text(&|psm| run.background_of(&psm.target.peptide).unwrap_or_default().to_owned()),
        ),
        (
            "spec_id",
            Plain(&|psm| pin::spec_id(&names, &psm.spectrum.scan, &psm.spectrum.id, false)),
        ),
    ];
    // `deposit` needs `spec_id` only if `id` does not say which spectrum a row is of.
    let idle =
        [("spec_id", !repeats_a_title(run)), ("background", run.settings.background.is_none())];
    let idle = Vec::from_iter(idle.iter().filter(|it| it.1).map(|it| it.0));
    fill(sheet, (columns, &idle), run.psms())
}

pub(super) fn peptides(run: &Identification, sheet: &mut dyn Sheet) -> io::Result<()> {
    let identified = |psm: &&Psm| psm.spectrum.q_values.identified;
    let columns: &[TypedColumn<Peptide>] = &[
        ("peptide", Text(&|it| it.best().target.peptide.clone())),
        ("q_value", Number(&|it| it.best().spectrum.q_values.peptide_q_value)),
        ("identified", Flag(&|it| it.best().spectrum.q_values.peptide_identified)),
        ("confident", Flag(&|it| it.best().is_confident())),
        ("unproven_order", Plain(&|it| unproven_order(it.best()))),
        ("spectra", Whole(&|it| it.0.len() as i64)),
        ("identified_spectra", Whole(&|it| it.0.iter().filter(identified).count() as i64)),
        ("best_id", Text(&|it| it.best().spectrum.id.clone())),
        ("charge", Whole(&|it| it.best().target.charge.into())),
        ("margin", Rounded(6, &|it| it.best().target.margin)),
        ("retention_time_s", Rounded(3, &|it| retention_time(it.best()))),
        ("mass_error_ppm", Rounded(2, &|it| it.best().target.mass_error_ppm)),
        ("proteins", Text(&|it| run.proteins_of(&it.best().target.peptide).join(";"))),
        ("labs", Text(&|it| it.labs())),
        ("status", Plain(&|_| run.summary.status.as_str().to_owned())),
        ("uneven_coverage", Flag(&|_| run.summary.uneven_coverage)),
        (
            "background",
            Text(&|it| run.background_of(&it.best().target.peptide).unwrap_or_default().to_owned()),
        ),
    ];
    let idle = run.settings.background.is_none().then_some("background");
    fill(sheet, (columns, idle.as_slice()), run.peptides())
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

pub(super) fn proteins(run: &Identification, sheet: &mut dyn Sheet) -> io::Result<()> {
    let names = |proteins: &[usize]| run.accessions(proteins.iter().copied()).join(";");
    let first = |group: &ProteinGroup| &run.proteins.proteins[group.proteins[0]];
    let columns: &[TypedColumn<(&ProteinGroup, Vec<Psm>)>] = &[
        ("proteins", Text(&|(group, _)| names(&group.proteins))),
        ("description", Text(&|(group, _)| first(group).description.clone())),
        ("has_identified_peptide", Flag(&|(_, psms)| has_identified_peptide(psms))),
        ("best_peptide_q_value", Number(&|(_, psms)| best_peptide_q_value(psms))),
        ("peptides", Whole(&|(group, _)| group.sequences.len() as i64)),
        ("unique_peptides", Whole(&|(group, _)| group.unique_sequences as i64)),
        ("confident_spectra", Whole(&|(_, psms)| psms.len() as i64)),
        ("coverage", Rounded(4, &|(group, _)| first(group).coverage)),
        ("subset_proteins", Text(&|(group, _)| names(&group.subsets))),
        (
            "sequences",
            Text(&|(_, psms)| {
                let mut peptides: Vec<_> =
                    psms.iter().map(|psm| psm.target.peptide.as_str()).collect();
                peptides.sort_unstable();
                peptides.dedup();
                peptides.join(";")
            }),
        ),
        ("status", Plain(&|_| run.summary.status.as_str().to_owned())),
        ("uneven_coverage", Flag(&|_| run.summary.uneven_coverage)),
        ("specificity", Plain(&|_| run.specificity().to_owned())),
    ];
    fill(sheet, (columns, &[]), groups(run))
}
