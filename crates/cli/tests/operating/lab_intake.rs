//! Many labs from a sheet, and the list of those that have not joined.

use std::collections::BTreeMap;
use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;

use crate::operator::*;

impl Operator {
    fn write_labs(&self, rows: &str) {
        fs::write(self.path("labs.csv"), format!("Lab;Contact;Region;Hosts\r\n{rows}")).unwrap();
    }

    fn files_to_send(&self) -> BTreeMap<PathBuf, Vec<u8>> {
        let files = fs::read_dir(self.path("to-send")).unwrap().map(|it| it.unwrap().path());
        files.map(|file| (file.clone(), fs::read(file).unwrap())).collect()
    }

    /// Each as `LAB STATE`.
    fn invitations(&self, flags: &str) -> Vec<String> {
        let all = self.list(&format!("admin invitations --json{flags}"), "invitations");
        all.iter().map(|it| format!("{} {}", it["lab"], it["state"]).replace('"', "")).collect()
    }

    /// All that a command which succeeds says.
    fn said_by(&self, line: &str) -> String {
        let output = self.command(line).output().unwrap();
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(output.status.success(), "{said}");
        said
    }

    fn record_of(&self, lab: &str) -> PathBuf {
        let all = self.list("admin invitations --json", "invitations");
        let serial = all.iter().find(|it| it["lab"] == lab).unwrap()["serial"].as_str().unwrap();
        self.path(&format!("mesh/invitations/{serial}.toml"))
    }
}

#[tokio::test]
async fn two_thousand_labs_are_invited_and_a_repetition_changes_nothing() {
    let (operator, address) = (Operator::of_labs(1).await, free_address());
    let invite = format!("admin invite-labs labs.csv --registrar {address}");
    let rows = String::from_iter((0..2000).map(|n| format!("{n:04};=Zoë, +{n}\r\n")));
    operator.write_labs(&rows);
    operator.run(&invite);
    let files = operator.files_to_send();
    assert_eq!(files.len(), 2000);
    assert_eq!(operator.path("to-send/0007.invitation").metadata().unwrap().mode() & 0o777, 0o600);

    let _registrar = operator.registrar(&address, 365).await;
    operator.run("join to-send/0007.invitation --dir seven --no-start");
    let folder = admin::AdminFolder::open(&operator.path("mesh")).unwrap();
    let labs = folder.directory().await.unwrap().roster().await.unwrap().labs;
    assert_eq!(labs.iter().find(|lab| lab.name == "0007").unwrap().contact, "=Zoë, +7");
    let waiting = operator.invitations("");
    assert_eq!((waiting.len(), &*waiting[7]), (1999, "0008 open"));

    let said = operator.said_by(&invite);
    assert!(said.contains("to-send: 0.") && said.contains("Members already: 1 (0007)"), "{said}");
    assert!(operator.files_to_send() == files);
    assert_eq!(operator.list("admin log 1999 --json", "acts").len(), 1);
}

#[tokio::test]
async fn a_repetition_replaces_only_the_invitations_that_nobody_could_use() {
    let (operator, address) = (Operator::of_labs(1).await, free_address());
    let invite = format!("admin invite-labs labs.csv --registrar {address}");
    operator.write_labs("cut\nlate\noff;a@x\nsent\ntaken;a@x\ntypo;a@x\nwas\n");
    operator.run(&invite);
    let _registrar = operator.registrar(&address, 365).await;
    for lab in ["taken", "was"] {
        operator.run(&format!("join to-send/{lab}.invitation --dir {lab} --no-start"));
    }
    operator.run("admin revoke-lab was");
    operator.run("admin revoke-certificate off");
    fs::rename(operator.path("to-send/sent.invitation"), operator.path("sent.invitation")).unwrap();
    // As if the command had been killed between the file and its record.
    fs::remove_file(operator.record_of("cut")).unwrap();
    let late = operator.record_of("late");
    fs::write(&late, fs::read_to_string(&late).unwrap().replace("days = 7", "days = 0")).unwrap();
    let open = ["late expired", "off cancelled", "sent open", "typo open"];
    assert_eq!(operator.invitations(""), open);

    operator.write_labs("cut\nlate\noff;a@x\nsent\ntaken;b@x\ntypo;b@x\nwas\n");
    let said = operator.said_by(&invite);
    for words in [
        "to-send: 2.",
        "no longer works: 1 (late)",
        "not invited again: 1 (off)",
        "not in that folder: 1 (sent)",
        "a member has the name, with another contact: 1 (taken)",
        "an open invitation has the name, with another contact: 1 (typo)",
        "revoked or has left: 1 (was)",
    ] {
        assert!(said.contains(words), "{said}");
    }
    operator.run("admin revoke-certificate typo");
    assert!(operator.said_by(&invite).contains("no longer works: 1 (typo)"));
    for (lab, folder) in
        [("cut", "to-send"), ("late", "to-send"), ("typo", "to-send"), ("sent", ".")]
    {
        operator.run(&format!("join {folder}/{lab}.invitation --dir {lab} --no-start"));
    }
    assert_eq!(operator.invitations(""), ["off cancelled"]);
    assert_eq!(operator.invitations(" --all")[..3], ["cut used", "late superseded", "late used"]);
}

#[tokio::test]
async fn one_faulty_row_invites_no_lab() {
    let operator = Operator::of_labs(1).await;
    let member = operator.mesh.file.labs[0].name.to_uppercase();
    fs::create_dir(operator.path("to-send")).unwrap();
    fs::write(operator.path("to-send/notes.invitation"), "mine").unwrap();
    let before = operator.files_to_send();
    for (row, words) in [
        ("Hill", "line 3: Hill is in line 2 too"),
        ("../dale", "\"../dale\" cannot be a name"),
        (";a@x", "the name is missing"),
        (&member, "write it so"),
        ("dale;;atlantis", "no leaf runs in a region named atlantis"),
        ("dale;\"a\nb\"", "no control characters"),
        ("dale;;;hüte.example", "line 3"),
        ("notes", "is in the way"),
    ] {
        operator.write_labs(&format!("hill\n{row}\n"));
        let complaint = operator.fail("admin invite-labs labs.csv --registrar 127.0.0.1:1");
        assert!(complaint.contains(words), "{complaint}");
    }
    assert!(operator.invitations(" --all").is_empty() && operator.files_to_send() == before);
}
