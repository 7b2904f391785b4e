//! Every node checks in with one replica: it leaves a word on how it is, and waits there for news
//! of revocations. None of this goes through the log, so 2,000 idle labs cost the leader nothing.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use net::{Build, Identity, Role, TooOld, WireVersions};
use spectra::LabId;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::Core;
use super::signed_notices::SignedNotices;
use crate::check_in::certificate_problem;
use crate::{
    Cursor, DirectoryError, Ending, LastCheckIn, News, NodeStatus, Notice, OwnLab, RollCall,
    Vitals, unix_time,
};

const LOOK_EVERY: Duration = Duration::from_millis(250);
const LONGEST_WAIT: Duration = Duration::from_secs(60);
const WAIT_IN_DOUBT: Duration = Duration::from_millis(1300);
const FORGOTTEN_AFTER: Duration = Duration::from_secs(3600);
/// The way to the farthest gateway and back, and its roll call, with slack.
const LONGEST_ROLL_CALL: Duration = Duration::from_secs(3);
/// A gateway that has not checked in here for so long is not waited for.
const GONE_AFTER: Duration = Duration::from_secs(4);
/// A lab's last word is kept much longer, since it says why the lab is missing.
const LAB_FORGOTTEN_AFTER: Duration = Duration::from_secs(90 * 24 * 3600);
/// A check-in is noted within this time of its arrival.
const NOTED_WITHIN: Duration = Duration::from_millis(500);
const MAX_SYMPTOMS: usize = 8;
const MAX_PROBLEM_CHARS: usize = 300;
const MAX_RELEASE_CHARS: usize = 40;

#[derive(Default)]
pub struct CheckIns {
    /// By certificate, so only the authority can make it grow.
    latest: Mutex<BTreeMap<u64, (Identity, NodeStatus, Cursor, Instant)>>,
    /// The era and the last revocation, or nothing while this replica is out of touch.
    news_for_gateways: watch::Sender<Option<Cursor>>,
    /// Likewise, without what concerns gateways alone, so that a revoked token wakes no lab.
    news_for_others: watch::Sender<Option<Cursor>>,
    notices: SignedNotices,
    /// The number of the latest roll call that was asked for.
    roll_call: watch::Sender<u64>,
    /// Is told of each report that has a roll call.
    roll_call_came: watch::Sender<()>,
}

impl CheckIns {
    fn news_for(&self, role: Role) -> &watch::Sender<Option<Cursor>> {
        if role == Role::Gateway { &self.news_for_gateways } else { &self.news_for_others }
    }

    fn note(&self, node: &Identity, mut report: NodeStatus, heard: Cursor) {
        let Vitals { clock, ending, symptoms, .. } = &mut report.vitals;
        (*clock, *ending) = (clock.saturating_sub(unix_time(SystemTime::now())), None);
        symptoms.truncate(MAX_SYMPTOMS);
        symptoms.shrink_to_fit();
        let symptoms = symptoms.iter_mut().flat_map(|it| [&mut it.cause, &mut it.text]);
        for text in report.problem.iter_mut().chain(&mut report.warning).chain(symptoms) {
            *text =
                text.chars().filter(|each| !each.is_control()).take(MAX_PROBLEM_CHARS).collect();
        }
        let release = report.build.release.chars().filter(char::is_ascii_graphic);
        report.build.release = release.take(MAX_RELEASE_CHARS).collect();
        if node.role == Role::Lab {
            let NodeStatus { problem, warning, build, vitals, .. } = report;
            report = NodeStatus { problem, warning, build, vitals, ..NodeStatus::default() };
        }
        let has_roll_call = report.roll_call.is_some();
        let mut latest = self.latest.lock().expect("noting a report does not panic");
        latest.insert(node.serial, (node.clone(), report, heard, Instant::now()));
        // Whoever is told looks at the map, while it holds the channel's lock.
        drop(latest);
        self.roll_call_came.send_if_modified(|()| has_roll_call);
    }

    /// Notes why the node's latest report is its last, unless that came after the one that `arrived`.
    pub fn note_ending(&self, node: &Identity, ending: Ending, arrived: Option<Instant>) {
        let mut latest = self.latest.lock().expect("noting a report does not panic");
        if let Some((_, report, _, at)) = latest.get_mut(&node.serial)
            && arrived.is_none_or(|arrived| *at < arrived + NOTED_WITHIN)
            && report.vitals.ending != Some(Ending::Stopped)
        {
            report.vitals.ending = Some(ending);
        }
    }

