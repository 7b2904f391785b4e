//! Guarded labs: their policies, their budgets and their logs.

use std::process::{Command, Output};

use api::{DeclineCause, SearchAnswer, SearchLog, SearchRequest, Status};
use rustix::process::Signal;
use serde_json::json;
use testbed::mesh::MeshOptions;

use crate::fixture::{
    BINARY, Federation, TIMEOUT, eventually, hits, keep_clear_of_midnight, library, request,
    spectrum,
};

const PEAKS: [f64; 4] = [210.1, 320.2, 430.3, 640.4];
const LAB: &str = "lab-0000";

/// The first lab holds the query, and any other is empty.
async fn guarded(options: MeshOptions) -> (Federation, SearchRequest) {
    let counts = Vec::from_iter((0..options.labs).map(|lab| u32::from(lab == 0)));
    let federation = Federation::with(MeshOptions { guarded: true, ..options }).await;
    federation.deposit(0, library("PEPTIDEK", spectrum(500.0, &PEAKS)).to_mgf()).await;
    // Outside every bin, so that it costs no budget.
    federation.search_through(&request(spectrum(900.0, &PEAKS)), &counts).await;
    (federation, request(spectrum(500.0, &PEAKS)))
}

fn try_to_run(federation: &Federation, line: &str) -> Output {
    let mut command = Command::new(BINARY);
    command.args(line.split(' ')).arg("--mesh").arg(federation.mesh.folder.path());
    command.current_dir(federation.mesh.folder.path()).output().unwrap()
}

