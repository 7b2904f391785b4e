//! The `deposit` command asks before it saves what the lab has in other bytes.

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

#[tokio::test]
async fn the_command_is_asked_about_a_whole_copy_and_plain_http_is_not() {
    let lab = Lab::of_nodes(1).await;
    let curator = lab.curator(LAB);
    assert_eq!(curator.deposit(1).await, 1);
    let (padded, reversed) = ([&file(1)[..], b"\n"].concat(), mgf(entries(1).into_iter().rev()));
    for copy in [&padded, &reversed] {
        let output = deposit(&curator, copy, "").await;
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && said.contains("--beside 1"), "{output:?}");
    }
    assert_eq!(curator.list().await.deposits.len(), 1);

    let part = mgf(entries(1).into_iter().skip(1));
    for (bytes, flags) in [(&file(1), ""), (&file(2), ""), (&part, ""), (&reversed, " --beside 1")]
    {
        let output = deposit(&curator, bytes, flags).await;
        assert!(output.status.success(), "{output:?}");
    }
    assert_eq!(curator.save("name=a.mgf", padded).await.deposit, 5);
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
async fn a_library_that_was_withdrawn_without_a_number_comes_back_only_if_it_is_changed() {
    let lab = Lab::of_nodes(1).await;
    let (curator, flag) = (lab.curator(LAB), " --preset massive-kb");
    let bytes = [&file(1)[..], b"\n"].concat();
    let (client, digest) = (curator.client(), blake3::hash(&bytes).to_hex());
    eventually(async || client.withdraw_file(&digest).await.map_err(|it| it.to_string())).await;
    let output = deposit(&curator, &bytes, flag).await;
    assert!(String::from_utf8_lossy(&output.stderr).contains("change the file"), "{output:?}");
    assert!(curator.list().await.deposits.is_empty());
    let output = deposit(&curator, &[&bytes[..], b"\n"].concat(), flag).await;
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
