//! Labs of release 0.1 logged file names, and with a refusal also peptides. A node cannot change
//! what it once wrote to its standard error, so the launcher, which keeps those logs, does it.

use std::fs;
use std::io;
use std::path::Path;

use serde_json::{Map, Value};

/// The start of each such message, and its field that must go.
const TELLING: [(&str, &str); 4] = [
    ("saved a deposit", "name"),
    ("settled a deposit", "name"),
    ("a deposit must be restored", "name"),
    ("refused a deposit", "refusal"),
];

/// For the log of a node that is not running.
pub(super) fn remove_file_names(log: &Path) -> io::Result<()> {
    let Ok(bytes) = fs::read(log) else { return Ok(()) };
    let text = String::from_utf8_lossy(&bytes);
    if text.lines().all(|line| without_names(line).is_none()) {
        return Ok(());
    }
    let clean = |line: &str| without_names(line).unwrap_or_else(|| line.to_owned()) + "\n";
    fs::write(log, text.lines().map(clean).collect::<String>())
}

fn without_names(line: &str) -> Option<String> {
    let (_, field) = TELLING.iter().find(|(start, _)| line.contains(&format!(":\"{start}")))?;
    let mut fields: Map<String, Value> = serde_json::from_str(line).ok()?;
    fields.remove(*field)?;
    Some(Value::from(fields).to_string())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_go_and_all_else_stays() {
        let log = tempfile::NamedTempFile::new().unwrap();
        let lines = [
            r#"{"message":"starting","name":"lab-0000"}"#,
            r#"{"deposit":2,"message":"saved a deposit","name":"jane \"doe\".mgf"}"#,
            r#"{"message":"refused a deposit","refusal":"jane.mgf, entry 3"}"#,
        ];
        fs::write(&log, lines.join("\n")).unwrap();
        remove_file_names(log.path()).unwrap();
        let expected = [
            lines[0],
            r#"{"deposit":2,"message":"saved a deposit"}"#,
            r#"{"message":"refused a deposit"}"#,
        ];
        assert_eq!(fs::read_to_string(&log).unwrap().lines().collect::<Vec<_>>(), expected);
    }
}
