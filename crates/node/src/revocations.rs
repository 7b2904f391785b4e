//! Shutting out revoked certificates and labs.

use std::time::Duration;

use directory::{Detail, DirectoryClient};
use net::{Endpoint, Revoked};

const POLL: Duration = Duration::from_secs(2);

/// For nodes that need nothing else from the directory.
pub async fn follow(endpoint: Endpoint, replicas: Vec<String>) {
    let directory = DirectoryClient::new(endpoint.clone(), replicas);
    let (mut revoked, mut revision) = (Revoked::default(), 0);
    loop {
        if let Ok(delta) = directory.changes_since(revision, Detail::Revocations).await {
            if delta.add_revocations_to(&mut revoked) {
                endpoint.set_revoked(revoked.clone());
            }
            revision = delta.revision;
            if !delta.complete {
                continue;
            }
        }
        tokio::time::sleep(POLL).await;
    }
}
