//! A gateway's copy of the directory, and the first step of routing.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Instant;

use rustc_hash::{FxHashMap, FxHashSet};
use spectra::{Bins, History, LabId};

use crate::bin_index::BinIndex;
use crate::overload::cost::relative_cost;
use crate::overload::priority::LEAST_LAB_SHARE;
use crate::{
    AcceptedLoss, BatchParams, CatchUpHint, EraId, IsNameless, KeepsReply, MAX_LABS, PackedBatch,
    Pin, Reason, Retirements, Selection, Target,
};

/// A gateway keeps at most so many of a lab's retirements that it has only the lab's word for.
const MAX_UNRECORDED_RETIREMENTS: usize = 100_000;

#[derive(Clone, Debug, PartialEq)]
pub struct Member {
    pub id: LabId,
    pub name: Arc<str>,
    pub contact: Arc<str>,
    pub deposits: u32,
    /// The files that all these numbers stand for. It may go beyond `deposits`.
    pub history: History,
    pub retired: Retirements,
    /// The lab has agreed to these counts since the directory last restarted, perhaps from a backup.
    /// Until it has, it is asked for every batch, and must vouch for its pin.
    pub is_confirmed: bool,
}

impl Member {
    pub(super) fn has_other_files_than(&self, other: &Member) -> bool {
        self.history.deposits == other.history.deposits && self.history != other.history
    }

    /// The pin from which the lab must vouch now. Nothing if a removal that the gateway has seen
    /// is gone, and was not given up: the directory has yet to hear of that one.
    fn after(&self, loss: &AcceptedLoss) -> Option<Member> {
        // The lab's checksum shows whether the skipped ones are the same.
        let retired = [self.retired.get(..loss.skipped as usize)?, &loss.retired].concat();
        let accounted_for = BTreeSet::from_iter(retired.iter().chain(&loss.lost_removals));
        if !self.retired.iter().all(|number| accounted_for.contains(number)) {
            return None;
        }
        let (deposits, history) = match self.history.deposits <= loss.lost_deposits {
            true => (loss.history.deposits, loss.history),
            false => (self.deposits, self.history),
        };
        let retired = retired.into();
        Some(Member { deposits, history, retired, is_confirmed: false, ..self.clone() })
    }

    fn knows_all_of(&self, other: &Member) -> bool {
        !self.has_other_files_than(other)
            && self.deposits >= other.deposits
            && self.retired.starts_with(&other.retired)
    }
}

/// The member labs in bytewise order of name. A lab's place here is its ordinal.
pub type Roster = Arc<Vec<Member>>;

/// A batch, pinned to a view. Each member is in one of its three lists, which are in order of
/// ordinal.
#[derive(Clone)]
pub struct Batch {
    pub params: Arc<BatchParams>,
    pub packed: Arc<PackedBatch>,
    pub roster: Roster,
    pub targets: Vec<Target>,
    /// They have nothing in the batch's windows, and are covered without being asked.
    pub ruled_out: Vec<Target>,
    /// They are missing without being asked.
    pub left_out: Vec<(u16, Reason)>,
    /// Until then a read may still come, which would excuse the labs that cannot vouch.
    pub read_due: Option<Instant>,
    /// The researcher has left out no lab and no deposit.
    pub is_of_all: bool,
    /// A threshold for each spectrum, or none. They may be too high.
    pub guesses: Vec<u32>,
    /// The hits that it tells are left out, and hide no hit of another lab.
    pub is_nameless: Option<IsNameless>,
    pub keeps_reply: Option<KeepsReply>,
}

impl Batch {
    /// The targets of these `labs`, which are in order and not left out.
    pub(super) fn routed(&self, labs: &[u16]) -> impl Iterator<Item = &Target> {
        let mut lists = [&self.targets, &self.ruled_out].map(|list| list.iter().peekable());
        labs.iter().filter_map(move |&lab| {
            lists.iter_mut().find_map(|list| {
                while list.next_if(|target| target.ordinal < lab).is_some() {}
                list.next_if(|target| target.ordinal == lab)
            })
        })
    }

