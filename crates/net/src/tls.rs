//! A node's TLS settings: version 1.3, AES-128-GCM, and only the mesh's authority trusted.

use std::path::Path;
use std::sync::Arc;
use std::time::SystemTime;

use rustls::client::Resumption;
use rustls::crypto::{CryptoProvider, ring};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{NoServerSessionStorage, WebPkiClientVerifier};
use rustls::sign::SigningKey;
use rustls::{ClientConfig, RootCertStore, ServerConfig};

use crate::authority::founding_level;
use crate::identity::validity_of;
use crate::{Identity, NetConfig, NetError, Result};

pub(crate) struct Tls {
    pub identity: Identity,
    pub expires: SystemTime,
    pub founding_level: u16,
    pub client: Arc<ClientConfig>,
    pub server: Arc<ServerConfig>,
    pub certificate: CertificateDer<'static>,
    pub key: Arc<dyn SigningKey>,
    verifier: Arc<dyn ClientCertVerifier>,
}

impl Tls {
    pub fn load(config: &NetConfig) -> Result<Self> {
        Self::with_chain(config, read_certificates(&config.certificate)?)
    }

    /// Whether a peer with this machine's clock would accept the certificate now.
    pub fn verify(&self) -> Result<()> {
        self.verify_member(&self.certificate)
    }

    /// Whether the mesh's authority has issued the certificate, and it is good now.
    pub fn verify_member(&self, certificate: &CertificateDer<'_>) -> Result<()> {
        self.verifier.verify_client_cert(certificate, &[], UnixTime::now())?;
        Ok(())
    }

    /// `chain` takes the place of the certificate's file, and is not empty.
    pub fn with_chain(config: &NetConfig, chain: Vec<CertificateDer<'static>>) -> Result<Self> {
        let mut roots = RootCertStore::empty();
        let authorities = read_certificates(&config.authority)?;
        let founding_level = founding_level(&authorities[0])
            .map_err(|error| NetError::file(&config.authority, error))?;
        for authority in authorities {
            roots.add(authority).map_err(|error| NetError::file(&config.authority, error))?;
        }
        let roots = Arc::new(roots);
        let key = read_key(&config.key)?;
        let identity = Identity::from_der(&chain[0])
            .map_err(|error| NetError::file(&config.certificate, error))?;
        let (certificate, expires) = (chain[0].clone(), validity_of(&chain[0])?.end);
        let provider = Arc::new(CryptoProvider {
            cipher_suites: vec![ring::cipher_suite::TLS13_AES_128_GCM_SHA256],
            ..provider()
        });

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_root_certificates(roots.clone())
            .with_client_auth_cert(chain.clone(), key.clone_key())
            .map_err(|error| NetError::file(&config.key, error))?;
        // Connections last for days, and every one should show a current certificate.
        client.resumption = Resumption::disabled();

        let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider.clone())
            .build()
            .map_err(NetError::certificate)?;
        let mut server = ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])?
            .with_client_cert_verifier(verifier.clone())
            .with_single_cert(chain, key.clone_key())?;
        server.send_tls13_tickets = 0;
        server.session_storage = Arc::new(NoServerSessionStorage {});

        // The keys go to `records`.
        (client.enable_secret_extraction, server.enable_secret_extraction) = (true, true);
        let (client, server) = (Arc::new(client), Arc::new(server));
        let key = provider.key_provider.load_private_key(key)?;
        Ok(Self { identity, expires, founding_level, client, server, certificate, key, verifier })
    }
}

/// For HTTPS, whose clients show a token and no certificate.
pub(crate) fn public_server(certificate: &Path, key: &Path) -> Result<Arc<ServerConfig>> {
    let mut server = ServerConfig::builder_with_provider(Arc::new(provider()))
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_single_cert(read_certificates(certificate)?, read_key(key)?)
        .map_err(|error| NetError::file(key, error))?;
    // For a refusal in the place of an answer that was already sealed: see `http::reseal`.
    server.enable_secret_extraction = true;
    Ok(Arc::new(server))
}

/// At least one.
fn read_certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>> {
    let certificates: Vec<_> = CertificateDer::pem_file_iter(path)
        .and_then(Iterator::collect)
        .map_err(|error| NetError::file(path, error))?;
    if certificates.is_empty() {
        return Err(NetError::file(path, "it holds no PEM certificate"));
    }
    Ok(certificates)
}

fn read_key(path: &Path) -> Result<PrivateKeyDer<'static>> {
    PrivateKeyDer::from_pem_file(path).map_err(|error| NetError::file(path, error))
}

/// Without the key exchange P-384. A server that has it chooses it, in whatever order it is listed,
/// at many times the work and, for most clients, one more round trip.
#[allow(deprecated, reason = "ring has no post-quantum key exchange, but builds in seconds")]
pub fn provider() -> CryptoProvider {
    let kx_groups = vec![ring::kx_group::X25519, ring::kx_group::SECP256R1];
    CryptoProvider { kx_groups, ..ring::default_provider() }
}
