//! Where each lab stands in one batch: what it is known to have, what it has searched, and what it owes.
//!
//! A lab owes every deposit that was acknowledged before the batch came. Two things can tell how many
//! those are at most: a later read of the directory, and the lab's own word. The lower count will do.
//!
//! A retirement that is heard of meanwhile counts at once. It may be that of a replaced deposit, so
//! the lab then also owes all deposits of the state that had it, or the run would be in no reading.

use std::collections::BTreeMap;
use std::ops::{Index, IndexMut};

use crate::{AnswerRoster, Batch, Member, Named, Pin, Reason, Roster, Target};

/// The furthest state that each lab is known to have reached. A clone is cheap.
#[derive(Clone)]
pub(super) struct Pins {
    roster: Roster,
    /// The roster is shared with the view, and too long to be copied for each lab that moves.
    moved: BTreeMap<u16, Member>,
}

impl Pins {
    /// As a request has them. A lab need not be asked for more deposits than it owes.
    pub fn as_in(&self, targets: &[Target]) -> Pins {
        let mut pins = self.clone();
        for &Target { ordinal, pin: Pin { deposits, .. }, .. } in targets {
            if deposits != self[ordinal].deposits {
                pins.moved.insert(ordinal, Member { deposits, ..self[ordinal].clone() });
            }
        }
        pins
    }
}

impl Index<u16> for Pins {
    type Output = Member;

    fn index(&self, lab: u16) -> &Member {
        self.moved.get(&lab).unwrap_or(&self.roster[usize::from(lab)])
    }
}

#[derive(Clone, Copy, Default)]
pub(super) struct Standing {
    /// The most deposits that one reply has covered.
    pub searched: Option<u32>,
    pub owed: Option<u32>,
    /// So many deposits go with the retirements of its pin.
    least_owed: u32,
    /// The view's bins show that so many deposits have nothing for the batch.
    pub spared: Option<u32>,
    pub has_vouched: bool,
    is_of_another_era: bool,
    pub is_left_out: bool,
    /// It is to be asked for the whole batch.
    pub is_due: bool,
    pub tries: u8,
    /// The requests whose outcome is still to come.
    pub awaited: u8,
    /// The latest request made it vouch.
    pub must_vouch: bool,
    /// Earlier rounds asked about other files.
    pub first_round: u32,
    /// Why asking it has failed.
    pub reason: Option<Reason>,
}

impl Standing {
    /// Whether it has searched all that it owes.
    pub fn is_current(&self) -> bool {
        self.owed.is_some() && self.searched >= self.owed
    }

    /// Whether the answer waits for its first useful reply.
    pub fn is_open(&self) -> bool {
        (self.is_due || self.awaited > 0) && !self.is_current() && !self.is_spared()
    }

    pub fn is_spared(&self) -> bool {
        self.spared.is_some_and(|deposits| self.is_served_by(deposits))
    }

    /// Whether a finding about so many deposits speaks for the count at which the lab would be covered.
    pub fn is_served_by(&self, deposits: u32) -> bool {
        self.count().is_some_and(|count| count <= deposits)
    }

    pub fn owe_at_most(&mut self, deposits: u32) {
        let lowest = self.owed.map_or(deposits, |owed| owed.min(deposits));
        self.owed = Some(lowest.max(self.least_owed));
    }

    fn owe_at_least(&mut self, deposits: u32) {
        self.least_owed = self.least_owed.max(deposits);
        self.owed = self.owed.map(|owed| owed.max(deposits));
    }

    fn count(&self) -> Option<u32> {
        self.owed.map(|owed| owed.max(self.searched.unwrap_or(0)))
    }
}

pub(super) struct Standings {
    pub pins: Pins,
    by_ordinal: Vec<Standing>,
}

impl Index<u16> for Standings {
    type Output = Standing;

    fn index(&self, lab: u16) -> &Standing {
        &self.by_ordinal[usize::from(lab)]
    }
}

