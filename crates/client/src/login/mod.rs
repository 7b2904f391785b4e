//! A researcher's side of logging in. The mesh's login service speaks with the provider, so nothing
//! here does.

mod saved;

use std::path::Path;
use std::time::{Duration, Instant};

use reqwest::{Method, StatusCode};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use self::saved::SavedLogin;
use crate::{Error, printable, reply_to, request_to};

pub const BEGIN_PATH: &str = "/v1/login";
pub const POLL_PATH: &str = "/v1/login/token";

/// The service may have several calls of its own to make.
const PATIENCE: Duration = Duration::from_secs(90);
/// Gateways hear of a new token within this time.
const TOKEN_SPREADS: Duration = Duration::from_secs(10);

/// What the researcher must do in a browser.
#[derive(Serialize, Deserialize)]
pub struct Challenge {
    /// Whoever has it gets the token, so it is shown to nobody.
    pub ticket: String,
    pub user_code: String,
    pub verification_uri: String,
    /// With the code in it.
    pub verification_uri_complete: Option<String>,
    /// Seconds to wait before asking for the token.
    pub interval: u32,
}

#[derive(Serialize, Deserialize)]
pub struct Poll {
    pub ticket: String,
}

#[derive(Serialize, Deserialize)]
#[serde(tag = "state", rename_all = "snake_case")]
pub enum Progress {
    Pending { interval: u32 },
    Granted(Grant),
}

#[derive(Serialize, Deserialize)]
pub struct Grant {
    pub name: String,
    pub token: String,
    /// In seconds since 1970.
    pub expires: i64,
    pub gateways: Vec<String>,
    /// The certificate of the mesh's authority, as PEM.
    pub authority: String,
}

pub struct LoginService<'a> {
    pub url: &'a str,
    /// A PEM file with an authority to trust beside the system's.
    pub ca: Option<&'a Path>,
}

impl LoginService<'_> {
    pub async fn begin(&self) -> Result<Challenge, Error> {
        self.post(BEGIN_PATH, &serde_json::json!({})).await
    }

    /// Waits until the researcher has answered, or the service says that the code has expired. It
    /// bears with failures for `time_limit`.
    pub async fn finish(&self, begun: &Challenge, time_limit: Duration) -> Result<Grant, Error> {
        let (poll, mut interval) = (Poll { ticket: begun.ticket.clone() }, begun.interval);
        let mut failing_since = None;
        loop {
            tokio::time::sleep(Duration::from_secs(interval.max(1).into())).await;
            let failure = match self.post(POLL_PATH, &poll).await {
                Ok(Progress::Granted(grant)) => return Ok(grant),
                Ok(Progress::Pending { interval: next }) => {
                    (interval, failing_since) = (next, None);
                    continue;
                }
                Err(Error::Rejected(problem)) if problem.is_transient() => Error::Rejected(problem),
                Err(error @ Error::Login(_)) => error,
                Err(error) => return Err(error),
            };
            if failing_since.get_or_insert_with(Instant::now).elapsed() >= time_limit {
                return Err(failure);
            }
            interval = interval.max(1).saturating_mul(2);
        }
    }

    async fn post<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &impl Serialize,
    ) -> Result<T, Error> {
        let url = self.url.trim_end_matches('/');
        let request = request_to(Method::POST, &format!("{url}{path}"), self.ca, PATIENCE)?
            .header("content-type", "application/json")
            .body(serde_json::to_vec(body).expect("it is plain data"));
        let (status, body) = reply_to(request).await.map_err(|reason| {
            match reason.starts_with("invalid peer certificate") {
                true => Error::Untrusted { url: url.to_owned(), reason },
                false => Error::Login(format!("cannot reach the login service at {url}: {reason}")),
            }
        })?;
        let stranger = || {
            Error::Login(format!(
                "{url} does not answer like a login service ({status}); ask the mesh's \
                 administrator for its address, which is not a gateway's"
            ))
        };
        if status.is_success() {
            return serde_json::from_slice(&body).map_err(|_| stranger());
        }
        match serde_json::from_slice::<api::Problem>(&body) {
            Ok(problem) if !matches!(problem.status, 401 | 404 | 405) => {
                let detail = printable(&problem.detail).into_owned();
                Err(api::Problem { detail, ..problem }.into())
            }
            _ => Err(stranger()),
        }
    }
}

/// Waits until no gateway that answers refuses the token. Says whether any has accepted it.
pub async fn await_gateways(credentials: &crate::Credentials) -> bool {
    let accepts = async |gateway: &String| {
        // It costs no budget. A gateway checks the token first, and then that the request names a lab.
        let (url, ca) = (format!("{gateway}/v1/retired"), credentials.authority.as_deref());
        loop {
            let request = request_to(Method::GET, &url, ca, TOKEN_SPREADS).ok()?;
            match request.bearer_auth(&credentials.token).send().await.ok()?.status() {
                StatusCode::UNAUTHORIZED => tokio::time::sleep(Duration::from_millis(200)).await,
                status => return (status == StatusCode::BAD_REQUEST).then_some(()),
            }
        }
    };
    let each = credentials.urls.iter().map(|it| tokio::time::timeout(TOKEN_SPREADS, accepts(it)));
    futures::future::join_all(each).await.contains(&Ok(Some(())))
}
