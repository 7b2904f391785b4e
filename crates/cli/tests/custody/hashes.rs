//! A lab has the hashes of its deposits before it needs them, and loses none.

use std::fs;
use std::path::{Path, PathBuf};

use testbed::mesh::MeshOptions;

use crate::lab::*;

/// Large enough to have its hashes ready. It has the scans of `file(1)`.
fn large_file() -> Vec<u8> {
    (1..=20).flat_map(file).collect()
}

async fn the_file_in(folder: &Path) -> PathBuf {
    eventually(async || {
        let all = if folder.is_dir() { files_in(folder) } else { Vec::new() };
        let is_whole = |it: &PathBuf| !it.file_name().unwrap().to_string_lossy().starts_with('.');
        all.into_iter().find(is_whole).ok_or(format!("{} is empty", folder.display()))
    })
    .await
}

/// The first status but 503, with its words.
async fn verdict_on(curator: &Curator, bytes: Vec<u8>) -> (u16, String) {
    eventually(async || match curator.post("name=a.mgf", bytes.clone()).await {
        Ok(reply) if reply.status != 503 => {
            Ok((reply.status, String::from_utf8_lossy(&reply.body).into_owned()))
        }
        outcome => Err(format!("{outcome:?}")),
    })
    .await
}

#[tokio::test]
async fn every_node_has_a_large_deposits_hashes_ready_and_a_withdrawal_only_moves_them() {
    use std::os::unix::fs::MetadataExt;
    let lab = Lab::of_nodes(2).await;
    lab.curator(LAB).save("name=a.mgf", large_file()).await;
    let mut ready = Vec::new();
    for node in &NODES[..2] {
        the_file_in(&lab.data(node).join("hashes/held")).await;
        // An open file's inode is given to no other.
        ready
            .push(fs::File::open(the_file_in(&lab.data(node).join("hashes/ready")).await).unwrap());
    }
    lab.curator(LAB).client().withdraw(1, None).await.unwrap();
    for (node, ready) in NODES.into_iter().zip(ready) {
        let kept = the_file_in(&lab.data(node).join("withdrawn-hashes")).await;
        assert_eq!(kept.metadata().unwrap().ino(), ready.metadata().unwrap().ino());
        assert_eq!(verdict_on(&lab.curator(node), file(1)).await.0, 409);
    }
}

#[tokio::test]
async fn hashes_that_were_damaged_while_they_lay_ready_are_made_again() {
    let mut lab = Lab::of_nodes(1).await;
    let (curator, bytes) = (lab.curator(LAB), large_file());
    curator.save("name=a.mgf", bytes.clone()).await;
    flip_a_bit(&the_file_in(&lab.data(LAB).join("hashes/ready")).await);
    curator.client().withdraw(1, None).await.unwrap();
    lab.reboot(LAB, |_| ());
    let path = log_file(&lab.data(LAB), &bytes);
    eventually(async || (!path.exists()).then_some(()).ok_or("it is not erased".to_owned())).await;
    assert_eq!(verdict_on(&curator, file(1)).await.0, 409);
}

#[tokio::test]
async fn a_withdrawn_file_stays_unsearched_until_its_hashes_can_be_saved() {
    let mut lab = Lab::of_nodes(1).await;
    let (curator, path) = (lab.curator(LAB), log_file(&lab.data(LAB), &file(1)));
    for seed in 1..=3 {
        curator.deposit(seed).await;
    }
    curator.client().withdraw(2, None).await.unwrap();
    // The first withdrawal shows both folders. A link that leads nowhere then takes the place of each.
    let (mut folders, mut blocked) = (vec![lab.root()], Vec::new());
    the_file_in(&lab.data(LAB).join("withdrawn-hashes")).await;
    lab.reboot(LAB, |_| {
        while let Some(folder) = folders.pop() {
            for inner in files_in(&folder).into_iter().filter(|it| it.is_dir()) {
                let is_of_hashes = inner.to_string_lossy().ends_with("withdrawn-hashes");
                if is_of_hashes { &mut blocked } else { &mut folders }.push(inner);
            }
        }
        for folder in &blocked {
            fs::remove_dir_all(folder).unwrap();
            std::os::unix::fs::symlink("nowhere", folder).unwrap();
        }
    });
    let digest = blake3::hash(&file(1)).to_hex();
    curator.client().withdraw(1, Some(&digest)).await.unwrap();
    // A start erases at once.
    lab.reboot(LAB, |_| ());
    lab.await_covered(&[1, 2, 3]).await;
    assert!(path.exists());
    let copy = [&file(1)[..], b"\n"].concat();
    assert_eq!(curator.post("name=a.mgf", copy.clone()).await.unwrap().status, 503);

    blocked.iter().for_each(|link| fs::remove_file(link).unwrap());
    eventually(async || (!path.exists()).then_some(()).ok_or("it is not erased".to_owned())).await;
    assert_eq!(verdict_on(&curator, copy).await.0, 409);
    curator.save("name=a.mgf&new=true", file(4)).await;
}

