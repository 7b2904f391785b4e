//! Listing the people of a sheet as those who may log in, all of them or none.
//!
//! Each run works out what the directory should hold for every row, and sends what it lacks. So the
//! command ends in the same state however often it is given, and whichever backup was restored.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Context;
use directory::AddressHash;

use super::rows::{self, Row};
use super::{Intake, IntakeReport, TakenNames, held_address_advice};
use crate::AdminFolder;
use crate::login_records::UNDATED_EDITION;
use crate::people::{Register, moment};
use crate::row_faults::Faults;

enum Verdict {
    New,
    Repeated,
    Skipped,
    Faulty,
}

impl AdminFolder {
    /// A repetition gives those who are listed the dates and the groups of their rows.
    pub async fn list_for_login(&self, intake: &Intake) -> anyhow::Result<IntakeReport> {
        self.require_logins()?;
        let (rows, unread_columns) = rows::read(&intake.sheet, &intake.groups)?;
        let _alone = self.lock()?;
        let mut register = self.register(self.directory().await?).await?;
        let spellings = register.given.spellings()?;

        let mut report = IntakeReport { unread_columns, ..IntakeReport::default() };
        let (mut taken, mut faults) = (Vec::new(), Faults::default());
        for row in &rows {
            let Row { name, line, .. } = row;
            if !register.is_known(name)?
                && let Some(spelling) = spellings.get(&name.to_ascii_lowercase())
            {
                faults.note(*line, directory::misspelt(name, spelling));
            }
            let verdict = judge(row, intake.taken_names, &register, &mut faults)?;
            let is_new = matches!(verdict, Verdict::New);
            report.check_for_second_name(row, is_new, &register, &mut faults)?;
            // This sheet may give a listed holder another address, so those are looked at below.
            let (people, address) = (&register.people, AddressHash::of(&row.email));
            let mut holders = people.other_holders(name, &address).into_iter();
            if is_new && let Some(other) = holders.find(|it| people.listing(it).is_none()) {
                faults.note(*line, held_address_advice(row, other));
            }
            match verdict {
                Verdict::New => report.added.push(name.clone()),
                Verdict::Repeated => report.repeated.push(name.clone()),
                Verdict::Skipped => {
                    report.skip(name, &register)?;
                    continue;
                }
                Verdict::Faulty => continue,
            }
            let returns =
                people.listing(name).is_none() && register.records.was_ever_dismissed(name);
            taken.push((row, returns));
        }
        taken.iter().try_for_each(|(row, _)| enrol(row, intake.expires, &mut register))?;
        for (row, _) in &taken {
            let address = AddressHash::of(&row.email);
            if let Some(other) = register.people.listed_with(&address).find(|it| **it != row.name) {
                faults.note(row.line, format_args!("{other} has the same address"));
            }
        }
        faults.into_result("nobody was listed")?;

        // The list comes after these, so that it never has a name which the directory has refused,
        // and nobody logs in without their groups.
        let names = || taken.iter().map(|(row, _)| &row.name);
        let absent = names().filter(|name| register.records.last_token(name).is_none());
        register.hold_places(&Vec::from_iter(absent)).await.context(UNFINISHED)?;
        join_groups(&taken, &register, &mut report).await.context(UNFINISHED)?;
        register.note_addresses(rows::addresses_of(&rows))?;
        register.save().await.context(UNFINISHED)?;

        // Read again, since somebody may have logged in by their earlier date meanwhile.
        let Register { directory, given, .. } = register;
        let register = self.register(directory).await.context(UNFINISHED)?;
        let late = Vec::from_iter(names().filter(|name| outlasts_its_date(name, &register)));
        register.hold_places(&late).await.context(UNFINISHED)?;
        let dated = Vec::from_iter(names().filter(|name| last_moment(name, &register).is_some()));
        register.end_forgotten_tokens(&dated, &given).await.context(UNFINISHED)?;
        report.ended = late.into_iter().cloned().collect();
        Ok(report)
    }
}

