//! `GET` and `PATCH /v1/policy`, for the lab's curators.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use api::{BlockSpread, LabPolicy, PolicyChange, PolicyVersion, Problem, Sightings};
use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};
use axum::{Extension, Json};
use compact_str::CompactString;
use search::{Permission, PolicyEdit, SightingsFor};

use super::context::CuratorApi;
use crate::machine::{Refusal, Request, Response};
use crate::unlisted_nodes::{beyond_peers, unlisted_callers};

const MAX_BODY_BYTES: usize = 1 << 20;
const BODY_TIMEOUT: Duration = Duration::from_secs(30);
const WAIT_FOR_DIRECTORY: Duration = Duration::from_secs(5);
/// The largest that a TOML file can hold.
const MAX_BUDGET: u64 = i64::MAX as u64;

/// Whether the mesh is known to turn this node away.
pub type IsRevoked = Arc<dyn Fn() -> bool + Send + Sync>;

pub async fn show(
    State(api): State<Arc<CuratorApi>>,
    headers: HeaderMap,
) -> Result<Json<LabPolicy>, Problem> {
    api.authorize(&headers)?;
    Ok(Json(describe(&api, Vec::new())))
}

pub async fn version(
    State(api): State<Arc<CuratorApi>>,
    headers: HeaderMap,
) -> Result<Json<PolicyVersion>, Problem> {
    api.authorize(&headers)?;
    api.driver.request(Request::HearPolicies).await?;
    let version = api.driver.query(|machine| machine.policy_version().clone());
    Ok(Json(PolicyVersion(version.0.into_iter().map(|(author, n)| (author.into(), n)).collect())))
}

pub async fn spread(
    State(api): State<Arc<CuratorApi>>,
    headers: HeaderMap,
) -> Result<Json<BlockSpread>, Problem> {
    api.authorize(&headers)?;
    Ok(Json(api.spread.wait().await))
}

pub async fn change(
    State(api): State<Arc<CuratorApi>>,
    Extension(is_revoked): Extension<IsRevoked>,
    headers: HeaderMap,
    body: Body,
) -> Result<(StatusCode, Json<LabPolicy>), Problem> {
    api.authorize(&headers)?;
    let change = read(body).await?;
    let before = describe(&api, Vec::new());
    let (names_its_version, loosens) = (change.based_on.is_some(), change.loosens(&before));
    let must_last = change.blocks_anyone() || change.may_restrict(&before);
    let edit = to_edit(change)?;
    if loosens && !names_its_version {
        return Err(needs_version());
    }
    let outcome = match api.driver.request(Request::ChangePolicy(edit)).await {
        // It loosens a decision that this node has only just heard of.
        Err(Refusal::PolicyOvertaken) if !names_its_version => return Err(needs_version()),
        outcome => outcome,
    };
    let Response::PolicyChanged(unreached) = outcome? else {
        unreachable!("a change of policy is answered with the peers that lack it")
    };
    // Only now, so that a leaf that is wrong about it stands in the way of no block.
    if is_revoked() {
        return Err(Problem::forbidden(
            "this node's key has been revoked, so the change is saved on this machine alone, which \
             nobody searches. Give it at the lab's present node",
        ));
    }
    let (is_recorded, unlisted) = match must_last {
        true => tokio::join!(
            async { api.driver.request(Request::RecordPolicy).await.is_ok() },
            unlisted_nodes(&api)
        ),
        false => (true, Some(Vec::new())),
    };
    let unrecorded = !is_recorded || unlisted.is_none();
    let addresses = unreached.into_iter().map(|peer| api.driver.peers()[peer].address.clone());
    let handover = api.driver.storage().old_machines.open_handover();
    let replaced = handover.map(|_| "the machine that this one replaces".to_owned());
    // The directory leaves out a revoked node, of which a gateway that is cut off may not know.
    let dropped = unlisted_callers(&api.driver).into_iter().map(|it| it.key.name);
    let names = BTreeSet::from_iter(unlisted.into_iter().flatten().chain(dropped));
    let untold = Vec::from_iter(addresses.chain(names).chain(replaced));
    let status = if untold.is_empty() { StatusCode::OK } else { StatusCode::ACCEPTED };
    Ok((status, Json(LabPolicy { unrecorded, ..describe(&api, untold) })))
}

