//! mzTab 1.0, in summary mode: the protein groups, and a PSM row for each identified spectrum and
//! protein, so that the file keeps the rate that it states.
//!
//! Peptide q-values are in the PSM rows, since a peptide section is for quantification.

use std::collections::BTreeSet;
use std::io::{self, Write};
use std::path::Path;

use identify::{Occurrence, ProteinGroup};
use url::Url;

use super::tables::{best_peptide_q_value, groups, has_identified_peptide};
use super::{Identification, Psm};
use crate::report::mztab::{Modifications, SOFTWARE, metadata_line, or_null, setting, take_apart};
use crate::tables::{TableColumn, table};

struct Row<'a> {
    number: usize,
    psm: Psm,
    place: Option<&'a Occurrence>,
}

pub(super) fn write(run: &Identification, out: &mut dyn Write) -> io::Result<()> {
    metadata(run, out)?;
    if has_proteins(run) {
        proteins(run, out)?;
    }
    psms(run, out)
}

/// The others are only candidates.
fn identified_groups(run: &Identification) -> impl Iterator<Item = (&ProteinGroup, Vec<Psm>)> {
    groups(run).filter(|it| has_identified_peptide(&it.1))
}

fn has_proteins(run: &Identification) -> bool {
    identified_groups(run).next().is_some()
}

fn null<Row>(_: &Row) -> String {
    "null".to_owned()
}

fn database(run: &Identification) -> String {
    let name = run.settings.fasta.as_ref().and_then(|path| path.file_name());
    or_null(&name.unwrap_or_default().to_string_lossy())
}

fn metadata(run: &Identification, out: &mut dyn Write) -> io::Result<()> {
    let mut line = |key: &str, value: &str| metadata_line(out, key, value);
    line("mzTab-version", "1.0.0")?;
    line("mzTab-mode", "Summary")?;
    line("mzTab-type", "Identification")?;
    let coverage = run.summary.to_string();
    line("description", &format!("Identified spectral library matches. {}", coverage.trim()))?;
    line("software[1]", SOFTWARE)?;
    for ((name, value), number) in run.settings.to_json().iter().zip(1..) {
        line(&format!("software[1]-setting[{number}]"), &setting(name, value))?;
    }
    if has_proteins(run) {
        line("protein_search_engine_score[1]", "[,, best peptide q-value, ]")?;
    }
    line("psm_search_engine_score[1]", "[MS, MS:1002354, PSM-level q-value, ]")?;
    line("psm_search_engine_score[2]", "[,, SpectraMesh margin, ]")?;
    line("psm_search_engine_score[3]", "[,, SpectraMesh cosine, ]")?;
    let fdr = run.settings.fdr;
    line("false_discovery_rate", &format!("[MS, MS:1002350, PSM-level global FDR, {fdr}]"))?;
    let mut found = Modifications::default();
    run.identified().for_each(|psm| found.add(&psm.hit));
    found.write(&mut line)?;
    for (file, number) in run.settings.files.iter().zip(1..) {
        line(&format!("ms_run[{number}]-location"), &location_of(run, file)?)?;
    }
    writeln!(out, "COM\tThe coverage of the run: {}", serde_json::to_string(&run.summary.coverage)?)
}

pub(super) fn location_of(run: &Identification, file: &Path) -> io::Result<String> {
    Ok(Url::from_file_path(run.settings.location_of(file)?).map_or("null".into(), String::from))
}

fn proteins(run: &Identification, out: &mut dyn Write) -> io::Result<()> {
    let first = |group: &ProteinGroup| &run.proteins.proteins[group.proteins[0]];
    let columns: &[TableColumn<(&ProteinGroup, Vec<Psm>)>] = &[
        ("accession", &|(group, _)| or_null(&first(group).accession)),
        ("description", &|(group, _)| or_null(&first(group).description)),
        ("taxid", &null),
        ("species", &null),
        ("database", &|_| database(run)),
        ("database_version", &null),
        ("search_engine", &|_| SOFTWARE.to_owned()),
        ("best_search_engine_score[1]", &|(_, psms)| best_peptide_q_value(psms).to_string()),
        ("ambiguity_members", &|(group, _)| {
            or_null(&run.accessions(group.proteins[1..].iter().copied()).join(","))
        }),
        ("modifications", &null),
        ("protein_coverage", &|(group, _)| format!("{:.4}", first(group).coverage)),
        ("opt_global_specificity", &|_| run.specificity().to_owned()),
    ];
    table(out, ["\nPRH\t", "PRT\t"], columns, identified_groups(run))
}

