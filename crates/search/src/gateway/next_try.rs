//! Asking again the labs that were ahead of their pins, or need not have vouched for them.
//!
//! Each is asked as soon as it has said so, so that no slower lab uses up its time.

use std::collections::BTreeMap;
use std::sync::Arc;

use spectra::History;

use crate::{Batch, Member, Reply, Target, Work};

/// A lab's pin moves at most so often in one batch.
const MOST_MOVES: usize = 3;

/// Where a reply stands among a gateway's fan-outs, which are numbered in order.
#[derive(Clone, Copy)]
pub(crate) struct Heard {
    pub fanout: u64,
    pub latest_fanout: u64,
}

#[derive(Default)]
struct Tries {
    moves: usize,
    is_due: bool,
    /// The lab has named all that it had at a moment after the batch came. So what it has gained
    /// since may be excused.
    has_fresh_pin: bool,
    /// Fan-outs up to this one asked for an older pin.
    outdated_through: u64,
    /// For a lab of an early first wave: its pin in the renewed view, which needs no vouching.
    fallback: Option<(Target, Member)>,
}

#[derive(Default)]
pub(super) struct NextTries {
    by_ordinal: BTreeMap<u16, Tries>,
    /// Each lab whose pin has moved, as it was pinned first.
    pub first_pinned: BTreeMap<u16, Member>,
}

impl NextTries {
    /// Whether what `fanout` says of the lab is about a pin that it no longer has.
    pub fn is_outdated(&self, ordinal: u16, fanout: u64) -> bool {
        self.by_ordinal.get(&ordinal).is_some_and(|tries| fanout <= tries.outdated_through)
    }

    /// Pins a lab to the state that it has named: this `history`, and those `next` retired too.
    /// Says whether it will be asked again.
    pub fn follow(
        &mut self,
        batch: &mut Batch,
        ordinal: u16,
        history: History,
        next: &[u32],
        heard: Heard,
    ) -> bool {
        let tries = self.by_ordinal.entry(ordinal).or_default();
        let had_to_vouch = batch.target(ordinal).is_some_and(|it| it.requires_lease(&batch.params));
        if tries.moves == MOST_MOVES || !had_to_vouch || batch.params.work == Work::LeaseRefresh {
            return false;
        }
        let Some(before) = batch.move_pin(ordinal, history, next) else { return false };
        self.first_pinned.entry(ordinal).or_insert(before);
        *tries = Tries {
            moves: tries.moves + 1,
            is_due: true,
            has_fresh_pin: next.len() < Reply::MAX_ALSO_RETIRED,
            outdated_through: heard.latest_fanout,
            fallback: tries.fallback.take(),
        };
        true
    }

    /// Pins a lab to the `history` that it has searched, unless another of its nodes has searched more.
    pub fn extend(&mut self, batch: &mut Batch, ordinal: u16, history: History) {
        if let Some(before) = batch.move_pin(ordinal, history, &[]) {
            self.first_pinned.entry(ordinal).or_insert(before);
        }
    }

    /// Gives a lab the pin in `newer` that it has been asked to vouch for in `older`.
    pub fn keep_pin(&mut self, older: &Batch, newer: &mut Batch, ordinal: u16) {
        let Some(target) = older.target(ordinal) else { return };
        let renewed = newer.replace_pin(target, older.roster[usize::from(ordinal)].clone());
        self.by_ordinal.entry(ordinal).or_default().fallback =
            renewed.filter(|(target, _)| !target.requires_lease(&newer.params));
    }

    /// For a lab that has not vouched, and which its outline may yet rule out. Says whether it will be asked again.
    pub fn fall_back(&mut self, batch: &mut Batch, ordinal: u16, heard: Heard) -> bool {
        let Some(tries) = self.by_ordinal.get_mut(&ordinal) else { return false };
        let Some((target, member)) = tries.fallback.take() else { return false };
        batch.replace_pin(target, member);
        self.first_pinned.remove(&ordinal);
        *tries = Tries { is_due: true, outdated_through: heard.latest_fanout, ..Tries::default() };
        true
    }

    /// For a lab whose reply had to be dropped.
    pub fn repeat(&mut self, ordinal: u16) {
        self.by_ordinal.entry(ordinal).or_default().is_due = true;
    }

    /// The labs that are due, in order: those with fresh pins, or else the others.
    pub fn take_due(&mut self, has_fresh_pin: bool) -> Vec<u16> {
        let is_due = |tries: &mut Tries| {
            tries.has_fresh_pin == has_fresh_pin && std::mem::take(&mut tries.is_due)
        };
        let all = self.by_ordinal.iter_mut();
        all.filter_map(|(&ordinal, tries)| is_due(tries).then_some(ordinal)).collect()
    }
}

impl Batch {
    pub(super) fn target(&self, ordinal: u16) -> Option<Target> {
        self.place_of(ordinal).map(|place| self.targets[place])
    }

    fn place_of(&self, ordinal: u16) -> Option<usize> {
        self.targets.binary_search_by_key(&ordinal, |target| target.ordinal).ok()
    }

    /// Whether the lab's pin here will do for `newer`, once the lab has vouched for it. A lab
    /// cannot vouch for a retirement that the administrator has made.
    pub(super) fn may_stand_for(&self, newer: &Batch, ordinal: u16) -> bool {
        let place = usize::from(ordinal);
        newer.target(ordinal).is_some()
            && self.roster[place].id == newer.roster[place].id
            && self.roster[place].retired.starts_with(&newer.roster[place].retired)
    }

    pub(super) fn require_lease_of(&mut self, ordinals: &[u16]) {
        for target in &mut self.targets {
            target.is_in_doubt |= ordinals.binary_search(&target.ordinal).is_ok();
        }
    }

    /// Returns what was there.
    fn replace_pin(&mut self, target: Target, member: Member) -> Option<(Target, Member)> {
        let (place, ordinal) = (self.place_of(target.ordinal)?, usize::from(target.ordinal));
        let before = (self.targets[place], self.roster[ordinal].clone());
        self.targets[place] = target;
        // The roster is shared with the view, and too long to be copied for nothing.
        if (before.1.deposits, before.1.history) != (member.deposits, member.history)
            || !before.1.retired.is_same_as(&member.retired)
        {
            Arc::make_mut(&mut self.roster)[ordinal] = member;
        }
        Some(before)
    }

    /// Returns the member as it was, if the lab's word was news and made sense.
    fn move_pin(&mut self, ordinal: u16, history: History, next: &[u32]) -> Option<Member> {
        let before = &self.roster[usize::from(ordinal)];
        let (mut target, mut member) = (self.target(ordinal)?, before.clone());
        if !next.is_empty() {
            member.retired = member.retired.followed_by(next)?;
        }
        if !self.params.as_of {
            member.deposits = member.deposits.max(history.deposits);
        }
        member.history = member.history.or_longer(history);
        if member.deposits == before.deposits && next.is_empty() {
            return None;
        }
        (target.pin.deposits, target.pin.retired) = (member.deposits, member.retired.len() as u32);
        (target.history, target.retired_checksum) = (member.history, member.retired.checksum());
        self.replace_pin(target, member).map(|(_, before)| before)
    }
}
