use std::fs;
use std::io::Write;

use rustix::process::{Pid, Signal, kill_process};

use crate::operator::*;

#[tokio::test]
async fn an_invitation_and_one_command_make_a_lab_searchable() {
    let operator = Operator::of_labs(1).await;
    let (registrar, listen, query) = (free_address(), free_address(), operator.write_run());
    operator.run(&format!("admin invite hill --contact ada@hill.example --registrar {registrar}"));
    assert_eq!(operator.status()["labs"].as_array().unwrap().len(), 1, "invited is not joined");
    assert!(operator.fail("join hill.invitation --dir hill").contains("admin serve"));

    let _registrar = operator.registrar(&registrar, 365).await;
    let _lab =
        operator.start("hill", &format!("join hill.invitation --dir hill --listen {listen}"));
    operator.await_text("hill.log", "starting").await;
    let printed = fs::read_to_string(operator.path("hill.out")).unwrap();
    let token = printed.lines().last().unwrap();
    operator.run(&format!("deposit run.mgf --url http://{listen} --token {token}"));
    let answer = eventually(
        "the new lab is searched",
        async || operator.standard_search(&query).await,
        |answer| answer["coverage"]["covered"]["hill"] == 1,
    )
    .await;
    assert_eq!(answer["results"][0]["hits"][0]["lab"], "hill");
    assert_eq!(answer["contacts"]["hill"], "ada@hill.example");

    let key = fs::read_to_string(operator.path("hill/node.key")).unwrap();
    let secret_part = key.lines().nth(2).unwrap();
    assert!(operator.any_file_holds("hill", secret_part));
    assert!(!operator.any_file_holds("mesh", secret_part));
    assert!(!operator.any_file_holds("hill.invitation", secret_part));
    assert!(!operator.any_file_holds("hill", token), "a curator's token is stored only hashed");

    assert!(operator.fail("join hill.invitation --dir thief").contains("has been used"));
    // As if the registrar's answer had been lost.
    fs::remove_file(operator.path("hill/node.toml")).unwrap();
    operator.run("join hill.invitation --dir hill --no-start");

    operator.run(&format!("admin invite dale --registrar {registrar}"));
    operator.run("admin revoke-certificate dale");
    assert!(operator.fail("join dale.invitation --dir dale").contains("revoked"));
}

#[tokio::test]
async fn a_running_lab_renews_its_certificate_and_one_revocation_covers_both() {
    let operator = Operator::of_labs(1).await;
    let (address, listen, query) = (free_address(), free_address(), operator.write_run());
    let registrar = operator.registrar(&address, 1).await;
    operator.run(&format!("admin invite hill --registrar {address}"));
    operator.run(&format!("join hill.invitation --dir hill --listen {listen} --no-start"));
    drop(registrar);
    fs::copy(operator.path("hill/node.pem"), operator.path("old.pem")).unwrap();

    let lab = operator.start("hill", "node --config hill/node.toml");
    operator.await_text("hill.log", "cannot renew").await;
    let covered =
        async || operator.standard_search(&query).await["coverage"]["covered"]["hill"].clone();
    eventually("the lab is reached", covered, |count| *count == 0).await;
    let trouble = async || operator.status()["labs"][1]["trouble"].clone();
    eventually("status warns", trouble, |it| it.to_string().contains("certificate ends")).await;
    let expiry = async || {
        let page = get(&format!("http://{listen}/metrics")).await.1;
        let line = page.lines().find_map(|line| line.strip_prefix("spectramesh_certificate_exp"));
        line.unwrap().rsplit(' ').next().unwrap().parse::<u64>().unwrap()
    };
    let first_expiry = expiry().await;

    let _registrar = operator.registrar(&address, 365).await;
    kill_process(Pid::from_child(&lab.0), Signal::HUP).unwrap();
    let log = operator.await_text("hill.log", "renewed the certificate").await;
    assert!(expiry().await > first_expiry + 300 * 24 * 3600);
    assert!(!log.contains("lost the link"), "{log}");
    eventually("the lab is covered", covered, |count| *count == 0).await;
    eventually("status is content", trouble, |it| it.is_null()).await;

    // Under the renewed certificate, which only a new process is sure to show.
    drop(lab);
    let _lab = operator.start("hill", "node --config hill/node.toml");
    operator.await_text("hill.log", "connected to an aggregator").await;
    operator.run("admin revoke-certificate old.pem");
    operator.await_text("hill.log", "lost the link").await;
}

