//! The files that the command converts: a run with its table, and a library that is Parquet or whose
//! entries a flag changes.

use std::collections::HashSet;
use std::fs::File;
use std::io::{self, Seek};
use std::path::{Path, PathBuf};

use anyhow::{Context, bail, ensure};
use formats::{DEFAULT_MAX_Q, Identifications, LibraryItem, Summary, TableRules, open};
use spectra::Entry;

use super::rewritten::Rewritten;
use super::usis::Usis;

pub struct Conversion {
    pub spectra: Input,
    pub table: Option<Input>,
    /// A library goes only by their cut and their rules for peptides.
    pub rules: TableRules,
    pub usis: Usis,
    /// The digest of the files and choices, as 0.4.0 and 0.3.0 made it. They cut no library.
    pub earlier_sources: blake3::Hash,
}

impl Conversion {
    /// Returns the places in its file of a run's spectra that are written.
    pub(super) fn write(
        &self,
        rules: TableRules,
        name: &str,
        out: &mut Rewritten<'_>,
    ) -> anyhow::Result<HashSet<u32>> {
        match &self.table {
            Some(table) => self.write_run(rules, name, table, out),
            None => self.write_library(rules, name, out).map(|()| HashSet::new()),
        }
    }

    /// Each entry stays in its old place.
    fn write_library(
        &self,
        rules: TableRules,
        name: &str,
        out: &mut Rewritten<'_>,
    ) -> anyhow::Result<()> {
        let items =
            formats::read_library_as(rules.peptides.readers, None, self.spectra.rewound()?, name)?;
        let mut items = items.with_rules(rules.peptides).with_max_q(rules.max_q);
        while let Some(item) = items.next() {
            out.keep_place_of(&item)?;
            out.add(item, &items.take_trace(), None)?;
        }
        out.warn_of(&items.warnings());
        out.receipt.left_out = items.remarks().left_out();
        out.receipt.corrected_precursors = items.remarks().corrected_precursors;
        let why = out.receipt.warnings.last().filter(|_| out.receipt.left_out > 0);
        let why = why.map(|why| format!(": {why}")).unwrap_or_default();
        ensure!(out.receipt.spectra > 0, "{name} has no entry that can be deposited{why}");
        Ok(())
    }

    fn write_run(
        &self,
        rules: TableRules,
        name: &str,
        table: &Input,
        out: &mut Rewritten<'_>,
    ) -> anyhow::Result<HashSet<u32>> {
        let (max_q, table_name) = (rules.max_q, table.path.to_string_lossy());
        let keeps_unidentified = rules.peptides.keeps_unidentified;
        let passing = Identifications::read_with(table.rewound()?, &table_name, rules)?;
        let summary = passing.summary().clone();
        let path = std::path::absolute(&self.spectra.path)?;
        let mut items = passing.annotate(self.spectra.rewound()?, path)?;
        let mut written = HashSet::new();
        while let Some(item) = items.next() {
            if let Ok(
                LibraryItem::Entry(Entry { index, .. }) | LibraryItem::Unidentified { index, .. },
            ) = &item
            {
                written.insert(*index);
            }
            // Otherwise the entries are numbered among themselves.
            if keeps_unidentified {
                out.keep_place_of(&item)?;
            }
            let (trace, position) = items.take_trace();
            out.add(item, &trace, Some(position))?;
        }
        out.warn_of(&items.warnings());
        out.warn_of(&items.left_out.listed);
        items.check_table_is_of_run()?;
        let (identified, others) =
            (out.receipt.spectra - out.receipt.unidentified, items.left_out.spectra);
        let unsupported = (items.left_out.unsupported > 0).then(|| {
            format!(
                "{} matches are left out because their spectra lack their b and y ions, or have \
                 an unexplained shift; --skip-ion-check keeps the former",
                items.left_out.unsupported
            )
        });
        if out.receipt.spectra == 0 {
            bail!(unsupported.unwrap_or_else(|| nothing_passes(name, &summary, max_q)));
        } else if identified == 0 && unsupported.is_none() {
            out.receipt.warnings.push(nothing_passes(name, &summary, max_q));
        }
        out.receipt.left_out = items.left_out.unsupported;
        out.receipt.warnings.extend(unsupported);
        out.receipt.warnings.extend(seems_unfiltered(&summary).filter(|_| max_q.is_none()));
        out.receipt.warnings.extend((items.left_out.further > 0).then(|| {
            format!(
                "{} matches are left out because their spectra have better ones",
                items.left_out.further
            )
        }));
        out.account
            .push(format!("{name}: {identified} spectra are identified and {others} are not"));
        out.account.extend(max_q.map(|max_q| {
            format!(
                "  by {table_name} at a q-value of {max_q}; q-values are {}",
                summary.confidence
            )
        }));
        Ok(written)
    }
}

/// Whether this cut keeps other entries of a library than a lab's own does.
pub fn cuts_otherwise(library: &Input, name: &str, max_q: Option<f64>) -> anyhow::Result<bool> {
    let count_above = |max_q| {
        let mut items = formats::read_library(library.rewound()?, name)?.with_max_q(max_q);
        items.by_ref().for_each(drop);
        anyhow::Ok(items.remarks().above_max_q + items.remarks().unreadable_q_values)
    };
    let usual = count_above(Some(DEFAULT_MAX_Q))?;
    let is_laxer = max_q.is_none_or(|max_q| max_q > DEFAULT_MAX_Q);
    Ok(if is_laxer && usual == 0 { false } else { count_above(max_q)? != usual })
}

/// Each decoy that a search accepts stands for about one wrong target.
fn seems_unfiltered(table: &Summary) -> Option<String> {
    let Summary { passing, passing_decoys, .. } = table;
    (*passing_decoys >= 5 && 20 * passing_decoys > *passing).then(|| {
        format!(
            "the table has {passing_decoys} decoys beside its {passing} targets, so about as many of \
             those are wrong. If it was not filtered, filter it, and deposit it again with --replace"
        )
    })
}

fn nothing_passes(run: &str, table: &Summary, max_q: Option<f64>) -> String {
    let refusal = format!("no spectrum of {run} has an identification that passes");
    match table.lowest_q.zip(max_q).filter(|(lowest, max_q)| lowest > max_q) {
        None if table.rejected > 0 => format!(
            "{refusal}; the file itself rejects {} matches, by passThreshold, is_rejected or a low margin",
            table.rejected
        ),
        None => refusal,
        Some((lowest, max_q)) => format!(
            "{refusal} the q-value cut of {max_q}. The q-values are {}, and the lowest is \
             {lowest:.4}. Raise --max-q, or pass --prefiltered if the file holds only accepted matches",
            table.confidence
        ),
    }
}

/// A curator's file, which can be read several times.
pub struct Input {
    path: PathBuf,
    pub file: File,
}

impl Input {
    /// A pipe is copied to a file without a name.
    pub fn open(path: &Path) -> anyhow::Result<Self> {
        let mut source = open(path)?;
        if path.is_file() {
            return Ok(Self { path: path.to_owned(), file: source });
        }
        let mut file = tempfile::tempfile().context("cannot make a temporary file")?;
        io::copy(&mut source, &mut file)
            .with_context(|| format!("cannot copy {} to a temporary file", path.display()))?;
        Ok(Self { path: path.to_owned(), file })
    }

    pub fn rewound(&self) -> io::Result<&File> {
        (&self.file).rewind().map(|()| &self.file)
    }
}
