//! The commands of release 0.3.0 and earlier change nothing, since they could remove another deposit
//! than was meant, or bring a withdrawn run back. They may only restore a lost deposit, whose entries
//! no other readers may give.

use api::Problem;
use axum::extract::Request;
use axum::http::{HeaderMap, Method, header::USER_AGENT};
use axum::middleware::Next;
use axum::response::Response;

use super::error::DepositError;

pub fn has_sent(headers: &HeaderMap) -> bool {
    let agent = headers.get(USER_AGENT).map(|it| it.as_bytes());
    let minor = agent.and_then(|it| it.strip_prefix(b"spectramesh/0."));
    matches!(minor, Some([b'0'..=b'3', b'.', ..]))
}

/// An upload passes, and is refused once it has proved to be no restoration.
pub async fn refuse_changes(request: Request, next: Next) -> Result<Response, Problem> {
    if has_sent(request.headers()) && ![Method::GET, Method::POST].contains(request.method()) {
        return Err(DepositError::DroppedCommand.into());
    }
    Ok(next.run(request).await)
}
