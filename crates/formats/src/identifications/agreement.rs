//! The order in which spectra compete for a row.

/// How well a spectrum fits a row. The greater is the better, and an earlier field weighs more.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Agreement {
    pub title: bool,
    /// Their precursors allow it. A title that fails this leaves its row no spectrum.
    pub plausible: bool,
    /// Both titles start with the same run, as in `run7.17.17.2`.
    pub run: bool,
    /// The same, though perhaps in two forms, such as `run7` and `run7.raw`.
    pub run_in_any_form: bool,
    /// It is of the ion that the instrument chose, and of no other in its window.
    pub near: bool,
    pub scan: bool,
    pub ordinal: bool,
    pub position: bool,
    pub charge: bool,
    pub precursor: bool,
    /// The spectrum's title names a run.
    pub has_run: bool,
}

impl Agreement {
    /// Of the surest reference that holds.
    pub fn sureness(self) -> u8 {
        if self.title { 2 } else { u8::from(self.scan || self.ordinal) }
    }
}
