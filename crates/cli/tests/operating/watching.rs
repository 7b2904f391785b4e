use rustix::process::Signal;
use serde_json::Value;

use crate::certificates::shorten_certificate;
use crate::operator::*;

#[tokio::test]
async fn status_names_what_is_down() {
    let mut operator = Operator::of_labs(2).await;
    let count = |status: &Value, list: &str| status[list].as_array().map_or(0, Vec::len);
    let own_nodes = operator.mesh.file.nodes.len() - 3 - 2;
    let status = eventually(
        "all is well",
        async || operator.status(),
        |status| status["healthy"] == true && count(status, "nodes") == own_nodes,
    )
    .await;
    assert_eq!((count(&status, "directory"), count(&status, "labs")), (3, 2));
    let tiers = status["nodes"].as_array().unwrap().chunk_by(|a, b| a["tier"] == b["tier"]);
    let tiers: Vec<_> = tiers.map(|tier| tier[0]["tier"].as_str().unwrap()).collect();
    assert_eq!(tiers, ["gateway", "regional", "leaf"]);
    assert_eq!(operator.run("status"), "Researchers: 4");

    let leaf = status["nodes"][own_nodes - 1]["name"].as_str().unwrap();
    operator.mesh.kill(leaf);
    operator.mesh.kill("lab-0001");
    eventually(
        "the dead show",
        async || operator.status(),
        |status| {
            status["nodes"][own_nodes - 1]["trouble"].is_string()
                && status["labs"][1]["trouble"].is_string()
                && status["labs"][0]["trouble"].is_null()
        },
    )
    .await;
}

fn trouble_of(status: &Value, node: &str) -> Option<String> {
    let line = status["nodes"].as_array()?.iter().find(|line| line["name"] == node)?;
    Some(line["trouble"].as_str()?.to_owned())
}

#[tokio::test]
async fn status_remembers_a_dead_node_until_it_is_revoked() {
    let mut operator = Operator::of_labs(1).await;
    operator.mesh.kill("gateway-0-1");
    let replicas = [0, 1, 2].map(|slot| format!("directory-{slot}"));
    operator.mesh.restart_all(&replicas).unwrap();
    let is_back = |status: &Value| status["labs"].is_array();
    let status = eventually("the directory is back", async || operator.status(), is_back).await;
    assert!(trouble_of(&status, "gateway-0-1").is_some(), "{status}");

    operator.run("admin revoke-certificate gateway-0-1");
    eventually("all is well", async || operator.status(), |status| status["healthy"] == true).await;
}

#[tokio::test]
async fn status_names_certificates_that_are_about_to_end() {
    let mut operator = Operator::of_labs(1).await;
    let nodes = ["directory-0", "gateway-0-0"];
    for node in nodes {
        let folder = &operator.mesh.folder;
        shorten_certificate(folder.path(), &folder.node(node), 3);
        operator.mesh.restart(node).unwrap();
    }
    let is_named = |status: &Value, node| {
        trouble_of(status, node).is_some_and(|text| text.contains("certificate ends within 3 days"))
    };
    let are_named = |status: &Value| nodes.iter().all(|node| is_named(status, *node));
    let status = eventually("both are named", async || operator.status(), are_named).await;
    assert_eq!(status["healthy"], false);
}

#[tokio::test]
async fn a_stuck_directory_says_what_it_waits_for_and_the_operator_can_override_it() {
    let mut operator = Operator::of_labs(1).await;
    operator.mesh.kill("directory-2");
    operator.mesh.kill("directory-1");
    // As after a power cut, nothing proves its disk.
    let config = operator.path("mesh/nodes/directory-1/node.toml");
    let text = std::fs::read_to_string(&config).unwrap();
    let without_witness = "[role.directory]\nwitness_dir = \"\"";
    std::fs::write(config, text.replace("[role.directory]", without_witness)).unwrap();
    operator.mesh.restart("directory-1").unwrap();
    let status = eventually(
        "it explains",
        async || operator.status(),
        |status| {
            status["directory"][1]["trouble"]
                .as_str()
                .is_some_and(|text| text.contains("slots [2]"))
        },
    )
    .await;
    assert!(status["labs"].is_null() && status["directory"][2]["state"] == "unreachable");

    operator.fail("admin recover --without 2");
    operator.run("admin recover --without 2 --accept-data-loss");
    let spectra = async || operator.status()["labs"][0]["spectra"].clone();
    eventually("it is back", spectra, |spectra| *spectra == 200).await;
}

