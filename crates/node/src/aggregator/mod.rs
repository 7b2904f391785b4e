//! An aggregator of any tier: a relay between whoever dials it and the parents that it dials.
//! It keeps only revocations and the tree on disk, and learns all it needs from its children.

mod labs;
#[cfg(test)]
mod notice_tests;
mod place;

use std::sync::Arc;

use directory::{DirectoryClient, HeldRevocations, News, NodeStatus, NoticeBoard, check_in};
use net::http::Monitored;
use net::striped::{self, PendingStripes};
use net::{Connection, Endpoint, Metrics, Role};
use search::wire::MAX_FRAME_BYTES;
use search::{Aggregator, ParentNode, Route};

use self::labs::LabLinks;
use crate::config::{AggregatorConfig, NodeConfig, Tier};
use crate::driver::Driver;

pub async fn run(
    node: &NodeConfig,
    config: &AggregatorConfig,
    endpoint: Endpoint,
    shutdown: impl Future<Output = ()>,
) -> anyhow::Result<()> {
    let tree = crate::lost_replicas::open_tree(node, &endpoint, place::wishes(config));
    let revocations = HeldRevocations::open(&node.data_dir, &endpoint, tree.replicas.clone())?;
    let mut listener = endpoint.listen(&config.listen).await?;
    let notices = NoticeBoard::new(endpoint.clone());
    let driver = Driver::start(Aggregator::new(node.tuning.clone()), notices.clone());
    let own =
        Arc::new(AggregatorStatus { driver: driver.clone(), is_top_tier: config.is_top_tier() });
    net::http::serve_status(config.status_listen.as_deref(), &endpoint, own.clone()).await?;
    let directory = DirectoryClient::new(endpoint.clone(), tree.replicas.clone());
    let accepts_labs = config.accepts_labs.or(config.tier.map(|tier| tier == Tier::Leaf));
    let labs = Arc::new(LabLinks::new(driver.clone(), accepts_labs));
    tokio::spawn(place::keep(
        config.clone(),
        tree.clone(),
        endpoint.clone(),
        directory.clone(),
        driver.clone(),
        labs.clone(),
    ));
    tokio::spawn(directory::keep_forever(
        endpoint.clone(),
        directory.clone(),
        revocations.clone(),
        notices.clone(),
    ));
    let asking = tree.clone();
    let report = move || NodeStatus {
        problem: own.problem(),
        labs_up: own.driver.labs_up(),
        labs_blocking_nobody: own.driver.labs_blocking_nobody(),
        aggregators_below: own.driver.aggregators_below(),
        is_top_tier: own.is_top_tier,
        offences: own.driver.recent_offences(),
        tree: asking.query(),
        ..NodeStatus::default()
    };
    let on_reply = move |news: &News| {
        notices.hear_directory(news);
        tree.hear(&news.tree);
    };
    let never = std::future::pending;
    tokio::spawn(check_in::forever_with_hooks(
        endpoint.clone(),
        directory.clone(),
        revocations,
        report,
        never,
        on_reply,
    ));

    tokio::spawn(async move {
        let pending_stripes = Arc::<PendingStripes>::default();
        loop {
            let connection = listener.accept().await;
            tokio::spawn(welcome(
                connection,
                driver.clone(),
                pending_stripes.clone(),
                labs.clone(),
            ));
        }
    });
    shutdown.await;
    directory.take_leave(&endpoint).await;
    Ok(())
}

/// Gateways are parents, and dial in striped links. An administrator only brings notices.
/// Everyone else who dials is a child.
async fn welcome(
    connection: Connection,
    driver: Arc<Driver<Aggregator>>,
    pending_stripes: Arc<PendingStripes>,
    labs: Arc<LabLinks>,
) {
    let peer = connection.peer().clone();
    let outcome = if peer.role == Role::Gateway {
        match pending_stripes.add(connection, MAX_FRAME_BYTES).await {
            Ok(Some(striped)) => driver.serve_parent(striped).await,
            Ok(None) => return,
            Err(error) => Err(error),
        }
    } else if peer.role == Role::Admin {
        let post = |notices: Vec<Vec<u8>>| {
            notices.iter().for_each(|signed| driver.notices.post(signed));
            async {}
        };
        net::rpc::serve(connection, MAX_FRAME_BYTES, post).await.map_err(Into::into)
    } else if let Some(lab) = peer.lab_id() {
        labs.serve(lab, connection).await
    } else {
        labs.note_lower_tier();
        driver.serve_child(peer.clone(), striped::plain(connection, MAX_FRAME_BYTES)).await
    };
    let error = outcome.err().map(|error| format!("{error:#}"));
    tracing::info!(%peer, error, "a link ended");
}

struct AggregatorStatus {
    driver: Arc<Driver<Aggregator>>,
    is_top_tier: bool,
}

impl Monitored for AggregatorStatus {
    fn problem(&self) -> Option<String> {
        let is_cut_off = !self.is_top_tier && !self.driver.has_parent();
        is_cut_off.then(|| "no aggregator of the tier above can be reached".to_owned())
    }

    fn measure(&self, metrics: &mut Metrics) {
        let (pairs, routes, backlog) =
            self.driver.handle(|node, _| (node.pairs(), node.routes(), node.backlog()));
        let (up, traffic) = (
            routes.iter().filter(|route| route.cost < Route::DOWN).count(),
            self.driver.lab_traffic(),
        );
        metrics.gauge("labs_up", "Labs that answer through this node.", up);
        metrics.gauge("labs_down", "Labs that are stalled or gone.", routes.len() - up);
        metrics.gauge(
            "backlog",
            "The share of their time that requests wait at labs.",
            backlog.delay(),
        );
        metrics.counter("lab_frames", "Frames sent to labs.", traffic.frames);
        metrics.counter("lab_bytes", "Bytes sent to labs, before TLS.", traffic.bytes);
        metrics.counter("pairs_offered", "(Spectrum, lab) pairs that came here.", pairs.offered);
        metrics.counter("pairs_routed", "Pairs whose lab has a bin in the window.", pairs.routed);
        metrics.counter("pairs_settled", "Routed pairs that a ceiling ruled out.", pairs.settled);
        metrics.counter("pairs_sent", "Pairs left for labs.", pairs.routed - pairs.settled);
        let phase_times = self.driver.handle(|node, _| node.phase_times().clone());
        crate::phase_metrics::measure_phases(&phase_times, metrics);
    }
}
