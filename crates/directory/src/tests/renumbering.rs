//! A gateway's word on what a lab once had is judged exactly, however late it comes.

use net::{Identity, Role};
use spectra::{History, LabId};

use super::cluster::*;
use crate::*;

pub fn history_of(seeds: impl IntoIterator<Item = u32>) -> History {
    let extend =
        |(deposits, hash), seed| (deposits + 1, extend_running_hash(&hash, &deposit(seed).digest));
    let (deposits, hash) = seeds.into_iter().fold((0, [0; 32]), extend);
    History { deposits, hash: History::shorten(&hash) }
}

#[tokio::test]
async fn only_a_history_that_the_records_do_not_begin_with_marks_the_lab() {
    let count = 2 * VOLUME + 2;
    // Inside a volume, at its end, among the open records, and beyond them.
    for length in [VOLUME + 1, 2 * VOLUME, count - 1, count + 1] {
        let cluster = Cluster::start(1, 1000).await;
        let (lab, gateway) = (cluster.lab(0), cluster.client(&Identity::node(Role::Gateway, "g")));
        for seed in 1..=count {
            record(&lab, seed).await;
        }
        let own = lab.in_era(persist(|| lab.ledger(0)).await.era);
        let nothing = Restoration { first: count + 1, confirms: true, ..Restoration::default() };
        persist(|| own.restore(nothing.clone(), 0)).await;
        let is_marked_after = async |seen: Vec<(LabId, History)>| {
            let suspected = |(lab, it)| Loss::suspected(lab, Sighting::Deposits(it));
            let asked = Vec::from_iter(seen.into_iter().map(suspected));
            persist(|| gateway.review_losses(&asked)).await;
            persist(|| lab.ledger(0)).await.is_renumbered
        };
        let earlier = (0..=count).map(|length| (LabId(0), history_of(1..=length)));
        assert!(!is_marked_after(earlier.collect()).await);
        let other = history_of((1..length).chain([99]));
        assert!(is_marked_after(vec![(LabId(0), other)]).await, "{length}");
    }
}
