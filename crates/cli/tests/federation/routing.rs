//! Which labs are asked, and which are waited for.

use api::{SearchRequest, Status};

use crate::fixture::{Federation, eventually, hits, library, request, spectrum};

const PEAKS: [f64; 4] = [210.1, 320.2, 430.3, 640.4];

/// Lab 0 holds the query itself. Lab 1 holds a spectrum of the same precursor with these peaks.
async fn rivals(rival_peaks: &[f64]) -> (Federation, SearchRequest) {
    let federation = Federation::of_labs(2).await;
    federation.deposit(0, library("PEPTIDEK", spectrum(500.0, &PEAKS)).to_mgf()).await;
    federation.deposit(1, library("RIVALK", spectrum(500.0, rival_peaks)).to_mgf()).await;
    let request = request(spectrum(500.0, &PEAKS));
    let answer = federation.search_through(&request, &[1, 1]).await;
    assert_eq!(hits(&answer), [("PEPTIDEK", "lab-0000"), ("RIVALK", "lab-0001")]);
    (federation, request)
}

#[tokio::test]
async fn a_lab_outside_the_window_receives_nothing() {
    let federation = Federation::of_labs(2).await;
    federation.deposit(0, library("LIGHTK", spectrum(500.0, &PEAKS)).to_mgf()).await;
    federation.deposit(1, library("HEAVYK", spectrum(900.0, &PEAKS)).to_mgf()).await;
    let (light, heavy) = (request(spectrum(500.0, &PEAKS)), request(spectrum(900.0, &PEAKS)));
    let received =
        async |lab| federation.mesh.metrics(lab).await.unwrap()["queries_received_total"];

    for _ in 0..5 {
        let answer = federation.search_through(&light, &[1, 1]).await;
        assert_eq!(hits(&answer), [("LIGHTK", "lab-0000")]);
    }
    assert!(received("lab-0000").await >= 5.0);
    assert_eq!(received("lab-0001").await, 0.0);

    let answer = federation.search_through(&heavy, &[1, 1]).await;
    assert_eq!(hits(&answer), [("HEAVYK", "lab-0001")]);
    assert!(received("lab-0001").await >= 1.0);
}

#[tokio::test]
async fn a_paused_lab_below_the_kth_score_is_covered_without_being_waited_for() {
    // One shared peak: the lab has a hit, and so a ceiling above zero.
    let (federation, request) = rivals(&[PEAKS[0], 351.0, 372.0, 393.0]).await;
    federation.mesh.pause("lab-0001");

    // The lab never wakes, so covering it shows that its reply was not needed. The searches go on
    // past the point where it is known to be stalled.
    let request = SearchRequest { k: Some(1), deadline_ms: Some(60_000), ..request };
    for _ in 0..5 {
        let waiting = tokio::time::timeout(request.deadline() / 2, federation.search(&request));
        let answer = waiting.await.expect("the search waited for its deadline").unwrap();
        assert_eq!(answer.status, Status::Complete, "{:?}", answer.coverage);
        assert_eq!(answer.coverage.covered["lab-0001"], 1);
        assert_eq!(hits(&answer), [("PEPTIDEK", "lab-0000")]);
        tokio::time::sleep(std::time::Duration::from_millis(300)).await;
    }
}

#[tokio::test]
async fn a_paused_lab_that_could_win_is_listed_missing_by_the_deadline() {
    let (federation, request) = rivals(&PEAKS).await;
    federation.mesh.pause("lab-0001");

    let request = SearchRequest { k: Some(1), deadline_ms: Some(5000), ..request };
    let waiting = tokio::time::timeout(request.deadline(), federation.search(&request));
    let answer = waiting.await.expect("no answer by the deadline").unwrap();
    assert_eq!(answer.status, Status::Partial);
    assert_eq!(Vec::from_iter(answer.coverage.missing.keys()), ["lab-0001"]);
    assert_eq!(hits(&answer), [("PEPTIDEK", "lab-0000")]);

    federation.mesh.resume("lab-0001");
    eventually("the lab's return", async || {
        let coverage = federation.search(&request).await?.coverage;
        coverage.missing.is_empty().then_some(()).ok_or(format!("{coverage:?}"))
    })
    .await;
}
