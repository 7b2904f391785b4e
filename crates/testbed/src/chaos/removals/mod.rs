//! Labs leave, and the administrator revokes tokens, members of a group and labs, while the
//! directory goes back to its backups. A probe keeps asking every gateway about each of them.

mod check;

use std::ops::Range;
use std::time::Duration;

use api::{DeclineCause, Permission, PolicyChange, QuerySpectrum, SearchAnswer, SearchRequest};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::sleep;

pub use self::check::violations;
use super::access;
use super::stage::{Lab, RETRY_PAUSE, Stage};
use crate::checker::{FRESHNESS, Promise};

/// The mesh has these labs beyond those that get deposits and faults. One leaves, and one is revoked.
pub const DEPARTING_LABS: u32 = 2;
/// So many tokens are revoked in a run, and as many researchers are taken out of a group.
const OF_EACH_KIND: usize = 3;
/// The places of those researchers follow the ones that `access` uses.
const FIRST_RESEARCHER: usize = 3;
pub const RESEARCHERS: usize = FIRST_RESEARCHER + 2 * OF_EACH_KIND;
/// One lab trusts this group, and answers only standard searches from the other.
const TRUSTED_GROUP: &str = "core";
const OTHER_GROUP: &str = "visitors";
/// The first removal of each kind comes before the first restore.
const EARLY: Range<Duration> = Duration::from_secs(2)..Duration::from_secs(8);
const BETWEEN_PROBES: Duration = Duration::from_millis(500);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);

/// What is removed. Researchers and labs are given by their places in the mesh.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Subject {
    Token { researcher: usize },
    GroupMember { researcher: usize, trusting_lab: usize },
    LeavingLab { lab: usize },
    RevokedLab { lab: usize },
}

/// One removal, and all that was seen of it.
pub struct Removal {
    pub subject: Subject,
    pub first_sent: Duration,
    /// Each time that the command was given: from its first sending until it was confirmed.
    pub commands: Vec<Range<Duration>>,
    pub probes: Vec<Probe>,
}

