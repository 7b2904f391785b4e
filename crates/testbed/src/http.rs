//! HTTP to the nodes of a mesh. Unlike a researcher's client it never retries or backs off, so that
//! what is measured is the mesh.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper::{Method, Request, Response, header};
use hyper_rustls::HttpsConnector;
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::{TokioExecutor, TokioTimer};
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, RootCertStore};

/// Sooner than a node would hang up, which could cross with a request.
pub(crate) const IDLE_LIMIT: Duration = Duration::from_secs(4);

#[derive(Clone, Debug)]
pub struct Http {
    client: Client<HttpsConnector<HttpConnector>, Full<Bytes>>,
    pub(crate) tls: Arc<ClientConfig>,
}

#[derive(Clone, Debug)]
pub struct Reply {
    pub status: u16,
    pub retry_after: bool,
    pub body: Bytes,
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum NoReply {
    #[error("no reply in time")]
    TimedOut,
    #[error("the connection failed: {0}")]
    Broken(String),
}

/// For plain HTTP alone, since it trusts no certificate.
impl Default for Http {
    fn default() -> Http {
        Http::with_roots(RootCertStore::empty())
    }
}

impl Http {
    /// For HTTPS too, to nodes that the authority in this PEM file has certified.
    pub fn trusting(authority: &Path) -> std::io::Result<Http> {
        let mut roots = RootCertStore::empty();
        let certificate =
            CertificateDer::from_pem_file(authority).map_err(std::io::Error::other)?;
        roots.add(certificate).map_err(std::io::Error::other)?;
        Ok(Http::with_roots(roots))
    }

    fn with_roots(roots: RootCertStore) -> Http {
        let tls = ClientConfig::builder_with_provider(Arc::new(net::tls_provider()))
            .with_safe_default_protocol_versions()
            .expect("the provider supports the default versions")
            .with_root_certificates(roots)
            .with_no_client_auth();
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        connector.enforce_http(false);
        let mut client = Client::builder(TokioExecutor::new());
        client.pool_idle_timeout(IDLE_LIMIT).pool_timer(TokioTimer::new());
        let tls = Arc::new(tls);
        Http { client: client.build((connector, tls.clone()).into()), tls }
    }

    pub async fn get(&self, url: &str, token: &str, limit: Duration) -> Result<Reply, NoReply> {
        self.send(Method::GET, url, token, Bytes::new(), limit).await
    }

    pub async fn delete(&self, url: &str, token: &str, limit: Duration) -> Result<Reply, NoReply> {
        self.send(Method::DELETE, url, token, Bytes::new(), limit).await
    }

    pub async fn post(
        &self,
        url: &str,
        token: &str,
        body: Bytes,
        limit: Duration,
    ) -> Result<Reply, NoReply> {
        self.send(Method::POST, url, token, body, limit).await
    }

    pub(crate) async fn send(
        &self,
        method: Method,
        url: &str,
        token: &str,
        body: Bytes,
        limit: Duration,
    ) -> Result<Reply, NoReply> {
        self.exchange(request(method, url, token, body), limit).await
    }

    /// With `If-Match`.
    pub async fn delete_matching(
        &self,
        url: &str,
        token: &str,
        digest: &str,
        limit: Duration,
    ) -> Result<Reply, NoReply> {
        let request = request(Method::DELETE, url, token, Bytes::new());
        self.exchange(with_header(request, "if-match", &format!("\"{digest}\"")), limit).await
    }

    /// An upload that says what its sender has [seen](api::SEEN).
    pub async fn post_as_seen(
        &self,
        url: &str,
        token: &str,
        (body, seen): (Bytes, &api::Removals),
        limit: Duration,
    ) -> Result<Reply, NoReply> {
        let request = request(Method::POST, url, token, body);
        self.exchange(with_header(request, api::SEEN, &seen.as_seen()), limit).await
    }

    async fn exchange(
        &self,
        request: hyper::http::Result<Request<Full<Bytes>>>,
        limit: Duration,
    ) -> Result<Reply, NoReply> {
        within(limit, async { Reply::read(self.client.request(request?).await?).await }).await
    }
}

impl Reply {
    pub(crate) async fn read(response: Response<Incoming>) -> anyhow::Result<Reply> {
        let (head, body) = response.into_parts();
        Ok(Reply {
            status: head.status.as_u16(),
            retry_after: head.headers.contains_key(header::RETRY_AFTER),
            body: body.collect().await?.to_bytes(),
        })
    }
}

pub(crate) fn request(
    method: Method,
    url: &str,
    token: &str,
    body: Bytes,
) -> hyper::http::Result<Request<Full<Bytes>>> {
    let kind = if body.starts_with(b"{") { "json" } else { "octet-stream" };
    Request::builder()
        .method(method)
        .uri(url)
        .header(header::AUTHORIZATION, format!("Bearer {token}"))
        .header(header::CONTENT_TYPE, format!("application/{kind}"))
        .body(Full::new(body))
}

fn with_header(
    request: hyper::http::Result<Request<Full<Bytes>>>,
    name: &'static str,
    value: &str,
) -> hyper::http::Result<Request<Full<Bytes>>> {
    let mut request = request?;
    request.headers_mut().insert(name, value.try_into()?);
    Ok(request)
}

pub(crate) async fn within<T>(
    limit: Duration,
    exchange: impl Future<Output = anyhow::Result<T>>,
) -> Result<T, NoReply> {
    match tokio::time::timeout(limit, exchange).await {
        Ok(reply) => reply.map_err(|error| NoReply::Broken(format!("{error:#}"))),
        Err(_) => Err(NoReply::TimedOut),
    }
}
