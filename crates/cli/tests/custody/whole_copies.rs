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
