//! A lab knows the scans that it has or has withdrawn, in whatever file they come.

use std::process::Output;

use crate::lab::*;

async fn deposit(curator: &Curator, bytes: &[u8], flags: &str) -> Output {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("a.mgf"), bytes).unwrap();
    let mut command = curator.command(&format!("deposit a.mgf{flags}"));
    command.current_dir(&folder).output().await.unwrap()
}

fn mgf(entries: impl Iterator<Item = spectra::Entry>) -> Vec<u8> {
    let mut bytes = Vec::new();
    entries.for_each(|entry| formats::mgf::write_entry(&mut bytes, &entry).unwrap());
    bytes
}

fn with_two_decimals(entries: &[spectra::Entry]) -> Vec<u8> {
    mgf(entries.iter().cloned().map(|mut entry| {
        entry.spectrum.mz.iter_mut().for_each(|mz| *mz = (*mz * 1e2).round() / 1e2);
        entry
    }))
}

/// A new library, with one scan of `file(seed)` among its own.
fn with_one_scan_of(seed: u32, own: u32) -> Vec<u8> {
    let mut scan = entries(seed).swap_remove(31);
    scan.spectrum.precursor_mz += 0.001;
    mgf(entries(own).into_iter().chain([scan]))
}

/// By plain HTTP, until the lab decides. Gives the number, or the words of a 409.
async fn post(curator: &Curator, bytes: &[u8], answer: &str) -> Result<u32, String> {
    let query = format!("name=a.mgf{answer}");
    let reply = eventually(async || match curator.post(&query, bytes.to_vec()).await {
        Ok(reply) if reply.status != 503 => Ok(reply),
        outcome => Err(format!("{outcome:?}")),
    });
    match reply.await {
        reply if reply.status == 409 => Err(problem(&reply)),
        reply => Ok(serde_json::from_slice::<api::DepositReceipt>(&reply.body).unwrap().deposit),
    }
}

async fn assert_barred_by(number: u32, curator: &Curator, bytes: &[u8]) {
    let words = post(curator, bytes, "").await.unwrap_err();
    assert!(words.contains(&format!("revive={number}")), "{words}");
}

async fn await_erased(lab: &Lab, node: &str, seed: u32) {
    let path = log_file(&lab.data(node), &file(seed));
    eventually(async || (!path.exists()).then_some(()).ok_or("it is not erased".to_owned())).await;
}

/// Removes the node's copies of the withdrawn deposits' hashes, as if 0.4.0 had erased those.
pub fn lose_hashes(lab: &mut Lab, node: &str) {
    lab.mesh.kill(node);
    let mut folders = vec![lab.data(node).ancestors().nth(2).unwrap().to_owned()];
    while let Some(folder) = folders.pop() {
        let inner = std::fs::read_dir(folder).unwrap().map(|it| it.unwrap().path());
        for path in inner.filter(|it| it.is_dir()) {
            match path.to_string_lossy().ends_with("withdrawn-hashes") {
                true => std::fs::remove_dir_all(path).unwrap(),
                false => folders.push(path),
            }
        }
    }
    lab.mesh.restart(node).unwrap();
}

#[tokio::test]
async fn the_command_is_asked_about_any_scan_of_a_live_deposit_and_plain_http_is_not() {
    let lab = Lab::of_nodes(1).await;
    let curator = lab.curator(LAB);
    assert_eq!(curator.deposit(1).await, 1);
    assert_eq!(curator.deposit(2).await, 2);
    let (padded, reversed) = ([&file(1)[..], b"\n"].concat(), mgf(entries(1).into_iter().rev()));
    for copy in [&padded, &reversed, &with_one_scan_of(1, 9)] {
        let output = deposit(&curator, copy, "").await;
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && said.contains("--beside 1 "), "{output:?}");
    }
    assert_eq!(curator.list().await.deposits.len(), 2);

    for (bytes, flags) in [(&file(1), ""), (&file(3), ""), (&reversed, " --beside 1")] {
        let output = deposit(&curator, bytes, flags).await;
        assert!(output.status.success(), "{output:?}");
    }
    assert_eq!(curator.save("name=a.mgf", padded).await.deposit, 5);
}

