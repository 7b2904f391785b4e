//! Which labs have seen a spectrum.

use api::QuerySpectrum;
use serde_json::{Value, json};
use spectra::{Entry, Spectrum};
use testbed::mesh::MeshOptions;
use testbed::oracle::Deposit;

use crate::fixture::{
    BINARY, Federation, TIMEOUT, eventually, keep_clear_of_midnight, request, spectrum,
};

const PEAKS: [f64; 8] = [200.0, 250.0, 300.0, 350.0, 400.0, 450.0, 700.0, 750.0];
const PEPTIDE: &str = "SEENK[Unweighed]";

/// Each entry is a precursor, and how many of the peaks it has.
fn file(entries: &[(f64, usize)]) -> Vec<u8> {
    let entries = entries.iter().zip(0..).map(|(&(mz, peaks), index)| Entry {
        index,
        peptide: PEPTIDE.into(),
        usi: None,
        spectrum: spectrum(mz, &PEAKS[..peaks]),
    });
    Deposit::Explicit(entries.collect()).to_mgf()
}

fn queries() -> [Spectrum; 2] {
    [spectrum(500.0, &PEAKS), spectrum(900.0, &PEAKS)]
}

async fn post(federation: &Federation, endpoint: &str, mut body: Value) -> (u16, Value) {
    body["spectra"] = json!(queries().map(|query| QuerySpectrum::new("query", query)));
    let file = &federation.mesh.file;
    let (url, token) = (format!("{}/v1/{endpoint}", file.gateways[0]), &file.researchers[0].token);
    let reply = federation.http.post(&url, token, body.to_string().into(), TIMEOUT).await.unwrap();
    (reply.status, serde_json::from_slice(&reply.body).unwrap())
}

/// The first answer that lacks just these labs.
async fn ask(federation: &Federation, options: Value, missing: Value) -> Value {
    eventually("sightings", async || {
        let (_, answer) = post(federation, "sightings", options.clone()).await;
        if answer["coverage"]["missing"] == missing { Ok(answer) } else { Err(answer.to_string()) }
    })
    .await
}

/// Each row of the first spectrum as its lab, spectra and deposits.
fn counts(answer: &Value) -> Value {
    let rows = answer["results"][0]["sightings"].as_array().unwrap().iter();
    rows.map(|row| json!([row["lab"], row["spectra"], row["deposits"]])).collect()
}

