//! pepXML: a `<spectrum_query>` for each spectrum and charge, and in it the ranked hits.

use super::Stop;
use super::ranks::Rank;
use super::row::Match;
use super::runs::run_path;
use super::table::Table;
use crate::fields::Charge;
use crate::peptide::{self, PROTON, Peptide, PeptideError, SiteList};
use crate::problem::Fault;
use crate::proteins::{inner_accession, is_decoy_protein, may_name_a_target};
use crate::readers::Readers;
use crate::reference::{Numbers, Reference, references};
use crate::text::excerpt;
use crate::xml::{Element, Elements, Step};

/// Both a search's declared modifications and a hit's.
const MAX_MODIFICATIONS: usize = 1024;
/// X!Tandem gives the masses of unmodified termini too, and roughly.
const NO_SHIFT: f64 = 0.01;
/// The letters that stand for the termini, beside the residues' capitals.
const N_TERMINUS: u8 = b'n';
const C_TERMINUS: u8 = b'c';

pub(super) fn read(mut elements: Elements<'_>, table: &mut Table) -> Result<(), Stop> {
    let mut search = Search::new(String::new(), table.readers);
    let mut query = Match::default();
    let mut hit: Option<Hit> = None;
    loop {
        match elements.next()? {
            Step::Open(element) => match (element.name(), &mut hit) {
                (_, Some(hit)) => hit.open_element(&element, &search)?,
                ("msms_run_summary", _) => {
                    let run = run_path(&element.text("base_name")?);
                    table.declare_run(&run)?;
                    search = Search::new(run, table.readers);
                }
                ("spectrum_query", _) => query = read_query(&element, &search)?,
                ("search_hit", _) => {
                    let number: i32 = element.number("hit_rank")?.unwrap_or(1);
                    let rank = Rank::stated(number.into(), &query.run, &query.spectrum);
                    if table.may_be_first(&query.run, rank)? {
                        let row = Match { rank: Some(rank), ..query.clone() };
                        hit = Some(Hit::begin(&element, row, &search)?);
                    }
                }
                _ => search.open_element(&element)?,
            },
            Step::Close(end) if end.name() == "search_hit" => {
                hit.take().map_or(Ok(()), |hit| table.add(hit.finish(&search)))?;
            }
            Step::End => return Ok(()),
            _ => {}
        }
    }
}

/// The part of a match that its spectrum gives.
fn read_query(element: &Element<'_>, search: &Search) -> Result<Match, Fault> {
    let (name, native_id) = (element.text("spectrum")?, element.text("spectrumNativeID")?);
    let scan = element.number::<u64>("start_scan")?.filter(|&scan| scan > 0);
    // For an MGF the native id is its title, or merely the scan's number again.
    let native_id = Some(&*native_id).filter(|id| !id.bytes().all(|byte| byte.is_ascii_digit()));
    let mut found = native_id.map_or(Vec::new(), |id| references(id, Numbers::Titles));
    match scan {
        _ if found.iter().any(|reference| reference.scan().is_some()) => {}
        Some(scan) => {
            let title = Reference::Title(name.to_string());
            found.extend([title, Reference::Scan(scan), Reference::Ordinal(scan)]);
        }
        None => found.extend(references(&name, Numbers::Titles)),
    }
    let spectrum = native_id.map(String::from).or(scan.map(|scan| format!("scan={scan}")));

    let charge = Charge::parse(element.text("assumed_charge")?.as_bytes())?;
    let mass = element.number::<f64>("precursor_neutral_mass")?.filter(|&mass| mass > 0.0);
    Ok(Match {
        run: search.run.clone(),
        spectrum: spectrum.unwrap_or_else(|| name.to_string()),
        references: found,
        charge,
        precursor_mz: mass.zip(charge.known()).map(|(mass, z)| mass / f64::from(z) + PROTON),
        ..Match::default()
    })
}

/// What a `<search_summary>` declares for the hits after it.
struct Search {
    run: String,
    readers: Readers,
    decoy_prefix: Option<String>,
    has_average_masses: bool,
    /// As in tables, the `massdiff` of an engine other than MSFragger is only the precursor's error.
    may_be_open: bool,
    modifications: Vec<Declared>,
}

