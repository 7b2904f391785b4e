//! Spectra, their preparation, the score and the order of hits. No I/O.
//!
//! Every machine must rank alike, so all of this is defined to the last digit:
//! `docs/reference/api.md` is the specification, and [`round`] its one rounding rule.

pub mod bins;
pub mod bits;
mod deposit_entry;
mod history;
mod hit;
mod month;
mod options;
mod outline;
mod packed;
mod peaks;
mod provenance;
pub mod score;
mod sequence;
mod spectrum;
mod usi;

pub use bins::Bins;
pub use deposit_entry::{DepositEntry, Trace, TracedEntry};
pub use history::{History, HistoryHash};
pub use hit::{Hit, HitRef, LabId, TopK};
pub use month::Month;
pub use options::{Distinct, FragmentTolerance, PrecursorTolerance, SearchOptions};
pub use outline::{Outline, Summary};
pub use packed::{MalformedQuery, PackedQuery};
pub use peaks::{MAX_PEAKS, MAX_POSITION, Peaks, Query};
pub use provenance::{Provenance, Revision, ShortDigest, shorten};
pub use sequence::{SequenceKey, residues};
pub use spectrum::{Entry, InvalidSpectrum, Spectrum, precursor_key};
pub use usi::is_public_usi;

/// Rounds halves up, also below zero, where `f64::round` would round them down.
#[inline]
pub fn round(x: f64) -> f64 {
    // On x86-64, `floor` is a call into the C library. From 2^52 on, every double is whole.
    let x = x + 0.5;
    let whole = if x.abs() < (1u64 << 52) as f64 { x as i64 as f64 } else { x };
    if whole > x { whole - 1.0 } else { whole }
}
