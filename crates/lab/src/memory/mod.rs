//! A node's memory: it warns before that is full, and then refuses what would not fit. What
//! the lab has accepted is searched in any case, from the disk if need be.
//!
//! Every node of a lab holds all its deposits, so the one with the least capacity decides.

mod budget;
mod limits;
mod searches;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use index::{MemoryUse, Room};
use net::Metrics;
use parking_lot::Mutex;
use tokio::sync::watch;

use self::budget::Budget;
use self::limits::Limit;
pub use self::searches::{Claim, SearchMemory};

/// The warning begins at the first share, and ends below the second, so that no merge repeats it.
const WARN_FROM: (f64, f64) = (0.7, 0.6);
/// Other programs and the limits themselves change without a deposit.
const CHECK_EVERY: Duration = Duration::from_secs(60);
/// Peers refuse deposits by the last review, so a node that has warned must notice new room soon.
const CHECK_WHILE_WARNING: Duration = Duration::from_secs(1);
const ADVICE: &str = "give the node more memory, or withdraw deposits";

static RELEASE: OnceLock<fn()> = OnceLock::new();

/// Names what hands the unused memory of this process's allocator back to the system.
pub fn release_memory_by(release: fn()) {
    let _ = RELEASE.set(release);
}

/// The system counts the allocator's leftovers as used, so nothing is refused before they are gone.
fn after_release<T, Refusal>(ask: impl Fn() -> Result<T, Refusal>) -> Result<T, Refusal> {
    ask().or_else(|_| {
        RELEASE.get().inspect(|release| release());
        ask()
    })
}

pub struct MemoryWatch {
    setting: Option<u64>,
    /// It takes new deposits beyond its capacity.
    may_grow_onto_disk: bool,
    pub searches: SearchMemory,
    /// As of the last review.
    capacity: AtomicU64,
    full_share: Mutex<f64>,
    /// The capacity of each peer that answers, by its address.
    peers: Mutex<BTreeMap<String, u64>>,
    warning: watch::Sender<Option<String>>,
}

/// How near the lab is to refusing deposits, and what says so. From a share of 1 on, it does.
struct Fullness {
    share: f64,
    reason: String,
}

impl MemoryWatch {
    pub fn new(memory_mb: Option<u64>, may_grow_onto_disk: bool) -> Arc<MemoryWatch> {
        let setting = memory_mb.map(|megabytes| megabytes.saturating_mul(1_000_000));
        let (searches, capacity, full_share, peers, warning) = Default::default();
        let own = MemoryWatch {
            setting,
            may_grow_onto_disk,
            searches,
            capacity,
            full_share,
            peers,
            warning,
        };
        own.review();
        Arc::new(own)
    }

    pub fn budget(&self) -> Budget {
        let index = MemoryUse::of_this_process();
        Budget { limits: limits::read(Path::new("/"), self.setting, index.mapped), index }
    }

    pub fn capacity(&self) -> u64 {
        self.capacity.load(Relaxed)
    }

    /// As of the last review.
    pub fn full_share(&self) -> f64 {
        *self.full_share.lock()
    }

    /// A peer that does not answer has no `capacity`: it may be gone for good.
    pub fn note_peer(&self, address: &str, capacity: Option<u64>) {
        match capacity {
            Some(capacity) => self.peers.lock().insert(address.to_owned(), capacity),
            None => self.peers.lock().remove(address),
        };
    }

    pub fn room_for_new_deposit(self: &Arc<Self>) -> Room {
        let own = self.clone();
        let ask = move || match own.fullness(&own.budget()) {
            Fullness { share: 1.0.., reason } => Err(format!(
                "the lab's memory has no room for this deposit, so nothing was saved ({reason}). \
                 Searches go on. Its operator must {ADVICE}"
            )),
            _ => Ok(()),
        };
        let check = move || after_release(&ask);
        match self.may_grow_onto_disk && check().is_ok() {
            true => self.room_to_grow(),
            false => Room::new(check),
        }
    }

    /// For the deposits that this node or a peer has accepted, and for their merges.
    pub fn room_for_accepted(self: &Arc<Self>) -> Room {
        let own = self.clone();
        self.or_disk(Room::new(move || own.check_room_for(0)))
    }

    /// A deposit goes to the disk long before the memory is full, so that the next upload has room.
    fn room_to_grow(self: &Arc<Self>) -> Room {
        let own = self.clone();
        self.or_disk(Room::new(move || match own.budget().spare_when_outgrown() {
            Ok(1..) => Ok(()),
            _ => Err("the index has its share of the memory".to_owned()),
        }))
    }

