//! How a row names its spectrum.

use crate::fields::Charge;
use crate::numbered_names::{Form, NumberedName};
use crate::text::leading_integer;

pub(crate) const SCAN_LABELS: [&str; 3] = ["scan=", "scanId=", ":scan:"];

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Reference {
    /// An MGF title or an mzML id, exactly.
    Title(String),
    Scan(u64),
    /// It becomes a `Scan` if the whole table bears that out, and otherwise finds nothing.
    PerhapsScan(NumberedName),
    /// The place in the file, from 0.
    Position(u64),
    /// The place from 1, which engines write as the scan number of a spectrum that has none.
    Ordinal(u64),
}

impl Reference {
    /// The scan that it names, or may name.
    pub fn scan(&self) -> Option<u64> {
        match self {
            Self::Scan(scan) => Some(*scan),
            Self::PerhapsScan(name) => Some(name.scan),
            _ => None,
        }
    }
}

/// What a bare number in a column stands for.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Numbers {
    Scans,
    Titles,
    Either,
}

pub(crate) fn references(text: &str, numbers: Numbers) -> Vec<Reference> {
    references_of(text, numbers, Form::Doubtful)
}

/// For a column of Percolator's ids, in which `run_17_2_1` is no date.
pub(crate) fn id_references(id: &str, numbers: Numbers) -> Vec<Reference> {
    references_of(id, numbers, Form::Sure)
}

fn references_of(text: &str, numbers: Numbers, ids: Form) -> Vec<Reference> {
    let title = Reference::Title(text.to_owned());
    match (text.parse(), numbers) {
        (Ok(scan), Numbers::Scans) => vec![Reference::Scan(scan)],
        (Ok(scan), Numbers::Either) => vec![title, Reference::Scan(scan)],
        (Ok(_), Numbers::Titles) => vec![title],
        (Err(_), _) => {
            let position =
                text.strip_prefix("index=").and_then(leading_integer).map(Reference::Position);
            // Waters and Bruker count the scans anew in each function or frame.
            let is_unique = !text.contains("function=") && !text.contains("frame=");
            let scan = scan_of_row(text, ids).filter(|_| is_unique);
            [title].into_iter().chain(scan).chain(position).collect()
        }
    }
}

fn scan_of_row(text: &str, ids: Form) -> Option<Reference> {
    if let Some(scan) = labelled_scan(text) {
        return Some(Reference::Scan(scan));
    }
    let name = NumberedName::parse(text);
    let as_id = PercolatorId::parse(text)
        .map(|id| NumberedName::new(id.run.unwrap_or_default(), id.scan, ids));
    let clear = name.filter(|name| name.is_clear(Charge::Unstated));
    clear.or(as_id).or(name).map(Reference::PerhapsScan)
}

/// The scan number in a native id or a USI.
pub(crate) fn labelled_scan(title: &str) -> Option<u64> {
    leading_integer(SCAN_LABELS.iter().find_map(|label| title.split_once(label))?.1)
}

/// What engines put into Percolator's ids: `run_17_2_1`, or MSFragger's `run.17.17.2_1`.
pub(crate) struct PercolatorId<'a> {
    pub run: Option<&'a str>,
    /// Crux gives the run's place among those that it searched, and not its name.
    pub crux_file: Option<&'a str>,
    pub scan: u64,
    pub charge: u8,
    /// Crux may write -1.
    pub rank: i64,
}

impl<'a> PercolatorId<'a> {
    pub fn parse(id: &'a str) -> Option<Self> {
        let (rest, rank) = id.rsplit_once('_')?;
        let (rest, charge) = rest.rsplit_once(['_', '.'])?;
        let (run, scan) = rest.rsplit_once(['_', '.'])?;
        let is_dotted = rest[run.len()..].starts_with('.');
        let run = if is_dotted { run.rsplit_once('.')?.0 } else { run.split("_SII_").next()? };
        // Crux has `target_0` or `decoy_0` in place of the run.
        let crux_file = run.strip_prefix("target_").or(run.strip_prefix("decoy_"));
        let crux_file = crux_file.filter(|file| file.parse::<u32>().is_ok());
        Some(Self {
            run: crux_file.is_none().then_some(run),
            crux_file,
            scan: scan.parse().ok()?,
            charge: charge.parse().ok().filter(|charge| (1..=20).contains(charge))?,
            rank: rank.parse().ok()?,
        })
    }
}
