//! A lab of one node whose disk is old, empty, corrupt or full.

use std::fs;
use std::io::Write;
use std::process::Stdio;

use crate::lab::*;

#[tokio::test]
async fn an_empty_disk_is_noticed_reuses_no_number_and_is_mended_in_any_order() {
    let mut lab = Lab::of_nodes(1).await;
    let curator = lab.curator(LAB);
    curator.deposit(1).await;
    curator.save("name=2.mgf&skip_invalid=true", faulty_file(2)).await;
    curator.deposit(3).await;
    lab.await_covered(&[1, 2, 3]).await;

    lab.reboot(LAB, wipe);
    lab.await_missing(&[1, 2, 3], "damaged").await;
    assert_eq!(curator.to_restore().await, [1, 2, 3]);
    let health = curator.get("/healthz").await.unwrap();
    assert!(health.status == 503 && problem(&health).contains("1, 2, 3"));

    assert_eq!(curator.deposit(4).await, 4);
    assert_eq!(curator.deposit(3).await, 3);
    assert_eq!(curator.deposit(1).await, 1);
    assert_eq!(curator.to_restore().await, [2]);
    lab.await_missing(&[1, 2, 3, 4], "damaged").await;
    assert_eq!(curator.save("name=renamed.mgf", faulty_file(2)).await.deposit, 2);
    lab.await_covered(&[1, 2, 3, 4]).await;
    assert_eq!(curator.get("/healthz").await.unwrap().status, 200);
}

#[tokio::test]
async fn a_deposit_that_an_old_disk_lacks_can_be_retired_and_answers_say_so() {
    let mut lab = Lab::of_nodes(1).await;
    let curator = lab.curator(LAB);
    curator.deposit(1).await;
    let restore = lab.back_up(LAB);
    curator.deposit(2).await;
    lab.await_covered(&[1, 2]).await;

    lab.reboot(LAB, restore);
    assert_eq!(curator.to_restore().await, [2]);
    assert_eq!(curator.deposit(3).await, 3);
    lab.await_missing(&[1, 2, 3], "damaged").await;

    lab.mesh.directory().unwrap().retire_deposit(LAB, 2).await.unwrap();
    let answer = lab.await_answer(&[1, 2, 3], |coverage| coverage.covered.get(LAB) == Some(&3));
    assert_eq!(answer.await.coverage.retired[LAB], [2]);
    assert!(curator.list().await.deposits[1].retired);
    assert_eq!(curator.post("name=2.mgf", file(2)).await.unwrap().status, 409);
}

#[tokio::test]
async fn a_corrupt_index_mends_itself_and_a_corrupt_log_names_its_deposit() {
    let mut lab = Lab::of_nodes(1).await;
    let curator = lab.curator(LAB);
    curator.deposit(1).await;
    curator.deposit(2).await;
    lab.await_covered(&[1, 2]).await;

    lab.reboot(LAB, |data| {
        let mut segments = files_in(&data.join("index"));
        segments.retain(|path| fs::metadata(path).unwrap().len() > 0);
        assert!(!segments.is_empty());
        segments.iter().for_each(|path| flip_a_bit(path));
    });
    lab.await_covered(&[1, 2]).await;

    lab.reboot(LAB, |data| flip_a_bit(&log_file(data, &file(1))));
    lab.await_missing(&[1, 2], "damaged").await;
    assert!(curator.list().await.deposits[0].restore.as_ref().unwrap().contains("corrupt"));
    assert_eq!(curator.deposit(1).await, 1);
    lab.await_covered(&[1, 2]).await;
}

#[tokio::test]
async fn a_full_disk_refuses_deposits_and_keeps_the_lab_searchable() {
    let mut lab = Lab::of_nodes(1).await;
    let curator = lab.curator(LAB);
    curator.deposit(1).await;

    // With a file size limit of zero, every write fails as on a full disk.
    lab.mesh.kill(LAB);
    let mut node = start_with_room_for(&lab, 0);
    curator.await_holding(1).await;
    assert!(curator.is_refused(2).await.contains("disk"));
    lab.await_covered(&[1]).await;

    node.kill().await.unwrap();
    lab.mesh.restart(LAB).unwrap();
    assert_eq!(curator.deposit(3).await, 2);
    lab.await_covered(&[1, 3]).await;
}

