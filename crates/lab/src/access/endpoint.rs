//! `GET` and `PATCH /v1/policy`, for the lab's curators.

use std::sync::Arc;
use std::time::Duration;

use api::{LabPolicy, PolicyChange, Problem};
use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderMap, StatusCode};

use crate::deposits::http::authorize;
use crate::store::DepositStore;

const MAX_BODY_BYTES: usize = 1 << 20;
const BODY_TIMEOUT: Duration = Duration::from_secs(30);

pub async fn show(
    State(store): State<Arc<DepositStore>>,
    headers: HeaderMap,
) -> Result<Json<LabPolicy>, Problem> {
    authorize(&store, &headers)?;
    Ok(Json(store.access.describe(&store.lab)))
}

pub async fn change(
    State(store): State<Arc<DepositStore>>,
    headers: HeaderMap,
    body: Body,
) -> Result<(StatusCode, Json<LabPolicy>), Problem> {
    authorize(&store, &headers)?;
    let change = read(body).await?;
    // A task of its own, so that a client which hangs up cannot stop it between two steps.
    let changing = tokio::spawn(async move {
        let unreached_nodes = store.change_policy(change).await?;
        let status = if unreached_nodes.is_empty() { StatusCode::OK } else { StatusCode::ACCEPTED };
        Ok((status, Json(LabPolicy { unreached_nodes, ..store.access.describe(&store.lab) })))
    });
    changing.await.map_err(|_| Problem::unavailable("the lab is stopping; try again"))?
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
