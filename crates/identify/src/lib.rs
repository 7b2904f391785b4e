//! From ranked similarities to identified peptides. No sockets, no files and no clock.
//!
//! The command line calls this crate directly, and the Python package and the web page reach it
//! through a gateway, so all three give the same verdicts and q-values.
//!
//! 1. [`with_decoys`] adds a decoy for each spectrum of a batch, so both have the same coverage.
//! 2. [`assess_batch`] weighs the hits by their b and y ions, lets target and decoy compete, and
//!    holds a winning target against its close variants.
//! 3. [`q_values`] counts the decoys that won over a whole run, and judges each file by its own.
//! 4. [`Proteins`] finds the peptides in a FASTA file, and groups the proteins.
//! 5. [`Presence`] says which samples have each group, with q-values of its own.
//! 6. A [`ShiftTrial`] finds the peptide from which an unidentified spectrum differs at one residue.

mod chemistry;
mod competition;
mod copies;
mod decoy;
mod digest;
mod enzyme;
mod evidence;
mod excerpt;
mod fasta;
mod ions;
mod precursor;
mod prepared;
mod presence;
mod proteins;
mod q_value;
mod residue_order;
mod sample;
mod shifted;
mod trusted_peaks;
mod trypsin;
mod variant;
mod warnings;

pub use chemistry::{Chemistry, has_reporter_ions};
pub use competition::{assess, assess_batch, assess_one_by_one, assess_prepared, search_options};
pub use copies::Copies;
pub use decoy::{DECOY_SHIFT, decoy_of, with_decoys};
pub use digest::{background_holders, digest, digest_for, mark_background};
pub use enzyme::Cleavage;
pub use excerpt::{Excerpt, FastaEntry};
pub use formats::CONFIDENT_MARGIN;
pub use ions::{names_no_peptide, neutral_mass};
pub use precursor::is_coarse;
pub use prepared::PreparedBatch;
pub use presence::{Claim, Finding, Presence};
pub use proteins::{Occurrence, Protein, ProteinGroup, Proteins, sequence_of};
pub use q_value::{error_of_confident, least_margin, pooled_q_values, q_values};
pub use sample::Sample;
pub use shifted::{Candidate, Parents, ShiftTrial, shift_request};
pub use warnings::{
    ION_TRAP_ADVICE, PERHAPS_AN_ION_TRAP, file_warnings, is_unfit, nameless_warning, rate_warnings,
};

/// One spelling for peptides that differ only in I and L, which have the same mass.
pub fn peptide_key(peptide: &str) -> String {
    let mut depth = 0;
    let spell = |letter| {
        depth += i32::from(letter == '[') - i32::from(letter == ']');
        if letter == 'I' && depth == 0 { 'L' } else { letter }
    };
    peptide.chars().map(spell).collect()
}
