//! Whose rules a file is read by.

use spectra::Revision;

/// A lost deposit must get back the very entries that it had, mistakes and all. So a correction that
/// changes an entry holds only from [`Readers::Current`] on. Use the earlier readers only where the
/// digest of a deposit's entries proves the outcome.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Readers {
    /// They kept some decoys, lost some modifications and trusted a damaged database. Their rules
    /// for tables of matches are kept only in part.
    Of030,
    /// They kept a library's precursors, and passed over its q-values.
    Of040,
    #[default]
    Current,
}

impl Readers {
    /// The latest comes first.
    pub const EARLIER: [Readers; 2] = [Readers::Of040, Readers::Of030];

    pub fn revision(self) -> Revision {
        match self {
            Self::Of030 => Revision(3),
            Self::Of040 => Revision(4),
            Self::Current => Revision::CURRENT,
        }
    }
}
