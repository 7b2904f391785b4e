//! The lab's policy and the day's budgets, as this node keeps them. `search::Access` decides.

pub mod budget_file;
pub mod endpoint;
pub mod policy_change;
pub mod policy_file;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use net::Endpoint;
use parking_lot::Mutex;
use search::{Access, Budgets, Decisions, Guard, Permission, Usage};
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};

use crate::config::LabConfig;

const DEFAULT_DAILY_BUDGET: u64 = 1_000_000;
const SECONDS_PER_DAY: u64 = 24 * 60 * 60;
/// With the longest names and 16 nodes, these and a policy still fit a frame between peers.
const ACCOUNTS_PER_PAGE: usize = 512;

/// How much of another node's knowledge a node has taken in.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Cursor {
    /// The other node's revisions start again when it does.
    boot: u64,
    revision: u64,
    policy_revision: u64,
}

/// What a node knows beyond a [`Cursor`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AccessNews {
    boot: u64,
    policy_revision: u64,
    decisions: Option<Decisions>,
    usage: Usage,
}

impl AccessNews {
    pub fn is_partial(&self) -> bool {
        self.usage.is_partial
    }
}

/// The decisions that are in the node's file and in force.
pub struct SavedPolicy {
    /// Rises with every change, from 0 at the node's start.
    revision: u64,
    decisions: Decisions,
    pub guard: Guard,
}

pub struct AccessStore {
    /// Stands for this start of the node, and so is the author of its edits.
    boot: u64,
    configured_budget: u64,
    configured_everyone: Permission,
    policy_path: PathBuf,
    budget_path: PathBuf,
    access: Mutex<Access>,
    /// The policy in `access`, which is in the file first.
    policy: watch::Sender<SavedPolicy>,
    saving_policy: tokio::sync::Mutex<()>,
    /// As [`Budgets::urgent_revision`].
    urgent_revision: watch::Sender<u64>,
    has_unsaved_usage: Notify,
    saved_revision: Mutex<u64>,
}

impl AccessStore {
    /// Blocks. It fails on a policy that cannot be read, since any guess might let somebody in.
    pub fn open(
        lab: &LabConfig,
        data_dir: &Path,
        endpoint: &Endpoint,
    ) -> anyhow::Result<Arc<Self>> {
        let policy_path = (lab.policy_file.clone())
            .unwrap_or_else(|| endpoint.config().certificate.with_file_name("policy.toml"));
        let everyone = if lab.trust_everyone { Permission::Trusted } else { Permission::Standard };
        let decisions = policy_file::read(&policy_path)?;
        let policy = decisions.policy(everyone);

        let hash = *blake3::hash(endpoint.identity().name.as_bytes()).as_bytes();
        // The file of budgets knows the node by this number.
        let number = u64::from_le_bytes(std::array::from_fn(|place| hash[place])) >> 1;
        let configured_budget = lab.daily_budget.unwrap_or(DEFAULT_DAILY_BUDGET);
        let limit = policy.daily_budget.unwrap_or(configured_budget);
        let mut budgets = Budgets::new(limit, number, today());
        let budget_path = data_dir.join("budgets");
        budgets.merge(budget_file::read(&budget_path));
        Ok(Arc::new(AccessStore {
            boot: rand::random(),
            configured_budget,
            configured_everyone: everyone,
            policy_path,
            budget_path,
            saved_revision: Mutex::new(budgets.revision()),
            urgent_revision: watch::Sender::new(budgets.urgent_revision()),
            policy: watch::Sender::new(SavedPolicy {
                revision: 0,
                decisions,
                guard: policy.guard(),
            }),
            access: Mutex::new(Access { policy, budgets }),
            saving_policy: tokio::sync::Mutex::default(),
            has_unsaved_usage: Notify::new(),
        }))
    }

    /// Lends today's state, and sees to it that what `work` charges is saved and passed on.
    pub fn with<T>(&self, work: impl FnOnce(&mut Access) -> T) -> T {
        let mut access = self.access.lock();
        access.budgets.set_day(today());
        let before = access.budgets.revision();
        let outcome = work(&mut access);
        if access.budgets.revision() > before {
            self.has_unsaved_usage.notify_one();
        }
        if access.budgets.urgent_revision() > before {
            self.urgent_revision.send_replace(access.budgets.urgent_revision());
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

    pub fn watch_policy(&self) -> watch::Receiver<SavedPolicy> {
        self.policy.subscribe()
    }

    pub fn decisions(&self) -> Decisions {
        self.policy.borrow().decisions.clone()
    }

    /// Merges a peer's decisions with this node's, saves the outcome and puts it in force.
    pub async fn adopt(&self, theirs: &Decisions) -> anyhow::Result<()> {
        let _turn = self.saving_policy.lock().await;
        let own = self.decisions();
        if own.includes(theirs) { Ok(()) } else { self.install(own.merged(theirs)).await }
    }

    /// Only while `saving_policy` is held.
    async fn install(&self, decisions: Decisions) -> anyhow::Result<()> {
        let (path, copy) = (self.policy_path.clone(), decisions.clone());
        tokio::task::spawn_blocking(move || policy_file::write(&path, copy)).await??;
        let policy = decisions.policy(self.configured_everyone);
        tracing::info!(?policy, "the lab's policy has changed");
        let (revision, guard) = (self.policy.borrow().revision + 1, policy.guard());
        self.with(|access| {
            access.budgets.limit = policy.daily_budget.unwrap_or(self.configured_budget);
            access.policy = policy;
        });
        self.policy.send_replace(SavedPolicy { revision, decisions, guard });
        Ok(())
    }

    /// Returns once there is news beyond `cursor` that should not wait.
    pub async fn urgent_news(&self, cursor: Cursor) {
        if cursor.boot != self.boot {
            return;
        }
        let (mut policy, mut urgent) = (self.policy.subscribe(), self.urgent_revision.subscribe());
        tokio::select! {
            _ = policy.wait_for(|policy| policy.revision > cursor.policy_revision) => {}
            _ = urgent.wait_for(|revision| *revision > cursor.revision) => {}
        }
    }

    pub fn news(&self, cursor: Cursor) -> AccessNews {
        let revision = if cursor.boot == self.boot { cursor.revision } else { 0 };
        let usage = self.with(|access| access.budgets.usage_since(revision, ACCOUNTS_PER_PAGE));
        let policy = self.policy.borrow();
        let is_new = cursor.boot != self.boot || policy.revision > cursor.policy_revision;
        let decisions = is_new.then(|| policy.decisions.clone());
        AccessNews { boot: self.boot, policy_revision: policy.revision, decisions, usage }
    }

    /// Takes in a peer's news, and returns the cursor to ask it with next.
    pub async fn learn(&self, news: AccessNews) -> anyhow::Result<Cursor> {
        let AccessNews { boot, policy_revision, decisions, usage } = news;
        let revision = usage.revision;
        self.with(|access| access.budgets.merge(usage));
        if let Some(decisions) = decisions {
            self.adopt(&decisions).await?;
        }
        Ok(Cursor { boot, revision, policy_revision })
    }
}

fn today() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() / SECONDS_PER_DAY
}