impl IndexMut<u16> for Standings {
    fn index_mut(&mut self, lab: u16) -> &mut Standing {
        &mut self.by_ordinal[usize::from(lab)]
    }
}

impl Standings {
    pub fn new(batch: &Batch) -> Standings {
        let pins = Pins { roster: batch.roster.clone(), moved: BTreeMap::new() };
        let mut all = Standings { pins, by_ordinal: vec![Standing::default(); batch.roster.len()] };
        all.renew(batch, 0);
        all
    }

    /// Each with its ordinal.
    pub fn iter(&self) -> impl Iterator<Item = (&Standing, u16)> {
        self.by_ordinal.iter().zip(0..=u16::MAX)
    }

    pub fn len(&self) -> usize {
        self.by_ordinal.len()
    }

    /// Takes in the same batch as a later view pins it, among the same members, and finds the labs that
    /// are due now. Returns those that start afresh with the `next_round`, and whose replies are void.
    pub fn renew(&mut self, newer: &Batch, next_round: u32) -> Vec<u16> {
        let pins = Pins { roster: newer.roster.clone(), moved: BTreeMap::new() };
        let (older, mut void) = (std::mem::replace(&mut self.pins, pins), Vec::new());
        let (is_read, mut left_out) = (newer.params.is_read(), newer.left_out.iter().peekable());
        let mut targets = newer.targets.iter().peekable();
        let labs = self.by_ordinal.iter_mut().zip(newer.roster.iter());
        for ((lab, viewed), ordinal) in labs.zip(0..=u16::MAX) {
            if let Some(&(_, reason)) = left_out.next_if(|(it, _)| *it == ordinal) {
                (lab.is_left_out, lab.is_due, lab.reason) = (true, false, Some(reason));
                (lab.owed, lab.awaited, lab.first_round) = (None, 0, u32::MAX);
                continue;
            }
            let target = targets.next_if(|target| target.ordinal == ordinal);
            let (own, is_told) = (&older[ordinal], is_read && viewed.is_confirmed);
            let is_same = own.is_same_as(viewed);
            // A lab that was left out has had no pin. Its count was the view's, and not that of `as_of`.
            let is_one_history =
                is_told && own.is_confirmed && !lab.is_of_another_era && !lab.is_left_out;
            // A lab cannot vouch for a retirement that the administrator has made.
            let stands_alone = || lab.has_vouched && own.retired.starts_with(&viewed.retired);
            let joined = if is_same || !is_one_history { None } else { viewed.joined(own) };
            if lab.is_left_out || !is_same && joined.is_none() && !stands_alone() {
                *lab = Standing { first_round: next_round, ..Standing::default() };
                void.push(ordinal);
            } else if !is_same && joined.is_none() {
                self.pins.moved.insert(ordinal, own.clone());
                continue;
            }
            if let Some(joined) = &joined
                && own.retired.len() != viewed.retired.len()
            {
                lab.owe_at_least(joined.deposits);
            }
            self.pins
                .moved
                .extend(joined.filter(|it| !it.is_same_as(viewed)).map(|it| (ordinal, it)));
            if is_told {
                lab.owe_at_most(viewed.deposits);
            }
            let Some(target) = target else {
                (lab.spared, lab.is_due) = (Some(viewed.deposits), false);
                continue;
            };
            let will_vouch = lab.must_vouch && lab.awaited > 0;
            let may_do_better = match (lab.must_vouch, target.requires_lease(&newer.params)) {
                (false, true) => lab.reason.is_none() || !is_same,
                (true, false) => lab.reason.map_or(lab.least_owed > 0, Reason::may_lie_in_vouching),
                _ => !is_same,
            };
            lab.spared = None;
            lab.reason.take_if(|_| may_do_better);
            lab.is_due |= lab.tries == 0 || may_do_better && !will_vouch && !lab.is_current();
        }
        void
    }

