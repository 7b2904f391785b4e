//! Changes of policy at some of the labs, and two researchers who keep trying those labs.
//!
//! The first researcher's permission changes again and again. The second may always make standard
//! searches, and soon runs out of budget. The main load comes from a third, whom all labs trust.

pub mod blocks;
mod check;

use std::ops::Range;
use std::time::Duration;

use api::{DeclineCause, Permission, PolicyChange, QuerySpectrum, SearchAnswer, SearchRequest};
use futures::future::join_all;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::time::sleep;

pub use self::check::violations;
use super::stage::{Lab, Stage};
use crate::checker::Promise;
use crate::load::Curator;
use crate::oracle::Deposit;

/// Places among the mesh's researchers.
const CHANGING: usize = 1;
const BUDGETED: usize = 2;
/// In spectra, and so in these researchers' searches.
const BUDGET: u64 = 12;
const TIMEOUT: Duration = Duration::from_secs(6);

/// What happened at one lab.
#[derive(Default)]
pub struct AccessRecord {
    pub lab: usize,
    pub nodes: usize,
    pub changes: Vec<Change>,
    /// Those of the researcher whose permission changes.
    pub searches: Vec<Search>,
    pub budgeted_searches: Vec<Search>,
    /// Every budget started again during the run.
    pub passed_midnight: bool,
}

pub struct Change {
    pub permission: Permission,
    /// From its first sending until all the lab's nodes had confirmed it.
    pub during: Range<Duration>,
}

