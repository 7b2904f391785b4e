//! A search that would keep a lab busy for long holds up no other, and ends at its deadline.

use api::{SearchRequest, Status};
use testbed::mesh::MeshOptions;

use crate::fixture::{Federation, eventually, request, spectrum};

/// A lab with one thread for costly searches, and an ordinary request that it has answered.
async fn lab_and_ordinary_request(spectra: u64) -> (Federation, SearchRequest) {
    let set = vec!["lab.search_threads=1".to_owned()];
    let options = MeshOptions { labs: 1, lab_sizes: vec![spectra], set, ..Default::default() };
    let federation = Federation::with(options).await;
    let peaks: Vec<f64> = (0..50).map(|peak| 201.1 + 17.0 * f64::from(peak)).collect();
    let ordinary = request(spectrum(700.0, &peaks));
    eventually("an answer", async || federation.search(&ordinary).await).await;
    (federation, ordinary)
}

/// Nearly every spectrum of the lab is a candidate for each of these, and no bound helps.
pub fn costly(ordinary: &SearchRequest, spectra: usize, deadline_ms: i64) -> SearchRequest {
    SearchRequest {
        spectra: vec![ordinary.spectra[0].clone(); spectra],
        k: Some(100),
        precursor_da: Some(500.0),
        fragment_da: Some(1.0),
        deadline_ms: Some(deadline_ms),
        ..Default::default()
    }
}

#[tokio::test]
async fn later_searches_overtake_a_costly_one() {
    let (federation, ordinary) = lab_and_ordinary_request(200_000).await;
    let received =
        async || federation.mesh.metrics("lab-0000").await.unwrap()["queries_received_total"];
    let (long, short) = (costly(&ordinary, 200, 60_000), costly(&ordinary, 1, 60_000));
    let overtake = async {
        eventually("the long search to begin", async || match received().await {
            200.0.. => Ok(()),
            count => Err(format!("{count} queries")),
        })
        .await;
        for request in [&ordinary, &short] {
            assert_eq!(federation.search(request).await.unwrap().status, Status::Complete);
        }
    };
    tokio::select! {
        answer = federation.search(&long) => panic!("{:?} came first", answer.map(|a| a.status)),
        () = overtake => {}
    }
}

#[tokio::test]
async fn a_search_too_costly_for_its_deadline_says_so() {
    // Seconds of work, even for a quick core.
    let (federation, mut ordinary) = lab_and_ordinary_request(900_000).await;
    ordinary.spectra[0].charge = None;
    let hopeless = costly(&ordinary, 200, 1000);
    let answer = eventually("an answer", async || federation.search(&hopeless).await).await;
    assert_eq!(answer.status, Status::Partial);
    assert_eq!(answer.coverage.missing["lab-0000"], "deadline");
}
