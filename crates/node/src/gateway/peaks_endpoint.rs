//! `GET /v1/peaks`: sends an errand to a hit's lab.

use std::sync::Arc;

use api::{HitPeaks, PeaksRequest, Problem};
use axum::Json;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::HeaderMap;
use search::{Errand, Showing};

use super::Gateway;
use super::search_endpoint::authenticate;

pub(super) async fn peaks(
    State(gateway): State<Arc<Gateway>>,
    headers: HeaderMap,
    request: Result<Query<PeaksRequest>, QueryRejection>,
) -> Result<Json<HitPeaks>, Problem> {
    let researcher = authenticate(&gateway, &headers)?;
    let Query(PeaksRequest { lab, deposit, index }) = request.map_err(|error| {
        Problem::bad_request(format!("{error}; give a hit's lab, deposit and index"))
    })?;
    let roster = gateway.knowledge.read().view.roster().clone();
    let member = (roster.iter().find(|member| *member.name == lab))
        .ok_or_else(|| Problem::not_found("no member lab has that name"))?;
    if gateway.knowledge.read().view.is_suspended(member.id) {
        return Err(Problem::forbidden(format!("the administrator has suspended {lab}")));
    }
    let not_held =
        || Problem::not_found(format!("{lab} holds no entry {index} in deposit {deposit}"));
    // The lab itself may not have heard of a retirement yet.
    if member.retired.contains(&deposit) {
        return Err(not_held());
    }

    let groups = gateway.knowledge.read().groups_of(&researcher);
    let errand =
        Errand { researcher: (*researcher).into(), groups, lab: member.id, deposit, index };
    let showing = gateway.switchboard.tell(|desk, now| desk.send_errand(errand, now));
    match tokio::time::timeout(Errand::PATIENCE, showing).await {
        Ok(Ok(Showing::Peaks(peaks))) => Ok(Json(HitPeaks::of(&peaks))),
        Ok(Ok(Showing::Withheld)) => {
            Err(Problem::forbidden(format!("{lab} does not show the peaks of its hits")))
        }
        Ok(Ok(Showing::Declined)) => {
            let contact = Some(&*member.contact).filter(|contact| !contact.is_empty());
            Err(Problem::forbidden(format!(
                "{lab} shows peaks, if at all, only to researchers whom it trusts; ask {}",
                contact.unwrap_or("the mesh's administrator")
            )))
        }
        Ok(Ok(Showing::Rationed(seconds))) => {
            let minutes = seconds.div_ceil(60);
            let detail = format!("{lab} rations its peaks; ask again in {minutes} min");
            Err(Problem::too_many_requests(detail).with_retry_after(seconds))
        }
        Ok(Ok(Showing::NotHeld)) => Err(not_held()),
        Ok(Ok(Showing::Unavailable) | Err(_)) | Err(_) => {
            Err(Problem::unavailable(format!("{lab} is not answering; try again")))
        }
    }
}
