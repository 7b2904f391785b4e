//! The policy in force and the day's budgets, as this node's searches use them. `search::Access` decides.

pub mod budget_file;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use net::Endpoint;
use parking_lot::Mutex;
use search::{Access, Budgets, Decisions, GuardedSearches, Permission, Usage};
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};

use crate::config::LabConfig;

const DEFAULT_DAILY_BUDGET: u64 = 1_000_000;
const LONGEST_DELAY: Duration = Duration::from_secs(60);
const SECONDS_PER_DAY: u64 = 24 * 60 * 60;
/// With the longest names and 16 nodes, these still fit a frame between peers.
const ACCOUNTS_PER_PAGE: usize = 512;

/// How much of another node's knowledge a node has taken in.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Cursor {
    /// The other node's revisions start again when it does.
    boot: u64,
    revision: u64,
}

/// What a node knows beyond a [`Cursor`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct UsageNews {
    boot: u64,
    usage: Usage,
}

impl UsageNews {
    pub fn is_partial(&self) -> bool {
        self.usage.is_partial
    }
}

pub struct AccessStore {
    /// Stands for this start of the node.
    boot: u64,
    configured_budget: u64,
    configured_everyone: Permission,
    /// The first lies beside the policy, so that a lost or restored data disk gives no budget back.
    budget_copies: [BudgetCopy; 2],
    access: Mutex<Access>,
    /// That of the policy in `access`.
    guard: watch::Sender<GuardedSearches>,
    /// As [`Budgets::urgent_revision`].
    urgent_revision: watch::Sender<u64>,
    /// As [`Budgets::has_declined`].
    has_declined: watch::Sender<bool>,
}

/// Each is saved by itself, so that a disk which hangs holds up no other.
struct BudgetCopy {
    path: PathBuf,
    has_unsaved_usage: Notify,
    saved_revision: Mutex<u64>,
}

impl AccessStore {
    /// Blocks.
    pub fn open(
        lab: &LabConfig,
        data_dir: &Path,
        policy_path: &Path,
        endpoint: &Endpoint,
        decisions: &Decisions,
    ) -> anyhow::Result<Arc<Self>> {
        let everyone = if lab.trust_everyone || lab.public {
            Permission::Trusted
        } else {
            Permission::Standard
        };
        let policy = decisions.policy(everyone);

        let hash = *blake3::hash(endpoint.identity().name.as_bytes()).as_bytes();
        // The file of budgets knows the node by this number.
        let number = u64::from_le_bytes(std::array::from_fn(|place| hash[place])) >> 1;
        let configured_budget = lab.daily_budget.unwrap_or(DEFAULT_DAILY_BUDGET);
        let limit = policy.daily_budget.unwrap_or(configured_budget);
        let mut budgets = Budgets::new(limit, number, today());
        let budget_paths = [policy_path.with_added_extension("budgets"), data_dir.join("budgets")];
        for path in &budget_paths {
            budgets.merge(budget_file::read(path)?);
        }
        Ok(Arc::new(AccessStore {
            boot: rand::random(),
            configured_budget,
            configured_everyone: everyone,
            budget_copies: budget_paths.map(|path| BudgetCopy {
                path,
                has_unsaved_usage: Notify::new(),
                saved_revision: Mutex::new(budgets.revision()),
            }),
            urgent_revision: watch::Sender::new(budgets.urgent_revision()),
            has_declined: watch::Sender::new(false),
            guard: watch::Sender::new(policy.guard()),
            access: Mutex::new(Access { policy, budgets }),
        }))
    }

    /// Lends today's state, and sees to it that what `work` charges is saved and passed on.
    pub fn with<T>(&self, work: impl FnOnce(&mut Access) -> T) -> T {
        let mut access = self.access.lock();
        let had_declined = access.budgets.has_declined();
        access.budgets.set_day(today());
        let before = access.budgets.revision();
        let outcome = work(&mut access);
        if access.budgets.revision() > before {
            self.budget_copies.iter().for_each(|it| it.has_unsaved_usage.notify_one());
        }
        if access.budgets.urgent_revision() > before {
            self.urgent_revision.send_replace(access.budgets.urgent_revision());
        }
        if access.budgets.has_declined() != had_declined {
            self.has_declined.send_replace(!had_declined);
        }
        outcome
    }

