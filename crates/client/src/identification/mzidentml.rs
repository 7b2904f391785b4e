//! mzIdentML 1.2: the identified matches, and the proteins that have their peptides.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Write};
use std::path::Path;

use formats::{Composition, Format};
use identify::Occurrence;

use super::markup::escape;
use super::mztab::location_of;
use super::{Identification, Psm};
use crate::report::mztab::{Term, all_terms};
use crate::text::printable;

const VERSION: &str = env!("CARGO_PKG_VERSION");

/// Each peptide that can be taken apart, with its number, its residues and its modifications.
type Peptides = BTreeMap<String, (usize, String, Vec<Term>)>;

pub(super) fn write(run: &Identification, out: &mut dyn Write) -> io::Result<()> {
    let mut peptides = Peptides::new();
    for psm in run.identified() {
        let (number, Ok(parts)) = (peptides.len(), Composition::of(&psm.target.peptide)) else {
            continue;
        };
        let terms = all_terms(&parts, &psm.hit);
        peptides.entry(psm.target.peptide).or_insert((number, parts.sequence, terms));
    }
    writeln!(out, "{}", super::outputs::MZID.beginning)?;
    writeln!(
        out,
        r#"<cvList>
<cv id="PSI-MS" fullName="PSI-MS" uri="http://purl.obolibrary.org/obo/ms/psi-ms.obo"/>
<cv id="UNIMOD" fullName="UNIMOD" uri="http://www.unimod.org/obo/unimod.obo"/>
<cv id="PSI-MOD" fullName="PSI-MOD" uri="http://purl.obolibrary.org/obo/mod.obo"/>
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
    let numbers = peptides.keys().flat_map(|it| places(run, it)).map(|(protein, _)| protein);
    for number in BTreeSet::from_iter(numbers) {
        let accession =
            attribute(run.proteins.proteins.get(number).map_or("unknown", |it| &it.accession));
        writeln!(
            out,
            r#"<DBSequence id="protein{number}" accession="{accession}" searchDatabase_ref="database"/>"#
        )?;
    }
    for (number, sequence, modifications) in peptides.values() {
        write!(
            out,
            r#"<Peptide id="peptide{number}"><PeptideSequence>{sequence}</PeptideSequence>"#
        )?;
        modifications.iter().try_for_each(|it| write!(out, "{}", modification(it)))?;
        writeln!(out, "</Peptide>")?;
    }
    for (peptide, (number, sequence, _)) in peptides {
        for (protein, place) in places(run, peptide) {
            let flank = |letter: char| if letter.is_ascii_uppercase() { letter } else { '-' };
            let place =
                place.map_or(String::new(), |&Occurrence { start, before, after, .. }| {
                    let end = start + sequence.len() - 1;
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

/// It has a location only if it has exactly one.
fn modification(Term { sites, accession, name, mass }: &Term) -> String {
    let site = sites.first().filter(|_| sites.len() == 1);
    let location = site.map_or(String::new(), |at| format!(r#" location="{at}""#));
    let mass = mass.map_or(String::new(), |it| format!(r#" monoisotopicMassDelta="{it}""#));
    let listed = |list: &str| {
        format!(r#"<cvParam cvRef="{list}" accession="{accession}" name="{}"/>"#, attribute(name))
    };
    let term = match accession.split_once(':') {
        Some(("UNIMOD", _)) => listed("UNIMOD"),
        Some(("MOD", _)) => listed("PSI-MOD"),
        _ => valued(1001460, "unknown modification", name),
    };
    format!("<Modification{location}{mass}>{term}</Modification>")
}

/// The terms for a file's format, and for that of its spectra's ids.
fn format_terms(format: Option<Format>) -> [String; 2] {
    let by_place = (1000774, "multiple peak list nativeID format");
    let terms = match format {
        Some(Format::MzMl) => [(1000584, "mzML format"), (1001530, "mzML unique identifier")],
        Some(Format::MzXml) => {
            [(1000566, "ISB mzXML format"), (1000776, "scan number only nativeID format")]
        }
        Some(Format::Mgf) => [(1001062, "Mascot MGF format"), by_place],
        _ => [(1000560, "mass spectrometer file format"), by_place],
    };
    terms.map(|(accession, name)| term(accession, name))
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
    let location = |path: &Path| location_of(run, path).map(|it| attribute(&it));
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
        let [format, ids] = format_terms(first_scans.get(&number).map(|it| it.scan.format));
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
