//! Whether a lane lies in the search's window and scope, which only its label can tell.

use super::sheet_range::SheetRange;
use crate::Scope;
use crate::sheet::{Damaged, GroupLabel};

pub(super) struct Admission<'a> {
    pub scope: Scope<'a>,
    refused: u64,
    asked: u64,
}

impl<'a> Admission<'a> {
    pub fn new(scope: Scope<'a>) -> Admission<'a> {
        Admission { scope, refused: 0, asked: 0 }
    }

    #[inline(always)]
    pub fn admits(
        &mut self,
        range: &SheetRange<'_>,
        label: &GroupLabel<'_>,
        lane: usize,
    ) -> Result<bool, Damaged> {
        let deposit = range.segment.deposit_of(label.deposit(lane)?);
        let is_admitted = self.scope.holds(deposit) && range.holds(label.key_and_norm(lane).0);
        (self.refused, self.asked) = (self.refused + u64::from(!is_admitted), self.asked + 1);
        Ok(is_admitted)
    }

    /// Whether most lanes have been refused so far. It then pays to read all candidates' labels first.
    #[inline(always)]
    pub fn is_strict(&self) -> bool {
        3 * self.refused > 2 * self.asked
    }
}
