//! A node's own copy of the tree, in `data_dir/tree.json`. With it, the node finds other parents and
//! moved replicas even if no directory answers.

use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

use super::plan::Plan;
use super::ranking::Learnt;
use super::{Registration, Seeker, TreeNews, TreeQuery, Wishes};
use crate::storage::file;
use crate::{OwnAddresses, Replicas};

const FILE: &str = "tree.json";
const SAVE_AT_MOST_EVERY: Duration = Duration::from_secs(1);

pub struct Tree {
    pub replicas: Replicas,
    pub(super) wishes: Wishes,
    state: Mutex<State>,
    /// The links may have to change.
    pub(super) changed: Notify,
    unsaved: Notify,
}

pub(super) struct State {
    pub learnt: Learnt,
    pub plan: Plan,
    is_draining: bool,
    digest: u64,
    heard_at: Option<Instant>,
}

#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
struct Saved {
    replicas: OwnAddresses,
    aggregators: Learnt,
    is_draining: bool,
}

impl Saved {
    /// With the file's bytes. A copy that cannot be read is left aside, since the node can learn it all again.
    fn read(path: &Path) -> (Saved, Vec<u8>) {
        let bytes = file::read_if_present(path).unwrap_or_default();
        let saved = serde_json::from_slice(&bytes).unwrap_or_else(|error| {
            if !bytes.is_empty() {
                tracing::warn!(%error, "ignoring the node's damaged copy of the tree");
            }
            Saved::default()
        });
        (saved, bytes)
    }

    fn replicas_beside(&self, listed: &[String]) -> Replicas {
        let replicas = Replicas::from(listed);
        replicas.learn(&self.replicas);
        replicas
    }
}

impl Tree {
    /// Where a node that started on this folder would look for the replicas. It writes nothing.
    pub fn saved_replicas(data_dir: &Path, directory: &[String]) -> Replicas {
        Saved::read(&data_dir.join(FILE)).0.replicas_beside(directory)
    }

    pub fn open(data_dir: &Path, directory: &[String], wishes: Wishes) -> Arc<Tree> {
        let path = data_dir.join(FILE);
        let (saved, bytes) = Saved::read(&path);
        let replicas = saved.replicas_beside(directory);
        let (learnt, plan) = (saved.aggregators, Plan::new(Vec::new(), Instant::now()));
        let state = Mutex::new(State {
            learnt,
            plan,
            is_draining: saved.is_draining,
            digest: 0,
            heard_at: None,
        });
        let (changed, unsaved) = Default::default();
        let tree = Arc::new(Tree { replicas, wishes, state, changed, unsaved });
        tokio::spawn(tree.clone().save_forever(path, bytes));
        tree
    }

    /// For each check-in.
    pub fn query(&self) -> TreeQuery {
        let State { plan, digest, .. } = &*self.state();
        let leaves = plan.settled_pair().filter(|_| self.wishes.spreads).unwrap_or_default();
        TreeQuery { digest: *digest, leaves, is_in_doubt: plan.is_in_doubt() }
    }

    /// For the reply.
    pub fn hear(&self, news: &TreeNews) {
        let (State { learnt, plan, digest, heard_at, .. }, now) =
            (&mut *self.state(), Instant::now());
        *heard_at = Some(now);
        let mut has_learnt = learnt.forget_the_long_silent(now);
        if let Some(chart) = &news.chart {
            self.replicas.learn(&chart.replicas);
            learnt.take_chart(&chart.stations, now);
            (*digest, has_learnt) = (news.digest, true);
        }
        if let Some(better) = &news.better_leaves
            && learnt.move_to(better, &self.wishes)
        {
            tracing::info!(leaves = ?better, "moving to a leaf that has fewer labs");
            has_learnt = true;
        }
        // A gateway is above those that it dials, and sees for itself whether they answer.
        let heard_by = news.heard_by.as_ref().filter(|_| self.wishes.seeker != Seeker::Gateway);
        if heard_by.is_some_and(|heard_by| plan.hear(heard_by, now)) || has_learnt {
            self.changed.notify_one();
        }
        if plan.note_heard(&mut learnt.last_heard) || has_learnt {
            self.unsaved.notify_one();
        }
    }

    /// Whether a check-in has had its reply so lately.
    pub fn has_heard_within(&self, time: Duration) -> bool {
        self.state().heard_at.is_some_and(|at| at.elapsed() < time)
    }

    pub(super) fn note_name(&self, listed: &str, name: &str) {
        if self
            .state()
            .learnt
            .names
            .insert(listed.into(), name.into())
            .is_none_or(|old| old != name)
        {
            self.unsaved.notify_one();
        }
    }

    pub(crate) fn fill_in(&self, own: &mut Registration) {
        let State { learnt, is_draining, .. } = &*self.state();
        let name = |at: &String| {
            learnt.names.get(at).or_else(|| Some(&learnt.listed_at(at)?.name)).cloned()
        };
        own.listed_parents = self.wishes.listed.iter().filter_map(name).collect();
        (own.region, own.is_draining) = (self.wishes.region.clone(), *is_draining);
    }

    pub(crate) fn set_draining(&self, is_draining: bool) {
        if std::mem::replace(&mut self.state().is_draining, is_draining) != is_draining {
            tracing::info!(is_draining, "the administrator has changed whether this node drains");
            self.unsaved.notify_one();
        }
    }

    pub(super) fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("planning does not panic")
    }

    /// Neither a failure nor a disk that hangs stops anything else.
    async fn save_forever(self: Arc<Self>, path: PathBuf, mut on_disk: Vec<u8>) {
        let (mut moves, mut has_warned) = (self.replicas.changes(), false);
        loop {
            tokio::select! {
                () = self.unsaved.notified() => {}
                _ = moves.changed() => {}
            }
            let saved = {
                let State { learnt, is_draining, .. } = &*self.state();
                Saved {
                    replicas: self.replicas.learnt(),
                    aggregators: learnt.clone(),
                    is_draining: *is_draining,
                }
            };
            let (path, bytes) =
                (path.clone(), serde_json::to_vec_pretty(&saved).expect("it is plain data"));
            if bytes == on_disk {
                continue;
            }
            match crate::storage::blocking(move || file::replace(&path, &bytes).map(|_| bytes))
                .await
            {
                Ok(written) => (on_disk, has_warned) = (written, false),
                Err(error) => {
                    if !std::mem::replace(&mut has_warned, true) {
                        tracing::warn!(%error, "cannot save the node's copy of the tree");
                    }
                    self.unsaved.notify_one();
                }
            }
            tokio::time::sleep(SAVE_AT_MOST_EVERY).await;
        }
    }
}
