//! What the model leaves out: what commands report, tokens by hand, and the size of the records.

use std::fs;

use super::stage::Stage;
use super::{day, moment};
use crate::{Intake, TakenNames, Unbinding};

async fn expiry_of(stage: &Stage, name: &str) -> Option<u64> {
    let all = stage.folder.directory().await.unwrap().researchers().await.unwrap();
    all.into_iter().find(|it| it.name == name).unwrap().expires
}

#[tokio::test]
async fn no_extension_outlasts_the_rows_date() {
    let (stage, day_after) = (Stage::new().await, day(31).midnight().as_utc().unix_timestamp());
    stage.list(&format!("ada,ada@x,,{}", day(30)), TakenNames::Refuse).await.unwrap();
    stage.log_in("1", "ada@x", false).await.unwrap();
    let done = stage.folder.extend_tokens(&["ada".into()], u64::from(u32::MAX)).await.unwrap();
    assert_eq!(expiry_of(&stage, "ada").await, Some(day_after.cast_unsigned()));
    assert_eq!(done.held_to_date, ["ada"]);
}

#[tokio::test]
async fn a_revocation_names_whom_it_may_have_missed() {
    let stage = Stage::new().await;
    let revoke = async |name: &str| stage.folder.revoke_researchers(&[name.into()]).await.unwrap();
    for name in ["ada", "bo"] {
        stage.folder.add_researcher(name, false, None).await.unwrap();
    }
    assert!(revoke("ada").await[0].contains("--email"));
    stage.folder.give_address("ada", "Ada@x").await.unwrap();
    assert!(revoke("ada").await.is_empty());
    assert!(stage.log_in("1", "ada@x", true).await.is_err());

    stage.log_in("2", "bo@x", true).await.unwrap();
    stage.folder.give_address("bo", "bo@x").await.unwrap();
    assert!(revoke("bo").await[0].contains("can log in as bo@x"));
    assert!(stage.list("ada2,ada@x", TakenNames::Replace).await.is_err());
    stage.folder.add_researcher("ada2", false, None).await.unwrap();
    stage.folder.give_address("ada2", "ada@x").await.unwrap();
    assert!(revoke("ada").await[0].contains("has a token as ada2"));
    stage.list("ada2,ada@x", TakenNames::Replace).await.unwrap();
    assert!(revoke("ada").await[0].contains("can log in as ada2"));
    assert!(revoke("bo@x").await.is_empty() && revoke("bo").await.is_empty());
}

#[tokio::test]
async fn a_sheet_names_the_row_that_it_has_not_taken() {
    let stage = Stage::new().await;
    stage.list("ada,typo@x", TakenNames::Refuse).await.unwrap();
    stage.log_in("2", "cy@x", true).await.unwrap();
    let report = stage.list("ada,ada@x\ncy@x,cy@x,industry", TakenNames::Skip).await.unwrap();
    assert_eq!(report.unreached.len(), 2);

    let (sheet, taken_names) = (stage.sheet("cy,cy@x"), TakenNames::Skip);
    let tokens = sheet.with_file_name("tokens.csv");
    let intake = Intake { sheet, groups: Vec::new(), expires: None, taken_names };
    let refusal = stage.folder.add_researchers(&intake, &tokens).await.err().unwrap();
    assert!(refusal.to_string().contains("has logged in as cy@x"), "{refusal}");
}

#[tokio::test]
async fn an_unbinding_ends_the_token_and_its_repeat_spares_the_next_owner() {
    let stage = Stage::new().await;
    stage.list("ada,ada@x,trusted", TakenNames::Refuse).await.unwrap();
    let wrong = stage.log_in("wrong", "ada@x", false).await.unwrap().token.hash;
    let all = Unbinding { names: Vec::new(), before: moment() + 1, allows_former: false };
    assert_eq!(stage.folder.unbind_accounts(&all).await.unwrap(), ["ada"]);
    let right = stage.log_in("right", "ada@x", false).await.unwrap().token.hash;
    assert!(stage.folder.unbind_accounts(&all).await.unwrap().is_empty());
    let records = stage.folder.directory().await.unwrap().absentees().await.unwrap();
    assert!(records.has_ended(&wrong) && !records.has_ended(&right));
    assert_eq!(records.groups_of("ada").unwrap(), ["trusted"]);
}

#[tokio::test]
async fn the_list_of_0_5_0_is_taken_over_and_a_daily_sheet_adds_no_records() {
    let stage = Stage::new().await;
    stage.folder.add_researcher("ada", false, None).await.unwrap();
    let old = r#"{"ada": {"address": "ada@x", "groups": [], "until": 4000000000}}"#;
    fs::write(stage.folder.path.join("listed.json"), old).unwrap();
    assert_eq!(stage.log_in("1", "ada@x", false).await.unwrap().name, "ada");

    let mut revisions = Vec::new();
    for later in 1..4 {
        let (sheet, expires) = (stage.sheet("ada,ada@x"), Some(4_000_000_000 + later));
        let intake = Intake { sheet, groups: Vec::new(), expires, taken_names: TakenNames::Skip };
        assert_eq!(stage.folder.list_for_login(&intake).await.unwrap().repeated, ["ada"]);
        assert_eq!(stage.folder.people().unwrap().listing("ada").unwrap().until, expires);
        revisions.push(stage.folder.directory().await.unwrap().cursor().await.unwrap().revision);
    }
    assert_eq!(revisions[0], revisions[2]);
    fs::remove_file(stage.folder.path.join("listed.json")).unwrap();
    assert!(stage.log_in("other", "ada@x", true).await.is_err());
    assert_eq!(stage.log_in("1", "ada@x", true).await.unwrap().name, "ada");
}