#[tokio::test]
async fn no_scan_of_a_withdrawn_deposit_comes_back_unless_it_is_revived_or_replaced() {
    let mut lab = Lab::of_nodes(1).await;
    let (curator, copy) = (lab.curator(LAB), with_one_scan_of(1, 9));
    curator.deposit(1).await;
    curator.client().withdraw(1, None).await.unwrap();
    assert_barred_by(1, &curator, &copy).await;
    await_erased(&lab, LAB, 1).await;
    lab.reboot(LAB, wipe);
    for bytes in [&copy, &file(1)] {
        assert_barred_by(1, &curator, bytes).await;
    }
    for answer in ["&new=true", "&waive=true", "&beside=1", "&revive=2", "&replace=known"] {
        assert!(post(&curator, &copy, answer).await.is_err(), "{answer}");
    }
    assert_eq!(post(&curator, &file(2), "").await, Ok(2));
    assert_eq!(curator.decide("replace=1", copy.clone()).await, 428);
    assert_eq!(post(&curator.having_looked().await, &copy, "&replace=1").await, Ok(3));
    for answer in ["&revive=1", "&revive=1", ""] {
        assert_eq!(post(&curator, &file(1), answer).await, Ok(4));
    }
    curator.client().withdraw(4, Some(&curator.list().await.deposits[3].digest)).await.unwrap();
    assert!(post(&curator, &file(1), "&revive=1").await.unwrap_err().contains("revive=4"));
}

#[tokio::test]
async fn a_replacement_can_be_undone_and_a_revived_file_is_withdrawn_by_its_new_digest() {
    let lab = Lab::of_nodes(1).await;
    let (curator, first, second) = (lab.curator(LAB), file(1), with_one_scan_of(1, 9));
    assert_eq!(post(&curator, &first, "").await, Ok(1));
    assert_eq!(post(&curator, &second, "&replace=1").await, Ok(2));
    let advice = post(&curator, &first, "&replace=2").await.unwrap_err();
    assert!(advice.contains("--replace=2 --revive 1"), "{advice}");
    for _ in 0..2 {
        assert_eq!(post(&curator, &first, "&replace=2&revive=1").await, Ok(3));
    }
    assert_eq!(post(&curator, &file(2), "").await, Ok(4));
    assert!(post(&curator, &first, "&replace=4").await.unwrap_err().contains("deposit 3 already"));

    curator.client().withdraw(4, None).await.unwrap();
    assert_eq!(post(&curator, &file(2), "&revive=4").await, Ok(5));
    assert_eq!(curator.delete(&format!("files/{}", blake3::hash(&file(2)))).await, 409);
    let revived = curator.list().await.deposits.pop().filter(|it| !it.withdrawn).unwrap();
    assert_eq!(curator.delete(&format!("files/{}", revived.digest)).await, 200);
    let withdrawn = curator.list().await.deposits.into_iter().map(|it| it.withdrawn);
    assert_eq!(Vec::from_iter(withdrawn), [true, true, false, true, true]);
}

#[tokio::test]
async fn a_small_part_of_a_large_withdrawn_deposit_does_not_come_back_with_other_digits() {
    let lab = Lab::of_nodes(1).await;
    let (curator, all) = (lab.curator(LAB), Vec::from_iter((1..=40).flat_map(entries)));
    assert_eq!(post(&curator, &mgf(all.iter().cloned()), "").await, Ok(1));
    curator.client().withdraw(1, None).await.unwrap();
    for part in all.chunks(10).step_by(10) {
        assert_barred_by(1, &curator, &with_two_decimals(part)).await;
    }
    assert_eq!(post(&curator, &file(41), "").await, Ok(2));
}

#[tokio::test]
async fn a_small_part_of_a_large_live_deposit_is_not_doubled_with_other_digits() {
    let lab = Lab::of_nodes(1).await;
    let (curator, all) = (lab.curator(LAB), Vec::from_iter((1..=40).flat_map(entries)));
    assert_eq!(post(&curator, &mgf(all.iter().cloned()), "").await, Ok(1));
    for part in all.chunks(10).step_by(10) {
        let words = post(&curator, &with_two_decimals(part), "&only_new=true").await.unwrap_err();
        assert!(words.contains("beside=1"), "{words}");
    }
    assert_eq!(post(&curator, &file(41), "&only_new=true").await, Ok(2));
}

#[tokio::test]
async fn a_withdrawal_that_never_had_hashes_makes_no_upload_wait_for_a_silent_node() {
    let mut lab = Lab::of_nodes(3).await;
    let curator = lab.curator(LAB);
    let (client, digest) = (curator.client(), blake3::hash(&file(1)).to_hex());
    eventually(async || client.withdraw_file(&digest).await.map_err(|it| it.to_string())).await;
    lab.mesh.kill(NODES[2]);
    lab.reboot(LAB, |_| ());
    assert_eq!(post(&curator, &file(2), "").await, Ok(1));
}

