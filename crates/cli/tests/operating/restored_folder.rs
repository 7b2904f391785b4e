//! The administrator's folder is restored from a backup that lacks later certificates.

use std::fs;

use net::{Endpoint, NetConfig, Service};

use crate::operator::*;

/// Returns what puts the folder's records back as they are now.
fn back_up(operator: &Operator) -> impl Fn() {
    let files = || {
        let folders = ["mesh/issued", "mesh/invitations"].map(|name| operator.path(name));
        let records = folders.into_iter().flat_map(fs::read_dir).flatten();
        let all = records.map(|file| file.unwrap().path());
        all.chain([operator.path("mesh/revoked.json")]).filter(|path| path.exists())
    };
    let backup: Vec<_> = files().map(|path| (fs::read(&path).unwrap(), path)).collect();
    move || {
        files().for_each(|path| fs::remove_file(path).unwrap());
        backup.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    }
}

/// How many replicas let the key in this folder connect.
async fn welcomes(operator: &Operator, keys: &str) -> usize {
    let endpoint = Endpoint::new(&NetConfig::in_dir(&operator.path(keys))).unwrap();
    let mut count = 0;
    for address in admin::AdminFolder::open(&operator.path("mesh")).unwrap().settings.directory {
        count += usize::from(endpoint.dial(&address, Service::Directory).await.is_ok());
    }
    count
}

#[tokio::test]
async fn a_name_covers_keys_that_nobody_remembers_and_no_later_one() {
    let operator = Operator::of_labs(1).await;
    let certify = |keys| operator.run(&format!("admin certify aggregator spare --out {keys}"));
    certify("known");
    let restore = back_up(&operator);
    for keys in ["first", "second"] {
        certify(keys);
        assert_eq!(welcomes(&operator, keys).await, 3);
        restore();
        operator.run("admin revoke-certificate spare");
        let welcomes = async || welcomes(&operator, keys).await;
        eventually("the forgotten key is shut out", welcomes, |count| *count == 0).await;
        restore();
    }
}

#[tokio::test]
async fn a_used_invitation_stays_used() {
    let (operator, address) = (Operator::of_labs(1).await, free_address());
    let _registrar = operator.registrar(&address, 365).await;
    operator.run(&format!("admin invite hill --registrar {address}"));
    let restore = back_up(&operator);
    operator.run("join hill.invitation --dir hill --no-start");
    restore();
    assert!(operator.fail("join hill.invitation --dir thief --no-start").contains("been used"));
}

#[tokio::test]
async fn a_renewal_keeps_the_host_names_of_a_forgotten_certificate() {
    let (operator, address) = (Operator::of_labs(1).await, free_address());
    let restore = back_up(&operator);
    operator.run("admin certify aggregator far --host far.example --host 10.1.2.3 --out far");
    restore();
    let _registrar = operator.registrar(&address, 365).await;
    let far = Endpoint::new(&NetConfig::in_dir(&operator.path("far"))).unwrap();
    node::enrolment::renew(&far, &address).await.unwrap();

    let lab = Endpoint::new(&NetConfig::in_dir(&operator.path("mesh/nodes/lab-0000")));
    let listener = far.listen("127.0.0.1:0").await.unwrap();
    let link = lab.unwrap().dial(&listener.local_addr().to_string(), Service::Search).await;
    assert_eq!(link.unwrap().peer_hosts().unwrap(), ["far.example", "10.1.2.3"]);
}

#[tokio::test]
async fn a_used_invitation_does_not_certify_a_revoked_key_again() {
    let (operator, address) = (Operator::of_labs(1).await, free_address());
    let _registrar = operator.registrar(&address, 365).await;
    operator.run(&format!("admin invite hill --registrar {address}"));
    let restore = back_up(&operator);
    let join = "join hill.invitation --dir hill --no-start";
    operator.run(join);
    operator.run("admin revoke-certificate hill/node.pem");
    restore();
    fs::remove_file(operator.path("hill/node.toml")).unwrap();
    assert!(operator.fail(join).contains("has been revoked"));
}

#[tokio::test]
async fn a_lab_that_joins_may_have_deposits_that_everybody_has_forgotten() {
    let (operator, address) = (Operator::of_labs(1).await, free_address());
    let _registrar = operator.registrar(&address, 365).await;
    operator.run(&format!("admin invite hill --node hill-2 --registrar {address}"));
    operator.run("join hill-2.invitation --dir hill --no-start");
    let folder = admin::AdminFolder::open(&operator.path("mesh")).unwrap();
    let labs = folder.directory().await.unwrap().roster().await.unwrap().labs;
    assert!(!labs.iter().find(|lab| lab.name == "hill").unwrap().is_confirmed);
}