fn judge(
    row: &Row,
    taken_names: TakenNames,
    register: &Register,
    faults: &mut Faults,
) -> anyhow::Result<Verdict> {
    let (Row { name, line, email, .. }, Register { people, records, .. }) = (row, register);
    let (is_known, is_revoked) = (register.is_known(name)?, register.is_revoked(name)?);
    // With another address, the row may be of a namesake, whose date and groups are not the owner's.
    let is_repeated = people.listing(name).is_some_and(|it| {
        it.address == Some(AddressHash::of(email))
            || taken_names == TakenNames::Replace && people.is_owned(name)
    });
    match taken_names {
        _ if email.is_empty() => faults.note(*line, "the column email is empty"),
        _ if is_repeated && !is_revoked => return Ok(Verdict::Repeated),
        TakenNames::Skip if is_known => return Ok(Verdict::Skipped),
        TakenNames::Refuse if is_known => faults.note_taken(row),
        // An old sheet must not let somebody back in.
        _ if is_revoked || is_known && !records.is_taken(name) => {
            let advice = format!("use `admin add-researcher {name} --replace` first");
            faults.note(*line, format_args!("{name} may be revoked; delete the row, or {advice}"));
        }
        _ if row.has_expired() && !people.logs_in(name) => {
            faults.note(*line, "the date is in the past");
        }
        _ => return Ok(Verdict::New),
    }
    Ok(Verdict::Faulty)
}

/// `expires` is for a row without a date.
fn enrol(row: &Row, expires: Option<u64>, register: &mut Register) -> anyhow::Result<()> {
    // A row takes no group away, also from somebody whom the directory has forgotten.
    let mut groups = row.groups.clone();
    if register.people.logs_in(&row.name) && register.records.groups_of(&row.name).is_none() {
        groups.extend(register.groups_of(&row.name)?.into_iter().flatten());
    }
    let until = row.expires.or(expires);
    let held = register.people.listing(&row.name).and_then(|it| it.until);
    // Each run with `--expires` moves the date on. That is no new edition, which every gateway would
    // keep for good. A restored folder then has an earlier date, until the next run.
    let moves_on = row.expires.is_none() && held.zip(until).is_some_and(|(old, new)| old < new);
    let entry = register.people.amend(&row.name, |it| {
        (it.address, it.is_listed) = (Some(AddressHash::of(&row.email)), true);
        it.until = if moves_on { held } else { until };
    });
    entry.enrolment.until = until;
    // The sheet vouches for the row, which must now count for more than any that a backup has.
    if entry.enrolment.edition == UNDATED_EDITION {
        entry.enrolment.edition = moment();
    }
    (entry.address, entry.groups) = (row.email.to_ascii_lowercase(), Some(groups));
    Ok(())
}

/// Each row says whether it lists somebody again after a revocation, which took them out of all
/// groups. No other row undoes a removal.
async fn join_groups(
    rows: &[(&Row, bool)],
    register: &Register<'_>,
    report: &mut IntakeReport,
) -> anyhow::Result<()> {
    let (mut joining, mut returning) = (BTreeMap::<_, Vec<_>>::new(), Vec::new());
    for (Row { name, groups, .. }, returns) in rows {
        let held = register.groups_of(name)?.unwrap_or_default();
        for group in groups.iter().filter(|it| !held.contains(*it)) {
            match register.records.was_removed_from(name, group) {
                false => joining.entry(group).or_default().push(name.clone()),
                true if *returns => returning.push((group, name)),
                true => report.differing.push(name.clone()),
            }
        }
    }
    report.differing.dedup();
    for (group, names) in joining {
        register.directory.join_group_after(register.read, group, &names).await?;
    }
    let mut refused = BTreeSet::new();
    for (group, name) in returning {
        match register.directory.set_group(group, std::slice::from_ref(name), true).await {
            Err(error) if error.is_for_returned_removal() => refused.extend([error.to_string()]),
            outcome => outcome?,
        }
    }
    report.unreached.extend(refused);
    Ok(())
}

/// Beyond which no token of the name may last. One by hand works until its holder first logs in, or
/// a run finds their date past.
fn last_moment(name: &str, Register { people, .. }: &Register) -> Option<u64> {
    let (until, now) = (people.listing(name)?.until?, moment() / 1000);
    (people.is_owned(name) || until <= now).then_some(until.max(now))
}

fn outlasts_its_date(name: &str, register: &Register) -> bool {
    let Some(last) = last_moment(name, register) else { return false };
    register.records.has_live_token(name)
        && register.records.expiry_of(name).is_none_or(|end| end > last)
}

impl IntakeReport {
    fn skip(&mut self, name: &str, register: &Register) -> anyhow::Result<()> {
        self.skipped.push(name.to_owned());
        // Before level 18, only the folder knows who is listed, and it may have been restored.
        let may_be_listed = !register.given.has(name)? && !register.is_revoked(name)?;
        if register.may_log_in(name)? || may_be_listed {
            self.unreached.push(format!(
                "the row of {name} was not taken, since that name is not listed with its address. \
                 If it is the same person, add --replace. A namesake needs another name"
            ));
        }
        Ok(())
    }
}

const UNFINISHED: &str = "the sheet was not taken in full. Repeat the command, and add --replace if \
                          it then says that the newcomers' names are taken";
