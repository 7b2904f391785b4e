//! SDRF-Proteomics: a table with a row for each sample in each data file.
//!
//! Only the columns of a deposit's context are read, so a patient's age or name never leaves the
//! file. A term's name counts before its accession, which spreadsheets often count up by mistake.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use context::{DepositContext, Field};

use crate::FileError;
use crate::problem::Finding;
use crate::reagents::{reagent_of, tag_named};
use crate::sheet::{Header, Opened, Row, Sheet, fold, saved_by_hand};

const DATA_FILE: &str = "commentdatafile";
const MODIFICATION: &str = "commentmodificationparameters";
const SYNTHETIC: &str = "syntheticpeptide";
/// Folded, and without `characteristics` or `comment`.
const COLUMNS: [(Field, &str); 10] = [
    (Field::Organism, "organism"),
    (Field::Tissue, "organismpart tissue"),
    (Field::Disease, "disease"),
    (Field::Country, "country geographiclocation geographiclocationcountryandorsea"),
    (Field::Collected, "collectiondate samplecollectiondate samplingdate collected"),
    (Field::Instrument, "instrument"),
    (Field::Fragmentation, "dissociationmethod fragmentationmethod"),
    (Field::Label, "label"),
    (Field::Dataset, "proteomexchangeaccessionnumber proteomexchangeaccession dataset"),
    (Field::Origin, "syntheticpeptide origin"),
];
/// Folded.
const NO_VALUES: [&str; 8] =
    ["", "na", "notavailable", "notapplicable", "notcollected", "notprovided", "pooled", "unknown"];
/// Folded. These also overrule what another column of the row says of the same field.
const WITHHELD: [&str; 6] =
    ["anonymized", "anonymised", "withheld", "redacted", "confidential", "restrictedaccess"];
/// A disease whose name has only these words may be none.
const HEALTHY: &str = "normal healthy control controls donor donors volunteer volunteers subject \
                       subjects none ctrl ctl ctr con hc hcs hd hv nc wt";
const MAX_ENDINGS: usize = 5;
/// These follow the ending of a format.
const WRAPPERS: [&str; 8] = [".gz", ".zip", ".tar", ".7z", ".rar", ".bz2", ".zst", ".scan"];
const FORMATS: [&str; 13] = [
    ".raw", ".d", ".wiff", ".wiff2", ".baf", ".mzml", ".mzxml", ".mgf", ".msp", ".sptxt", ".blib",
    ".dlib", ".elib",
];

/// What some rows say of one field.
#[derive(Default)]
struct Said {
    /// By name in lower case: the name as it was first written, and its accessions.
    values: BTreeMap<String, (String, BTreeSet<String>)>,
    /// Why the first row that could not be used was not.
    doubt: Option<String>,
    /// For the label: the isobaric tags that the rows list among their modifications.
    tags: BTreeSet<&'static str>,
    /// Some row has no value for it.
    has_gap: bool,
    /// Such a row has `NA`, which is R's blank and the code of Namibia.
    has_na: bool,
    is_withheld: bool,
    /// Some row's columns are about it. That a sample is not synthetic says nothing of its origin.
    is_addressed: bool,
}

/// A field that the rows leave blank or withhold is here too.
type Values = BTreeMap<Field, Said>;
/// A name, and its accession.
type Value = (String, Option<String>);
/// The same, as a cell writes them.
type Term<'a> = (&'a str, Option<&'a str>);
/// For each field, the place and the folded name of each of its columns.
type Columns = BTreeMap<Field, Vec<(usize, String)>>;

/// What an SDRF file makes of a deposit's context.
#[derive(Debug, Default, PartialEq)]
pub struct ListedContext {
    pub context: DepositContext,
    /// The fields that have a column but get no value, so that an earlier one must go. Where a cell
    /// had to be left out, with the reason.
    pub unset: Vec<(Field, Option<String>)>,
    /// Only the column of synthetic peptides speaks of the origin, and no row says `synthetic`.
    pub denies_synthetic: bool,
}

/// What an SDRF file says of each of its data files.
#[derive(Default)]
pub struct Sdrf {
    /// By the run's name, and then by its folders.
    runs: BTreeMap<String, BTreeMap<Vec<String>, Values>>,
    /// The data files, by their [`unwrapped`] names.
    files: BTreeSet<String>,
    all: Values,
    /// The line of the first row that has values but no data file, as below a merged cell.
    stray_row: Option<u64>,
}

