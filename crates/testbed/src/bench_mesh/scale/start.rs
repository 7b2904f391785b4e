//! When the first step starts: soon after a gateway has seen the labs ready, or at the latest time.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use generator::QueryMix;

use super::super::bodies::Requests;
use super::super::skim;
use super::super::workload::Batch;
use super::rendezvous::Rendezvous;
use super::vitals::VitalsRecorder;
use super::{ScaleOptions, unix_seconds};
use crate::checker::Members;
use crate::mesh::LocalMesh;

/// Seconds for the news to reach every machine.
const NOTICE: u64 = 7;
/// So many seconds before the start, a machine stops looking for an earlier one.
const SETTLED: f64 = 2.5;
const PERIOD: Duration = Duration::from_secs(1);

pub async fn agree(
    mesh: &LocalMesh,
    scale: &ScaleOptions,
    rendezvous: &Rendezvous,
    vitals: &VitalsRecorder,
) -> SystemTime {
    let start =
        || rendezvous.ready_at().map_or(u64::MAX, |ready| ready + NOTICE).min(scale.start_by);
    let listen = async {
        // Even a machine that is late reads once: the others may have started long ago.
        rendezvous.refresh().await;
        while unix_seconds() + SETTLED < start() as f64 {
            tokio::join!(rendezvous.refresh(), tokio::time::sleep(PERIOD / 2));
        }
    };
    tokio::select! {
        () = listen => {}
        never = watch_labs(mesh, scale, rendezvous, vitals) => never,
    }
    vitals.note_start(start());
    eprintln!("The first step starts at {}.", start());
    UNIX_EPOCH + Duration::from_secs(start())
}

/// Searches once a second, and posts the time at which enough labs are covered. Never returns.
async fn watch_labs(
    mesh: &LocalMesh,
    scale: &ScaleOptions,
    rendezvous: &Rendezvous,
    vitals: &VitalsRecorder,
) {
    let is_here = |&number: &u32| mesh.plan.machine_of(number) == mesh.plan.options.machine;
    let Some(researcher) = (0..mesh.plan.options.researchers).find(is_here) else {
        return std::future::pending().await;
    };
    let gateway = &mesh.file.researchers[researcher as usize].gateways[0];
    let queries = mesh.plan.queries(QueryMix::default());
    let requests = Requests { queries, min_score: None };
    let labs = mesh.plan.labs.len();
    let (mut last_told, mut post_at) = (None, f64::INFINITY);
    for number in 0.. {
        let batch = Batch { number, scheduled: PERIOD, researcher: 0, spectra: 8, greedy: false };
        let search = ready_labs(mesh, gateway, requests.body(&batch));
        let (ready, ()) = tokio::join!(search, tokio::time::sleep(PERIOD));
        let Some(ready) = ready else { continue };
        if last_told.replace(ready) != Some(ready) {
            eprintln!("{ready} of {labs} labs are ready.");
            vitals.note_ready_labs(ready);
        }
        if ready as f64 >= scale.ready_share * labs as f64 {
            post_at = post_at.min(unix_seconds() + scale.stragglers_s as f64);
        }
        if ready == labs || unix_seconds() >= post_at {
            rendezvous.post_ready(unix_seconds() as u64);
        }
    }
}

/// The labs that a search covers with all the deposits that they start with.
async fn ready_labs(mesh: &LocalMesh, gateway: &str, body: Bytes) -> Option<usize> {
    let (url, token) = (format!("{gateway}/v1/search"), &mesh.file.researchers[0].token);
    let reply = mesh.http.post(&url, token, body, 2 * PERIOD).await.ok()?;
    let listing = skim::listing(&reply.body, &Members::new(mesh.plan.lab_names())).ok()?;
    let labs = listing.counts.iter().zip(&mesh.plan.labs);
    Some(labs.filter(|(count, lab)| **count >= Some(lab.collection.prefilled_deposits())).count())
}
