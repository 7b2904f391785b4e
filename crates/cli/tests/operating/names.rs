//! A lab's name stands for one lab, and a node's for one machine with one live key.

use std::fs;

use net::Identity;

use crate::operator::*;

const PEERS: &str = "--peer-listen 127.0.0.1:1 --peer 127.0.0.1:2";

/// A mesh whose registrar runs.
struct Office {
    operator: Operator,
    address: String,
    _registrar: Background,
}

impl Office {
    async fn open() -> Office {
        let (operator, address) = (Operator::of_labs(1).await, free_address());
        let _registrar = operator.registrar(&address, 365).await;
        Office { operator, address, _registrar }
    }

    fn invite(&self, terms: &str, file: &str) {
        self.operator.run(&format!("admin invite {terms} --registrar {} -o {file}", self.address));
    }

    fn refuses(&self, terms: &str) -> String {
        self.operator.fail(&format!("admin invite {terms} --registrar {}", self.address))
    }

    /// Invites, and joins with `place` after `--dir`.
    fn admit(&self, terms: &str, place: &str) -> String {
        self.invite(terms, "last");
        self.operator.run(&join("last", place))
    }

    fn read(&self, file: &str) -> String {
        fs::read_to_string(self.operator.path(file)).unwrap()
    }

    /// Of the keys in these folders.
    async fn are_live<const N: usize>(&self, folders: [&str; N]) -> [bool; N] {
        let mesh = admin::AdminFolder::open(&self.operator.path("mesh")).unwrap();
        let revoked = mesh.directory().await.unwrap().roster().await.unwrap().revoked();
        let key = |folder| Identity::from_pem(&self.read(&format!("{folder}/node.pem"))).unwrap();
        folders.map(|folder| !revoked.covers(&key(folder)))
    }
}

fn join(file: &str, place: &str) -> String {
    format!("join {file} --no-start --dir {place}")
}

#[tokio::test]
async fn a_newcomer_does_not_get_a_members_name() {
    let office @ Office { operator, .. } = &Office::open().await;
    office.invite("smith --node other --contact bo@far.example", "early");
    office.admit("smith --contact ada@smith.example", "smith");
    assert!(operator.fail(&join("early", "newcomer")).contains("already a member"));
    for terms in ["smith", "smith --contact bo@far.example", "smith --node other"] {
        assert!(office.refuses(terms).contains("already a member"), "{terms}");
    }

    // Neither a contact that two labs have nor the lack of one tells which lab is meant.
    office.admit("jones --contact ada@smith.example", "jones");
    office.admit("moor", "moor");
    for terms in ["smith --contact ada@smith.example", "moor"] {
        assert!(office.refuses(&format!("{terms} --node other")).contains("already a member"));
        office.invite(terms, "doubtful");
        assert!(operator.fail(&join("doubtful", "newcomer")).contains("already a member"));
        assert!(office.read("doubtful").starts_with("version = 3"), "0.3.0 would take it");
    }

    operator.run("admin revoke-certificate smith");
    assert!(office.refuses("smith --contact bo@far.example").contains("already a member"));
    office.invite("smith", "key");
    assert!(operator.fail(&join("key", "newcomer")).contains("already a member"));
    assert!(operator.run(&join("key", "smith")).contains("new key"));
}

#[tokio::test]
async fn a_new_key_revokes_the_nodes_earlier_one_and_no_other() {
    let office @ Office { operator, .. } = &Office::open().await;
    let terms = "hill --node server --contact ada@hill.example";
    office.admit("dale --node server", "dale");
    office.admit(terms, "old");
    office.invite(terms, "stale");
    assert_eq!(office.are_live(["old"]).await, [true]);
    office.admit(terms, "new");
    assert_eq!(office.are_live(["dale", "old", "new"]).await, [true, false, true]);
    assert!(operator.fail(&join("stale", "late")).contains("already has a key"));

    assert!(office.refuses("hill --replace").contains("server"));
    assert!(office.refuses("hil --replace").contains("no lab"));
    office.admit("hill --node second --add-node", &format!("second {PEERS}"));
    office.admit("hill --node server --replace", &format!("newer {PEERS}"));
    assert_eq!(office.are_live(["second", "new", "newer"]).await, [true, false, true]);
}

