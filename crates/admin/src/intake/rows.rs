//! Checking a sheet's rows, so that all its faults are named at once.

use std::collections::{BTreeSet, HashMap};
use std::path::Path;

use anyhow::{Context, ensure};
use directory::{MAX_ENTRANTS, ResearcherSummary, check_name};
use formats::{People, Person};
use time::format_description::well_known::Iso8601;
use time::{Date, Duration, UtcDateTime};

use crate::row_faults::{Faults, quoted};

pub(super) struct Row {
    pub line: u64,
    pub name: String,
    pub email: String,
    pub groups: BTreeSet<String>,
    /// The end of its date in UTC, in seconds since 1970.
    pub expires: Option<u64>,
}

impl Row {
    fn of(person: Person, common_groups: &[String]) -> anyhow::Result<Row> {
        let Person { line, name, email, groups, expires, .. } = person;
        ensure!(!name.is_empty(), "the name is missing, or is a word for that, like NA or nan");
        check_name(&name).with_context(|| format!("{} cannot be a name", quoted(&name)))?;
        let own = groups.split([',', ';', '\n']).map(str::trim).filter(|it| !it.is_empty());
        let groups =
            BTreeSet::from_iter(own.map(String::from).chain(common_groups.iter().cloned()));
        for group in &groups {
            check_name(group).with_context(|| format!("{} cannot be a group", quoted(group)))?;
        }
        let expires = (!expires.is_empty()).then(|| end_of_day(&expires)).transpose()?;
        Ok(Row { line, name, email, groups, expires })
    }

    pub fn has_expired(&self) -> bool {
        self.expires.is_some_and(|end| end.cast_signed() <= UtcDateTime::now().unix_timestamp())
    }

    pub fn is_met_by(&self, held: &ResearcherSummary) -> bool {
        self.groups.iter().all(|group| held.groups.contains(group))
            && self.expires.is_none_or(|end| held.expires == Some(end))
    }
}

/// A spreadsheet may add midnight to a date. `3/4/2031` could be in March or in April.
fn end_of_day(cell: &str) -> anyhow::Result<u64> {
    let day = cell.trim_end_matches(" 00:00:00").trim_end_matches(" 00:00");
    let date = Date::parse(day, &Iso8601::DATE).ok().filter(|date| date.to_string() == day);
    let date = date.with_context(|| {
        format!("{} is not a date like 2031-12-31; format the column as YYYY-MM-DD", quoted(cell))
    })?;
    // Staff lists write 9999-12-31 for "never", and no day follows that.
    let end = date.midnight().as_utc().saturating_add(Duration::DAY);
    Ok(end.unix_timestamp().try_into().unwrap_or(0))
}

/// The rows, and the titles of the columns that were not read.
pub(super) fn read(
    sheet: &Path,
    common_groups: &[String],
) -> anyhow::Result<(Vec<Row>, Vec<String>)> {
    let People { rows: people, unread_columns } = People::read(sheet, MAX_ENTRANTS)?;
    ensure!(!people.is_empty(), "{} lists nobody", sheet.display());
    let (mut rows, mut faults, mut lines) = (Vec::new(), Faults::default(), HashMap::new());
    for person in people {
        let line = person.line;
        match Row::of(person, common_groups) {
            Err(error) => faults.note(line, format_args!("{error:#}")),
            Ok(row) => match lines.insert(row.name.to_ascii_lowercase(), line) {
                Some(other) => {
                    faults.note(line, format_args!("{} is in line {other} too", row.name))
                }
                None => rows.push(row),
            },
        }
    }
    faults.into_result("nobody was added").map(|()| (rows, unread_columns))
}

/// Each in lower case, with its row's name.
pub(super) fn addresses_of(rows: &[Row]) -> BTreeSet<(String, String)> {
    let with_one = rows.iter().filter(|row| !row.email.is_empty());
    with_one.map(|row| (row.email.to_ascii_lowercase(), row.name.clone())).collect()
}

impl Faults {
    pub(super) fn note_taken(&mut self, row: &Row) {
        self.note(row.line, format_args!("somebody has or had the name {}", row.name));
        self.advice = Some(
            "Give a new person another name. If they are the same people, pass --skip-existing to \
             leave them as they are, or --replace to give them new tokens or a login.",
        );
    }
}
