//! The report: one page that loads nothing and runs nothing, so it can be mailed or archived.

use std::io::{self, Write};

use super::histogram::Histogram;
use super::markup::escape;
use super::{Identification, Psm};
use crate::{Variant, VariantSearch};

const PEPTIDES_SHOWN: usize = 200;
const WARNINGS_SHOWN: usize = 4;
const HEAD: &str = r#"<!doctype html>
<html lang="en"><meta charset="utf-8"><meta name="viewport" content="width=device-width">
<meta http-equiv="Content-Security-Policy" content="default-src 'none'; style-src 'unsafe-inline'">
<title>SpectraMesh identification report</title>
<style>
body { max-width: 1000px; margin: 2em auto; padding: 0 1em; font: 15px/1.5 system-ui, sans-serif; color: #17222d; }
h2 { margin-top: 1.6em; }
.row { display: flex; flex-wrap: wrap; gap: 16px; }
.count { flex: 1 0 110px; padding: 10px 14px; border-radius: 10px; background: #e3f4f1; }
.count b { display: block; font-size: 26px; }
.warning { padding: 10px 14px; border-radius: 10px; background: #fff0e4; }
figure { flex: 1 1 400px; margin: 0; }
figcaption, th, text { color: #5f6f7f; fill: #5f6f7f; font-size: 13px; }
.grid { stroke: #e1e6eb; }
.mark { stroke: #17222d; stroke-dasharray: 4; }
.target { fill: #0f766e55; stroke: #0f766e; }
.decoy { fill: #c2410c44; stroke: #c2410c; }
pre { white-space: pre-wrap; }
table { border-collapse: collapse; }
th, td { padding: 3px 14px 3px 0; border-bottom: 1px solid #e1e6eb; text-align: left; overflow-wrap: anywhere; }
</style>
<h1>SpectraMesh identification report</h1>"#;

pub(super) fn write(run: &Identification, out: &mut dyn Write) -> io::Result<()> {
    writeln!(out, "{HEAD}")?;
    counts(run, out)?;
    warnings(run, out)?;
    super::heat_map::write(run, out)?;
    files(run, out)?;
    plots(run, out)?;
    let class = if run.summary.has_all_wanted() { "" } else { "warning" };
    let coverage = escape(&run.summary.to_string());
    writeln!(out, r#"<h2>Coverage</h2><pre class="{class}">{coverage}</pre>"#)?;
    writeln!(out, "<details><summary>Each lab</summary>")?;
    let labs = &run.summary.coverage;
    let missing = labs.missing.iter().map(|(lab, why)| [lab.clone(), format!("missing: {why}")]);
    let covered = labs.covered.iter().map(|(lab, count)| [lab.clone(), count.to_string()]);
    table(out, ["Lab", "Deposits searched"], missing.chain(covered))?;
    writeln!(out, "</details><h2>Settings</h2>")?;
    let settings =
        run.settings.to_json().into_iter().map(|(name, value)| [name, value.to_string()]);
    table(out, ["Setting", "Value"], settings)?;
    peptides(run, out)?;
    run.variants.iter().try_for_each(|it| variants(it, out))
}

/// Those of single files are folded if they are many, or they would bury the rest.
fn warnings(run: &Identification, out: &mut dyn Write) -> io::Result<()> {
    let is_of_a_file = |warning: &&String| {
        run.files.iter().any(|it| warning.starts_with(&format!("{}: ", it.file)))
    };
    let is_folded = run.warnings.iter().filter(is_of_a_file).count() > WARNINGS_SHOWN;
    let (folded, shown): (Vec<_>, Vec<_>) =
        run.warnings.iter().partition(|it| is_folded && is_of_a_file(it));
    for warning in shown {
        writeln!(out, r#"<p class="warning">{}"#, escape(warning))?;
    }
    if is_folded {
        writeln!(
            out,
            r#"<details class="warning"><summary>{} warnings about single files</summary>"#,
            folded.len()
        )?;
        folded.iter().try_for_each(|warning| writeln!(out, "<p>{}", escape(warning)))?;
        writeln!(out, "</details>")?;
    }
    Ok(())
}

fn files(run: &Identification, out: &mut dyn Write) -> io::Result<()> {
    writeln!(out, "<h2>Each file by itself</h2>")?;
    let rows = run.files.iter().map(|it| {
        [
            it.file.clone(),
            it.spectra.to_string(),
            it.identified_spectra.to_string(),
            it.confident_spectra.to_string(),
            it.confident_q_value.map(|it| format!("{:.1}%", it * 100.0)).unwrap_or_default(),
            it.least_margin.map(|it| format!("{it:.2}")).unwrap_or_default(),
        ]
    });
    table(
        out,
        [
            "File",
            "Spectra",
            "Identified",
            "Confident",
            "Their estimated error",
            "Their least margin",
        ],
        rows,
    )
}

fn variants(search: &VariantSearch, out: &mut dyn Write) -> io::Result<()> {
    writeln!(
        out,
        "<h2>Candidate variants</h2><p>The first {PEPTIDES_SHOWN} confident ones at most; variants.tsv \
         has all. They have no error rate, so check the spectrum of each before you report it."
    )?;
    if !search.summary.has_all_wanted() {
        writeln!(out, r#"<pre class="warning">{}</pre>"#, escape(&search.summary.to_string()))?;
    }
    let confident = search.found.iter().filter(|it| it.candidate.is_confident);
    let rows = confident.take(PEPTIDES_SHOWN).map(|Variant { id, candidate: it, .. }| {
        let (shift, site) = (format!("{:+.4}", it.delta_mass), it.site.to_string());
        [id.clone(), it.hit.peptide.clone(), shift, site, it.explanations.join("; ")]
    });
    table(out, ["Spectrum", "Library's peptide", "Shift, Da", "Site", "Explanations"], rows)
}

fn counts(run: &Identification, out: &mut dyn Write) -> io::Result<()> {
    let counts = run.counts();
    writeln!(out, r#"<div class="row">"#)?;
    for (count, what) in [
        (Some(run.summary.spectra), "spectra searched"),
        (Some(run.summary.spectra_with_hits), "have a hit"),
        (Some(counts.confident_spectra), "are confident"),
        (Some(counts.identified_spectra), "are identified"),
        (Some(counts.identified_peptides), "peptides identified"),
        (counts.protein_groups, "protein groups"),
    ] {
        if let Some(count) = count {
            writeln!(out, r#"<div class="count"><b>{count}</b>{what}</div>"#)?;
        }
    }
    writeln!(
        out,
        "</div><p>Report only the identified matches. A match is confident if it beats its decoy and \
         its close variants, and has a margin of at least {} that stands out from its file's decoys. \
         That makes it a candidate. It is identified if its q-value is at most {} too. Decoys do not model \
         near-isomers that no ion tells apart, or labels that are wrong throughout a library. I and \
         L count as the same. {}",
        identify::CONFIDENT_MARGIN,
        run.settings.fdr,
        run.specificity_in_words().unwrap_or_default()
    )
}

fn plots(run: &Identification, out: &mut dyn Write) -> io::Result<()> {
    let margins = |decoy: bool| {
        let winners = run.spectra().filter_map(|each| each.assessment.winner);
        winners.filter(|winner| winner.decoy == decoy).map(|winner| winner.margin).collect()
    };
    writeln!(out, r#"<h2>Scores and mass errors</h2><div class="row"><figure>"#)?;
    let series = &[("target", margins(false)), ("decoy", margins(true))];
    Histogram { axis: "Margin", range: 0.0..1.0, series, mark: identify::CONFIDENT_MARGIN }
        .write(out)?;
    writeln!(
        out,
        "<figcaption>Targets (green) and decoys (orange) that won. No match left of the line is \
         confident. Counts are on a square-root scale.</figcaption></figure><figure>"
    )?;
    let errors: Vec<_> = run.confident().map(|psm| psm.target.mass_error_ppm).collect();
    let reach =
        errors.iter().fold(20.0, |most, error| ((error.abs() / 10.0).ceil() * 10.0).max(most));
    let (axis, series) = ("Precursor mass error, ppm", &[("target", errors)]);
    Histogram { axis, range: -reach..reach, series, mark: 0.0 }.write(out)?;
    writeln!(
        out,
        "<figcaption>Confident matches, after allowing for the isotope peak.</figcaption></figure></div>"
    )
}

fn peptides(run: &Identification, out: &mut dyn Write) -> io::Result<()> {
    writeln!(
        out,
        "<h2>Confident peptides</h2><p>The best {PEPTIDES_SHOWN} at most; peptides.tsv has all. One \
         that is not identified is only a candidate. The ions do not prove the order of the \
         residues within <code>(?…)</code>."
    )?;
    let peptides = run.peptides().filter(|peptide| peptide.best().is_confident());
    let rows = peptides.take(PEPTIDES_SHOWN).map(|peptide| {
        let Psm { spectrum, target, .. } = peptide.best();
        [
            target.peptide.clone(),
            if spectrum.q_values.peptide_identified { "identified" } else { "candidate" }.into(),
            format!("{:.4}", spectrum.q_values.peptide_q_value),
            peptide.0.iter().filter(|psm| psm.is_confident()).count().to_string(),
            spectrum.assessment.unproven_order.clone().unwrap_or_default(),
            peptide.labs().replace(';', ", "),
        ]
    });
    table(out, ["Peptide", "Standing", "q-value", "Spectra", "Unproven order", "Labs"], rows)
}

fn table<const N: usize>(
    out: &mut dyn Write,
    head: [&str; N],
    rows: impl Iterator<Item = [String; N]>,
) -> io::Result<()> {
    writeln!(out, "<table><tr><th>{}", head.join("<th>"))?;
    for row in rows {
        writeln!(out, "<tr><td>{}", row.map(|cell| escape(&cell)).join("<td>"))?;
    }
    writeln!(out, "</table>")
}