#[tokio::test]
async fn a_revoked_node_says_so_and_a_new_invitation_gives_it_a_new_key() {
    let operator = Operator::of_labs(1).await;
    let (address, listen, query) = (free_address(), free_address(), operator.write_run());
    let _registrar = operator.registrar(&address, 365).await;
    let invite = format!("admin invite hill --registrar {address}");
    let join = format!("join hill.invitation --dir hill --listen {listen} --no-start");
    let health = async || get(&format!("http://{listen}/healthz")).await;
    let key = || fs::read_to_string(operator.path("hill/node.key")).unwrap();
    operator.run(&invite);
    let token = operator.run(&join);
    let lab = operator.start("hill", "node --config hill/node.toml");
    operator.run(&format!("deposit run.mgf --url http://{listen} --token {token}"));
    eventually("the lab is well", health, |(status, _)| *status == 200).await;

    let revoked_key = key();
    assert!(operator.run(&join).contains("nothing was changed"));

    operator.run("admin revoke-certificate hill");
    let says_so = |(status, text): &(u16, String)| *status == 503 && text.contains("revoked");
    eventually("it says that it is revoked", health, says_so).await;
    drop(lab);

    operator.run(&invite);
    assert!(operator.run(&join).contains("new key"));
    assert_ne!(key(), revoked_key);
    assert!(operator.run(&join).contains("nothing was changed"));
    let _lab = operator.start("hill", "node --config hill/node.toml");
    let covered =
        async || operator.standard_search(&query).await["coverage"]["covered"]["hill"].clone();
    eventually("its deposit is searched again", covered, |count| *count == 1).await;
    operator.run(&format!("lab deposits --url http://{listen} --token {token}"));
}

#[tokio::test]
async fn an_invitation_is_not_spent_on_a_node_that_no_curator_could_reach() {
    let operator = Operator::of_labs(1).await;
    let address = free_address();
    let _registrar = operator.registrar(&address, 365).await;
    let invite = |terms| operator.run(&format!("admin invite {terms} --registrar {address}"));
    let join =
        |lab, listen| format!("join {lab}.invitation --dir {lab} --listen {listen} --no-start");

    invite("hill");
    assert!(operator.fail(&join("hill", "0.0.0.0:7500")).contains("--host"));
    assert!(operator.fail(&join("hill", "7500")).contains("--listen"));
    operator.run("join hill.invitation --dir elsewhere --no-start");

    invite("dale --host dale.example");
    operator.run(&join("dale", "0.0.0.0:7500"));
    // A new key would come with a certificate that has lost the host.
    invite("dale");
    assert!(operator.fail("join dale.invitation --dir dale --no-start").contains("--host"));

    invite("moor");
    let path = operator.path("moor.invitation");
    let text = fs::read_to_string(&path).unwrap();
    fs::write(path, text.replace("version = 3", "version = 1").replace("hosts = []", "")).unwrap();
    assert!(operator.fail(&join("moor", "127.0.0.1:7500")).contains("administrator for another"));
}

#[tokio::test]
async fn a_join_that_ends_before_it_shows_the_token_shows_it_the_next_time() {
    let operator = Operator::of_labs(1).await;
    let (address, listen) = (free_address(), free_address());
    let _registrar = operator.registrar(&address, 365).await;
    operator.run(&format!("admin invite hill --registrar {address}"));
    let join = format!("join hill.invitation --dir hill --listen {listen} --no-start");
    let closed_pipe = std::io::pipe().unwrap().1;
    assert!(!operator.command(&join).stdout(closed_pipe).status().unwrap().success());
    assert!(operator.path("hill/node.toml").exists());

    let token = operator.run(&join);
    assert_eq!(token.len(), 64, "{token}");
    assert!(!operator.any_file_holds("hill", &token));
    assert!(operator.run(&join).contains("nothing was changed"));
    let _lab = operator.start("hill", "node --config hill/node.toml");
    operator.run(&format!("lab deposits --url http://{listen} --token {token}"));
}

#[tokio::test]
async fn an_invitation_may_come_through_a_pipe() {
    let (operator, address) = (Operator::of_labs(1).await, free_address());
    let _registrar = operator.registrar(&address, 365).await;
    operator.run(&format!("admin invite hill --registrar {address}"));
    let (reader, mut writer) = std::io::pipe().unwrap();
    writer.write_all(&fs::read(operator.path("hill.invitation")).unwrap()).unwrap();
    drop(writer);
    let mut join = operator.command("join /dev/stdin --dir hill --no-start");
    let output = join.stdin(reader).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}
