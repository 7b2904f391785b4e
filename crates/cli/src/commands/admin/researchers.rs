//! `admin add-researcher`, `admin add-researchers` and `admin researchers`.

use std::path::PathBuf;

use admin::{AdminFolder, Intake, IntakeReport, TakenNames};
use anyhow::{Context, ensure};
use directory::{Exclusion, ResearcherSummary};
use serde_json::json;
use time::{Duration, UtcDateTime};

use super::groups::Lift;
use super::log::in_brackets;
use crate::confirmation::Confirmation;

#[derive(clap::Args)]
pub struct Newcomer {
    name: String,
    /// Also put the researcher in this group. Repeat the flag for several.
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    group: Vec<String>,
    /// It is the same person who has or had this name. Their earlier token stops working, and labs
    /// treat them as before.
    #[arg(long)]
    pub replace: bool,
    /// The token stops working after so many days. Without this, it works until it is revoked.
    #[arg(long, value_name = "DAYS", value_parser = clap::value_parser!(u16).range(1..=36500))]
    expires: Option<u16>,
    /// Their address at the provider of logins, so that no claim admits them under a second name.
    #[arg(long, value_name = "ADDRESS")]
    email: Option<String>,
    #[command(flatten)]
    lift: Lift,
}

impl Newcomer {
    pub async fn add(self, folder: &AdminFolder) -> anyhow::Result<()> {
        let Newcomer { name, group: groups, replace, expires, email, lift } = self;
        groups.iter().try_for_each(|group| directory::check_name(group))?;
        if let Some(address) = &email {
            folder.check_address(&name, address).await?;
        }
        let admit = async || folder.add_researcher(&name, replace, end_after(expires)?).await;
        let token = lift.grant(folder, [Exclusion::Dismissal(name.clone())], admit).await?;
        eprintln!("The token of {name}, which is shown only now:");
        println!("{}", token.secret);
        for group in groups {
            let removal = Exclusion::FromGroup { researcher: name.clone(), group: group.clone() };
            let names = std::slice::from_ref(&name);
            let add = async || Ok(folder.directory().await?.set_group(&group, names, true).await?);
            lift.grant(folder, [removal], add).await.with_context(|| {
                format!(
                    "the token works, but {name} may not be in {group}; use `admin add-to-group`"
                )
            })?;
        }
        let Some(address) = email else { return Ok(()) };
        let noted = folder.give_address(&name, &address).await;
        noted.context("the token works, but the address is not noted; repeat this with --replace")
    }
}

#[derive(clap::Args)]
pub struct Newcomers {
    /// A CSV or TSV file with the column `name` or `email`, and perhaps `groups` and `expires`.
    sheet: PathBuf,
    /// The private CSV file that gets the tokens. If it exists, it is added to, and those whom it
    /// lists keep their tokens.
    #[arg(long, value_name = "FILE", required_unless_present = "login")]
    tokens: Option<PathBuf>,
    /// Give no tokens, and let everybody get theirs with `spectramesh login`. The sheet needs the column
    /// `email`. A row's date, or --expires, then says until when they may search.
    #[arg(long, conflicts_with = "tokens")]
    pub login: bool,
    /// Also put everybody in this group. Repeat the flag for several.
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    group: Vec<String>,
    /// The tokens stop working after so many days, unless a row has a date of its own.
    #[arg(long, value_name = "DAYS", value_parser = clap::value_parser!(u16).range(1..=36500))]
    expires: Option<u16>,
    /// Pass over the names that somebody has or had.
    #[arg(long, conflicts_with = "replace")]
    skip_existing: bool,
    /// Those who have these names are the same people. They get new tokens, and their earlier ones
    /// stop working.
    #[arg(long)]
    pub replace: bool,
    /// Also revoke every researcher whom the sheet lacks. It lists them, and asks first. Those who are
    /// in the sheet already stay as they are, unless you pass --replace.
    #[arg(long)]
    pub sync: bool,
    /// With --sync, revoke nobody who is in this group. Repeat the flag for several.
    #[arg(long, value_name = "NAME", value_delimiter = ',', requires = "sync")]
    keep_group: Vec<String>,
    /// With --sync, revoke only these, or nobody if it is empty. `admin log` adds it, so that a repeat
    /// spares those who came later.
    #[arg(long, value_name = "NAME", value_delimiter = ',', requires = "sync")]
    revoke_only: Option<Vec<String>>,
    #[command(flatten)]
    confirmation: Confirmation,
}