#[tokio::test]
async fn a_blib_library_is_not_blamed_if_there_is_no_room_to_unpack_it() {
    let mut lab = Lab::of_nodes(1).await;
    let curator = lab.curator(LAB);
    lab.mesh.kill(LAB);
    let _node = start_with_room_for(&lab, 1000);
    curator.deposit(1).await;

    let mut blib = flate2::write::GzEncoder::new(Vec::new(), Default::default());
    blib.write_all(&[b"SQLite format 3\0", &[0; 2 << 20][..]].concat()).unwrap();
    let reply = curator.post("name=a.blib.gz", blib.finish().unwrap()).await.unwrap();
    assert_eq!(reply.status, 503, "{}", problem(&reply));
}

/// No file of the node can grow beyond so many blocks.
fn start_with_room_for(lab: &Lab, blocks: u32) -> tokio::process::Child {
    tokio::process::Command::new("sh")
        .args(["-c", &format!("trap '' XFSZ; ulimit -f {blocks}; exec \"$@\""), "sh"])
        .args(&lab.mesh.node(LAB).unwrap().argv)
        .stdout(Stdio::null())
        .stderr(Stdio::null())
        .kill_on_drop(true)
        .spawn()
        .unwrap()
}

#[tokio::test]
async fn another_labs_disk_is_not_taken_over() {
    let mut lab = Lab::of_nodes(1).await;
    lab.reboot(LAB, |data| {
        fs::rename(data.join("belongs-to-lab-0000"), data.join("belongs-to-lab-0007")).unwrap();
    });
    let (_, status) = eventually(async || lab.mesh.reap().pop().ok_or("it runs".into())).await;
    assert!(!status.success());
    assert!(fs::read_to_string(lab.mesh.folder.log(LAB)).unwrap().contains("lab-0007"));
}

#[tokio::test]
async fn a_second_node_does_not_start_on_the_folder_of_the_first() {
    let mut lab = Lab::of_nodes(2).await;
    let [first, second] = [NODES[0], NODES[1]].map(|node| lab.data(node));
    lab.reboot(NODES[1], |_| {
        fs::remove_dir_all(&second).unwrap();
        std::os::unix::fs::symlink(&first, &second).unwrap();
    });
    let (_, status) = eventually(async || lab.mesh.reap().pop().ok_or("it runs".into())).await;
    assert!(!status.success());
    let log = fs::read_to_string(lab.mesh.folder.log(NODES[1])).unwrap();
    assert!(log.contains("another node is using"), "{log}");
    assert!(lab.curator(NODES[0]).is_refused(1).await.contains("two"));
}

#[tokio::test]
async fn two_nodes_do_not_overwrite_each_others_policy() {
    let mut lab = Lab::of_nodes(2).await;
    let policy = lab.mesh.folder.node(NODES[0]).join("policy.toml");
    let config = lab.mesh.folder.config(NODES[1]);
    lab.reboot(NODES[1], |_| {
        let setting = format!("[role.lab]\npolicy_file = {policy:?}");
        let text = fs::read_to_string(&config).unwrap().replace("[role.lab]", &setting);
        fs::write(&config, text).unwrap();
    });
    eventually(async || lab.mesh.reap().pop().ok_or("it runs".into())).await;
    let log = fs::read_to_string(lab.mesh.folder.log(NODES[1])).unwrap();
    assert!(log.contains("a `policy_file` of its own"), "{log}");
}

#[tokio::test]
async fn an_empty_mount_point_does_not_let_everybody_in() {
    let (mut lab, disk) = (Lab::of_nodes(1).await, tempfile::tempdir().unwrap());
    let (policy, config) = (disk.path().join("policy.toml"), lab.mesh.folder.config(LAB));
    lab.reboot(LAB, |_| {
        let setting = format!("[role.lab]\npolicy_file = {policy:?}");
        let text = fs::read_to_string(&config).unwrap().replace("[role.lab]", &setting);
        fs::write(&config, text).unwrap();
    });
    let curator = lab.curator(LAB);
    curator.deposit(1).await;
    assert!(curator.command("policy block ada --ahead").status().await.unwrap().success());

    lab.reboot(LAB, |_| fs::remove_file(&policy).unwrap());
    eventually(async || lab.mesh.reap().pop().ok_or("it runs".into())).await;
    let log = fs::read_to_string(lab.mesh.folder.log(LAB)).unwrap();
    assert!(log.contains("mount its disk"), "{log}");
}

