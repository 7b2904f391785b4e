//! A lab's diagnosis in words, for `status --lab` and `lab doctor`.

use admin::{Diagnosis, Finding, LabNode, span};

pub fn print(lab: &str, Diagnosis { searched, findings, leaves, nodes }: &Diagnosis) {
    match (searched, findings.is_empty()) {
        (_, true) => println!("{lab} is well."),
        (Some(true), _) => println!("{lab} is searched, but needs attention."),
        (Some(false), _) => println!("{lab} is missing from searches."),
        (None, _) => {
            println!("{lab} needs attention. Whether it is searched cannot be told from here.")
        }
    }
    for Finding { cause, node, what, since, for_seconds, advice } in findings {
        let node = node.as_ref().map(|node| format!(" (node {node})")).unwrap_or_default();
        println!("\n{}{node}", <&str>::from(cause));
        println!("  What:   {}.", what.trim_end().trim_end_matches('.'));
        match since.as_ref().zip(*for_seconds) {
            Some((since, seconds)) => println!("  Since:  {since}, {} ago", span(seconds)),
            None => println!("  Since:  not known"),
        }
        println!("  To do:  {advice}");
    }
    if !nodes.is_empty() {
        println!();
    }
    for LabNode { name, release, heard_seconds_ago, memory_full_share, disk_free_bytes, .. } in
        nodes
    {
        let disk =
            disk_free_bytes.map(|free| format!(", {:.1} GB of disk free", free as f64 / 1e9));
        println!(
            "Node {name} reported {} ago: release {release}, memory {:.0}% full{}.",
            span(*heard_seconds_ago),
            memory_full_share * 100.0,
            disk.unwrap_or_default()
        );
    }
    if !leaves.is_empty() {
        println!("Leaves that have lately heard it: {}.", leaves.join(", "));
    }
}

/// For a table of labs.
pub fn in_short(findings: &[Finding]) -> String {
    let one = |finding: &Finding| {
        let time = finding.for_seconds.map(|seconds| format!(" for {}", span(seconds)));
        format!("{}{}", <&str>::from(finding.cause), time.unwrap_or_default())
    };
    Vec::from_iter(findings.iter().map(one)).join(", ")
}
