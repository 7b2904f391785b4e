//! The probes of one removal, held against the rule in `docs/design/removals.md`.
//!
//! The records of a revocation are the directory's, and those of the gateways that have seen it. A lab
//! that has left keeps one too, and its disk is never spoilt, so nothing excuses a search of it.

use std::ops::Range;
use std::time::Duration;

use super::{Effect, Probe, Removal, Subject};
use crate::chaos::history::{Blow, Restore};
use crate::chaos::schedule::{Harm, Track};
use crate::checker::{FRESHNESS, Promise, RECOVERY, Violation};

/// A gateway obeys a revocation at once, and has this long to put it on its disk.
const SAVING: Duration = Duration::from_secs(5);

pub fn violations(removal: &Removal, restores: &[Restore], blows: &[Blow]) -> Vec<Violation> {
    let recorded = recorded(removal, restores, blows);
    let fault_of = |probe: &Probe| {
        if probe.effect == Effect::InForce {
            return (probe.during.end < removal.first_sent).then_some("nobody had asked for it");
        }
        let is_due = |record: &&Range<Duration>| record.end + FRESHNESS <= probe.during.start;
        if matches!(removal.subject, Subject::LeavingLab { .. })
            && removal.commands.iter().any(|command| is_due(&command))
        {
            return Some("the lab had left 10 s before");
        }
        let lasts = |record: &Range<Duration>| {
            let mut before = restores.iter().filter(|one| one.down.start <= probe.during.end);
            !before.any(|restore| restore.undoes(record))
        };
        if probe.effect == Effect::NotInForce && recorded.iter().filter(is_due).any(lasts) {
            return Some("the directory had a record of it, or should have been given one back");
        }
        let is_held = |known| {
            let mut faults = faults_of(&probe.gateway, known..probe.during.end, blows);
            !faults.any(|blow| destroys(blow, known))
        };
        let holds = obeyed(removal, &probe.gateway, probe.during.start).any(is_held);
        holds.then_some("that gateway had obeyed it before")
    };
    let describe = |probe @ Probe { gateway, during, effect }: &Probe| {
        let (subject, fault) = (removal.subject, fault_of(probe)?);
        let detail =
            format!("{subject:?} was {effect:?} at {gateway} at {during:.3?}, though {fault}");
        Some(Promise::Removed.broken(detail))
    };
    removal.probes.iter().filter_map(describe).collect()
}

/// The spans within each of which the directory has, or must have, recorded the removal: by a command,
/// or after a restore from a gateway that knew of it and had time to tell.
fn recorded(removal: &Removal, restores: &[Restore], blows: &[Blow]) -> Vec<Range<Duration>> {
    let given_back = |restore: &Restore| {
        let telling = restore.down.end..restore.recovered? + RECOVERY;
        let is_outage = |blow: &&Blow| {
            blow.track == Track::Directory && blow.is_outage && blow.fault.harm != Harm::Restore
        };
        let could_listen =
            !blows.iter().filter(is_outage).any(|blow| blow.touches(&telling, Duration::ZERO));
        let could_tell = |gateway: &String| {
            obeyed(removal, gateway, restore.down.start)
                .any(|known| faults_of(gateway, known..telling.end, blows).count() == 0)
        };
        let mut gateways = removal.probes.iter().map(|probe| &probe.gateway);
        (could_listen && gateways.any(could_tell)).then_some(telling.clone())
    };
    removal.commands.iter().cloned().chain(restores.iter().filter_map(given_back)).collect()
}

/// When each probe was sent that found the removal in force there, among those done by `time`.
fn obeyed(removal: &Removal, gateway: &str, time: Duration) -> impl Iterator<Item = Duration> {
    let is_one = move |probe: &&Probe| {
        probe.gateway == gateway && probe.effect == Effect::InForce && probe.during.end <= time
    };
    removal.probes.iter().filter(is_one).map(|probe| probe.during.start)
}

fn faults_of<'a>(
    gateway: &'a str,
    span: Range<Duration>,
    blows: &'a [Blow],
) -> impl Iterator<Item = &'a Blow> {
    blows.iter().filter(move |blow| blow.hit(gateway) && blow.touches(&span, Duration::ZERO))
}

