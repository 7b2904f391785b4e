//! The log of what was done with the administrator's folder: one JSON object on each line.
//!
//! An act is written before it begins, and again with its outcome. So one that was killed half way
//! is in the log too.

use std::collections::HashMap;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, OpenOptionsExt, fchown};
use std::path::{Path, PathBuf};

use anyhow::Context;
use serde::{Deserialize, Serialize};
use time::UtcDateTime;

use crate::files::other_owner_of;

const FILE: &str = "acts.jsonl";
/// A token has 64 hexadecimal digits. One that lost a few when it was copied is still easy to guess.
const FEWEST_SECRET_DIGITS: usize = 33;
const DIGEST_DIGITS: usize = 24;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Act {
    id: String,
    /// In seconds since 1970.
    pub time: i64,
    pub by: String,
    pub command: Vec<String>,
    /// Nothing while it runs, or if it was killed.
    pub outcome: Option<String>,
    /// Whom or what it changed, where the command does not say.
    pub subjects: Vec<String>,
}

impl Act {
    pub fn new(by: String, command: Vec<String>) -> Act {
        let (id, time) =
            (format!("{:x}", rand::random::<u64>()), UtcDateTime::now().unix_timestamp());
        Act { id, time, by, command, outcome: None, subjects: Vec::new() }
    }

    /// Takes out all that may be a token, and returns that. No command asks for a token, but one
    /// can be typed in place of any argument, and an error then repeats it.
    pub fn hide_tokens(&mut self) -> Vec<String> {
        self.shorten_digests();
        let mut hidden = Vec::new();
        for text in self.command.iter_mut().chain(&mut self.outcome).chain(&mut self.subjects) {
            let may_be_secret = |digits: &&str| digits.len() >= FEWEST_SECRET_DIGITS;
            while let Some(digits) =
                text.split(|it: char| !it.is_ascii_hexdigit()).find(may_be_secret)
            {
                hidden.push(digits.to_owned());
                *text = text.replacen(digits, "[hidden]", 1);
            }
        }
        hidden
    }

    /// A digest looks like a token. Its start is enough to repeat the command, and opens nothing.
    fn shorten_digests(&mut self) {
        let mut follows_flag = false;
        for word in &mut self.command {
            let digits = word.strip_prefix("--digest=").or(follows_flag.then_some(word));
            if let Some(digits) = digits.filter(|it| it.bytes().all(|b| b.is_ascii_hexdigit())) {
                word.truncate(word.len() - digits.len() + DIGEST_DIGITS);
            }
            follows_flag = word == "--digest";
        }
    }
}

pub struct ActLog {
    folder: PathBuf,
}

impl ActLog {
    pub fn in_folder(folder: &Path) -> ActLog {
        ActLog { folder: folder.to_owned() }
    }

    pub fn note(&self, act: &Act) -> anyhow::Result<()> {
        let path = self.folder.join(FILE);
        let mut act = act.clone();
        act.hide_tokens();
        let append = || {
            let mut options = File::options();
            options.read(true).append(true).mode(0o600);
            let mut file = match options.clone().create_new(true).open(&path) {
                Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
                    options.open(&path)?
                }
                made => {
                    let (file, (user, group)) = (made?, other_owner_of(&self.folder)?.unzip());
                    fchown(&file, user, group).map(|()| file)?
                }
            };
            file.lock()?;
            // A line that a crash has cut must not take the next one with it.
            let mut last = [b'\n'];
            file.read_at(&mut last, file.metadata()?.len().saturating_sub(1))?;
            let start = if last == [b'\n'] { "" } else { "\n" };
            file.write_all(format!("{start}{}\n", serde_json::to_string(&act)?).as_bytes())?;
            file.sync_data()
        };
        append().with_context(|| format!("cannot log this act in {}", path.display()))
    }

    /// For what is done already, so a failure only warns.
    pub(crate) fn note_by_registrar(&self, command: [&str; 2], subjects: Vec<String>) {
        let mut act = Act::new("registrar".to_owned(), command.map(str::to_owned).to_vec());
        (act.outcome, act.subjects) = (Some("done".into()), subjects);
        if let Err(error) = self.note(&act) {
            tracing::warn!("{error:#}");
        }
    }

    /// The acts in the order in which they began, and the number of lines that are damaged. Those
    /// that 0.3.0 logged may hold tokens.
    pub fn read(&self) -> anyhow::Result<(Vec<Act>, usize)> {
        let path = self.folder.join(FILE);
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            read => read.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let (mut acts, mut places, mut damaged) = (Vec::new(), HashMap::new(), 0);
        for line in bytes.split(|&byte| byte == b'\n').filter(|line| !line.is_empty()) {
            let Ok(act) = serde_json::from_slice::<Act>(line) else {
                damaged += 1;
                continue;
            };
            let place = *places.entry(act.id.clone()).or_insert(acts.len());
            match acts.get_mut(place) {
                Some(begun) => *begun = act,
                None => acts.push(act),
            }
        }
        Ok((acts, damaged))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_killed_act_stays_and_a_cut_line_costs_no_other() {
        let folder = tempfile::tempdir().unwrap();
        let log = ActLog::in_folder(folder.path());
        let [killed, mut done] =
            ["a\nb", "c"].map(|word| Act::new("ada".into(), vec![word.into()]));
        log.note(&done).unwrap();
        log.note(&killed).unwrap();
        let mut file = File::options().append(true).open(folder.path().join(FILE)).unwrap();
        file.write_all(b"{\"id\":\"\xc3").unwrap();
        done.outcome = Some("done".into());
        log.note(&done).unwrap();
        assert_eq!(log.read().unwrap(), (vec![done, killed], 1));
    }

    #[test]
    fn no_token_reaches_the_file() {
        let (folder, token) = (tempfile::tempdir().unwrap(), crate::Token::generate().secret);
        let log = ActLog::in_folder(folder.path());
        let words = ["18446744073709551615", &token, &format!("--contact=Bearer {}", &token[1..])];
        let mut act = Act::new("ada".into(), words.map(str::to_owned).into());
        (act.outcome, act.subjects) = (Some(format!("no {token}, {token}")), vec![token.clone()]);
        log.note(&act).unwrap();
        assert!(!fs::read_to_string(folder.path().join(FILE)).unwrap().contains(&token[1..20]));
        let logged = log.read().unwrap().0.remove(0);
        assert_eq!(logged.command, [words[0], "[hidden]", "--contact=Bearer [hidden]"]);
    }
}
