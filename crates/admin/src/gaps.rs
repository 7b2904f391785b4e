//! Which gateways lack which labs, by their roll calls. A lab is well only if none lacks it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use directory::{LastCheckIn, RollCall};
use net::Role;
use spectra::LabId;

/// The gateway's list of members does not have the lab.
const UNKNOWN: &str = "unknown";

/// Why each lab is missing at each gateway that has held a roll call, or `None` where it is covered.
pub(crate) struct Gaps<'a>(BTreeMap<&'a str, BTreeMap<LabId, Option<&'a str>>>);

impl<'a> Gaps<'a> {
    pub fn of(check_ins: &'a [LastCheckIn]) -> Gaps<'a> {
        let gateways = check_ins.iter().filter(|seen| seen.node.role == Role::Gateway);
        let outcomes = |RollCall { covered, missing, .. }: &'a RollCall| {
            let missing = missing
                .iter()
                .flat_map(|(why, labs)| labs.iter().map(|&lab| (lab, Some(why.as_str()))));
            covered.iter().map(|&lab| (lab, None)).chain(missing).collect()
        };
        let held = gateways.filter_map(|seen| {
            Some((seen.node.name.as_str(), outcomes(seen.report.roll_call.as_ref()?)))
        });
        Gaps(held.collect())
    }

    /// Whether any gateway has held a roll call.
    pub fn is_known(&self) -> bool {
        !self.0.is_empty()
    }

    /// The gateways that lack the lab, each with its reason.
    pub fn missing_at(&self, lab: LabId) -> BTreeMap<String, String> {
        let reasons = self.0.iter().filter_map(|(&gateway, outcomes)| {
            Some((gateway.to_owned(), (*outcomes.get(&lab).unwrap_or(&Some(UNKNOWN)))?.to_owned()))
        });
        reasons.collect()
    }

    /// The same in words, unless the lab is covered. A gateway without a roll call is in trouble itself.
    pub fn trouble(&self, lab: LabId) -> Option<String> {
        if self.0.is_empty() {
            return Some("no gateway reaches it".to_owned());
        }
        let missing_at = self.missing_at(lab);
        let phrase = |reason: &String| {
            let alike = missing_at.iter().filter(|(_, own)| *own == reason);
            let gateways = Vec::from_iter(alike.map(|(gateway, _)| gateway.as_str()));
            format!("at {} ({reason})", gateways.join(", "))
        };
        let phrases =
            Vec::from_iter(BTreeSet::from_iter(missing_at.values()).into_iter().map(phrase));
        (!phrases.is_empty()).then(|| format!("missing {}", phrases.join(" and ")))
    }
}

/// For how long each lab has been missing at the gateway that has lacked it longest.
pub(crate) fn absences(check_ins: &[LastCheckIn]) -> BTreeMap<LabId, Duration> {
    let gateways = check_ins.iter().filter(|seen| seen.node.role == Role::Gateway);
    let roll_calls = gateways.filter_map(|seen| seen.report.roll_call.as_ref());
    let mut all = Vec::from_iter(roll_calls.flat_map(|roll_call| &roll_call.absent_s));
    all.sort();
    all.into_iter().map(|&(lab, seconds)| (lab, Duration::from_secs(seconds.into()))).collect()
}

#[cfg(test)]
mod tests {
    use directory::NodeStatus;
    use net::Identity;

    use super::*;

    #[test]
    fn one_gateway_that_covers_a_lab_does_not_speak_for_the_others() {
        let seen = |name, covered: &[u32], stalled: &[u32]| {
            let ids = |all: &[u32]| all.iter().copied().map(LabId).collect();
            let missing = [("stalled".to_owned(), ids(stalled))].into();
            let roll_call =
                Some(RollCall { covered: ids(covered), missing, ..RollCall::default() });
            let report = NodeStatus { labs_up: ids(&[0, 1]), roll_call, ..NodeStatus::default() };
            let node = Identity::node(Role::Gateway, name);
            LastCheckIn { node, report, age: Default::default(), heard: Default::default() }
        };
        let all = [seen("a", &[0, 1], &[]), seen("b", &[0], &[1]), seen("c", &[0], &[])];
        let gaps = Gaps::of(&all);
        assert_eq!(gaps.trouble(LabId(0)), None);
        assert_eq!(gaps.trouble(LabId(1)).unwrap(), "missing at b (stalled) and at c (unknown)");
        assert!(Gaps::of(&[]).trouble(LabId(0)).is_some());
    }
}