    /// Whether some gateway that checks in here has reported no roll call that began after `asked`.
    fn awaits_roll_call(&self, asked: Instant) -> bool {
        let latest = self.latest.lock().expect("noting a report does not panic");
        latest.values().any(|(node, report, _, at)| {
            node.role == Role::Gateway
                && asked.saturating_duration_since(*at) < GONE_AFTER
                && !report.roll_call.as_ref().is_some_and(|it| began_after(asked, it, at.elapsed()))
        })
    }

    /// Those of gateways and aggregators, with only what they say of this lab.
    fn of_tiers(&self, lab: LabId) -> Vec<LastCheckIn> {
        let own = |labs: &[LabId]| Vec::from_iter(labs.contains(&lab).then_some(lab));
        let latest = self.latest.lock().expect("noting a report does not panic");
        let tiers = latest
            .values()
            .filter(|(node, ..)| matches!(node.role, Role::Gateway | Role::Aggregator));
        let about_lab = tiers.map(|(node, all, _, at)| {
            let (labs_up, labs_blocking_nobody) =
                (own(&all.labs_up), own(&all.labs_blocking_nobody));
            let mut report = NodeStatus { labs_up, labs_blocking_nobody, ..NodeStatus::default() };
            if !report.labs_up.is_empty() {
                report.aggregators_below.clone_from(&all.aggregators_below);
            }
            LastCheckIn { node: node.clone(), report, age: at.elapsed(), heard: Cursor::default() }
        });
        about_lab.collect()
    }

    fn select(&self, is_wanted: impl Fn(&Identity, Duration) -> bool) -> Vec<LastCheckIn> {
        let mut latest = self.latest.lock().expect("noting a report does not panic");
        latest.retain(|_, (node, .., at)| {
            at.elapsed()
                < if node.role == Role::Lab { LAB_FORGOTTEN_AFTER } else { FORGOTTEN_AFTER }
        });
        let all = latest.values().filter(|(node, .., at)| is_wanted(node, at.elapsed())).cloned();
        all.map(|(node, report, heard, at)| LastCheckIn { node, report, age: at.elapsed(), heard })
            .collect()
    }
}

/// Of a roll call that was reported so long ago.
fn began_after(asked: Instant, roll_call: &RollCall, reported: Duration) -> bool {
    roll_call.age.saturating_add(reported) <= asked.elapsed()
}

impl Core {
    /// Has the gateways that check in here hold a roll call. The check-ins have no older one.
    pub async fn call_roll(&self, number: u64) -> Vec<LastCheckIn> {
        let (asked, check_ins) = (Instant::now(), &self.check_ins);
        let mut came = check_ins.roll_call_came.subscribe();
        check_ins.roll_call.send_replace(number);
        if self.require_ready().is_ok() {
            let all_have_come = came.wait_for(|()| !check_ins.awaits_roll_call(asked));
            let _ = timeout(LONGEST_ROLL_CALL, all_have_come).await;
        }
        let mut all = self.last_check_ins();
        all.extend(check_ins.select(|_, age| age >= FORGOTTEN_AFTER));
        all.extend(self.labs_turned_away());
        for LastCheckIn { report, age, .. } in &mut all {
            report.roll_call.take_if(|it| !began_after(asked, it, *age));
        }
        all
    }

    pub fn own_lab(&self, lab: LabId) -> Result<OwnLab, DirectoryError> {
        let mut check_ins = self.check_ins.of_tiers(lab);
        check_ins.extend(self.check_ins.select(|node, _| node.lab_id() == Some(lab)));
        check_ins.extend(self.labs_turned_away().filter(|seen| seen.node.lab_id() == Some(lab)));
        let state = &self.machine.read().state;
        check_ins.retain(|seen| !state.has_revoked(&seen.node));
        let (summary, level) = (state.summary_of(lab)?, state.level());
        Ok(OwnLab { summary, level, check_ins, remembered: self.endpoint.uptime() })
    }

