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

    /// Where the registrar has its record of the invitation in `file`.
    fn record_of(&self, file: &str) -> String {
        format!("mesh/invitations/{}.toml", self.serial_of(file))
    }

    fn serial_of(&self, file: &str) -> u64 {
        let invitation = admin::Invitation::load(&self.operator.path(file)).unwrap();
        Identity::from_pem(&invitation.guest.certificate).unwrap().serial
    }

    /// Leaves in that record only what 0.3.0 writes for a new invitation.
    fn strip_record_of(&self, file: &str) {
        let mut record: toml::Table = self.read(&self.record_of(file)).parse().unwrap();
        record.retain(|key, _| ["terms", "made"].contains(&key));
        fs::write(self.operator.path(&self.record_of(file)), record.to_string()).unwrap();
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
    let terms = &format!("{terms} --replace");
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
    office.admit("hill --replace", "new");
    assert_eq!(office.are_live(["old", "new"]).await, [false, true]);
}

#[tokio::test]
async fn a_new_key_revokes_those_that_nobody_knows_and_so_does_the_nodes_name() {
    let office @ Office { operator, .. } = &Office::open().await;
    let forget = || fs::remove_dir_all(operator.path("mesh/issued")).unwrap();
    office.admit("dale --node hill", "namesake");
    office.admit("hill", "first");
    forget();
    office.invite("hill --replace", "stale");
    for folder in ["second", "third"] {
        office.admit("hill --replace", folder);
        forget();
    }
    assert!(operator.fail(&join("stale", "late")).contains("already has a key"));
    let live = office.are_live(["namesake", "first", "second", "third"]).await;
    assert_eq!(live, [true, false, false, true]);

    office.invite("hill --replace", "unused");
    operator.run("admin revoke-certificate hill");
    assert_eq!(office.are_live(["third"]).await, [false]);
    office.admit("hill --replace", "fourth");
    assert_eq!(office.are_live(["fourth"]).await, [true]);
}

#[tokio::test]
async fn status_names_a_node_with_two_live_keys() {
    let office @ Office { operator, .. } = &Office::open().await;
    office.admit("hill", "hill");
    let is_named = || operator.status().to_string().contains("hill has several live keys");
    assert!(!is_named());
    let key = Identity::from_pem(&office.read("hill/node.pem")).unwrap();
    let mesh = admin::AdminFolder::open(&operator.path("mesh")).unwrap();
    mesh.certify(&Identity { serial: 7, ..key }, &[], &operator.path("twin")).unwrap();
    assert!(is_named());
    office.admit("hill --replace", "hill");
    assert!(!is_named());
}

