//! After a restore a number may be another deposit's, and then it removes nothing by itself.

use std::process::{Command, Stdio};

use crate::lab::*;

/// What the command complains of, if it fails.
pub fn refusal_of(lab: &Lab, line: &str) -> Option<String> {
    let mut command = Command::new(env!("CARGO_BIN_EXE_spectramesh"));
    command.args(line.split(' ')).args(["--yes", "--mesh"]).arg(lab.root());
    let output = command.stdin(Stdio::null()).output().unwrap();
    (!output.status.success()).then(|| String::from_utf8(output.stderr).unwrap())
}

#[tokio::test]
async fn a_number_that_was_given_anew_removes_nothing_without_its_digest() {
    let mut lab = Lab::of_nodes(1).await;
    let (curator, backup) = (lab.curator(LAB), lab.back_up_directory());
    let forgotten = curator.save("name=1.mgf", file(1)).await.digest;
    lab.await_covered(&[1]).await;
    lab.mesh.kill(LAB);
    lab.restore_directory(backup);
    lab.reboot(LAB, wipe);
    curator.keep_accepting_losses();
    let first = curator.save("name=2.mgf", file(2)).await;
    let second = curator.save("name=3.mgf", file(3)).await;
    assert_eq!([first.deposit, second.deposit], [1, 2]);
    let is_known = async || curator.client().confirmed_deposits().await.unwrap().renumbered;
    eventually(async || is_known().await.then_some(()).ok_or("it is not known".into())).await;

    // Neither the lab's disk nor a running directory is needed to remember it.
    let later = lab.back_up_directory();
    lab.restore_directory(later);
    lab.reboot(LAB, |_| {});
    assert!(is_known().await);
    assert_eq!(curator.delete("deposits/1").await, 428);
    let refusal = |line: &str| refusal_of(&lab, line).expect(line);
    assert!(refusal(&format!("withdraw 1 --lab {LAB}")).contains("by its digest"));
    assert!(refusal(&format!("admin retire {LAB} 1")).contains("Add --digest"));
    assert!(
        refusal(&format!("admin retire {LAB} 1 --digest {forgotten}")).contains("another file")
    );
    assert!(
        refusal(&format!("admin retire {LAB} 1 --digest {:.1}", first.digest)).contains("12 to")
    );
    let removed = async || {
        let list = curator.client().confirmed_deposits().await.unwrap().deposits;
        Vec::from_iter(list.iter().map(|it| (it.retired, it.withdrawn)))
    };
    assert_eq!(removed().await, [(false, false); 2]);

    assert_eq!(
        refusal_of(&lab, &format!("admin retire {LAB} 1 --digest {:.12}", first.digest)),
        None
    );
    assert_eq!(refusal_of(&lab, &format!("withdraw {:.12} --lab {LAB}", second.digest)), None);
    assert_eq!(removed().await, [(true, false), (true, true)]);
}

#[tokio::test]
async fn a_gateway_that_was_stopped_finds_the_loss_though_the_lab_has_grown_since() {
    let mut lab = Lab::of_nodes(1).await;
    let (curator, backup) = (lab.curator(LAB), lab.back_up_directory());
    curator.deposit(1).await;
    lab.await_covered(&[1]).await;
    // It saves what it has seen once a second.
    tokio::time::sleep(std::time::Duration::from_secs(5)).await;
    for node in [GATEWAY, "gateway-0-1", LAB] {
        lab.mesh.kill(node);
    }
    lab.restore_directory(backup);
    // Its whole machine goes back, so that only the gateway knows.
    std::fs::remove_file(lab.mesh.folder.node(LAB).join("policy.toml.tip")).unwrap();
    lab.reboot(LAB, wipe);
    for seed in 2..14 {
        assert_eq!(curator.deposit(seed).await, seed - 1);
    }
    lab.mesh.restart(GATEWAY).unwrap();
    let is_known = async || curator.client().confirmed_deposits().await.unwrap().renumbered;
    eventually(async || is_known().await.then_some(()).ok_or("it is not known".into())).await;
    assert_eq!(curator.delete("deposits/1").await, 428);
}

#[tokio::test]
async fn a_lab_that_gave_a_restored_directory_its_numbers_back_needs_no_digest() {
    let mut lab = Lab::of_nodes(1).await;
    let (curator, backup) = (lab.curator(LAB), lab.back_up_directory());
    for seed in [1, 2] {
        curator.deposit(seed).await;
    }
    lab.await_covered(&[1, 2]).await;
    lab.restore_directory(backup);
    assert_eq!(curator.deposit(3).await, 3);
    lab.reboot(LAB, |_| {});
    lab.await_covered(&[1, 2, 3]).await;
    assert_eq!(refusal_of(&lab, &format!("withdraw 1 --lab {LAB}")), None);
    assert_eq!(refusal_of(&lab, &format!("admin retire {LAB} 2")), None);
    assert_eq!(curator.delete("deposits/3").await, 200);
}

#[tokio::test]
async fn a_number_given_after_lab_and_directory_were_down_needs_its_digest_and_an_earlier_one_does_not()
 {
    let mut lab = Lab::of_nodes(1).await;
    let curator = lab.curator(LAB);
    curator.deposit(1).await;
    let backup = lab.back_up_directory();
    lab.mesh.kill(LAB);
    lab.restore_directory(backup);
    lab.reboot(LAB, |_| {});
    let second = curator.save("name=2.mgf", file(2)).await;
    lab.await_covered(&[1, 2]).await;

    // Those that outlive a later restart know nothing of the earlier one.
    let later = lab.back_up_directory();
    lab.restore_directory(later);
    assert_eq!(curator.deposit(3).await, 3);
    assert_eq!(curator.delete("deposits/2").await, 428);
    assert_eq!(curator.delete("deposits/4").await, 404);
    let refusal = |line: String| refusal_of(&lab, &line);
    assert!(refusal(format!("withdraw 2 --lab {LAB}")).unwrap().contains("by its digest"));
    assert!(refusal(format!("admin retire {LAB} 3")).unwrap().contains("Add --digest"));
    assert_eq!(refusal(format!("withdraw 1 {} --lab {LAB}", second.digest)), None);
}
