//! A lab's node whose release lacks one of a batch's options is never asked for that batch.

use super::LabLink;
use crate::Reason;
use crate::relay::children::Children;
use crate::relay::fanout::Fanout;
use crate::relay::tier::Plan;

/// Moves each lab of the plan to a node that has `level`. A lab without one is missing.
pub(super) fn avoid(
    children: &Children<LabLink>,
    fanout: &mut Fanout,
    plan: Plan,
    level: u16,
) -> Plan {
    let is_too_old = |id| children.by_id.get(&id).is_some_and(|it| it.link.version < level);
    let choose = |(place, planned): (usize, Option<_>)| {
        if !planned.is_some_and(is_too_old) {
            return Some((place, planned));
        }
        let slot = &fanout.slots[place];
        let other = children.best(slot.target.lab, |id| !slot.has_tried(id) && !is_too_old(id));
        // After a try at a newer node, what went wrong there is the reason.
        if other.is_none() && slot.tries().next().is_none() {
            fanout.give_up(place, Reason::Outdated);
        }
        Some((place, Some(other?.0)))
    };
    plan.into_iter().filter_map(choose).collect()
}
