//! Reading from a cursor, which is good only if the log that made the state has the cursor's entry.

use net::Identity;

use super::machine::Applied;
use crate::{Cursor, Delta, News};

impl Applied {
    pub fn cursor(&self) -> Cursor {
        Cursor { entry: self.meta.last_log_id, ..self.state.cursor() }
    }

    /// Whether a node at `cursor` has seen more than this. The replica may only be behind.
    pub fn lacks(&self, cursor: Cursor) -> bool {
        self.state.lacks(cursor) || cursor.entry.is_some_and(|entry| !self.includes(entry))
    }

    /// Whether the cursor is of another era, and of a history that this one does not continue.
    pub fn has_lost(&self, cursor: Cursor) -> bool {
        cursor.era != self.state.cursor().era && self.lacks(cursor)
    }

    /// Nothing if it [lacks](Self::lacks) the cursor.
    pub fn changes_since(&self, cursor: Cursor, budget: usize) -> Option<Delta> {
        (!self.lacks(cursor)).then(|| {
            let mut page = self.state.changes_since(cursor.revision, budget);
            page.cursor.entry = self.meta.last_log_id;
            page
        })
    }

    pub fn news_since(&self, cursor: Cursor, node: &Identity) -> News {
        let mut news = self.state.news_since(cursor, self.has_lost(cursor), node);
        let seen = cursor.entry.filter(|_| !news.has_gone_back);
        news.cursor.entry = self.meta.last_log_id.max(seen);
        news
    }
}
