//! For a terminal: a table of labs for each protein, with a small map of what each holds.

use std::io::{self, Write};

use super::{ProteinReport, Share};
use crate::{describe_shares, list_shares, printable};

const MAP_WIDTH: usize = 40;

impl ProteinReport {
    pub fn write_text(&self, out: &mut dyn Write) -> io::Result<()> {
        let mut peptides = self.digest.proteins.iter().flat_map(|protein| &protein.peptides);
        let has_background = peptides.any(|peptide| peptide.background.is_some());
        for protein in &self.digest.proteins {
            let title = format!("{} {}", protein.accession, protein.description);
            write!(out, "{}, {} residues: ", printable(title.trim_end()), protein.length)?;
            let shares = self.shares_of(protein);
            let Some(width) = shares.iter().map(|share| share.lab.len()).max() else {
                match protein.peptides.len() {
                    0 => writeln!(out, "it has no peptide to look up.\n")?,
                    count => writeln!(out, "no covered lab holds any of its {count} peptides.\n")?,
                }
                continue;
            };
            let labs = shares.iter().filter(|share| share.sequences > 0).count();
            let covered = self.run.summary.coverage.covered.len();
            writeln!(
                out,
                "it has peptides at {labs} of the {} labs that answered.",
                covered.max(shares.len())
            )?;
            let in_background = |cell: &str| match has_background {
                true => format!("  {cell:>10}"),
                false => String::new(),
            };
            let (background, axis) = (in_background("background"), MAP_WIDTH - 1);
            writeln!(
                out,
                "{:width$}  peptides{background}   spectra  residues  1{:>axis$}  contact",
                "lab", protein.length
            )?;
            for share in &shares {
                let Share { lab, sequences, spectra, .. } = share;
                writeln!(
                    out,
                    "{lab:width$}  {sequences:>8}{}  {spectra:>8}  {:>7.1}%  {}  {}",
                    in_background(&share.background_sequences.to_string()),
                    100.0 * share.residues as f64 / protein.length as f64,
                    map_of(share, protein.length),
                    printable(self.contact_of(lab)),
                )?;
                let by_context =
                    share.by_context.iter().map(|(deposit, spectra)| (*deposit, spectra));
                write!(
                    out,
                    "{}",
                    list_shares(&describe_shares(lab, by_context, &self.run.deposits))
                )?;
            }
            writeln!(out)?;
        }
        if has_background {
            writeln!(
                out,
                "The background has the peptides marked o too. They are no evidence of these \
                 proteins, and count only in the column `background`."
            )?;
        }
        Ok(())
    }
}

fn map_of(share: &Share, length: usize) -> String {
    let mut map = ['.'; MAP_WIDTH];
    for peptide in &share.peptides {
        let cells =
            (peptide.start - 1) * MAP_WIDTH / length..(peptide.end * MAP_WIDTH).div_ceil(length);
        for cell in map[cells].iter_mut().filter(|cell| **cell != '#') {
            *cell = if peptide.background.is_some() { 'o' } else { '#' };
        }
    }
    map.iter().collect()
}
