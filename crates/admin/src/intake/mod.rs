//! Adding many researchers from a sheet, all of them or none.
//!
//! The tokens are saved before the directory hears of them, and the directory passes over a token
//! that it has been given before. So a command that was cut short anywhere can be repeated.

mod extending;
mod listing;
mod rows;
mod token_file;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use directory::{
    Absence, Absentees, AddressHash, Admission, DirectoryError, Entrant, NewResearcher,
};

pub use self::extending::Extension;
use self::rows::Row;
use self::token_file::TokenFile;
use crate::people::Register;
use crate::row_faults::Faults;
use crate::{AdminFolder, Token};

pub struct Intake {
    pub sheet: PathBuf,
    /// For everybody, besides their own.
    pub groups: Vec<String>,
    /// For those whose row has no date, in seconds since 1970.
    pub expires: Option<u64>,
    pub taken_names: TakenNames,
}

/// What to do with a name that somebody has or had.
#[derive(Clone, Copy, PartialEq)]
pub enum TakenNames {
    Refuse,
    Skip,
    Replace,
}

/// Each list has names.
#[derive(Default)]
pub struct IntakeReport {
    pub added: Vec<String>,
    /// An earlier run of the command has added them.
    pub repeated: Vec<String>,
    pub skipped: Vec<String>,
    /// Of those who were repeated: they have been revoked, or their row now says something else.
    pub differing: Vec<String>,
    /// Of those who were repeated: they are listed, and their token in the file was revoked without
    /// being replaced. A repeated `add-researcher --replace` does that after a restore.
    pub dead: Vec<String>,
    /// Their tokens would have outlasted their rows' dates, so they must log in again.
    pub ended: Vec<String>,
    /// A sentence for each person whom their row has not reached.
    pub unreached: Vec<String>,
    pub unread_columns: Vec<String>,
}

impl IntakeReport {
    /// A second name would escape the first one's groups, date and revocation. A new one is refused,
    /// and one that exists is named.
    fn check_for_second_name(
        &mut self,
        row: &Row,
        is_new: bool,
        register: &Register,
        faults: &mut Faults,
    ) -> anyhow::Result<()> {
        let Row { name, email, line, .. } = row;
        let Some(other) = register.people.second_name(name, email) else { return Ok(()) };
        if is_new {
            faults.note(*line, second_name_advice(name, &other));
        } else if !register.is_revoked(&other)? {
            self.unreached.push(second_name_advice(name, &other));
        }
        Ok(())
    }
}

fn held_address_advice(Row { name, email, .. }: &Row, other: &str) -> String {
    format!(
        "the address of {name} is that of {other}, so use that name. If {name} is somebody else, \
         run `admin add-researcher {name} --email {email}`, and then add --replace"
    )
}

pub(crate) fn second_name_advice(name: &str, other: &str) -> String {
    format!(
        "the address of {name} is on record for somebody who has logged in as {other}. Use that \
         name for them, or end it with `admin revoke-researcher {other}` and \
         `admin unbind-account {other}`"
    )
}

impl AdminFolder {
    /// Their tokens go into the file `tokens`.
    pub async fn add_researchers(
        &self,
        intake: &Intake,
        tokens: &Path,
    ) -> anyhow::Result<IntakeReport> {
        let is_taken = |error: &anyhow::Error| {
            matches!(error.downcast_ref(), Some(DirectoryError::TakenName(_)))
        };
        match self.take_in(intake, tokens, false).await {
            // The folder lacks the name of somebody who was revoked, as one from a backup may.
            Err(error) if intake.taken_names == TakenNames::Skip && is_taken(&error) => {
                self.take_in(intake, tokens, true).await
            }
            outcome => outcome,
        }
    }

