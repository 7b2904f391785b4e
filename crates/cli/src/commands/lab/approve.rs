//! `spectramesh lab approve`: answering for the files that `lab watch` holds.

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, bail, ensure};
use client::report::printable;

use super::watch::FILE_PREFIX;
use super::watch::questions::{Answer, HELD, Question, Questions, name_of};
use crate::confirmation::Confirmation;

/// Without FILE or --all, it lists what is held, and why. `lab watch` sends an approved file within
/// seconds, or when it is next started. An approval is for the very bytes that were held.
#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("chosen").args(["files", "all"]))]
pub struct Arguments {
    /// The folder that is watched.
    folder: PathBuf,
    /// Held files, by their names or by their digests in the list.
    #[arg(value_name = "FILE")]
    files: Vec<PathBuf>,
    /// Answer for every held file that has no answer yet.
    #[arg(long)]
    all: bool,
    /// Do not deposit them, and do not ask again. You can still approve them later, by name.
    #[arg(long, requires = "chosen")]
    decline: bool,
    /// Approve them, and hold no later file merely because it may be one of the deposits whose
    /// spectra the lab no longer knows.
    #[arg(long, requires = "chosen", conflicts_with = "decline")]
    waive: bool,
    /// The --state of `lab watch`, if it has one.
    #[arg(long, value_name = "FILE")]
    state: Option<PathBuf>,
    #[command(flatten)]
    confirmation: Confirmation,
    /// Print one JSON object.
    #[arg(long)]
    json: bool,
}

pub fn run(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let Arguments { folder, files, all, decline, waive, state, confirmation, json } = arguments;
    let state = state_of(&folder, state)?;
    let mut questions = Questions::open(&state)?;
    let chosen = match all {
        true => Vec::from_iter(
            questions.held.iter().filter(|(_, it)| questions.answer_to(&it.doubt).is_none()),
        ),
        false => files.iter().map(|file| find(&questions, file)).collect::<Result<_, _>>()?,
    };
    if !chosen.is_empty() {
        if all && !decline {
            chosen.iter().for_each(|(name, it)| eprintln!("{}", describe(name, it, None)));
            confirmation.ask("Deposit all of these?")?;
        }
        let approval = if waive { Answer::Waived } else { Answer::Approved };
        let answer = if decline { Answer::Declined } else { approval };
        let doubts = Vec::from_iter(chosen.iter().map(|(_, question)| &question.doubt));
        questions.add_answers(answer, &doubts)?;
        questions.read_answers()?;
    }

    let rows = questions.held.iter().map(|(name, it)| (name, it, questions.answer_to(&it.doubt)));
    if json {
        let held = rows.map(|(file, Question { doubt, reason, table, .. }, answer)| {
            serde_json::json!({"file": file, "identifications": table, "digest": doubt.digest, "reason": reason, "answer": answer})
        });
        println!("{}", serde_json::json!({ "held": Vec::from_iter(held) }));
    } else {
        rows.clone().for_each(|(name, it, answer)| println!("{}", describe(name, it, answer)));
        match rows.filter(|(.., answer)| answer.is_none()).count() {
            0 => println!("No file waits for your answer."),
            count => println!(
                "Files that wait for your answer: {count}. Add their names or --all to this command to approve them, and --decline to refuse them."
            ),
        }
    }
    Ok(ExitCode::SUCCESS)
}

/// Only one that `lab watch` has used, so that a wrong path cannot pass for an empty list.
fn state_of(folder: &Path, given: Option<PathBuf>) -> anyhow::Result<PathBuf> {
    if let Some(state) = given {
        ensure!(state.is_file(), "`lab watch` has kept no state in {}", state.display());
        return Ok(state);
    }
    let entries = folder.read_dir().with_context(|| format!("cannot read {}", folder.display()))?;
    let names = entries.filter_map(|entry| entry.ok()?.file_name().into_string().ok());
    let states = names
        .filter(|name| name.starts_with(FILE_PREFIX))
        .filter_map(|name| Some(folder.join(name.strip_suffix(HELD)?)));
    match Vec::from_iter(states).as_slice() {
        [state] => Ok(state.clone()),
        [] => bail!(
            "`lab watch` has not run in {}; if it has a --state, give that here too",
            folder.display()
        ),
        [state, ..] => {
            bail!("it is watched for several labs; choose one, as in --state {}", state.display())
        }
    }
}

fn find<'a>(questions: &'a Questions, file: &Path) -> anyhow::Result<(&'a String, &'a Question)> {
    let given = name_of(file);
    let by_digest =
        |(_, it): &(_, &Question)| given.len() >= 12 && it.doubt.digest.starts_with(&given);
    let found =
        questions.held.get_key_value(&given).or_else(|| questions.held.iter().find(by_digest));
    found.with_context(|| {
        format!(
            "{} is not held, so nothing was changed; leave the names out to see the list",
            printable(&given)
        )
    })
}

fn describe(name: &str, question: &Question, answer: Option<Answer>) -> String {
    let status = match answer {
        None => "held",
        Some(Answer::Approved | Answer::Waived) => "approved",
        Some(Answer::Declined) => "declined",
    };
    let table = question.table.as_ref().map_or(String::new(), |table| format!(" with {table}"));
    let Question { doubt, reason, .. } = question;
    printable(&format!("{status:8}  {:.12}  {name}{table}: {reason}", doubt.digest)).into_owned()
}
