//! Telling the scan in a title such as `run.17.17.2` from a date such as `2024.5.5`.
//!
//! One title cannot always settle it: `24.11.11` is also scan 11 of the run `24`. So all the titles
//! of a file that begin with the same run are read in one way, and in doubt they have no scans.

use std::collections::HashMap;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use crate::fields::Charge;

/// So many dates of a year have the same day and month.
const MONTHS: u64 = 12;
/// Further runs stay in doubt, so that memory is bounded.
const MAX_RUNS: usize = 100_000;

/// A title that seems to name a run and a scan.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct NumberedName {
    /// A hash of what stands before the scan.
    run: u64,
    pub scan: u64,
    form: Form,
}

/// What a title shows by itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Form {
    /// No date or time is written so.
    Sure,
    /// The whole convention, if this is the spectrum's charge.
    WithCharge(u8),
    Doubtful,
}

impl NumberedName {
    pub(crate) fn new(run: &str, scan: u64, form: Form) -> Self {
        Self { run: hash_of(run), scan, form }
    }

    /// Only the title's first word counts.
    pub fn parse(title: &str) -> Option<Self> {
        let name = title.split(' ').next()?;
        Self::with_underscores(name).or_else(|| Self::with_dots(name))
    }

    /// Percolator's `run_17_2_1`, which always looks like a date.
    fn with_underscores(name: &str) -> Option<Self> {
        let mut parts = name.rsplitn(4, '_');
        let mut number = || parts.next()?.parse::<u64>().ok();
        let (1, 1..=9, scan) = (number()?, number()?, number()?) else { return None };
        Some(Self::new(parts.next()?, scan, Form::Doubtful))
    }

    /// The first scan and the last, which must be the same.
    fn with_dots(name: &str) -> Option<Self> {
        let parts = Vec::from_iter(name.strip_suffix(".dta").unwrap_or(name).split('.'));
        let (last, [scan, _]) = pairs_in(&parts).find(|(_, [first, second])| first == second)?;
        let run = parts[..last - 1].join(".");
        let may_follow_year = scan <= MONTHS && run.ends_with(|it: char| it.is_ascii_digit());
        let charge = match parts[last + 1..] {
            [charge] => charge,
            // pParse counts the precursors of a scan there.
            [charge, _] if name.ends_with(".dta") => charge,
            _ => "",
        };
        let form = match charge.trim_end_matches('+').as_bytes() {
            _ if parts[last].len() > 2 => Form::Sure,
            [digit @ b'1'..=b'9'] if !may_follow_year => Form::WithCharge(digit - b'0'),
            _ => Form::Doubtful,
        };
        Some(Self::new(&run, scan, form))
    }

    /// Whether nothing in this title, on a spectrum of this charge, suggests another reading.
    pub fn is_clear(&self, charge: Charge) -> bool {
        match self.form {
            Form::Sure => true,
            Form::WithCharge(named) => charge.known().is_none_or(|own| own == named),
            Form::Doubtful => false,
        }
    }
}

fn hash_of(run: &str) -> u64 {
    BuildHasherDefault::<DefaultHasher>::new().hash_one(run)
}

/// Each two numbers that could be a first and a last scan, with the place of the last.
fn pairs_in(parts: &[&str]) -> impl Iterator<Item = (usize, [u64; 2])> {
    // The usual place comes first, since `run.2.2.2` has the pair twice.
    let usual = parts.len().saturating_sub(2);
    let others = (0..parts.len()).rev().filter(move |&last| last != usual);
    [usual].into_iter().chain(others).filter(|&last| last >= 2).filter_map(|last| {
        let pair = [parts[last - 1].parse().ok()?, parts[last].parse().ok()?];
        parts.get(last + 1).is_none_or(|next| may_be_charge(next)).then_some((last, pair))
    })
}

/// Perhaps an unknown one, but not more of a run's name, as in `1.100.100.HeLa`.
fn may_be_charge(part: &str) -> bool {
    let rest = part.trim_start_matches(|it: char| it.is_ascii_digit());
    part.len() - rest.len() <= 2 && !rest.starts_with(char::is_alphabetic)
}

/// What the titles of one file show together.
#[derive(Clone, Default)]
pub(crate) struct NameSurvey {
    runs: HashMap<u64, Evidence>,
}

#[derive(Clone, Default)]
struct Evidence {
    has_sure_title: bool,
    has_doubtful_title: bool,
    /// How many more of its titles have two unequal numbers than two equal ones.
    unequal_surplus: i64,
    /// The different ones, until there are more than a year's dates could give.
    scans: Vec<u64>,
}

impl NameSurvey {
    fn evidence(&mut self, run: u64) -> Option<&mut Evidence> {
        let has_room = self.runs.len() < MAX_RUNS || self.runs.contains_key(&run);
        has_room.then(|| self.runs.entry(run).or_default())
    }

    /// Among titles such as `HeLa_14.30.29`, the numbers of `HeLa_14.30.30` are equal by chance.
    pub fn add_if_unnumbered(&mut self, title: &str) {
        let parts = Vec::from_iter(title.split(' ').next().unwrap_or_default().split('.'));
        // Longer numbers are those of summed scans.
        let pair = pairs_in(&parts).next().filter(|(last, _)| parts[*last].len() <= 2);
        if let Some((last, _)) = pair
            && NumberedName::parse(title).is_none()
            && let Some(run) = self.evidence(hash_of(&parts[..last - 1].join(".")))
        {
            run.unequal_surplus += 1;
        }
    }

    pub fn add(&mut self, name: NumberedName, charge: Charge) {
        let Some(run) = self.evidence(name.run) else { return };
        run.unequal_surplus -= 1;
        if run.scans.len() as u64 <= MONTHS && !run.scans.contains(&name.scan) {
            run.scans.push(name.scan);
        }
        run.has_sure_title |= name.form == Form::Sure;
        run.has_doubtful_title |= !name.is_clear(charge);
    }

    pub fn scan(&self, name: NumberedName) -> Option<u64> {
        let has_scans = |run: &Evidence| {
            let is_no_date = run.scans.len() as u64 > MONTHS || !run.has_doubtful_title;
            run.has_sure_title || (is_no_date && run.unequal_surplus <= 0)
        };
        (name.form == Form::Sure || self.runs.get(&name.run).is_some_and(has_scans))
            .then_some(name.scan)
    }
}