pub struct Search {
    pub is_standard: bool,
    pub during: Range<Duration>,
    pub outcome: SearchOutcome,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum SearchOutcome {
    /// The answer had a hit from the lab.
    Answered,
    Declined(DeclineCause),
    /// No answer, or one that says nothing of the policy.
    Unknown,
}

/// Every other replicated lab and every fifth of the rest. A lab that blocks anyone is never ruled
/// out by its bins or ceilings, and the others must go on testing that. The last lab is left
/// out, since its hostile nodes keep no policy.
pub fn chosen_labs(stage: &Stage) -> Vec<&Lab> {
    let (replicated, single): (Vec<_>, Vec<_>) =
        stage.labs[..stage.labs.len() - 1].iter().partition(|lab| lab.nodes.len() > 1);
    replicated.into_iter().step_by(2).chain(single.into_iter().step_by(5)).collect()
}

/// Before any fault, and so before either researcher searches.
pub async fn set_budget(stage: &Stage, lab: &Lab) -> anyhow::Result<()> {
    let researchers = [(stage.researcher_name(BUDGETED), Some(Permission::Standard))].into();
    let change = PolicyChange { researchers, daily_budget: Some(BUDGET), ..Default::default() };
    set_policy(stage, lab, &change).await
}

/// Sends a change until all the lab's nodes have it.
pub async fn set_policy(stage: &Stage, lab: &Lab, change: &PolicyChange) -> anyhow::Result<()> {
    stage
        .eventually(async || send_change(stage, lab, 0, change).await)
        .await
        .map_err(anyhow::Error::msg)
}

/// Until the stage is closed. Leaves its record in the history.
pub async fn exercise(stage: &Stage, lab: &Lab, seed: u64) {
    let random = |stream: u64| {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        random.set_stream(1000 + 3 * lab.place as u64 + stream);
        random
    };
    let first_day = day();
    let (changes, searches, budgeted_searches) = tokio::join!(
        keep_changing(stage, lab, random(0)),
        keep_searching(stage, lab, CHANGING, random(1)),
        keep_searching(stage, lab, BUDGETED, random(2)),
    );
    let (nodes, passed_midnight) = (lab.nodes.len(), day() != first_day);
    let record = AccessRecord {
        lab: lab.place,
        nodes,
        changes,
        searches,
        budgeted_searches,
        passed_midnight,
    };
    stage.history().access.push(record);
}

/// Once the mesh has healed, every node must have the last policy that was confirmed.
pub async fn check_final_policies(stage: &Stage) {
    let last_of = |record: &AccessRecord| Some((record.lab, record.changes.last()?.permission));
    let last: Vec<_> = stage.history().access.iter().filter_map(last_of).collect();
    join_all(last.into_iter().map(async |(lab, wanted)| {
        let lab = &stage.labs[lab];
        for (place, node) in lab.nodes.iter().enumerate() {
            let held = curator(stage, lab).policy(place).await.ok().map(|policy| {
                *policy
                    .researchers
                    .get(&stage.researcher_name(CHANGING))
                    .unwrap_or(&policy.everyone)
            });
            if held != Some(wanted) {
                let detail = format!("at the end, {node} says {held:?} and not {wanted:?}");
                stage.history().violations.push(Promise::Access.broken(detail));
            }
        }
    }))
    .await;
}

/// Each change is sent until all nodes have it, so that only one is ever in doubt.
async fn keep_changing(stage: &Stage, lab: &Lab, mut random: ChaCha8Rng) -> Vec<Change> {
    let start = Duration::ZERO..Duration::ZERO;
    let mut changes = vec![Change { permission: Permission::Trusted, during: start }];
    loop {
        sleep(Duration::from_millis(random.random_range(2_000..5_000))).await;
        if stage.is_closed() {
            return changes;
        }
        let mut others = vec![Permission::Blocked, Permission::Standard, Permission::Trusted];
        others.retain(|other| changes.last().is_none_or(|last| last.permission != *other));
        let permission = *others.choose(&mut random).expect("two are left");
        let researchers = [(stage.researcher_name(CHANGING), Some(permission))].into();
        let change = PolicyChange { researchers, ..Default::default() };
        let (sent, first_node) = (stage.now(), random.random_range(0..lab.nodes.len()));
        let attempt = async |node| send_change(stage, lab, node, &change).await;
        if let Err(reason) = stage.try_each_node(lab, first_node, attempt).await {
            stage.fail(format!("{} never took a policy: {reason}", lab.listed.name));
            changes.push(Change { permission, during: sent..Duration::MAX });
            return changes;
        }
        stage.note(format_args!("{} has {permission:?}, sent at {sent:.3?}", lab.listed.name));
        changes.push(Change { permission, during: sent..stage.now() });
    }
}

fn curator<'a>(stage: &'a Stage, lab: &'a Lab) -> Curator<'a> {
    Curator { timeout: TIMEOUT, ..stage.curator(lab) }
}

/// Succeeds only if all the lab's nodes have the change.
async fn send_change(
    stage: &Stage,
    lab: &Lab,
    node: usize,
    change: &PolicyChange,
) -> Result<(), String> {
    let unreached = curator(stage, lab).change_policy(node, change).await?.unreached_nodes;
    if unreached.is_empty() { Ok(()) } else { Err(format!("{unreached:?} could not be told")) }
}

/// One search at a time, of this lab alone, for a copy of an entry of its oldest deposit.
async fn keep_searching(
    stage: &Stage,
    lab: &Lab,
    researcher: usize,
    mut random: ChaCha8Rng,
) -> Vec<Search> {
    let lab = &lab.listed.name;
    let mut searches = Vec::new();
    while !stage.is_closed() {
        sleep(Duration::from_millis(random.random_range(300..1_000))).await;
        let Some(deposit) = oldest_deposit(stage, lab) else { continue };
        let entry = deposit.entry(random.random_range(0..deposit.spectra()));
        let is_standard = researcher == BUDGETED || random.random_bool(0.5);
        let request = SearchRequest {
            spectra: vec![QuerySpectrum::new("", entry.spectrum)],
            labs: Some(vec![lab.clone()]),
            k: (!is_standard).then_some(11),
            ..SearchRequest::default()
        };
        let gateways = Vec::from_iter(0..stage.gateways.len());
        let (gateway, sent) = (gateways.choose(&mut random).expect("there are some"), stage.now());
        let reply = stage.probe(researcher, *gateway, &request, TIMEOUT).await;
        let answer = reply.and_then(|reply| serde_json::from_slice(&reply.body).ok());
        let outcome = answer.map_or(SearchOutcome::Unknown, outcome_of);
        searches.push(Search { is_standard, during: sent..stage.now(), outcome });
    }
    searches
}

/// A withdrawn deposit has no hits, whatever the policy, so searching for it would check nothing.
fn oldest_deposit(stage: &Stage, lab: &str) -> Option<Deposit> {
    let history = stage.history();
    let mut files = history.files.iter().enumerate();
    let (_, oldest) = files.find(|(file, sent)| sent.lab == lab && !history.is_withdrawn(*file))?;
    Some(oldest.content.clone())
}

fn outcome_of(answer: SearchAnswer) -> SearchOutcome {
    if answer.results.iter().any(|result| !result.hits.is_empty()) {
        return SearchOutcome::Answered;
    }
    let declined = answer.coverage.declined.first();
    declined.map_or(SearchOutcome::Unknown, |declined| SearchOutcome::Declined(declined.cause))
}

fn day() -> u64 {
    std::time::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() / 86_400
}
