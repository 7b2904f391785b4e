//! Where a client connects, as whom, and whom it trusts.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use reqwest::Url;
use reqwest::header::{AUTHORIZATION, HeaderMap, HeaderValue};
use rustls::crypto::CryptoProvider;
use rustls::crypto::ring::{self, kx_group};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;

use crate::Error;

/// Told why, each time that a request will be made again.
pub type RetryListener = Arc<dyn Fn(&str) + Send + Sync>;

/// The nodes to call, the token to show them, and how to know them.
#[derive(Clone)]
pub struct Credentials {
    /// Nodes that can stand in for each other, in the order to try them.
    pub urls: Vec<String>,
    pub token: String,
    /// A PEM file with the mesh's certificate authority. The system's are trusted too.
    pub authority: Option<PathBuf>,
    /// How long to keep trying while nothing succeeds.
    pub time_limit: Duration,
    pub on_retry: RetryListener,
}

impl Credentials {
    pub fn new(urls: Vec<String>, token: impl Into<String>) -> Self {
        Self {
            urls,
            token: token.into(),
            authority: None,
            time_limit: Duration::from_secs(60),
            on_retry: Arc::new(|_| {}),
        }
    }

    pub(crate) fn http_client(&self) -> Result<reqwest::Client, Error> {
        let mut bearer = HeaderValue::try_from(format!("Bearer {}", self.token.trim()))
            .map_err(|_| Error::BadToken)?;
        bearer.set_sensitive(true);
        self.http_client_with(HeaderMap::from_iter([(AUTHORIZATION, bearer)]))
    }

    pub(crate) fn http_client_with(&self, headers: HeaderMap) -> Result<reqwest::Client, Error> {
        if self.urls.is_empty() {
            return Err(Error::NoAddress);
        }
        let mut needs_tls = false;
        for url in &self.urls {
            needs_tls |= uses_tls(url)?;
        }

        let mut builder = reqwest::Client::builder()
            .default_headers(headers)
            .user_agent(concat!("spectramesh/", env!("CARGO_PKG_VERSION")))
            .connect_timeout(Duration::from_secs(10))
            .redirect(reqwest::redirect::Policy::none())
            .no_proxy()
            .tls_backend_preconfigured(self.tls_config(needs_tls)?);
        for url in self.urls.iter().filter_map(|url| Url::parse(url).ok()) {
            if let Some(route) = crate::proxied::route_to(&url)? {
                builder = builder.proxy(route);
            }
        }
        builder.build().map_err(|error| Error::Tls(error.to_string()))
    }

    pub(crate) fn tls_config(&self, needs_tls: bool) -> Result<rustls::ClientConfig, Error> {
        let mut roots = rustls::RootCertStore::empty();
        if needs_tls {
            roots.add_parsable_certificates(rustls_native_certs::load_native_certs().certs);
        }
        if let Some(path) = self.authority.as_ref().filter(|_| needs_tls) {
            let own: Vec<_> = CertificateDer::pem_file_iter(path)
                .and_then(Iterator::collect)
                .map_err(|error| Error::Tls(format!("{}: {error}", path.display())))?;
            roots.add_parsable_certificates(own);
        }
        // Starting with one that the nodes lack would cost a round trip.
        let kx_groups = vec![kx_group::X25519, kx_group::SECP256R1, kx_group::SECP384R1];
        #[allow(deprecated, reason = "the post-quantum provider needs cmake to build")]
        let provider = Arc::new(CryptoProvider { kx_groups, ..ring::default_provider() });
        let versions = rustls::ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .map_err(|error| Error::Tls(error.to_string()))?;
        Ok(versions.with_root_certificates(roots).with_no_client_auth())
    }
}

fn uses_tls(address: &str) -> Result<bool, Error> {
    let url = Url::parse(address).map_err(|_| Error::BadAddress(address.to_owned()))?;
    // No proxy is used for these, which would see the token.
    let is_loopback = url.host_str().is_some_and(proxy::is_this_machine);
    match url.scheme() {
        "https" => Ok(true),
        "http" if is_loopback => Ok(false),
        "http" => Err(Error::Unencrypted(address.to_owned())),
        _ => Err(Error::BadAddress(address.to_owned())),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_token_goes_in_the_clear_only_to_this_machine() {
        for local in ["http://127.0.0.9:1", "http://localhost:7400/", "http://[::1]:80"] {
            assert!(matches!(uses_tls(local), Ok(false)), "{local}");
        }
        assert!(matches!(uses_tls("https://mesh.example.org"), Ok(true)));
        assert!(matches!(uses_tls("http://mesh.example.org"), Err(Error::Unencrypted(_))));
        assert!(matches!(uses_tls("localhost:7400"), Err(Error::BadAddress(_))));
    }
}
