//! Linearizable reads of a lab's bars.

use std::sync::Arc;

use spectra::LabId;

use super::Core;
use crate::protocol::{Reply, Response};

impl Core {
    pub(super) async fn bars(
        self: &Arc<Core>,
        lab: LabId,
        after: Option<[u8; 32]>,
        last: [u8; 32],
    ) -> Response {
        self.require_ready()?;
        self.catch_up().await?;
        let state = &self.machine.read().state;
        let mut page = state.bars_after(lab, after)?;
        page.retain(|bar| *bar <= last);
        Ok(Reply::Bars(state.cursor().era, page))
    }

    pub(super) async fn bar_sums(self: &Arc<Core>, lab: LabId, firsts: &[[u8; 32]]) -> Response {
        self.require_ready()?;
        self.catch_up().await?;
        let state = &self.machine.read().state;
        Ok(Reply::BarSums(state.cursor().era, state.bar_sums(lab, firsts)?))
    }
}
