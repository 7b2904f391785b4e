//! Changes wait while an [old machine](crate::storage::old_machines) could answer without them.

use std::sync::Arc;

use api::{Problem, StoppedMachines};
use axum::Json;
use axum::extract::{Request, State};
use axum::http::{HeaderMap, StatusCode};
use axum::middleware::Next;
use axum::response::Response;

use super::context::CuratorApi;

/// For every path that changes deposits. A block must take effect here at once, so the policy has none.
pub async fn hold_changes(
    State(api): State<Arc<CuratorApi>>,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    if !request.method().is_safe()
        && let Some(handover) = api.driver.storage().old_machines.open_handover()
    {
        api.authorize(request.headers())?;
        return Err(Problem::unavailable(format!("nothing was changed: {handover}")));
    }
    Ok(next.run(request).await)
}

/// A node of two vouches for its contexts alone, and cannot tell that its peer has gone on without it.
pub async fn require_no_unlisted_node(api: &CuratorApi) -> Result<(), Problem> {
    let storage = api.driver.storage();
    let callers = storage.old_machines.callers();
    let unlisted = beyond_peers(api, callers.keys().cloned().collect());
    if unlisted.is_empty() {
        return Ok(());
    }
    if unlisted.iter().all(|name| api.directory.endpoint().has_shut_out(&callers[name]))
        && let Ok(awaited) = api.directory.gateways_lacking_revocations([].into()).await
        && awaited.is_empty()
    {
        storage.blocking(move |disk| disk.old_machines.forget_callers(&unlisted)).await;
        return Ok(());
    }
    let text = format!(
        "nothing was changed: this node's `peers` leave out {}, which could go on answering with the \
         old context. Add it to `peers`, or have the administrator revoke it, or stop it and run \
         `spectramesh lab settle --old-machine-is-stopped`",
        unlisted.join(", ")
    );
    Err(Problem::new(StatusCode::CONFLICT, text))
}

/// Those of the lab's `others` that this node's `peers` leave out. A peer that has never answered
/// has no name here, so it is among them if any other is.
pub fn beyond_peers(api: &CuratorApi, mut others: Vec<String>) -> Vec<String> {
    let named = api.driver.query(|machine| machine.peer_names());
    others.retain(|name| !named.contains(name));
    if others.len() + named.len() > api.driver.peers().len() { others } else { Vec::new() }
}

/// `DELETE /v1/old-machines`.
pub async fn take_as_stopped(
    State(api): State<Arc<CuratorApi>>,
    headers: HeaderMap,
) -> Result<Json<StoppedMachines>, Problem> {
    api.authorize(&headers)?;
    let storage = api.driver.storage();
    let mut nodes = beyond_peers(&api, storage.old_machines.callers().into_keys().collect());
    let unlisted = nodes.clone();
    let saving = storage.blocking(move |disk| {
        disk.old_machines.forget_callers(&unlisted);
        disk.old_machines.end_handover()
    });
    let failure = |error| Problem::unavailable(format!("cannot end the handover: {error}"));
    if storage.unless_hung(0, saving).await?.map_err(failure)? {
        nodes.push(api.directory.endpoint().identity().name.clone());
    }
    tracing::warn!(?nodes, "a curator says that the old machines of these nodes are stopped");
    Ok(Json(StoppedMachines { lab: api.lab.clone(), nodes }))
}
