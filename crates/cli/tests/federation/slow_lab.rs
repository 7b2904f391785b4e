//! A lab whose CPU is taken away says so, to researchers and to its operator, and comes back.

use std::time::Duration;

use api::{SearchRequest, Status};
use testbed::mesh::{Cores, MeshOptions, Stopper, Throttle};

use crate::fixture::{Federation, TIMEOUT, eventually, request, spectrum};

#[tokio::test]
async fn a_lab_that_is_short_of_cpu_sheds_batches_and_tells_its_operator() {
    let options = MeshOptions { labs: 2, lab_sizes: vec![50_000, 1000], ..Default::default() };
    let federation = Federation::with(options).await;
    let peaks: Vec<f64> = (0..50).map(|peak| 201.1 + 17.0 * f64::from(peak)).collect();
    let spectra = (0..200).map(|step| spectrum(500.0 + 0.77 * f64::from(step), &peaks));
    let batch = SearchRequest {
        spectra: spectra.flat_map(|spectrum| request(spectrum).spectra).collect(),
        isotope_errors: Some(vec![0, 1, 2]),
        fragment_da: Some(0.5),
        ..Default::default()
    };
    let answer_with = async |reason: Option<&str>| {
        eventually("an answer", async || match federation.search(&batch).await? {
            answer if answer.coverage.missing.get("lab-0000").map(|why| &**why) == reason => {
                Ok(answer)
            }
            answer => Err(format!("{:?}", answer.coverage)),
        })
        .await
    };
    answer_with(None).await;

    let pid = federation.mesh.pids_of(0).next().unwrap();
    let throttle = Throttle::start(&Stopper::default(), &Cores::ours(), &[(pid, 0.005)]);
    let researcher = async |_| {
        loop {
            let _ = federation.search(&batch).await;
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    };
    let health = format!("{}/healthz", federation.mesh.file.labs[0].deposit_url);
    let watch = async {
        answer_with(Some("overloaded")).await;
        eventually("a warning", async || {
            let reply = federation.http.get(&health, "", TIMEOUT).await.unwrap();
            let text = String::from_utf8_lossy(&reply.body).into_owned();
            if reply.status == 200 && text.contains("sheds") { Ok(()) } else { Err(text) }
        })
        .await
    };
    tokio::select! {
        _ = futures::future::join_all((0..10).map(researcher)) => unreachable!(),
        () = watch => drop(throttle),
    }

    assert!(federation.mesh.metrics("lab-0000").await.unwrap()["batches_shed_total"] > 0.0);
    let is_complete = async || match federation.search(&batch).await?.status {
        Status::Complete => Ok(()),
        status => Err(format!("{status:?}")),
    };
    eventually("a complete answer", is_complete).await;
}
