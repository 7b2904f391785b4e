//! Every node checks in with one replica: it leaves a word on how it is, and waits there for news
//! of revocations. None of this goes through the log, so 2,000 idle labs cost the leader nothing.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use net::{Identity, Role};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::Core;
use super::signed_notices::SignedNotices;
use crate::check_in::certificate_problem;
use crate::{Cursor, DirectoryError, LastCheckIn, News, NodeStatus};

const LOOK_EVERY: Duration = Duration::from_millis(250);
const LONGEST_WAIT: Duration = Duration::from_secs(60);
const FORGOTTEN_AFTER: Duration = Duration::from_secs(3600);
const MAX_PROBLEM_CHARS: usize = 300;

#[derive(Default)]
pub struct CheckIns {
    /// By certificate, so only the authority can make it grow.
    latest: Mutex<BTreeMap<u64, (Identity, NodeStatus, Cursor, Instant)>>,
    /// The era and the last revocation, or nothing while this replica is out of touch.
    news_for_gateways: watch::Sender<Option<Cursor>>,
    /// Likewise, without what concerns gateways alone, so that a revoked token wakes no lab.
    news_for_others: watch::Sender<Option<Cursor>>,
    notices: SignedNotices,
}

impl CheckIns {
    fn news_for(&self, role: Role) -> &watch::Sender<Option<Cursor>> {
        if role == Role::Gateway { &self.news_for_gateways } else { &self.news_for_others }
    }

    fn note(&self, node: &Identity, mut report: NodeStatus, heard: Cursor) {
        report.problem = report.problem.map(|text| {
            text.chars().filter(|each| !each.is_control()).take(MAX_PROBLEM_CHARS).collect()
        });
        if node.role == Role::Lab {
            (report.labs_up, report.first_hits, report.offences) = Default::default();
        }
        let mut latest = self.latest.lock().expect("noting a report does not panic");
        latest.insert(node.serial, (node.clone(), report, heard, Instant::now()));
    }

    fn last_check_ins(&self) -> Vec<LastCheckIn> {
        let mut latest = self.latest.lock().expect("noting a report does not panic");
        latest.retain(|_, (.., at)| at.elapsed() < FORGOTTEN_AFTER);
        let all = latest.values().cloned();
        all.map(|(node, report, heard, at)| LastCheckIn { node, report, age: at.elapsed(), heard })
            .collect()
    }
}

impl Core {
    /// A replica checks in nowhere, so it lists itself if its certificate is about to end.
    pub fn last_check_ins(&self) -> Vec<LastCheckIn> {
        let mut all = self.check_ins.last_check_ins();
        all.extend(certificate_problem(&self.endpoint).map(|problem| LastCheckIn {
            node: self.endpoint.identity().clone(),
            report: NodeStatus { problem: Some(problem), ..NodeStatus::default() },
            age: Duration::ZERO,
            heard: Cursor::default(),
        }));
        all
    }

    pub async fn check_in(
        self: &Arc<Core>,
        node: &Identity,
        report: NodeStatus,
        cursor: Cursor,
        wait: Duration,
    ) -> Result<News, DirectoryError> {
        self.check_ins.note(node, report, cursor);
        self.require_ready()?;
        self.ensure_seal_key().await?;
        let mut news = self.check_ins.news_for(node.role).subscribe();
        let _ = timeout(
            wait.min(LONGEST_WAIT),
            news.wait_for(|last| {
                last.is_none_or(|last| last.era != cursor.era || last.revision > cursor.revision)
            }),
        )
        .await;
        self.require_ready()?;
        // A leader that has only just been elected may not have applied its log.
        if !self.is_admitted() {
            return Err(DirectoryError::unavailable("the replica has not caught up yet"));
        }
        let (mut news, notices) = {
            let machine = self.machine.read();
            (machine.news_since(cursor, node), machine.state.notices_since(cursor, node.role))
        };
        for notice in notices {
            news.notices.push(self.check_ins.notices.get(notice, &self.endpoint)?);
        }
        if news.has_gone_back {
            self.probation.note_loss(Instant::now().into());
        }
        Ok(news)
    }

    /// Shuts revoked nodes out of this replica, and wakes those that wait to hear. Never returns.
    pub async fn spread_revocations(&self) {
        let mut shut_out_at = Cursor::default();
        loop {
            let is_ready = self.require_ready().is_ok();
            let (revoked, latest) = {
                let state = &self.machine.read().state;
                // Labs wake with the aggregators, since a lab's own departure is news to its nodes.
                let latest = [Role::Aggregator, Role::Gateway].map(|role| {
                    (role, Cursor { revision: state.last_revocation(role), ..state.cursor() })
                });
                let seen = std::mem::replace(&mut shut_out_at, latest[0].1);
                ((seen != shut_out_at).then(|| state.shut_out()), latest)
            };
            if let Some(revoked) = revoked {
                self.endpoint.shut_out(revoked);
            }
            for (role, last) in latest {
                let now = is_ready.then_some(last);
                let news = self.check_ins.news_for(role);
                news.send_if_modified(|news| std::mem::replace(news, now) != now);
            }
            sleep(LOOK_EVERY).await;
        }
    }
}