#[tokio::test]
async fn every_node_knows_the_scans_of_a_file_as_soon_as_one_was_shown_it() {
    let mut lab = Lab::of_nodes(3).await;
    let (client, digest) = (lab.curator(LAB).client(), blake3::hash(&file(1)).to_hex());
    eventually(async || client.withdraw_file(&digest).await.map_err(|it| it.to_string())).await;
    // This has the second node ask its peers, which lack the hashes.
    assert_eq!(verdict_on(&lab.curator(NODES[1]), file(2)).await.0, 201);
    assert_eq!(verdict_on(&lab.curator(LAB), file(1)).await.0, 409);
    lab.mesh.kill(LAB);
    let (status, words) = verdict_on(&lab.curator(NODES[1]), [&file(1)[..], b"\n"].concat()).await;
    assert!(status == 409 && words.contains("revive=0"), "{words}");
}

#[tokio::test]
async fn the_receipt_of_a_plain_upload_names_the_live_deposits_that_it_doubles_at_any_node() {
    let lab = Lab::of_nodes(2).await;
    let warnings_at = async |node, seeds: &[u32]| {
        let bytes = seeds.iter().copied().flat_map(file).collect();
        lab.curator(node).save("name=a.mgf", bytes).await.warnings.concat()
    };
    for seed in 1..=3 {
        assert!(!warnings_at(LAB, &[seed]).await.contains("twice"));
    }
    lab.curator(NODES[1]).await_holding(3).await;
    let words = warnings_at(NODES[1], &[1, 3]).await;
    // A busy machine may take over a second for the hashes.
    assert!(words.contains("of deposit 1, 3,") || words.contains("not hashed all"), "{words}");
    assert!(warnings_at(LAB, &[2, 4]).await.contains("of deposit 2,"));
}

#[tokio::test]
async fn generated_deposits_get_no_hashes_until_a_command_needs_them() {
    let lab = Lab::with(MeshOptions { spectra_per_lab: 20_000, ..MeshOptions::default() }).await;
    let bytes_of_hashes = || {
        let folders = files_in(&lab.data(LAB).join("hashes"));
        folders
            .iter()
            .flat_map(|it| files_in(it))
            .map(|it| it.metadata().unwrap().len())
            .sum::<u64>()
    };
    // Its receipt waits for all the hashing that the node does by itself.
    assert_eq!(lab.curator(LAB).save("name=a.mgf", file(9001)).await.warnings, [""; 0]);
    assert!(bytes_of_hashes() < 4000);
    lab.curator(LAB).save("name=b.mgf&only_new=true", file(9002)).await;
    assert!(bytes_of_hashes() > 100_000);
}

#[tokio::test]
async fn a_start_removes_the_files_that_nfs_leaves_after_a_power_cut() {
    let mut lab = Lab::of_nodes(1).await;
    lab.curator(LAB).deposit(1).await;
    let names = ["log/.nfs0001", "index/.nfs0002", "index/.tmpAbC123", "index/unidentified/.nfs03"];
    let paths = names.map(|it| lab.data(LAB).join(it));
    lab.reboot(LAB, |data| {
        fs::create_dir_all(data.join("index/unidentified")).unwrap();
        paths.iter().for_each(|it| fs::write(it, file(1)).unwrap());
    });
    lab.curator(LAB).deposit(2).await;
    lab.await_covered(&[1, 2]).await;
    assert_eq!(paths.map(|it| it.exists()), [false; 4]);
}