impl Sdrf {
    pub fn read(path: &Path) -> Result<Sdrf, FileError> {
        let file = path.to_string_lossy();
        let unreadable = |reason: String| FileError::Unreadable { file: file.to_string(), reason };
        let faulty = |finding: Finding| finding.in_sheet(&file);
        let is_header = |header: &Header| header.column(DATA_FILE).is_some();
        let heads_another = move |line: &Header| is_header(line) || !columns_of(line).is_empty();
        let opened =
            Sheet::open(saved_by_hand(crate::open(path)?, &file)?, is_header, heads_another);
        let Opened::Sheet(mut sheet) = opened.map_err(faulty)? else {
            return Err(unreadable(
                "this is no SDRF file: it has no column comment[data file]".into(),
            ));
        };
        sheet.deny_row_names();
        let (data_file, columns) = (sheet.header.column(DATA_FILE), columns_of(&sheet.header));
        // One published file in seven has no line break at its end.
        let last = sheet.header.folded.len() - 1;
        if data_file == Some(last) {
            sheet.is_whole = |name| {
                FORMATS
                    .iter()
                    .chain(&WRAPPERS)
                    .any(|it| name.to_ascii_lowercase().ends_with(it.as_bytes()))
            };
        } else if columns.values().flatten().all(|(column, _)| *column != last) {
            sheet.is_whole = |_| true;
        }
        let is_modification =
            |place: &usize| name_of(&sheet.header.written[*place]) == MODIFICATION;
        let modifications = Vec::from_iter((0..=last).filter(is_modification));
        let mut sdrf = Sdrf::default();
        while let Some(row) = sheet.next().map_err(faulty)? {
            let run = data_file.map(|place| cell_at(&row, place)).unwrap_or_default();
            let mut of_run = if !run.is_empty() {
                let name = unwrapped(&run);
                let namesakes = sdrf.runs.entry(run_of(&name).to_owned()).or_default();
                sdrf.files.insert(name);
                Some(namesakes.entry(folders_of(&run)).or_default())
            } else if columns.values().flatten().any(|it| !cell_at(&row, it.0).is_empty()) {
                sdrf.stray_row.get_or_insert(row.line);
                None
            } else {
                continue;
            };
            let cells = Vec::from_iter(modifications.iter().map(|&place| cell_at(&row, place)));
            let tag =
                |(name, accession): Term<'_>| tag_named(name).or_else(|| tag_named(accession?));
            let tags = Vec::from_iter(cells.iter().flat_map(|it| terms_in(it)).filter_map(tag));
            for (&field, columns) in &columns {
                let is_withheld = columns.iter().any(|(place, _)| {
                    terms_in(&cell_at(&row, *place))
                        .iter()
                        .any(|it| WITHHELD.contains(&&*fold(it.0)))
                });
                let found =
                    if is_withheld { Ok(Vec::new()) } else { values_in(&row, field, columns) };
                let is_gap = found == Ok(Vec::new());
                let is_na = is_gap && columns.iter().any(|it| row.written(it.0) == Some(b"NA"));
                for values in of_run.as_deref_mut().into_iter().chain([&mut sdrf.all]) {
                    let said = values.entry(field).or_default();
                    said.add(found.clone());
                    said.has_gap |= is_gap;
                    said.has_na |= is_na && !is_withheld;
                    said.is_withheld |= is_withheld;
                    said.is_addressed |= !is_gap || columns.iter().any(|it| it.1 != SYNTHETIC);
                    said.tags.extend(tags.iter().filter(|_| field == Field::Label));
                }
            }
        }
        Ok(sdrf)
    }

    /// The listed run that a file is named after, whatever its ending.
    pub fn run_named(&self, file: &str) -> Option<&str> {
        let name = unwrapped(file);
        let run = run_of(&name);
        // A converter may add its ending to a data file's whole name, as in `run.raw.mgf`.
        let converted = || {
            let stems = std::iter::successors(Some(run), |stem| Some(run_of(stem)));
            self.runs
                .get_key_value(run_of(stems.take(MAX_ENDINGS).find(|it| self.files.contains(*it))?))
        };
        self.runs.get_key_value(run).or_else(converted).map(|(run, _)| run.as_str())
    }

