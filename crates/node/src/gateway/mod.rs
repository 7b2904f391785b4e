//! A gateway: authenticates, prepares, admits or refuses, owns the deadline, and merges last.

mod absences;
mod answer;
mod answer_room;
mod batch_counts;
mod batch_search;
mod budget_endpoint;
mod bundle_endpoint;
mod caller;
mod cancel_on_hangup;
mod contexts;
mod deadline;
mod directory_cache;
mod directory_reads;
mod era_name;
mod fair_share;
mod filter_marks;
mod freshness;
mod gzip;
mod identify_endpoints;
mod json;
mod lab_counts;
mod lease_refresh;
mod lookup_endpoints;
mod pacing;
mod peaks_endpoint;
mod renumbering;
mod request_body;
mod resource_shares;
mod retired;
mod roll_call;
mod search_endpoint;
mod selection;
mod sightings_endpoint;
mod sightings_share;
mod top_hit_counts;
mod turns;
mod waiters;
mod warming_up;
mod web;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use api::Problem;
use axum::http::StatusCode;
use axum::routing::{get, post};
use axum::{Json, Router};
use directory::tree::{self, Parents, Seeker, Tree, Uplink, Wishes};
use directory::{
    DirectoryClient, HeldRevocations, News, NodeStatus, NoticeBoard, SeenHistories, check_in,
};
use net::http::HttpListener;
use net::http::Monitored;
use net::{Endpoint, Metrics, striped};
use parking_lot::RwLock;
use search::wire::MAX_FRAME_BYTES;
use tokio::sync::watch;

use self::absences::Absences;
use self::batch_counts::BatchCounts;
use self::directory_cache::DirectoryCache;
use self::directory_reads::DirectoryReads;
use self::renumbering::{History, Numbering};
use self::resource_shares::ResourceShares;
use self::roll_call::RollCalls;
use self::top_hit_counts::TopHitCounts;
use self::waiters::Waiters;
use crate::config::{GatewayConfig, NodeConfig};
use crate::driver::Driver;

/// Connections to each aggregator.
const STRIPES: usize = 8;

struct Gateway {
    endpoint: Endpoint,
    /// For batches, so that they hold up no read.
    directory: DirectoryClient,
    directory_cache: RwLock<DirectoryCache>,
    directory_reads: DirectoryReads,
    revocations: Arc<HeldRevocations>,
    /// That of the latest page that was read, which the view may not have yet.
    numbering: watch::Sender<Numbering>,
    history: RwLock<History>,
    driver: Arc<Driver<Waiters>>,
    shares: ResourceShares,
    top_hit_counts: TopHitCounts,
    roll_calls: RollCalls,
    absences: Absences,
    batches: Arc<BatchCounts>,
    lease_refreshes: AtomicU64,
    /// What a hit took in the latest long answer. USIs can make that several times the usual.
    hit_bytes: AtomicUsize,
}

pub async fn run(
    node: &NodeConfig,
    config: &GatewayConfig,
    endpoint: Endpoint,
    shutdown: impl Future<Output = ()>,
) -> anyhow::Result<()> {
    let (listed, allowed) = (config.aggregators.clone(), config.allowed_aggregators.clone());
    let wishes = Wishes { seeker: Seeker::Gateway, listed, allowed, ..Wishes::default() };
    let tree = crate::lost_replicas::open_tree(node, &endpoint, wishes);
    let revocations = HeldRevocations::open(&node.data_dir, &endpoint, tree.replicas.clone())?;
    let notices = NoticeBoard::new(endpoint.clone());
    let gateway = Arc::new(Gateway {
        endpoint: endpoint.clone(),
        directory: DirectoryClient::new(endpoint.clone(), tree.replicas.clone()),
        directory_cache: RwLock::default(),
        directory_reads: DirectoryReads::default(),
        revocations: revocations.clone(),
        numbering: watch::Sender::default(),
        history: RwLock::default(),
        driver: Driver::start(Waiters::new(&node.tuning), notices.clone()),
        shares: ResourceShares::new(tokio::runtime::Handle::current().metrics().num_workers()),
        top_hit_counts: TopHitCounts::default(),
        roll_calls: RollCalls::default(),
        absences: Absences::default(),
        batches: Arc::default(),
        lease_refreshes: AtomicU64::new(0),
        hit_bytes: AtomicUsize::new(deadline::USUAL_HIT_BYTES),
    });
    let own = gateway.clone();
    revocations.enforce_with(move |held, new| own.directory_cache.write().enforce(new, held));
    tokio::spawn(renumbering::follow(
        gateway.clone(),
        DirectoryClient::new(endpoint.clone(), tree.replicas.clone()),
        gateway.numbering.subscribe(),
    ));
    let seen = SeenHistories::start(
        &node.data_dir,
        DirectoryClient::new(endpoint.clone(), tree.replicas.clone()),
        &revocations,
    );
    tokio::spawn(lease_refresh::follow_acceptances(gateway.clone(), notices.clone(), seen.clone()));
    tokio::spawn(directory_cache::follow(
        gateway.clone(),
        endpoint.clone(),
        tree.replicas.clone(),
        revocations.clone(),
        seen,
    ));
    tokio::spawn(freshness::look_for_a_majority(gateway.clone()));
    tokio::spawn(freshness::count_ticks(gateway.clone()));
    tokio::spawn(lease_refresh::call_when_in_doubt(gateway.clone()));
    tokio::spawn(roll_call::hold_when_asked(gateway.clone()));
    let directory = DirectoryClient::new(endpoint.clone(), tree.replicas.clone());
    tokio::spawn(directory::keep_forever(
        endpoint.clone(),
        directory.clone(),
        revocations.clone(),
        notices.clone(),
    ));
    tokio::spawn(gateway.clone().report_forever(
        endpoint.clone(),
        directory.clone(),
        revocations,
        notices,
        tree.clone(),
    ));
    tokio::spawn(tree::keep_linked(tree, endpoint.clone(), Regionals(gateway.driver.clone())));

    warming_up::wait(&gateway).await;
    let listener = HttpListener::bind(&config.http_listen, &endpoint).await?;
    let mut listener = listener.noting_pauses().with_large_buffers();
    if let Some(files) = &config.tls {
        listener = listener.with_tls(files.clone())?;
    }
    let own = gateway.clone();
    let listener = listener.with_clients(move |headers| {
        own.directory_cache.read().researcher(net::http::bearer_token(headers)?)
    });
    let router = Router::new()
        .route("/v1/search", post(search_endpoint::search))
        .route("/v1/sightings", post(sightings_endpoint::answer))
        .route("/v1/identify", post(identify_endpoints::identify))
        .route("/v1/q-values", post(identify_endpoints::q_values))
        .route("/v1/peptides", get(lookup_endpoints::one).post(lookup_endpoints::many))
        .route("/v1/digest", post(lookup_endpoints::digest))
        .route("/v1/peaks", get(peaks_endpoint::peaks))
        .route("/v1/retired", get(retired::list))
        .route("/v1/renumbered", post(renumbering::answer))
        .route("/v1/filter-marks", post(filter_marks::answer))
        .route("/v1/budget", get(budget_endpoint::answer))
        .route("/web/searches", post(bundle_endpoint::search))
        .route("/web/peptide.json", get(web::composition))
        .route("/openapi.json", get(async || Json(api::openapi())))
        .with_state(gateway.clone())
        .merge(web::router(config.example.as_deref(), config.generated_data)?)
        .merge(net::http::status_router(endpoint.clone(), gateway))
        .method_not_allowed_fallback(async || {
            Problem::new(StatusCode::METHOD_NOT_ALLOWED, "use POST for a search, and GET elsewhere")
        })
        .fallback(async || Problem::not_found("there is no such path; see /openapi.json"));
    listener.serve_until(router, shutdown).await;
    directory.take_leave(&endpoint).await;
    Ok(())
}

