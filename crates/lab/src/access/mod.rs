//! The lab's policy and the day's budgets, as this node keeps them. `search::Access` decides.

pub mod budget_file;
pub mod endpoint;
mod policy_change;
pub mod policy_file;

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use net::Endpoint;
use parking_lot::Mutex;
use search::{Access, Budgets, Permission, Policy, Usage};
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};

pub use self::policy_file::{PolicyVersion, VersionedPolicy};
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
    policy: PolicyVersion,
}

/// What a node knows beyond a [`Cursor`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AccessNews {
    boot: u64,
    policy: Option<VersionedPolicy>,
    usage: Usage,
}

impl AccessNews {
    pub fn is_partial(&self) -> bool {
        self.usage.is_partial
    }
}

pub struct AccessStore {
    /// Stands for this node's name.
    node: u64,
    boot: u64,
    configured_budget: u64,
    policy_path: PathBuf,
    budget_path: PathBuf,
    access: Mutex<Access>,
    /// The policy in `access`, which is in the file first.
    policy: watch::Sender<VersionedPolicy>,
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
        let policy = policy_file::read(&policy_path)?.unwrap_or_else(|| VersionedPolicy {
            version: PolicyVersion::default(),
            policy: Policy::for_everyone(everyone),
        });

        let hash = *blake3::hash(endpoint.identity().name.as_bytes()).as_bytes();
        // TOML has no larger integers.
        let number = u64::from_le_bytes(std::array::from_fn(|place| hash[place])) >> 1;
        let configured_budget = lab.daily_budget.unwrap_or(DEFAULT_DAILY_BUDGET);
        let limit = policy.policy.daily_budget.unwrap_or(configured_budget);
        let mut budgets = Budgets::new(limit, number, today());
        let budget_path = data_dir.join("budgets");
        budgets.merge(budget_file::read(&budget_path));
        Ok(Arc::new(AccessStore {
            node: number,
            boot: rand::random(),
            configured_budget,
            policy_path,
            budget_path,
            saved_revision: Mutex::new(budgets.revision()),
            urgent_revision: watch::Sender::new(budgets.urgent_revision()),
            access: Mutex::new(Access { policy: policy.policy.clone(), budgets }),
            policy: watch::Sender::new(policy),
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
    pub fn fill_in_todays_use(&self, log: &mut [api::Searcher]) {
        let today = today();
        for row in log.iter_mut().filter(|row| row.last / SECONDS_PER_DAY == today) {
            row.budget_used = self.with(|access| access.budgets.used(&row.researcher));
        }
    }

    pub fn watch_policy(&self) -> watch::Receiver<VersionedPolicy> {
        self.policy.subscribe()
    }

    pub fn policy_version(&self) -> PolicyVersion {
        self.policy.borrow().version
    }

    /// Saves a policy and puts it in force, unless the node has a later one.
    pub async fn adopt(&self, new: VersionedPolicy) -> anyhow::Result<()> {
        let _turn = self.saving_policy.lock().await;
        if new.version > self.policy_version() {
            self.install(new).await?;
        }
        Ok(())
    }

    /// Only while `saving_policy` is held.
    async fn install(&self, new: VersionedPolicy) -> anyhow::Result<()> {
        let (path, copy) = (self.policy_path.clone(), new.clone());
        tokio::task::spawn_blocking(move || policy_file::write(&path, &copy)).await??;
        self.with(|access| {
            access.budgets.limit = new.policy.daily_budget.unwrap_or(self.configured_budget);
            access.policy = new.policy.clone();
        });
        tracing::info!(policy = ?new.policy, "the lab's policy has changed");
        self.policy.send_replace(new);
        Ok(())
    }

    /// The cursor of a node that has heard nothing from a peer yet.
    pub fn first_cursor(&self) -> Cursor {
        Cursor { policy: self.policy_version(), ..Cursor::default() }
    }

    /// Returns once there is news beyond `cursor` that should not wait.
    pub async fn urgent_news(&self, cursor: Cursor) {
        if cursor.boot != self.boot {
            return;
        }
        let (mut policy, mut urgent) = (self.policy.subscribe(), self.urgent_revision.subscribe());
        tokio::select! {
            _ = policy.wait_for(|policy| policy.version > cursor.policy) => {}
            _ = urgent.wait_for(|revision| *revision > cursor.revision) => {}
        }
    }

    pub fn news(&self, cursor: Cursor) -> AccessNews {
        let revision = if cursor.boot == self.boot { cursor.revision } else { 0 };
        let usage = self.with(|access| access.budgets.usage_since(revision, ACCOUNTS_PER_PAGE));
        let policy = self.policy.borrow();
        let policy = (policy.version > cursor.policy).then(|| policy.clone());
        AccessNews { boot: self.boot, policy, usage }
    }

    /// Takes in a peer's news, and returns the cursor to ask it with next.
    pub async fn learn(&self, news: AccessNews) -> anyhow::Result<Cursor> {
        let AccessNews { boot, policy, usage } = news;
        let revision = usage.revision;
        self.with(|access| access.budgets.merge(usage));
        if let Some(policy) = policy {
            self.adopt(policy).await?;
        }
        Ok(Cursor { boot, revision, policy: self.policy_version() })
    }
}

fn since_1970() -> std::time::Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}

fn today() -> u64 {
    since_1970().as_secs() / SECONDS_PER_DAY
}
