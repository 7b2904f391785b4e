//! The ports on which the administrator's machine serves HTTP.

use anyhow::ensure;
use net::Endpoint;
use net::http::{HttpListener, TlsFiles};

/// `settings` names those that give the `tls`.
pub(crate) async fn listen(
    address: &str,
    endpoint: &Endpoint,
    tls: Option<TlsFiles>,
    settings: &str,
) -> anyhow::Result<HttpListener> {
    let listener = HttpListener::bind(address, endpoint).await?;
    // The administrator's certificate has no name but that which every lab's has too.
    ensure!(
        tls.is_some() || listener.local_addr().ip().is_loopback(),
        "{address} can be reached from other machines, so give {settings} for HTTPS, or listen on \
         127.0.0.1"
    );
    Ok(tls.into_iter().try_fold(listener, HttpListener::with_tls)?)
}