struct Declared {
    /// A residue or a terminus.
    site: u8,
    /// Of the whole residue or terminal group.
    mass: f64,
    /// Its signed mass, or its name where the mass would be taken for an isomer's.
    shift: String,
    everywhere: bool,
}

impl Search {
    fn new(run: String, readers: Readers) -> Self {
        Self {
            run,
            readers,
            decoy_prefix: None,
            has_average_masses: false,
            may_be_open: true,
            modifications: Vec::new(),
        }
    }

    fn open_element(&mut self, element: &Element<'_>) -> Result<(), Fault> {
        let site = match element.name() {
            "aminoacid_modification" => element.text("aminoacid")?.to_ascii_uppercase(),
            "terminal_modification" => element.text("terminus")?.to_ascii_lowercase(),
            "search_summary" => {
                self.has_average_masses = element.text("precursor_mass_type")? == "average";
                let engine =
                    [element.text("search_engine")?, element.text("search_engine_version")?]
                        .concat();
                self.may_be_open =
                    !self.has_average_masses && (engine.is_empty() || engine.contains("MSFragger"));
                return Ok(());
            }
            "parameter" if element.text("name")? == "decoy_prefix" => {
                let prefix = excerpt(element.text("value")?.trim());
                self.decoy_prefix = Some(prefix).filter(|prefix| !prefix.is_empty());
                return Ok(());
            }
            _ => return Ok(()),
        };
        let (mass, shift) = (element.number::<f64>("mass")?, Mass::read(element, "massdiff")?);
        if let (&[site], Some(mass), Some(shift)) = (site.as_bytes(), mass, shift)
            && self.modifications.len() < MAX_MODIFICATIONS
        {
            let everywhere = element.flag("variable")? == Some(false)
                && element.text("peptide_terminus")?.is_empty()
                && matches!(&*element.text("protein_terminus")?, "" | "N");
            // On top of a fixed modification, the difference is not the whole shift.
            let base = mass - shift.value;
            if (base - unmodified_mass(site)).abs() < 0.2 || base.abs() < 0.2 {
                let named = peptide::other_isomer(&element.text("description")?, shift.value, site);
                let shift = named.unwrap_or_else(|| peptide::shift(shift.value, shift.decimals));
                self.modifications.push(Declared { site, mass, shift, everywhere });
            }
        }
        Ok(())
    }

    /// A hit gives the mass of a whole residue. The declaration has the shift without rounding.
    fn shift(&self, site: u8, mass: Mass) -> String {
        let is_meant = |it: &&Declared| it.site == site && (it.mass - mass.value).abs() < 0.001;
        match self.modifications.iter().find(is_meant) {
            Some(declared) => declared.shift.clone(),
            None => peptide::shift(mass.value - unmodified_mass(site), mass.decimals),
        }
    }

    fn is_decoy(&self, element: &Element<'_>) -> Result<bool, Fault> {
        let protein = element.text("protein")?;
        Ok(self.declares_decoy(&protein) || is_decoy_protein(&protein, self.readers))
    }

    fn declares_decoy(&self, protein: &str) -> bool {
        let mut names = [protein].into_iter().chain(inner_accession(protein, self.readers));
        self.decoy_prefix.as_ref().is_some_and(|prefix| names.any(|it| it.starts_with(prefix)))
    }
}

fn unmodified_mass(site: u8) -> f64 {
    match site {
        N_TERMINUS => 1.007_825,
        C_TERMINUS => 17.002_740,
        b'A'..=b'Z' => peptide::residue_mass(site),
        _ => 0.0,
    }
}

/// The number of decimals says how closely a modification must match it.
#[derive(Clone, Copy)]
struct Mass {
    value: f64,
    decimals: usize,
}

impl Mass {
    fn read(element: &Element<'_>, attribute: &str) -> Result<Option<Self>, Fault> {
        let text = element.text(attribute)?;
        let decimals = text.trim().split_once('.').map_or(0, |(_, fraction)| fraction.len());
        let value = text.trim().parse().ok().filter(|value: &f64| value.abs() < 1e6);
        Ok(value.map(|value| Self { value, decimals }))
    }
}

/// A first-ranked `<search_hit>`, while it is being read.
struct Hit {
    row: Match,
    /// Counted from 1, with 0 for the N-terminus.
    modifications: Vec<(i64, String)>,
    fault: Option<PeptideError>,
}