#[tokio::test]
async fn a_second_question_keeps_the_answer_to_the_first() {
    let lab = Lab::of_nodes(1).await;
    let (curator, merged) = (lab.curator(LAB), [file(1), file(2)].concat());
    for seed in [1, 2] {
        curator.deposit(seed).await;
    }
    let words = post(&curator, &merged, "&only_new=true&beside=1").await.unwrap_err();
    assert!(words.ends_with("--beside 1,2 (beside=1,2)"), "{words}");
    let words = post(&curator, &merged, "&replace=1").await.unwrap_err();
    assert!(words.ends_with("(beside=2)") && !words.contains("--replace"), "{words}");
    assert_eq!(post(&curator, &merged, "&replace=1&beside=2").await, Ok(3));
}

#[tokio::test]
async fn a_question_names_its_file_among_several() {
    let (lab, folder) = (Lab::of_nodes(1).await, tempfile::tempdir().unwrap());
    for (name, bytes) in [("a.mgf", file(1)), ("b.mgf", with_one_scan_of(1, 9))] {
        std::fs::write(folder.path().join(name), bytes).unwrap();
    }
    let mut command = lab.curator(LAB).command("deposit a.mgf b.mgf");
    let output = command.current_dir(&folder).output().await.unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(said.contains("b.mgf: these files have spectra of deposit 1,"), "{output:?}");
}

#[tokio::test]
async fn a_node_that_never_had_a_withdrawn_deposit_knows_its_scans_and_keeps_them() {
    let mut lab = Lab::of_nodes(3).await;
    let (first, third) = (lab.curator(LAB), lab.curator(NODES[2]));
    first.deposit(2).await;
    lab.mesh.kill(NODES[2]);
    first.deposit(1).await;
    first.client().withdraw(2, None).await.unwrap();
    await_erased(&lab, LAB, 1).await;
    lab.mesh.kill(NODES[1]);
    lab.mesh.restart(NODES[2]).unwrap();
    assert_barred_by(2, &third, &with_one_scan_of(1, 9)).await;
    let kept = lab.data(NODES[2]).join("withdrawn-hashes");
    assert_eq!(files_in(&kept).len(), 1);
    assert_eq!(third.deposit(3).await, 3);
}

#[tokio::test]
async fn a_run_whose_hashes_are_gone_is_asked_about_until_it_is_shown_or_waived() {
    let mut lab = Lab::of_nodes(1).await;
    let (curator, run) = (lab.curator(LAB), |seed| format!("&sources={seed:064}&revision=4"));
    for seed in [1, 2] {
        assert_eq!(post(&curator, &file(seed), &run(seed)).await, Ok(seed));
        curator.client().withdraw(seed, None).await.unwrap();
    }
    let kept = lab.data(LAB).join("withdrawn-hashes");
    let are_kept = || kept.exists() && files_in(&kept).len() == 2;
    eventually(async || are_kept().then_some(()).ok_or("they are not erased".to_owned())).await;
    lab.mesh.kill(LAB);
    wipe(&lab.data(LAB));
    lose_hashes(&mut lab, LAB);
    let send = async |seed, answer| post(&curator, &file(seed), &(run(seed) + answer)).await;
    assert!(send(3, "").await.unwrap_err().contains("deposit 1 (withdrawn), 2 (withdrawn)"));
    assert!(post(&curator, &file(9), "").await.unwrap_err().contains("`withdrawn-hashes/`"));
    assert_eq!(post(&curator, &file(9), "&new=true").await, Ok(3));

    assert!(send(1, "").await.unwrap_err().contains("revive=1"));
    assert_barred_by(1, &curator, &with_one_scan_of(1, 8)).await;
    assert_eq!(send(3, "&new=true").await, Ok(4));
    assert!(send(4, "").await.unwrap_err().contains("may be deposit 2 (withdrawn)."));
    assert_eq!(send(4, "&waive=true").await, Ok(5));
    lab.reboot(LAB, |_| ());
    assert_eq!(send(5, "").await, Ok(6));
}

