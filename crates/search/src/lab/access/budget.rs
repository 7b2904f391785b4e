//! How many spectra each researcher has sent a lab today, counted by all its nodes together.
//!
//! Each node counts what it has charged and refunded. Those counts only grow, so nodes can pass
//! them on in any order and keep the larger of two. A charge therefore waits for no disk and no peer.
//!
//! A hedge brings a batch a second time, to the same node or to another. The same node remembers
//! the batch. Two nodes tell each other which batches they charged for, and if both did, the one
//! with the higher number refunds it.
//!
//! A clock can step to another day and back, so a day's counts are kept for a while after it ends.
//! So are those of the day that a peer's clock shows, which this one may be about to reach.

use compact_str::CompactString;
use rustc_hash::FxHashMap;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::recent_batches::RecentBatches;
use crate::Decline;

/// A change is urgent once a researcher has spent one part in this many of the budget since the
/// last. That bounds what a crash can forget, and what another node can be unaware of.
const URGENT_PARTS: u64 = 100;
/// Today, and the days with any use that the clock showed last.
const DAYS_KEPT: usize = 3;
/// Beside those: the days that peers' clocks showed last.
const PEERS_DAYS_KEPT: usize = 3;

/// One node's counts for one researcher, in spectra.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
struct Count {
    node: u64,
    charged: u64,
    refunded: u64,
}

#[derive(Default)]
struct Account {
    counts: SmallVec<[Count; 1]>,
    /// The revision of its latest change.
    revision: u64,
    since_urgent: u64,
}

impl Account {
    fn used(&self) -> u64 {
        let net = self.counts.iter().map(|count| count.charged.saturating_sub(count.refunded));
        net.fold(0, u64::saturating_add)
    }

    fn count_of(&mut self, node: u64) -> &mut Count {
        let place = self.counts.iter().position(|count| count.node == node).unwrap_or_else(|| {
            self.counts.push(Count { node, ..Count::default() });
            self.counts.len() - 1
        });
        &mut self.counts[place]
    }
}

struct DailyAccounts {
    /// Since 1970.
    number: u64,
    accounts: FxHashMap<CompactString, Account>,
    /// It counts towards [`PEERS_DAYS_KEPT`].
    is_a_peers: bool,
    has_declined: bool,
}

impl DailyAccounts {
    fn new(number: u64) -> DailyAccounts {
        DailyAccounts {
            number,
            accounts: FxHashMap::default(),
            is_a_peers: false,
            has_declined: false,
        }
    }
}

/// A batch that this node has charged for, and not refunded.
struct Charge {
    researcher: CompactString,
    spectra: u32,
    revision: u64,
}

/// What one node knows of the budgets' use, or of its changes after some revision.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Usage {
    /// It has every change up to this one.
    pub revision: u64,
    /// More changes follow.
    pub is_partial: bool,
    node: u64,
    /// That node's today, and then the other days that it keeps.
    days: Vec<u64>,
    /// Each with its day.
    accounts: Vec<(u64, CompactString, SmallVec<[Count; 1]>)>,
    /// Those that `node` has charged for.
    batches: Vec<u64>,
}

/// A [`Usage`] as the first format of its file has it.
#[derive(Deserialize)]
pub struct UsageOfFormat1 {
    revision: u64,
    is_partial: bool,
    node: u64,
    day: u64,
    accounts: Vec<(CompactString, SmallVec<[Count; 1]>)>,
    batches: Vec<u64>,
}

impl From<UsageOfFormat1> for Usage {
    fn from(usage: UsageOfFormat1) -> Usage {
        let UsageOfFormat1 { revision, is_partial, node, day, accounts, batches } = usage;
        let accounts = accounts.into_iter().map(|(name, counts)| (day, name, counts)).collect();
        Usage { revision, is_partial, node, days: vec![day], accounts, batches }
    }
}

pub struct Budgets {
    /// The spectra that each researcher may send in a day.
    pub limit: u64,
    /// Differs between the nodes of a lab, and stays the same over restarts.
    node: u64,
    /// Today comes first, and then the day that the clock showed before it.
    days: Vec<DailyAccounts>,
    /// The batches that are paid for: here, or else at another node.
    paid: RecentBatches<Option<Charge>>,
    revision: u64,
    urgent_revision: u64,
}

impl Budgets {
    pub fn new(limit: u64, node: u64, day: u64) -> Budgets {
        let (days, paid) = (vec![DailyAccounts::new(day)], RecentBatches::new());
        Budgets { limit, node, days, paid, revision: 0, urgent_revision: 0 }
    }

    /// Every budget starts again on a new day, and goes on where it was on a day that comes back.
    pub fn set_day(&mut self, day: u64) {
        if self.today() == day {
            return;
        }
        let today =
            self.place_of(day).map_or(DailyAccounts::new(day), |place| self.days.remove(place));
        self.days.retain(|day| !day.accounts.is_empty());
        self.days.insert(0, DailyAccounts { is_a_peers: false, ..today });
        let mut own_days = 0;
        self.days.retain(|day| {
            own_days += usize::from(!day.is_a_peers);
            day.is_a_peers || own_days <= DAYS_KEPT
        });
        self.paid.values_mut().for_each(|charge| *charge = None);
    }

    fn today(&self) -> u64 {
        self.days[0].number
    }

    fn place_of(&self, day: u64) -> Option<usize> {
        self.days.iter().position(|kept| kept.number == day)
    }

    /// Whether this node has declined anybody for their budget today.
    pub fn has_declined(&self) -> bool {
        self.days[0].has_declined
    }

    pub fn used(&self, researcher: &str) -> u64 {
        self.days[0].accounts.get(researcher).map_or(0, Account::used)
    }

