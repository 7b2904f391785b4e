//! Errors as RFC 9457 problem bodies.

use std::fmt;

use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{PresentContext, Question, Refusal};

/// Why a request was not served, and what to change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Problem {
    /// Always `about:blank`: the status says what kind of problem this is.
    #[serde(rename = "type", default)]
    pub kind: String,
    /// The name of the status.
    pub title: String,
    pub status: u16,
    /// What went wrong, and what to do about it.
    pub detail: String,
    /// Seconds to wait before trying again; the same as the `Retry-After` header.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retry_after: Option<u32>,
    /// With a 409 for a deposit: what the curator must decide.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub question: Option<Box<Question>>,
    /// With a 412 for a correction: the context that the deposit has now.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub present: Option<Box<PresentContext>>,
    /// With a 503 for an answer that was too long to be held, or written in time: how many spectra or sequences
    /// to send at once.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fits: Option<u16>,
    /// With a 401: the gateway has not heard from the directory lately, so another may know the token.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub stale_members: bool,
    /// For the node's own metrics. It is not sent.
    #[serde(skip)]
    pub refusal: Refusal,
}

impl Problem {
    /// A refusal (429 or 503) always tells the client when to come back: in a second by default.
    pub fn new(status: StatusCode, detail: impl Into<String>) -> Self {
        let is_refusal =
            matches!(status, StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE);
        Self {
            kind: "about:blank".to_owned(),
            title: status.canonical_reason().unwrap_or("Error").to_owned(),
            status: status.as_u16(),
            detail: detail.into(),
            retry_after: is_refusal.then_some(1),
            question: None,
            present: None,
            fits: None,
            stale_members: false,
            refusal: Refusal::Other,
        }
    }

    /// 400: the input is wrong.
    pub fn bad_request(detail: impl Into<String>) -> Self {
        Self::new(StatusCode::BAD_REQUEST, detail)
    }

    /// 401: the token is absent or unknown.
    pub fn unauthorized(detail: impl Into<String>) -> Self {
        Self::new(StatusCode::UNAUTHORIZED, detail)
    }

    /// 403: the caller is known, and may not do this.
    pub fn forbidden(detail: impl Into<String>) -> Self {
        Self::new(StatusCode::FORBIDDEN, detail)
    }

    /// 404.
    pub fn not_found(detail: impl Into<String>) -> Self {
        Self::new(StatusCode::NOT_FOUND, detail)
    }

    /// 413: the input must be split.
    pub fn too_large(detail: impl Into<String>) -> Self {
        Self::new(StatusCode::PAYLOAD_TOO_LARGE, detail)
    }

    /// 429: this caller asks for more than its share.
    pub fn too_many_requests(detail: impl Into<String>) -> Self {
        Self::new(StatusCode::TOO_MANY_REQUESTS, detail).because(Refusal::OverShare)
    }

    /// 503: nobody can be served here just now.
    pub fn unavailable(detail: impl Into<String>) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, detail)
    }

    #[must_use]
    pub fn with_retry_after(self, seconds: u32) -> Self {
        Self { retry_after: Some(seconds), ..self }
    }

    #[must_use]
    pub fn because(self, refusal: Refusal) -> Self {
        Self { refusal, ..self }
    }

    /// If a batch of `sent` spectra or sequences was too large and can be split: how many to try next.
    pub fn smaller_batch(&self, sent: usize) -> Option<usize> {
        let size = self.fits.map(usize::from).or((self.status == 413).then(|| sent.div_ceil(2)))?;
        (sent > 1).then(|| size.clamp(1, sent - 1))
    }

    /// Whether the same request may succeed later, or at another node.
    pub fn is_transient(&self) -> bool {
        matches!(self.status, 408 | 429 | 500..)
    }
}

impl fmt::Display for Problem {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{} ({} {})", self.detail, self.status, self.title)
    }
}

impl std::error::Error for Problem {}

impl Problem {
    pub fn to_http(&self) -> Response<String> {
        let status = StatusCode::from_u16(self.status).unwrap_or(StatusCode::INTERNAL_SERVER_ERROR);
        let mut response = Response::new(serde_json::to_string(self).expect("it is plain data"));
        *response.status_mut() = status;
        let headers = response.headers_mut();
        headers.insert(header::CONTENT_TYPE, HeaderValue::from_static("application/problem+json"));
        if let Some(seconds) = self.retry_after {
            headers.insert(header::RETRY_AFTER, HeaderValue::from(seconds));
        }
        if status == StatusCode::UNAUTHORIZED {
            headers.insert(header::WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        response
    }
}

impl IntoResponse for Problem {
    fn into_response(self) -> Response {
        self.to_http().into_response()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refusals_say_when_to_come_back_and_bad_input_does_not() {
        let refusal = Problem::unavailable("busy").with_retry_after(3).into_response();
        assert_eq!(refusal.status(), 503);
        assert_eq!(refusal.headers()["retry-after"], "3");
        assert_eq!(refusal.headers()["content-type"], "application/problem+json");
        assert_eq!(
            Problem::too_many_requests("slow").into_response().headers()["retry-after"],
            "1"
        );
        assert!(!Problem::bad_request("no").into_response().headers().contains_key("retry-after"));
    }
}
