//! The flags that say how a table of identifications is read.

use formats::{ColumnChoice, PeptideRules, TableRules};

#[derive(clap::Args)]
pub struct TableFlags {
    /// Which column of the table has what, as in scan="MS2 Index" or peptide=Best. The name none
    /// leaves a column unread. The roles are scan, title, peptide, modifications, charge,
    /// precursor_mz, calculated_mass, q_value, rank, decoy, label, proteins, run,
    /// observed_modifications and row_names. Repeat the flag for several.
    #[arg(long, value_name = "ROLE=NAME")]
    column: Vec<ColumnChoice>,
    /// The sign between two proteins in the table, if their descriptions leave that in doubt.
    #[arg(long, value_name = "SIGN")]
    protein_separator: Option<char>,
    /// Do not hold the matches against their spectra's b and y ions. It is for ETD, glycopeptides
    /// and other spectra that have few of them.
    // It keeps the true matches that the check would leave out, which are under 1% of those of CID
    // and HCD. It is off because it also keeps the matches of other runs that fit by chance. See
    // journal/dialects.md.
    #[arg(long)]
    skip_ion_check: bool,
    /// Only `deposit` has this flag, since it is for one run.
    #[arg(skip)]
    pub run: Option<String>,
}

impl TableFlags {
    pub fn flags_for_runs(&self) -> impl Iterator<Item = &'static str> {
        let column = self.column.first().map(|_| "--column");
        column.into_iter().chain(self.protein_separator.map(|_| "--protein-separator"))
    }

    pub fn rules(&self, max_q: Option<f64>, peptides: PeptideRules) -> TableRules {
        TableRules {
            max_q,
            columns: self.column.clone(),
            protein_separator: self.protein_separator,
            run: self.run.clone(),
            skips_ions: self.skip_ion_check,
            keeps_precursors: false,
            peptides,
        }
    }
}
