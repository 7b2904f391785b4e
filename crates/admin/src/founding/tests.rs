use super::*;

const FIVE: &str = r#"registrar = "admin.example"
machine = [
  { host = "m0.example", region = "europe", roles = ["regional", "leaf", "gateway"] },
  { host = "m1.example", region = "europe", roles = ["regional", "leaf", "gateway"] },
  { host = "m2.example" },
  { host = "192.0.2.3" },
  { host = "2001:db8::4" },
]"#;

fn layout(text: &str) -> Result<Layout, String> {
    let description = toml::from_str(text).map_err(|error| error.to_string())?;
    Layout::of(&description).map_err(|error| format!("{error:#}"))
}

#[test]
fn the_first_five_machines_get_the_replicas() {
    let layout = layout(FIVE).unwrap();
    let replicas = layout.addresses_of(Job::Directory);
    assert_eq!(replicas[2..], ["m2.example:7100", "192.0.2.3:7100", "[2001:db8::4]:7100"]);
    assert_eq!(layout.weak_points(), [""; 0]);
    layout.nodes.iter().for_each(|node| layout.config_of(node).check().unwrap());
}

#[test]
fn the_documented_mesh_for_hospitals_has_only_its_regionals_off_port_443() {
    let page = include_str!("../../../../docs/reference/machines.md");
    let block = page.split("## Port 443").nth(1).unwrap().split("```").nth(1).unwrap();
    let layout = layout(block.strip_prefix("toml").unwrap()).unwrap();
    assert_eq!(layout.registrar_listen.port(), 443);
    assert!(layout.nodes.iter().all(|it| (it.address.port == 443) != (it.job == Job::Regional)));
}

#[test]
fn each_fault_of_a_description_is_named() {
    let m2 = r#"host = "m2.example""#;
    let with = |more: &str| FIVE.replace(m2, &format!("{m2}, {more}"));
    for (text, words) in [
        (FIVE.replace(&format!("{{ {m2} }},"), ""), "the file lists 4. With `replicas = 3`"),
        (format!("replicas = 4\n{FIVE}"), "5 or 3"),
        (format!("public_port = 443\n{FIVE}"), "both have the address m0.example:443"),
        (FIVE.replace("m2.", "M1."), "m1.example is listed twice"),
        (FIVE.replace("m2.example", "m1.other"), "give one of them a `name`"),
        (FIVE.replace("m2.example", "m2.example:7100"), "without a port"),
        (FIVE.replace("m2.example", "../etc"), "not a host's name"),
        (FIVE.replace("192.0.2.3", "192.0.2.333"), "not a host's name"),
        (FIVE.replace("admin.example", "https://admin.example"), "`registrar` is wrong"),
        (FIVE.replace("admin.example", "m2.example:7101"), "both listen on port 7101"),
        (FIVE.replace(", \"gateway\"", ""), "no machine has \"gateway\""),
        (with("roles = ['directory']"), "or of none, and is in 1"),
        (with("roles = ['leave']"), "unknown variant `leave`"),
        (with("role = ['leaf']"), "unknown field `role`"),
        (with("roles = ['leaf']"), "m2.example: its leaf needs a `region`"),
        (with("roles = ['leaf'], region = 'eruope'"), "eruope has a leaf but no regional"),
        (with("leaf.address = 'a.example'"), "not in its `roles`"),
        (with("directory.listen = '443'"), "an IP address and a port"),
        (with("name = 'a/b'"), "give it a `name`"),
    ] {
        let error = layout(&text).err().unwrap_or_default();
        assert!(error.contains(words), "{words}: {error}");
    }
}

#[test]
fn a_replica_may_move_but_not_change_its_slot() {
    let list = |letters: &str| Vec::from_iter(letters.chars().map(String::from));
    let allowed = ["abcde", "abxde", "bcdex", "bacde", "abc", "vwxyz"]
        .map(|new| check_slots(&list("abcde"), &list(new)).is_ok());
    assert_eq!(allowed, [true, true, false, false, false, false]);
}

/// Founds a mesh once for each of these: the last byte of the gateway's address, and of a replica's.
async fn found_in_turn(steps: &[(u8, u8)]) -> Founding {
    found_in(tempfile::tempdir().unwrap().path(), steps).await
}

async fn found_in(folder: &Path, steps: &[(u8, u8)]) -> Founding {
    let mut last = None;
    let [admin, file, out] = ["admin", "mesh.toml", "out"].map(|it| folder.join(it));
    for (gateway, replica) in steps {
        let text = format!(
            "registrar = '127.39.0.9'\nreplicas = 3\n[[machine]]\nhost = '127.39.0.1'\n\
             region = 'europe'\nroles = ['regional', 'leaf', 'gateway']\n\
             gateway.address = '127.39.1.{gateway}'\n\
             [[machine]]\nhost = '127.39.0.2'\n[[machine]]\nhost = '127.39.0.{replica}'"
        );
        std::fs::write(&file, text).unwrap();
        last = Some(found(&admin, &file, &out).await.unwrap());
    }
    last.unwrap()
}

#[tokio::test]
async fn a_key_that_was_written_over_does_not_count_again() {
    let is_new = |done: Founding| done.nodes.iter().any(|node| node.has_new_key);
    assert!(is_new(found_in_turn(&[(1, 3), (2, 3), (1, 3)]).await));
    assert!(!is_new(found_in_turn(&[(1, 3), (2, 3), (1, 3), (1, 3)]).await));
}

#[tokio::test]
async fn the_key_of_a_node_whose_name_has_changed_is_pointed_out() {
    let mut warnings = found_in_turn(&[(1, 3), (1, 4)]).await.warnings;
    warnings.retain(|it| it.contains("revoke-certificate"));
    assert!(matches!(&warnings[..], [one] if one.contains("ip-127-39-0-3-directory")));
}

#[tokio::test]
async fn a_key_that_was_written_over_without_a_record_does_not_count_again() {
    let folder = tempfile::tempdir().unwrap();
    found_in(folder.path(), &[(1, 3), (2, 3)]).await;
    let admin = AdminFolder::open(&folder.path().join("admin")).unwrap();
    for issued in admin.issued_with_hosts().unwrap() {
        admin.note(&Issued { replaces: Vec::new(), ..issued }).unwrap();
    }
    for new_keys in [1, 0] {
        let nodes = found_in(folder.path(), &[(1, 3)]).await.nodes;
        assert_eq!(nodes.iter().filter(|node| node.has_new_key).count(), new_keys);
    }
}