    /// The log has each budget as it stood at the researcher's last batch here. Other nodes may
    /// have charged more since.
    pub fn fill_in_todays_use(&self, log: &mut [api::SearchLogRow]) {
        let today = today();
        for row in log.iter_mut().filter(|row| row.last / SECONDS_PER_DAY == today) {
            row.budget_used = self.with(|access| access.budgets.used(&row.researcher));
        }
    }

    pub fn watch_guard(&self) -> watch::Receiver<GuardedSearches> {
        self.guard.subscribe()
    }

    /// Whether somebody's budget has run out today.
    pub fn watch_spent_budgets(&self) -> watch::Receiver<bool> {
        self.has_declined.subscribe()
    }

    /// Puts decisions in force that have been saved.
    pub fn enforce(&self, decisions: &Decisions) {
        let policy = decisions.policy(self.configured_everyone);
        tracing::info!(?policy, "the lab's policy has changed");
        let guard = policy.guard();
        self.with(|access| {
            access.budgets.limit = policy.daily_budget.unwrap_or(self.configured_budget);
            access.policy = policy;
        });
        self.guard.send_if_modified(|own| std::mem::replace(own, guard) != guard);
    }

    /// Returns once there is news beyond `cursor` that should not wait.
    pub async fn urgent_news(&self, cursor: Cursor) {
        if cursor.boot == self.boot {
            let mut urgent = self.urgent_revision.subscribe();
            let _ = urgent.wait_for(|revision| *revision > cursor.revision).await;
        }
    }

    pub fn news(&self, cursor: Cursor) -> UsageNews {
        let revision = if cursor.boot == self.boot { cursor.revision } else { 0 };
        let usage = self.with(|access| access.budgets.usage_since(revision, ACCOUNTS_PER_PAGE));
        UsageNews { boot: self.boot, usage }
    }

    /// Takes in a peer's news, and returns the cursor to ask it with next.
    pub fn learn(&self, UsageNews { boot, usage }: UsageNews) -> Cursor {
        let revision = usage.revision;
        self.with(|access| access.budgets.merge(usage));
        Cursor { boot, revision }
    }

    /// The delay is random: one batch reaches all labs together, and thousands that then saved
    /// together would stall the machines that they share.
    pub async fn save_budgets_forever(self: Arc<Self>) {
        tokio::join!(self.save_copy_forever(0), self.save_copy_forever(1));
    }

    async fn save_copy_forever(self: &Arc<Self>, nth: usize) {
        let mut urgent = self.urgent_revision.subscribe();
        loop {
            self.budget_copies[nth].has_unsaved_usage.notified().await;
            let delay = LONGEST_DELAY.mul_f64(rand::random_range(0.5..1.0));
            let _ = tokio::time::timeout(delay, urgent.changed()).await;
            let store = self.clone();
            let _ =
                tokio::task::spawn_blocking(move || store.save(&store.budget_copies[nth])).await;
        }
    }

    /// Blocks.
    pub fn save_budgets(&self) {
        self.budget_copies.iter().rev().for_each(|copy| self.save(copy));
    }

    fn save(&self, BudgetCopy { path, saved_revision, .. }: &BudgetCopy) {
        let mut saved = saved_revision.lock();
        let usage = self.with(|access| access.budgets.usage_since(0, usize::MAX));
        if usage.revision == *saved {
            return;
        }
        match budget_file::write(path, &usage) {
            Ok(()) => *saved = usage.revision,
            Err(error) => tracing::warn!(%error, ?path, "cannot save the day's budgets"),
        }
    }
}

/// Since 1970, by this node's clock.
pub fn today() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() / SECONDS_PER_DAY
}
