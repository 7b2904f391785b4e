//! What a deposit holds: identified and unidentified spectra, each with the scan that it came from.

use crate::{Entry, Spectrum};

#[derive(Clone, Debug, PartialEq)]
pub enum DepositEntry {
    Identified(Entry),
    /// Only sightings count it. It has its measured precursor, and its charge may be unknown.
    Unidentified {
        index: u32,
        spectrum: Spectrum,
    },
}

impl DepositEntry {
    /// Its place in the deposited file, from 0.
    pub fn index(&self) -> u32 {
        let (Self::Identified(Entry { index, .. }) | Self::Unidentified { index, .. }) = self;
        *index
    }

    pub fn spectrum(&self) -> &Spectrum {
        let (Self::Identified(Entry { spectrum, .. }) | Self::Unidentified { spectrum, .. }) = self;
        spectrum
    }

    pub fn identified(&self) -> Option<&Entry> {
        match self {
            Self::Identified(entry) => Some(entry),
            Self::Unidentified { .. } => None,
        }
    }
}

/// What leads a curator from an entry back to its scan, as far as its file told. It never leaves the
/// lab, and is no part of the digest of a deposit's entries.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Trace {
    /// The MGF title or the mzML id.
    pub id: Option<String>,
    pub scan: Option<u64>,
    pub retention_time_s: Option<f64>,
}

impl Trace {
    /// A longer id is cut short.
    pub const MAX_ID_BYTES: usize = 1024;
}

#[derive(Clone, Debug, PartialEq)]
pub struct TracedEntry {
    pub entry: DepositEntry,
    pub trace: Trace,
}

impl From<Entry> for TracedEntry {
    fn from(entry: Entry) -> TracedEntry {
        TracedEntry { entry: DepositEntry::Identified(entry), trace: Trace::default() }
    }
}