/// The lab's nodes that this one's `peers` leave out, or nothing if the directory does not say.
async fn unlisted_nodes(api: &CuratorApi) -> Option<Vec<String>> {
    let asking = tokio::time::timeout(WAIT_FOR_DIRECTORY, api.directory.other_nodes());
    Some(beyond_peers(&api.driver, asking.await.ok()?.ok()?))
}

/// `DELETE /v1/policy/losses`.
pub async fn accept_loss(
    State(api): State<Arc<CuratorApi>>,
    headers: HeaderMap,
) -> Result<Json<LabPolicy>, Problem> {
    api.authorize(&headers)?;
    api.driver.request(Request::CatchUp).await?;
    api.driver.request(Request::AcceptLostPolicy).await?;
    tracing::warn!("a curator has given up any lost changes of the policy");
    Ok(Json(describe(&api, Vec::new())))
}

/// No node can tell a request that was held up from one that means to lift a later block.
fn needs_version() -> Problem {
    Problem::new(
        StatusCode::PRECONDITION_REQUIRED,
        "this change loosens the policy, so it needs `based_on`: read GET /v1/policy/version, and \
         give its answer in that field. Nothing was changed",
    )
}

fn describe(api: &CuratorApi, unreached_nodes: Vec<String>) -> LabPolicy {
    let listed = |(name, given): (&CompactString, &Permission)| (name.to_string(), to_api(*given));
    let lost_changes = api.driver.status().borrow().has_lost_policy;
    api.access.with(|access| LabPolicy {
        lab: api.lab.clone(),
        everyone: to_api(access.policy.everyone),
        groups: access.policy.real_groups().map(listed).collect(),
        researchers: access.policy.researchers.iter().map(listed).collect(),
        sightings: match access.policy.sightings().unwrap_or_default() {
            SightingsFor::Nobody => Sightings::Off,
            SightingsFor::Trusted => Sightings::Trusted,
            SightingsFor::Everyone => Sightings::Everyone,
        },
        daily_budget: access.budgets.limit,
        unreached_nodes,
        unrecorded: false,
        lost_changes,
    })
}

async fn read(body: Body) -> Result<PolicyChange, Problem> {
    let bytes = tokio::time::timeout(BODY_TIMEOUT, axum::body::to_bytes(body, MAX_BODY_BYTES))
        .await
        .map_err(|_| Problem::unavailable("the request took too long to arrive; resend it"))?
        .map_err(|_| Problem::bad_request("the body was cut off, or is over 1 MiB"))?;
    serde_json::from_slice(&bytes).map_err(|error| {
        Problem::bad_request(format!(
            "the body is not a change of policy: {:.500}",
            error.to_string()
        ))
    })
}

/// Fails on a name that no researcher or group could have.
fn to_edit(change: PolicyChange) -> Result<PolicyEdit, Problem> {
    let entry = |(name, permission): (String, Option<api::Permission>)| {
        directory::check_name(&name).map_err(|error| {
            Problem::bad_request(format!("{name:.80} is not a valid name: {error}"))
        })?;
        Ok((name.into(), permission.map(from_api)))
    };
    let sightings = change.sightings.map(|chosen| match chosen {
        Sightings::Off => SightingsFor::Nobody,
        Sightings::Trusted => SightingsFor::Trusted,
        Sightings::Everyone => SightingsFor::Everyone,
    });
    let groups = change.groups.into_iter().map(entry).chain(sightings.map(|it| Ok(it.as_entry())));
    // A change that names no version knows of no decision, and so can loosen none.
    let known = change.based_on.unwrap_or_default().0.into_iter();
    Ok(PolicyEdit {
        everyone: change.everyone.map(from_api),
        daily_budget: change.daily_budget.map(|budget| budget.min(MAX_BUDGET)),
        groups: groups.collect::<Result<_, Problem>>()?,
        researchers: change.researchers.into_iter().map(entry).collect::<Result<_, Problem>>()?,
        based_on: Some(search::PolicyVersion(
            known.map(|(author, n)| (author.into(), n)).collect(),
        )),
    })
}

fn from_api(permission: api::Permission) -> Permission {
    match permission {
        api::Permission::Blocked => Permission::Blocked,
        api::Permission::Standard => Permission::Standard,
        api::Permission::Trusted => Permission::Trusted,
    }
}

fn to_api(permission: Permission) -> api::Permission {
    match permission {
        Permission::Blocked => api::Permission::Blocked,
        Permission::Standard => api::Permission::Standard,
        Permission::Trusted => api::Permission::Trusted,
    }
}