    /// The researchers whom the sheet lacks, and who are in none of the `kept_groups`.
    pub async fn missing_from(
        &self,
        sheet: &Path,
        kept_groups: &[String],
    ) -> anyhow::Result<Vec<String>> {
        let (rows, _) = rows::read(sheet, &[])?;
        // Other capitals are a fault of the row, and no sign that somebody has left.
        let listed = BTreeSet::from_iter(rows.iter().map(|row| row.name.to_ascii_lowercase()));
        let (directory, mut all) = (self.directory().await?, BTreeMap::new());
        // A restored directory may lack people who could still log in, or their latest tokens.
        if self.offers_logins()? {
            let register = self.register(directory.clone()).await?;
            for name in register.people.who_log_in() {
                // One who is revoked and listed is left from a command that was cut short.
                if register.people.listing(name).is_some() || register.may_log_in(name)? {
                    all.insert(name.clone(), register.groups_of(name)?.unwrap_or_default());
                }
            }
        }
        let present = directory.researchers().await?;
        all.extend(present.into_iter().map(|one| (one.name, BTreeSet::from_iter(one.groups))));
        for group in kept_groups {
            ensure!(
                all.values().any(|groups| groups.contains(group)),
                "nobody is in a group named {group}; correct --keep-group, or leave it out"
            );
        }
        all.retain(|name, _| !listed.contains(&name.to_ascii_lowercase()));
        all.retain(|_, groups| !groups.iter().any(|group| kept_groups.contains(group)));
        Ok(all.into_keys().collect())
    }