    /// Their tries to connect stand in for the check-ins that they cannot make.
    fn labs_turned_away(&self) -> impl Iterator<Item = LastCheckIn> {
        let labs = self.endpoint.too_old().into_iter().filter(|old| old.node.role == Role::Lab);
        labs.map(|TooOld { node, newest, last_try }| {
            let versions = WireVersions { oldest: newest, newest };
            let report = NodeStatus {
                build: Build { versions, release: "unknown".to_owned() },
                vitals: Vitals { ending: Some(Ending::TooOld), ..Vitals::default() },
                ..NodeStatus::default()
            };
            LastCheckIn { node, report, age: last_try.elapsed(), heard: Cursor::default() }
        })
    }

    /// For a lab that asks who has heard of its policy.
    pub fn tier_check_ins(&self, lab: LabId) -> Vec<LastCheckIn> {
        let mut all = self.check_ins.of_tiers(lab);
        let state = &self.machine.read().state;
        all.retain(|seen| !state.has_revoked(&seen.node));
        all
    }

    /// A replica checks in nowhere, so it lists itself if its certificate is about to end.
    pub fn last_check_ins(&self) -> Vec<LastCheckIn> {
        let mut all = self.check_ins.select(|_, age| age < FORGOTTEN_AFTER);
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
        mut report: NodeStatus,
        cursor: Cursor,
        wait: Duration,
    ) -> Result<News, DirectoryError> {
        let heard_roll_call = report.heard_roll_call;
        let query = std::mem::take(&mut report.tree);
        let wait = wait.min(if query.is_in_doubt { WAIT_IN_DOUBT } else { LONGEST_WAIT });
        self.check_ins.note(node, report, cursor);
        self.require_no_doubt()?;
        self.require_current().await?;
        self.ensure_seal_key().await?;
        let told_as = self.machine.read().state.told_as(node.role);
        let mut news = self.check_ins.news_for(told_as).subscribe();
        let mut roll_call = self.check_ins.roll_call.subscribe();
        tokio::select! {
            _ = news.wait_for(|last| {
                last.is_none_or(|last| last.era != cursor.era || last.revision > cursor.revision)
            }) => {}
            _ = roll_call.wait_for(|&number| number != 0 && number != heard_roll_call),
                if node.role == Role::Gateway => {}
            () = sleep(wait) => {}
        }
        self.require_current().await?;
        // A node of another era gets all revocations, however they are numbered, and must not be held up.
        let is_same_era = self.machine.read().state.cursor().era == cursor.era;
        if is_same_era { self.require_sound().await } else { self.require_no_doubt() }?;
        let (mut news, mut notices) = {
            let machine = self.machine.read();
            (machine.news_since(cursor, node), machine.state.all_notices_since(cursor, node.role))
        };
        news.roll_call = *roll_call.borrow();
        let child = (node.lab_id(), node.name.clone());
        news.tree = self.registry().news(&child, &query, Instant::now().into());
        // A notice of removals comes with the page that has them.
        notices.retain(|notice| match notice {
            Notice::Removals { revision, .. } => *revision <= news.cursor.revision,
            _ => true,
        });
        news.notices = self.sign_notices(notices)?;
        if news.has_gone_back {
            self.probation.note_loss(Instant::now().into());
        }
        Ok(news)
    }

    pub fn sign_notices(&self, all: Vec<Notice>) -> Result<Vec<Vec<u8>>, DirectoryError> {
        all.into_iter().map(|notice| self.check_ins.notices.get(notice, &self.endpoint)).collect()
    }

    /// Never returns.
    pub async fn keep_chart(&self) {
        loop {
            self.registry().review(self.peers.whereabouts().known, Instant::now().into());
            sleep(LOOK_EVERY).await;
        }
    }

    /// Shuts revoked nodes out of this replica, wakes those that wait to hear, and does the other small
    /// things that are due several times a second. Never returns.
    pub async fn spread_revocations(&self) {
        let mut shut_out_at = Cursor::default();
        loop {
            let is_ready = self.require_ready().is_ok() && self.is_current();
            let (revoked, latest) = {
                let state = &self.machine.read().state;
                self.endpoint.level().hear(state.level());
                self.recent_cursors.note(state.cursor());
                // Labs wake with the aggregators, since a lab's own departure is news to its nodes.
                let latest = [Role::Aggregator, Role::Gateway].map(|role| {
                    (role, Cursor { revision: state.last_revocation(role), ..state.cursor() })
                });
                let seen = std::mem::replace(&mut shut_out_at, latest[0].1);
                ((seen != shut_out_at).then(|| state.shut_out()), latest)
            };
            self.log.witness().keep_in_place();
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
