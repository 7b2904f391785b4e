//! Searching some of the labs, and some of their deposits.

use std::collections::BTreeMap;

use api::{NodeRole, SearchAnswer, SearchRequest, Status};

use crate::fixture::{Federation, TIMEOUT, hits, library, request, spectrum};

const PEAKS: [f64; 4] = [210.1, 320.2, 430.3, 640.4];

fn missing(answer: &SearchAnswer) -> Vec<(&str, &str)> {
    answer.coverage.missing.iter().map(|(lab, reason)| (&**lab, &**reason)).collect()
}

#[tokio::test]
async fn options_choose_the_labs_and_the_range_of_their_deposits() {
    let federation = Federation::of_labs(2).await;
    let deposit = async |lab, peptide, peaks: usize| {
        federation.deposit(lab, library(peptide, spectrum(500.0, &PEAKS[..peaks])).to_mgf()).await
    };
    deposit(0, "OLDK", 2).await;
    deposit(1, "OTHERK", 3).await;
    let plain = request(spectrum(500.0, &PEAKS));
    let earlier = federation.search_through(&plain, &[1, 1]).await;
    deposit(0, "NEWK", 4).await;
    federation.search_through(&plain, &[2, 1]).await;
    let search = async |request| federation.search(&request).await.unwrap();
    let first_lab = || Some(vec!["lab-0000".to_owned()]);

    let only = search(SearchRequest { labs: first_lab(), ..plain.clone() }).await;
    assert_eq!(hits(&only), [("NEWK", "lab-0000"), ("OLDK", "lab-0000")]);
    assert_eq!((only.status, missing(&only)), (Status::Partial, vec![("lab-0001", "excluded")]));

    let without = search(SearchRequest { exclude_labs: first_lab(), ..plain.clone() }).await;
    assert_eq!(hits(&without), [("OTHERK", "lab-0001")]);
    assert_eq!(missing(&without), [("lab-0000", "excluded")]);

    let counts = || Some(earlier.coverage.covered.clone());
    assert_eq!(search(SearchRequest { as_of: counts(), ..plain.clone() }).await, earlier);

    let since = search(SearchRequest { after: counts(), ..plain.clone() }).await;
    assert_eq!(hits(&since), [("NEWK", "lab-0000")]);
    assert_eq!(Vec::from_iter(since.coverage.covered.into_values()), [2, 1]);

    let future = Some(BTreeMap::from([("lab-0000".to_owned(), 3)]));
    let future = search(SearchRequest { as_of: future, ..plain.clone() }).await;
    assert_eq!(missing(&future), [("lab-0000", "behind"), ("lab-0001", "excluded")]);

    let misspelt = SearchRequest { exclude_labs: Some(vec!["lab-000".to_owned()]), ..plain };
    let file = &federation.mesh.file;
    let (url, body) = (format!("{}/v1/search", file.gateways[0]), serde_json::to_vec(&misspelt));
    let token = &file.researchers[0].token;
    let reply = federation.http.post(&url, token, body.unwrap().into(), TIMEOUT).await.unwrap();
    assert_eq!(reply.status, 400);
}

#[tokio::test]
async fn a_gateway_that_cannot_read_the_directory_calls_no_name_wrong() {
    let federation = Federation::of_labs(1).await;
    let file = &federation.mesh.file;
    for replica in file.nodes.iter().filter(|node| node.role == NodeRole::Directory) {
        federation.mesh.pause(&replica.name);
    }
    let after = Some(BTreeMap::from([("just-joined".to_owned(), 1)]));
    let named =
        SearchRequest { after, deadline_ms: Some(1000), ..request(spectrum(500.0, &PEAKS)) };
    assert!(federation.search(&named).await.is_err(), "it is refused, for the client to move on");
}

/// A gateway reads the directory only twice a second, so it has seldom heard of these counts.
#[tokio::test]
async fn as_of_may_name_a_count_that_the_gateway_has_not_heard_of_yet() {
    let federation = Federation::of_labs(1).await;
    for peptide in ["AK", "CK", "DK", "EK", "FK", "GK"] {
        let count = federation.deposit(0, library(peptide, spectrum(500.0, &PEAKS)).to_mgf()).await;
        let as_of = Some(BTreeMap::from([("lab-0000".to_owned(), count)]));
        let request =
            SearchRequest { as_of, deadline_ms: Some(30_000), ..request(spectrum(500.0, &PEAKS)) };
        let answer = federation.search(&request).await.unwrap();
        assert_eq!((missing(&answer), hits(&answer).len()), (vec![], count as usize));
    }
}
