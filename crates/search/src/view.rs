//! A gateway's copy of the directory, and the first step of routing.

use std::sync::Arc;

use rustc_hash::{FxHashMap, FxHashSet};
use spectra::{Bins, LabId};

use crate::atlas::Atlas;
use crate::{Pack, Pin, Reason, Reminder, Selection, Target, Terms};

#[derive(Clone, Debug, PartialEq)]
pub struct Member {
    pub id: LabId,
    pub name: Arc<str>,
    pub contact: Arc<str>,
    pub deposits: u32,
    /// In order of retirement.
    pub retired: Arc<[u32]>,
    /// As in a [`Reminder`].
    pub latest: Arc<[(u32, [u8; 16])]>,
    /// The lab has agreed to these counts since the directory last restarted, perhaps from a backup.
    /// Until it has, it is asked for every batch, and must vouch for its pin.
    pub is_confirmed: bool,
}

impl Member {
    fn knows_all_of(&self, other: &Member) -> bool {
        self.deposits >= other.deposits && self.retired.starts_with(&other.retired)
    }

    pub fn reminder(&self) -> Reminder {
        Reminder { lab: self.id, latest: self.latest.clone(), retired: self.retired.clone() }
    }
}

/// The member labs in bytewise order of name. A lab's place here is its rank.
pub type Roster = Arc<Vec<Member>>;

/// A batch, pinned to a view. Each member is in one of its three lists, which are in order of rank.
pub struct Batch {
    pub terms: Arc<Terms>,
    pub pack: Arc<Pack>,
    pub roster: Roster,
    pub targets: Vec<Target>,
    /// They have nothing in the batch's windows, and are covered without being asked.
    pub ruled_out: Vec<Target>,
    /// They are missing without being asked.
    pub left_out: Vec<(u16, Reason)>,
}

impl Batch {
    /// Asks those of the labs that were ruled out for which `must_ask` holds.
    pub(crate) fn also_ask(&mut self, must_ask: impl Fn(LabId) -> bool) {
        let before = self.targets.len();
        self.targets.extend(self.ruled_out.extract_if(.., |target| must_ask(target.lab)));
        if self.targets.len() > before {
            self.targets.sort_by_key(|target| target.rank);
        }
    }
}

/// Invariant: the atlases hold every bin of every confirmed member's deposits, and perhaps more.
#[derive(Default)]
pub struct View {
    roster: Roster,
    /// The roster, with counts that labs have vouched for since the directory fell silent. The
    /// atlases may lack those deposits' bins, so this serves only batches that ask every lab.
    vouched: Option<Roster>,
    seats: FxHashMap<LabId, usize>,
    atlases: Vec<Atlas>,
    /// Each lab's latest count whose bins are in the atlases. It may be ahead of the roster's.
    recorded: FxHashMap<LabId, u32>,
    former_members: FxHashSet<Arc<str>>,
    suspended: FxHashSet<LabId>,
}

impl View {
    /// Ranks are 16 bits wide.
    pub const MAX_MEMBERS: usize = 1 << 16;

    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    /// Bins may arrive before the deposits that they belong to, never after.
    pub fn add_bins(&mut self, lab: LabId, bins: &Bins) {
        let next_seat = self.seats.len();
        Atlas::add(&mut self.atlases, *self.seats.entry(lab).or_insert(next_seat), bins);
    }

