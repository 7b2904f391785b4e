//! What was revoked or has left stays so, though the directory is restored or cannot be reached.

use std::fs;
use std::process::{Command, Output};

use directory::{Admission, NewResearcher, token_hash};
use net::wan::{Cut, Faults};
use testbed::http::Http;
use testbed::mesh::MeshOptions;

use crate::lab::*;

const TOKEN: &str = "ada's token";
const GO_ON: &str = "recover --without-keepers --accept-data-loss";

fn run_admin(lab: &Lab, line: &str) -> Output {
    let mut command = Command::new(env!("CARGO_BIN_EXE_spectramesh"));
    command.arg("admin").args(line.split(' ')).arg("--mesh").arg(lab.root()).output().unwrap()
}

/// Returns what it printed.
async fn admin(lab: &Lab, line: &str) -> String {
    let run = async || {
        let output = run_admin(lab, line);
        let complaint = String::from_utf8_lossy(&output.stderr).into_owned();
        let printed = String::from_utf8_lossy(&output.stdout).trim().to_owned();
        if output.status.success() { Ok(printed) } else { Err(complaint) }
    };
    eventually(run).await
}

/// From every other node but the `spared` one.
fn cut_off_the_directory(lab: &Lab, spared: Option<&str>) {
    let others = lab.mesh.plan.nodes.iter().map(|node| node.name.clone());
    let others: Vec<_> =
        others.filter(|name| Some(&**name) != spared && !DIRECTORY.contains(&&**name)).collect();
    let directory = Vec::from(DIRECTORY.map(String::from));
    let cuts = vec![
        Cut { from: others.clone(), to: directory.clone() },
        Cut { from: directory, to: others },
    ];
    Faults { cuts, ..Faults::default() }.save(&lab.mesh.folder.faults()).unwrap();
}

async fn await_status(lab: &Lab, token: &str, wanted: u16) {
    let url = format!("{}/v1/peptides?peptide=PEPTIDEK", lab.mesh.file.gateways[0]);
    eventually(async || match Http::default().get(&url, token, TIMEOUT).await {
        Ok(reply) if reply.status == wanted => Ok(()),
        other => Err(format!("{other:?}")),
    })
    .await;
}

async fn add_ada(lab: &Lab) {
    let directory = lab.mesh.directory().unwrap();
    let ada = || vec![NewResearcher { name: "ada".into(), token_hash: token_hash(TOKEN) }];
    eventually(async || directory.add_researchers(ada()).await.map_err(|e| e.to_string())).await;
}

/// Waits until the node's copy of the revocations is on its disk, and names `text`.
async fn await_saved(lab: &Lab, node: &str, text: &str) {
    // A node that has just started first saves what it has only heard of. That has no seal.
    const BYTES_WITHOUT_A_SEAL: usize = 100;
    eventually(async || match fs::read(lab.data(node).join("revocations")) {
        Ok(bytes)
            if bytes.len() > BYTES_WITHOUT_A_SEAL
                && String::from_utf8_lossy(&bytes).contains(text) =>
        {
            Ok(())
        }
        _ => Err(format!("{node} has not saved its revocations")),
    })
    .await;
}

async fn await_roster(lab: &Lab, is_wanted: impl Fn(&directory::Roster) -> bool) {
    let directory = lab.mesh.directory().unwrap();
    eventually(async || match directory.roster().await {
        Ok(roster) if is_wanted(&roster) => Ok(()),
        other => Err(format!("{other:?}")),
    })
    .await;
}

/// Waits until the directory has heard this keeper, and refuses for want of others.
async fn await_refusal(lab: &Lab, heard: &str) {
    let directory = lab.mesh.directory().unwrap();
    eventually(async || {
        let all = directory.status().await;
        let has_heard =
            all.iter().flatten().any(|it| it.awaits_keepers() && !it.waiting_for.contains(heard));
        has_heard.then_some(()).ok_or_else(|| format!("{all:?}"))
    })
    .await;
    assert!(directory.roster().await.is_err());
}