    fn or_disk(self: &Arc<Self>, room: Room) -> Room {
        let own = self.clone();
        room.or_disk(move || {
            after_release(|| own.budget().spare_when_outgrown().map_err(too_small))
        })
    }

    pub fn check_room_for(&self, bytes: u64) -> Result<(), String> {
        after_release(|| self.budget().lacking(bytes).map(too_small).map_or(Ok(()), Err))
    }

    fn fullness(&self, budget: &Budget) -> Fullness {
        let own =
            budget.fullest().filter(|_| !self.may_grow_onto_disk).map(|(share, limit)| Fullness {
                share,
                reason: format!("{}, and merges and rebuilds need room too", limit.describe()),
            });
        let peers = self.peers.lock();
        let of_peers = peers.values().map(|&capacity| Fullness {
            share: budget.index.expected as f64 / capacity.max(1) as f64,
            reason: "another node of the lab has less memory than this one".to_owned(),
        });
        let fullest = of_peers.chain(own).max_by(|a, b| a.share.total_cmp(&b.share));
        fullest.unwrap_or(Fullness { share: 0.0, reason: String::new() })
    }

    /// It counts as changed only when it begins or ends.
    pub fn warning(&self) -> watch::Receiver<Option<String>> {
        self.warning.subscribe()
    }

    /// Brings the warning up to date. To be called when the index has changed.
    pub fn review(&self) {
        let budget = self.budget();
        self.capacity
            .store(if self.may_grow_onto_disk { u64::MAX } else { budget.capacity() }, Relaxed);
        self.searches.set_capacity(budget.for_searches() as usize);
        let Fullness { share, reason } = self.fullness(&budget);
        *self.full_share.lock() = share;
        self.warning.send_if_modified(|warning| {
            let had_warned = warning.is_some();
            let percent = (share.min(1.0) * 100.0) as u32;
            let full = (share >= if had_warned { WARN_FROM.1 } else { WARN_FROM.0 }).then(|| {
                format!(
                    "the lab's memory for deposits is {percent}% full ({reason}), and it refuses \
                     those that do not fit"
                )
            });
            let worst = outgrown(budget.index, share >= 1.0).or(full);
            *warning = worst.map(|text| format!("{text}; {ADVICE}"));
            if let Some(warning) = warning.as_ref().filter(|_| !had_warned) {
                tracing::warn!("{warning}");
            }
            had_warned != warning.is_some()
        });
    }

    pub async fn review_forever(self: Arc<Self>) {
        let mut warning = self.warning();
        loop {
            self.review();
            let warns = warning.borrow_and_update().is_some();
            let pause = if warns { CHECK_WHILE_WARNING } else { CHECK_EVERY };
            let _ = tokio::time::timeout(pause, warning.changed()).await;
        }
    }

    pub fn measure(&self, metrics: &mut Metrics) {
        let budget = self.budget();
        let share = self.fullness(&budget).share;
        metrics.gauge("memory_full_share", "At 1, no further deposit fits the memory.", share);
        let help = "The part of the index that has no room in memory.";
        metrics.gauge("index_on_disk_bytes", help, budget.index.on_disk);
        if let Some((_, limit)) = budget.fullest() {
            metrics.gauge(
                "memory_limit_bytes",
                "The node's tightest limit of memory.",
                limit.bytes,
            );
            metrics.gauge("memory_used_bytes", "What is in use under that limit.", limit.used);
        }
    }
}

fn too_small(limit: &Limit) -> String {
    format!("the node's memory is too small ({}); {ADVICE}", limit.describe())
}

fn outgrown(MemoryUse { mapped, on_disk, .. }: MemoryUse, is_full: bool) -> Option<String> {
    let deposits = if is_full { ", and refuses new deposits" } else { "" };
    let [part, all] = [on_disk, on_disk + mapped].map(|bytes| bytes.div_ceil(1_000_000));
    (on_disk > 0).then(|| {
        format!(
            "the node's memory is too small for its index, so it searches {part} of those {all} MB \
             from the disk, exactly but more slowly{deposits}"
        )
    })
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn only_a_refusal_releases_memory_and_is_asked_again() {
        thread_local!(static RELEASES: Cell<u32> = const { Cell::new(0) });
        release_memory_by(|| RELEASES.set(RELEASES.get() + 1));
        let room_after =
            |releases| after_release(|| (RELEASES.get() >= releases).then_some(()).ok_or(()));
        assert_eq!((room_after(0), RELEASES.get()), (Ok(()), 0));
        assert_eq!((room_after(1), room_after(3)), (Ok(()), Err(())));
    }
}
