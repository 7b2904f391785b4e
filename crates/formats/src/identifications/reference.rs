//! How a row names its spectrum.

use crate::text::leading_integer;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) enum Reference {
    /// An MGF title or an mzML id, exactly.
    Title(String),
    Scan(u64),
    /// The place in the file, from 0.
    Position(u64),
    /// The place from 1, which engines write as the scan number of a spectrum that has none.
    Ordinal(u64),
}

/// What a bare number in a column stands for.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Numbers {
    Scans,
    Titles,
    Either,
}

pub(super) fn references(text: &str, numbers: Numbers) -> Vec<Reference> {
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
            let scan = scan_in(text).or_else(|| Some(PercolatorId::parse(text)?.scan));
            let scan = scan.filter(|_| is_unique).map(Reference::Scan);
            [title].into_iter().chain(scan).chain(position).collect()
        }
    }
}

/// The scan number in a native id, a USI, `run.17.17.2`, or Percolator's `run_17_2_1`.
pub(crate) fn scan_in(title: &str) -> Option<u64> {
    let labelled = ["scan=", "scanId=", ":scan:"].iter().find_map(|label| title.split_once(label));
    if let Some((_, rest)) = labelled {
        return leading_integer(rest);
    }
    let name = title.split(' ').next()?;
    let dotted = Vec::from_iter(name.split('.'));
    let first_and_last = (2..dotted.len()).rev().find_map(|last| {
        let (scan, next) = (dotted[last].parse::<u64>().ok()?, dotted.get(last + 1).copied());
        let is_pair = dotted[last - 1].parse() == Ok(scan) && next.is_none_or(may_follow_scans);
        (is_pair && !is_date(dotted[last - 2], dotted[last], next)).then_some((scan, next))
    });
    if let Some((scan, next)) = first_and_last {
        // The pair may still be part of the run's name, as in `24.5.5 HeLa_17_2_1`.
        let id = PercolatorId::parse(if next.is_some() { name } else { title });
        return Some(id.map_or(scan, |id| id.scan));
    }
    match Vec::from_iter(name.split('_').skip(1).map(|part| part.parse::<u64>().ok()))[..] {
        [.., scan, Some(1..=9), Some(1)] => scan,
        _ => None,
    }
}

/// A charge, perhaps an unknown one, and not more of a run's name, as in `2024.05.05.HeLa`.
fn may_follow_scans(part: &str) -> bool {
    let rest = part.trim_start_matches(|it: char| it.is_ascii_digit());
    part == "dta" || part.len() - rest.len() <= 2 && !rest.starts_with(char::is_alphabetic)
}

/// Whether two equal numbers are the month and the day after a year. Hardly anybody pads a scan to two digits,
/// or leaves out its charge.
fn is_date(before: &str, number: &str, after: Option<&str>) -> bool {
    let year = &before[before.trim_end_matches(|it: char| it.is_ascii_digit()).len()..];
    match number.as_bytes() {
        [b'0', b'1'..=b'9'] => matches!(year.len(), 2 | 4),
        [b'1', b'0'..=b'2'] => year.len() == 4 && year.starts_with("20") && after.is_none(),
        _ => false,
    }
}

/// The run in a title such as `run.17.17.2`.
pub(super) fn run_in(title: &str) -> Option<&str> {
    let name = title.split(' ').next()?;
    let mut parts = name.strip_suffix(".dta").unwrap_or(name).rsplitn(4, '.');
    let (_charge, last, first) = (parts.next()?, parts.next()?, parts.next()?);
    parts.next().filter(|_| first.parse::<u64>().is_ok() && last.parse::<u64>().is_ok())
}

/// What engines put into Percolator's ids: `run_17_2_1`, or MSFragger's `run.17.17.2_1`.
pub(super) struct PercolatorId<'a> {
    pub run: Option<&'a str>,
    pub scan: u64,
    pub charge: u8,
    pub rank: u64,
}

impl<'a> PercolatorId<'a> {
    pub fn parse(id: &'a str) -> Option<Self> {
        let (rest, rank) = id.rsplit_once('_')?;
        let (rest, charge) = rest.rsplit_once(['_', '.'])?;
        let (run, scan) = rest.rsplit_once(['_', '.'])?;
        let is_dotted = rest[run.len()..].starts_with('.');
        let run = if is_dotted { run.rsplit_once('.')?.0 } else { run.split("_SII_").next()? };
        // Crux has `target_0` or `decoy_0` in place of the run.
        let is_crux = matches!(run.split_once('_'), Some(("target" | "decoy", file)) if file.parse::<u32>().is_ok());
        Some(Self {
            run: (!is_crux).then_some(run),
            scan: scan.parse().ok()?,
            charge: charge.parse().ok().filter(|charge| (1..=20).contains(charge))?,
            rank: rank.parse().ok()?,
        })
    }
}
