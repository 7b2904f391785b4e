//! mzIdentML 1.0 to 1.3: proteins, peptides and runs first, then the results that refer to them.

use std::collections::HashMap;

use super::Stop;
use super::row::Match;
use super::runs::run_at_uri;
use super::table::Table;
use crate::fields::Charge;
use crate::peptide::{self, PROTON, Peptide, PeptideError, SiteList};
use crate::problem::Fault;
use crate::proteins::{is_decoy_protein, may_name_a_target};
use crate::readers::Readers;
use crate::reference::{Numbers, Reference, references};
use crate::text::{excerpt, leading_integer};
use crate::xml::{Element, Elements, Step};

const MAX_MODIFICATIONS: usize = 1024;
const SPECTRUM_TITLE: &str = "MS:1000796";
const SCAN_NUMBERS: [&str; 3] = ["MS:1001115", "MS:1000797", "MS:1003057"];
const CROSS_LINK_ENDS: [&str; 2] = ["MS:1002509", "MS:1002510"];

pub(super) fn read(mut elements: Elements<'_>, table: &mut Table) -> Result<(), Stop> {
    let mut file = File::default();
    loop {
        match elements.next()? {
            Step::Open(element) => file.open_element(&element, table)?,
            Step::Text(text) => file.add_text(&text),
            Step::Close(end) => file.close_element(end.name(), table)?,
            Step::Other => {}
            Step::End => return Ok(()),
        }
    }
}

/// What shows that a protein is a decoy.
#[derive(Clone, Copy, PartialEq)]
enum Mark {
    Sure,
    /// A name that a target could have too.
    Doubtful,
}

#[derive(Default)]
struct File {
    /// These four go by the elements' ids.
    decoy_proteins: HashMap<String, Mark>,
    decoy_evidence: HashMap<String, Mark>,
    peptides: HashMap<String, (String, Result<Peptide, PeptideError>)>,
    runs: HashMap<String, String>,
    peptide: Option<OpenPeptide>,
    result: Option<SpectrumResult>,
    item: Option<Item>,
}

impl File {
    fn open_element(&mut self, element: &Element<'_>, table: &mut Table) -> Result<(), Stop> {
        if let Some(peptide) = &mut self.peptide {
            return Ok(peptide.open_element(element)?);
        }
        match (element.name(), &mut self.item) {
            // Each of several joined files has ids of its own.
            ("MzIdentML" | "mzIdentML", _) => *self = Self::default(),
            ("DBSequence", _) if is_decoy_protein(&element.text("accession")?, table.readers) => {
                let is_doubtful = may_name_a_target(&element.text("accession")?);
                let mark = if is_doubtful { Mark::Doubtful } else { Mark::Sure };
                remember(&mut self.decoy_proteins, element, mark, table)?;
            }
            ("Peptide", _) => {
                let id = element.text("id")?.into();
                self.peptide = Some(OpenPeptide { id, ..OpenPeptide::default() });
            }
            ("PeptideEvidence", item) => {
                let protein = element.either("dBSequence_ref", "DBSequence_Ref")?;
                let stated = (element.flag("isDecoy")? == Some(true)).then_some(Mark::Sure);
                let decoy = stated.or(self.decoy_proteins.get(&*protein).copied());
                match item {
                    // Version 1.0 has the evidence inside the match.
                    Some(item) => item.add_evidence(decoy),
                    None if let Some(mark) = decoy => {
                        remember(&mut self.decoy_evidence, element, mark, table)?
                    }
                    None => {}
                }
            }
            ("PeptideEvidenceRef", Some(item)) => item.add_evidence(
                self.decoy_evidence.get(&*element.text("peptideEvidence_ref")?).copied(),
            ),
            ("SpectraData", _) => {
                let run = run_at_uri(&element.text("location")?);
                let id = element.text("id")?;
                table.declare_run(&run)?;
                table.reserve(size_of::<(String, String)>() + id.len() + run.len())?;
                self.runs.insert(id.into(), run);
            }
            ("SpectrumIdentificationResult", _) => {
                let run = self.runs.get(&*element.either("spectraData_ref", "SpectraData_ref")?);
                let id = element.text("spectrumID")?;
                let id = id.strip_prefix("mzMLid=").unwrap_or(&id);
                self.result = Some(SpectrumResult {
                    run: run.cloned().unwrap_or_default(),
                    spectrum: id.to_owned(),
                    references: references(id, Numbers::Either),
                    items: Vec::new(),
                });
            }
            ("SpectrumIdentificationItem", _) => self.item = Some(self.begin_item(element)?),
            ("cvParam" | "userParam", Some(item)) => {
                item.row.add_score(&element.text("name")?, &element.text("value")?);
            }
            ("cvParam", None) if let Some(result) = &mut self.result => {
                let (accession, value) = element.parameter()?;
                result.add_parameter(&accession, &value);
            }
            _ => {}
        }
        Ok(())
    }

