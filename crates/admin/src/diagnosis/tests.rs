use directory::{LabFigures, NodeStatus, Symptom};
use net::{Build, Identity, WireVersions};

use super::*;

fn seen(node: &str, seconds_ago: u64, ending: Option<Ending>) -> LastCheckIn {
    let certificate_ends = unix_time(SystemTime::now()) + 300 * 86_400;
    let vitals =
        Vitals { certificate_ends, ending, lab: Some(LabFigures::default()), ..Vitals::default() };
    let build = Build { versions: WireVersions { oldest: 15, newest: 15 }, release: "1".into() };
    LastCheckIn {
        node: Identity::lab(node, LabId(0), "hill"),
        report: NodeStatus { vitals, build, ..NodeStatus::default() },
        age: Duration::from_secs(seconds_ago),
        heard: Default::default(),
    }
}

/// The replicas have run for 100 s.
fn diagnose(nodes: &[LastCheckIn], reason: Option<&str>, level: u16) -> Vec<Finding> {
    diagnose_beside(BTreeSet::new(), nodes, reason, level)
}

fn diagnose_beside(
    unheard: BTreeSet<String>,
    nodes: &[LastCheckIn],
    reason: Option<&str>,
    level: u16,
) -> Vec<Finding> {
    let lab = LabSummary {
        id: LabId(0),
        name: "hill".into(),
        contact: String::new(),
        suspended: false,
        deposits: 0,
        retired: 0,
        spectra: 0,
        is_confirmed: true,
        revoked: false,
        has_left: false,
    };
    let evidence = Evidence {
        lab: &lab,
        witnesses: Witnesses::by_lab(nodes).remove(&lab.id).unwrap_or_default(),
        missing_at: Some(reason.map(|it| ("gateway".into(), it.into())).into_iter().collect()),
        absent_for: None,
        level,
        remembered: Duration::from_secs(100),
        is_shut_out: false,
        unheard,
    };
    evidence.diagnose().findings
}

fn causes(nodes: &[LastCheckIn], reason: Option<&str>) -> Vec<Cause> {
    diagnose(nodes, reason, 15).iter().map(|finding| finding.cause).collect()
}

#[test]
fn silence_reads_by_how_it_began_and_by_what_the_gateways_get() {
    for (ending, reason, cause) in [
        (Some(Ending::Stopped), Some("unreachable"), Cause::Stopped),
        (Some(Ending::HungUp), Some("unreachable"), Cause::Crashed),
        (Some(Ending::TooOld), Some("unreachable"), Cause::Outdated),
        (None, Some("stalled"), Cause::Frozen),
        (None, Some("unreachable"), Cause::Silent),
        (Some(Ending::Stopped), None, Cause::NoDirectory),
    ] {
        assert_eq!(causes(&[seen("a", 60, ending)], reason), [cause]);
    }
    assert_eq!(causes(&[], Some("unreachable")), [Cause::Unheard]);
}

#[test]
fn a_node_that_moves_to_another_replica_is_well() {
    assert_eq!(causes(&[seen("a", 2, Some(Ending::HungUp))], None), []);
}

#[test]
fn a_missing_lab_that_reports_well_is_not_blamed_for_a_dead_twin() {
    let nodes = [seen("a", 1, None), seen("b", 60, Some(Ending::Stopped))];
    assert_eq!(causes(&nodes, None), [Cause::Stopped]);
    assert_eq!(causes(&nodes, Some("unreachable")), [Cause::Stopped, Cause::NoPath]);
}

#[test]
fn a_last_word_that_is_older_than_a_replica_is_marked_as_uncertain() {
    let is_uncertain = |age| {
        let findings = diagnose(&[seen("a", age, None)], Some("unreachable"), 15);
        assert_eq!(findings[0].for_seconds, Some(age));
        findings[0].what.contains("may have heard it later")
    };
    assert_eq!([99, 101].map(is_uncertain), [false, true]);
}

#[test]
fn a_lab_below_the_level_is_outdated_although_the_roll_call_covers_it() {
    assert_eq!(diagnose(&[seen("a", 1, None)], None, 16)[0].cause, Cause::Outdated);
}

#[test]
fn any_figures_and_any_cause_that_a_lab_sends_can_be_shown() {
    for extreme in [i64::MIN, i64::MAX] {
        let mut node = seen("a", 1, None);
        let symptom =
            Symptom { cause: "of_next_year".into(), text: String::new(), age_s: u32::MAX };
        let vitals = &mut node.report.vitals;
        (vitals.clock, vitals.certificate_ends, vitals.symptoms) =
            (extreme, extreme, vec![symptom]);
        assert!(causes(&[node], None).ends_with(&[Cause::Clock, Cause::Other]));
    }
}

#[test]
fn a_certified_node_that_the_replicas_have_forgotten_is_named() {
    let found = diagnose_beside(["b".into()].into(), &[seen("a", 1, None)], None, 15);
    let found = Vec::from_iter(found.iter().map(|it| (it.cause, it.node.as_deref())));
    assert_eq!(found, [(Cause::Unheard, Some("b"))]);
}

#[test]
fn a_node_that_misses_a_peer_is_not_told_to_wait_nor_blamed_for_a_dead_one() {
    let with = |causes: &[&str]| {
        let symptom =
            |cause: &&str| Symptom { cause: (*cause).into(), text: String::new(), age_s: 9 };
        let mut node = seen("a", 1, None);
        node.report.vitals.symptoms = causes.iter().map(symptom).collect();
        node
    };
    assert_eq!(causes(&[with(&["missing_peer"])], None), [Cause::MissingPeer]);
    assert_eq!(causes(&[with(&["missing_peer"]), seen("b", 60, None)], None), [Cause::Silent]);
    let waiting = diagnose(&[with(&["behind", "missing_peer"])], Some("behind"), 15);
    assert!(waiting.iter().all(|it| it.advice.contains("out of `peers`")), "{waiting:?}");
}