    async fn take_in(
        &self,
        intake: &Intake,
        tokens: &Path,
        folder_lacks_names: bool,
    ) -> anyhow::Result<IntakeReport> {
        let (rows, unread_columns) = rows::read(&intake.sheet, &intake.groups)?;
        let _alone = self.lock()?;
        let mut tokens = TokenFile::open(tokens)?;
        let (directory, given) = (self.directory().await?, self.given_tokens()?);
        // Before all that the rows are judged by.
        let read = directory.cursor().await?;
        let (present, spellings) = (directory.researchers().await?, given.spellings()?);
        let present = BTreeMap::from_iter(present.iter().map(|one| (&one.name, one)));
        let has_a_past = |row: &Row| {
            tokens.hash_of(&row.name).is_some()
                || !present.contains_key(&row.name)
                    && spellings.contains_key(&row.name.to_ascii_lowercase())
        };
        let absentees = match folder_lacks_names || rows.iter().any(has_a_past) {
            true => directory.absentees().await?,
            false => Absentees::default(),
        };
        let mut register = match self.offers_logins()? {
            true => Some(self.register(directory.clone()).await?),
            false => None,
        };

        let mut report = IntakeReport { unread_columns, ..IntakeReport::default() };
        let mut folder_lacks_tokens = false;
        let (mut entrants, mut replaced, mut faults) = (Vec::new(), Vec::new(), Faults::default());
        for row in &rows {
            let Row { name, groups, .. } = row;
            let (mut earlier, held) = (given.hashes_of(name)?, present.get(name));
            let saved = tokens.hash_of(name);
            // The name is taken, and neither has a token of it: both have been restored.
            if let Some(hash) = saved.filter(|hash| !earlier.contains(hash))
                && held.is_none()
                && absentees.is_taken(name)
                && earlier.iter().all(|it| absentees.has_ended(it))
            {
                earlier.push(hash);
                folder_lacks_tokens = true;
            }
            let is_known = held.is_some() || given.has(name)? || absentees.is_taken(name);
            // Under other capitals, somebody who is revoked or blocked would pass for a newcomer.
            if !is_known && let Some(spelling) = spellings.get(&name.to_ascii_lowercase()) {
                faults.note(row.line, directory::misspelt(name, spelling));
            }
            if let Some(register) = &register {
                report.check_for_second_name(row, !is_known, register, &mut faults)?;
                let holders = register.people.other_holders(name, &AddressHash::of(&row.email));
                match holders.first().filter(|_| !is_known && !row.email.is_empty()) {
                    Some(other) if register.people.listing(other).is_some() => {
                        faults.note(row.line, format_args!("{other} is listed with that address"));
                    }
                    Some(other) => faults.note(row.line, held_address_advice(row, other)),
                    None => {}
                }
            }
            let absence = (is_known && held.is_none()).then(|| absentees.reason(name, &earlier));
            let is_repeated = saved.is_some_and(|hash| earlier.contains(&hash));
            match intake.taken_names {
                // A restored directory may have forgotten them, so they are sent all the same.
                _ if is_repeated => report.repeated.push(name.clone()),
                TakenNames::Skip if is_known && saved.is_none() => {
                    report.skipped.push(name.clone());
                    continue;
                }
                TakenNames::Refuse if is_known && saved.is_none() => faults.note_taken(row),
                // An old sheet must not let somebody back in.
                TakenNames::Replace if absence == Some(Absence::Unexplained) => faults.note(
                    row.line,
                    format_args!(
                        "the directory cannot tell whether {name} was revoked; give --tokens the \
                         file that has their token, or use `admin add-researcher {name} --replace`"
                    ),
                ),
                TakenNames::Replace if absence == Some(Absence::Revoked) => faults.note(
                    row.line,
                    format_args!("{name} was revoked; delete the row, or use `admin add-researcher {name} --replace`"),
                ),
                _ if row.has_expired() => faults.note(row.line, "the date is in the past"),
                _ => {
                    report.added.push(name.clone());
                    // A token from the file may be older than these, and must not end them.
                    replaced.extend(earlier.into_iter().filter(|_| saved.is_none()));
                }
            }
            let is_dead =
                |hash: [u8; 32]| absentees.has_ended(&hash) && !absentees.was_replaced(&hash);
            if held.is_some() && saved.is_some_and(is_dead) {
                report.dead.push(name.clone());
            }
            let replaces = intake.taken_names == TakenNames::Replace;
            let comes_back = absence == Some(Absence::Forgotten) && (is_repeated || replaces);
            let token_hash = match saved {
                // A later command has replaced it, and will be repeated too. The row's groups must
                // be there by then, so they come with a token that nobody has.
                Some(hash) if comes_back && absentees.has_ended(&hash) => Token::generate().hash,
                Some(hash) => hash,
                None => tokens.add(name, &row.email),
            };
            let admission = Admission {
                researcher: NewResearcher { name: name.clone(), token_hash },
                is_same_person: comes_back || replaces && held.is_some(),
                expires: row.expires.or(intake.expires),
            };
            // A row that is only repeated undoes no later removal.
            let mut groups = groups.clone();
            groups.retain(|group| !(is_repeated && absentees.was_removed_from(name, group)));
            entrants.push(Entrant { admission, groups });
        }
        faults.into_result("nobody was added")?;
        directory::check_entrants(&entrants)?;
        match &mut register {
            Some(register) => {
                register.note_addresses(rows::addresses_of(&rows))?;
                register.save().await?;
            }
            None => self.note_addresses(rows::addresses_of(&rows))?,
        }

        tokens.save()?;
        let admitted = Vec::from_iter(entrants.iter().map(|it| it.admission.researcher.clone()));
        match directory.admit_researchers(read, entrants).await {
            Ok(()) => {}
            Err(refusal @ (DirectoryError::TakenName(_) | DirectoryError::Invalid(_))) => {
                tokens.take_back()?;
                return Err(refusal).context("nobody was added");
            }
            Err(error) => return Err(error).context(UNFINISHED),
        }
        directory.revoke_replaced_tokens(replaced).await.context(UNFINISHED)?;
        if !report.added.is_empty() || folder_lacks_tokens {
            self.note_intake(&admitted).context(UNFINISHED)?;
        }

        let present = directory.researchers().await.context(UNFINISHED)?;
        let present = BTreeMap::from_iter(present.iter().map(|one| (&one.name, one)));
        let differs = |row: &&Row| present.get(&row.name).is_none_or(|held| !row.is_met_by(held));
        let sent = rows.iter().filter(|row| tokens.hash_of(&row.name).is_some());
        report.differing = sent.filter(differs).map(|row| row.name.clone()).collect();
        Ok(report)
    }
}

const UNFINISHED: &str =
    "either everybody was added or nobody; keep the file of tokens, and repeat the command";
