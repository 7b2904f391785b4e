//! The sockets and the clock around a node's plan.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::{StreamExt, stream};
use net::Endpoint;
use tokio::time::{sleep, timeout_at};

use super::known::State;
use super::link::{self, Handle};
use super::plan::{Plan, WANTED_ABROAD};
use super::ranking::{Candidate, Class};
use super::{Parents, Tree};

/// Twice a handshake on the longest way.
const LONGEST_SURVEY: Duration = Duration::from_millis(1500);
/// The quickest of so many counts. Every batch would wait for a lab that one lost packet had misled.
const HANDSHAKES: usize = 3;

/// Keeps the node linked to the aggregators that it needs. Dropping it closes them all.
pub async fn keep_linked(tree: Arc<Tree>, endpoint: Endpoint, parents: impl Parents) {
    endpoint.released().await;
    let earlier = tree.state().learnt.last_heard.clone();
    tree.state().plan = Plan::new(earlier, Instant::now());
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
                handles.entry(key.clone()).or_insert_with(start).follow(link);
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

/// The two other regions that shake hands soonest, the nearest first.
async fn nearest_regions(tree: &Tree, endpoint: &Endpoint, ranked: &[Candidate]) -> Vec<String> {
    let mut best_of_region = BTreeMap::new();
    for candidate in ranked.iter().filter(|it| it.class == Class::Abroad) {
        if let Some(station) = &candidate.station {
            best_of_region.entry(&station.region).or_insert(candidate);
        }
    }
    if best_of_region.len() < 2 {
        return Vec::new();
    }
    let surveys = best_of_region.into_iter().map(|(region, candidate)| {
        stream::iter(0..HANDSHAKES)
            .filter_map(move |_| async move {
                let began = Instant::now();
                link::dial(tree, endpoint, candidate).await.ok()?;
                Some((began.elapsed(), region.clone()))
            })
            .boxed()
    });
    let surveys = stream::select_all(Vec::from_iter(surveys));
    let mut times: Vec<_> = surveys.take_until(sleep(LONGEST_SURVEY)).collect().await;
    times.sort_unstable();
    let mut seen = BTreeSet::new();
    let regions = times.into_iter().map(|(_, region)| region);
    regions.filter(|region| seen.insert(region.clone())).take(WANTED_ABROAD).collect()
}