impl Newcomers {
    /// `changed` gets those who were added or revoked, and the logged `command` whom it was meant for.
    pub async fn run(
        self,
        folder: &AdminFolder,
        changed: &mut Vec<String>,
        command: &mut Vec<String>,
    ) -> anyhow::Result<IntakeReport> {
        let mut leavers = Vec::new();
        if self.sync {
            leavers = folder.missing_from(&self.sheet, &self.keep_group).await?;
            match &self.revoke_only {
                Some(meant) => leavers.retain(|name| meant.contains(name)),
                None if leavers.is_empty() => command.push("--revoke-only=".to_owned()),
                None => command.extend(leavers.iter().map(|it| format!("--revoke-only={it}"))),
            }
            println!("Researchers whom the sheet lacks, to be revoked: {}.", leavers.len());
            leavers.iter().for_each(|name| println!("  {name}"));
        }
        if !leavers.is_empty() {
            self.confirmation.ask("Revoke their tokens, and take them out of all groups?")?;
        }
        // First, so that a sheet which is refused revokes nobody.
        let mut report = self.add(folder).await?;
        changed.extend(report.added.iter().chain(&report.ended).cloned());
        if !leavers.is_empty() {
            changed.extend(leavers.clone());
            let unreached = folder.revoke_researchers(&leavers).await.context(
                "the newcomers were added, but not all of the others were revoked; repeat the command",
            )?;
            report.unreached.extend(unreached);
            println!("Revoked: {}.", leavers.len());
        }
        ensure!(
            report.dead.is_empty(),
            "the rest is done, but some tokens in {} have been revoked, and no command revives \
             one{}. Those people have another token. If they do not hold that one, give them a new one \
             with --replace and a new file of tokens",
            self.tokens.unwrap_or_default().display(),
            in_brackets(&report.dead)
        );
        Ok(report)
    }

    async fn add(&self, folder: &AdminFolder) -> anyhow::Result<IntakeReport> {
        let (sheet, groups) = (self.sheet.clone(), self.group.clone());
        groups
            .iter()
            .try_for_each(|group| directory::check_name(group))
            .context("--group is wrong")?;
        let taken_names = match (self.replace, self.skip_existing || self.sync) {
            (true, _) => TakenNames::Replace,
            (_, true) => TakenNames::Skip,
            _ => TakenNames::Refuse,
        };
        let intake = Intake { sheet, groups, expires: end_after(self.expires)?, taken_names };
        let report = match &self.tokens {
            Some(tokens) => folder.add_researchers(&intake, tokens).await?,
            None => folder.list_for_login(&intake).await?,
        };
        let IntakeReport { added, repeated, skipped, differing, ended, .. } = &report;
        let (new, old) = (added.len(), repeated.len());
        match self.tokens.as_ref().map(|it| it.display()) {
            Some(file) => {
                println!("New tokens in {file}: {new}. Send each as you would a password.");
                if old > 0 {
                    println!("Already in that file, and left as they are: {old}.");
                }
            }
            None => println!("Newly listed for `spectramesh login`: {new}. Listed already: {old}."),
        }
        if !skipped.is_empty() {
            println!(
                "Skipped, since the name is taken: {}{}.",
                skipped.len(),
                in_brackets(skipped)
            );
        }
        if !ended.is_empty() {
            let names = in_brackets(ended);
            println!("Tokens ended, since they outlasted their rows: {}{names}.", ended.len());
        }
        if self.login && !differing.is_empty() {
            let names = in_brackets(differing);
            eprintln!(
                "warning: some lack the groups of their row, since you took them out{names}. Use `admin add-to-group`."
            );
        } else if !differing.is_empty() {
            eprintln!(
                "warning: some were added before, and are revoked or lack the groups or the date of \
                 their row{}. Use `admin add-to-group` or `admin extend-tokens`, or --replace with a new file of tokens.",
                in_brackets(differing)
            );
        }
        warn_of_unread(&report.unread_columns);
        Ok(report)
    }
}

pub fn warn_of_unread(columns: &[String]) {
    if !columns.is_empty() {
        let titles = in_brackets(columns);
        eprintln!("warning: some columns were not read{}.", client::printable(&titles));
    }
}

/// In seconds since 1970.
pub fn end_after(days: Option<u16>) -> anyhow::Result<Option<u64>> {
    let end = days.map(|days| UtcDateTime::now() + Duration::days(days.into()));
    Ok(end.map(|end| end.unix_timestamp().try_into()).transpose()?)
}

pub fn print(all: Vec<ResearcherSummary>, as_json: bool) -> anyhow::Result<()> {
    let mut listed = Vec::new();
    for ResearcherSummary { name, groups, expires } in all {
        let end = expires
            .map(|end| anyhow::Ok(UtcDateTime::from_unix_timestamp(end.try_into()?)?))
            .transpose()?;
        listed.push((name, groups, end));
    }
    if as_json {
        let entries = listed.iter().map(|(name, groups, end)| {
            json!({"name": name, "groups": groups, "expires": end.map(written)})
        });
        println!("{}", json!({ "researchers": Vec::from_iter(entries) }));
        return Ok(());
    }
    if listed.is_empty() {
        println!("There are no researchers. `spectramesh admin add-researcher` adds one.");
    }
    for (name, groups, end) in listed {
        let term = match end {
            None => "does not expire".to_owned(),
            Some(end) if end <= UtcDateTime::now() => format!("expired {}", written(end)),
            Some(end) => format!("expires {}", written(end)),
        };
        let groups = if groups.is_empty() { "no group".to_owned() } else { groups.join(", ") };
        println!("{name:28} {term:29} {groups}");
    }
    Ok(())
}

/// As in RFC 3339.
pub fn written(time: UtcDateTime) -> String {
    format!("{}T{:02}:{:02}:{:02}Z", time.date(), time.hour(), time.minute(), time.second())
}