#[tokio::test]
async fn a_withdrawn_library_comes_back_only_by_its_number_whatever_the_flags() {
    let lab = Lab::of_nodes(1).await;
    let (curator, flag) = (lab.curator(LAB), " --preset massive-kb");
    for (number, first, second) in [(1, "", flag), (3, flag, "")] {
        let bytes = [&file(number)[..], b"\n"].concat();
        assert!(deposit(&curator, &bytes, first).await.status.success());
        curator.client().withdraw(number, None).await.unwrap();
        let (output, advice) =
            (deposit(&curator, &bytes, second).await, format!(" --replace={number}"));
        assert!(String::from_utf8_lossy(&output.stderr).contains(&advice), "{output:?}");
        assert_eq!(curator.list().await.deposits.len(), number as usize);
        let output = deposit(&curator, &bytes, &format!("{second}{advice}")).await;
        assert!(output.status.success(), "{output:?}");
    }
}

#[tokio::test]
async fn a_library_that_was_withdrawn_without_a_number_comes_back_only_if_it_is_revived() {
    let lab = Lab::of_nodes(1).await;
    let (curator, flag) = (lab.curator(LAB), " --preset massive-kb");
    let bytes = [&file(1)[..], b"\n"].concat();
    let (client, digest) = (curator.client(), blake3::hash(&bytes).to_hex());
    eventually(async || client.withdraw_file(&digest).await.map_err(|it| it.to_string())).await;
    let output = deposit(&curator, &bytes, flag).await;
    assert!(String::from_utf8_lossy(&output.stderr).contains("--revive 0"), "{output:?}");
    assert!(curator.list().await.deposits.is_empty());
    let output = deposit(&curator, &bytes, &format!("{flag} --revive 0")).await;
    assert!(output.status.success(), "{output:?}");
}

#[tokio::test]
async fn a_copy_of_an_upload_without_a_number_is_not_kept() {
    let mut lab = Lab::of_nodes(1).await;
    let curator = lab.curator(LAB);
    assert_eq!(curator.deposit(1).await, 1);
    DIRECTORY.iter().for_each(|node| lab.mesh.kill(node));
    assert_eq!(curator.post("name=a.mgf", file(2)).await.unwrap().status, 503);
    let copy = [&file(2)[..], b"\n"].concat();
    assert!(!deposit(&curator, &copy, " --retry-for 1").await.status.success());
    assert!(log_file(&lab.data(LAB), &file(2)).exists());
    assert!(!log_file(&lab.data(LAB), &copy).exists());
}

/// Under the digest of these `bytes`, with the entries of these `seeds`.
fn put_in_log(data: &std::path::Path, bytes: &[u8], seeds: [u32; 2]) {
    let (library, digest) = (library::Library::open(data).unwrap(), blake3::hash(bytes));
    let provenance = spectra::Provenance::of(spectra::Revision::CURRENT);
    let entries = seeds.into_iter().flat_map(entries).map(Ok::<_, ()>);
    library.stage_as(provenance, "a.mgf", digest.into(), entries).unwrap().unwrap();
}

/// What `lab settle` says as it refuses.
async fn refusal_to_settle(curator: &Curator, flags: &str) -> String {
    let output = curator.command(&format!("lab settle {flags}")).output().await.unwrap();
    assert!(!output.status.success(), "{output:?}");
    String::from_utf8(output.stderr).unwrap()
}

#[tokio::test]
async fn an_adoption_doubles_no_scan_unless_it_goes_beside_it() {
    let mut lab = Lab::of_nodes(1).await;
    let curator = lab.curator(LAB);
    curator.deposit(1).await;
    lab.reboot(LAB, |data| {
        for (own, shared) in [(2, 1), (3, 8), (4, 8), (5, 9)] {
            put_in_log(data, &file(own), [own, shared]);
        }
    });
    let said = refusal_to_settle(&curator, "--adopt").await;
    let is_named = |seed| said.contains(blake3::hash(&file(seed)).to_hex().as_str());
    assert_eq!([2, 3, 4, 5].map(is_named), [true, true, true, false], "{said}");
    assert!(said.contains("--beside 0,1 "), "{said}");
    for half in ["--adopt --beside 0", "--adopt --beside 1"] {
        assert!(refusal_to_settle(&curator, half).await.contains("--beside 0,1 "));
    }
    let list = curator.list().await;
    assert_eq!((list.deposits.len(), list.set_aside.len()), (1, 4));

    // A deposit that is made between two tries counts too.
    assert_eq!(curator.deposit(9).await, 2);
    assert!(refusal_to_settle(&curator, "--adopt --beside 0,1").await.contains("--beside 0,1,2 "));
    let output = curator.command("lab settle --adopt --beside 0,1,2").output().await.unwrap();
    assert!(output.status.success(), "{output:?}");
    curator.await_holding(6).await;
}

