//! Stopping a search that nobody waits for any more.

use crate::Stopped;

/// Asks whether to go on, but not so often that reading a clock would show in the cost.
pub(crate) struct CancelCheck<'a> {
    keep_going: &'a mut dyn FnMut() -> bool,
    credit: u32,
}

impl<'a> CancelCheck<'a> {
    const WORK_BETWEEN_QUESTIONS: u32 = 512;

    pub fn new(keep_going: &'a mut dyn FnMut() -> bool) -> CancelCheck<'a> {
        CancelCheck { keep_going, credit: 0 }
    }

    /// Accounts for `work`, in units of about one full score.
    #[inline]
    pub fn spend(&mut self, work: u32) -> Result<(), Stopped> {
        if self.credit < work {
            if !(self.keep_going)() {
                return Err(Stopped);
            }
            self.credit = Self::WORK_BETWEEN_QUESTIONS;
        }
        self.credit = self.credit.saturating_sub(work);
        Ok(())
    }
}
