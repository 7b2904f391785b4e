//! Single calls that bear no token of the mesh: to its login service, and to the provider behind that.

use std::path::Path;
use std::time::Duration;

use reqwest::{Method, RequestBuilder, StatusCode};

use crate::{Credentials, Error};

const LONGEST_REPLY: usize = 1 << 20;

/// A request to `url`, under the rules of every client: HTTPS for any other machine, the system's
/// authorities and the one given, the environment's proxy, and no redirects.
pub fn request_to(
    method: Method,
    url: &str,
    authority: Option<&Path>,
    patience: Duration,
) -> Result<RequestBuilder, Error> {
    let authority = authority.map(Path::to_owned);
    let trust = Credentials { authority, ..Credentials::new(vec![url.to_owned()], "") };
    let client = trust.http_client_with(Default::default())?;
    Ok(client.request(method, url).timeout(patience).header("accept", "application/json"))
}

/// The reply's status and body, or why there is none.
pub async fn reply_to(request: RequestBuilder) -> Result<(StatusCode, Vec<u8>), String> {
    let lost = |error: reqwest::Error| crate::failover::root_cause(&error);
    let mut response = request.send().await.map_err(lost)?;
    let mut body = Vec::new();
    while let Some(piece) = response.chunk().await.map_err(lost)? {
        if body.len() + piece.len() > LONGEST_REPLY {
            return Err("its reply is too long".to_owned());
        }
        body.extend(piece);
    }
    Ok((response.status(), body))
}