    /// By the rows of that run. The file's own folders must tell them from those of a namesake
    /// that has other values, and must not point to another of the sheet's folders instead.
    pub fn context_of(&self, file: &str) -> Option<Result<ListedContext, String>> {
        let (run, own) = (self.run_named(file)?, folders_of(file));
        if let Some(line) = self.stray_row {
            return Some(Err(format!(
                "line {line} of the SDRF file names no data file, so its sample may be of the run \
                 \"{run:.120}\"; fill in its comment[data file], with \"not available\" if it has none"
            )));
        }
        let namesakes = &self.runs[run];
        let is_exact = |folders: &[String]| !folders.is_empty() && own.ends_with(folders);
        let nearness = |folders: &[String]| {
            let last = folders.iter().rev().zip(own.iter().rev()).take_while(|(a, b)| a == b);
            let lacking = folders.iter().filter(|it| !own.contains(it)).count();
            (is_exact(folders), folders.len() - lacking, last.count(), std::cmp::Reverse(lacking))
        };
        let (nearest, values) =
            namesakes.iter().rev().max_by_key(|(folders, _)| nearness(folders))?;
        let listed = context_from(values);
        // For each folder that only the first of the two paths has, whether the file has it too.
        let telling = |one: &[String], other: &[String]| {
            Vec::from_iter(one.iter().filter(|it| !other.contains(it)).map(|it| own.contains(it)))
        };
        let may_be_meant = |other: &&Vec<String>| {
            let (pro, contra) = (telling(nearest, other), telling(other, nearest));
            match namesakes.get(*other) {
                Some(values) if context_from(values) == listed => false,
                Some(_) if is_exact(nearest) => contra.contains(&true),
                Some(_) => pro.is_empty() || pro.contains(&false) || contra.contains(&true),
                None => pro.contains(&false) && contra.contains(&true),
            }
        };
        let mut others = namesakes.keys().chain(self.runs.values().flat_map(BTreeMap::keys));
        Some(match others.find(may_be_meant) {
            None => Ok(listed),
            Some(other) => Err(format!(
                "the SDRF file has different rows in the folders \"{:.120}\" and \"{:.120}\", and this \
                 run \"{run:.120}\" may be of either; give an SDRF file that lists only the right one",
                nearest.join("/"),
                other.join("/")
            )),
        })
    }

    /// Likewise by all rows, for a library that was made of all the data files.
    pub fn context_of_all(&self) -> ListedContext {
        context_from(&self.all)
    }
}

impl Said {
    /// Why its values must not pass for those of all the rows.
    fn objection(&self, field: Field) -> Option<String> {
        let is_healthy = |name: &String| {
            let mut words = name.split(|it: char| !it.is_alphabetic()).filter(|it| !it.is_empty());
            let is_a_controls = name.contains(char::is_alphabetic)
                && words.all(|word| HEALTHY.split(' ').any(|it| it == word));
            let known = |text| context::name_of(field, text);
            let accessions = self.values[name].1.iter().map(String::as_str);
            let mut spellings = name.split(['(', ')']).chain(accessions);
            is_a_controls || known(name).or_else(|| spellings.find_map(known)) == Some("normal")
        };
        let partly = match field {
            _ if self.is_withheld && !self.values.is_empty() => {
                Some("some of its rows withhold it")
            }
            _ if !self.has_gap => None,
            Field::Origin if self.values.contains_key("synthetic") => {
                Some("only some of its rows are synthetic")
            }
            Field::Country if self.has_na && self.values.keys().all(|it| it.len() == 2) => {
                Some("\"NA\" may be Namibia or a blank")
            }
            Field::Disease if !self.values.is_empty() && self.values.keys().all(is_healthy) => {
                Some("only some of its rows are known to be healthy")
            }
            _ => None,
        };
        self.doubt.clone().or(partly.map(String::from))
    }

    fn add(&mut self, found: Result<Vec<Value>, String>) {
        self.doubt = self.doubt.take().or(found.clone().err());
        for (name, accession) in found.unwrap_or_default() {
            let known = self.values.entry(name.to_lowercase());
            known.or_insert((name, BTreeSet::new())).1.extend(accession);
        }
    }
}

/// A column's folded name, without the number that a tool adds to a repeated one: after its bracket,
/// or after two dots, as R does.
fn name_of(written: &str) -> String {
    if let Some((name, added)) = written.rsplit_once(']')
        && fold(added).trim_start_matches("duplicated").bytes().all(|it| it.is_ascii_digit())
    {
        return fold(name);
    }
    let stem = written.trim_end_matches(|it: char| it.is_ascii_digit());
    fold(if stem.ends_with("..") { stem } else { written })
}

fn columns_of(header: &Header) -> Columns {
    let column = |(place, written): (usize, &String)| {
        let folded = name_of(written);
        let name = ["characteristics", "comment"].iter().find_map(|it| folded.strip_prefix(it))?;
        let (field, _) = COLUMNS.iter().find(|(_, names)| names.split(' ').any(|it| it == name))?;
        Some((place, *field, name.to_owned()))
    };
    let mut columns = Columns::new();
    for (place, field, name) in header.written.iter().enumerate().filter_map(column) {
        columns.entry(field).or_default().push((place, name));
    }
    columns
}

/// The name in lower case, without its folder and what an archiver has added.
fn unwrapped(file: &str) -> String {
    let mut name =
        file.rsplit(['/', '\\']).find(|it| !it.is_empty()).unwrap_or(file).to_lowercase();
    while let Some(inner) = WRAPPERS.iter().find_map(|it| name.strip_suffix(it)) {
        name.truncate(inner.len());
    }
    name
}

/// In lower case, from the outermost.
fn folders_of(file: &str) -> Vec<String> {
    let parts = file.split(['/', '\\']).filter(|part| !["", "."].contains(part));
    let mut folders = Vec::from_iter(parts.map(str::to_lowercase));
    folders.pop();
    folders
}

