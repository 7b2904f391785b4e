//! What an operator meets who repeats a step of the deployment guide, or runs it as root.

use std::fs;
use std::os::unix::fs::{MetadataExt, chown};

use crate::operator::*;

const JOIN: &str = "join hill.invitation --dir hill --no-start --token-file";

#[tokio::test]
async fn no_join_overwrites_a_token_and_a_new_invitation_brings_its_leaves() {
    let (operator, address) = (Operator::of_labs(1).await, free_address());
    let _registrar = operator.registrar(&address, 365).await;
    let read = |file| fs::read_to_string(operator.path(file)).unwrap();
    operator.run(&format!("admin invite hill --registrar {address} --leaf old.invalid:1"));
    fs::write(operator.path("other.token"), "of another lab").unwrap();
    assert!(operator.fail(&format!("{JOIN} other.token")).contains("another --token-file"));
    let printed = operator.run(&format!("{JOIN} curator.token"));
    let token = read("curator.token");
    assert!(token.len() == 65 && !printed.contains(token.trim()));
    operator.run(&format!("{JOIN} curator.token"));

    fs::write(operator.path("hill/node.toml"), format!("# Ours\n{}", read("hill/node.toml")))
        .unwrap();
    let before = read("hill/node.toml");
    operator.run(&format!("admin invite hill --registrar {address} --leaf new.invalid:1"));
    operator.run(&format!("{JOIN} curator.token"));
    assert_eq!(read("hill/node.toml"), before.replace("old.invalid", "new.invalid"));
    assert_eq!([read("curator.token"), read("other.token")], [token.as_str(), "of another lab"]);
    assert!(operator.run("admin log").contains("registrar  admit hill: done"));
}

/// Only root can stage it.
#[tokio::test]
async fn what_root_writes_belongs_to_the_folders_owner() {
    if !rustix::process::geteuid().is_root() {
        return;
    }
    let operator = Operator::of_labs(1).await;
    chown(operator.path("mesh"), Some(4321), Some(4321)).unwrap();
    operator.run("admin invite hill --registrar registrar.invalid:1");
    for folder in ["mesh/issued", "mesh/invitations"].map(|name| operator.path(name)) {
        let record = fs::read_dir(&folder).unwrap().next().unwrap().unwrap().path();
        for path in [folder, record, operator.path("mesh/acts.jsonl")] {
            assert_eq!(path.metadata().unwrap().uid(), 4321, "{}", path.display());
        }
    }
}

#[tokio::test]
async fn a_flag_that_the_old_file_contradicts_is_refused_and_costs_no_invitation() {
    let (operator, address) = (Operator::of_labs(1).await, free_address());
    let _registrar = operator.registrar(&address, 365).await;
    let invite = format!("admin invite hill --registrar {address} --leaf leaf.invalid:1");
    operator.run(&invite);
    operator.run(&format!("{JOIN} token --listen 127.0.0.1:7555"));
    operator.run(&invite);
    let refusal = operator.fail(&format!("{JOIN} token --withhold-summary --data-dir elsewhere"));
    assert!(refusal.contains("with --data-dir, --withhold-summary."), "{refusal}");
    assert!(operator.run(&format!("{JOIN} token --data-dir hill/data")).contains("a new key"));
}

