//! Whose rules a library is read by.

/// A lost deposit must get back the very entries that it had, mistakes and all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Readers {
    #[default]
    Current,
    /// Those of release 0.3.0, which kept some decoys, lost some modifications and trusted a damaged
    /// database. Use them only where the digest of a deposit's entries proves the outcome.
    Of030,
}
