use std::time::Duration;

use net::{
    Authority, CertificateRequest, Credentials, Endpoint, Identity, NetError, Revoked, Role,
    Service,
};
use rand::{Rng, SeedableRng};
use spectra::LabId;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

use crate::members::{Members, connect};

#[tokio::test]
async fn each_side_learns_the_other_from_its_certificate() {
    let members = Members::new();
    let (lab, leaf) = (members.lab("lab-7-b", 7), members.node(Role::Aggregator, "leaf"));
    let (dialled, accepted) = connect(&lab, &leaf, Service::Search).await.unwrap();
    assert_eq!(dialled.peer(), leaf.identity());
    assert_eq!(accepted.peer(), lab.identity());
    assert_eq!(accepted.peer().lab, Some((LabId(7), "lab-7".into())));
}

#[tokio::test]
async fn a_certificate_of_another_authority_gets_nowhere() {
    let (members, strangers) = (Members::new(), Members::new());
    let trusting = |identity| {
        let mut config = strangers.config(&identity);
        config.authority = members.config(&identity).authority;
        Endpoint::new(&config).unwrap()
    };
    let false_gateway = trusting(Identity::node(Role::Gateway, "false-gateway"));
    let false_leaf = trusting(Identity::node(Role::Aggregator, "false-leaf"));
    assert!(
        connect(&false_gateway, &members.node(Role::Aggregator, "leaf"), Service::Search)
            .await
            .is_err()
    );
    assert!(connect(&members.lab("lab", 1), &false_leaf, Service::Search).await.is_err());
}

#[tokio::test]
async fn a_lab_can_pose_as_no_other_role_and_no_other_lab() {
    let members = Members::new();
    let (lab, replica) = (members.lab("lab-1-a", 1), members.node(Role::Directory, "replica"));
    assert!(connect(&lab, &members.lab("lab-1-b", 1), Service::Replication).await.is_ok());
    for (dialer, acceptor, service) in [
        (&lab, &replica, Service::Raft),
        (&lab, &members.lab("lab-2", 2), Service::Replication),
        (&members.node(Role::Gateway, "gateway"), &lab, Service::Directory),
    ] {
        assert!(matches!(connect(dialer, acceptor, service).await, Err(NetError::Refused(_))));
    }
    let smuggled = Identity::node(Role::Gateway, "a/1/lab-1");
    assert!(members.authority.issue(&smuggled, &[]).is_err());
}

#[tokio::test]
async fn revoking_breaks_open_connections_and_refuses_new_ones() {
    let members = Members::new();
    let lab = members.lab("lab", 1);
    let by_lab = Revoked { labs: [LabId(1)].into(), ..Revoked::default() };
    let by_serial = Revoked { serials: [lab.identity().serial].into(), ..Revoked::default() };
    for revoked in [by_lab, by_serial] {
        let leaf = members.node(Role::Aggregator, "leaf");
        let (dialled, accepted) = connect(&lab, &leaf, Service::Search).await.unwrap();
        let (mut at_lab, mut at_leaf) = (dialled.split(100), accepted.split(100));
        leaf.shut_out(revoked);
        assert!(at_leaf.1.next().await.is_err());
        assert!(!matches!(at_lab.1.next().await, Ok(Some(_))));
        let refusal = connect(&lab, &leaf, Service::Search).await.unwrap_err();
        assert!(refusal.to_string().contains("revoked"), "{refusal}");
    }
}

#[tokio::test]
async fn a_saved_authority_renews_a_key_that_it_never_sees() {
    let members = Members::new();
    let (lab, leaf) = (members.lab("lab", 1), members.node(Role::Aggregator, "leaf"));
    members.authority.save(members.dir.path()).unwrap();
    let authority = Authority::load(members.dir.path()).unwrap();
    let CertificateRequest { request, key } = CertificateRequest::generate().unwrap();
    let renewed = Identity::lab("lab", LabId(1), "lab-1");
    let certificate = authority.sign(&request, &renewed, &[]).unwrap();
    let credentials =
        Credentials { authority: authority.certificate_pem().into(), certificate, key };
    credentials.save(&members.dir.path().join("lab")).unwrap();
    lab.reload().unwrap();
    assert_eq!(connect(&lab, &leaf, Service::Search).await.unwrap().1.peer(), &renewed);
}

#[tokio::test]
async fn silent_and_babbling_dialers_hold_nobody_up() {
    let members = Members::new();
    let mut listener = members.node(Role::Aggregator, "leaf").listen("127.0.0.1:0").await.unwrap();
    let _silent = TcpStream::connect(listener.local_addr()).await.unwrap();
    let mut rng = rand::rngs::StdRng::seed_from_u64(1);
    for round in 0..300 {
        let mut garbage: Vec<u8> = (0..rng.random_range(6..40_000)).map(|_| rng.random()).collect();
        if round % 2 == 0 {
            garbage[..6].copy_from_slice(&[22, 3, 3, rng.random_range(0..64), 0, 1]);
        }
        let mut socket = TcpStream::connect(listener.local_addr()).await.unwrap();
        let _ = socket.write_all(&garbage).await;
        let _ = socket.shutdown().await;
        let _ = socket.read_to_end(&mut Vec::new()).await;
    }
    let _dialled = members
        .lab("lab", 1)
        .dial(&listener.local_addr().to_string(), Service::Search)
        .await
        .unwrap();
    assert_eq!(listener.accept().await.peer().name, "lab");
}

/// Replicas that start together would otherwise take two handshakes in a row to reach each other.
#[tokio::test]
async fn a_handshake_with_a_replica_overlaps_with_the_hearing_and_is_subject_to_it() {
    let members = Members::new();
    let [starting, stolen] = ["starting", "stolen"].map(|name| members.node(Role::Directory, name));
    let mut listener = stolen.listen("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().to_string();
    let (end_hearing, hearing) = tokio::sync::oneshot::channel();
    starting.hold_back_during(async { hearing.await.unwrap() });
    let hear = async {
        let accepted = tokio::time::timeout(Duration::from_secs(30), listener.accept()).await;
        let serials = [stolen.identity().serial].into();
        starting.suspect(Revoked { serials, ..Revoked::default() });
        end_hearing.send(()).unwrap();
        accepted
    };
    let (dialled, accepted) = tokio::join!(starting.dial(&address, Service::Raft), hear);
    assert!(accepted.is_ok(), "the handshake has waited");
    assert!(matches!(dialled, Err(NetError::Revoked(_))), "{dialled:?}");
}
