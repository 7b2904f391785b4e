//! The sockets and the clock around a node's plan.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use net::Endpoint;
use tokio::time::{sleep, timeout_at};

use super::known::State;
use super::link::{self, Handle};
use super::plan::Plan;
use super::ranking::{Candidate, Class};
use super::{Parents, Tree};

/// Twice a handshake on the longest way.
const LONGEST_SURVEY: Duration = Duration::from_millis(1500);

/// Keeps the node linked to the aggregators that it needs. Dropping it closes them all.
pub async fn keep_linked(tree: Arc<Tree>, endpoint: Endpoint, parents: impl Parents) {
    endpoint.released().await;
    tree.state().plan = Plan::new(Instant::now());
    let (parents, mut handles) = (Arc::new(parents), BTreeMap::<String, Handle>::new());
    // A lab's nodes draw the same lots, so that one leaf can share the work among them.
    let own = endpoint.identity();
    let own = own.lab.as_ref().map_or(&own.name, |(_, lab)| lab);
    let rank = |state: &State| state.learnt.rank(&tree.wishes, own, |key| state.plan.is_up(key));
    loop {
        let mut now = Instant::now();
        let mut ranked = rank(&tree.state());
        if tree.state().plan.is_about_to_leave(&ranked, now) {
            let near = nearest_regions(&tree, &endpoint, &ranked).await;
            tree.state().learnt.near = near;
            (ranked, now) = (rank(&tree.state()), Instant::now());
        }
        let next = {
            let plan = &mut tree.state().plan;
            // A link that the plan has dropped and takes up again gets a new connection.
            handles.retain(|key, _| plan.links.contains_key(key));
            let next = plan.review(&ranked, tree.wishes.wanted(), now);
            handles.retain(|key, _| plan.links.contains_key(key));
            for (key, link) in &plan.links {
                let start =
                    || Handle::start(&tree, &endpoint, &parents, link.candidate.clone(), link.cost);
                let handle = handles.entry(key.clone()).or_insert_with(start);
                handle.candidate.send_replace(link.candidate.clone());
                handle
                    .cost
                    .send_if_modified(|cost| std::mem::replace(cost, link.cost) != link.cost);
            }
            next
        };
        drop(ranked);
        match next {
            Some(next) => drop(timeout_at(next.into(), tree.changed.notified()).await),
            None => tree.changed.notified().await,
        }
    }
}

/// The third of the other regions that shake hands soonest. A far one would make every batch wait,
/// and the nearest alone would get all the labs of a lost region.
async fn nearest_regions(
    tree: &Tree,
    endpoint: &Endpoint,
    ranked: &[Candidate],
) -> BTreeSet<String> {
    let mut best_of_region = BTreeMap::new();
    for candidate in ranked.iter().filter(|it| it.class == Class::Abroad) {
        if let Some(station) = &candidate.station {
            best_of_region.entry(&station.region).or_insert(candidate);
        }
    }
    if best_of_region.len() < 2 {
        return BTreeSet::new();
    }
    let (enough, handshakes) = (best_of_region.len().div_ceil(3), FuturesUnordered::new());
    for (region, candidate) in best_of_region {
        handshakes.push(async move {
            link::dial(tree, endpoint, candidate).await.ok().map(|_| region.clone())
        });
    }
    let answers = handshakes.filter_map(std::future::ready);
    answers.take(enough).take_until(sleep(LONGEST_SURVEY)).collect().await
}
