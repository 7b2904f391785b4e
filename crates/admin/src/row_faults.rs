//! The faults of a sheet's rows, which are all named at once.

use std::fmt::Display;

use anyhow::bail;

const MOST_FAULTS_SHOWN: usize = 20;

#[derive(Default)]
pub(crate) struct Faults {
    lines: Vec<String>,
    /// It follows the list.
    pub advice: Option<&'static str>,
}

impl Faults {
    pub fn note(&mut self, line: u64, fault: impl Display) {
        self.lines.push(format!("  line {line}: {}", client::printable(&fault.to_string())));
    }

    /// `consequence` begins the error, as in "nobody was added".
    pub fn into_result(mut self, consequence: &str) -> anyhow::Result<()> {
        if self.lines.is_empty() {
            return Ok(());
        }
        if self.lines.len() > MOST_FAULTS_SHOWN {
            let more = self.lines.split_off(MOST_FAULTS_SHOWN).len();
            self.lines.push(format!("  and {more} more"));
        }
        self.lines.extend(self.advice.map(str::to_owned));
        bail!("{consequence}, because of these rows:\n{}", self.lines.join("\n"))
    }
}

pub(crate) fn quoted(cell: &str) -> String {
    format!("{:?}", String::from_iter(cell.chars().take(80)))
}
