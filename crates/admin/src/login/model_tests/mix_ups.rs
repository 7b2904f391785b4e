//! Namesakes, changed addresses and second restores, each played once.

use std::fs;

use directory::Absentees;

use super::stage::Stage;
use super::{day, moment};
use crate::{TakenNames, Unbinding};

async fn records(stage: &Stage) -> Absentees {
    stage.folder.directory().await.unwrap().absentees().await.unwrap()
}

async fn unbind_all(stage: &Stage) {
    let all = Unbinding { names: Vec::new(), before: moment() + 1, allows_former: false };
    stage.folder.unbind_accounts(&all).await.unwrap();
}

#[tokio::test]
async fn a_namesakes_row_gives_the_owner_nothing() {
    let stage = Stage::new().await;
    stage.list("wang,wang@hill", TakenNames::Refuse).await.unwrap();
    stage.log_in("1", "wang@hill", false).await.unwrap();
    for _ in 0..2 {
        let report = stage.list("wang,wang@dale,clinical", TakenNames::Skip).await.unwrap();
        assert_eq!((report.skipped.len(), report.unreached.len()), (1, 1));
    }
    assert!(records(&stage).await.groups_of("wang").unwrap().is_empty());
    stage.list("wang2,wang@dale,clinical", TakenNames::Skip).await.unwrap();
    assert_eq!(stage.log_in("2", "wang@dale", false).await.unwrap().name, "wang2");
}

#[tokio::test]
async fn no_claim_admits_an_account_or_an_address_that_has_had_a_name() {
    let stage = Stage::new().await;
    stage.list("bo,bo@old", TakenNames::Refuse).await.unwrap();
    stage.back_up("admin");
    for address in ["bo@old", "bo@new"] {
        stage.log_in("1", address, true).await.unwrap();
    }
    stage.restore("admin");
    stage.folder.revoke_researchers(&["bo".into()]).await.unwrap();
    unbind_all(&stage).await;
    assert!(stage.log_in("1", "bo@newest", true).await.is_err());
    assert!(stage.log_in("2", "bo@new", true).await.is_err());
    assert!(stage.log_in("3", "cy@new", true).await.is_ok());
}

#[tokio::test]
async fn a_guests_later_address_gets_no_second_name() {
    let stage = Stage::new().await;
    for address in ["cy@old", "cy@new"] {
        stage.log_in("1", address, true).await.unwrap();
    }
    assert!(stage.list("cy,cy@new", TakenNames::Refuse).await.is_err());
    stage.list("cy@old,cy@new", TakenNames::Replace).await.unwrap();
    assert_eq!(stage.log_in("1", "cy@new", false).await.unwrap().name, "cy@old");
}

#[tokio::test]
async fn a_corrected_address_undoes_no_removal() {
    let stage = Stage::new().await;
    stage.list("bo,typo@x,clinical", TakenNames::Refuse).await.unwrap();
    stage.folder.remove_from_group("clinical", &["bo".into()]).await.unwrap();
    let report = stage.list("bo,bo@x,clinical", TakenNames::Replace).await.unwrap();
    assert_eq!(report.differing, ["bo"]);
    assert!(records(&stage).await.groups_of("bo").unwrap().is_empty());
}

#[tokio::test]
async fn an_unbinding_or_an_earlier_date_ends_a_token_that_the_directory_has_forgotten() {
    for unbinds in [true, false] {
        let mut stage = Stage::new().await;
        stage.list("di,di@x", TakenNames::Refuse).await.unwrap();
        stage.back_up("data");
        let token = stage.log_in("1", "di@x", false).await.unwrap().token.hash;
        stage.restore_directory().await;
        if unbinds {
            unbind_all(&stage).await;
        } else {
            stage.list(&format!("di,di@x,,{}", day(2)), TakenNames::Skip).await.unwrap();
        }
        assert!(records(&stage).await.was_replaced(&token));
        assert!(stage.log_in(if unbinds { "2" } else { "1" }, "di@x", false).await.is_ok());
    }
}

#[tokio::test]
async fn a_repeated_row_of_0_5_0_outlasts_an_older_one() {
    let stage = Stage::new().await;
    stage.folder.add_researcher("di", false, None).await.unwrap();
    let write_as_0_5_0 = |address: &str| {
        let list = serde_json::json!({"di": {"address": address, "groups": []}});
        fs::write(stage.folder.path.join("listed.json"), list.to_string()).unwrap();
    };
    write_as_0_5_0("di@x");
    stage.list("di,di@x", TakenNames::Skip).await.unwrap();
    write_as_0_5_0("typo@x");
    assert!(stage.log_in("1", "typo@x", false).await.is_err());
}