    /// Another gateway may pin batches to this count a moment before this one does, and its
    /// researchers may then come here with the count in `as_of`. The bins must have been added.
    pub fn note_recorded(&mut self, lab: LabId, deposits: u32) {
        self.recorded.insert(lab, deposits);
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

    /// Whether a lab of this name is a member, or ever was.
    pub fn knows(&self, name: &str) -> bool {
        self.roster.binary_search_by(|member| (*member.name).cmp(name)).is_ok()
            || self.former_members.contains(name)
    }

    pub fn set_member(&mut self, member: Member) {
        self.add_bins(member.id, &Bins::default());
        let roster = Arc::make_mut(&mut self.roster);
        match roster.binary_search_by(|held| held.name.cmp(&member.name)) {
            // The directory may have lost what the gateway knows. The lab will say who is right.
            Ok(rank)
                if !member.is_confirmed
                    && roster[rank].id == member.id
                    && roster[rank].knows_all_of(&member) =>
            {
                roster[rank].is_confirmed = false;
            }
            Ok(rank) => roster[rank] = member,
            Err(rank) => {
                let (id, name) = (member.id, member.name.clone());
                roster.insert(rank, member);
                // A directory that has forgotten a lab may give its id to another.
                roster.retain(|other| other.id != id || other.name == name);
            }
        }
        assert!(roster.len() <= View::MAX_MEMBERS, "the directory limits its members");
    }

    pub fn remove_member(&mut self, former: Member) {
        Arc::make_mut(&mut self.roster).retain(|member| member.id != former.id);
        self.former_members.insert(former.name);
    }

    /// The directory has gone back, and may no longer know that some of these labs exist.
    pub fn doubt_all(&mut self) {
        Arc::make_mut(&mut self.roster).iter_mut().for_each(|member| member.is_confirmed = false);
    }

    /// Where a lab's own word counts: when all labs must vouch, and always if it is unconfirmed.
    fn entries_to_correct(&mut self, lab: LabId) -> impl Iterator<Item = &mut Member> {
        let is_in_doubt = self.roster.iter().any(|member| member.id == lab && !member.is_confirmed);
        let vouched = self.vouched.get_or_insert_with(|| self.roster.clone());
        let rosters = is_in_doubt.then_some(&mut self.roster).into_iter().chain([vouched]);
        rosters.filter_map(move |roster| Arc::make_mut(roster).iter_mut().find(|one| one.id == lab))
    }

    pub fn note_vouched(&mut self, lab: LabId, deposits: u32) {
        for member in self.entries_to_correct(lab) {
            member.deposits = member.deposits.max(deposits);
        }
    }

    /// A lab that was `pinned` so says which of its deposits was retired next.
    pub fn note_retired(&mut self, pinned: &Member, number: u32) {
        for member in self.entries_to_correct(pinned.id) {
            if member.retired == pinned.retired
                && (1..=member.deposits).contains(&number)
                && !member.retired.contains(&number)
            {
                member.retired = member.retired.iter().copied().chain([number]).collect();
            }
        }
    }

    /// The directory has spoken again.
    pub fn forget_vouched(&mut self) {
        self.vouched = None;
    }

    /// Pins a batch to this view, and finds the labs that it concerns.
    pub fn route(&self, terms: Terms, pack: Pack, selection: &Selection) -> Batch {
        let terms = Terms { spectra: pack.len() as u16, as_of: selection.as_of.is_some(), ..terms };
        let concerned: Vec<u64> = (self.atlases.iter().enumerate())
            .map(|(number, atlas)| {
                let seats = (self.seats.len() - number * Atlas::LABS).min(Atlas::LABS);
                let (everyone, mut holders) = (u64::MAX >> (Atlas::LABS - seats), 0);
                let mut probes = pack.iter().filter(|probe| probe.query.peak_count() > 0);
                while holders != everyone
                    && let Some(probe) = probes.next()
                {
                    holders |= atlas.holders(probe.query, &terms.options);
                }
                holders
            })
            .collect();
        let is_concerned = |lab: LabId| {
            let seat = self.seats[&lab];
            concerned[seat / Atlas::LABS] >> (seat % Atlas::LABS) & 1 == 1
        };
        let mut roster =
            self.vouched.as_ref().filter(|_| terms.vouch).unwrap_or(&self.roster).clone();
        let (mut targets, mut ruled_out, mut left_out) = (Vec::new(), Vec::new(), Vec::new());
        for place in 0..roster.len() {
            let (member, rank) = (&roster[place], place as u16);
            let pin = match self.pin(member, selection) {
                Ok(pin) => pin,
                Err(reason) => {
                    left_out.push((rank, reason));
                    continue;
                }
            };
            let is_in_doubt = !member.is_confirmed;
            let is_asked =
                terms.vouch || is_in_doubt || pin.after < pin.deposits && is_concerned(member.id);
            let list = if is_asked { &mut targets } else { &mut ruled_out };
            list.push(Target { is_in_doubt, ..Target::new(member.id, rank, pin) });
            if pin.deposits != member.deposits {
                Arc::make_mut(&mut roster)[place].deposits = pin.deposits;
            }
        }
        Batch { terms: Arc::new(terms), pack: Arc::new(pack), roster, targets, ruled_out, left_out }
    }

    /// What to search of one member, or why it is not searched.
    fn pin(&self, member: &Member, selection: &Selection) -> Result<Pin, Reason> {
        if !selection.includes(&member.name) {
            return Err(Reason::Excluded);
        }
        if self.is_suspended(member.id) {
            return Err(Reason::Suspended);
        }
        let as_of = selection.as_of.as_ref().map(|counts| counts[&*member.name]);
        let deposits = as_of.unwrap_or(member.deposits);
        if deposits > member.deposits && self.recorded.get(&member.id) < Some(&deposits) {
            return Err(Reason::Behind);
        }
        let after = selection.after.get(&*member.name).copied().unwrap_or(0);
        Ok(Pin { deposits, retired: member.retired.len() as u32, after })
    }
}
