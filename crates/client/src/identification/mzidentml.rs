//! mzIdentML 1.2: the identified matches, and the proteins that have their peptides.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::path::Path;

use formats::Composition;
use identify::Occurrence;

use super::html::escape;
use super::mztab::location_of;
use super::{Identification, Psm};
use crate::text::printable;

const VERSION: &str = env!("CARGO_PKG_VERSION");

/// Each peptide that can be taken apart, with its number.
type Peptides = BTreeMap<String, (usize, Composition)>;

pub(super) fn write(run: &Identification, out: &mut dyn Write) -> io::Result<()> {
    let mut peptides = Peptides::new();
    for psm in run.identified() {
        let (number, Ok(parts)) = (peptides.len(), Composition::of(&psm.target.peptide)) else {
            continue;
        };
        peptides.entry(psm.target.peptide).or_insert((number, parts));
    }
    writeln!(out, "{}", super::leftovers::MZID.beginning)?;
    writeln!(
        out,
        r#"<cvList>
<cv id="PSI-MS" fullName="PSI-MS" uri="http://purl.obolibrary.org/obo/ms/psi-ms.obo"/>
<cv id="UNIMOD" fullName="UNIMOD" uri="http://www.unimod.org/obo/unimod.obo"/>
<cv id="UO" fullName="UNIT-ONTOLOGY" uri="http://purl.obolibrary.org/obo/uo.obo"/>
</cvList>
<AnalysisSoftwareList><AnalysisSoftware id="software" name="SpectraMesh" version="{VERSION}">
<SoftwareName><userParam name="SpectraMesh"/></SoftwareName>
</AnalysisSoftware></AnalysisSoftwareList>"#
    )?;
    sequences(run, &peptides, out)?;
    protocol(run, out)?;
    inputs(run, out)?;
    writeln!(out, r#"<AnalysisData><SpectrumIdentificationList id="matches">"#)?;
    let psms = run.identified().filter_map(|psm| Some((peptides.get(&psm.target.peptide)?.0, psm)));
    for (number, (peptide, psm)) in psms.enumerate() {
        result(run, psm, [number, peptide], out)?;
    }
    writeln!(out, "</SpectrumIdentificationList></AnalysisData></DataCollection></MzIdentML>")
}

fn sequences(run: &Identification, peptides: &Peptides, out: &mut dyn Write) -> io::Result<()> {
    writeln!(out, "<SequenceCollection>")?;
    // Readers want a protein for every peptide.
    let accessions = run.proteins.proteins.iter().map(|it| attribute(&it.accession));
    for (number, accession) in accessions.chain(["unknown".into()]).enumerate() {
        writeln!(
            out,
            r#"<DBSequence id="protein{number}" accession="{accession}" searchDatabase_ref="database"/>"#
        )?;
    }
    for (number, Composition { sequence, modifications }) in peptides.values() {
        write!(
            out,
            r#"<Peptide id="peptide{number}"><PeptideSequence>{sequence}</PeptideSequence>"#
        )?;
        for it in modifications {
            let location = it.position.map_or(String::new(), |at| format!(r#" location="{at}""#));
            let mass =
                it.mass.map_or(String::new(), |it| format!(r#" monoisotopicMassDelta="{it}""#));
            let name = it.unimod.map_or_else(
                || valued(1001460, "unknown modification", &it.name),
                |id| {
                    format!(
                        r#"<cvParam cvRef="UNIMOD" accession="UNIMOD:{id}" name="{}"/>"#,
                        attribute(&it.name)
                    )
                },
            );
            write!(out, "<Modification{location}{mass}>{name}</Modification>")?;
        }
        writeln!(out, "</Peptide>")?;
    }
    for (peptide, (number, parts)) in peptides {
        for (protein, place) in places(run, peptide) {
            let flank = |letter: char| if letter.is_ascii_uppercase() { letter } else { '-' };
            let place =
                place.map_or(String::new(), |&Occurrence { start, before, after, .. }| {
                    let end = start + parts.sequence.len() - 1;
                    format!(
                        r#" start="{start}" end="{end}" pre="{}" post="{}""#,
                        flank(before),
                        flank(after)
                    )
                });
            writeln!(
                out,
                r#"<PeptideEvidence id="peptide{number}_protein{protein}" peptide_ref="peptide{number}" dBSequence_ref="protein{protein}" isDecoy="false"{place}/>"#
            )?;
        }
    }
    writeln!(out, "</SequenceCollection>")
}

/// The numbers of a peptide's proteins, or else that of the unknown one.
fn places<'a>(run: &'a Identification, peptide: &str) -> Vec<(usize, Option<&'a Occurrence>)> {
    let mut places =
        Vec::from_iter(run.occurrences(peptide).iter().map(|it| (it.protein, Some(it))));
    places.resize(places.len().max(1), (run.proteins.proteins.len(), None));
    places
}

fn protocol(run: &Identification, out: &mut dyn Write) -> io::Result<()> {
    let files = 0..run.settings.files.len();
    let files =
        String::from_iter(files.map(|it| format!(r#"<InputSpectra spectraData_ref="run{it}"/>"#)));
    let settings =
        run.settings.to_json().into_iter().map(|(name, value)| own(&name, &value.to_string()));
    let settings = String::from_iter(settings) + &own("coverage", run.summary.to_string().trim());
    let (kind, fdr) = (term(1001031, "spectral library search"), run.settings.fdr.to_string());
    let threshold = valued(1002350, "PSM-level global FDR", &fdr);
    writeln!(
        out,
        r#"<AnalysisCollection><SpectrumIdentification id="search" spectrumIdentificationProtocol_ref="protocol" spectrumIdentificationList_ref="matches">
{files}<SearchDatabaseRef searchDatabase_ref="database"/>
</SpectrumIdentification></AnalysisCollection>
<AnalysisProtocolCollection><SpectrumIdentificationProtocol id="protocol" analysisSoftware_ref="software">
<SearchType>{kind}</SearchType>
<AdditionalSearchParams>{settings}</AdditionalSearchParams>
<Threshold>{threshold}</Threshold>
</SpectrumIdentificationProtocol></AnalysisProtocolCollection>"#
    )
}

fn inputs(run: &Identification, out: &mut dyn Write) -> io::Result<()> {
    let location = |path: &Path| location_of(path).map(|it| attribute(&it));
    let fasta = run.settings.fasta.as_deref().map(location).transpose()?.unwrap_or_default();
    let format = term(1001348, "FASTA format");
    writeln!(
        out,
        r#"<DataCollection><Inputs>
<SearchDatabase id="database" location="{fasta}"><FileFormat>{format}</FileFormat><DatabaseName><userParam name="SpectraMesh"/></DatabaseName></SearchDatabase>"#
    )?;
    let mut first_scans = BTreeMap::new();
    run.spectra().for_each(|it| _ = first_scans.entry(it.scan.file).or_insert(it));
    for (number, path) in run.settings.files.iter().enumerate() {
        let first = first_scans.get(&number);
        let (format, ids) =
            match first.and_then(|it| it.scan.native_id.split_once('=')).map(|it| it.0) {
                Some("index") => (
                    term(1001062, "Mascot MGF format"),
                    term(1000774, "multiple peak list nativeID format"),
                ),
                Some("scan") => (
                    term(1000566, "ISB mzXML format"),
                    term(1000776, "scan number only nativeID format"),
                ),
                _ => (term(1000584, "mzML format"), term(1001530, "mzML unique identifier")),
            };
        let location = location(path)?;
        writeln!(
            out,
            r#"<SpectraData id="run{number}" location="{location}"><FileFormat>{format}</FileFormat><SpectrumIDFormat>{ids}</SpectrumIDFormat></SpectraData>"#
        )?;
    }
    writeln!(out, "</Inputs>")
}

fn result(
    run: &Identification,
    psm: Psm,
    [number, peptide]: [usize; 2],
    out: &mut dyn Write,
) -> io::Result<()> {
    let Psm { spectrum, target, hit } = psm;
    let (scan, charge) = (&spectrum.scan, target.charge);
    let (id, file) = (attribute(&scan.native_id), scan.file);
    let (measured, calculated) = (scan.precursor_mz, target.calculated_mz);
    writeln!(
        out,
        r#"<SpectrumIdentificationResult id="result{number}" spectrumID="{id}" spectraData_ref="run{file}">
<SpectrumIdentificationItem id="match{number}" rank="1" passThreshold="true" peptide_ref="peptide{peptide}" chargeState="{charge}" experimentalMassToCharge="{measured}" calculatedMassToCharge="{calculated:.5}">"#
    )?;
    for (protein, _) in places(run, &target.peptide) {
        write!(
            out,
            r#"<PeptideEvidenceRef peptideEvidence_ref="peptide{peptide}_protein{protein}"/>"#
        )?;
    }
    let time = scan.acquisition.retention_time_s.map(|seconds| {
        let unit = r#" unitCvRef="UO" unitAccession="UO:0000010" unitName="second"/>"#;
        valued(1000016, "scan start time", &format!("{seconds:.3}")).replace("/>", unit)
    });
    let rest = [
        valued(1002354, "PSM-level q-value", &spectrum.q_values.q_value.to_string()),
        valued(1001153, "search engine specific score", &target.margin.to_string()),
        own("cosine", &target.score.to_string()),
        own("library spectrum", &format!("{}:{}:{}", hit.lab, hit.deposit, hit.index)),
        "</SpectrumIdentificationItem>".into(),
        valued(1000796, "spectrum title", &spectrum.id),
        time.unwrap_or_default(),
    ];
    writeln!(out, "{}</SpectrumIdentificationResult>", rest.join("\n"))
}

fn term(accession: u32, name: &str) -> String {
    format!(r#"<cvParam cvRef="PSI-MS" accession="MS:{accession}" name="{name}"/>"#)
}

fn valued(accession: u32, name: &str, value: &str) -> String {
    term(accession, name).replace("/>", &format!(r#" value="{}"/>"#, attribute(value)))
}

fn own(name: &str, value: &str) -> String {
    format!(r#"<userParam name="{name}" value="{}"/>"#, attribute(value))
}

/// XML allows neither control characters nor the last two code points of the basic plane.
fn attribute(text: &str) -> String {
    escape(&printable(text)).replace('"', "&quot;").replace(['\u{fffe}', '\u{ffff}'], " ")
}