    fn begin_item(&self, element: &Element<'_>) -> Result<Item, Fault> {
        let id = element.either("peptide_ref", "Peptide_ref")?;
        let undefined = || (excerpt(&*id), Err(PeptideError::Empty));
        let (notation, peptide) = self.peptides.get(&*id).cloned().unwrap_or_else(undefined);
        let charge = Charge::parse(element.text("chargeState")?.as_bytes())?;
        let calculated = element.number("calculatedMassToCharge")?.filter(|&mz: &f64| mz > 0.0);
        let row = Match {
            notation,
            peptide: Some(peptide),
            charge,
            calculated_mass: calculated
                .zip(charge.known())
                .map(|(mz, z)| (mz - PROTON) * f64::from(z)),
            precursor_mz: element.number("experimentalMassToCharge")?.filter(|&mz: &f64| mz > 0.0),
            rejected: element.flag("passThreshold")? == Some(false),
            ..Match::default()
        };
        Ok(Item { row, rank: element.number("rank")?.unwrap_or(1), has_evidence: false })
    }

    fn add_text(&mut self, text: &str) {
        if let Some(peptide) = self.peptide.as_mut().filter(|peptide| peptide.in_sequence) {
            let room =
                (spectra::Entry::MAX_PEPTIDE_BYTES + 1).saturating_sub(peptide.residues.len());
            peptide.residues.extend(text.bytes().filter(|it| !it.is_ascii_whitespace()).take(room));
        }
    }

    fn close_element(&mut self, name: &str, table: &mut Table) -> Result<(), Stop> {
        match name {
            "Peptide" if let Some(open) = self.peptide.take() => {
                let (id, sequence, peptide) = open.finish(table.readers);
                let proforma = peptide.as_ref().map_or(0, |peptide| peptide.proforma().len());
                table.reserve(128 + id.len() + sequence.len() + proforma)?;
                self.peptides.insert(id, (sequence, peptide));
            }
            "SpectrumIdentificationItem" => {
                if let (Some(item), Some(result)) = (self.item.take(), &mut self.result) {
                    result.add_item(item);
                }
            }
            "SpectrumIdentificationResult" if let Some(result) = self.result.take() => {
                let SpectrumResult { run, spectrum, references, items } = result;
                for Item { row, .. } in items {
                    let (run, spectrum) = (run.clone(), spectrum.clone());
                    table.add(Match { run, spectrum, references: references.clone(), ..row })?;
                }
            }
            _ if let Some(peptide) = &mut self.peptide => peptide.close_element(name),
            _ => {}
        }
        Ok(())
    }
}

fn remember(
    ids: &mut HashMap<String, Mark>,
    of: &Element<'_>,
    mark: Mark,
    table: &mut Table,
) -> Result<(), Stop> {
    let id = of.text("id")?;
    table.reserve(2 * size_of::<String>() + id.len())?;
    ids.insert(id.into(), mark);
    Ok(())
}

/// One spectrum's matches. Its title and scan number come after them.
struct SpectrumResult {
    run: String,
    spectrum: String,
    references: Vec<Reference>,
    /// Those of the best rank, which some writers call 0.
    items: Vec<Item>,
}

impl SpectrumResult {
    /// Far more than any real spectrum has tied matches, or ways to be named.
    const MAX_LENGTH: usize = 1000;

    fn add_item(&mut self, item: Item) {
        self.items.retain(|other| other.rank <= item.rank);
        let best = self.items.first().map_or(1, |other| other.rank);
        if item.rank <= best && self.items.len() < Self::MAX_LENGTH {
            self.items.push(item);
        }
    }

    fn add_parameter(&mut self, accession: &str, value: &str) {
        if self.references.len() > 16 || value.len() > Self::MAX_LENGTH {
        } else if accession == SPECTRUM_TITLE {
            self.references.extend(references(value.trim(), Numbers::Titles));
        } else if SCAN_NUMBERS.contains(&accession) {
            self.references.extend(leading_integer(value).map(Reference::Scan));
        }
    }
}

