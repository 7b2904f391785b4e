//! Strangers get nowhere.

use std::path::Path;

use net::{Authority, Credentials, Endpoint, Identity, Service};
use node::config::{NodeConfig, RoleConfig};
use spectra::LabId;

use crate::fixture::{Federation, TIMEOUT, library, request, spectrum};

async fn is_admitted(
    credentials: Credentials,
    home: &Path,
    address: &str,
    service: Service,
) -> bool {
    let endpoint = Endpoint::new(&credentials.save(home).unwrap()).unwrap();
    endpoint.dial(address, service).await.is_ok()
}

#[tokio::test]
async fn a_node_without_a_valid_certificate_gets_nowhere() {
    let federation = Federation::of_labs(1).await;
    let folder = &federation.mesh.folder;
    let config = NodeConfig::load(&folder.config("lab-0000")).unwrap();
    let RoleConfig::Lab(lab) = &config.role else { panic!("not a lab") };
    let (ours, theirs) = (Authority::load(&folder.authority()), Authority::generate());
    let identity = Identity::lab("lab-0000-9", LabId(0), "lab-0000");
    let genuine = ours.unwrap().issue(&identity, &[]).unwrap();
    // The forger trusts the mesh, so it is the mesh that must turn it away.
    let forged = Credentials {
        authority: genuine.authority.clone(),
        ..theirs.unwrap().issue(&identity, &[]).unwrap()
    };

    let home = folder.path().join("visitor");
    for (address, service) in
        [(&lab.leaves[0], Service::Search), (&config.directory[0], Service::Directory)]
    {
        assert!(!is_admitted(forged.clone(), &home, address, service).await);
        assert!(is_admitted(genuine.clone(), &home, address, service).await);
    }
}

#[tokio::test]
async fn a_client_without_the_right_token_gets_nowhere() {
    let federation = Federation::of_labs(2).await;
    let file = &federation.mesh.file;
    let held = spectrum(500.0, &[210.1, 320.2]);
    let search = (
        format!("{}/v1/search", file.gateways[0]),
        serde_json::to_vec(&request(held.clone())).unwrap(),
    );
    let deposit = (
        format!("{}/v1/deposits?name=test", file.labs[0].deposit_url),
        library("PEPTIDEK", held.clone()).to_mgf(),
    );
    let (researcher, other_curator) = (&*file.researchers[0].token, &*file.labs[1].token);

    for ((url, body), token) in [
        (&search, ""),
        (&search, "guess"),
        (&search, other_curator),
        (&deposit, ""),
        (&deposit, researcher),
        (&deposit, other_curator),
    ] {
        let reply = federation.http.post(url, token, body.clone().into(), TIMEOUT).await.unwrap();
        assert!([401, 403].contains(&reply.status), "{url} with {token:?}: {reply:?}");
        serde_json::from_slice::<api::Problem>(&reply.body).unwrap();
    }
    assert_eq!(federation.deposit(0, library("FIRSTK", held).to_mgf()).await, 1);
}
