//! Gateways' admission in front of one shared queue, in virtual time.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use rand::prelude::*;
use spectramesh_search::{Admission, LatencySample};

const GATEWAYS: usize = 8;
const SPECTRA_PER_SECOND: f64 = 50_000.0;
const MEAN_BATCH: f64 = 100.0;
const UNLOADED: Duration = Duration::from_millis(560);
const CUT_OFF: Duration = Duration::from_millis(930);
const SECONDS: u64 = 60;

/// Good batches of the crowd and of one greedy researcher, over the mesh's capacity, at these
/// multiples of that capacity. Work that misses its cut-off is done all the same.
fn good_shares(crowd_load: f64, greedy_load: f64) -> [f64; 2] {
    let (start, mut random) = (Instant::now(), StdRng::seed_from_u64(1));
    let mut gateways: Vec<_> = (0..GATEWAYS).map(|_| Admission::new(start)).collect();
    let capacity = SPECTRA_PER_SECOND / MEAN_BATCH;
    let (mut now, mut queue_ends, mut good) = (start, start, [0.0; 2]);
    let mut in_flight = BTreeMap::new();
    while now < start + Duration::from_secs(SECONDS) {
        let gap = -random.random::<f64>().ln() / (capacity * (crowd_load + greedy_load));
        now += Duration::from_secs_f64(gap);
        while let Some(entry) = in_flight.first_entry().filter(|entry| *entry.key() <= now) {
            let (finished, (gateway, permit, taken)): (_, (usize, _, _)) = entry.remove_entry();
            let latency =
                (LatencySample { taken, overloaded_share: 0.0 }, Duration::from_millis(720));
            gateways[gateway].finish(permit, Some(latency), finished);
        }

        let is_greedy = random.random_bool(greedy_load / (crowd_load + greedy_load));
        let researcher = if is_greedy { 0 } else { random.random_range(1..3000) };
        let (gateway, spectra) = (researcher % GATEWAYS, random.random_range(1..200));
        let Ok(permit) = gateways[gateway].admit(&researcher.to_string(), spectra, now) else {
            continue;
        };
        let work = Duration::from_secs_f64(spectra as f64 / SPECTRA_PER_SECOND);
        queue_ends = (queue_ends.max(now) + work).min(now + CUT_OFF);
        let taken =
            UNLOADED + (queue_ends - now) + Duration::from_millis(random.random_range(0..60));
        good[usize::from(is_greedy)] += f64::from(taken < CUT_OFF) / (capacity * SECONDS as f64);
        in_flight.insert(now + taken.min(CUT_OFF), (gateway, permit, taken.min(CUT_OFF)));
    }
    good
}

#[test]
fn a_mesh_near_its_capacity_refuses_nobody() {
    assert!(good_shares(0.95, 0.0)[0] > 0.94);
}

#[test]
fn twice_the_capacity_still_fills_it_with_good_batches() {
    let [good, _] = good_shares(2.0, 0.0);
    assert!(good > 0.9, "{good}");
}

#[test]
fn a_greedy_researcher_gets_only_what_the_others_leave() {
    let [crowd, greedy] = good_shares(0.4, 2.0);
    assert!(crowd > 0.95 * 0.4 && greedy > 0.4, "{crowd} {greedy}");
}
