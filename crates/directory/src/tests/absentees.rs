//! Researchers whom a restored directory does not list.

use super::cluster::*;
use crate::*;

#[tokio::test]
async fn a_restored_directory_tells_whom_it_has_forgotten_from_who_was_revoked() {
    let mut cluster = Cluster::start(1, 1000).await;
    let admin = cluster.admin();
    let admit = async |name: &str, token| {
        let researcher = NewResearcher { name: name.into(), token_hash: [token; 32] };
        let admission = Admission { researcher, is_same_person: true, expires: None };
        persist(|| admin.admit_researcher(admission.clone())).await;
    };
    admit("ada", 1).await;
    let backup = cluster.copy_disk(0);
    for (name, token) in [("ada", 2), ("bo", 3), ("cy", 4)] {
        admit(name, token).await;
    }
    persist(|| admin.revoke_researcher("cy")).await;
    let heard = persist(|| admin.changes_since(Cursor::default())).await.revocations;
    cluster.restart(&[(0, Some(&backup))]).await;
    assert_eq!(persist(|| admin.absentees()).await.reason("cy", &[[4; 32]]), Absence::Unexplained);

    persist(|| admin.give_back(&heard)).await;
    assert!(persist(|| admin.researchers()).await.is_empty());
    let absentees = persist(|| admin.absentees()).await;
    assert_eq!(absentees.reason("ada", &[[1; 32], [2; 32]]), Absence::Forgotten);
    assert_eq!(absentees.reason("ada", &[[1; 32]]), Absence::Unexplained);
    assert_eq!(absentees.reason("bo", &[[3; 32]]), Absence::Forgotten);
    assert_eq!(absentees.reason("cy", &[[4; 32]]), Absence::Revoked);
    assert_eq!(
        ["ada", "bo", "cy"].map(|name| absentees.lacks_only_token(name)),
        [true, false, false]
    );
}

#[tokio::test]
async fn a_sheet_undoes_no_revocation_that_came_after_its_rows_were_judged() {
    let cluster = Cluster::start(1, 1000).await;
    let admin = cluster.admin();
    let sheet = |token| {
        let researcher = NewResearcher { name: "eve".into(), token_hash: [token; 32] };
        let admission = Admission { researcher, is_same_person: true, expires: None };
        vec![Entrant { admission, groups: Default::default() }]
    };
    let read = persist(|| admin.cursor()).await;
    persist(|| admin.admit_researchers(read, sheet(1))).await;
    let read = persist(|| admin.cursor()).await;
    persist(|| admin.revoke_researcher("eve")).await;
    assert_eq!(
        settled(|| admin.admit_researchers(read, sheet(2))).await,
        Err(DirectoryError::Overtaken)
    );
    assert!(persist(|| admin.absentees()).await.is_taken("eve"));
}