/// A copy from the first moments of a mesh would know no keepers. A removal waits for them.
async fn back_up_with_keepers(lab: &Lab) -> tempfile::TempDir {
    admin(lab, "revoke-certificate 1").await;
    lab.back_up_directory()
}

fn kill_all(lab: &mut Lab) {
    let names: Vec<_> = lab.mesh.plan.nodes.iter().map(|node| node.name.clone()).collect();
    names.iter().for_each(|name| lab.mesh.kill(name));
}

fn empty_directory(lab: &mut Lab) {
    DIRECTORY.iter().for_each(|node| lab.mesh.kill(node));
    DIRECTORY.iter().for_each(|node| lab.reboot(node, wipe));
}

#[tokio::test]
async fn the_disk_of_one_gateway_gives_every_revocation_back() {
    let mut lab = Lab::of_nodes(1).await;
    add_ada(&lab).await;
    admin(&lab, "add-to-group core ada").await;
    let backup = back_up_with_keepers(&lab).await;
    admin(&lab, "revoke-researcher ada").await;
    admin(&lab, "revoke-certificate 77").await;
    admin(&lab, "suspend-lab lab-0000").await;
    admin(&lab, "remove-from-group core ada").await;
    admin(&lab, "remove-from-group last ada").await;
    await_saved(&lab, GATEWAY, "last").await;

    kill_all(&mut lab);
    lab.restore_directory(backup);
    lab.mesh.restart(GATEWAY).unwrap();
    await_refusal(&lab, GATEWAY).await;
    admin(&lab, GO_ON).await;
    await_roster(&lab, |roster| {
        (roster.revoked_researchers, &roster.revoked_certificates[..]) == (1, &[1, 77])
            && roster.labs[0].suspended
            && roster.groups.is_empty()
    })
    .await;
}

#[tokio::test]
async fn a_gateway_keeps_to_revocations_that_an_emptied_directory_cannot_take_back() {
    let mut lab = Lab::of_nodes(1).await;
    add_ada(&lab).await;
    await_status(&lab, TOKEN, 200).await;
    admin(&lab, "revoke-researcher ada").await;
    admin(&lab, "suspend-lab lab-0000").await;
    lab.await_missing(&[1], "suspended").await;

    empty_directory(&mut lab);
    add_ada(&lab).await;
    await_roster(&lab, |roster| roster.labs.len() == 1).await;
    let later = NewResearcher { name: "bob".into(), token_hash: token_hash("later") };
    let name = lab.mesh.file.researchers[0].name.clone();
    let usual = NewResearcher { name, token_hash: token_hash(&lab.mesh.file.researchers[0].token) };
    lab.mesh.directory().unwrap().add_researchers(vec![usual, later]).await.unwrap();
    // Once the last token works, the gateway has read all that came before.
    await_status(&lab, "later", 200).await;
    lab.await_missing(&[1], "suspended").await;
    await_status(&lab, TOKEN, 401).await;

    admin(&lab, "reinstate-lab lab-0000").await;
    lab.await_answer(&[1], |coverage| coverage.covered.contains_key(LAB)).await;
}

#[tokio::test]
async fn removals_of_researchers_whom_the_directory_has_forgotten_outlast_a_restore() {
    let mut lab = Lab::of_nodes(1).await;
    let add = async |name: &str| admin(&lab, &format!("add-researcher {name}")).await;
    let [revoked, replaced, kept] = [add("bo").await, add("cy").await, add("di").await];
    let backup = lab.back_up_directory();
    empty_directory(&mut lab);
    for line in ["revoke-researcher bo", "add-researcher cy --replace", "remove-from-group last di"]
    {
        admin(&lab, line).await;
    }
    await_saved(&lab, GATEWAY, "last").await;
    await_status(&lab, &kept, 401).await;

    lab.restore_directory(backup);
    await_status(&lab, &kept, 200).await;
    await_status(&lab, &revoked, 401).await;
    await_status(&lab, &replaced, 401).await;
}

