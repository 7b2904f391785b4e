//! Changes wait while an [old machine](crate::storage::old_machines) could answer without them.

use std::sync::Arc;

use api::{Problem, StoppedMachines};
use axum::Json;
use axum::extract::{Request, State};
use axum::http::HeaderMap;
use axum::middleware::Next;
use axum::response::Response;

use super::context::CuratorApi;
use crate::unlisted_nodes::{reason_to_hold_changes, unlisted_callers};

/// For every path that changes deposits. A block must take effect here at once, so the policy has none.
pub async fn hold_changes(
    State(api): State<Arc<CuratorApi>>,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    if !request.method().is_safe()
        && let Some(reason) = reason_to_hold_changes(&api.driver)
    {
        api.authorize(request.headers())?;
        return Err(Problem::unavailable(format!("nothing was changed: {reason}")));
    }
    Ok(next.run(request).await)
}

/// `DELETE /v1/old-machines`.
pub async fn take_as_stopped(
    State(api): State<Arc<CuratorApi>>,
    headers: HeaderMap,
) -> Result<Json<StoppedMachines>, Problem> {
    api.authorize(&headers)?;
    let storage = api.driver.storage();
    let unlisted = unlisted_callers(&api.driver);
    let mut nodes = Vec::from_iter(unlisted.iter().map(|caller| caller.key.name.clone()));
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
