//! Notices go up and down real links, whenever those open.

use std::sync::Arc;
use std::time::Duration;

use directory::{Era, NoticeBoard, RetirementNotice};
use net::{Authority, Endpoint, FrameReceiver, Identity, Role, Service, striped};
use search::wire::MAX_FRAME_BYTES;
use search::{Aggregator, notice_frame};
use spectra::LabId;
use tokio::time::timeout;

use super::labs::LabLinks;
use crate::driver::Driver;

async fn next_notice(receiver: &mut FrameReceiver) -> Vec<u8> {
    loop {
        let frame = timeout(Duration::from_secs(60), receiver.next()).await.expect("one is due");
        if let Some(notice) = notice_frame::decode(&frame.unwrap().unwrap()) {
            return notice.to_vec();
        }
    }
}

#[tokio::test]
async fn a_notice_from_any_link_reaches_every_neighbour_and_every_node_of_its_lab_alone() {
    let (authority, folder) = (Authority::generate().unwrap(), tempfile::tempdir().unwrap());
    let endpoint = |identity: &Identity| {
        let credentials = authority.issue(identity, &[]).unwrap();
        Endpoint::new(&credentials.save(&folder.path().join(&identity.name)).unwrap()).unwrap()
    };
    let replica = endpoint(&Identity::node(Role::Directory, "replica"));
    let signed = |lab| {
        let (lab, era, retired, files) = (LabId(lab), Era::numbered(1), vec![7], [0; 32]);
        RetirementNotice { lab, era, revision: 1, skipped: 0, retired, files }
            .sign(&replica)
            .unwrap()
    };
    let own = endpoint(&Identity::node(Role::Aggregator, "own"));
    let mut listener = own.listen("127.0.0.1:0").await.unwrap();
    let driver = Driver::start(Aggregator::new(Default::default()), NoticeBoard::new(own));
    let labs = Arc::new(LabLinks::new(driver.clone(), None));
    let mut link = async |peer: Identity| {
        let address = listener.local_addr().to_string();
        let dialled = endpoint(&peer).dial(&address, Service::Search).await.unwrap();
        let (accepted, driver, labs) = (listener.accept().await, driver.clone(), labs.clone());
        tokio::spawn(async move {
            match (peer.lab_id(), peer.role) {
                (Some(lab), _) => labs.serve(lab, accepted).await,
                (_, Role::Gateway) => {
                    driver.serve_parent(striped::plain(accepted, MAX_FRAME_BYTES)).await
                }
                _ => driver.serve_child(peer, striped::plain(accepted, MAX_FRAME_BYTES)).await,
            }
        });
        dialled.split(MAX_FRAME_BYTES)
    };
    let neighbours = |name| {
        let [parent, child] = [Role::Gateway, Role::Aggregator]
            .map(|role| Identity::node(role, format!("{role}-{name}")));
        [parent, child, Identity::lab(format!("lab-{name}"), LabId(2), "lab")]
    };

    let (notices, mut links) = ([0, 1, 2].map(signed), Vec::new());
    for peer in neighbours("early") {
        links.push(link(peer).await);
    }
    for (from, notice) in notices.iter().enumerate() {
        links[from].0.send(notice_frame::encode(notice)).await.unwrap();
        assert_eq!(next_notice(&mut links[0].1).await, *notice);
        assert_eq!(next_notice(&mut links[1].1).await, *notice);
    }
    assert_eq!(next_notice(&mut links[2].1).await, notices[2]);

    for (peer, first) in neighbours("late").into_iter().zip([0, 0, 2]) {
        let (_sender, mut receiver) = link(peer).await;
        for notice in &notices[first..] {
            assert_eq!(next_notice(&mut receiver).await, *notice);
        }
    }
}