impl Hit {
    fn begin(element: &Element<'_>, query: Match, search: &Search) -> Result<Self, Fault> {
        let protein = element.text("protein")?;
        let row = Match {
            notation: element.text("peptide")?.into(),
            decoy: search.is_decoy(element)?,
            may_be_target: !search.declares_decoy(&protein) && may_name_a_target(&protein),
            delta_mass: Mass::read(element, "massdiff")?
                .filter(|_| search.may_be_open)
                .map(|it| it.value),
            rejected: element.flag("is_rejected")? == Some(true),
            calculated_mass: element.number("calc_neutral_pep_mass")?.filter(|&it: &f64| it > 0.0),
            ..query
        };
        let is_linked = matches!(&*element.text("xlink_type")?, "xl" | "loop");
        Ok(Self {
            row,
            modifications: Vec::new(),
            fault: is_linked.then_some(PeptideError::Several),
        })
    }

    fn open_element(&mut self, element: &Element<'_>, search: &Search) -> Result<(), Fault> {
        match element.name() {
            "alternative_protein" => self.row.decoy &= search.is_decoy(element)?,
            "modification_info" => {
                let past_the_end = self.row.notation.len() as i64 + 1;
                for (name, position) in [("mod_nterm_mass", 0), ("mod_cterm_mass", past_the_end)] {
                    if let Some(mass) = Mass::read(element, name)?.filter(|it| it.value != 0.0) {
                        self.modify(position, mass, search);
                    }
                }
            }
            "mod_aminoacid_mass" => {
                match (element.number("position")?, Mass::read(element, "mass")?) {
                    (Some(position), Some(mass)) => self.modify(position, mass, search),
                    _ => self.fault = Some(PeptideError::Site("mod_aminoacid_mass".into())),
                }
            }
            "search_score" | "parameter" => {
                self.row.add_score(&element.text("name")?, &element.text("value")?);
            }
            "interprophet_result" | "peptideprophet_result" => {
                let name = element.name().replace("result", "probability");
                self.row.add_score(&name, &element.text("probability")?);
            }
            _ => {}
        }
        Ok(())
    }

    fn site(&self, position: i64) -> u8 {
        let index = usize::try_from(position.saturating_sub(1));
        index.map_or(N_TERMINUS, |at| *self.row.notation.as_bytes().get(at).unwrap_or(&C_TERMINUS))
    }

    fn modify(&mut self, position: i64, mass: Mass, search: &Search) {
        if self.modifications.len() == MAX_MODIFICATIONS {
            self.fault = Some(PeptideError::TooLong);
        } else if (mass.value - unmodified_mass(self.site(position))).abs() > NO_SHIFT {
            self.modifications.push((position, search.shift(self.site(position), mass)));
        }
    }

    /// Some writers leave the fixed modifications to the declaration. The hit's own mass tells.
    fn peptide(&self, search: &Search) -> Result<Peptide, PeptideError> {
        let with =
            |listed| Peptide::read_as(search.readers, &self.row.notation, SiteList::Placed(listed));
        let as_listed = with(&self.modifications)?;
        let mut completed = self.modifications.clone();
        for position in 0..=self.row.notation.len() as i64 + 1 {
            let site = self.site(position);
            let fixed = search.modifications.iter().find(|it| it.everywhere && it.site == site);
            if let Some(fixed) = fixed.filter(|_| completed.iter().all(|it| it.0 != position)) {
                completed.push((position, fixed.shift.clone()));
            }
        }
        if completed.len() == self.modifications.len() {
            return Ok(as_listed);
        }
        let completed = with(&completed)?;
        let fits_better = |mass: f64| {
            (as_listed.known_mass() - mass).abs() <= (completed.known_mass() - mass).abs()
        };
        Ok(if self.row.calculated_mass.is_some_and(fits_better) { as_listed } else { completed })
    }

    fn finish(mut self, search: &Search) -> Match {
        let peptide = Some(self.fault.take().map_or_else(|| self.peptide(search), Err));
        let calculated_mass = self.row.calculated_mass.filter(|_| !search.has_average_masses);
        Match { peptide, calculated_mass, ..self.row }
    }
}
