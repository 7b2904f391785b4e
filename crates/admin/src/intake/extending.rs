//! Letting tokens last longer, with the same secrets.

use std::path::Path;

use anyhow::{Context, ensure};
use net::Level;

use super::rows::{self, Row};
use crate::AdminFolder;
use crate::people::Register;

/// Each list has names.
#[derive(Default)]
pub struct Extension {
    pub extended: Vec<String>,
    /// Their tokens last at least as long already.
    pub unchanged: Vec<String>,
    /// They are in the sheet, but were never added or have been revoked.
    pub tokenless: Vec<String>,
    /// Their rows have no date, and none was given for all.
    pub undated: Vec<String>,
    /// They are in the sheet, and get their tokens by logging in.
    pub logging_in: Vec<String>,
    /// They are listed for logins, and their tokens end with their rows' dates, which come sooner.
    pub held_to_date: Vec<String>,
    pub unread_columns: Vec<String>,
}

impl AdminFolder {
    /// Until `end`, in seconds since 1970. It changes nothing if a name is misspelt or revoked.
    pub async fn extend_tokens(&self, names: &[String], end: u64) -> anyhow::Result<Extension> {
        self.extend(names.iter().map(|name| (name.clone(), Some(end))).collect(), true).await
    }

    /// Until each row's date, or else until `end`.
    pub async fn extend_tokens_by_sheet(
        &self,
        sheet: &Path,
        end: Option<u64>,
    ) -> anyhow::Result<Extension> {
        let (mut rows, unread_columns) = rows::read(sheet, &[])?;
        // Their tokens are meant to be brief, so that the provider has its say again.
        let people = self.register(self.directory().await?).await?.people;
        let logs_in = |row: &mut Row| people.logs_in(&row.name);
        let logging_in = Vec::from_iter(rows.extract_if(.., logs_in).map(|row| row.name));
        let wanted = Vec::from_iter(rows.into_iter().map(|row| (row.name, row.expires.or(end))));
        ensure!(
            wanted.is_empty() || wanted.iter().any(|(_, end)| end.is_some()),
            "no row of {} has a date; give --expires, or add a column called expires",
            sheet.display()
        );
        Ok(Extension { logging_in, unread_columns, ..self.extend(wanted, false).await? })
    }

    async fn extend(
        &self,
        wanted: Vec<(String, Option<u64>)>,
        needs_all: bool,
    ) -> anyhow::Result<Extension> {
        let directory = self.directory().await?;
        ensure!(
            directory.roster().await?.level >= Level::THIRD,
            "a token can be extended only from level {} on; see `spectramesh admin raise-level --help`",
            Level::THIRD
        );
        let present = directory.researchers().await?;
        let Register { records: all, people, .. } = self.register(directory.clone()).await?;
        let (mut report, mut ends) = (Extension::default(), Vec::new());
        for (name, mut end) in wanted {
            let until = people.listing(&name).and_then(|it| it.until);
            if until.is_some() && until < end {
                end = until;
                report.held_to_date.push(name.clone());
            }
            let held = present.binary_search_by(|one| one.name.cmp(&name)).map(|at| &present[at]);
            let list = match (held.map(|held| held.expires), end) {
                (Err(_), _) => &mut report.tokenless,
                (Ok(Some(now)), Some(end)) if now < end => {
                    let token = all.last_token(&name);
                    ends.push((token.context("the directory went back; repeat the command")?, end));
                    &mut report.extended
                }
                (Ok(Some(_)), None) => &mut report.undated,
                (Ok(_), _) => &mut report.unchanged,
            };
            list.push(name);
        }
        ensure!(
            !needs_all || report.tokenless.is_empty(),
            "no researcher is named {}, or their token is revoked, so nothing was changed; \
             `spectramesh admin researchers` lists them",
            report.tokenless.join(" or ")
        );
        directory.extend_tokens(ends).await?;
        Ok(report)
    }
}