fn run(federation: &Federation, line: &str) -> String {
    let output = try_to_run(federation, line);
    assert!(output.status.success(), "{line}: {}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

/// Why the first lab declined, if it did.
fn decline(answer: &SearchAnswer) -> Option<DeclineCause> {
    let declined = answer.coverage.declined.iter().find(|declined| declined.labs.contains(LAB))?;
    assert_eq!((&*answer.coverage.missing[LAB], hits(answer)), ("declined", vec![]));
    Some(declined.cause)
}

/// The first lab's word on a search, once it can give one.
async fn verdict(federation: &Federation, request: &SearchRequest) -> Option<DeclineCause> {
    eventually("the lab's word", async || {
        let answer = federation.search(request).await?;
        match answer.coverage.missing.get(LAB) {
            Some(reason) if reason != "declined" => Err(reason.clone()),
            _ => Ok(decline(&answer)),
        }
    })
    .await
}

async fn await_verdict(mesh: &Federation, request: &SearchRequest, wanted: Option<DeclineCause>) {
    eventually("the change", async || {
        let got = verdict(mesh, request).await;
        if got == wanted { Ok(()) } else { Err(format!("{got:?} and not {wanted:?}")) }
    })
    .await;
}

fn with(request: &SearchRequest, options: serde_json::Value) -> SearchRequest {
    let mut request = json!(request);
    request.as_object_mut().unwrap().extend(options.as_object().unwrap().clone());
    serde_json::from_value(request).unwrap()
}

#[tokio::test]
async fn a_guarded_lab_answers_standard_searches_and_declines_any_other() {
    keep_clear_of_midnight().await;
    let (federation, plain) = guarded(MeshOptions { labs: 2, ..Default::default() }).await;
    let standard = [
        json!({}),
        json!({"k": 1, "min_score": 0.5, "distinct": "peptide", "precursor_ppm": 20}),
        json!({"isotope_errors": [2, 0, 1], "fragment_da": 0.5}),
        json!({"precursor_ppm": 10, "fragment_ppm": 20}),
        json!({"precursor_ppm": 5, "fragment_da": 0.05}),
        json!({"as_of": {LAB: 1, "lab-0001": 0}, "after": {LAB: 0}}),
    ];
    for options in standard {
        let answer = federation.search_through(&with(&plain, options), &[1, 0]).await;
        assert_eq!(hits(&answer), [("PEPTIDEK", LAB)]);
    }
    let others = [
        json!({"k": 11}),
        json!({"distinct": "spectrum"}),
        json!({"precursor_ppm": 19.9}),
        json!({"precursor_ppm": 20.1}),
        json!({"precursor_da": 0.01}),
        json!({"isotope_errors": [-1, 0]}),
        json!({"isotope_errors": [3]}),
        json!({"fragment_da": 0.0201}),
        json!({"precursor_ppm": 7}),
        json!({"fragment_ppm": 19.9}),
        json!({"fragment_ppm": 20.1}),
    ];
    for options in &others {
        let answer = federation.search(&with(&plain, options.clone())).await.unwrap();
        assert_eq!(decline(&answer), Some(DeclineCause::Options), "{options}");
        assert_eq!(answer.status, Status::Partial);
        assert_eq!(answer.coverage.missing["lab-0001"], "declined", "though it has no bin");
    }

    let log: SearchLog =
        serde_json::from_str(&run(&federation, "lab log --lab lab-0000 --json")).unwrap();
    let row = &log.searchers[0];
    assert_eq!((log.daily_budget, row.budget_used), (1_000_000, 6));
    assert!(row.declined.options >= others.len() as u64, "{row:?}");
    assert!(row.options.iter().any(|used| used.options == "k=11"), "{row:?}");

    let file = library("PEPTIDEK", spectrum(500.0, &PEAKS)).to_mgf();
    std::fs::write(federation.mesh.folder.path().join("run.mgf"), file).unwrap();
    let output =
        try_to_run(&federation, "search run.mgf -k 50 --require-complete --time-limit 9999");
    let said = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(3));
    assert!(said.contains("k of at most 10") && said.contains("For lab-0000, ask"), "{said}");
    run(&federation, "search run.mgf --exclude-labs lab-0001 --require-complete -o first.json");
    assert!(run(&federation, "search run.mgf --as-of first.json").contains("PEPTIDEK"));
    assert!(!run(&federation, "search run.mgf --after first.json --json").contains("PEPTIDEK"));

    run(&federation, "leave --yes --lab lab-0000");
    eventually("the warning", async || {
        let output = try_to_run(&federation, "search run.mgf --as-of first.json");
        let said = String::from_utf8_lossy(&output.stderr).into_owned();
        if said.contains("no longer members: lab-0000") { Ok(()) } else { Err(said) }
    })
    .await;
}

#[tokio::test]
async fn a_policy_follows_groups_covers_peaks_and_outlasts_a_lost_disk() {
    let set = vec!["lab.peaks_shown_per_hour=100".to_owned()];
    let (mut federation, plain) = guarded(MeshOptions { labs: 1, set, ..Default::default() }).await;
    let (wide, elsewhere) = (with(&plain, json!({"k": 100})), request(spectrum(900.0, &PEAKS)));
    let peaks_status = async |federation: &Federation| {
        let file = &federation.mesh.file;
        let url = format!("{}/v1/peaks?lab={LAB}&deposit=1&index=0", file.gateways[0]);
        federation.http.get(&url, &file.researchers[0].token, TIMEOUT).await.unwrap().status
    };
    assert_eq!(peaks_status(&federation).await, 403);

    run(&federation, "policy trust --group core --lab lab-0000");
    run(&federation, "policy --lab lab-0000 block --everyone");
    assert_eq!(verdict(&federation, &plain).await, Some(DeclineCause::Access));
    await_verdict(&federation, &elsewhere, Some(DeclineCause::Access)).await;

    run(&federation, "admin add-to-group core researcher-0000 researcher-0001");
    assert_eq!(run(&federation, "admin groups"), "core: researcher-0000, researcher-0001\n");
    await_verdict(&federation, &wide, None).await;
    assert_eq!(peaks_status(&federation).await, 200);

    run(&federation, "admin remove-from-group core researcher-0000");
    await_verdict(&federation, &plain, Some(DeclineCause::Access)).await;

    federation.mesh.kill(LAB);
    std::fs::remove_dir_all(&federation.mesh.node(LAB).unwrap().data_dir).unwrap();
    federation.mesh.restart(LAB).unwrap();
    assert_eq!(verdict(&federation, &plain).await, Some(DeclineCause::Access));
    assert!(run(&federation, "policy --lab lab-0000").contains("group core"));
}

#[tokio::test]
async fn a_budget_and_a_policy_hold_across_restarts_and_a_labs_nodes() {
    keep_clear_of_midnight().await;
    let set = vec!["lab.daily_budget=3".to_owned()];
    let options = MeshOptions { labs: 1, lab_replicas: 2, set, ..Default::default() };
    let (mut federation, one) = guarded(options).await;
    let two = SearchRequest { spectra: vec![one.spectra[0].clone(); 2], ..one.clone() };
    let nodes =
        Vec::from_iter(federation.mesh.plan.nodes_of(0).iter().map(|node| node.name.clone()));
    assert_eq!(verdict(&federation, &two).await, None);
    for node in &nodes {
        let file = federation.mesh.node(node).unwrap().data_dir.join("budgets");
        eventually("its saving", async || file.exists().then_some(()).ok_or(node.clone())).await;
    }

    // Whichever node was charged, each alone knows of it after a crash.
    nodes.iter().for_each(|node| federation.mesh.kill(node));
    for node in &nodes {
        federation.mesh.restart(node).unwrap();
        assert_eq!(verdict(&federation, &two).await, Some(DeclineCause::Budget), "{node}");
        federation.mesh.kill(node);
    }

    federation.mesh.restart(&nodes[0]).unwrap();
    assert_eq!(verdict(&federation, &one).await, None);
    assert_eq!(verdict(&federation, &one).await, Some(DeclineCause::Budget));
    let output = try_to_run(&federation, "policy budget 4 --lab lab-0000");
    assert_eq!(output.status.code(), Some(3), "one node is down");

    // The other comes back, and learns of both the charge and the change.
    federation.mesh.restart(&nodes[1]).unwrap();
    let policy_file = federation.mesh.folder.node(&nodes[1]).join("policy.toml");
    eventually("the policy", async || policy_file.exists().then_some(()).ok_or(String::new()))
        .await;
    federation.mesh.kill(&nodes[0]);
    assert_eq!(verdict(&federation, &two).await, Some(DeclineCause::Budget));
    assert_eq!(verdict(&federation, &one).await, None);
}

#[tokio::test]
async fn a_block_outlasts_an_unrelated_change_at_a_node_that_missed_it() {
    let options = MeshOptions { labs: 1, lab_replicas: 2, ..Default::default() };
    let (mut federation, search) = guarded(options).await;
    let nodes =
        Vec::from_iter(federation.mesh.plan.nodes_of(0).iter().map(|node| node.name.clone()));
    federation.mesh.kill(&nodes[1]);
    await_change(&federation, "block researcher-0000 --ahead", 3, "").await;
    federation.mesh.kill(&nodes[0]);
    federation.mesh.restart(&nodes[1]).unwrap();
    await_change(&federation, "budget 500", 3, "").await;
    federation.mesh.restart(&nodes[0]).unwrap();
    await_change(&federation, "trust somebody-else", 0, "").await;

    for node in &nodes {
        nodes.iter().for_each(|node| federation.mesh.kill(node));
        federation.mesh.restart(node).unwrap();
        assert_eq!(verdict(&federation, &search).await, Some(DeclineCause::Access), "{node}");
        assert!(run(&federation, "policy --lab lab-0000").contains("500"), "{node}");
    }
    federation.mesh.restart(&nodes[0]).unwrap();
    await_change(&federation, "remove researcher-0000", 0, "").await;
    assert_eq!(verdict(&federation, &search).await, None);
}

#[tokio::test]
async fn a_lost_data_disk_gives_no_budget_back() {
    keep_clear_of_midnight().await;
    let set = vec!["lab.daily_budget=90".to_owned()];
    let (mut federation, one) = guarded(MeshOptions { labs: 1, set, ..Default::default() }).await;
    let most = SearchRequest { spectra: vec![one.spectra[0].clone(); 50], ..one };
    assert_eq!(verdict(&federation, &most).await, None);

    // A node saves its budgets as it stops.
    assert!(federation.mesh.signal(LAB, Signal::TERM));
    eventually("its end", async || federation.mesh.reap().pop().ok_or(String::new())).await;
    std::fs::remove_dir_all(federation.mesh.folder.data(LAB)).unwrap();
    federation.mesh.restart(LAB).unwrap();
    federation.deposit(0, library("PEPTIDEK", spectrum(500.0, &PEAKS)).to_mgf()).await;
    assert_eq!(verdict(&federation, &most).await, Some(DeclineCause::Budget));
}

/// Repeats a change of the first lab's policy until it exits with the `code`, and warns of `words`.
async fn await_change(federation: &Federation, change: &str, code: i32, words: &str) {
    eventually(change, async || {
        let output = try_to_run(federation, &format!("policy {change} --lab {LAB}"));
        let warns = String::from_utf8_lossy(&output.stderr).contains(words);
        (output.status.code() == Some(code) && warns).then_some(()).ok_or(format!("{output:?}"))
    })
    .await;
}

#[tokio::test]
async fn a_node_that_has_lost_a_block_is_ruled_out_of_no_search() {
    let (mut federation, _) = guarded(MeshOptions { labs: 1, ..Default::default() }).await;
    await_change(&federation, "block researcher-0000 --ahead", 0, "").await;
    federation.mesh.kill(LAB);
    std::fs::remove_file(federation.mesh.folder.node(LAB).join("policy.toml")).unwrap();
    std::fs::remove_file(federation.mesh.folder.data(LAB).join("has-policy")).unwrap();
    federation.mesh.restart(LAB).unwrap();
    for precursor in [500.0, 900.0] {
        eventually("the lab's loss", async || {
            let coverage = federation.search(&request(spectrum(precursor, &PEAKS))).await?.coverage;
            assert!(coverage.covered.is_empty(), "{coverage:?}");
            let is_damaged = coverage.missing.get(LAB).is_some_and(|why| why == "damaged");
            is_damaged.then_some(()).ok_or(format!("{coverage:?}"))
        })
        .await;
    }
}

#[tokio::test]
async fn a_block_names_the_node_that_is_missing_from_the_peers() {
    let options = MeshOptions { labs: 1, lab_replicas: 2, ..Default::default() };
    let (mut federation, _) = guarded(options).await;
    let [first, second] = [0, 1].map(|nth| federation.mesh.plan.nodes_of(0)[nth].name.clone());
    await_change(&federation, "block ada --ahead", 0, "").await;
    for node in [&first, &second] {
        federation.mesh.kill(node);
        let path = federation.mesh.folder.config(node);
        let mut config: toml::Table = std::fs::read_to_string(&path).unwrap().parse().unwrap();
        config["role"]["lab"].as_table_mut().unwrap().remove("peers").unwrap();
        std::fs::write(path, config.to_string()).unwrap();
        federation.mesh.restart(node).unwrap();
    }
    await_change(&federation, "block bo --ahead", 3, &format!("could not be told: {LAB}")).await;
}

#[tokio::test]
async fn a_stricter_policy_is_not_confirmed_without_the_directory() {
    let (mut federation, _) = guarded(MeshOptions { labs: 1, ..Default::default() }).await;
    (0..3).for_each(|replica| federation.mesh.kill(&format!("directory-{replica}")));
    run(&federation, "policy trust ada --lab lab-0000");
    let output = try_to_run(&federation, "policy remove ada --lab lab-0000");
    assert_eq!(output.status.code(), Some(3), "{output:?}");
    assert!(!run(&federation, "policy --lab lab-0000").contains("ada"));
}

#[tokio::test]
async fn a_revoked_node_confirms_no_policy() {
    let (federation, _) = guarded(MeshOptions { labs: 1, ..Default::default() }).await;
    try_to_run(&federation, "admin revoke-certificate lab-0000");
    await_change(&federation, "trust ada", 1, "key has been revoked").await;
}

#[tokio::test]
async fn a_block_of_a_name_that_the_lab_has_not_seen_is_saved_and_questioned() {
    let (mut federation, search) = guarded(MeshOptions { labs: 1, ..Default::default() }).await;
    run(&federation, "admin add-to-group clinic researcher-0000");
    let nearest = "group clinik (did you mean group clinic?)";
    eventually("the group", async || {
        verdict(&federation, &search).await;
        let output = try_to_run(&federation, "policy block --group clinik --lab lab-0000");
        let is_offered = String::from_utf8_lossy(&output.stderr).contains(nearest);
        (output.status.code() == Some(3) && is_offered).then_some(()).ok_or(format!("{output:?}"))
    })
    .await;
    federation.mesh.kill(LAB);
    federation.mesh.restart(LAB).unwrap();
    await_change(&federation, "block Researcher-000", 3, "mean researcher researcher-0000?").await;
    await_change(&federation, "block clinic", 3, "did you mean group clinic?").await;
    assert!(run(&federation, "policy --lab lab-0000").contains("Researcher-000 "));
    assert_eq!(verdict(&federation, &search).await, None);

    await_change(&federation, "block newcomer --ahead", 0, "").await;
    await_change(&federation, "block researcher-0000 --group clinic", 0, "").await;
    assert_eq!(verdict(&federation, &search).await, Some(DeclineCause::Access));
}

#[tokio::test]
async fn a_researcher_whose_budget_is_spent_cannot_test_guesses_against_the_summary() {
    keep_clear_of_midnight().await;
    let set = vec!["lab.daily_budget=90".to_owned()];
    let (federation, right) = guarded(MeshOptions { labs: 1, set, ..Default::default() }).await;
    let guess = |peaks: &[f64]| {
        let spectra = vec![request(spectrum(500.0, peaks)).spectra.remove(0); 100];
        SearchRequest { spectra, min_score: Some(0.9), ..right.clone() }
    };
    let wrong = guess(&PEAKS.map(|mz| mz + 33.0));
    await_verdict(&federation, &wrong, None).await;
    assert_eq!(verdict(&federation, &guess(&PEAKS)).await, Some(DeclineCause::Budget));
    await_verdict(&federation, &wrong, Some(DeclineCause::Budget)).await;
}

#[tokio::test]
async fn a_block_reaches_a_policy_file_behind_a_link() {
    let (federation, _) = guarded(MeshOptions { labs: 1, ..Default::default() }).await;
    await_change(&federation, "block ada --ahead", 0, "").await;
    let disk = tempfile::tempdir_in(federation.mesh.folder.path()).unwrap();
    let link = federation.mesh.folder.node(LAB).join("policy.toml");
    let kept = disk.path().join("kept.toml");
    std::fs::rename(&link, &kept).unwrap();
    std::os::unix::fs::symlink(&kept, &link).unwrap();
    await_change(&federation, "block mallory --ahead", 0, "").await;
    assert!(link.is_symlink() && std::fs::read_to_string(kept).unwrap().contains("mallory"));
}

#[tokio::test]
async fn only_a_public_usi_leaves_a_lab_and_none_if_the_curator_says_so() {
    let (federation, _) = guarded(MeshOptions { labs: 1, ..Default::default() }).await;
    let cases = [
        ("PXD000001", " --keep-usi", true),
        ("USI000000", " --keep-usi", false),
        ("ward-7", " --keep-usi", false),
        ("PXD099999", "", false),
        ("PXD000002", " --no-usi", false),
    ];
    for (nth, (collection, flag, leaves)) in (2..).zip(cases) {
        let measured = spectrum(600.0 + f64::from(nth), &PEAKS.map(|mz| mz + f64::from(nth)));
        let usi = format!("mzspec:{collection}:patient-17:scan:1");
        let mgf = String::from_utf8(library("PEPTIDEK", measured.clone()).to_mgf()).unwrap();
        let titled = mgf.replacen("SEQ=", &format!("TITLE={usi}\nSEQ="), 1);
        std::fs::write(federation.mesh.folder.path().join("titled.mgf"), titled).unwrap();
        run(&federation, &format!("deposit titled.mgf --lab {LAB}{flag}"));
        let answer = federation.search_through(&request(measured), &[nth]).await;
        assert_eq!(answer.results[0].hits[0].usi, leaves.then_some(usi));
    }
}

#[tokio::test]
async fn a_deposit_gets_its_usis_only_by_a_replacement_that_asks_and_then_keeps_them() {
    let (federation, _) = guarded(MeshOptions { labs: 1, ..Default::default() }).await;
    let (measured, usi) =
        (spectrum(602.0, &PEAKS.map(|mz| mz + 2.0)), "mzspec:PXD099999:p7:scan:1");
    let mgf = String::from_utf8(library("PEPTIDEK", measured.clone()).to_mgf()).unwrap();
    let titled = mgf.replacen("SEQ=", &format!("TITLE={usi}\nSEQ="), 1);
    std::fs::write(federation.mesh.folder.path().join("titled.mgf"), titled).unwrap();
    for (flags, number, warning) in [
        ("", 2, "were not saved"),
        (" --keep-usi", 2, "without its USIs"),
        (" --keep-usi --replace", 3, ""),
        ("", 3, ""),
        (" --replace", 3, ""),
    ] {
        let said = run(&federation, &format!("deposit titled.mgf --lab {LAB} --json{flags}"));
        let receipt: api::DepositReceipt =
            serde_json::from_str(said.lines().last().unwrap()).unwrap();
        assert_eq!(receipt.deposit, number, "{flags}");
        assert_eq!(receipt.warnings.iter().any(|it| it.contains("USIs")), number == 2, "{said}");
        assert!(receipt.warnings.concat().contains(warning), "{said}");
        let answer = federation.search_through(&request(measured.clone()), &[number]).await;
        assert_eq!(answer.results[0].hits[0].usi.as_deref(), (number == 3).then_some(usi));
    }
}
