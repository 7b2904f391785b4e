//! One library spectrum: all that scoring it and reporting it takes, in about three cache lines.
//!
//! ```text
//! header | key, charge and peaks, packed as a query is | peptide | USI
//! ```

use bytemuck::{Pod, Zeroable};
use spectra::score::Match;
use spectra::{Entry, Hit, PackedQuery, Query};

use crate::{Error, Result};

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
struct Header {
    /// 0 until the record is merged out of its deposit's own segment.
    deposit: u32,
    index: u32,
    precursor_mz: f64,
    peptide_bytes: u16,
    packed_bytes: u8,
    has_usi: u8,
}

const HEADER_BYTES: usize = size_of::<Header>();

#[derive(Clone, Copy)]
pub(crate) struct Record<'a>(&'a [u8]);

impl<'a> Record<'a> {
    /// Prepares `entry`, and appends its record to `out`.
    pub fn encode(entry: &Entry, out: &mut Vec<u8>) -> Result<()> {
        let invalid = |fault| Err(Error::InvalidEntry { index: entry.index, fault });
        let usi = entry.usi.as_deref().unwrap_or_default();
        if entry.spectrum.charge.unwrap_or(0) == 0 {
            return invalid("it has no charge");
        }
        if entry.peptide.len() > Entry::MAX_PEPTIDE_BYTES || usi.len() > Entry::MAX_USI_BYTES {
            return invalid("its peptide or its USI is too long");
        }
        let start = out.len();
        out.extend([0; HEADER_BYTES]);
        Query::prepare(&entry.spectrum).pack(out);
        let header = Header {
            deposit: 0,
            index: entry.index,
            precursor_mz: entry.spectrum.precursor_mz,
            peptide_bytes: entry.peptide.len() as u16,
            packed_bytes: (out.len() - start - HEADER_BYTES) as u8,
            has_usi: entry.usi.is_some().into(),
        };
        out[start..][..HEADER_BYTES].copy_from_slice(bytemuck::bytes_of(&header));
        out.extend(entry.peptide.as_bytes());
        out.extend(usi.as_bytes());
        Ok(())
    }

    #[inline]
    pub fn new(bytes: &'a [u8]) -> Record<'a> {
        Record(bytes)
    }

    /// Appends this record to `out`, as one of `deposit`.
    pub fn copy_to(self, deposit: u32, out: &mut Vec<u8>) {
        out.extend(bytemuck::bytes_of(&Header { deposit, ..*self.header() }));
        out.extend(&self.0[HEADER_BYTES..]);
    }

    #[inline]
    fn header(self) -> &'a Header {
        bytemuck::from_bytes(&self.0[..HEADER_BYTES])
    }

    #[inline]
    pub fn deposit(self) -> Option<u32> {
        Some(self.header().deposit).filter(|&number| number != 0)
    }

    #[inline]
    pub fn index(self) -> u32 {
        self.header().index
    }

    #[inline]
    pub fn spectrum(self) -> PackedQuery<'a> {
        PackedQuery::split(&self.0[HEADER_BYTES..]).expect("a verified record").0
    }

    /// What records are sorted by.
    #[inline]
    pub fn charge_and_key(self) -> (u8, u32) {
        let spectrum = self.spectrum();
        (spectrum.charge(), spectrum.key())
    }

    /// The peptide and the USI.
    #[inline]
    fn texts(self) -> (&'a [u8], &'a [u8]) {
        let header = self.header();
        self.0[HEADER_BYTES + usize::from(header.packed_bytes)..]
            .split_at(usize::from(header.peptide_bytes))
    }

    pub fn hit(self, deposit: u32, found: Match) -> Hit {
        let text = |bytes| str::from_utf8(bytes).expect("a verified record");
        let (header, (peptide, usi)) = (self.header(), self.texts());
        Hit {
            score: found.millionths,
            lab: 0,
            deposit,
            index: header.index,
            peptide: text(peptide).into(),
            charge: self.spectrum().charge(),
            precursor_mz: header.precursor_mz,
            matched_peaks: found.matched_peaks,
            usi: (header.has_usi != 0).then(|| text(usi).into()),
        }
    }
}
