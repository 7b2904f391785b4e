//! Keeping the link to one aggregator up for as long as the plan has it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use net::{Connection, Endpoint, NetError, Service};
use tokio::sync::watch;
use tokio::time::sleep;

use super::Tree;
use super::liveness::Watch;
use super::plan::Link;
use super::ranking::{Candidate, Class};

const FIRST_PAUSE: Duration = Duration::from_millis(50);
/// Short, since a lab counts as healthy again five seconds after a fault.
const LONGEST_PAUSE: Duration = Duration::from_secs(1);
/// A link that lasted so long was not turned away, so its loss is a new fault.
const SETTLED: Duration = Duration::from_secs(3);

/// What a node does with its links to aggregators.
pub trait Parents: Send + Sync + 'static {
    /// Connections in each link.
    const STRIPES: usize = 1;

    /// Serves a link until it fails or is closed.
    fn serve(&self, link: Uplink) -> impl Future<Output = anyhow::Result<()>> + Send;

    /// Says why no connection came about, or why one was given up for dead.
    fn note_failure(&self, _: &NetError) {}
}

pub struct Uplink {
    pub stripes: Vec<Connection>,
    /// How many links work that the node likes better.
    pub cost: watch::Receiver<u8>,
    /// The node's file names this aggregator, or names none.
    pub is_chosen: bool,
    /// The aggregator is in another region than the node.
    pub is_abroad: bool,
}

/// The link ends when this is dropped.
pub(super) struct Handle {
    pub candidate: watch::Sender<Candidate>,
    pub cost: watch::Sender<u8>,
}

impl Handle {
    pub fn start(
        tree: &Arc<Tree>,
        endpoint: &Endpoint,
        parents: &Arc<impl Parents>,
        candidate: Candidate,
        cost: u8,
    ) -> Handle {
        let handle =
            Handle { candidate: watch::Sender::new(candidate), cost: watch::Sender::new(cost) };
        let (candidate, cost) = (handle.candidate.subscribe(), handle.cost.clone());
        tokio::spawn(redial(tree.clone(), endpoint.clone(), parents.clone(), candidate, cost));
        handle
    }

    /// Tells the link what the plan now has for it.
    pub fn follow(&self, planned: &Link) {
        self.candidate.send_replace(planned.candidate.clone());
        self.cost.send_if_modified(|cost| std::mem::replace(cost, planned.cost) != planned.cost);
    }
}

async fn redial<P: Parents>(
    tree: Arc<Tree>,
    endpoint: Endpoint,
    parents: Arc<P>,
    candidates: watch::Receiver<Candidate>,
    cost: watch::Sender<u8>,
) {
    let released = async || drop(candidates.clone().wait_for(|_| false).await);
    let mut pause = FIRST_PAUSE;
    loop {
        let candidate = candidates.borrow().clone();
        let aggregator = &candidate.key;
        let set_up = |is_up| {
            tree.state().plan.set_up(aggregator, is_up, Instant::now());
            tree.changed.notify_one();
        };
        let dialled = tokio::select! {
            biased;
            () = released() => return,
            all = try_join_all((0..P::STRIPES).map(|_| dial(&tree, &endpoint, &candidate))) => all,
        };
        match dialled.inspect_err(|error| parents.note_failure(error)) {
            Ok(stripes) => {
                tracing::info!(aggregator, "connected to an aggregator");
                let (connected, closers) =
                    (Instant::now(), Vec::from_iter(stripes.iter().map(Connection::closer)));
                set_up(true);
                let is_chosen = tree.wishes.has_chosen(&candidate);
                let watch = Watch::of(&endpoint, &stripes);
                let (cost, is_abroad) = (cost.subscribe(), candidate.class == Class::Abroad);
                let mut served =
                    Box::pin(parents.serve(Uplink { stripes, cost, is_chosen, is_abroad }));
                let outcome = tokio::select! {
                    biased;
                    outcome = &mut served => outcome,
                    () = released() => {
                        // Whoever serves it tidies up only when it ends.
                        closers.into_iter().for_each(|close| close());
                        let _ = served.await;
                        return tracing::info!(aggregator, "left an aggregator");
                    }
                    death = watch.until_dead(&tree, candidates.clone()) => {
                        closers.into_iter().for_each(|close| close());
                        let _ = served.await;
                        let error = NetError::Dial { address: aggregator.clone(), problem: death.to_string() };
                        parents.note_failure(&error);
                        Err(error.into())
                    }
                };
                set_up(false);
                let error = outcome.err().map(|error| format!("{error:#}"));
                tracing::warn!(aggregator, error, "lost the link to an aggregator");
                if connected.elapsed() > SETTLED {
                    pause = FIRST_PAUSE;
                }
            }
            Err(error) if pause == FIRST_PAUSE => {
                tracing::warn!(aggregator, %error, "cannot connect")
            }
            Err(_) => {}
        }
        // Jitter, so that a restarted aggregator's labs do not all shake hands at once.
        sleep(pause.mul_f64(rand::random_range(0.5..1.0))).await;
        pause = (2 * pause).min(LONGEST_PAUSE);
    }
}

/// Whoever answers at a listed address will do. At a registered one, it must be who registered it.
pub(super) async fn dial(
    tree: &Tree,
    endpoint: &Endpoint,
    candidate: &Candidate,
) -> net::Result<Connection> {
    let (listed, station) =
        (candidate.is_listed.then_some(&candidate.key), candidate.station.as_ref());
    let mut addresses =
        Vec::from_iter(listed.into_iter().chain(station.map(|it| &it.address)).cloned());
    addresses.dedup();
    let connection = endpoint.dial_any(&addresses, Service::Search).await?;
    let peer = connection.peer();
    if connection.dialled_at() == listed.map(String::as_str) {
        tree.note_name(&candidate.key, &peer.name);
    } else if let Some(other) = station.filter(|station| station.name != peer.name) {
        let problem = format!("{peer} answers there, and not {}", other.name);
        return Err(NetError::Dial { address: other.address.clone(), problem });
    }
    Ok(connection)
}