/// Whether the fault may have destroyed a gateway's record of what it knew at `known`.
fn destroys(blow: &Blow, known: Duration) -> bool {
    let harm = blow.fault.harm;
    let is_crash = harm.stops_process() && harm != Harm::Pause;
    harm.spoils_disk() || (is_crash && blow.during.start < known + SAVING)
}

#[cfg(test)]
mod tests {
    use super::Effect::{InForce, NotInForce, StaleView};
    use super::*;

    const TOKEN: Subject = Subject::Token { researcher: 0 };

    fn span(from: u64, to: u64) -> Range<Duration> {
        Duration::from_secs(from)..Duration::from_secs(to)
    }

    /// The removal is confirmed at 11. At 40 the directory goes back to `backup`, and has recovered at
    /// 43. Gateway "a" meets the `harm` from 38 to 39.
    fn count(
        subject: Subject,
        backup: u64,
        harm: Option<Harm>,
        probes: &[(&str, u64, Effect)],
    ) -> usize {
        let probe = |&(gateway, second, effect): &(&str, u64, Effect)| Probe {
            gateway: gateway.into(),
            during: span(second, second),
            effect,
        };
        let (commands, probes) = (vec![span(10, 11)], probes.iter().map(probe).collect());
        let removal = Removal { subject, first_sent: commands[0].start, commands, probes };
        let restore = Restore {
            backup_begun: Duration::from_secs(backup),
            down: span(40, 42),
            confirmed: Default::default(),
            recovered: Some(Duration::from_secs(43)),
        };
        let blow = harm.map(|harm| Blow::for_test(Track::Gateways, harm, "a", span(38, 39)));
        violations(&removal, &[restore], blow.as_slice()).len()
    }

    #[test]
    fn a_revocation_is_in_force_within_ten_seconds_and_not_before_it_is_made() {
        assert_eq!(count(TOKEN, 5, None, &[("a", 9, InForce)]), 1);
        assert_eq!(count(TOKEN, 5, None, &[("a", 20, NotInForce)]), 0);
        assert_eq!(count(TOKEN, 5, None, &[("a", 21, NotInForce)]), 1);
        assert_eq!(count(TOKEN, 5, None, &[("a", 21, StaleView)]), 0);
    }

    #[test]
    fn a_restore_excuses_only_what_its_backup_lacks() {
        assert_eq!(count(TOKEN, 5, None, &[("a", 60, NotInForce)]), 0);
        assert_eq!(count(TOKEN, 20, None, &[("a", 60, NotInForce)]), 1);
    }

    #[test]
    fn a_gateway_keeps_to_what_it_has_seen() {
        for effect in [NotInForce, StaleView] {
            let probes = [("a", 15, InForce), ("a", 44, effect)];
            assert_eq!(count(TOKEN, 5, None, &probes), 1);
            assert_eq!(count(TOKEN, 5, Some(Harm::Pause), &probes), 1);
            assert_eq!(count(TOKEN, 5, Some(Harm::Kill), &probes), 1);
            assert_eq!(count(TOKEN, 5, Some(Harm::EmptyDisk), &probes), 0);
            assert_eq!(count(TOKEN, 5, Some(Harm::Kill), &[("a", 35, InForce), probes[1]]), 0);
        }
    }

    #[test]
    fn a_gateway_gives_back_what_the_directory_has_lost() {
        let at = |second| [("a", 15, InForce), ("b", second, NotInForce)];
        assert_eq!(count(TOKEN, 5, None, &at(57)), 0);
        assert_eq!(count(TOKEN, 5, None, &at(58)), 1);
        assert_eq!(count(TOKEN, 5, Some(Harm::EmptyDisk), &at(58)), 0);
    }

    #[test]
    fn nothing_excuses_a_search_of_a_lab_that_has_left() {
        for probe in [("a", 21, StaleView), ("a", 60, NotInForce)] {
            assert_eq!(count(Subject::LeavingLab { lab: 0 }, 5, None, &[probe]), 1);
        }
    }
}
