//! `spectramesh admin extend-tokens`.

use std::path::PathBuf;

use admin::{AdminFolder, Extension};
use anyhow::Context;

use super::log::in_brackets;
use super::researchers::{end_after, warn_of_unread};

#[derive(clap::Args)]
pub struct ExtendTokens {
    /// Whose tokens to extend. One that has expired works again, and one that was revoked does not.
    #[arg(value_name = "RESEARCHER", required_unless_present = "sheet")]
    names: Vec<String>,
    /// Extend the tokens of everybody in this sheet, which is like that of `add-researchers`.
    #[arg(long, value_name = "FILE", conflicts_with = "names")]
    sheet: Option<PathBuf>,
    /// The tokens work for so many days from now, unless a row has a date of its own. None is shortened.
    #[arg(long, value_name = "DAYS", required_unless_present = "sheet")]
    #[arg(value_parser = clap::value_parser!(u16).range(1..=36500))]
    expires: Option<u16>,
}

impl ExtendTokens {
    /// Returns those whose tokens now last longer.
    pub async fn extend(self, folder: &AdminFolder) -> anyhow::Result<Vec<String>> {
        let end = end_after(self.expires)?;
        let Extension {
            extended,
            unchanged,
            tokenless,
            undated,
            logging_in,
            held_to_date,
            unread_columns,
        } = match self.sheet {
            Some(sheet) => folder.extend_tokens_by_sheet(&sheet, end).await?,
            None => folder.extend_tokens(&self.names, end.context("give --expires")?).await?,
        };
        println!("Tokens extended: {}{}.", extended.len(), in_brackets(&extended));
        if !unchanged.is_empty() {
            println!("Lasting as long already: {}{}.", unchanged.len(), in_brackets(&unchanged));
        }
        if !logging_in.is_empty() {
            println!(
                "Passed over, since they log in: {}{}.",
                logging_in.len(),
                in_brackets(&logging_in)
            );
        }
        if !tokenless.is_empty() {
            eprintln!(
                "warning: some in the sheet were never added, or are revoked{}.",
                in_brackets(&tokenless)
            );
        }
        if !undated.is_empty() {
            eprintln!(
                "warning: some tokens keep their end, since their rows have no date{}. Give --expires \
                 to extend those too.",
                in_brackets(&undated)
            );
        }
        if !held_to_date.is_empty() {
            eprintln!(
                "warning: some tokens last no longer than the date of the row that lists them{}. \
                 Change that date, and repeat `admin add-researchers --login`.",
                in_brackets(&held_to_date)
            );
        }
        warn_of_unread(&unread_columns);
        Ok(extended)
    }
}