#[tokio::test]
async fn a_replacement_is_asked_only_about_withdrawn_scans_that_its_target_lacks() {
    let lab = Lab::of_nodes(1).await;
    let (curator, version) =
        (lab.curator(LAB), |seeds: &[u32]| Vec::from_iter(seeds.iter().copied().flat_map(file)));
    let folder = tempfile::tempdir().unwrap();
    let deposit = async |seeds, flags: &str| {
        fs::write(folder.path().join("a.mgf"), version(seeds)).unwrap();
        let mut command = curator.command(&format!("deposit a.mgf{flags}"));
        let output = command.current_dir(&folder).output().await.unwrap();
        output.status.success().then_some(()).ok_or(String::from_utf8(output.stderr).unwrap())
    };
    deposit(&[1, 2], "").await.unwrap();
    curator.client().withdraw(1, None).await.unwrap();
    deposit(&[1], " --replace=1").await.unwrap();
    deposit(&[1, 3], " --replace=2").await.unwrap();
    assert!(deposit(&[1, 2, 3], " --replace=3").await.unwrap_err().contains("--revive 1 "));
    deposit(&[1, 2, 3], " --replace=3 --revive 1").await.unwrap();
}

#[tokio::test]
async fn a_comparison_notices_that_a_deposits_file_has_gone_although_its_hashes_are_there() {
    let (lab, folder) = (Lab::of_nodes(1).await, tempfile::tempdir().unwrap());
    let curator = lab.curator(LAB);
    curator.deposit(1).await;
    fs::remove_file(log_file(&lab.data(LAB), &file(1))).unwrap();
    let lines = String::from_utf8(file(1)).unwrap();
    let unlabelled =
        String::from_iter(lines.split_inclusive('\n').filter(|it| !it.starts_with("SEQ=")));
    fs::write(folder.path().join("a.mgf"), unlabelled).unwrap();
    let mut command =
        curator.command("deposit a.mgf --keep-unidentified --replace=1 --retry-for 1");
    assert!(!command.current_dir(&folder).output().await.unwrap().status.success());
    let is_lost = async || (curator.to_restore().await == [1]).then_some(()).ok_or(String::new());
    eventually(is_lost).await;
}

async fn retire_the_first(lab: &Lab) {
    let digest = blake3::hash(&file(1)).to_hex();
    let line = format!("admin retire {LAB} 1 --digest {digest}");
    assert_eq!(crate::renumbering::refusal_of(lab, &line), None);
}

/// A lone node that has lost the file of its only deposit, which the administrator has retired.
async fn lab_with_a_retired_loss() -> Lab {
    let mut lab = Lab::of_nodes(1).await;
    let curator = lab.curator(LAB);
    curator.deposit(1).await;
    lab.reboot(LAB, |data| fs::remove_file(log_file(data, &file(1))).unwrap());
    let are_lost = async |numbers: &[u32]| {
        (curator.to_restore().await == numbers).then_some(()).ok_or(format!("not {numbers:?}"))
    };
    eventually(async || are_lost(&[1]).await).await;
    retire_the_first(&lab).await;
    eventually(async || are_lost(&[]).await).await;
    lab
}

#[tokio::test]
async fn withdrawing_a_retired_loss_stops_no_upload() {
    let lab = lab_with_a_retired_loss().await;
    let (curator, digest) = (lab.curator(LAB), blake3::hash(&file(1)).to_hex());
    curator.client().withdraw(1, Some(&digest)).await.unwrap();
    assert_eq!(verdict_on(&curator, file(2)).await.0, 201);
}

#[tokio::test]
async fn a_lab_learns_the_scans_of_a_retired_loss_from_its_file() {
    let lab = lab_with_a_retired_loss().await;
    for bytes in [file(1), [file(1), file(2)].concat()] {
        assert_eq!(verdict_on(&lab.curator(LAB), bytes).await.0, 409);
    }
}

