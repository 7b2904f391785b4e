//! Following the directory, and knowing how old that knowledge is without trusting any clock but
//! this machine's own stopwatch.
//!
//! The time is noted *before* a linearizable read, so the read holds every deposit acknowledged
//! before that time, however long the reply took and however long this node was paused.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use compact_str::CompactString;
use directory::{Delta, DirectoryClient};
use net::Endpoint;
use search::{Member, View};
use tokio::sync::mpsc;

use super::Gateway;
use crate::moment::Moment;

const POLL: Duration = Duration::from_millis(500);
/// The promise is ten seconds; the rest is slack for clocks that run at different rates.
const FRESH_FOR: Duration = Duration::from_secs(8);
/// New counts wait this long before batches are pinned to them, so that each lab has heard its
/// deposit's number, and its leaves the new outline.
const SETTLE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Knowledge {
    pub view: View,
    as_of: Option<Moment>,
    names_by_token: HashMap<[u8; 32], Arc<str>>,
    tokens_by_name: HashMap<Arc<str>, [u8; 32]>,
    groups_by_name: HashMap<Arc<str>, Vec<CompactString>>,
}

impl Knowledge {
    /// False until the directory has been read once.
    pub fn is_ready(&self) -> bool {
        self.as_of.is_some()
    }

    pub fn is_fresh(&self) -> bool {
        self.as_of.is_some_and(|stamp| stamp.age() < FRESH_FOR)
    }

    /// The view is halfway to expiring, or beyond.
    pub fn is_ageing(&self) -> bool {
        self.as_of.is_some_and(|stamp| stamp.age() >= FRESH_FOR / 2)
    }

    pub fn researcher(&self, token: &str) -> Option<Arc<str>> {
        self.names_by_token.get(&directory::token_hash(token)).cloned()
    }

    pub fn groups_of(&self, researcher: &str) -> Vec<CompactString> {
        self.groups_by_name.get(researcher).cloned().unwrap_or_default()
    }

    /// Takes in at once what need not settle, and returns the rest.
    fn learn(&mut self, delta: Delta) -> Vec<(Member, bool)> {
        for researcher in delta.researchers {
            let name: Arc<str> = researcher.name.into();
            if let Some(old_token) = self.tokens_by_name.remove(&name) {
                self.names_by_token.remove(&old_token);
            }
            let groups = researcher.groups.into_iter().map(CompactString::from);
            self.groups_by_name.insert(name.clone(), groups.collect());
            if !researcher.revoked {
                self.tokens_by_name.insert(name.clone(), researcher.token_hash);
                self.names_by_token.insert(researcher.token_hash, name);
            }
        }
        let labs = delta.labs.into_iter().map(|lab| {
            self.view.add_bins(lab.id, &lab.new_bins);
            self.view.note_recorded(lab.id, lab.deposits);
            let (name, contact, retired) =
                (lab.name.into(), lab.contact.into(), lab.retired.into());
            let (deposits, latest) = (lab.deposits, lab.latest.into());
            (Member { id: lab.id, name, contact, deposits, retired, latest }, lab.revoked)
        });
        labs.collect()
    }
}

/// One page of changes, on its way into the view.
struct Settling {
    due: Instant,
    /// Each with whether it has been revoked.
    members: Vec<(Member, bool)>,
    /// Set on the last page of a read.
    as_of: Option<Moment>,
}

pub(super) async fn follow(gateway: Arc<Gateway>, endpoint: Endpoint, replicas: Vec<String>) {
    let (queue, settling) = mpsc::channel(64);
    tokio::spawn(settle(gateway.clone(), settling));
    let directory = DirectoryClient::new(endpoint, replicas);
    let mut revision = 0;
    loop {
        let asked_at = Moment::now();
        let Ok(delta) = directory.changes_since(revision).await else {
            tokio::time::sleep(POLL / 2).await;
            continue;
        };
        revision = delta.revision;

        let as_of = delta.complete.then_some(asked_at);
        let (members, is_fresh) = {
            let mut knowledge = gateway.knowledge.write();
            (knowledge.learn(delta), knowledge.is_fresh())
        };
        let due = Instant::now() + if is_fresh { SETTLE } else { Duration::ZERO };
        if queue.send(Settling { due, members, as_of }).await.is_err() {
            return;
        }
        if as_of.is_some() {
            tokio::time::sleep_until((asked_at.monotonic + POLL).into()).await;
        }
    }
}

async fn settle(gateway: Arc<Gateway>, mut queue: mpsc::Receiver<Settling>) {
    while let Some(Settling { due, members, as_of }) = queue.recv().await {
        tokio::time::sleep_until(due.into()).await;
        let mut knowledge = gateway.knowledge.write();
        for (member, is_revoked) in members {
            if is_revoked {
                knowledge.view.remove_member(member);
            } else {
                knowledge.view.set_member(member);
            }
        }
        if as_of.is_some() {
            knowledge.as_of = as_of;
            knowledge.view.forget_vouched();
        }
    }
}
