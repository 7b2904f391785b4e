//! Listing the people of a sheet as those who may log in, all of them or none.
//!
//! A newcomer is added at once, with a token that nobody has. So they take their name and their groups,
//! and can be revoked, before their first login.

use std::collections::{BTreeMap, HashMap};
use std::time::SystemTime;

use anyhow::{Context, ensure};
use directory::{Absence, Admission, Entrant, NewResearcher};

use super::rows::{self, Row};
use super::{Intake, IntakeReport, TakenNames};
use crate::files::is_present;
use crate::login::SETTINGS_FILE;
use crate::login_records::Listed;
use crate::row_faults::Faults;
use crate::{AdminFolder, Token};

impl AdminFolder {
    /// A repetition gives those who are listed the dates of their rows.
    pub async fn list_for_login(&self, intake: &Intake) -> anyhow::Result<IntakeReport> {
        let settings = self.path.join(SETTINGS_FILE);
        ensure!(is_present(&settings)?, "name a provider in {} first", settings.display());
        let (rows, unread_columns) = rows::read(&intake.sheet, &intake.groups)?;
        let _alone = self.lock()?;
        let (directory, given) = (self.directory().await?, self.given_tokens()?);
        let read = directory.cursor().await?;
        let (records, present) = (directory.absentees().await?, directory.researchers().await?);
        let present = BTreeMap::from_iter(present.iter().map(|one| (&one.name, one)));
        let (mut list, spellings) = (self.login_list()?, given.spellings()?);
        let now = SystemTime::UNIX_EPOCH.elapsed()?.as_secs();

        let mut report = IntakeReport { unread_columns, ..IntakeReport::default() };
        let (mut entrants, mut faults) = (Vec::new(), Faults::default());
        for row in &rows {
            let Row { name, line, .. } = row;
            let address = row.email.to_ascii_lowercase();
            let is_known = records.is_taken(name) || given.has(name)?;
            if !is_known && let Some(spelling) = spellings.get(&name.to_ascii_lowercase()) {
                faults.note(*line, directory::misspelt(name, spelling));
            }
            let is_absent = is_known && !records.has_live_token(name);
            let absence = is_absent.then_some(records.reason(name, &given.hashes_of(name)?));
            // With another address, the row may be of another person.
            let is_repeated = list.get(name).is_some_and(|it| it.address == address);
            match intake.taken_names {
                _ if address.is_empty() => faults.note(*line, "the column email is empty"),
                _ if is_repeated && absence != Some(Absence::Revoked) => {
                    report.repeated.push(name.clone());
                }
                TakenNames::Skip if is_known => {
                    report.skipped.push(name.clone());
                    continue;
                }
                TakenNames::Refuse if is_known => faults.note_taken(row),
                // An old sheet must not let somebody back in.
                _ if absence == Some(Absence::Revoked) || is_absent && !records.is_taken(name) => {
                    let advice = format!("use `admin add-researcher {name} --replace` first");
                    faults.note(
                        *line,
                        format_args!("{name} may be revoked; delete the row, or {advice}"),
                    );
                }
                _ if row.has_expired() => faults.note(*line, "the date is in the past"),
                _ => report.added.push(name.clone()),
            }
            let mut groups = row.groups.clone();
            groups.retain(|group| !records.was_removed_from(name, group));
            if present
                .get(name)
                .is_some_and(|held| !groups.iter().all(|it| held.groups.contains(it)))
            {
                report.differing.push(name.clone());
            }
            let until = row.expires.or(intake.expires);
            list.insert(name.clone(), Listed { address, groups: groups.clone(), until });
            if records.last_token(name).is_none() {
                let token_hash = Token::generate().hash;
                let researcher = NewResearcher { name: name.clone(), token_hash };
                let admission =
                    Admission { researcher, is_same_person: is_known, expires: Some(now) };
                entrants.push(Entrant { admission, groups });
            }
        }
        let mut holders = HashMap::<_, Vec<_>>::new();
        list.iter().for_each(|(name, entry)| holders.entry(&entry.address).or_default().push(name));
        for row in rows.iter().filter(|row| !row.email.is_empty()) {
            let all = list.get(&row.name).map_or(&[][..], |entry| &holders[&entry.address]);
            if let Some(other) = all.iter().find(|name| ***name != row.name) {
                faults.note(row.line, format_args!("{other} has the same address"));
            }
        }
        faults.into_result("nobody was listed")?;
        directory::check_entrants(&entrants)?;
        self.note_addresses(rows::addresses_of(&rows))?;

        // The list comes last, so that it never has a name which the directory has refused.
        let admitted = Vec::from_iter(entrants.iter().map(|it| it.admission.researcher.clone()));
        if !admitted.is_empty() {
            directory.admit_researchers(read, entrants).await.context(UNFINISHED)?;
            self.note_intake(&admitted).context(UNFINISHED)?;
        }
        self.save_login_list(&list).context(UNFINISHED)?;
        Ok(report)
    }
}

const UNFINISHED: &str = "nobody was listed. Repeat the command, and add --replace if it then says \
                          that the newcomers' names are taken";