    /// Brings these researchers' accounts into the processor's cache. In one tight loop the waits
    /// for memory overlap, where each charge would otherwise wait by itself.
    pub(crate) fn prefetch<'a>(&self, researchers: impl Iterator<Item = &'a CompactString>) {
        let accounts = &self.days[0].accounts;
        // An account lies across two cache lines, so all of it is read.
        let all_of = |account: &Account| account.used() ^ account.revision ^ account.since_urgent;
        let known = researchers.filter_map(|researcher| accounts.get(researcher));
        std::hint::black_box(known.map(all_of).fold(0, |all, one| all ^ one));
    }

    /// Rises with every change.
    pub fn revision(&self) -> u64 {
        self.revision
    }

    /// The latest change that should be saved, and reach the other nodes, without delay.
    pub fn urgent_revision(&self) -> u64 {
        self.urgent_revision
    }

    /// Charges for a batch unless that has been done, and returns the budget used. A batch that
    /// does not fit costs nothing.
    pub fn charge(
        &mut self,
        researcher: &CompactString,
        batch: u64,
        spectra: u32,
    ) -> Result<u64, Decline> {
        let used = self.used(researcher);
        if self.paid.get_mut(batch).is_some() {
            return Ok(used);
        }
        let used = used.saturating_add(spectra.into());
        if used > self.limit {
            self.days[0].has_declined = true;
            return Err(Decline::Budget);
        }
        let own = self.node;
        self.change(0, researcher, |all| all.count_of(own).charged += u64::from(spectra));
        let charge = Charge { researcher: researcher.clone(), spectra, revision: self.revision };
        self.paid.push(batch, Some(charge));
        Ok(used)
    }

    /// The changes after `revision`, oldest first, for at most `most_accounts` researchers.
    pub fn usage_since(&self, revision: u64, most_accounts: usize) -> Usage {
        let accounts = self.days.iter().flat_map(|day| {
            day.accounts.iter().map(|(researcher, account)| (day.number, researcher, account))
        });
        let mut changed: Vec<_> = accounts.filter(|(.., one)| one.revision > revision).collect();
        changed.sort_unstable_by_key(|(.., account)| account.revision);
        let first_left = changed.get(most_accounts).map(|(.., account)| account.revision);
        let is_new = |charge: &Charge| charge.revision > revision;
        let batches = self.paid.iter().filter(|(_, charge)| charge.as_ref().is_some_and(is_new));
        Usage {
            revision: first_left.map_or(self.revision, |left| left - 1),
            is_partial: first_left.is_some(),
            node: self.node,
            days: self.days.iter().map(|day| day.number).collect(),
            accounts: (changed.into_iter().take(most_accounts))
                .map(|(day, researcher, account)| (day, researcher.clone(), account.counts.clone()))
                .collect(),
            batches: batches.map(|(batch, _)| *batch).collect(),
        }
    }

    /// Only this node's clock makes it forget a day of its own, so a peer's wrong clock costs it
    /// nothing. A day that finds no room among those is kept only if it `is_needed`.
    fn make_room_for(&mut self, day: u64, is_needed: bool) {
        let peers_days = self.days.iter().filter(|kept| kept.is_a_peers).count();
        let is_a_peers = self.days.len() - peers_days == DAYS_KEPT;
        if self.place_of(day).is_some() || is_a_peers && !is_needed {
            return;
        }
        let oldest = self.days.iter().position(|kept| kept.is_a_peers);
        if let Some(oldest) = oldest.filter(|_| is_a_peers && peers_days == PEERS_DAYS_KEPT) {
            self.days.remove(oldest);
        }
        self.days.push(DailyAccounts { is_a_peers, ..DailyAccounts::new(day) });
    }

    /// Takes in what another node knows, or what this one saved before a restart.
    pub fn merge(&mut self, usage: Usage) {
        for (place, &day) in usage.days.iter().enumerate() {
            self.make_room_for(day, place == 0 || usage.node == self.node);
        }
        for (day, researcher, counts) in usage.accounts {
            let Some(place) = self.place_of(day) else { continue };
            counts.into_iter().for_each(|count| self.merge_count(place, &researcher, count));
        }
        if usage.days.first() != Some(&self.today()) {
            return;
        }
        let own = self.node;
        for batch in usage.batches {
            let Some(charge) = self.paid.get_mut(batch) else {
                self.paid.push(batch, None);
                continue;
            };
            if let Some(Charge { researcher, spectra, .. }) = charge.take_if(|_| own > usage.node) {
                self.change(0, &researcher, |all| all.count_of(own).refunded += u64::from(spectra));
            }
        }
    }

    fn merge_count(&mut self, place: usize, researcher: &CompactString, new: Count) {
        let has_it = |old: &Count| {
            old.node == new.node && old.charged >= new.charged && old.refunded >= new.refunded
        };
        let account = self.days[place].accounts.get(researcher);
        if !account.is_some_and(|account| account.counts.iter().any(has_it)) {
            self.change(place, researcher, |account| {
                let old = account.count_of(new.node);
                old.charged = old.charged.max(new.charged);
                old.refunded = old.refunded.max(new.refunded);
            });
        }
    }

    /// `place` is that of the day.
    fn change(
        &mut self,
        place: usize,
        researcher: &CompactString,
        change: impl FnOnce(&mut Account),
    ) {
        let account = self.days[place].accounts.entry(researcher.clone()).or_default();
        let before = account.used();
        change(account);
        self.revision += 1;
        account.revision = self.revision;
        account.since_urgent = account.since_urgent.saturating_add(account.used().abs_diff(before));
        if account.since_urgent >= self.limit / URGENT_PARTS {
            (account.since_urgent, self.urgent_revision) = (0, self.revision);
        }
    }
}