#[tokio::test]
async fn a_lone_node_that_has_lost_its_policy_does_not_let_everybody_in() {
    let mut lab = Lab::of_nodes(1).await;
    let (policy, curator) = (lab.mesh.folder.node(LAB).join("policy.toml"), lab.curator(LAB));
    curator.deposit(1).await;
    assert!(curator.command("policy block ada --ahead").status().await.unwrap().success());

    lab.reboot(LAB, |_| fs::remove_file(&policy).unwrap());
    eventually(async || lab.mesh.reap().pop().ok_or("it runs".into())).await;
    let log = fs::read_to_string(lab.mesh.folder.log(LAB)).unwrap();
    assert!(log.contains("policy is missing"), "{log}");
}

#[tokio::test]
async fn a_policy_that_is_left_behind_by_a_change_of_its_place_lets_nobody_in() {
    let (mut lab, disk) = (Lab::of_nodes(1).await, tempfile::tempdir().unwrap());
    let (config, curator) = (lab.mesh.folder.config(LAB), lab.curator(LAB));
    let [usual, other] =
        [&*lab.mesh.folder.node(LAB), disk.path()].map(|it| it.join("policy.toml"));
    let plain = fs::read_to_string(&config).unwrap();
    let placed = plain.replace("[role.lab]", &format!("[role.lab]\npolicy_file = {other:?}"));
    curator.deposit(1).await;
    assert!(curator.command("policy block ada --ahead").status().await.unwrap().success());

    for (text, from, to) in [(placed, &usual, &other), (plain, &other, &usual)] {
        lab.reboot(LAB, |_| fs::write(&config, text).unwrap());
        eventually(async || lab.mesh.reap().pop().ok_or("it runs".into())).await;
        let log = fs::read_to_string(lab.mesh.folder.log(LAB)).unwrap();
        assert!(log.contains(&format!("missing from {}", to.display())), "{log}");
        fs::copy(from, to).unwrap();
        fs::remove_file(from).unwrap();
        lab.mesh.restart(LAB).unwrap();
        curator.deposit(1).await;
    }
}

#[tokio::test]
async fn a_log_that_is_removed_under_a_running_node_is_noticed_and_can_be_restored() {
    let lab = Lab::of_nodes(1).await;
    let curator = lab.curator(LAB);
    curator.deposit(1).await;
    fs::remove_dir_all(lab.data(LAB).join("log")).unwrap();
    lab.await_missing(&[1], "damaged").await;
    assert_eq!(curator.get("/healthz").await.unwrap().status, 503);
    assert_eq!(curator.deposit(1).await, 1);
    lab.await_covered(&[1]).await;
}

#[tokio::test]
async fn a_labs_folder_has_a_file_at_which_release_020_stops() {
    let mut lab = Lab::of_nodes(1).await;
    lab.curator(LAB).deposit(1).await;
    // So no revocation can be the reason for the file.
    DIRECTORY.iter().for_each(|replica| lab.mesh.kill(replica));
    lab.reboot(LAB, |data| _ = std::fs::remove_file(data.join("revocations")));
    eventually(async || lab.curator(LAB).get("/healthz").await.map_err(|it| format!("{it:?}")))
        .await;
    let format = std::fs::read(lab.data(LAB).join("revocations")).unwrap()[8];
    assert!(format > 9, "0.2.0 reads the formats up to 9");
}

#[tokio::test]
async fn a_node_on_an_empty_disk_counts_no_deposits_before_it_has_caught_up() {
    let mut lab = Lab::of_nodes(1).await;
    let curator = lab.curator(LAB);
    curator.deposit(1).await;
    DIRECTORY.iter().for_each(|node| lab.mesh.kill(node));
    lab.reboot(LAB, wipe);
    let ask = async || curator.get("/v1/removals").await.map_err(|it| format!("{it:?}"));
    assert_eq!(eventually(ask).await.status, 503);

    DIRECTORY.iter().for_each(|node| lab.mesh.restart(node).unwrap());
    let client = curator.client();
    let removals = eventually(async || client.removals().await.map_err(|it| it.to_string())).await;
    assert_eq!(removals.deposits, 1);
}
