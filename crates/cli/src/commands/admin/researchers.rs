//! `admin add-researcher` and `admin researchers`.

use admin::AdminFolder;
use anyhow::Context;
use directory::ResearcherSummary;
use serde_json::json;
use time::{Duration, UtcDateTime};

#[derive(clap::Args)]
pub struct Newcomer {
    name: String,
    /// Also put the researcher in this group. Repeat the flag for several.
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    group: Vec<String>,
    /// It is the same person who has or had this name. Their earlier token stops working, and labs
    /// treat them as before.
    #[arg(long)]
    replace: bool,
    /// The token stops working after so many days. Without this, it works until it is revoked.
    #[arg(long, value_name = "DAYS", value_parser = clap::value_parser!(u16).range(1..=36500))]
    expires: Option<u16>,
}

impl Newcomer {
    pub async fn add(self, folder: &AdminFolder) -> anyhow::Result<()> {
        let Newcomer { name, group: groups, replace, expires } = self;
        groups.iter().try_for_each(|group| directory::check_name(group))?;
        let end = expires.map(|days| UtcDateTime::now() + Duration::days(days.into()));
        let end = end.map(|end| end.unix_timestamp().try_into()).transpose()?;
        let token = folder.add_researcher(&name, replace, end).await?;
        eprintln!("The token of {name}, which is shown only now:");
        println!("{}", token.secret);
        for group in groups {
            let directory = folder.directory().await?;
            directory.set_group(&group, std::slice::from_ref(&name), true).await.with_context(|| {
                format!("the token works, but {name} may not be in {group}; use `admin add-to-group`")
            })?;
        }
        Ok(())
    }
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
fn written(time: UtcDateTime) -> String {
    format!("{}T{:02}:{:02}:{:02}Z", time.date(), time.hour(), time.minute(), time.second())
}