#[tokio::test]
async fn a_name_stays_taken_for_an_administrator_whose_folder_and_backup_both_lack_it() {
    let mut lab = Lab::of_nodes(1).await;
    let backup = lab.back_up_directory();
    admin(&lab, "add-researcher kli").await;
    await_saved(&lab, GATEWAY, "kli").await;
    lab.restore_directory(backup);
    let directory = lab.mesh.directory().unwrap();
    let researcher = NewResearcher { name: "kli".into(), token_hash: token_hash("stranger") };
    let stranger = Admission { researcher, is_same_person: false, expires: None };
    let outcome = eventually(async || match directory.admit_researcher(stranger.clone()).await {
        Err(error) if error.is_transient() => Err(error.to_string()),
        settled => Ok(settled),
    });
    assert_eq!(outcome.await, Err(directory::DirectoryError::TakenName("kli".into())));
}

#[tokio::test]
async fn a_token_ends_at_its_time_even_without_a_directory() {
    let mut lab = Lab::of_nodes(1).await;
    let now = std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let researcher = NewResearcher { name: "ada".into(), token_hash: token_hash(TOKEN) };
    let brief = Admission { researcher, is_same_person: false, expires: Some(now + 10) };
    lab.mesh.directory().unwrap().admit_researcher(brief).await.unwrap();
    await_status(&lab, TOKEN, 200).await;
    DIRECTORY.iter().for_each(|node| lab.mesh.kill(node));
    await_status(&lab, TOKEN, 401).await;
}

#[tokio::test]
async fn the_disk_of_one_aggregator_gives_a_revoked_lab_back() {
    let mut lab = Lab::of_nodes(1).await;
    let leaf = lab.mesh.plan.nodes[lab.mesh.plan.nodes_of(0)[0].leaves[0]].name.clone();
    let backup = back_up_with_keepers(&lab).await;
    admin(&lab, "revoke-lab lab-0000").await;
    // The file has no lab's name, so a later revocation shows that it has this one.
    admin(&lab, &format!("revoke-certificate {GATEWAY}")).await;
    await_saved(&lab, &leaf, GATEWAY).await;
    kill_all(&mut lab);
    lab.restore_directory(backup);
    lab.mesh.restart(&leaf).unwrap();
    await_refusal(&lab, &leaf).await;
    admin(&lab, GO_ON).await;
    await_roster(&lab, |roster| roster.labs[0].revoked).await;
}

/// A node that starts is told of revocations without their seals.
#[tokio::test]
async fn a_revocation_that_an_aggregator_saved_at_its_start_is_not_lost() {
    let mut lab = Lab::of_nodes(1).await;
    let leaf = lab.mesh.plan.nodes[lab.mesh.plan.nodes_of(0)[0].leaves[0]].name.clone();
    let backup = back_up_with_keepers(&lab).await;
    admin(&lab, &format!("revoke-certificate {GATEWAY}")).await;
    await_saved(&lab, &leaf, GATEWAY).await;
    lab.mesh.kill(&leaf);
    admin(&lab, "revoke-lab lab-0000").await;
    kill_all(&mut lab);

    // One of these two has the revocation, and they elect no leader without the third.
    DIRECTORY[..2].iter().for_each(|node| lab.mesh.restart(node).unwrap());
    let file = lab.data(&leaf).join("revocations");
    let before = fs::read(&file).unwrap();
    let directory = lab.mesh.directory().unwrap();
    eventually(async || match directory.status().await.iter().flatten().count() {
        2 => Ok(()),
        count => Err(format!("{count} replicas answer")),
    })
    .await;
    lab.mesh.restart(&leaf).unwrap();
    let has_saved = || (fs::read(&file).unwrap() != before).then_some(());
    eventually(async || has_saved().ok_or("the leaf has saved nothing new".to_owned())).await;

    lab.mesh.kill(&leaf);
    lab.restore_directory(backup);
    lab.mesh.restart(&leaf).unwrap();
    await_refusal(&lab, &leaf).await;
    ["regional-0-0", "regional-0-1"].iter().for_each(|node| lab.mesh.restart(node).unwrap());
    let roster = eventually(async || directory.roster().await.map_err(|it| it.to_string())).await;
    assert!(roster.labs[0].revoked, "the revocation is lost");
}