    /// The share of the mesh's labs that it asks.
    pub(crate) fn lab_share(&self) -> f64 {
        self.targets.len() as f64 / self.roster.len().max(1) as f64
    }

    /// In default spectra that are searched at every lab.
    pub(crate) fn work(&self) -> f64 {
        let each = relative_cost(&self.params.options) * self.lab_share().max(LEAST_LAB_SHARE);
        each * self.packed.len() as f64
    }

    /// Asks those of the labs that were ruled out for which `must_ask` holds.
    pub(crate) fn also_ask(&mut self, must_ask: impl Fn(LabId) -> bool) {
        let before = self.targets.len();
        self.targets.extend(self.ruled_out.extract_if(.., |target| must_ask(target.lab)));
        if self.targets.len() > before {
            self.targets.sort_by_key(|target| target.ordinal);
        }
    }
}

/// Invariant: the bin indexes hold every bin of every confirmed member's deposits, and perhaps
/// more.
#[derive(Default)]
pub struct View {
    era: EraId,
    roster: Roster,
    /// The roster, with counts that labs have vouched for since the directory fell silent. The
    /// bin indexes may lack those deposits' bins, so this serves only batches that ask every lab.
    leased: Option<Roster>,
    lab_bits: FxHashMap<LabId, usize>,
    bin_indexes: Vec<BinIndex>,
    /// How many retirements of each lab the directory has told of.
    recorded_retirements: FxHashMap<LabId, usize>,
    former_members: FxHashSet<Arc<str>>,
    suspended: FxHashSet<LabId>,
    withheld: FxHashMap<LabId, Reason>,
}

impl View {
    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    /// Bins may arrive before the deposits that they belong to, never after.
    pub fn add_bins(&mut self, lab: LabId, bins: &Bins) {
        let next_bit = self.lab_bits.len();
        BinIndex::add(&mut self.bin_indexes, *self.lab_bits.entry(lab).or_insert(next_bit), bins);
    }

    pub fn set_suspended(&mut self, lab: LabId, is_suspended: bool) {
        if is_suspended {
            self.suspended.insert(lab);
        } else {
            self.suspended.remove(&lab);
        }
    }

    pub fn is_suspended(&self, lab: LabId) -> bool {
        self.suspended.contains(&lab)
    }

    /// These labs' members may lack a deposit or a retirement, so they are missing from every answer.
    pub fn set_withheld(&mut self, labs: impl IntoIterator<Item = (LabId, Reason)>) {
        self.withheld = labs.into_iter().collect();
    }

    pub fn withheld(&self, lab: LabId) -> Option<Reason> {
        self.withheld.get(&lab).copied()
    }

    /// Whether a lab of this name is a member, or ever was.
    pub fn knows(&self, name: &str) -> bool {
        self.roster.binary_search_by(|member| (*member.name).cmp(name)).is_ok()
            || self.former_members.contains(name)
    }

    /// A member's retirements by the directory's word, and by its own if that was asked for.
    pub fn retirements_of(&self, name: &str) -> Vec<Retirements> {
        let members = [&self.roster].into_iter().chain(&self.leased).flat_map(|all| all.iter());
        members.filter(|one| *one.name == *name).map(|one| one.retired.clone()).collect()
    }

    pub fn set_member(&mut self, member: Member) {
        self.forget_leased();
        self.add_bins(member.id, &Bins::default());
        self.recorded_retirements.insert(member.id, member.retired.len());
        let roster = Arc::make_mut(&mut self.roster);
        match roster.binary_search_by(|held| held.name.cmp(&member.name)) {
            // The directory may have lost what the gateway knows. The lab will say who is right.
            Ok(ordinal)
                if !member.is_confirmed
                    && roster[ordinal].id == member.id
                    && roster[ordinal].knows_all_of(&member) =>
            {
                roster[ordinal].is_confirmed = false;
            }
            Ok(ordinal) => roster[ordinal] = member,
            Err(ordinal) => {
                let (id, name) = (member.id, member.name.clone());
                roster.insert(ordinal, member);
                // A directory that has forgotten a lab may give its id to another.
                roster.retain(|other| other.id != id || other.name == name);
            }
        }
        assert!(roster.len() <= MAX_LABS, "the directory limits its members");
    }

