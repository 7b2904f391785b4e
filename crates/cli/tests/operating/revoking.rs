use std::io::{Read, Write};
use std::net::TcpStream;

use crate::operator::*;

#[tokio::test]
async fn a_token_works_until_it_is_replaced_or_revoked() {
    let operator = Operator::of_labs(1).await;
    let query = operator.write_run();
    let await_status = async |what, token: &str, wanted: u16| {
        for gateway in 0..2 {
            let search = async || operator.search_as(gateway, token, &query).await.0;
            eventually(what, search, |status| *status == wanted).await;
        }
    };
    let first = operator.run("admin add-researcher ada");
    await_status("a new token works", &first, 200).await;
    assert!(
        operator.any_file_holds("mesh/data", "ada") && !operator.any_file_holds("mesh", &first)
    );

    assert!(operator.fail("admin add-researcher ada").contains("--replace"));
    let second = operator.run("admin add-researcher ada --replace");
    await_status("its successor works", &second, 200).await;
    assert_eq!(operator.search_as(0, &first, &query).await.0, 401);
    operator.run("admin revoke-researcher ada");
    await_status("a revoked token is refused", &second, 401).await;
    assert!(operator.fail("admin revoke-researcher adam").contains("no researcher is named adam"));
}

#[tokio::test]
async fn researchers_are_listed_until_they_are_revoked_and_then_are_in_no_group() {
    let operator = Operator::of_labs(1).await;
    let kli = || {
        let all: serde_json::Value =
            serde_json::from_str(&operator.run("admin researchers --json")).unwrap();
        all["researchers"].as_array().unwrap().iter().find(|one| one["name"] == "kli").cloned()
    };
    operator.run("admin add-researcher kli --group clinical --expires 30");
    let listed = kli().unwrap();
    let end = (time::UtcDateTime::now() + time::Duration::days(30)).year();
    assert_eq!(listed["groups"], serde_json::json!(["clinical"]));
    assert!(listed["expires"].as_str().unwrap().starts_with(&format!("{end}-")), "{listed}");

    operator.run("admin revoke-researcher kli");
    assert_eq!(kli(), None);
    assert!(operator.fail("admin add-to-group clinical kli").contains("revoked"));
    assert!(operator.fail("admin add-researcher kli").contains("--replace"));
    operator.run("admin add-researcher kli --replace");
    assert_eq!(kli(), Some(serde_json::json!({"name": "kli", "groups": [], "expires": null})));
}

#[tokio::test]
async fn answers_follow_a_retired_deposit_a_revoked_node_and_a_revoked_lab() {
    let operator = Operator::of_labs(3).await;
    let query = operator.write_run();
    let coverage = async || operator.search(&query).await["coverage"].clone();

    let question = operator.fail("admin retire lab-0000 1");
    assert!(question.contains("for good?") && question.contains("--yes"), "{question}");
    assert_eq!(operator.status()["labs"][0]["retired"], 0);
    operator.run("admin retire lab-0000 1 --yes");
    eventually("a retirement shows", coverage, |now| now["retired"]["lab-0000"][0] == 1).await;
    assert!(operator.fail("admin retire lab-0000 99 --yes").contains("none numbered 99"));

    operator.run("admin revoke-certificate lab-0001");
    eventually("a revoked node is missing", coverage, |now| now["missing"]["lab-0001"].is_string())
        .await;

    operator.run("admin revoke-lab lab-0002");
    eventually("a revoked lab is no member", coverage, |now| {
        now["covered"].is_object() && !now.to_string().contains("lab-0002")
    })
    .await;
    let refusal = operator.fail("deposit run.mgf --mesh mesh --lab lab-0002 --retry-for 1");
    assert!(refusal.contains("revoked"), "{refusal}");
    assert!(operator.fail("admin revoke-certificate mesh/admin/node.pem").contains("lock you out"));
}

#[tokio::test]
async fn a_lab_of_which_no_record_is_left_is_revoked_on_the_administrators_word() {
    let operator = Operator::of_labs(1).await;
    let refusal = operator.fail("admin revoke-lab hill");
    assert!(refusal.contains("no lab is named hill") && refusal.contains("--forgotten"));
    assert!(!operator.status().to_string().contains("hill"));
    operator.run("admin revoke-lab hill --forgotten");
    operator.run("admin revoke-lab hill");
}

#[tokio::test]
async fn a_name_that_two_nodes_bear_is_not_revoked() {
    let operator = Operator::of_labs(1).await;
    operator.run("admin certify aggregator lab-0000 --out twin");
    let refusal = operator.fail("admin revoke-certificate lab-0000");
    assert!(refusal.contains("several nodes are named lab-0000"), "{refusal}");
    operator.run("admin revoke-certificate twin/node.pem");
    operator.run("admin revoke-certificate lab-0000");
}

/// It is the lab that must hang up, or a stolen leaf could go on searching it.
#[tokio::test]
async fn a_lab_hangs_up_on_a_revoked_leaf_and_stays_covered() {
    let operator = Operator::of_labs(1).await;
    let (query, plan) = (operator.write_run(), &operator.mesh.plan);
    let leaf = &plan.nodes[plan.nodes_of(0)[0].leaves[0]].name;
    operator.run(&format!("admin revoke-certificate {leaf}"));
    operator.await_text("mesh/nodes/lab-0000/node.log", "lost the link").await;
    let status = async || operator.search(&query).await["status"].clone();
    eventually("the other leaf serves", status, |status| *status == "complete").await;
}

/// It could otherwise confirm a revocation that it never passes on.
#[tokio::test]
async fn the_administrator_calls_no_revoked_replica() {
    let operator = Operator::of_labs(1).await;
    operator.run("admin revoke-certificate directory-2");
    let trouble = async || operator.status()["directory"][2]["trouble"].to_string();
    assert!(trouble().await.contains("directory-2 has been revoked"));
    std::fs::remove_file(operator.path("mesh/revoked.json")).unwrap();
    let says_so = |trouble: &String| trouble.contains("directory-2 has been revoked");
    eventually("the other replicas tell of it", trouble, says_so).await;
}

#[tokio::test]
async fn a_request_whose_body_is_held_back_ends_with_its_token() {
    let operator = Operator::of_labs(1).await;
    let (file, mut status) = (&operator.mesh.file, [0; 12]);
    let researcher = &file.researchers[0];
    let mut request = TcpStream::connect(file.gateways[0].trim_start_matches("http://")).unwrap();
    let head = "POST /v1/search HTTP/1.1\r\nHost: x\r\nContent-Length: 9\r\nExpect: 100-continue";
    write!(request, "{head}\r\nAuthorization: Bearer {}\r\n\r\n", researcher.token).unwrap();
    let mut go_on = *b"HTTP/1.1 100 Continue\r\n\r\n";
    request.read_exact(&mut go_on).unwrap();
    assert!(go_on.starts_with(b"HTTP/1.1 100"), "the token is good at first");

    operator.run(&format!("admin revoke-researcher {}", researcher.name));
    request.read_exact(&mut status).unwrap();
    assert_eq!(String::from_utf8_lossy(&status), "HTTP/1.1 401");
}

#[tokio::test]
async fn a_token_of_anybody_is_no_name() {
    let (operator, token) = (Operator::of_labs(1).await, "5e".repeat(20));
    for words in ["add-researcher ", "add-researcher ada --group=core,", "invite "] {
        assert!(operator.fail(&format!("admin {words}{token}")).contains("looks like a token"));
    }
    assert!(!operator.run("admin researchers").contains(&token));
}