/// Only one ending goes, since `run.D.mzML` is another run than `run.mzML`.
fn run_of(name: &str) -> &str {
    FORMATS.iter().find_map(|it| name.strip_suffix(it)).unwrap_or(name)
}

/// What one row says of a field, or why that cannot be used.
fn values_in(
    row: &Row<'_>,
    field: Field,
    columns: &[(usize, String)],
) -> Result<Vec<Value>, String> {
    let mut values = Vec::new();
    let cells =
        Vec::from_iter(columns.iter().map(|(place, column)| (cell_at(row, *place), column)));
    if cells.iter().any(|(cell, _)| hides_a_name(cell)) {
        return Err("a cell has several names, and not each is written as \";NT=name\"".into());
    }
    let terms =
        cells.iter().flat_map(|(cell, column)| terms_in(cell).into_iter().map(|it| (it, *column)));
    for ((name, accession), column) in terms {
        let name = match &*fold(name) {
            word if NO_VALUES.contains(&word) || column == SYNTHETIC && word != "synthetic" => {
                continue;
            }
            // A day says more of a patient than a context may.
            _ if field == Field::Collected => name
                .get(..7)
                .filter(|it| field.check(it).is_ok() && is_within(name, it))
                .unwrap_or(name),
            _ => name,
        };
        values.push((name.to_owned(), accession.and_then(context::term_from)));
    }
    if field != Field::Country || values.is_empty() {
        return Ok(values);
    }
    let countries = context::countries_of(&Vec::from_iter(values.iter().map(|it| it.0.as_str())))?;
    Ok(countries.into_iter().map(|country| (country.to_owned(), None)).collect())
}

/// Without the blanks that come unseen with text from a web page.
fn cell_at(row: &Row<'_>, place: usize) -> String {
    let is_blank = |it: char| it.is_whitespace() || ['\u{200b}', '\u{feff}'].contains(&it);
    row.text(Some(place)).unwrap_or_default().trim_matches(is_blank).to_owned()
}

/// Whether the text has only dates of that month, and what joins them. All else may be another date.
fn is_within(dates: &str, month: &str) -> bool {
    let dates = dates.to_lowercase();
    let mut rests = dates.rsplit(month).map(after_day_and_time);
    rests.next() == Some("") && rests.all(|it| ["", "to", "and"].contains(&&*fold(it)))
}

/// What follows the likes of `-15t20:30:00+0100` or `-15 8:30 pm cet`.
fn after_day_and_time(text: &str) -> &str {
    let is_digit = |it: char| it.is_ascii_digit();
    let is_of_time = |it: char| is_digit(it) || ":.".contains(it);
    let Some(day) = text.strip_prefix('-').filter(|it| it.starts_with(is_digit)) else {
        return text;
    };
    let rest = day.trim_start_matches(is_digit);
    if day.len() - rest.len() > 2 {
        return text;
    }
    let spaced =
        rest.strip_prefix(' ').filter(|it| it.trim_start_matches(is_digit).starts_with(':'));
    let Some(time) = rest.strip_prefix('t').or(spaced).filter(|it| it.starts_with(is_digit)) else {
        return rest;
    };
    let mut rest = time.trim_start_matches(is_of_time).trim_start();
    // The half of the day, and the zone's name.
    for _ in 0..2 {
        let word = rest.split(|it: char| !it.is_ascii_alphabetic()).next().unwrap_or_default();
        if ["am", "pm", "z", "utc"].contains(&word) || word.len() <= 4 && word.ends_with('t') {
            rest = rest[word.len()..].trim_start();
        }
    }
    rest.strip_prefix(['+', '-']).map_or(rest, |it| it.trim_start_matches(is_of_time))
}

/// A cell is a name, or is like `NT=Q Exactive;AC=MS:1001911`. Where it has several names, their
/// order does not tell which accession is whose.
fn terms_in(cell: &str) -> Vec<Term<'_>> {
    let parts = |key: &str| {
        let pairs = cell.split(';').filter_map(|pair| pair.split_once('='));
        let of_key = pairs.filter(|(it, _)| it.trim().eq_ignore_ascii_case(key));
        Vec::from_iter(of_key.map(|(_, value)| value.trim()))
    };
    match (&parts("NT")[..], &parts("AC")[..]) {
        ([], []) => vec![(cell, None)],
        (&[name], &[accession, ..]) if accession != name => vec![(name, Some(accession))],
        ([], names) | (names, _) => names.iter().map(|&name| (name, None)).collect(),
    }
}

/// Whether [`terms_in`] would miss a name, as in `flu;NT=normal` or `NT=normal;AC=PATO:1|NT=flu`.
fn hides_a_name(cell: &str) -> bool {
    let has_a_name = |text: &str| text.to_ascii_uppercase().contains("NT=");
    let is_hidden = |part: &str| match part.split_once('=') {
        Some((_, value)) => has_a_name(value),
        None => !NO_VALUES.contains(&&*fold(part)) && context::term_from(part).is_none(),
    };
    has_a_name(cell) && cell.split(';').any(is_hidden)
}