struct Regionals(Arc<Driver<Waiters>>);

impl Parents for Regionals {
    const STRIPES: usize = STRIPES;

    async fn serve(&self, Uplink { stripes, .. }: Uplink) -> anyhow::Result<()> {
        let peer = stripes[0].peer().clone();
        self.0.clone().serve_child(peer, striped::dialled(stripes, MAX_FRAME_BYTES)).await
    }
}

impl Gateway {
    fn note_labs_up(&self) -> Vec<spectra::LabId> {
        let (labs, cache) = (self.driver.labs_up(), self.directory_cache.read());
        let asked = labs.iter().copied().filter(|lab| !cache.view.is_suspended(*lab));
        self.absences.note_present(asked);
        labs
    }

    /// Checks in with the directory, and at once after a roll call.
    async fn report_forever(
        self: Arc<Self>,
        endpoint: Endpoint,
        directory: DirectoryClient,
        revocations: Arc<HeldRevocations>,
        notices: Arc<NoticeBoard>,
        tree: Arc<Tree>,
    ) {
        let report = || NodeStatus {
            problem: self.problem(),
            labs_up: self.note_labs_up(),
            labs_blocking_nobody: self.driver.labs_blocking_nobody(),
            aggregators_below: self.driver.aggregators_below(),
            first_hits: self.top_hit_counts.recent(std::time::Instant::now()),
            heard_roll_call: self.roll_calls.heard(),
            roll_call: self.roll_calls.report(),
            tree: tree.query(),
            ..NodeStatus::default()
        };
        let on_reply = |news: &News| {
            notices.hear_directory(news);
            tree.hear(&news.tree);
            self.roll_calls.hear(news.roll_call);
        };
        let changed = || self.roll_calls.ended.notified();
        check_in::forever_with_hooks(endpoint, directory, revocations, report, changed, on_reply)
            .await;
    }
}

impl Monitored for Gateway {
    fn problem(&self) -> Option<String> {
        if let Err(error) = net::http::check_all_timers() {
            return Some(format!(
                "it refuses searches, since its system gives it no timer ({error}); raise `ulimit -i`"
            ));
        }
        let directory_cache = self.directory_cache.read();
        if !directory_cache.is_fresh() {
            return Some("the directory is not answering".to_owned());
        }
        let has_members = !directory_cache.view.roster().is_empty();
        drop(directory_cache);
        (has_members && self.driver.labs_up().is_empty())
            .then(|| "no lab can be reached".to_owned())
    }

    fn measure(&self, metrics: &mut Metrics) {
        let members = self.directory_cache.read().view.roster().len();
        let help = "Times that the directory had gone back, as after a restore from a backup.";
        metrics.counter("directory_rewinds", help, self.directory_cache.read().rewinds);
        metrics.gauge("members", "Member labs.", members);
        metrics.gauge(
            "labs_up",
            "Labs that answer through this node.",
            self.driver.labs_up().len(),
        );
        self.driver.handle(|waiters, _| waiters.measure(metrics));
        let help = "Memory held for requests and for answers that have not been read.";
        metrics.gauge("request_memory_bytes", help, self.shares.memory.held());
        let help = "Costly searches under way, in full batches of the widest kind.";
        metrics.gauge("costly_batches_in_flight", help, self.shares.costly_batches_in_flight());
        self.batches.measure(metrics);
        let help = "Times that all labs were asked for their counts, for want of a directory.";
        metrics.counter("lease_refreshes", help, self.lease_refreshes.load(Relaxed));
    }
}
