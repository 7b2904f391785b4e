//! An overview as metrics. Each series belongs to a member lab or to a certificate, and a cause
//! comes from a fixed list, so only the administrator can make their number grow.

use std::collections::{BTreeMap, BTreeSet};

use net::{Labels, Metrics};

use crate::{LabLine, LabNode, Overview};

pub(crate) fn of(overview: &Overview) -> Metrics {
    let mut metrics = Metrics::default();
    let help = "1 while the directory has a majority. Without one, the labs cannot be listed.";
    metrics.gauge("mesh_directory_available", help, u32::from(overview.labs.is_some()));
    measure_own_nodes(overview, &mut metrics);
    let members = Vec::from_iter(overview.labs.iter().flatten().filter(|lab| !lab.revoked));
    measure_labs(&members, &mut metrics);

    let mut releases = BTreeMap::<_, u32>::new();
    for node in &overview.releases.nodes {
        // A lab names its own release, and must not get a new series with each report.
        let is_plain = |release: &&str| {
            release.split('.').count() == 3 && release.split('.').all(|it| it.parse::<u8>().is_ok())
        };
        let release = node.release.as_deref().filter(is_plain).unwrap_or("unknown");
        *releases
            .entry(vec![("role", node.role.into()), ("version", release.into())])
            .or_default() += 1;
    }
    metrics.gauges("mesh_nodes", "Nodes, by the release that they run.", releases.into_iter());
    metrics
}

fn measure_own_nodes(overview: &Overview, metrics: &mut Metrics) {
    let labels =
        |node: &str, tier: &str| vec![("node", node.to_owned()), ("tier", tier.to_owned())];
    let replicas = (overview.directory.iter())
        .map(|it| (labels(&it.address, "directory"), &it.trouble, it.certificate_ends));
    // A replica is among the nodes too, by its name, when its certificate is about to end.
    let others = (overview.nodes.iter().filter(|it| it.tier != "directory"))
        .map(|it| (labels(&it.name, it.tier), &it.trouble, it.certificate_ends));
    let all = replicas.chain(others);
    let well = all.clone().map(|(labels, trouble, _)| (labels, u32::from(trouble.is_none())));
    metrics.gauges(
        "mesh_node_well",
        "1 if this replica, gateway or aggregator does its job.",
        well,
    );
    let ends = all.filter_map(|(labels, _, end)| Some((labels, end?)));
    let help = "When the certificate of this replica, gateway or aggregator ends.";
    metrics.gauges("mesh_node_certificate_expiry_timestamp_seconds", help, ends);
}

fn measure_labs(labs: &[&LabLine], metrics: &mut Metrics) {
    let label = |lab: &LabLine| ("lab", lab.name.clone());
    let mut of_labs = |name, help, value: fn(&LabLine) -> f64| {
        metrics.gauges(name, help, labs.iter().map(|lab| (vec![label(lab)], value(lab))));
    };
    of_labs("mesh_lab_searched", "1 if every gateway covers the lab.", |lab| {
        (lab.diagnosis.searched == Some(true)).into()
    });
    of_labs("mesh_lab_spectra", "The spectra that the lab holds.", |lab| lab.spectra as f64);

    let findings = labs.iter().flat_map(|lab| {
        let causes = BTreeSet::from_iter(lab.diagnosis.findings.iter().map(|it| it.cause));
        causes.into_iter().map(|cause| (vec![label(lab), ("cause", <&str>::from(cause).into())], 1))
    });
    metrics.gauges("mesh_lab_finding", "1 for each thing that is wrong with the lab.", findings);

    let nodes = labs.iter().flat_map(|lab| lab.diagnosis.nodes.iter().map(move |it| (lab, it)));
    let mut of_nodes = |name, help, value: fn(&LabNode) -> Option<f64>| {
        let series = nodes.clone().filter_map(|(lab, node)| -> Option<(Labels, f64)> {
            Some((vec![label(lab), ("node", node.name.clone())], value(node)?))
        });
        metrics.gauges(name, help, series);
    };
    of_nodes("mesh_lab_report_age_seconds", "The age of the node's last report.", |node| {
        Some(node.heard_seconds_ago as f64)
    });
    of_nodes("mesh_lab_memory_full_share", "At 1, no further deposit fits the memory.", |node| {
        Some(node.memory_full_share)
    });
    of_nodes("mesh_lab_disk_free_bytes", "The room that is left on the node's disk.", |node| {
        Some(node.disk_free_bytes? as f64)
    });
    of_nodes("mesh_lab_shed_share", "The share of batches shed lately.", |it| Some(it.shed_share));
    let help = "When the node's certificate ends.";
    of_nodes("mesh_lab_certificate_expiry_timestamp_seconds", help, |node| {
        Some(node.certificate_ends as f64)
    });
}
