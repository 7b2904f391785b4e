//! Only the latest [notices](crate::Notice) are passed on, so a node that is cut off from the
//! directory can miss some. Each names the removal before it, which shows the gap.

use std::collections::BTreeMap;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use tokio::time::Instant;

use crate::revocation::Seal;
use crate::{Cursor, Era, SealedRevocation};

/// Notices overtake each other and the directory's own pages. A removal must be in force after 10 s.
const PATIENCE: Duration = Duration::from_secs(5);

/// Each with the era and the revision of the notice that named it, and when that came.
type Gaps = BTreeMap<Seal, ((Era, u64), Instant)>;

#[derive(Default)]
pub(crate) struct MissedRemovals(Mutex<Gaps>);

impl MissedRemovals {
    pub fn note(&self, removal: Seal, notice: (Era, u64)) {
        self.gaps().entry(removal).or_insert((notice, Instant::now()));
    }

    pub fn note_arrived(&self, records: &[SealedRevocation]) {
        self.gaps().retain(|seal, _| records.iter().all(|record| record.seal != *seal));
    }

    /// The node has all that the directory has up to here. What it still lacks was lost in a restore.
    pub fn note_caught_up(&self, cursor: Cursor) {
        self.gaps()
            .retain(|_, ((era, revision), _)| *era == cursor.era && *revision > cursor.revision);
    }

    pub fn is_any_overdue(&self) -> bool {
        self.gaps().values().any(|(_, since)| since.elapsed() >= PATIENCE)
    }

    fn gaps(&self) -> MutexGuard<'_, Gaps> {
        self.0.lock().expect("noting a gap does not panic")
    }
}