#[tokio::test]
async fn every_node_has_health_metrics_and_json_logs_and_stops_cleanly() {
    let mut operator = Operator::of_labs(1).await;
    let nodes = operator.mesh.file.nodes.clone();
    for node in &nodes {
        let url = node.status_url.as_ref().unwrap();
        let health = async || get(&format!("{url}/healthz")).await.0;
        eventually("it is healthy", health, |status| *status == 200).await;
        let page = get(&format!("{url}/metrics")).await.1;
        assert!(page.contains("spectramesh_frames_sent_total"), "{}", node.name);
        let release =
            concat!("spectramesh_build_info{version=\"", env!("CARGO_PKG_VERSION"), "\",");
        assert!(page.contains(release), "{}", node.name);
        for sample in page.lines().filter(|line| !line.starts_with('#')) {
            let (series, value) = sample.rsplit_once(' ').unwrap();
            assert!(series.starts_with("spectramesh_") && value.parse::<f64>().is_ok(), "{sample}");
        }
    }

    nodes.iter().for_each(|node| assert!(operator.mesh.signal(&node.name, Signal::TERM)));
    let mut exits = Vec::new();
    let reap = async || {
        exits.extend(operator.mesh.reap());
        exits.len()
    };
    eventually("all have stopped", reap, |count| *count == nodes.len()).await;
    for (name, exit) in exits {
        assert!(exit.success(), "{name}: {exit}");
        let log = std::fs::read_to_string(operator.mesh.folder.log(&name)).unwrap();
        let lines: Vec<Value> =
            log.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
        assert!(lines.iter().any(|line| line["message"] == "stopping"), "{name}: {log}");
    }
}

#[tokio::test]
async fn a_lab_that_reaches_no_leaf_is_unwell() {
    let mut operator = Operator::of_labs(1).await;
    let plan = &operator.mesh.plan;
    let leaves = plan.nodes_of(0)[0].leaves.iter().map(|&leaf| plan.nodes[leaf].name.clone());
    let leaves: Vec<String> = leaves.collect();
    let url = operator.mesh.node("lab-0000").unwrap().status_url.clone().unwrap() + "/healthz";
    let health = async || get(&url).await;

    leaves.iter().for_each(|leaf| operator.mesh.kill(leaf));
    let says_so = |(status, text): &(u16, String)| *status == 503 && text.contains("leaves");
    eventually("it says that it is cut off", health, says_so).await;
    operator.mesh.restart(&leaves[1]).unwrap();
    eventually("one leaf is enough", health, |(status, _)| *status == 200).await;
}

#[tokio::test]
async fn the_doctor_names_each_file_that_keeps_a_node_from_starting() {
    let mut operator = Operator::of_labs(1).await;
    operator.mesh.kill("lab-0000");
    let (home, data) =
        (operator.mesh.folder.node("lab-0000"), operator.mesh.folder.data("lab-0000"));
    std::fs::write(home.join("policy.toml"), "format = 99").unwrap();
    for note in ["level", "level.copy"] {
        std::fs::write(data.join(note), "999").unwrap();
    }
    let doctor = operator.command("lab doctor --config").arg(home.join("node.toml")).output();
    let said = String::from_utf8(doctor.unwrap().stdout).unwrap();
    assert!(said.contains("policy.toml") && said.contains("level 999"), "{said}");
}

#[tokio::test]
async fn a_serial_number_that_nobody_knows_is_revoked_with_a_warning() {
    let operator = Operator::of_labs(1).await;
    let done = operator.command("admin revoke-certificate 12345").output().unwrap();
    assert!(String::from_utf8_lossy(&done.stdout).contains("Revoked certificate 12345"));
    assert!(String::from_utf8_lossy(&done.stderr).contains("knows no certificate 12345"));
}
