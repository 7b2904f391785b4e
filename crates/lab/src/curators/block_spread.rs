//! Which gateways and aggregators have not heard that the lab blocks somebody.
//!
//! Until a node has, it may rule the lab out by its bins, and the coverage then tells a blocked
//! researcher where the lab has no precursor. Only the directory hears from all of them.

use std::time::Duration;

use api::BlockSpread;
use directory::DirectoryClient;
use parking_lot::Mutex;
use search::GuardedSearches;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

/// Every node that reaches the directory checks in twice within this time.
const PATIENCE: Duration = Duration::from_secs(5);
const LOOK_EVERY: Duration = Duration::from_millis(250);

pub struct SpreadWatch {
    directory: DirectoryClient,
    spell: Mutex<Spell>,
}

/// A time in which the lab's word to the tiers above has not changed.
struct Spell {
    guard: watch::Receiver<GuardedSearches>,
    since: Instant,
    /// Then later blocks need no directory.
    is_heard: bool,
}

impl SpreadWatch {
    pub fn new(directory: DirectoryClient, guard: watch::Receiver<GuardedSearches>) -> SpreadWatch {
        let spell = Mutex::new(Spell { guard, since: Instant::now(), is_heard: false });
        SpreadWatch { directory, spell }
    }

    /// Since when the lab has surely blocked somebody, unless there is nothing left to hear.
    fn unheard_since(&self) -> Option<Instant> {
        let spell = &mut *self.spell.lock();
        let guard = spell.guard.borrow_and_update();
        if guard.has_changed() {
            (spell.since, spell.is_heard) = (Instant::now(), false);
        }
        (*guard == GuardedSearches::Any && !spell.is_heard).then_some(spell.since)
    }

    pub async fn wait(&self) -> BlockSpread {
        let give_up = Instant::now() + PATIENCE;
        while let Some(since) = self.unheard_since() {
            let unaware = self.directory.unaware_of_block(since.elapsed()).await;
            if unaware.as_ref().is_some_and(|names| names.is_empty()) {
                let spell = &mut *self.spell.lock();
                spell.is_heard |= spell.since == since;
            } else if Instant::now() < give_up {
                sleep(LOOK_EVERY).await;
            } else {
                return BlockSpread {
                    heard_by_all: false,
                    unheard_nodes: unaware.into_iter().flatten().collect(),
                };
            }
        }
        BlockSpread { heard_by_all: true, unheard_nodes: Vec::new() }
    }
}
