//! `POST /web/searches`: a few searches in one request, since a browser opens only six connections.
//!
//! The body has the gzipped body of each search, after its length in four bytes, the lowest first.
//! The reply has two lines for each: its status and `Retry-After`, and its body.

use std::sync::Arc;

use api::Problem;
use axum::body::{Body, Bytes};
use axum::extract::{Request, State};
use axum::http::{HeaderValue, header, request};
use axum::response::Response;
use net::http::{Expiry, Outlet};

use super::gzip::PackedLater;
use super::{Gateway, caller, search_endpoint};

const MAX_SEARCHES: usize = 4;

/// Each search is admitted, charged and counted as if it had come alone. The earliest deadline holds for all.
/// A bundle that is refused as a whole counts as one refusal, since it may not have been read.
pub(super) async fn search(State(gateway): State<Arc<Gateway>>, request: Request) -> Response {
    let (gateway, (head, body)) = (&gateway, request.into_parts());
    caller::serve(gateway, Request::from_parts(head.clone(), body), |mut caller, body| async move {
        let bodies = caller.read(gateway, body, split).await?;
        let head = head_of_each(head, bodies.len());
        let searching = bodies.into_iter().map(|body| {
            let request = Request::from_parts(head.clone(), Body::from(body));
            search_endpoint::search(State(gateway.clone()), request)
        });
        let (mut lines, mut expiries) = (Vec::new(), Vec::<Expiry>::new());
        for response in futures::future::join_all(searching).await {
            let (mut head, body) = response.into_parts();
            let wait = head.headers.get(header::RETRY_AFTER).map_or(&[][..], HeaderValue::as_bytes);
            let body = axum::body::to_bytes(body, usize::MAX).await.expect("it is in memory");
            let status = head.status.as_str().as_bytes();
            caller.claim_more(2 * body.len())?;
            for part in [status, b" ", wait, b"\n", body.trim_ascii_end(), b"\n"] {
                lines.extend_from_slice(part);
            }
            expiries.extend(head.extensions.remove::<Expiry>());
        }
        let mut response = caller.reply(lines)?;
        let witnesses = expiries.iter().flat_map(|it| it.witnesses.clone()).collect();
        if let Some(expiry) = expiries.into_iter().min_by_key(|it| it.at) {
            response.extensions_mut().insert(Expiry { witnesses, ..expiry });
        }
        Ok(response)
    })
    .await
    .unwrap_or_else(|problem| gateway.batches.count(Err(problem)))
}

/// So many answers share the socket, and are packed together.
fn head_of_each(mut head: request::Parts, count: usize) -> request::Parts {
    head.extensions.insert(PackedLater);
    head.headers.insert(header::CONTENT_ENCODING, HeaderValue::from_static("gzip"));
    head.extensions.get_mut::<Outlet>().expect("the server measures every connection").room /=
        count;
    head
}

fn split(mut rest: &[u8]) -> Result<Vec<Bytes>, Problem> {
    let mut bodies = Vec::new();
    while bodies.len() < MAX_SEARCHES
        && let Some((length, after)) = rest.split_first_chunk()
        && let Some((body, after)) = after.split_at_checked(u32::from_le_bytes(*length) as usize)
    {
        bodies.push(Bytes::copy_from_slice(body));
        rest = after;
        if rest.is_empty() {
            return Ok(bodies);
        }
    }
    Err(Problem::bad_request("only the web page uses this path; send a search to /v1/search"))
}

#[cfg(test)]
mod tests {
    use super::split;

    #[test]
    fn a_bundle_has_one_to_four_whole_bodies() {
        let one = b"\x02\0\0\0ab";
        assert_eq!(split(&one.repeat(4)).unwrap(), ["ab"; 4]);
        for faulty in [&one.repeat(5)[..], &[], &one[..5], &one.repeat(2)[..8], &[255; 9]] {
            assert!(split(faulty).is_err());
        }
    }
}