#[tokio::test]
async fn join_loses_no_key_that_it_finds() {
    let (operator, address) = (Operator::of_labs(1).await, free_address());
    let _registrar = operator.registrar(&address, 365).await;
    let read = |file| fs::read_to_string(operator.path(file)).unwrap();
    let invite = format!("admin invite hill --registrar {address} --leaf leaf.invalid:1");
    operator.run(&invite);
    operator.run(&format!("{JOIN} token"));
    let (key, files) = (read("hill/node.key"), net::NetConfig::in_dir(&operator.path("hill")));
    assert!(!files.former_name_keys_path().exists());
    operator.run(&format!("{invite} --replace"));

    fs::create_dir(operator.path("copy")).unwrap();
    for name in ["node.toml", "node.key", "node.pem", "authority.pem"] {
        fs::copy(operator.path("hill").join(name), operator.path("copy").join(name)).unwrap();
    }
    let refusal = || operator.fail("join hill.invitation --no-start --dir copy");
    assert!(refusal().contains("If the folder has moved"));
    fs::rename(operator.path("hill"), operator.path("away")).unwrap();
    assert!(refusal().contains("If the folder has moved"));
    fs::rename(operator.path("away"), operator.path("hill")).unwrap();

    operator.run("admin certify aggregator spare --out spare");
    let other_key = read("spare/node.key");
    assert!(operator.fail("join hill.invitation --no-start --dir spare").contains("another node"));
    assert_eq!(read("spare/node.key"), other_key);
    operator.run("admin revoke-certificate spare");

    fs::remove_file(operator.path("hill/node.toml")).unwrap();
    operator.run(&format!("{JOIN} new.token"));
    assert_eq!(
        net::read_name_keys(&files.former_name_keys_path()).unwrap(),
        [net::name_key_of(&key)]
    );
}

#[tokio::test]
async fn join_names_a_gateway_that_has_not_heard_of_the_replaced_key() {
    let (operator, address) = (Operator::of_labs(1).await, free_address());
    let _registrar = operator.registrar(&address, 365).await;
    let invite = format!("admin invite hill --registrar {address} --leaf leaf.invalid:1");
    operator.run("admin certify gateway silent --out silent");
    operator.run(&invite);
    operator.run(&format!("{JOIN} token"));
    operator.run(&format!("{invite} --replace"));
    let ended = operator.command("join hill.invitation --no-start --dir new").output().unwrap();
    let warning = String::from_utf8(ended.stderr).unwrap();
    assert!(ended.status.code() == Some(3) && warning.contains("silent"), "{warning}");
    assert!(fs::read_to_string(operator.path("new/node.pem")).unwrap().starts_with("-----BEGIN"));
    assert!(operator.path("new/node.toml").exists());

    let again = "join hill.invitation --no-start --dir new";
    assert!(operator.fail(again).contains("silent"));
    operator.run(&format!("{again} --old-machine-is-stopped"));
    operator.run(again);

    operator.run(&format!("{invite} --replace"));
    assert!(operator.fail(again).contains("silent"));
    operator.run("admin revoke-certificate silent");
    operator.run(again);
}

#[tokio::test]
async fn join_warns_of_a_silent_gateway_even_if_it_cannot_save_the_token() {
    let (operator, address) = (Operator::of_labs(1).await, free_address());
    let _registrar = operator.registrar(&address, 365).await;
    let invite = format!("admin invite hill --registrar {address} --leaf leaf.invalid:1");
    operator.run("admin certify gateway silent --out silent");
    operator.run(&invite);
    operator.run(&format!("{JOIN} token"));
    operator.run(&format!("{invite} --replace"));
    let told = operator.fail("join hill.invitation --no-start --dir new --token-file token");
    assert!(told.contains("another --token-file") && told.contains("silent"), "{told}");
}

#[tokio::test]
async fn join_names_a_damaged_authority_and_goes_on_once_that_is_mended() {
    let (operator, address) = (Operator::of_labs(1).await, free_address());
    let _registrar = operator.registrar(&address, 365).await;
    let invite = format!("admin invite hill --registrar {address} --leaf leaf.invalid:1");
    operator.run(&invite);
    operator.run(&format!("{JOIN} token"));
    operator.run(&format!("{invite} --replace"));
    fs::remove_file(operator.path("hill/node.toml")).unwrap();
    let authority = operator.path("hill/authority.pem");
    let whole = fs::read(&authority).unwrap();
    fs::write(&authority, "").unwrap();
    let told = operator.fail(&format!("{JOIN} new.token"));
    assert!(told.contains("hill/authority.pem") && !told.contains("new --dir"), "{told}");
    fs::write(&authority, whole).unwrap();
    operator.run(&format!("{JOIN} new.token"));
}