fn psms(run: &Identification, out: &mut dyn Write) -> io::Result<()> {
    let leaders: BTreeSet<_> = run.proteins.groups.iter().map(|group| group.proteins[0]).collect();
    let rows = run.identified().zip(1..).flat_map(|(psm, number)| {
        let places = run.occurrences(&psm.target.peptide).iter();
        let mut places: Vec<_> =
            places.filter(|it| leaders.contains(&it.protein)).map(Some).collect();
        places.resize(places.len().max(1), None);
        places.into_iter().map(move |place| Row { number, psm: psm.clone(), place })
    });
    let placed =
        |row: &Row, fill: &dyn Fn(&Occurrence) -> String| row.place.map_or(null(row), fill);
    let length = |row: &Row| take_apart(&row.psm.hit).0.len();
    let is_unique = |row: &Row| run.occurrences(&row.psm.target.peptide).len() == 1;
    let columns: &[TableColumn<Row>] = &[
        ("sequence", &|row| take_apart(&row.psm.hit).0),
        ("PSM_ID", &|row| row.number.to_string()),
        ("accession", &|row| {
            placed(row, &|at| or_null(&run.proteins.proteins[at.protein].accession))
        }),
        ("unique", &|row| placed(row, &|_| u8::from(is_unique(row)).to_string())),
        ("database", &|_| database(run)),
        ("database_version", &null),
        ("search_engine", &|_| SOFTWARE.to_owned()),
        ("search_engine_score[1]", &|row| row.psm.spectrum.q_values.q_value.to_string()),
        ("search_engine_score[2]", &|row| row.psm.target.margin.to_string()),
        ("search_engine_score[3]", &|row| row.psm.target.score.to_string()),
        ("modifications", &|row| take_apart(&row.psm.hit).1),
        ("retention_time", &|row| {
            let seconds = row.psm.spectrum.scan.acquisition.retention_time_s;
            seconds.map_or(null(row), |seconds| format!("{seconds:.3}"))
        }),
        ("charge", &|row| row.psm.target.charge.to_string()),
        ("exp_mass_to_charge", &|row| row.psm.spectrum.scan.precursor_mz.to_string()),
        ("calc_mass_to_charge", &|row| format!("{:.5}", row.psm.target.calculated_mz)),
        ("spectra_ref", &|row| spectra_ref(&row.psm)),
        ("pre", &|row| placed(row, &|at| at.before.to_string())),
        ("post", &|row| placed(row, &|at| at.after.to_string())),
        ("start", &|row| placed(row, &|at| at.start.to_string())),
        ("end", &|row| placed(row, &|at| (at.start + length(row) - 1).to_string())),
        ("opt_global_query_id", &|row| or_null(&row.psm.spectrum.id)),
        ("opt_global_proforma", &|row| or_null(&row.psm.target.peptide)),
        ("opt_global_identified", &|row| {
            u8::from(row.psm.spectrum.q_values.identified).to_string()
        }),
        ("opt_global_peptide_q_value", &|row| {
            row.psm.spectrum.q_values.peptide_q_value.to_string()
        }),
        ("opt_global_unproven_order", &|row| {
            or_null(row.psm.spectrum.assessment.unproven_order.as_deref().unwrap_or_default())
        }),
        ("opt_global_mass_error_ppm", &|row| format!("{:.2}", row.psm.target.mass_error_ppm)),
        ("opt_global_isotope_error", &|row| row.psm.target.isotope_error.to_string()),
        ("opt_global_lab", &|row| or_null(&row.psm.hit.lab)),
        ("opt_global_deposit", &|row| row.psm.hit.deposit.to_string()),
        ("opt_global_index", &|row| row.psm.hit.index.to_string()),
    ];
    table(out, ["\nPSH\t", "PSM\t"], columns, rows)
}

fn spectra_ref(psm: &Psm) -> String {
    let scan = &psm.spectrum.scan;
    format!("ms_run[{}]:{}", scan.file + 1, or_null(&scan.native_id))
}