async fn run(federation: &Federation, line: &str) -> String {
    let mut command = tokio::process::Command::new(BINARY);
    command.args(line.split(' ')).arg("--mesh").arg(federation.mesh.folder.path());
    let output = command.output().await.unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

#[tokio::test]
async fn each_lab_with_a_match_has_one_row_over_the_deposits_that_were_asked_for() {
    keep_clear_of_midnight().await;
    let mut federation = Federation::of_labs(3).await;
    // Five peaks score 0.79, and are too few. Three steps of an isotope are too many.
    federation.deposit(0, file(&[(500.0, 5), (500.0, 6), (501.505, 8)])).await;
    federation.deposit_with(0, "name=b&organism=human", file(&[(500.0, 6), (501.003, 7)])).await;
    federation.deposit(1, file(&[(499.498, 8); 150])).await;
    federation.search_through(&request(spectrum(900.0, &[200.0])), &[2, 1, 0]).await;

    let answer = ask(&federation, json!({"context": true}), json!({})).await;
    let today = time::UtcDateTime::now();
    let row = |lab, score, spectra, deposits, (deposit, index)| {
        json!({"lab": lab, "score": score, "peptide": PEPTIDE, "spectra": spectra, "deposits": deposits,
            "first_deposited": format!("{}-{:02}", today.year(), u8::from(today.month())),
            "best": {"deposit": deposit, "index": index}})
    };
    let rows = [row("lab-0001", 1.0, 150, 1, (1, 0)), row("lab-0000", 0.93, 3, 2, (2, 1))];
    let results = json!([{"id": "query", "sightings": rows}, {"id": "query", "sightings": []}]);
    assert_eq!((&answer["status"], &answer["results"]), (&json!("complete"), &results));
    let contexts = json!({"lab-0000": {"2": {"organism": "human"}}, "lab-0001": {"1": {}}});
    assert_eq!(answer["deposits"], contexts);
    serde_json::from_value::<api::SightingsAnswer>(answer).unwrap();

    let first = json!({"lab-0000": 1, "lab-0001": 0, "lab-0002": 0});
    for (options, expected) in [
        (json!({"as_of": first}), json!([["lab-0000", 1, 1]])),
        (json!({"after": {"lab-0000": 1, "lab-0001": 1}}), json!([["lab-0000", 2, 1]])),
        (json!({"where": {"organism": ["human"]}}), json!([["lab-0000", 2, 1]])),
        (json!({"isotope_errors": [0], "min_matched_peaks": 5}), json!([["lab-0000", 3, 2]])),
        (json!({"min_score": 0.94}), json!([["lab-0001", 150, 1]])),
    ] {
        assert_eq!(
            counts(&ask(&federation, options.clone(), json!({})).await),
            expected,
            "{options}"
        );
    }
    for wrong in [json!({"k": 3}), json!({"min_score": 0.49}), json!({"min_matched_peaks": 0})] {
        assert_eq!(post(&federation, "sightings", wrong).await.0, 400);
    }
    assert_eq!(post(&federation, "search", json!({"min_matched_peaks": 6})).await.0, 400);

    // The date is in the record, so it outlasts a restart.
    let node = federation.node_of_lab(0);
    federation.mesh.kill(&node);
    federation.mesh.restart(&node).unwrap();
    assert_eq!(ask(&federation, json!({}), json!({})).await["results"], results);

    let lab = &federation.mesh.file.labs[0];
    let url = format!("{}/v1/deposits/2", lab.deposit_url);
    assert_eq!(federation.http.delete(&url, &lab.token, TIMEOUT).await.unwrap().status, 200);
    let others = json!({"lab-0001": "excluded", "lab-0002": "excluded"});
    let answer = ask(&federation, json!({"labs": ["lab-0000"]}), others).await;
    assert_eq!(counts(&answer), json!([["lab-0000", 1, 1]]));
}

#[tokio::test]
async fn a_guarded_lab_shows_standard_sightings_within_the_budget_to_whom_its_curator_chooses() {
    keep_clear_of_midnight().await;
    let options = MeshOptions { labs: 2, guarded: true, ..Default::default() };
    let federation = &Federation::with(options).await;
    federation.deposit(0, file(&[(500.0, 8)])).await;
    let search = &request(spectrum(500.0, &PEAKS));
    federation.search_through(search, &[1, 0]).await;
    let (seen, both) =
        (json!([["lab-0000", 1, 1]]), json!({"lab-0000": "declined", "lab-0001": "declined"}));
    let cause_of = async |options, missing: &Value| {
        let answer = ask(federation, options, missing.clone()).await;
        assert_eq!(counts(&answer), json!([]));
        answer["coverage"]["declined"][0]["cause"].clone()
    };

    assert_eq!(counts(&ask(federation, json!({"min_score": 0.57}), json!({})).await), seen);
    let unusual = json!({"min_score": 0.705});
    for options in [
        unusual.clone(),
        json!({"min_matched_peaks": 5}),
        json!({"isotope_errors": [3]}),
        json!({"precursor_ppm": 19}),
        json!({"fragment_da": 0.01}),
    ] {
        assert_eq!(cause_of(options, &both).await, "options");
    }

    // A lab that has nothing to show declines too.
    run(federation, "policy sightings off --lab lab-0001").await;
    let policy = run(federation, "policy sightings trusted --lab lab-0000 --json").await;
    let policy: Value = serde_json::from_str(&policy).unwrap();
    assert_eq!((&policy["sightings"], &policy["groups"]), (&json!("trusted"), &json!({})));
    assert_eq!(cause_of(json!({}), &both).await, "sightings");
    assert_eq!(federation.search_through(search, &[1, 0]).await.results[0].hits.len(), 1);
    for lab in ["lab-0000", "lab-0001"] {
        run(federation, &format!("policy trust researcher-0000 --lab {lab}")).await;
    }
    let second = json!({"lab-0001": "declined"});
    assert_eq!(counts(&ask(federation, unusual, second).await), seen);

    run(federation, "policy sightings everyone --lab lab-0001").await;
    for change in ["remove researcher-0000", "sightings everyone", "budget 1"] {
        run(federation, &format!("policy {change} --lab lab-0000")).await;
    }
    assert_eq!(cause_of(json!({}), &json!({"lab-0000": "declined"})).await, "budget");
    assert!(run(federation, "lab log --lab lab-0000").await.contains("sightings"));
}
