//! `GET /v1/peaks`: sends a fetch of peaks to a hit's lab.

use std::sync::Arc;
use std::time::Duration;

use api::{HitPeaks, PeaksRequest, Problem};
use axum::Json;
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, State};
use axum::http::HeaderMap;
use search::{PeaksFetch, PeaksReply};

use super::caller::authenticate;
use super::{Gateway, directory_reads, freshness};

/// Enough for an election in the directory.
const READ_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) async fn peaks(
    State(gateway): State<Arc<Gateway>>,
    headers: HeaderMap,
    request: Result<Query<PeaksRequest>, QueryRejection>,
) -> Result<Json<HitPeaks>, Problem> {
    let researcher = authenticate_anew(&gateway, &headers).await?;
    let Query(PeaksRequest { lab, deposit, index }) = request.map_err(|error| {
        Problem::bad_request(format!("{error}; give a hit's lab, deposit and index"))
    })?;
    let (member, is_withheld) = {
        let view = &gateway.directory_cache.read().view;
        let member = (view.roster().iter().find(|member| *member.name == lab))
            .ok_or_else(|| Problem::not_found("no member lab has that name"))?;
        (member.clone(), view.withheld(member.id).is_some())
    };
    if gateway.directory_cache.read().view.is_suspended(member.id) {
        return Err(Problem::forbidden(format!("the administrator has suspended {lab}")));
    }
    if is_withheld {
        return Err(Problem::unavailable(format!(
            "the directory cannot yet say which deposits of {lab} are retired; try again later"
        )));
    }
    let not_held =
        || Problem::not_found(format!("{lab} holds no entry {index} in deposit {deposit}"));
    // The lab itself may not have heard of a retirement yet.
    if member.retired.contains(&deposit) || member.is_confirmed && deposit > member.deposits {
        return Err(not_held());
    }

    let groups = gateway.directory_cache.read().groups_of(&researcher);
    let fetch =
        PeaksFetch { researcher: (*researcher).into(), groups, lab: member.id, deposit, index };
    let peaks_reply = gateway.driver.handle(|waiters, now| waiters.fetch_peaks(fetch, now));
    match tokio::time::timeout(PeaksFetch::TIMEOUT, peaks_reply).await {
        Ok(Ok(PeaksReply::Peaks(peaks))) => Ok(Json(HitPeaks::of(&peaks))),
        Ok(Ok(PeaksReply::Withheld)) => Err(Problem::forbidden(format!(
            "{lab} does not show the peaks of its hits; its operator can allow that with \
             `peaks_shown_per_hour`"
        ))),
        Ok(Ok(PeaksReply::Declined)) => {
            let contact = Some(&*member.contact).filter(|contact| !contact.is_empty());
            Err(Problem::forbidden(format!(
                "{lab} shows peaks, if at all, only to researchers whom it trusts; ask {}",
                contact.unwrap_or("the mesh's administrator")
            )))
        }
        Ok(Ok(PeaksReply::OverQuota(seconds))) => {
            let minutes = seconds.div_ceil(60);
            let detail = format!(
                "{lab} has reached its hourly limit for showing peaks; ask again in {minutes} min"
            );
            Err(Problem::too_many_requests(detail).with_retry_after(seconds))
        }
        Ok(Ok(PeaksReply::NotHeld)) => Err(not_held()),
        Ok(Ok(PeaksReply::Unavailable) | Err(_)) | Err(_) => {
            Err(Problem::unavailable(format!("{lab} is not answering; try again")))
        }
    }
}

/// No lab vouches for a fetch, so only a read shows what has been withdrawn, suspended or revoked.
async fn authenticate_anew(gateway: &Gateway, headers: &HeaderMap) -> Result<Arc<str>, Problem> {
    freshness::await_waking(gateway, READ_TIMEOUT).await;
    // A stranger must not make the gateway read.
    authenticate(gateway, headers)?;
    if !directory_reads::renew_within(gateway, READ_TIMEOUT).await {
        return Err(Problem::unavailable(
            "this gateway cannot read the directory, and shows no peaks until it can; try again, \
             or use another gateway",
        ));
    }
    authenticate(gateway, headers)
}
