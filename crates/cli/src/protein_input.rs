//! The flags that name the proteins to look for.

use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use api::Digest;
use client::identification::open_fasta;

#[derive(clap::Args)]
#[command(next_help_heading = "Proteins")]
pub struct ProteinInput {
    /// Look for the tryptic peptides of these proteins, in any modified form. It may be gzipped.
    #[arg(long, value_name = "FILE")]
    pub fasta: Option<PathBuf>,
    /// Mark the peptides that this FASTA file has too, such as the host's proteins.
    #[arg(long, value_name = "FILE", requires = "fasta")]
    pub background: Option<PathBuf>,
    /// Also look for the peptides of which trypsin made only one end.
    // Of 16 peptides of albumin in real libraries it found all, against 13. It is off because it takes
    // about 12 times the budget. Turn it on for a few proteins. See journal/lookups.md.
    #[arg(long, requires = "fasta")]
    pub semi_tryptic: bool,
}

impl ProteinInput {
    /// None without `--fasta`.
    pub fn digest(&self) -> anyhow::Result<Option<Digest>> {
        let Some(fasta) = &self.fasta else {
            // The parser waives `requires` if an argument is given that conflicts with `--fasta`.
            ensure!(self.background.is_none(), "--background works only with --fasta");
            ensure!(!self.semi_tryptic, "--semi-tryptic works only with --fasta");
            return Ok(None);
        };
        let cannot_use = |path: &Path| format!("cannot use {}", path.display());
        let mut digest = identify::digest(open_fasta(fasta, "--fasta")?, self.semi_tryptic)
            .with_context(|| cannot_use(fasta))?;
        if let Some(background) = &self.background {
            identify::mark_background(&mut digest, open_fasta(background, "--background")?)
                .with_context(|| cannot_use(background))?;
        }
        Ok(Some(digest))
    }
}
