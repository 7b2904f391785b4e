//! An authority and the nodes that it certifies.

use net::{Authority, Connection, Endpoint, Identity, NetConfig, Role, Service};
use spectra::LabId;
use tempfile::TempDir;

pub struct Members {
    pub authority: Authority,
    pub dir: TempDir,
}

impl Members {
    pub fn new() -> Self {
        Self { authority: Authority::generate().unwrap(), dir: TempDir::new().unwrap() }
    }

    pub fn config(&self, identity: &Identity) -> NetConfig {
        let credentials = self.authority.issue(identity, &["localhost".into()]).unwrap();
        credentials.save(&self.dir.path().join(&identity.name)).unwrap()
    }

    pub fn node(&self, role: Role, name: &str) -> Endpoint {
        Endpoint::new(&self.config(&Identity::node(role, name))).unwrap()
    }

    pub fn lab(&self, name: &str, id: u32) -> Endpoint {
        Endpoint::new(&self.config(&Identity::lab(name, LabId(id), format!("lab-{id}")))).unwrap()
    }
}

/// The dialer's end and the acceptor's.
pub async fn connect(
    dialer: &Endpoint,
    acceptor: &Endpoint,
    service: Service,
) -> net::Result<(Connection, Connection)> {
    let mut listener = acceptor.listen("127.0.0.1:0").await?;
    let dialled = dialer.dial(&listener.local_addr().to_string(), service).await?;
    Ok((dialled, listener.accept().await))
}
