//! Which column has what, by the table's dialect and by the curator's word.

use std::collections::HashMap;
use std::fmt;
use std::str::FromStr;

use super::TableRules;
use super::dialects::{Dialect, OURS, as_global, is_dia_nns_report};
use super::role::Role;
use super::scores::{ScoreKind, is_match_q_value};
use crate::peptide::Notation;
use crate::protein_fields::{MAX_PROTEIN_COLUMNS, lists_accessions, lists_proteins};
use crate::readers::Readers;
use crate::reference::Numbers;
use crate::sheet::{Header, fold};
use crate::text::excerpt;

/// What `--column` calls each role, and the other roles that it takes the place of.
const CHOICES: [(&str, &[Role]); 15] = [
    ("scan", &[Role::Scan, Role::Title, Role::TitleOrScan, Role::Id]),
    ("title", &[Role::Title]),
    ("peptide", &[Role::Peptide]),
    ("modifications", &[Role::Modifications, Role::Remarks, Role::Names, Role::FixedModifications]),
    ("observed_modifications", &[Role::ObservedShift, Role::DeltaMass]),
    ("charge", &[Role::Charge]),
    ("precursor_mz", &[Role::Mz, Role::Mass]),
    ("calculated_mass", &[Role::CalculatedMass, Role::CalculatedMh, Role::CalculatedMz]),
    ("q_value", &[Role::QValue]),
    ("rank", &[Role::Rank]),
    ("decoy", &[Role::Decoy]),
    ("label", &[Role::Label]),
    ("proteins", &[Role::Proteins]),
    ("run", &[Role::Run, Role::RunNumber]),
    ("row_names", &[Role::RowNames]),
];

/// A curator's word on one column: `scan=MS2 Index`, or `label=none` to leave it unread.
#[derive(Clone, Debug)]
pub struct ColumnChoice {
    pub(super) roles: &'static [Role],
    pub(super) name: Option<String>,
}

impl ColumnChoice {
    pub(super) fn leaves_out(&self, role: Role) -> bool {
        self.name.is_none() && self.roles.contains(&role)
    }
}

impl fmt::Display for ColumnChoice {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let role = CHOICES.iter().find(|(_, roles)| *roles == self.roles).map_or("", |it| it.0);
        write!(out, "{role}={}", self.name.as_deref().unwrap_or("none"))
    }
}

impl FromStr for ColumnChoice {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let choice = text.split_once('=').and_then(|(role, name)| {
            let (_, roles) = CHOICES.iter().find(|(known, _)| fold(known) == fold(role))?;
            Some(Self { roles, name: (name != "none").then(|| name.to_owned()) })
        });
        let roles = CHOICES.map(|(role, _)| role).join(", ");
        choice.ok_or_else(|| format!("write ROLE=NAME or ROLE=none. The roles are {roles}"))
    }
}

/// What an mzTab's metadata says of its columns, by their folded names.
#[derive(Default)]
pub(super) struct Declared {
    pub q_value: Option<String>,
    pub scores: HashMap<String, ScoreKind>,
}

pub(super) struct Columns {
    places: HashMap<Role, usize>,
    pub notation: Notation,
    pub spectrum: (usize, Numbers),
    pub score: Option<(usize, ScoreKind)>,
    /// Percolator's input, in which only the id may give the rank.
    pub is_pin: bool,
    /// The measured mass less the calculated one stands for a column of differences.
    pub implies_differences: bool,
    /// The name of the column of decoys says that `T` is a target there, and not R's `TRUE`.
    pub has_initials: bool,
    /// The column of decoys. An mzTab may have one for each run.
    pub decoy_marks: Vec<usize>,
    /// All that list proteins, unless the engine or the curator says which one counts.
    pub protein_lists: Vec<usize>,
    pub count: usize,
}

impl Columns {
    /// Whether a line is meant as the header, although it may lack a column.
    pub fn are_named_in(header: &Header, choices: &[ColumnChoice]) -> bool {
        let is_chosen = |it: &ColumnChoice| header.column(&fold(it.name.as_ref()?));
        let roles = [Role::Title, Role::Scan, Role::Peptide, Role::PlainPeptide];
        let places = places_in(header, Dialect::of(header, Readers::Current));
        header.folded.len() > 1
            && (roles.iter().any(|role| places.contains_key(role))
                || choices.iter().find_map(is_chosen).is_some())
    }

    /// Whether a line names a column of spectra and one of peptides, as no row of values does.
    pub fn head_a_table(header: &Header, choices: &[ColumnChoice]) -> bool {
        let places = places_in(header, Dialect::of(header, Readers::Current));
        let is_chosen = |it: &&ColumnChoice| {
            it.name.as_ref().is_some_and(|name| header.column(&fold(name)).is_some())
        };
        let has = |role: &Role| {
            places.contains_key(role)
                || choices.iter().filter(is_chosen).any(|it| it.roles.contains(role))
        };
        [Role::Peptide, Role::PlainPeptide].iter().any(has)
            && ([Role::Title, Role::TitleOrScan, Role::Scan, Role::Id].iter().any(has)
                || header.column("id").is_some())
    }

