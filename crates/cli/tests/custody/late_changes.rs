//! A request changes only what its sender named and saw, however late it arrives.

use crate::lab::*;

/// Another reading of `file(1)`.
fn longer(more: u32) -> Vec<u8> {
    [file(1), file(more)].concat()
}

#[tokio::test]
async fn a_request_from_before_an_accepted_loss_replaces_no_deposit_that_has_got_its_number() {
    let mut lab = Lab::of_nodes(1).await;
    let (curator, backup) = (lab.curator(LAB), lab.back_up_directory());
    curator.deposit(1).await;
    lab.await_covered(&[1]).await;
    let late = curator.having_looked().await;

    lab.mesh.kill(LAB);
    lab.restore_directory(backup);
    lab.reboot(LAB, wipe);
    curator.keep_accepting_losses();
    assert_eq!(curator.save("name=later.mgf", longer(2)).await.deposit, 1);
    eventually(async || {
        let list = curator.client().confirmed_deposits().await.map_err(|it| it.to_string())?;
        list.renumbered.then_some(()).ok_or("the loss is not known yet".to_owned())
    })
    .await;
    assert_eq!(late.decide("replace=1", longer(3)).await, 409);
    assert_eq!(curator.decide("replace=1", longer(3)).await, 428);
    assert!(!curator.list().await.deposits[0].retired);
    assert_eq!(curator.having_looked().await.decide("replace=1", longer(3)).await, 201);
}

#[tokio::test]
async fn a_repeated_replacement_leaves_its_deposit_open_to_a_plain_one() {
    let lab = Lab::of_nodes(1).await;
    let curator = lab.curator(LAB);
    curator.deposit(1).await;
    for expected in [201, 200] {
        assert_eq!(curator.decide("replace=1", longer(2)).await, expected);
    }
    assert_eq!(curator.decide("replace=2", longer(3)).await, 201);
}

#[tokio::test]
async fn a_plain_correction_is_taken_only_while_the_context_is_the_first() {
    let lab = Lab::of_nodes(1).await;
    let curator = lab.curator(LAB);
    curator.save("name=1.mgf&disease=Ebola", file(1)).await;
    let put = async |header: &str, tissue: &str| {
        let body = format!(r#"{{"tissue": "{tissue}"}}"#);
        curator.status_with("PUT /v1/deposits/1/context", header, body.as_bytes()).await
    };
    let plain = "If-Match: *";
    assert_eq!([put(plain, "lung").await, put(plain, "lung").await], [200, 200]);
    assert_eq!(put(plain, "liver").await, 428);
    assert_eq!(curator.decide("replace=1&disease=Ebola", longer(2)).await, 428);
    let version = curator.list().await.deposits.remove(0).context_version;
    assert_eq!(put(&format!("{}: {version}", api::CONTEXT_VERSION), "liver").await, 200);
}

#[tokio::test]
async fn a_replacement_that_was_called_off_leaves_the_files_to_their_live_deposit() {
    let mut lab = Lab::of_nodes(1).await;
    let (curator, sources) = (lab.curator(LAB), format!("sources={:064}&revision=3", 1));
    let own = curator.save(&sources, file(1)).await.digest;
    let next = blake3::derive_key(
        "spectramesh replacement 1",
        blake3::Hash::from_hex(own).unwrap().as_bytes(),
    );
    assert_eq!(curator.delete(&format!("files/{}", blake3::Hash::from(next))).await, 200);
    lab.reboot(LAB, wipe);
    assert_eq!(curator.to_restore().await, [1]);
    assert_eq!(curator.save(&sources, file(1)).await.deposit, 1);
    assert!(curator.to_restore().await.is_empty());

    let (curator, replace) = (curator.having_looked().await, format!("{sources}&replace=1"));
    assert_eq!(curator.decide(&replace, longer(2)).await, 409);
    assert_eq!(curator.decide(&format!("{replace}&revive=0"), longer(2)).await, 201);
}