    pub fn remove_member(&mut self, former: Member) {
        self.forget_leased();
        Arc::make_mut(&mut self.roster).retain(|member| member.id != former.id);
        self.former_members.insert(former.name);
    }

    /// To be called before the members of each page are set. The counts of an earlier era may mean
    /// other deposits, so every lab is in doubt until its own update comes.
    pub fn set_era(&mut self, era: EraId) {
        if std::mem::replace(&mut self.era, era) != era {
            self.doubt_all();
        }
    }

    /// For a lab that was `behind`. What is kept of an unconfirmed one may be of an earlier era.
    pub fn catch_up_hint(&self, lab: LabId) -> Option<CatchUpHint> {
        let member = self.roster.iter().find(|one| one.id == lab && one.is_confirmed)?;
        Some(CatchUpHint::new(lab, self.era, &member.retired))
    }

    /// For a lab whose `next` counts have retirements that this view lacks. Its nodes may be waiting
    /// for a stalled replica, and would be `behind` once batches are pinned to those.
    pub fn hint_ahead(&self, era: EraId, next: &Member) -> Option<CatchUpHint> {
        let known = *self.recorded_retirements.get(&next.id)?;
        (next.is_confirmed && next.retired.len() > known)
            .then(|| CatchUpHint::ahead_of_batches(next.id, era, &next.retired))
    }

    /// The directory has gone back, and may no longer know that some of these labs exist.
    pub fn doubt_all(&mut self) {
        Arc::make_mut(&mut self.roster).iter_mut().for_each(|member| member.is_confirmed = false);
    }

    /// Where a lab's own word counts: when all labs must vouch, and always if it is unconfirmed.
    fn entries_to_correct(&mut self, lab: LabId) -> impl Iterator<Item = &mut Member> {
        let is_in_doubt = self.roster.iter().any(|member| member.id == lab && !member.is_confirmed);
        let leased = self.leased.get_or_insert_with(|| self.roster.clone());
        let rosters = is_in_doubt.then_some(&mut self.roster).into_iter().chain([leased]);
        rosters.filter_map(move |roster| Arc::make_mut(roster).iter_mut().find(|one| one.id == lab))
    }

    /// A lab that was `pinned` so has vouched for this `history`, and has retired those `next`.
    pub fn note_ahead(&mut self, pinned: &Member, history: History, next: &[u32]) {
        let recorded = self.recorded_retirements.get(&pinned.id).copied().unwrap_or(0);
        let has_room = pinned.retired.len() + next.len() <= recorded + MAX_UNRECORDED_RETIREMENTS;
        let next = if has_room { next } else { &[] };
        let Some(retired) = pinned.retired.followed_by(next) else { return };
        for member in self.entries_to_correct(pinned.id) {
            let has_no_more =
                retired.is_same_as(&member.retired) || retired.starts_with(&member.retired);
            // An overlapping batch has moved the entry part of the way. It then becomes just what
            // the lab has vouched for, and keeps nothing of another history.
            let is_overtaken = has_no_more
                && (pinned.history.deposits + 1..history.deposits)
                    .contains(&member.history.deposits);
            // Otherwise the lab may have spoken of other files than the view does by now.
            if member.history != pinned.history && member.history != history && !is_overtaken {
                continue;
            }
            member.deposits = member.deposits.max(history.deposits);
            member.history = member.history.or_longer(history);
            if has_no_more {
                member.retired = retired.clone();
            }
        }
    }

    /// What the lab has vouched for may have the numbers of another era.
    pub fn doubt_word_of(&mut self, lab: LabId) {
        self.entries_to_correct(lab).for_each(|member| member.is_confirmed = false);
    }