    pub fn find(header: &Header, rules: &TableRules, declared: &Declared) -> Result<Self, String> {
        let (choices, readers) = (&rules.columns, rules.peptides.readers);
        let dialect = Dialect::of(header, readers);
        let mut places = places_in(header, dialect);
        if let Some(place) = header.folded.iter().position(|name| is_match_q_value(name)) {
            places.entry(Role::QValue).or_insert(place);
        }
        if readers <= Readers::Of040 {
            places.retain(|role, _| {
                ![Role::Validation, Role::Confidence, Role::Rescored, Role::MassError]
                    .contains(role)
            });
        }
        let q_value = declared.q_value.as_deref();
        places.extend(q_value.and_then(|name| Some((Role::QValue, header.column(name)?))));
        // Comet's name for the rank. Other tables number their rows under it.
        if let Some(place) = header.column("num")
            && header.column("scan").is_some_and(|scan| scan + 1 == place)
            && header.column("plainpeptide modifiedpeptide xcorr").is_some()
        {
            places.entry(Role::Rank).or_insert(place);
        }
        let are_proteins_settled = dialect.is_an_engines() && places.contains_key(&Role::Proteins)
            || choices.iter().any(|it| it.roles.contains(&Role::Proteins));
        let named = |test: fn(&[u8]) -> bool| {
            let all = (0..header.folded.len()).filter(move |_| !are_proteins_settled);
            all.filter(move |&place| test(header.folded[place].as_bytes()))
        };
        if let Some(place) = named(lists_accessions).next() {
            places.entry(Role::Proteins).or_insert(place);
        }
        places.retain(|role, _| choices.iter().all(|choice| !choice.roles.contains(role)));
        for (role, name) in choices.iter().filter_map(|it| Some((it.roles[0], it.name.as_ref()?))) {
            let exact = header.written.iter().position(|written| written == name);
            let place = exact.or(header.column(&fold(name)));
            places.insert(role, place.ok_or_else(|| format!("no column is called \"{name}\""))?);
        }
        let place = |role| places.get(&role).copied();
        let spectrum = [
            (place(Role::Title), Numbers::Titles),
            (place(Role::TitleOrScan), Numbers::Either),
            (place(Role::Scan), Numbers::Scans),
            (header.column("id").or(place(Role::Id)), Numbers::Titles),
        ];
        let spectrum = spectrum.iter().find_map(|&(place, numbers)| Some((place?, numbers)));
        let spectrum = spectrum.ok_or(if is_dia_nns_report(header) {
            "this is DIA-NN's report, and a DIA run has no spectra of single peptides; deposit the \
             spectral library that DIA-NN made"
        } else {
            "no column names the spectrum; name it with --column scan=NAME or --column title=NAME"
        })?;
        place(Role::Peptide)
            .or(place(Role::PlainPeptide))
            .ok_or("no column has the peptide; name it with --column peptide=NAME")?;
        let has_marks = [Role::Decoy, Role::Label].iter().any(|role| {
            places.contains_key(role) || choices.iter().any(|it| it.roles.contains(role))
        });
        if let Some(name) = possible_marks(header).filter(|_| !has_marks && dialect.is_open()) {
            return Err(format!(
                "the column \"{name}\" may mark decoys; name it with --column decoy=NAME, or with \
                 --column label=NAME if it is true for targets, or pass --column decoy=none"
            ));
        }
        let scores = header.folded.iter().enumerate().filter_map(|(column, name)| {
            let name = match Some(column) {
                it if it == place(Role::Probability) => "peptideprophetprobability",
                it if it == place(Role::Margin) => "spectrameshmargin",
                _ => name,
            };
            let declared = declared.scores.get(name).filter(|_| readers > Readers::Of040);
            Some((column, ScoreKind::named(name).or(declared.copied())?))
        });
        Ok(Self {
            notation: dialect.notation,
            spectrum,
            score: scores.min_by_key(|&(_, kind)| kind),
            is_pin: ["specid", "label", "scannr"].iter().all(|it| header.column(it).is_some()),
            implies_differences: dialect.may_hide_shifts() && readers > Readers::Of040,
            has_initials: place(Role::Decoy).is_some_and(|it| header.folded[it].contains("target")),
            decoy_marks: place(Role::Decoy).map_or(Vec::new(), |it| in_all_scopes(header, it)),
            protein_lists: named(lists_proteins).take(MAX_PROTEIN_COLUMNS).collect(),
            count: header.folded.len(),
            places,
        })
    }

    pub fn of(&self, role: Role) -> Option<usize> {
        self.places.get(&role).copied()
    }
}

/// The name of a column that speaks of decoys.
fn possible_marks(header: &Header) -> Option<String> {
    let speaks_of_them = |name: &String| name.contains("decoy") || name.contains("reverse");
    let is_of_targets = |name: &String| {
        matches!(
            as_global(name).as_deref(),
            Some("optglobalistarget" | "optglobaltarget" | "optgloballabel")
        )
    };
    let place = header.folded.iter().position(speaks_of_them).or(header.column("istarget target"));
    let place = place.or_else(|| header.folded.iter().position(is_of_targets));
    Some(excerpt(&header.written[place?]))
}

/// A column, or all that differ from it only by their scope in an mzTab.
fn in_all_scopes(header: &Header, place: usize) -> Vec<usize> {
    let Some(name) = as_global(&header.folded[place]) else { return vec![place] };
    let is_alike = |other: &usize| as_global(&header.folded[*other]).as_ref() == Some(&name);
    (0..header.folded.len()).filter(is_alike).collect()
}

/// A role for which the dialect has no name at all is one that its tables lack.
fn places_in(header: &Header, dialect: &Dialect) -> HashMap<Role, usize> {
    let mut places = HashMap::new();
    let optional =
        header.folded.iter().zip(0..).filter_map(|(name, at)| Some((as_global(name)?, at)));
    let optional = Vec::from_iter(optional);
    for &(role, names) in OURS.columns.iter().chain(dialect.columns) {
        let scoped = |wanted| Some(optional.iter().find(|(name, _)| name == wanted)?.1);
        let place = header.column(names).or_else(|| names.split(' ').find_map(scoped));
        places.extend(place.map(|place| (role, place)));
        if names.is_empty() {
            places.remove(&role);
        }
    }
    places
}
