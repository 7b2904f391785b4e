//! One member lab lies or floods. The others stay searchable, and the administrator can act.

use std::time::Instant;

use serde_json::{Value, json};
use testbed::hostile_lab::{Attack, HostileLab};

use crate::operator::*;

/// The last of four labs, with its honest node stopped.
const HOSTILE: &str = "lab-0003";

async fn under(attack: Attack) -> (Operator, HostileLab) {
    let mut operator = Operator::of_labs(4).await;
    operator.mesh.kill(HOSTILE);
    let hostile = HostileLab::start(&operator.mesh, 3, attack).unwrap();
    (operator, hostile)
}

async fn await_warning(operator: &Operator, words: &str) -> Value {
    let has_it = |status: &Value| status["labs"][3]["warnings"].to_string().contains(words);
    let status = eventually("the status warns", async || operator.status(), has_it).await;
    let mut honest = status["labs"].as_array().unwrap()[..3].iter();
    assert!(honest.all(|lab| lab["warnings"][0].is_null()), "{status}");
    status
}

fn covers_the_honest(answer: &Value) -> bool {
    (0..3).all(|lab| answer["coverage"]["covered"][format!("lab-000{lab}")].is_number())
}

fn has_its_hit(answer: &Value) -> bool {
    answer["results"].to_string().contains(HOSTILE)
}

#[tokio::test]
async fn impossible_hits_reach_no_answer() {
    let (operator, hostile) = under(Attack::ImpossibleHits).await;
    let query = operator.write_run();
    let mut reasons = Vec::new();
    let search = async || {
        let answer = operator.search(&query).await;
        assert!(!has_its_hit(&answer), "{answer}");
        reasons.push(answer["coverage"]["missing"][HOSTILE].clone());
        (covers_the_honest(&answer), hostile.forged_replies())
    };
    eventually("each kind of lie is told", search, |&(covered, lies)| covered && lies >= 3).await;
    assert!(reasons.contains(&"invalid".into()), "{reasons:?}");
    await_warning(&operator, "no correct search could give").await;
}

#[tokio::test]
async fn a_researcher_who_narrows_a_search_cannot_frame_an_honest_lab() {
    let operator = Operator::of_labs(4).await;
    let (query, token) = (operator.write_run(), &operator.mesh.file.researchers[0].token);
    let winner_with = async |option: &str, value: Value| {
        let mut request =
            json!({"spectra": vec![&query; 100], "precursor_da": 500, "deadline_ms": 10000});
        request[option] = value;
        let search = async || operator.post(0, token, request.clone()).await.1;
        let is_whole = |answer: &Value| answer["status"] == "complete";
        eventually("an answer", search, is_whole).await["results"][0]["hits"][0]["lab"].clone()
    };
    // The query is an entry of the first lab, which therefore wins unless it is held back.
    let after = json!({"lab-0000": 1000, "lab-0002": 1000, "lab-0003": 1000});
    let as_of = json!({"lab-0000": 0, "lab-0001": 1, "lab-0002": 0, "lab-0003": 0});
    let round = async || {
        assert_eq!(winner_with("after", after.clone()).await, "lab-0001");
        assert_eq!(winner_with("as_of", as_of.clone()).await, "lab-0001");
        assert_eq!(winner_with("k", json!(10)).await, "lab-0000");
        operator.status()["labs"][0]["first_hit_share"].as_f64()
    };
    // If either narrowed search counted, the share would tend to a half at most. It is not quite
    // 1, because the launcher has searched too.
    eventually("the true winner has nearly all", round, |share| *share > Some(0.9)).await;
}

#[tokio::test]
async fn a_lab_that_wins_everything_is_shown_suspended_and_reinstated() {
    let (mut operator, hostile) = under(Attack::PlausibleHits).await;
    let query = operator.write_run();
    let search = async || operator.search(&query).await;
    eventually("it takes the first hit", search, has_its_hit).await;
    // On a busy machine it may be missing from some answers, and win nothing there.
    let share = async || {
        operator.run("search run.mgf --mesh mesh --precursor-da 500 --deadline-ms 10000");
        operator.status()["labs"][3]["first_hit_share"].as_f64()
    };
    eventually("its share shows", share, |share| *share > Some(0.9)).await;
    await_warning(&operator, "implausible").await;

    operator.run(&format!("admin suspend-lab {HOSTILE}"));
    let is_suspended = |answer: &Value| answer["coverage"]["missing"][HOSTILE] == "suspended";
    let answer = eventually("it is left out", search, is_suspended).await;
    assert!(covers_the_honest(&answer) && !has_its_hit(&answer), "{answer}");
    assert_eq!(answer["results"][0]["hits"].as_array().unwrap().len(), 10);
    assert_eq!(operator.status()["labs"][3]["suspended"], true);

    drop(hostile);
    operator.mesh.restart(HOSTILE).unwrap();
    operator.run(&format!("admin reinstate-lab {HOSTILE}"));
    let status = async || operator.search(&query).await["status"].clone();
    eventually("it is searched again", status, |status| *status == "complete").await;
}

#[tokio::test]
async fn a_flood_of_outlines_is_read_slowly_at_leaves_and_not_at_all_above() {
    let started = Instant::now();
    let (operator, hostile) = under(Attack::Flood).await;
    let query = operator.write_run();
    await_warning(&operator, "is not a leaf").await;
    let status = await_warning(&operator, "more data than a lab may").await;
    for _ in 0..20 {
        let answer = operator.search(&query).await;
        assert!(covers_the_honest(&answer), "{}", answer["coverage"]);
    }
    // Each leaf reads 4 MB a second, with 16 s saved up. Buffers take the rest.
    let leaves = status["nodes"].as_array().unwrap().iter().filter(|node| node["tier"] == "leaf");
    let allowed = leaves.count() as f64 * (4e6 * (16.0 + started.elapsed().as_secs_f64()) + 50e6);
    assert!((hostile.flood_bytes_to_leaves() as f64) < allowed);
}
