//! Which labs hold a peptide.

use api::{DeclineCause, LookupAnswer, Status};
use spectra::{Entry, Spectrum};
use testbed::mesh::MeshOptions;
use testbed::oracle::Deposit;

use crate::fixture::{
    BINARY, Federation, TIMEOUT, eventually, keep_clear_of_midnight, request, spectrum,
};

const OXIDISED: &str = "PEM[Oxidation]PK";
const HIDDEN: &str = "PEK[Unheard]R";

/// Each entry is a peptide, its precursor and its charge.
fn file(entries: &[(&str, f64, u8)]) -> Vec<u8> {
    let entries = entries.iter().zip(0..).map(|(&(peptide, mz, charge), index)| {
        let spectrum = Spectrum { charge: Some(charge), ..spectrum(mz, &[210.1, 244.2]) };
        Entry { index, peptide: peptide.to_owned(), usi: None, spectrum }
    });
    Deposit::Explicit(entries.collect()).to_mgf()
}

async fn run(federation: &Federation, line: &str) -> (Option<i32>, String) {
    let mut command = tokio::process::Command::new(BINARY);
    command.args(line.split(' ')).arg("--mesh").arg(federation.mesh.folder.path());
    let output = command.output().await.unwrap();
    (output.status.code(), String::from_utf8([output.stdout, output.stderr].concat()).unwrap())
}

async fn lookup(federation: &Federation, peptide: &str) -> LookupAnswer {
    let (_, text) = run(federation, &format!("lookup {peptide} --json --deadline-ms 30000")).await;
    // A warning may follow.
    serde_json::Deserializer::from_str(&text).into_iter().next().expect(&text).expect(&text)
}

async fn lookup_until(
    federation: &Federation,
    peptide: &str,
    is_wanted: impl Fn(&LookupAnswer) -> bool,
) -> LookupAnswer {
    eventually("the look-up", async || {
        let answer = lookup(federation, peptide).await;
        if is_wanted(&answer) { Ok(answer) } else { Err(format!("{answer:?}")) }
    })
    .await
}

fn counts(answer: &LookupAnswer) -> Vec<(&str, u64)> {
    answer.labs.iter().map(|count| (&*count.lab, count.spectra)).collect()
}

fn is_complete(answer: &LookupAnswer) -> bool {
    answer.status == Status::Complete
}

#[tokio::test]
async fn counts_are_exact_at_any_charge_and_mass_and_leave_out_what_was_withdrawn() {
    let mut federation = Federation::of_labs(3).await;
    let first = [(OXIDISED, 309.15, 2), (OXIDISED, 617.3, 1), ("PEMPK", 301.15, 2)];
    federation.deposit(0, file(&first)).await;
    federation.deposit(0, file(&[(OXIDISED, 309.65, 2)])).await;
    let other = [(OXIDISED, 309.15, 2), (HIDDEN, 400.0, 2), (HIDDEN, 1900.0, 7)];
    federation.deposit(1, file(&other)).await;
    federation.search_through(&request(spectrum(900.0, &[200.0])), &[2, 1, 0]).await;

    let answer = lookup_until(&federation, "PEM[+15.995]PK/2", is_complete).await;
    assert_eq!(answer.peptide, OXIDISED);
    assert_eq!(counts(&answer), [("lab-0000", 3), ("lab-0001", 1)]);
    assert_eq!(counts(&lookup_until(&federation, HIDDEN, is_complete).await), [("lab-0001", 2)]);
    assert_eq!(counts(&lookup_until(&federation, "NEVERK", is_complete).await), []);
    let (status, text) = run(&federation, "lookup PEM[Oxidaton]PK").await;
    assert!(status == Some(1) && text.contains("Did you mean \"Oxidation\"?"), "{text}");
    assert!(!text.contains("is at 0"), "{text}");
    let (status, text) = run(&federation, "lookup PEM[+15.9000]PK[+1.23] --json").await;
    assert!(status == Some(1) && text.contains("\"warnings\""), "{text}");
    let (status, text) = run(&federation, "lookup PEP[K").await;
    assert!(status == Some(1) && text.contains("brackets"), "{text}");

    let lab = &federation.mesh.file.labs[0];
    let url = format!("{}/v1/deposits/1", lab.deposit_url);
    assert_eq!(federation.http.delete(&url, &lab.token, TIMEOUT).await.unwrap().status, 200);
    let knows_of_it = |it: &LookupAnswer| is_complete(it) && !it.coverage.retired.is_empty();
    let answer = lookup_until(&federation, OXIDISED, knows_of_it).await;
    assert_eq!(counts(&answer), [("lab-0000", 1), ("lab-0001", 1)]);

    federation.mesh.kill(&federation.node_of_lab(1));
    let (status, text) = run(&federation, &format!("lookup {HIDDEN} --require-complete")).await;
    assert!(status == Some(3) && text.contains("lab-0001 is missing"), "{text}");
}

#[tokio::test]
async fn a_lookup_obeys_a_guarded_labs_budget_and_access_list() {
    keep_clear_of_midnight().await;
    let options = MeshOptions { labs: 1, guarded: true, ..Default::default() };
    let federation = Federation::with(options).await;
    federation.deposit(0, file(&[(OXIDISED, 309.15, 2)])).await;
    federation.search_through(&request(spectrum(900.0, &[200.0])), &[1]).await;
    // The searches that waited for the mesh were charged if the lab happened to be asked.
    let log = run(&federation, "lab log --json --lab lab-0000").await.1;
    let log: api::SearchLog = serde_json::from_str(&log).expect(&log);
    let budget = 2 + log.searchers.iter().map(|row| row.budget_used).sum::<u64>();
    assert_eq!(
        run(&federation, &format!("policy budget {budget} --lab lab-0000")).await.0,
        Some(0)
    );
    let cause = |answer: &LookupAnswer| answer.coverage.declined.first().map(|it| it.cause);

    assert_eq!(counts(&lookup(&federation, OXIDISED).await), [("lab-0000", 1)]);
    assert!(is_complete(&lookup(&federation, "NEVERK").await));
    let answer = lookup(&federation, OXIDISED).await;
    assert_eq!((cause(&answer), counts(&answer)), (Some(DeclineCause::Budget), vec![]));
    assert!(run(&federation, "lab log --lab lab-0000").await.1.contains("lookup"));

    let researcher = &federation.mesh.file.researchers[0].name;
    let (status, text) =
        run(&federation, &format!("policy block {researcher} --lab lab-0000")).await;
    assert_eq!(status, Some(0), "{text}");
    let answer = lookup(&federation, OXIDISED).await;
    assert_eq!((cause(&answer), counts(&answer)), (Some(DeclineCause::Access), vec![]));
}

#[tokio::test]
async fn only_a_researcher_has_a_peptide_taken_apart() {
    let federation = Federation::of_labs(1).await;
    let file = &federation.mesh.file;
    let url = format!("{}/web/peptide.json?proforma=PEPK", file.gateways[0]);
    let status_with = async |token| federation.http.get(&url, token, TIMEOUT).await.unwrap().status;
    assert_eq!([status_with("").await, status_with(&file.researchers[0].token).await], [401, 200]);
}