/// A gateway's reply that showed whether the removal was in force.
pub struct Probe {
    pub gateway: String,
    pub during: Range<Duration>,
    pub effect: Effect,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effect {
    InForce,
    NotInForce,
    /// Not in force, in an answer which admits that its gateway has lost the directory.
    StaleView,
}

impl Subject {
    /// The lab that is no member afterwards.
    pub fn departing_lab(self) -> Option<usize> {
        match self {
            Subject::LeavingLab { lab } | Subject::RevokedLab { lab } => Some(lab),
            Subject::Token { .. } | Subject::GroupMember { .. } => None,
        }
    }
}

/// Makes the groups, and says what is to be removed when, counted from the start of the faults.
pub async fn prepare(
    stage: &Stage,
    seed: u64,
    run: Duration,
) -> anyhow::Result<Vec<(Duration, Subject)>> {
    let mut random = ChaCha8Rng::seed_from_u64(seed);
    random.set_stream(200);
    let mut moment = |turn: usize| {
        let latest = if turn == 0 { EARLY.end } else { run.saturating_sub(FRESHNESS) };
        random.random_range(EARLY.start..latest.max(EARLY.end)).min(run / 10 * 9)
    };
    let [leaving, revoked] = [0, 1].map(|turn| stage.departing_labs[turn].place);
    let mut schedule = vec![
        (moment(0), Subject::LeavingLab { lab: leaving }),
        (moment(0), Subject::RevokedLab { lab: revoked }),
    ];
    for turn in 0..OF_EACH_KIND {
        schedule.push((moment(turn), Subject::Token { researcher: FIRST_RESEARCHER + turn }));
    }
    let Some(lab) = access::chosen_labs(stage).pop() else { return Ok(schedule) };
    let members = FIRST_RESEARCHER + OF_EACH_KIND..RESEARCHERS;
    make_groups(stage, lab, members.clone()).await?;
    schedule.extend(members.enumerate().map(|(turn, researcher)| {
        (moment(turn), Subject::GroupMember { researcher, trusting_lab: lab.place })
    }));
    Ok(schedule)
}

async fn make_groups(stage: &Stage, lab: &Lab, members: Range<usize>) -> anyhow::Result<()> {
    let names: Vec<_> = members.map(|researcher| stage.researcher_name(researcher)).collect();
    let mut change = PolicyChange::default();
    for (group, permission) in
        [(TRUSTED_GROUP, Permission::Trusted), (OTHER_GROUP, Permission::Standard)]
    {
        stage.mesh.directory()?.set_group(group, &names, true).await?;
        change.groups.insert(group.to_owned(), Some(permission));
    }
    access::set_policy(stage, lab, &change).await
}

/// Makes one removal after `delay`, and probes it until the stage is closed.
pub async fn exercise(stage: &Stage, delay: Duration, subject: Subject) {
    let first_sent = stage.now() + delay;
    let place = {
        let removals = &mut stage.history().removals;
        removals.push(Removal { subject, first_sent, commands: Vec::new(), probes: Vec::new() });
        removals.len() - 1
    };
    let probing = async {
        for gateway in (0..stage.gateways.len()).cycle().take_while(|_| !stage.is_closed()) {
            sleep(BETWEEN_PROBES).await;
            let probe = probe(stage, subject, gateway).await;
            stage.history().removals[place].probes.extend(probe);
        }
    };
    let commanding = async {
        sleep(delay).await;
        command(stage, place).await;
        while !stage.is_closed() {
            sleep(RETRY_PAUSE).await;
            if stage.history().removals[place].was_seen_undone() {
                command(stage, place).await;
            }
        }
    };
    tokio::join!(probing, commanding);
    check_repeating(stage, place).await;
}

impl Removal {
    /// Only this makes its owner repeat it, so that the mesh must keep it by itself until then.
    fn was_seen_undone(&self) -> bool {
        let Some(last) = self.commands.last() else { return false };
        let mut since =
            self.probes.iter().filter(|probe| last.end + FRESHNESS <= probe.during.start);
        since.any(|probe| probe.effect == Effect::NotInForce)
    }
}

/// Once the faults are over, repeating the command must work, whatever has been forgotten.
async fn check_repeating(stage: &Stage, place: usize) {
    command(stage, place).await;
    let subject = stage.history().removals[place].subject;
    for gateway in 0..stage.gateways.len() {
        let is_in_force = stage.eventually(async || {
            let probe = probe(stage, subject, gateway).await;
            let effect = probe.as_ref().map(|probe| probe.effect);
            stage.history().removals[place].probes.extend(probe);
            let name = &stage.gateways[gateway].name;
            let lack = || format!("at the end, {subject:?} is {effect:?} at {name}");
            (effect == Some(Effect::InForce)).then_some(()).ok_or_else(lack)
        });
        if let Err(detail) = is_in_force.await {
            return stage.history().violations.push(Promise::Removed.broken(detail));
        }
    }
}

/// Gives the command until it is confirmed.
async fn command(stage: &Stage, place: usize) {
    let (subject, sent) = (stage.history().removals[place].subject, stage.now());
    while let Err(reason) = send(stage, subject).await {
        if stage.is_out_of_time() {
            return stage.fail(format!("{subject:?} was never removed: {reason:#}"));
        }
        sleep(RETRY_PAUSE).await;
    }
    stage.note(format_args!("{subject:?} is removed, sent at {sent:.3?}"));
    stage.history().removals[place].commands.push(sent..stage.now());
}

async fn send(stage: &Stage, subject: Subject) -> anyhow::Result<()> {
    let (directory, labs) = (stage.mesh.directory()?, &stage.mesh.file.labs);
    match subject {
        Subject::Token { researcher } => {
            directory.revoke_researcher(&stage.researcher_name(researcher)).await?;
        }
        Subject::GroupMember { researcher, .. } => {
            directory.set_group(TRUSTED_GROUP, &[stage.researcher_name(researcher)], false).await?;
        }
        Subject::RevokedLab { lab } => directory.revoke_lab(&labs[lab].name).await?,
        Subject::LeavingLab { lab } => {
            stage.curator(&stage.departing_labs[lab - stage.labs.len()]).leave(0).await?;
        }
    }
    Ok(())
}

/// One search that the removal would stop. `None` if the reply shows neither one thing nor the other.
async fn probe(stage: &Stage, subject: Subject, gateway: usize) -> Option<Probe> {
    let (researcher, lab) = match subject {
        Subject::Token { researcher } => (researcher, 0),
        Subject::GroupMember { researcher, trusting_lab } => (researcher, trusting_lab),
        Subject::LeavingLab { lab } | Subject::RevokedLab { lab } => (0, lab),
    };
    let lab = &stage.mesh.file.labs[lab].name;
    let first_file = stage.history().files_of(lab).next()?;
    let spectrum = stage.history().files[first_file].content.entry(0).spectrum;
    let request = SearchRequest {
        spectra: vec![QuerySpectrum::new("", spectrum)],
        // A search cannot name a lab that is no member.
        labs: subject.departing_lab().is_none().then(|| vec![lab.clone()]),
        k: Some(11),
        ..SearchRequest::default()
    };
    let sent = stage.now();
    let reply = stage.probe(researcher, gateway, &request, PROBE_TIMEOUT).await?;
    let effect = effect_of(subject, lab, reply.status, serde_json::from_slice(&reply.body).ok())?;
    Some(Probe { gateway: stage.gateways[gateway].name.clone(), during: sent..stage.now(), effect })
}

fn effect_of(
    subject: Subject,
    lab: &str,
    status: u16,
    answer: Option<SearchAnswer>,
) -> Option<Effect> {
    let is_token = matches!(subject, Subject::Token { .. });
    if is_token && status == 401 {
        return Some(Effect::InForce);
    }
    let coverage = answer?.coverage;
    if is_token || coverage.covered.contains_key(lab) {
        return Some(if coverage.stale_members { Effect::StaleView } else { Effect::NotInForce });
    }
    let is_in_force = match subject.departing_lab() {
        Some(_) => !coverage.missing.contains_key(lab),
        None => coverage.declined.iter().any(|declined| declined.cause == DeclineCause::Options),
    };
    is_in_force.then_some(Effect::InForce)
}
