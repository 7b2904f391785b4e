//! How large a page of changes a client asks for. Each must arrive in time on whatever link it has.

use std::time::Duration;

use crate::protocol::MAX_PAGE;
use crate::{Cursor, Delta};

/// Polls ask for no more than this, which holds up no ping.
const SMALL_PAGE: u32 = 512 << 10;
const SMALLEST_PAGE: u32 = 32 << 10;
const STEP: u32 = 4;
/// After a page that took less, one that is a step larger will arrive within [`PATIENCE`].
const QUICK: Duration = Duration::from_secs(2);
/// How long a replica may be silent while it sends a page to a node that is far behind.
pub const PATIENCE: Duration = Duration::from_secs(10);

pub struct Paging {
    pub page_bytes: u32,
    /// Where the last incomplete page ended.
    resumes_at: Option<Cursor>,
}

impl Default for Paging {
    fn default() -> Paging {
        Paging { page_bytes: SMALL_PAGE, resumes_at: None }
    }
}

impl Paging {
    pub fn is_far_behind(&self, cursor: Cursor) -> bool {
        self.resumes_at == Some(cursor)
    }

    pub fn on_page(&mut self, page: &Delta, took: Duration) {
        let wanted = if took < QUICK { self.page_bytes * STEP } else { self.page_bytes };
        self.page_bytes = wanted.min(if page.complete { SMALL_PAGE } else { MAX_PAGE });
        self.resumes_at = (!page.complete).then_some(page.cursor);
    }

    pub fn on_failure(&mut self) {
        self.page_bytes = (self.page_bytes / STEP).max(SMALLEST_PAGE);
    }
}