fn context_from(values: &Values) -> ListedContext {
    let (mut context, mut unset) = (DepositContext::default(), Vec::new());
    for (&field, said) in values.iter().filter(|(_, said)| said.is_addressed) {
        let (Said { values, tags, .. }, doubt) = (said, said.objection(field));
        // The other samples' values would pass for the whole run's.
        if values.is_empty() || doubt.is_some() {
            unset.push((field, doubt));
            continue;
        }
        let spell = |(name, accessions): &(String, BTreeSet<String>)| {
            let is_known = |text| context::name_of(field, text).is_some();
            match accessions.first().filter(|_| accessions.len() == 1 && field != Field::Origin) {
                Some(term) if !is_known(name) => format!("{name} ({term})"),
                _ => name.clone(),
            }
        };
        let reagent = match field {
            Field::Label => reagent_of(values.keys(), tags),
            _ => Ok(None),
        };
        let joined = || Vec::from_iter(values.values().map(spell)).join(" | ");
        let longer = reagent.and_then(|reagent| {
            let value = reagent.map_or_else(joined, str::to_owned);
            context.with([(field, &*value)]).map_err(|error| error.to_string())
        });
        match longer {
            Ok(longer) => context = longer,
            Err(reason) => unset.push((field, Some(reason))),
        }
    }
    let denies_synthetic = values.get(&Field::Origin).is_some_and(|said| !said.is_addressed);
    ListedContext { context, unset, denies_synthetic }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(rows: &[&str]) -> Result<Sdrf, FileError> {
        let file = tempfile::NamedTempFile::new().unwrap();
        let text = format!("\u{feff}{}", rows.join("\r\n").replace(" / ", "\t"));
        std::fs::write(&file, text).unwrap();
        Sdrf::read(file.path())
    }

    #[test]
    fn a_run_gets_what_all_its_rows_say_and_nothing_finer_than_a_month_or_a_country() {
        let sdrf = read(&[
            "source name / Characteristics[organism] / characteristics[disease] / characteristics[age] \
             / characteristics[geographic location] / characteristics[collection date] / comment[label] \
             / comment[instrument] / comment[data file]",
            "Ann / Homo sapiens / COVID-19 / 61Y / Kenya: Kisumu / 2026-11-03 / TMT126 / NT=Q Exactive;AC=MS:1001911 / A.1.raw",
            "Bo / homo sapiens / normal / 7Y / Kenya: 0.1S 34.7E / 2026-11-09 / TMT127N / AC=MS:1001912; NT=Q Exactive / A.1.raw",
            "Cy / NT=Vicugna pacos;AC=NCBITaxon:30538 / not available / 2Y / not applicable / 03.11.2026 / label free sample / LTQ / A.2.d.zip",
        ]);
        let sdrf = sdrf.unwrap();
        let ListedContext { context: first, unset: warnings, .. } =
            sdrf.context_of("a.1.mzML.gz").unwrap().unwrap();
        let wanted = "Homo sapiens\t\tCOVID-19 | normal\tKenya\t2026-11\tQ Exactive\t\tTMT10plex";
        assert_eq!((first.encoded(), warnings.len()), (wanted, 0));
        let ListedContext { context: second, unset, .. } =
            sdrf.context_of("A.2.mgf").unwrap().unwrap();
        let warnings = Vec::from_iter(unset.into_iter().filter(|(_, why)| why.is_some()));
        let wanted = "Vicugna pacos (NCBITaxon:30538)\t\t\t\t\tLTQ\t\tlabel free sample";
        assert_eq!((second.encoded(), warnings[0].0), (wanted, Field::Collected));
        assert!(sdrf.context_of("A.3.mgf").is_none());
    }

    #[test]
    fn a_last_value_that_may_be_cut_off_is_never_used() {
        let header = "characteristics[organism] / comment[data file]";
        assert!(read(&[header, "mouse / run1"]).is_err());
        assert!(read(&["comment[data file] / comment[instrument]", "a.raw / Q Exactive"]).is_err());
        assert!(read(&[&format!("{header} / factor value[time]"), "mouse / run1 / 1"]).is_ok());
    }

    #[test]
    fn another_table_is_refused_by_the_column_that_it_lacks() {
        let error = read(&["peptide / scan", "PEPK / 1"]).err().unwrap();
        assert!(error.to_string().contains("comment[data file]"));
    }

    #[test]
    fn a_field_that_is_withheld_or_no_country_is_unset() {
        let of = |cells: &str| {
            let header = "characteristics[country] / characteristics[geographic location] / comment[data file]";
            read(&[header, &format!("{cells} / a.raw")]).unwrap().context_of_all()
        };
        for cells in
            ["Kisumu, Kenya / not available", "Kenya / Kisumu", "n.a. / NT=Kenya (Kisumu);AC=GAZ:1"]
        {
            assert_eq!(of(cells).context.get(Field::Country), Some("Kenya"), "{cells}");
        }
        for (cells, is_explained) in
            [("anonymized / Kenya", false), ("Kisumu / ", true), ("Kenya / Gulu, Uganda", true)]
        {
            let ListedContext { context, unset, .. } = of(cells);
            assert!(context.is_empty(), "{cells}");
            assert_eq!((unset[0].0, unset[0].1.is_some()), (Field::Country, is_explained));
        }
    }

    #[test]
    fn joined_files_must_have_the_same_columns() {
        let first = "characteristics[disease] / characteristics[individual] / comment[data file]";
        let second = "characteristics[individual] / characteristics[disease] / comment[data file]";
        let (row, next) = ("normal / 17 / a.raw", "23 / malaria / b.raw");
        assert!(read(&[first, row, first, next]).is_ok());
        for between in ["\n", ""] {
            let error = read(&[first, &format!("{row}{between}{second}"), next]).err().unwrap();
            assert!(error.to_string().contains("other columns"));
        }
    }

    #[test]
    fn a_row_is_found_whatever_the_endings() {
        let rows = [
            "characteristics[disease] / comment[data file]",
            "1 / a.wiff.scan",
            "2 / data/b.d/",
            "3 / c.raw",
            "4 / c.d.raw.7z",
        ];
        let sdrf = read(&rows).unwrap();
        for (name, wanted) in
            [("a.mgf", "1"), ("b.d.mzML", "2"), ("c.raw.mgf.gz", "3"), ("c.d.mgf", "4")]
        {
            assert_eq!(
                sdrf.context_of(name).unwrap().unwrap().context.get(Field::Disease),
                Some(wanted)
            );
        }
    }

    #[test]
    fn a_label_follows_the_modifications_and_an_unknown_name_keeps_its_term() {
        let sdrf = read(&[
            "comment[label] / comment[modification parameters] / comment[dissociation method] / comment[data file]",
            "TMT127N / NT=TMTpro;AC=UNIMOD:2016 / NT=ETD and HCD;AC=MS:1002631 / a.raw",
        ]);
        let context = sdrf.unwrap().context_of_all().context;
        assert_eq!(context.encoded().trim(), "ETD and HCD (MS:1002631)\tTMTpro");
    }

    #[test]
    fn a_run_whose_name_ends_like_a_format_is_another_run() {
        let header = "characteristics[disease] / comment[data file]";
        let both = read(&[
            header,
            "anonymized / a.mzML.gz",
            "HIV / a.D.mzML",
            "HIV / b.D.mzML",
            "HIV / c.raw",
        ])
        .unwrap();
        assert!(both.context_of("a.mgf").unwrap().unwrap().context.is_empty());
        assert_eq!(
            both.context_of("a.D.mgf").unwrap().unwrap().context.get(Field::Disease),
            Some("HIV")
        );
        assert!(both.context_of("b.mgf").is_none() && both.context_of("c.D.mgf").is_none());
    }

    #[test]
    fn one_unclear_place_leaves_its_run_without_a_country() {
        let header = "characteristics[country] / comment[data file]";
        let sdrf = read(&[header, "Kenya / a.raw", "UG, Gulu / a.raw"]).unwrap();
        let ListedContext { context, unset, .. } = sdrf.context_of_all();
        assert!(context.is_empty() && unset[0].1.as_ref().unwrap().contains("Gulu"));
    }

    #[test]
    fn a_tag_of_an_unknown_name_is_known_by_its_accession() {
        let sdrf = read(&[
            "comment[label] / comment[modification parameters] / comment[data file]",
            "TMT127N / NT=TMTpro16plex;AC=UNIMOD:2016 / a.raw",
        ]);
        assert_eq!(sdrf.unwrap().context_of_all().context.get(Field::Label), Some("TMTpro"));
    }

    #[test]
    fn runs_of_one_name_are_told_apart_by_their_folders_or_refused() {
        let header = "characteristics[disease] / comment[data file]";
        let rows = ["anonymized / one/a.raw", "HIV / two/a.raw", "flu / raw/b.raw", "flu / b.mzML"];
        let sdrf = read(&[&[header], &rows[..]].concat()).unwrap();
        let of =
            |file| sdrf.context_of(file).unwrap().map(|it| it.context.encoded().trim().to_owned());
        assert_eq!(of("/data/one/a.mgf").unwrap(), "");
        assert_eq!(of("/data/Two/a.mgf").unwrap(), "HIV");
        assert_eq!(of("/data/b.mgf").unwrap(), "flu");
        assert!(of("a.mgf").unwrap_err().contains("\"one\" and \"two\""));
    }

    #[test]
    fn folders_that_contradict_a_row_keep_it_from_a_file() {
        let sdrf = read(&[
            "characteristics[disease] / comment[data file]",
            "anonymized / controls/raw/a.raw",
            "HIV / patients/mgf/a.mgf",
            "HIV / patients/mgf/b.mgf",
        ]);
        let of = |file| sdrf.as_ref().unwrap().context_of(file).unwrap();
        for file in ["/x/controls/mgf/a.mgf", "/x/healthy/mgf/a.mgf", "/x/controls/mgf/b.mgf"] {
            assert!(of(file).is_err(), "{file}");
        }
        assert!(of("/x/controls/raw/a.mgf").unwrap().context.is_empty());
        for file in ["/x/patients/mgf/a.mgf", "/x/converted/b.mgf"] {
            assert_eq!(of(file).unwrap().context.get(Field::Disease), Some("HIV"));
        }
    }

    #[test]
    fn a_path_that_ends_as_a_row_does_gets_no_other_row() {
        let sdrf = read(&[
            "characteristics[disease] / comment[data file]",
            "flu / plasma/a.mgf",
            "AIDS / plasma/HIV/a.mgf",
            "malaria / rerun/plasma/a.mgf",
        ]);
        for (file, wanted) in [
            ("/x/plasma/a.mgf", Some("flu")),
            ("/x/plasma/HIV/a.mgf", Some("AIDS")),
            ("/x/rerun/plasma/a.mgf", Some("malaria")),
            ("/HIV/plasma/a.mgf", None),
            ("/x/plasma/converted/a.mgf", None),
        ] {
            let listed = sdrf.as_ref().unwrap().context_of(file).unwrap().ok();
            assert_eq!(listed.as_ref().map(|it| it.context.encoded().trim()), wanted, "{file}");
        }
    }

    #[test]
    fn dates_are_cut_to_a_month_only_if_all_are_in_it() {
        let month = |dates: &str| {
            let header = "characteristics[collection date] / comment[data file]";
            let listed = read(&[header, &format!("{dates} / a.raw")]).unwrap().context_of_all();
            listed.context.encoded().trim().to_owned()
        };
        for between in [" to ", " - ", "--", ";", "/"] {
            assert_eq!(month(&format!("2026-01-15{between}2026-06-30")), "");
            assert_eq!(month(&format!("2026-01-15{between}2026-01-30")), "2026-01");
        }
        for end in
            [" to 06-30", " 06-30", "-06-30", " to June", " onwards", "/..", "T10:00 - 06-30"]
        {
            assert_eq!(month(&format!("2026-01-15{end}")), "", "{end}");
        }
        assert_eq!(month("2020-03-2021"), "");
        for time in ["", "T20:30:00+0100", "T20:30-05:00", "T20:30:00.5Z", " 8:30 PM", " 20:30 CET"]
        {
            assert_eq!(month(&format!("2026-01-15{time}")), "2026-01", "{time}");
        }
    }

    #[test]
    fn controls_of_any_name_do_not_speak_for_a_row_without_a_disease() {
        let header = "characteristics[disease] / comment[data file]";
        for (name, is_unset) in [
            ("Healthy control", true),
            ("control", true),
            ("HC", true),
            ("Ctrl_2", true),
            ("healthy (HC)", true),
            ("AC=PATO:0000461", true),
            ("normal (PATO:0000461)", true),
            ("NT=unaffected;AC=PATO:0000461", true),
            ("NT=COVID-19;AC=PATO:0000461", false),
            ("HIV", false),
            ("TB", false),
            ("COVID-19", false),
            ("normal tension glaucoma", false),
        ] {
            let sdrf = read(&[header, &format!("{name} / a.raw"), "unknown / a.raw"]).unwrap();
            assert_eq!(sdrf.context_of_all().context.is_empty(), is_unset, "{name}");
        }
    }

    #[test]
    fn a_repeated_column_is_read_under_the_names_that_pandas_and_r_give_it() {
        for (second, wanted) in [
            ("characteristics[disease].1", "flu | HIV"),
            ("characteristics.disease..1", "flu | HIV"),
            ("characteristics[disease]...2", "flu | HIV"),
            ("characteristics[disease]2", "flu | HIV"),
            ("characteristics[disease] (2)", "flu | HIV"),
            ("characteristics[disease]_duplicated_0", "flu | HIV"),
            ("characteristics[disease] notes", "flu"),
            ("characteristics[disease 2]", "flu"),
            ("characteristics.disease.2.", "flu"),
        ] {
            let header = format!("characteristics[disease] / {second} / comment[data file]");
            let listed = read(&[&header, "flu / HIV / a.raw"]).unwrap().context_of_all();
            assert_eq!(listed.context.get(Field::Disease), Some(wanted), "{second}");
        }
    }

    #[test]
    fn a_library_is_synthetic_only_if_all_its_rows_are() {
        let header = "characteristics[synthetic peptide] / comment[data file]";
        let sdrf = read(&[header, "not synthetic / a.raw", "synthetic / b.raw"]).unwrap();
        let ListedContext { context, unset, .. } = sdrf.context_of_all();
        assert!(context.is_empty() && unset[0].1.as_ref().unwrap().contains("only some"));
        let denial = ListedContext { denies_synthetic: true, ..ListedContext::default() };
        assert_eq!(sdrf.context_of("a.mgf").unwrap(), Ok(denial));
        let synthetic = sdrf.context_of("b.mgf").unwrap().unwrap().context;
        assert_eq!(synthetic.get(Field::Origin), Some("synthetic"));
    }

    #[test]
    fn a_pool_does_not_get_the_values_of_its_controls_alone() {
        let header =
            "characteristics[disease] / characteristics[collection date] / comment[data file]";
        for patient in ["anonymized / anonymized", "not available / 2026-01-15/2026-06-30"] {
            let sdrf = read(&[header, "normal / 2026-01 / a.raw", &format!("{patient} / a.raw")]);
            let ListedContext { context, unset, .. } = sdrf.unwrap().context_of_all();
            assert!(context.is_empty(), "{patient}");
            assert_eq!(unset.iter().filter(|(_, why)| why.is_some()).count(), 2);
        }
    }

    #[test]
    fn only_a_term_is_put_beside_a_name() {
        for (accession, wanted) in [
            ("NCBITaxon_12", "Nipah (NCBITaxon:12)"),
            ("EFO: 01", "Nipah (EFO:01)"),
            ("12", "Nipah"),
            ("", "Nipah"),
        ] {
            let row = format!("NT=Nipah;AC={accession} / a.raw");
            let sdrf = read(&["characteristics[organism] / comment[data file]", &row]).unwrap();
            assert_eq!(sdrf.context_of_all().context.get(Field::Organism), Some(wanted));
        }
    }

    #[test]
    fn a_row_without_a_data_file_is_not_passed_over() {
        let header = "source name / characteristics[disease] / comment[data file] / note";
        let sdrf = read(&[header, "1 / normal / a.raw / x", "2 / flu /  / x"]).unwrap();
        assert!(sdrf.context_of("a.mgf").unwrap().unwrap_err().contains("line 3"));
        assert_eq!(sdrf.context_of_all().context.get(Field::Disease), Some("flu | normal"));
        for other in ["A remark /  /  / x", "2 / flu / not available / x"] {
            let sdrf = read(&[header, "1 / normal / a.raw / x", other]).unwrap();
            let listed = sdrf.context_of("a.mgf").unwrap().unwrap();
            assert_eq!(listed.context.get(Field::Disease), Some("normal"), "{other}");
        }
    }

    #[test]
    fn an_unseen_blank_does_not_part_a_row_from_its_run() {
        let header = "comment[data file] / characteristics[disease] / note";
        for name in ["a.raw\u{a0}", "\u{a0}a.raw", "a.raw\u{200b}"] {
            let sdrf = read(&[header, "a.raw / normal / x", &format!("{name} / flu / x")]).unwrap();
            let listed = sdrf.context_of("a.mgf").unwrap().unwrap();
            assert_eq!(listed.context.get(Field::Disease), Some("flu | normal"), "{name:?}");
        }
    }

    #[test]
    fn every_term_of_a_cell_counts() {
        let header = "characteristics[disease] / comment[data file]";
        for (cell, wanted) in [
            ("NT=normal;NT=flu", Some("flu | normal")),
            ("NT=normal;AC=PATO:0000461;NT=Nipah;AC=EFO:1", Some("Nipah | normal")),
            ("NT=normal;NT=anonymized", None),
            ("NT=normal;AC=PATO:0000461|NT=flu;AC=EFO:1", None),
            ("NT=normal;AC=PATO:0000461, NT=flu", None),
            ("flu;NT=normal", None),
            ("NT=normal; PATO:0000461; ", Some("normal")),
        ] {
            let listed = read(&[header, &format!("{cell} / a.raw")]).unwrap().context_of_all();
            assert_eq!(listed.context.get(Field::Disease), wanted, "{cell}");
        }
    }

    #[test]
    fn na_among_codes_of_countries_may_be_namibia() {
        let of = |other: &str| {
            let header = "characteristics[country] / comment[data file]";
            read(&[header, "NA / a.raw", &format!("{other} / a.raw")]).unwrap().context_of_all()
        };
        for other in ["ZA", "NA"] {
            let ListedContext { context, unset, .. } = of(other);
            assert!(context.is_empty() && unset[0].1.as_ref().unwrap().contains("Namibia"));
        }
        assert_eq!(of("Kenya").context.get(Field::Country), Some("Kenya"));
    }
}