#[tokio::test]
async fn a_lab_that_everyone_has_forgotten_can_be_revoked() {
    let mut lab = Lab::of_nodes(1).await;
    kill_all(&mut lab);
    empty_directory(&mut lab);
    await_roster(&lab, |_| true).await;
    assert_eq!(run_admin(&lab, "revoke-lab lab-0000").status.code(), Some(3), "no gateway is up");
    await_roster(&lab, |roster| roster.labs[0].revoked).await;
}

#[tokio::test]
async fn removing_a_researcher_whom_the_directory_has_forgotten_works() {
    let mut lab = Lab::of_nodes(1).await;
    admin(&lab, "add-researcher ada --group core").await;
    let backup = lab.back_up_directory();
    admin(&lab, "add-researcher bo --group core").await;
    lab.restore_directory(backup);
    admin(&lab, "revoke-researcher bo").await;
    admin(&lab, "remove-from-group core bo ada").await;
    await_roster(&lab, |roster| roster.groups.is_empty()).await;
}

/// Only the node that the curator tells can reach the directory.
#[tokio::test]
async fn no_node_of_a_lab_that_has_left_answers_a_gateway_that_does_not_know() {
    let options = MeshOptions { lab_replicas: 2, network_faults: true, ..MeshOptions::default() };
    let lab = Lab::with(options).await;
    lab.curator(LAB).deposit(1).await;
    lab.await_covered(&[1]).await;
    cut_off_the_directory(&lab, Some(LAB));
    lab.await_answer(&[1], |coverage| coverage.stale_members && !coverage.covered.is_empty()).await;

    assert_eq!(lab.curator(LAB).delete("membership").await, 200);
    lab.await_missing(&[1], "unreachable").await;
    for node in &NODES[..2] {
        let says_so = async || match lab.curator(node).get("/healthz").await {
            Ok(reply) if reply.status == 503 && problem(&reply).contains("has left") => Ok(()),
            other => Err(format!("{other:?}")),
        };
        eventually(says_so).await;
    }
    assert!(lab.search(&[1]).await.unwrap().coverage.covered.is_empty());
}

#[tokio::test]
async fn leaving_is_not_confirmed_while_the_labs_other_node_may_not_know() {
    let lab = Lab::of_nodes(2).await;
    lab.mesh.pause(NODES[1]);
    assert_eq!(lab.curator(LAB).delete("membership").await, 503);
    lab.mesh.resume(NODES[1]);
    assert_eq!(lab.curator(LAB).delete("membership").await, 200);
}

/// The lab is down while its deposit is retired, so only the gateways have a record of that.
#[tokio::test]
async fn a_gateway_gives_a_retirement_back() {
    let mut lab = Lab::of_nodes(1).await;
    add_ada(&lab).await;
    lab.curator(LAB).deposit(1).await;
    lab.await_covered(&[1]).await;
    let backup = lab.back_up_directory();
    lab.mesh.kill(LAB);
    admin(&lab, "retire lab-0000 1 --yes").await;
    admin(&lab, "remove-from-group last ada").await;
    await_saved(&lab, GATEWAY, "last").await;

    lab.restore_directory(backup);
    lab.mesh.restart(LAB).unwrap();
    await_roster(&lab, |roster| roster.labs[0].is_confirmed && roster.labs[0].retired == 1).await;
}

#[tokio::test]
async fn a_removal_reaches_gateways_through_the_administrator_alone() {
    let lab = Lab::with(MeshOptions { network_faults: true, ..MeshOptions::default() }).await;
    add_ada(&lab).await;
    await_status(&lab, TOKEN, 200).await;
    cut_off_the_directory(&lab, None);
    lab.await_answer(&[1], |coverage| coverage.stale_members).await;
    let output = run_admin(&lab, "revoke-researcher ada");
    assert_eq!(output.status.code(), Some(3), "{output:?}");
    assert!(String::from_utf8_lossy(&output.stderr).contains(GATEWAY));
    await_status(&lab, TOKEN, 401).await;
}
