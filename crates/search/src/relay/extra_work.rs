//! A bound on optional work.
//!
//! Hedges and ceilings help when one node is slow. Under overload every node is slow, and they would
//! add to the load that calls for them, until nothing gets through. So they are earned, as a share
//! of the ordinary work.

pub(crate) struct ExtraWorkBudget {
    share: f64,
    /// Even a quiet node may save up this much.
    least_savings: f64,
    left: f64,
}

impl ExtraWorkBudget {
    pub fn new(share: f64, least_savings: usize) -> ExtraWorkBudget {
        ExtraWorkBudget { share, least_savings: least_savings as f64, left: least_savings as f64 }
    }

    /// A busy node may save up `more_savings` on top.
    pub fn earn(&mut self, work: usize, more_savings: usize) {
        let most = (self.least_savings + more_savings as f64).max(self.left);
        self.left = (self.left + self.share * work as f64).min(most);
    }

    pub fn spend(&mut self, work: usize) -> bool {
        let is_allowed = self.left >= work as f64;
        if is_allowed {
            self.left -= work as f64;
        }
        is_allowed
    }
}
