//! A gateway's copy of the directory, and the first step of routing.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use spectra::{Bins, LabId};

use crate::atlas::Atlas;
use crate::{Pack, Pin, Reminder, Target, Terms};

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
}

impl Member {
    pub fn reminder(&self) -> Reminder {
        Reminder { lab: self.id, latest: self.latest.clone(), retired: self.retired.clone() }
    }
}

/// The member labs in bytewise order of name. A lab's place here is its rank.
pub type Roster = Arc<Vec<Member>>;

/// A batch, pinned to a view. Members that are not among the targets have no bin in its windows.
pub struct Batch {
    pub terms: Arc<Terms>,
    pub pack: Arc<Pack>,
    pub roster: Roster,
    pub targets: Vec<Target>,
}

/// Invariant: the atlases hold every bin of every deposit in the roster, and perhaps more.
#[derive(Default)]
pub struct View {
    roster: Roster,
    /// The roster, with counts that labs have vouched for since the directory fell silent. The
    /// atlases may lack those deposits' bins, so this serves only batches that ask every lab.
    vouched: Option<Roster>,
    seats: FxHashMap<LabId, usize>,
    atlases: Vec<Atlas>,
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

    pub fn set_member(&mut self, member: Member) {
        self.add_bins(member.id, &Bins::default());
        let roster = Arc::make_mut(&mut self.roster);
        match roster.binary_search_by(|held| held.name.cmp(&member.name)) {
            Ok(rank) => roster[rank] = member,
            Err(rank) => roster.insert(rank, member),
        }
        assert!(roster.len() <= View::MAX_MEMBERS, "the directory limits its members");
    }

    pub fn remove_member(&mut self, lab: LabId) {
        Arc::make_mut(&mut self.roster).retain(|member| member.id != lab);
    }

    pub fn note_vouched(&mut self, lab: LabId, deposits: u32) {
        let roster = Arc::make_mut(self.vouched.get_or_insert_with(|| self.roster.clone()));
        if let Some(member) = roster.iter_mut().find(|member| member.id == lab) {
            member.deposits = member.deposits.max(deposits);
        }
    }

    /// The directory has spoken again.
    pub fn forget_vouched(&mut self) {
        self.vouched = None;
    }

    /// Pins a batch to this view, and finds the labs that it concerns.
    pub fn route(&self, terms: Terms, pack: Pack) -> Batch {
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
        let is_concerned = |member: &Member| {
            let seat = self.seats[&member.id];
            member.deposits > 0 && concerned[seat / Atlas::LABS] >> (seat % Atlas::LABS) & 1 == 1
        };
        let roster = self.vouched.as_ref().filter(|_| terms.vouch).unwrap_or(&self.roster).clone();
        let targets = (roster.iter().zip(0..=u16::MAX))
            .filter(|(member, _)| terms.vouch || is_concerned(member))
            .map(|(member, rank)| {
                let pin = Pin { deposits: member.deposits, retired: member.retired.len() as u32 };
                Target { lab: member.id, rank, pin }
            })
            .collect();
        Batch { terms: Arc::new(terms), pack: Arc::new(pack), roster, targets }
    }
}
