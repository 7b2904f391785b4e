//! `admin log`, and what each command writes for it.

use std::path::Path;

use admin::{Act, ActLog, AdminFolder};
use client::printable;
use serde_json::json;
use time::UtcDateTime;

use super::researchers::written;

const MOST_SUBJECTS_SHOWN: usize = 10;

#[derive(clap::Args)]
pub struct Log {
    /// Show only the acts in which this word occurs, such as a researcher's name or `invite`.
    word: Option<String>,
    /// Print one JSON object.
    #[arg(long)]
    json: bool,
}

impl Log {
    pub fn print(self, folder: &AdminFolder, log: &ActLog) -> anyhow::Result<()> {
        let (mut acts, damaged) = log.read()?;
        if damaged > 0 {
            eprintln!("warning: {damaged} of the log's lines are damaged, and are left out");
        }
        let hidden = Vec::from_iter(acts.iter_mut().flat_map(Act::hide_tokens));
        if !hidden.is_empty() {
            eprintln!(
                "warning: an earlier release wrote what may be tokens into acts.jsonl{}. Replace \
                 each, a researcher's with `spectramesh admin add-researcher NAME --replace`, and \
                 then delete it from that file",
                in_brackets(&folder.holders_of(&hidden)?)
            );
        }
        if let Some(word) = &self.word {
            acts.retain(|act| {
                act.by == *word || act.command.contains(word) || act.subjects.contains(word)
            });
        }
        let mut entries = Vec::new();
        for Act { time, by, command, outcome, subjects, .. } in acts {
            let time = written(UtcDateTime::from_unix_timestamp(time)?);
            let outcome = outcome.unwrap_or_else(|| "not finished".to_owned());
            if self.json {
                entries.push(json!({"time": time, "by": by, "command": command, "outcome": outcome, "subjects": subjects}));
            } else {
                let line = format!(
                    "{time}  {by}  {}: {outcome}{}",
                    command.join(" "),
                    in_brackets(&subjects)
                );
                println!("{}", printable(&line));
            }
        }
        if self.json {
            println!("{}", json!({ "acts": entries }));
        }
        Ok(())
    }
}

pub fn in_brackets(names: &[String]) -> String {
    match names.split_at(names.len().min(MOST_SUBJECTS_SHOWN)) {
        ([], _) => String::new(),
        (all, []) => format!(" ({})", all.join(", ")),
        (first, more) => format!(" ({} and {} more)", first.join(", "), more.len()),
    }
}

/// The command that this process was started with.
pub fn own_act() -> Act {
    let by = ["SUDO_USER", "LOGNAME", "USER"].iter().find_map(|name| std::env::var(name).ok());
    let words = std::env::args_os().skip(2).map(|word| word.to_string_lossy().into_owned());
    Act::new(by.unwrap_or_else(|| "unknown".to_owned()), words.collect())
}

/// A token that became the name of a researcher, a group or a lab would be shown to others.
/// The folder knows no curator's token, so a command that `gives_names` refuses all of that shape.
pub fn refuse_tokens(act: &Act, gives_names: bool, folder: &Path) -> anyhow::Result<()> {
    let Ok(folder) = AdminFolder::open(folder) else { return Ok(()) };
    let hidden = act.clone().hide_tokens();
    if let Some(name) = folder.holders_of(&hidden)?.first() {
        anyhow::bail!(
            "an argument is a token of {name}, so nothing was done. Commands take names. To end \
             that token, run `spectramesh admin revoke-researcher {name}`"
        );
    }
    for word in act.command.iter().filter(|_| gives_names).flat_map(|it| it.split(['=', ','])) {
        anyhow::ensure!(
            !hidden.iter().any(|it| it == word) || folder.has_given_name(word)?,
            "an argument looks like a token, so nothing was done. Commands take names"
        );
    }
    Ok(())
}

/// A full disk must not keep anybody from revoking a stolen key.
pub fn note(log: &ActLog, act: &Act) {
    if let Err(error) = log.note(act) {
        eprintln!("warning: {error:#}");
    }
}
