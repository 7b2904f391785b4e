//! A directory replica as a node.

use std::sync::Arc;

use directory::tree::Wishes;
use directory::{Phase, Replica, ReplicaConfig, ReplicaStatus};
use net::http::Monitored;
use net::{Endpoint, Metrics};
use tokio::runtime::Handle;

use crate::config::{DirectoryConfig, NodeConfig};

/// The second keeps up the heartbeats while the first applies a long entry.
pub const RAFT_THREADS: usize = 2;

pub async fn run(
    node: &NodeConfig,
    config: &DirectoryConfig,
    endpoint: Endpoint,
    raft_threads: Option<Handle>,
    shutdown: impl Future<Output = ()>,
) -> anyhow::Result<()> {
    let replica = ReplicaConfig {
        raft_threads,
        replicas: crate::lost_replicas::open_tree(node, &endpoint, Wishes::default())
            .replicas
            .clone(),
        listen: config.listen.clone(),
        ..ReplicaConfig::new(config.slot, node.directory.clone())
    };
    let witness = crate::witness_file::open(node, config);
    let replica = Replica::open(replica, endpoint.clone(), &node.data_dir, witness).await?;
    let reader = Arc::new(StatusReader(replica.status_reader()));
    net::http::serve_status(config.status_listen.as_deref(), &endpoint, reader).await?;
    Ok(replica.run(shutdown).await?)
}

struct StatusReader<Read>(Read);

impl<Read: Fn() -> ReplicaStatus + Send + Sync + 'static> Monitored for StatusReader<Read> {
    fn problem(&self) -> Option<String> {
        let status = self.0();
        (!status.phase.is_serving() || status.awaits_keepers()).then_some(status.waiting_for)
    }

    fn measure(&self, metrics: &mut Metrics) {
        let status = self.0();
        let is_leading = status.phase == Phase::Leading;
        metrics.gauge("directory_leading", "1 at the leader.", u32::from(is_leading));
        metrics.gauge("directory_term", "The Raft term.", status.term);
        metrics.gauge("directory_applied", "The last log entry applied.", status.applied_index);
        metrics.gauge("directory_revision", "The changes that its state holds.", status.revision);
    }
}
