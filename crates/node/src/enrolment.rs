//! Getting a certificate from the mesh's registrar, and renewing it while the node runs.

use std::fs;
use std::time::{Duration, SystemTime};

use anyhow::{Context, anyhow};
use net::enrolment::{MAX_MESSAGE, SignReply, SignRequest};
use net::{CertificateRequest, Endpoint, NetError, Service, rpc};
use tokio::signal::unix::Signal;

const TIMEOUT: Duration = Duration::from_secs(30);
/// Long enough for a registrar that runs only now and then.
const RENEW_WITHIN: Duration = Duration::from_secs(90 * 24 * 3600);
const CHECK_EVERY: Duration = Duration::from_secs(3600);

pub async fn apply(
    endpoint: &Endpoint,
    registrar: &str,
    request: String,
) -> anyhow::Result<String> {
    let client = rpc::Client::new(endpoint.clone(), registrar, Service::Enrolment, MAX_MESSAGE);
    let decision: SignReply = match client.call(&SignRequest { request }, TIMEOUT).await {
        Err(NetError::Refused(reason)) => Err(reason),
        Err(error @ NetError::Proxy { .. }) => return Err(error.into()),
        reply => {
            reply.context("no answer from the registrar; is `spectramesh admin serve` running?")?
        }
    };
    decision.map_err(|reason| anyhow!("the registrar refused: {reason}"))
}

/// Replaces the certificate's file, and uses it for new connections. Open ones are not disturbed.
pub async fn renew(endpoint: &Endpoint, registrar: &str) -> anyhow::Result<()> {
    let files = endpoint.config();
    let key = fs::read_to_string(&files.key)
        .with_context(|| format!("cannot read {}", files.key.display()))?;
    let certificate =
        apply(endpoint, registrar, CertificateRequest::for_key(&key)?.request).await?;
    Ok(endpoint.install(&certificate)?)
}

pub fn is_due(expires: SystemTime) -> bool {
    expires < SystemTime::now() + RENEW_WITHIN
}

/// At the start, every hour and on SIGHUP: takes up a replaced certificate, and renews one that is
/// near its end.
pub(crate) async fn keep_current(
    endpoint: Endpoint,
    registrar: Option<String>,
    mut hangup: Signal,
) {
    loop {
        match &registrar {
            _ if !is_due(endpoint.expires()) => {}
            None => {
                tracing::warn!("the certificate ends within 90 days, and no `registrar` is set")
            }
            Some(registrar) => match renew(&endpoint, registrar).await {
                Ok(()) => tracing::info!("renewed the certificate"),
                Err(error) => tracing::warn!(error = format!("{error:#}"), "cannot renew"),
            },
        }
        let _ = tokio::time::timeout(CHECK_EVERY, hangup.recv()).await;
        if let Err(error) = endpoint.reload() {
            tracing::warn!(%error, "keeping the previous certificate");
        }
    }
}
