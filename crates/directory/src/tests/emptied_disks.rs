//! A directory that begins again on empty disks has a new key, and a backup brings the old one back.
//! Neither can take back, or name, what the other has sealed.

use std::sync::Arc;

use net::{Identity, Role};
use tempfile::TempDir;

use super::cluster::*;
use crate::*;

struct Gateway {
    feed: ChangeFeed,
    held: Arc<HeldRevocations>,
    _folder: TempDir,
}

impl Gateway {
    fn of(cluster: &Cluster) -> Gateway {
        let (identity, folder) = (Identity::node(Role::Gateway, "g"), TempDir::new().unwrap());
        let held = HeldRevocations::open(folder.path(), &cluster.endpoint(&identity), &[]).unwrap();
        let feed = ChangeFeed::new(cluster.client(&identity), held.clone());
        Gateway { feed, held, _folder: folder }
    }

    /// After it has read all that the directory has.
    async fn keeps_ada_out(&mut self) -> bool {
        let page = loop {
            match self.feed.next_page().await {
                Err(DirectoryError::Rewound | DirectoryError::Unavailable(_)) => {}
                page => break page.unwrap(),
            }
        };
        self.held.merge(&page.revocations);
        self.held.excludes(&Exclusion::FromGroup { researcher: "ada".into(), group: "core".into() })
    }
}

async fn set_member(admin: &DirectoryClient, is_member: bool) {
    let (ada, names) = (NewResearcher { name: "ada".into(), token_hash: [1; 32] }, ["ada".into()]);
    persist(|| admin.add_researchers(vec![ada.clone()])).await;
    persist(|| admin.set_group("core", &names, is_member)).await;
}

#[tokio::test]
async fn a_removal_outlasts_an_older_backup_with_another_key_and_can_still_be_undone() {
    let mut cluster = Cluster::start(1, 1000).await;
    let (admin, mut gateway) = (cluster.admin(), Gateway::of(&cluster));
    set_member(&admin, true).await;
    assert!(!gateway.keeps_ada_out().await);
    let backup = cluster.copy_disk(0);

    cluster.restart(&[(0, Some(&Disk::default()))]).await;
    set_member(&admin, true).await;
    set_member(&admin, false).await;
    let mut newcomer = Gateway::of(&cluster);
    assert!(gateway.keeps_ada_out().await && newcomer.keeps_ada_out().await);

    cluster.restart(&[(0, Some(&backup))]).await;
    assert!(gateway.keeps_ada_out().await && newcomer.keeps_ada_out().await);
    set_member(&admin, true).await;
    assert!(!gateway.keeps_ada_out().await && !newcomer.keeps_ada_out().await);
}
