//! What stands above the header of a table of matches.

use std::collections::HashMap;

use super::Stop;
use super::columns::Declared;
use super::runs::run_at_uri;
use super::scores::{ScoreKind, is_match_q_value};
use super::table::Table;
use crate::lines::Lines;
use crate::sheet::fold;
use crate::transcoding::decode;

#[derive(Default)]
pub(super) struct Metadata {
    /// Comet names it there.
    pub only_run: String,
    /// mzTab's `ms_run[1]`, and the file that it stands for.
    pub runs: HashMap<String, String>,
    pub declared: Declared,
}

impl Metadata {
    /// Reads all of an mzTab before its matches, and nothing of any other table.
    pub fn read(lines: &mut Lines<'_>, table: &mut Table) -> Result<Self, Stop> {
        let mut metadata = Self::default();
        while let Some(line) = lines.next()? {
            let text = decode(line.text);
            match Vec::from_iter(text.split('\t').map(|it| it.trim().trim_matches('"')))[..] {
                ["MTD", key, value, ..] if let Some(run) = key.strip_suffix("-location") => {
                    table.reserve(size_of::<(String, String)>() + key.len() + value.len())?;
                    let path = run_at_uri(value);
                    table.declare_run(&path)?;
                    metadata.runs.insert(run.to_owned(), path);
                }
                ["MTD", key, value, ..] if key.starts_with("psm_search_engine_score") => {
                    let column = fold(&key["psm_".len()..]);
                    // `[MS, MS:1001331, X!Tandem:hyperscore, ]`
                    let name = fold(value.split(',').nth(2).unwrap_or(value));
                    if is_match_q_value(&fold(value)) {
                        metadata.declared.q_value.get_or_insert(column);
                    } else if let Some(kind) = ScoreKind::named(&name) {
                        table.reserve(size_of::<(String, ScoreKind)>() + column.len())?;
                        metadata.declared.scores.insert(column, kind);
                    }
                }
                ["MTD" | "COM", ..] => {}
                [first, ..] if first != "PSH" && table.summary.format == "mztab" => {}
                _ => {
                    lines.put_back();
                    break;
                }
            }
            table.summary.format = "mztab";
        }
        Ok(metadata)
    }
}