#[tokio::test]
async fn a_new_key_revokes_a_running_one_that_the_folder_has_forgotten() {
    let office @ Office { operator, .. } = &Office::open().await;
    let terms = "hill --contact ada@hill.example";
    office.admit(terms, &format!("old --listen {}", free_address()));
    let _old = operator.start("old", "node --config old/node.toml");
    eventually("it checks in", async || operator.status()["healthy"] == true, |is| *is).await;
    fs::remove_dir_all(operator.path("mesh/issued")).unwrap();
    office.admit(terms, "new");
    assert_eq!(office.are_live(["old", "new"]).await, [false, true]);
}

#[tokio::test]
async fn a_further_node_follows_the_first_and_must_know_of_it() {
    let office @ Office { operator, .. } = &Office::open().await;
    office.invite("hill --node hill-2 --add-node", "further");
    let with_peers = join("further", &format!("second {PEERS}"));
    assert!(operator.fail(&with_peers).contains("first node"));
    office.admit("hill", "first");
    assert!(office.refuses("hill --add-node").contains("already has a node"));
    assert!(operator.fail(&join("further", "second")).contains("--peer"));
    operator.run(&with_peers);
    assert_eq!(office.are_live(["first", "second"]).await, [true; 2]);
}

#[tokio::test]
async fn a_new_key_does_not_rename_a_node() {
    let office @ Office { operator, .. } = &Office::open().await;
    let terms = "hill --contact ada@hill.example";
    office.admit(terms, &format!("first {PEERS}"));
    office.admit(&format!("{terms} --node hill-2"), &format!("second {PEERS}"));
    office.invite(terms, "key");
    assert!(operator.fail(&join("key", "second")).contains("--node hill-2"));
    assert_eq!(office.are_live(["first", "second"]).await, [true; 2]);
    assert!(operator.run(&join("key", "first")).contains("new key"));
}

#[tokio::test]
async fn no_join_writes_a_file_with_which_the_node_cannot_start() {
    let office @ Office { operator, .. } = &Office::open().await;
    office.admit("hill --leaf old.invalid:1", "hill");
    let file =
        office.read("hill/node.toml").replace("[role.lab]", "[role.lab]\nallowed_leaves = []");
    fs::write(operator.path("hill/node.toml"), &file).unwrap();
    operator.run("admin revoke-certificate hill");
    let invite = format!("admin invite hill --region region-0 --registrar {}", office.address);
    let is_written = async || operator.command(&invite).output().unwrap().status.success();
    eventually("the region's leaves have registered", is_written, |is| *is).await;
    assert!(operator.run(&join("hill.invitation", "hill")).contains("allowed_leaves"));
    assert_eq!((office.read("hill/node.toml"), office.are_live(["hill"]).await), (file, [true]));

    office.invite("dale", "fresh");
    assert!(operator.fail(&join("fresh", "dale --allow-leaf no/name")).contains("take names"));
    operator.run(&join("fresh", "elsewhere"));
}

#[tokio::test]
async fn cancelling_an_invitation_takes_nothing_else() {
    let office @ Office { operator, .. } = &Office::open().await;
    office.admit("hill --node server", "hill");
    office.invite("dale --node server", "astray");
    assert!(operator.fail("admin revoke-certificate server").contains("lab dale"));
    assert!(operator.fail("admin revoke-certificate last").contains("has been used"));
    operator.run("admin revoke-certificate astray");
    assert!(operator.fail(&join("astray", "dale")).contains("revoked"));
    assert_eq!(office.are_live(["hill"]).await, [true]);
    operator.run("admin revoke-certificate server");
    assert_eq!(office.are_live(["hill"]).await, [false]);
}