#[tokio::test]
async fn an_adoption_that_is_refused_accepts_no_loss() {
    let mut lab = Lab::of_nodes(1).await;
    let (curator, empty_directory) = (lab.curator(LAB), lab.back_up_directory());
    curator.deposit(1).await;
    lab.await_covered(&[1]).await;
    lab.mesh.kill(LAB);
    std::fs::remove_file(log_file(&lab.data(LAB), &file(1))).unwrap();
    std::fs::remove_file(lab.data(LAB).join("ledger")).unwrap();
    put_in_log(&lab.data(LAB), &file(2), [2, 3]);
    lab.restore_directory(empty_directory);
    lab.mesh.restart(LAB).unwrap();
    let (client, digest) = (curator.client(), blake3::hash(&file(3)).to_hex());
    eventually(async || client.withdraw_file(&digest).await.map_err(|it| it.to_string())).await;
    // The lab learns the withdrawn scans.
    post(&curator, &file(3), "").await.unwrap_err();

    assert!(refusal_to_settle(&curator, "--adopt --accept-loss").await.contains("--revive 0 "));
    let output = curator.command("lab settle --adopt --accept-loss --revive 0").output().await;
    let said = String::from_utf8(output.unwrap().stdout).unwrap();
    assert!(said.contains("goes on, although it has lost"), "{said}");
    curator.await_holding(1).await;
    assert_eq!(curator.list().await.deposits.len(), 1);
}

#[tokio::test]
async fn an_adoption_brings_no_withdrawn_scan_back_unless_it_is_revived() {
    let mut lab = Lab::of_nodes(1).await;
    let curator = lab.curator(LAB);
    curator.deposit(1).await;
    let copy = with_one_scan_of(1, 9);
    lab.reboot(LAB, |data| {
        put_in_log(data, &copy, [9, 1]);
        put_in_log(data, &file(2), [2, 3]);
    });
    let digest = curator.list().await.deposits[0].digest.clone();
    curator.client().withdraw(1, Some(&digest)).await.unwrap();

    let output = curator.command("lab settle --adopt").output().await.unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    let named = format!("1 of them: {}.", blake3::hash(&copy));
    assert!(said.contains(&named) && said.contains("--revive 1 "), "{output:?}");
    let list = curator.list().await;
    assert_eq!((list.deposits.len(), list.set_aside.len()), (1, 2));

    let seen = curator.client().removals().await.unwrap().as_seen();
    curator.client().withdraw(1, Some(&digest)).await.unwrap();
    for (header, status) in [(format!("{}: {seen}", api::SEEN), 409), ("Accept: */*".into(), 428)] {
        assert_eq!(curator.status_with("POST /v1/adoptions?revive=1", &header, b"").await, status);
    }

    let output = curator.command("lab settle --adopt --revive 1").output().await.unwrap();
    assert!(output.status.success(), "{output:?}");
    curator.await_holding(3).await;
}

/// The command sends each file before the one before it has its receipt.
#[tokio::test]
async fn many_files_are_numbered_in_their_order_and_each_is_compared_with_all_before_it() {
    for nodes in [1, 2] {
        let (lab, folder) = (Lab::of_nodes(nodes).await, tempfile::tempdir().unwrap());
        let mut files = Vec::from_iter((1..=20).map(file));
        files.insert(10, with_one_scan_of(10, 30));
        files.insert(5, faulty_file(31));
        files.insert(3, file(3));
        let names = Vec::from_iter((0..files.len()).map(|nth| format!("{nth}.mgf")));
        for (name, bytes) in names.iter().zip(files) {
            std::fs::write(folder.path().join(name), bytes).unwrap();
        }
        let mut command = lab.curator(LAB).command(&format!("deposit --json {}", names.join(" ")));
        let output = command.current_dir(&folder).output().await.unwrap();
        let printed = String::from_utf8(output.stdout).unwrap();
        let outcome: serde_json::Value =
            serde_json::from_str(printed.lines().last().unwrap()).unwrap();
        let column = |list: &str, field: &str| {
            Vec::from_iter(outcome[list].as_array().unwrap().iter().map(|it| it[field].clone()))
        };
        assert_eq!(column("deposits", "deposit"), Vec::from_iter((1..=3).chain(3..=20)));
        assert_eq!(column("failed", "file"), ["6.mgf", "12.mgf"]);
    }
}