#[tokio::test]
async fn a_further_node_follows_the_first_and_must_know_of_it() {
    let office @ Office { operator, .. } = &Office::open().await;
    office.invite("hill", "founding");
    office.invite("hill --node hill-2 --add-node", "further");
    let with_peers = join("further", &format!("second {PEERS}"));
    assert!(operator.fail(&with_peers).contains("first node"));
    operator.run(&join("founding", "first"));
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

    operator.run("admin revoke-certificate hill-2");
    assert!(office.refuses("hill --replace").contains("--node"));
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

#[tokio::test]
async fn a_newcomers_further_nodes_do_not_join_the_member() {
    let office @ Office { operator, .. } = &Office::open().await;
    office.invite("smith --node far-1 --contact bo@far.example", "first");
    let further =
        ["--contact bo@far.example", ""].map(|it| format!("smith --node far-2 --add-node {it}"));
    office.invite(further[0].trim(), "second");
    office.invite(further[1].trim(), "third");
    office.admit("smith --contact ada@smith.example", "smith");
    for (file, terms) in ["second", "third"].into_iter().zip(further) {
        assert!(operator.fail(&join(file, &format!("far {PEERS}"))).contains("already a member"));
        assert!(office.refuses(terms.trim()).contains("a member"));
    }
}

#[tokio::test]
async fn a_join_that_was_cut_short_does_not_end_in_another_lab() {
    let office @ Office { operator, .. } = &Office::open().await;
    office.invite("smith --node far --contact bo@far.example", "early");
    office.admit("smith --contact ada@smith.example", "smith");
    let (again, serial) = (join("early", &format!("far {PEERS}")), office.serial_of("early"));
    operator.fail(&again);
    // This is all that a try leaves if it is cut short after its first write.
    let hash = blake3::hash(office.read(&format!("far/invitation-{serial}.csr")).as_bytes());
    let mesh = admin::AdminFolder::open(&operator.path("mesh")).unwrap();
    mesh.directory().await.unwrap().use_invitation(serial, hash.into()).await.unwrap();
    assert!(operator.fail(&again).contains("already a member"));
}

#[tokio::test]
async fn peers_are_counted_when_an_invitation_is_used() {
    let office @ Office { operator, .. } = &Office::open().await;
    office.invite("hill --node hill-2 --contact ada@hill.example", "early");
    office.admit("hill --contact ada@hill.example", "first");
    assert!(operator.fail(&join("early", "second")).contains("--peer"));
    operator.run(&join("early", &format!("second {PEERS}")));
}

#[tokio::test]
async fn a_revoked_node_need_not_be_a_peer() {
    let office = Office::open().await;
    office.admit("hill", "lost");
    office.operator.run("admin revoke-certificate hill");
    office.admit("hill --node new --add-node", "new");
    assert_eq!(office.are_live(["lost", "new"]).await, [false, true]);
}

#[tokio::test]
async fn without_replace_a_key_ends_only_in_its_own_folder() {
    let office @ Office { operator, .. } = &Office::open().await;
    let terms = "hill --contact ada@hill.example";
    office.admit(terms, "old");
    office.admit("hill --replace", "running");
    office.invite(terms, "again");
    for folder in ["second", "old"] {
        assert!(operator.fail(&join("again", folder)).contains("--replace"));
    }
    assert_eq!(office.are_live(["running"]).await, [true]);
    assert!(operator.run(&join("again", "running")).contains("new key"));
}

#[tokio::test]
async fn a_second_invitation_that_could_not_be_used_is_not_written() {
    let office = Office::open().await;
    office.invite("hill --contact ada@hill.example", "first");
    assert!(office.refuses("hill --node hill-2").contains("--add-node"));
}

#[tokio::test]
async fn a_node_that_the_folder_has_forgotten_gets_a_new_key() {
    let office = Office::open().await;
    office.admit("hill", "first");
    office.admit("hill --node hill-2 --add-node", &format!("second {PEERS}"));
    let serial = Identity::from_pem(&office.read("second/node.pem")).unwrap().serial;
    fs::remove_file(office.operator.path(&format!("mesh/issued/{serial}.toml"))).unwrap();
    assert!(office.admit("hill --node hill-2 --replace", "second").contains("new key"));
    assert_eq!(office.are_live(["first", "second"]).await, [true; 2]);
}

#[tokio::test]
async fn an_invitation_whose_use_the_folder_has_forgotten_is_not_called_cancelled() {
    let office = Office::open().await;
    office.admit("hill", "hill");
    office.strip_record_of("last");
    let serial = Identity::from_pem(&office.read("hill/node.pem")).unwrap().serial;
    assert!(office.operator.fail("admin revoke-certificate last").contains(&serial.to_string()));
}

#[tokio::test]
async fn a_revoked_nodes_replacement_must_know_of_a_node_that_joined_meanwhile() {
    let office @ Office { operator, .. } = &Office::open().await;
    office.admit("hill", "lost");
    operator.run("admin revoke-certificate hill");
    office.invite("hill --replace", "early");
    office.admit("hill --node hill-2 --add-node", "second");
    assert!(operator.fail(&join("early", "new")).contains("--peer"));
    operator.run(&join("early", &format!("new {PEERS}")));
}

#[tokio::test]
async fn an_invitation_that_0_3_0_wrote_is_refused_and_replaces_no_key() {
    let office = Office::open().await;
    office.admit("hill", "old");
    office.invite("hill --replace", "key");
    office.strip_record_of("key");
    assert!(office.operator.fail(&join("key", "new")).contains("0.3.0 or an earlier one wrote"));
    assert_eq!(office.are_live(["old"]).await, [true]);
    office.admit("hill --replace", "new");
    assert_eq!(office.are_live(["old", "new"]).await, [false, true]);
}

#[tokio::test]
async fn a_further_node_founds_no_lab() {
    let office = Office::open().await;
    let terms = "hill --node hill-2 --add-node --contact ada@hill.example";
    assert!(office.refuses(terms).contains("no lab"));
    office.invite("hill", "other");
    assert!(office.refuses(terms).contains("no lab"));
    office.invite("hill --contact ada@hill.example", "first");
    office.invite(terms, "further");
}

#[tokio::test]
async fn a_shared_contact_ties_no_early_node_to_its_lab() {
    let office @ Office { operator, .. } = &Office::open().await;
    office.admit("dale --contact desk@mesh.example", "dale");
    office.invite("hill --contact desk@mesh.example", "founding");
    let terms = "hill --node hill-2 --contact desk@mesh.example";
    assert!(office.refuses(terms).contains("--add-node"));
    office.invite(&format!("{terms} --add-node"), "further");
    operator.run(&join("founding", "first"));
    operator.run(&join("further", &format!("second {PEERS}")));
}

#[tokio::test]
async fn a_further_node_follows_a_first_invitation_that_was_written_again() {
    let office = Office::open().await;
    office.invite("hill --contact ada@hill.example", "lost");
    office.invite("hill --node hill-2 --add-node", "further");
    office.admit("hill --contact ada@hill.example", "first");
    office.operator.run(&join("further", &format!("second {PEERS}")));
}

#[tokio::test]
async fn a_folder_from_before_the_second_node_gets_no_new_key_until_it_lists_that() {
    let office @ Office { operator, .. } = &Office::open().await;
    office.admit("hill", "first");
    office.admit("hill --node hill-2 --add-node", &format!("second {PEERS}"));
    office.invite("hill --node hill --replace", "move");
    assert!(operator.fail(&join("move", "first")).contains("node.toml"));
    assert_eq!(office.are_live(["first"]).await, [true]);
    let listed = r#"peer_listen = "127.0.0.1:2"
peers = ["127.0.0.1:1"]"#;
    let config = office.read("first/node.toml").replace("peers = []", listed);
    fs::write(operator.path("first/node.toml"), config).unwrap();
    assert!(operator.run(&join("move", "first")).contains("new key"));
}

#[tokio::test]
async fn a_further_node_waits_for_the_handover_of_a_node_that_has_its_new_key() {
    let mut office = Office::open().await;
    office.admit("hill", "old");
    let names = office.operator.mesh.nodes().map(|it| it.1.name.clone());
    let gateway = names.filter(|it| it.starts_with("gateway")).last().unwrap();
    office.operator.mesh.kill(&gateway);
    let further = format!("further {PEERS}");
    for (terms, place) in [("hill --replace", "new"), ("hill --node b --add-node", &further)] {
        office.invite(terms, "last");
        assert!(office.operator.fail(&join("last", place)).contains("may still answer through"));
    }
}