    /// Takes in what a lab has `named` that was `pinned` so. False if that fits no state of the
    /// lab that is known already.
    pub fn hear(&mut self, lab: u16, pinned: &Member, named: &Named, is_as_of: bool) -> bool {
        let Some(state) = pinned.moved_to(named, is_as_of) else { return false };
        let known = &self.pins[lab];
        // Within one era a published number never changes its content.
        let is_one_history = [pinned.history, state.history].contains(&known.history)
            || !named.is_of_another_era && !self[lab].is_of_another_era;
        let Some(joined) = known.joined(&state).filter(|_| is_one_history) else { return false };
        if !joined.is_same_as(known) {
            if joined.retired.len() > known.retired.len() {
                self[lab].owe_at_least(state.deposits);
            }
            self.pins.moved.insert(lab, joined);
            if named.is_of_another_era {
                self.note_another_era(lab);
            }
        }
        true
    }

    /// A node of another era takes no pin that it is beyond, unless it may vouch again.
    pub fn note_another_era(&mut self, lab: u16) {
        self.pins.moved.insert(lab, Member { is_confirmed: false, ..self.pins[lab].clone() });
        self[lab].is_of_another_era = true;
    }

    /// Whether the lab can be asked for just the state at which it would be covered.
    pub fn has_exact_pin(&self, lab: u16) -> bool {
        self[lab].owed.is_some() && self.pins[lab].is_confirmed
    }

    /// What to ask of a lab now, which the view has `routed` so.
    pub fn target(&self, routed: &Target) -> Target {
        let (lab, member) = (routed.ordinal, &self.pins[routed.ordinal]);
        let exact = self[lab].count().filter(|_| member.is_confirmed);
        let (deposits, retired) = (exact.unwrap_or(member.deposits), member.retired.len() as u32);
        Target {
            pin: Pin { deposits, retired, ..routed.pin },
            history: member.history,
            retired_checksum: member.retired.checksum(),
            is_in_doubt: !member.is_confirmed,
            ..*routed
        }
    }

    /// With each lab at the state in which it is covered, if it is.
    pub fn into_roster(self) -> AnswerRoster {
        let mut all = AnswerRoster { viewed: self.pins.roster, moved: self.pins.moved };
        let labs = all.iter().zip(&self.by_ordinal).zip(0..=u16::MAX);
        let recounted = Vec::from_iter(labs.filter_map(|((member, standing), lab)| {
            let deposits = standing.count().filter(|&count| count != member.deposits)?;
            Some((lab, Member { deposits, ..member.clone() }))
        }));
        all.moved.extend(recounted);
        all
    }
}

impl Member {
    fn is_same_as(&self, other: &Member) -> bool {
        (self.deposits, self.history) == (other.deposits, other.history)
            && self.retired.is_same_as(&other.retired)
    }

    /// Under `as_of` the researcher chose the count. Nothing if the retirements make no sense.
    fn moved_to(&self, named: &Named, is_as_of: bool) -> Option<Member> {
        Some(Member {
            deposits: self.deposits.max(if is_as_of { 0 } else { named.history.deposits }),
            history: self.history.or_longer(named.history),
            retired: self.retired.followed_by(&named.retired)?,
            ..self.clone()
        })
    }

    /// All that two states of one history have. Nothing if they plainly are not of one.
    fn joined(&self, other: &Member) -> Option<Member> {
        let mut lists = [&self.retired, &other.retired];
        lists.sort_by_key(|retired| retired.len());
        let [shorter, longer] = lists;
        let is_sequel = longer.is_same_as(shorter) || longer.starts_with(shorter);
        (is_sequel && !self.has_other_files_than(other)).then(|| Member {
            deposits: self.deposits.max(other.deposits),
            history: self.history.or_longer(other.history),
            retired: longer.clone(),
            ..self.clone()
        })
    }
}
