//! Writing a run's folder.

use std::io::{self, BufWriter, Write};
use std::path::Path;

use ::files::{Access, Draft};
use serde_json::json;

use super::outputs::{self, Output};
use super::{Identification, html, mzidentml, mztab, pin, psm_utils, samples, saved, ssl, tables};
use crate::RunSummary;
use crate::report::parquet_file::Parquet;
use crate::tables::{Sheet, TsvSheet};

/// The tables whose columns have types.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Table {
    Psms,
    Peptides,
    Proteins,
    Samples,
    Variants,
}

/// Which of the optional files a folder gets.
#[derive(Clone, Copy, Debug)]
pub struct Contents {
    pub has_proteins: bool,
    pub has_variants: bool,
    pub has_parquet: bool,
}

#[derive(Clone, Copy)]
enum Writer {
    Tsv(Table),
    Parquet(Table),
    Other(fn(&Identification, &mut dyn Write) -> io::Result<()>),
}

impl Contents {
    /// Fails if a run is sure to need the name of another tool's file.
    pub fn check_folder(self, folder: &Path) -> io::Result<()> {
        outputs::refuse_strangers(
            folder,
            self.files(false).into_iter().filter(|it| it.0).map(|it| it.1),
        )
    }

    /// Every file that any run writes, and whether this one does.
    fn files(self, has_identified: bool) -> Vec<(bool, Output, Writer)> {
        let mut all = vec![
            (true, outputs::MZTAB, Writer::Other(mztab::write)),
            (true, outputs::SSL, Writer::Other(ssl::write)),
            (true, outputs::PIN, Writer::Other(pin::write)),
            (true, outputs::PSM_UTILS, Writer::Other(psm_utils::write)),
            (true, outputs::REPORT, Writer::Other(html::write)),
            (true, outputs::SUMMARY, Writer::Other(|run, out| writeln!(out, "{}", run.to_json()))),
            (true, outputs::SAVED, Writer::Other(saved::write)),
            // The format has no way to say that nothing was found.
            (has_identified, outputs::MZID, Writer::Other(mzidentml::write)),
        ];
        let tables = [
            (true, Table::Psms, outputs::PSMS, "psms.parquet"),
            (true, Table::Peptides, outputs::PEPTIDES, "peptides.parquet"),
            (self.has_proteins, Table::Proteins, outputs::PROTEINS, "proteins.parquet"),
            (self.has_proteins, Table::Samples, outputs::SAMPLES, "samples.parquet"),
            (self.has_variants, Table::Variants, outputs::VARIANTS, "variants.parquet"),
        ];
        let both = tables.into_iter().flat_map(|(is_wanted, table, tsv, parquet)| {
            let parquet =
                (is_wanted && self.has_parquet, Output::parquet(parquet), Writer::Parquet(table));
            [(is_wanted, tsv, Writer::Tsv(table)), parquet]
        });
        all.splice(..0, both);
        all
    }
}

impl Identification {
    /// No file takes its name before all are whole, and none replaces another tool's.
    pub fn write(&self, folder: &Path, has_parquet: bool) -> io::Result<()> {
        let (has_proteins, has_variants) = (self.reference.is_some(), self.variants.is_some());
        let files = Contents { has_proteins, has_variants, has_parquet }
            .files(self.identified().next().is_some());
        let (wanted, unwanted): (Vec<_>, Vec<_>) = files.into_iter().partition(|it| it.0);
        outputs::refuse_strangers(folder, wanted.iter().map(|it| it.1))?;
        let draft = |(_, file, writer): (bool, Output, Writer)| {
            let mut out = BufWriter::new(Draft::open(&folder.join(file.name), Access::AsBefore)?);
            self.write_file(writer, &mut out)?;
            let draft = out.into_inner()?;
            draft.sync().map(|()| draft)
        };
        let drafts: Vec<_> = std::thread::scope(|threads| {
            let writing = Vec::from_iter(wanted.iter().map(|&it| threads.spawn(move || draft(it))));
            let written = writing.into_iter().map(|it| it.join().expect("writing does not panic"));
            written.collect::<io::Result<_>>()
        })?;
        unwanted.iter().try_for_each(|(_, file, _)| file.remove_if_ours(folder))?;
        drafts.into_iter().try_for_each(Draft::commit)
    }

    fn write_file(&self, writer: Writer, out: &mut dyn Write) -> io::Result<()> {
        match writer {
            Writer::Tsv(table) => self.fill(table, &mut TsvSheet::new(out)),
            Writer::Parquet(table) => {
                let mut sheet = Parquet::new()?;
                self.fill(table, &mut sheet)?;
                let mut described = self.to_json();
                if table == Table::Variants {
                    let RunSummary { status, coverage, .. } = self.summary_of_variants();
                    (described["status"], described["coverage"]) = (json!(status), json!(coverage));
                }
                sheet.finish(&described, out)
            }
            Writer::Other(write) => write(self, out),
        }
    }

    /// A variant rests on both searches, so it lacks what either lacked.
    fn summary_of_variants(&self) -> RunSummary {
        let mut both = self.summary.clone();
        let second = self.variants.iter().map(|it| &it.summary).filter(|it| it.spectra > 0);
        second.for_each(|it| both.append(it.clone()));
        both
    }

    /// A table for which the run had no input has its columns, and no rows.
    pub fn fill(&self, table: Table, sheet: &mut dyn Sheet) -> io::Result<()> {
        match table {
            Table::Psms => tables::psms(self, sheet),
            Table::Peptides => tables::peptides(self, sheet),
            Table::Proteins => tables::proteins(self, sheet),
            Table::Samples => samples::table(self, sheet),
            Table::Variants => {
                let (files, none) = (&self.settings.files, Default::default());
                self.variants.as_ref().unwrap_or(&none).write(
                    files,
                    self.summary_of_variants().status,
                    &self.proteins,
                    sheet,
                )
            }
        }
    }
}