#[tokio::test]
async fn a_node_that_lacks_a_retired_file_obeys_a_replacement_that_has_its_scans() {
    let mut lab = Lab::of_nodes(2).await;
    lab.curator(LAB).deposit(1).await;
    retire_the_first(&lab).await;
    the_file_in(&lab.data(LAB).join("withdrawn-hashes")).await;
    lab.reboot(NODES[1], wipe);
    let (curator, bytes) = (lab.curator(NODES[1]), [file(1), file(2)].concat());
    assert!(verdict_on(&curator, bytes.clone()).await.1.contains("--replace=1"));
    assert_eq!(curator.having_looked().await.decide("name=a.mgf&replace=1", bytes).await, 201);
}

/// Has the lone node lose both copies of the hashes of deposit 1, which is withdrawn.
async fn forget_the_first(lab: &mut Lab, bytes: &[u8]) {
    let path = log_file(&lab.data(LAB), bytes);
    eventually(async || (!path.exists()).then_some(()).ok_or("it is not erased".to_owned())).await;
    crate::copies::lose_hashes(lab, LAB);
}

#[tokio::test]
async fn a_replacement_hides_no_loss_of_hashes() {
    let mut lab = Lab::of_nodes(1).await;
    let (curator, both) = (lab.curator(LAB), [file(1), file(2)].concat());
    curator.save("name=a.mgf", both.clone()).await;
    curator.client().withdraw(1, None).await.unwrap();
    curator.having_looked().await.save("name=a.mgf&replace=1", file(1)).await;
    forget_the_first(&mut lab, &both).await;
    assert_eq!(verdict_on(&curator, file(2)).await.0, 409);
    let (curator, later) = (curator.having_looked().await, [both, file(3)].concat());
    assert_eq!(curator.decide("name=a.mgf&replace=2", later.clone()).await, 409);
    assert_eq!(curator.decide("name=a.mgf&replace=2&new=true", later).await, 201);
}

/// The scans of `file(1)`, and those of `file(2)` without their labels.
fn half_labelled() -> Vec<u8> {
    let lines = String::from_utf8(file(2)).unwrap();
    let unlabelled = lines.split_inclusive('\n').filter(|it| !it.starts_with("SEQ="));
    [file(1), String::from_iter(unlabelled).into_bytes()].concat()
}

#[tokio::test]
async fn a_node_keeps_no_hashes_of_another_reading_than_the_withdrawn_one() {
    let (mut lab, other, bytes) = (Lab::of_nodes(3).await, Lab::of_nodes(1).await, half_labelled());
    // This is the file that a crash leaves of an upload with other flags.
    other.curator(LAB).save("name=a.mgf&skip_invalid=true", bytes.clone()).await;
    lab.curator(LAB).deposit(3).await;
    lab.curator(NODES[2]).await_holding(1).await;
    lab.mesh.kill(NODES[2]);
    lab.curator(LAB).save("name=a.mgf&unidentified=keep", bytes.clone()).await;
    lab.curator(LAB).client().withdraw(2, None).await.unwrap();
    fs::copy(log_file(&other.data(LAB), &bytes), log_file(&lab.data(NODES[2]), &bytes)).unwrap();
    lab.mesh.restart(NODES[2]).unwrap();
    the_file_in(&lab.data(NODES[2]).join("withdrawn-hashes")).await;
    assert_eq!(verdict_on(&lab.curator(NODES[2]), file(2)).await.0, 409);
}

#[tokio::test]
async fn a_lab_learns_nothing_from_a_withdrawn_file_whose_flags_leave_scans_out() {
    let (mut lab, bytes) = (Lab::of_nodes(1).await, half_labelled());
    let (curator, whole) = (lab.curator(LAB), "name=a.mgf&unidentified=keep");
    curator.save(whole, bytes.clone()).await;
    curator.client().withdraw(1, None).await.unwrap();
    forget_the_first(&mut lab, &bytes).await;
    assert_eq!(curator.decide("name=a.mgf&skip_invalid=true", bytes.clone()).await, 409);
    assert_eq!(verdict_on(&curator, file(2)).await.0, 409);
    assert_eq!(curator.decide(whole, bytes).await, 409);
    assert!(verdict_on(&curator, file(2)).await.1.contains("revive=1"));
    assert_eq!(verdict_on(&curator, file(3)).await.0, 201);
}