    /// The lab is then in doubt, so it is asked for every batch, and must vouch.
    pub fn note_acceptance(&mut self, loss: &AcceptedLoss) {
        if !loss.earlier_eras.contains(&self.era) {
            return;
        }
        let mut latest = self.leased.as_ref().unwrap_or(&self.roster).iter();
        let seen = latest.find(|one| one.id == loss.lab);
        if let Some(left) = seen.and_then(|seen| seen.after(loss)) {
            for roster in [&mut self.roster].into_iter().chain(&mut self.leased) {
                let own = Arc::make_mut(roster).iter_mut().filter(|one| one.id == loss.lab);
                own.for_each(|member| *member = left.clone());
            }
        }
    }

    /// The directory has spoken again.
    pub fn forget_leased(&mut self) {
        self.leased = None;
    }

    /// Pins a batch to this view, and finds the labs that it concerns.
    pub fn route(&self, params: BatchParams, packed: PackedBatch, selection: &Selection) -> Batch {
        let params = BatchParams {
            spectra: packed.len() as u16,
            era: self.era,
            as_of: selection.as_of.is_some(),
            names_labs: selection.labs.is_some(),
            ..params
        };
        let concerned: Vec<u64> = (self.bin_indexes.iter().enumerate())
            .map(|(number, bin_index)| {
                let lab_bits = (self.lab_bits.len() - number * BinIndex::LABS).min(BinIndex::LABS);
                let (everyone, mut holders) = (u64::MAX >> (BinIndex::LABS - lab_bits), 0);
                let mut entries = packed.iter().filter(|entry| entry.query.peak_count() > 0);
                while holders != everyone
                    && let Some(entry) = entries.next()
                {
                    holders |= bin_index.holders(entry.query, &params.options);
                }
                holders
            })
            .collect();
        let is_concerned = |lab: LabId| {
            let lab_bit = self.lab_bits[&lab];
            concerned[lab_bit / BinIndex::LABS] >> (lab_bit % BinIndex::LABS) & 1 == 1
        };
        let mut roster =
            self.leased.as_ref().filter(|_| params.require_lease).unwrap_or(&self.roster).clone();
        let mut targets = Vec::with_capacity(roster.len());
        let (mut ruled_out, mut left_out) = (Vec::new(), Vec::new());
        for place in 0..roster.len() {
            let (member, ordinal) = (&roster[place], place as u16);
            let pin = match self.pin(member, selection, params.require_lease) {
                Ok(pin) => pin,
                Err(reason) => {
                    left_out.push((ordinal, reason));
                    continue;
                }
            };
            let is_in_doubt = !member.is_confirmed;
            let is_asked = params.require_lease
                || is_in_doubt
                || pin.after < pin.deposits && (params.work.is_lookup() || is_concerned(member.id));
            let list = if is_asked { &mut targets } else { &mut ruled_out };
            let retired_checksum = member.retired.checksum();
            list.push(Target {
                is_in_doubt,
                history: member.history,
                retired_checksum,
                ..Target::new(member.id, ordinal, pin)
            });
            if pin.deposits != member.deposits {
                Arc::make_mut(&mut roster)[place].deposits = pin.deposits;
            }
        }
        Batch {
            params: Arc::new(params),
            packed: Arc::new(packed),
            roster,
            targets,
            ruled_out,
            left_out,
            read_due: None,
            is_of_all: *selection == Selection::default(),
            guesses: Vec::new(),
            is_nameless: None,
            keeps_reply: None,
        }
    }

    /// What to search of one member, or why it is not searched.
    fn pin(&self, member: &Member, selection: &Selection, all_vouch: bool) -> Result<Pin, Reason> {
        if !selection.includes(&member.name) {
            return Err(Reason::Excluded);
        }
        if self.is_suspended(member.id) {
            return Err(Reason::Suspended);
        }
        if let Some(reason) = self.withheld(member.id) {
            return Err(reason);
        }
        let as_of = selection.as_of.as_ref().map(|counts| counts[&*member.name]);
        let deposits = as_of.unwrap_or(member.deposits);
        // A read has every count that an earlier answer gave. Without one, the lab is asked.
        if deposits > member.deposits && member.is_confirmed && !all_vouch {
            return Err(Reason::Behind);
        }
        let after = selection.after.get(&*member.name).copied().unwrap_or(0);
        Ok(Pin { deposits, retired: member.retired.len() as u32, after })
    }
}