struct Item {
    row: Match,
    rank: u32,
    has_evidence: bool,
}

impl Item {
    /// A peptide that a target shares is a target.
    fn add_evidence(&mut self, decoy: Option<Mark>) {
        self.row.may_be_target |= decoy == Some(Mark::Doubtful);
        self.row.decoy = decoy.is_some() && (self.row.decoy || !self.has_evidence);
        self.has_evidence = true;
    }
}

/// A `<Peptide>`, while it is being read.
#[derive(Default)]
struct OpenPeptide {
    id: String,
    residues: Vec<u8>,
    in_sequence: bool,
    in_modification: bool,
    /// Counted from 1, with 0 for the N-terminus.
    modifications: Vec<(i64, String)>,
    /// The positions that name their residues, with those.
    named_sites: Vec<(i64, String)>,
    has_substitution: bool,
    fault: Option<PeptideError>,
}

impl OpenPeptide {
    fn open_element(&mut self, element: &Element<'_>) -> Result<(), Fault> {
        match element.name() {
            "PeptideSequence" | "peptideSequence" => self.in_sequence = true,
            "Modification" if self.modifications.len() == MAX_MODIFICATIONS => {
                self.fault = Some(PeptideError::TooLong);
            }
            "Modification" => {
                let mass = element.number::<f64>("monoisotopicMassDelta")?;
                let position = element.number("location")?.unwrap_or(SiteList::UNLOCALISED);
                let spelling = mass.map(|mass| peptide::shift(mass, 4));
                self.modifications.push((position, spelling.unwrap_or_default()));
                self.named_sites.push((position, element.text("residues")?.into()));
                self.in_modification = true;
            }
            "cvParam" if self.in_modification => self.name_modification(element)?,
            "SubstitutionModification" => {
                self.has_substitution = true;
                let index = element.number::<usize>("location")?.and_then(|at| at.checked_sub(1));
                let residue = index.and_then(|index| self.residues.get_mut(index));
                match (residue, element.text("replacementResidue")?.as_bytes()) {
                    (Some(residue), &[replacement]) => *residue = replacement,
                    _ => self.fault = Some(PeptideError::Site("SubstitutionModification".into())),
                }
            }
            _ => {}
        }
        Ok(())
    }

    /// An accession tells modifications of one mass apart, but is believed only if it has that mass.
    fn name_modification(&mut self, element: &Element<'_>) -> Result<(), Fault> {
        let (accession, value) = element.parameter()?;
        let Some((_, spelling)) = self.modifications.last_mut() else { return Ok(()) };
        let stated = spelling.parse::<f64>().ok();
        match peptide::mass_of(&accession) {
            _ if CROSS_LINK_ENDS.contains(&&*accession) => self.fault = Some(PeptideError::Several),
            Some(mass) if stated.map_or(spelling.is_empty(), |it| (it - mass).abs() < 0.05) => {
                *spelling = accession.into();
            }
            None if spelling.is_empty() => {
                *spelling = excerpt(&*if value.is_empty() { element.text("name")? } else { value });
            }
            _ => {}
        }
        Ok(())
    }

    fn close_element(&mut self, name: &str) {
        self.in_sequence = false;
        self.in_modification &= name != "Modification";
    }

    /// A terminus, a substitution and a letter that stands for several residues contradict nothing.
    fn contradicted_site(&self) -> Option<PeptideError> {
        let is_definite = |it: &u8| it.is_ascii_uppercase() && !b"BJXZ".contains(it);
        self.named_sites.iter().filter(|_| !self.has_substitution).find_map(|(position, named)| {
            let residue = self.residues.get(usize::try_from(*position).ok()?.checked_sub(1)?)?;
            let letters = Vec::from_iter(named.bytes().filter(|it| !it.is_ascii_whitespace()));
            let are_definite =
                !letters.is_empty() && letters.iter().chain([residue]).all(is_definite);
            (are_definite && !letters.contains(residue))
                .then(|| PeptideError::Site(format!("{} at {position}", excerpt(named))))
        })
    }

    fn finish(self, readers: Readers) -> (String, String, Result<Peptide, PeptideError>) {
        let sequence = String::from_utf8_lossy(&self.residues).into_owned();
        let contradiction = self.contradicted_site();
        let parse = || Peptide::read_as(readers, &sequence, SiteList::Placed(&self.modifications));
        let peptide = self.fault.or(contradiction).map_or_else(parse, Err);
        (self.id, sequence, peptide)
    }
}
