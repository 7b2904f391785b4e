//! A bounded resource that researchers share, and that none of them can take from the others.
//!
//! Nobody may hold more than a fixed part. Several researchers together can still use it up, and
//! then whoever holds the most loses their oldest claim to somebody who holds less, unless that is pinned.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

pub struct FairShare(Arc<Mutex<Accounts>>);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shortage {
    /// This researcher holds as much as anyone may.
    Own,
    /// All is taken, and nobody holds much more than this researcher.
    Shared,
}

/// What one request holds, until this is dropped.
pub struct Claim {
    accounts: Arc<Mutex<Accounts>>,
    researcher: Arc<str>,
    number: u64,
}

struct Accounts {
    capacity: usize,
    most_for_one: usize,
    held: usize,
    by_researcher: HashMap<Arc<str>, Account>,
    next_number: u64,
}

/// Invariant: it has at least one claim, and `held` is the sum of them.
#[derive(Default)]
struct Account {
    held: usize,
    claims: BTreeMap<u64, Holding>,
}

struct Holding {
    amount: usize,
    taken_back: CancellationToken,
    pinned_until: Option<Instant>,
}

impl FairShare {
    pub fn new(capacity: usize, most_for_one: usize) -> FairShare {
        let by_researcher = HashMap::new();
        let accounts = Accounts { capacity, most_for_one, held: 0, by_researcher, next_number: 0 };
        FairShare(Arc::new(Mutex::new(accounts)))
    }

    /// An empty claim. If it is taken back, `taken_back` is cancelled, and its holder must let go
    /// of the resource at once.
    pub fn claim(&self, researcher: &Arc<str>, taken_back: &CancellationToken) -> Claim {
        let mut accounts = self.0.lock();
        accounts.next_number += 1;
        let number = accounts.next_number;
        let account = accounts.by_researcher.entry(researcher.clone()).or_default();
        let holding = Holding { amount: 0, taken_back: taken_back.clone(), pinned_until: None };
        account.claims.insert(number, holding);
        Claim { accounts: self.0.clone(), researcher: researcher.clone(), number }
    }

    pub fn held(&self) -> usize {
        self.0.lock().held
    }
}

impl Claim {
    pub fn resize(&mut self, amount: usize) -> Result<(), Shortage> {
        self.resize_sparing(amount, 0)
    }

    pub fn amount(&self) -> usize {
        let accounts = self.accounts.lock();
        let account = accounts.by_researcher.get(&self.researcher);
        account.and_then(|it| it.claims.get(&self.number)).map_or(0, |it| it.amount)
    }

    /// Leaves `spare` of the researcher's own part for their other requests.
    pub fn resize_sparing(&mut self, amount: usize, spare: usize) -> Result<(), Shortage> {
        let mut accounts = self.accounts.lock();
        let account = accounts.by_researcher.get(&self.researcher).ok_or(Shortage::Shared)?;
        let before = account.claims.get(&self.number).ok_or(Shortage::Shared)?.amount;
        let own = account.held - before + amount;
        if own + spare > accounts.most_for_one {
            return Err(Shortage::Own);
        }
        while accounts.held - before + amount > accounts.capacity {
            accounts.take_back_from_one_above(own)?;
        }
        accounts.held = accounts.held - before + amount;
        let account = accounts.by_researcher.get_mut(&self.researcher).expect("it lost nothing");
        account.held = own;
        account.claims.entry(self.number).and_modify(|it| it.amount = amount);
        Ok(())
    }

    /// Nobody takes the claim back before `until`, and after that it cancels this token instead.
    /// A researcher may pin no more than stays unpinned, so that a few cannot shut the others out.
    pub fn pin(&mut self, until: Instant, taken_back: &CancellationToken) -> Result<(), Shortage> {
        let mut accounts = self.accounts.lock();
        let account = accounts.by_researcher.get(&self.researcher).ok_or(Shortage::Shared)?;
        let amount = account.claims.get(&self.number).ok_or(Shortage::Shared)?.amount;
        // Only a share that is nearly full needs the count.
        if account.held + accounts.held > accounts.capacity {
            let now = Instant::now();
            let of_all: usize = accounts.by_researcher.values().map(|it| it.pinned(now)).sum();
            if (account.pinned(now) + amount) + (of_all + amount) > accounts.capacity {
                return Err(Shortage::Shared);
            }
        }
        let account = accounts.by_researcher.get_mut(&self.researcher).ok_or(Shortage::Shared)?;
        let holding = Holding { amount, taken_back: taken_back.clone(), pinned_until: Some(until) };
        account.claims.insert(self.number, holding);
        Ok(())
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.accounts.lock().release(&self.researcher, self.number);
    }
}

impl Holding {
    fn is_pinned(&self, now: Instant) -> bool {
        self.pinned_until.is_some_and(|until| now < until)
    }
}

impl Account {
    fn pinned(&self, now: Instant) -> usize {
        self.claims.values().filter(|it| it.is_pinned(now)).map(|it| it.amount).sum()
    }

    fn oldest_unpinned(&self, now: Instant) -> Option<(&u64, &Holding)> {
        self.claims.iter().find(|(_, it)| it.amount > 0 && !it.is_pinned(now))
    }
}

impl Accounts {
    fn take_back_from_one_above(&mut self, held: usize) -> Result<(), Shortage> {
        let above = self.by_researcher.iter().filter(|(_, account)| account.held > held);
        let now = Instant::now();
        let losers = above.filter_map(|(name, it)| Some((it.held, name, it.oldest_unpinned(now)?)));
        let (_, name, (&number, holding)) = losers.max_by_key(|it| it.0).ok_or(Shortage::Shared)?;
        holding.taken_back.cancel();
        self.release(&name.clone(), number);
        Ok(())
    }

    fn release(&mut self, researcher: &str, number: u64) {
        let Some(account) = self.by_researcher.get_mut(researcher) else { return };
        let Some(Holding { amount, .. }) = account.claims.remove(&number) else { return };
        (account.held, self.held) = (account.held - amount, self.held - amount);
        if account.claims.is_empty() {
            self.by_researcher.remove(researcher);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    type Held = (Claim, CancellationToken);

    fn take(share: &FairShare, researcher: &str, amount: usize) -> Result<Held, Shortage> {
        let taken_back = CancellationToken::new();
        let mut claim = share.claim(&researcher.into(), &taken_back);
        claim.resize(amount).map(|()| (claim, taken_back))
    }

    #[test]
    fn one_researcher_gets_only_a_part_and_gets_it_again_after_letting_go() {
        let share = FairShare::new(10, 4);
        let held = take(&share, "greedy", 3).unwrap();
        assert_eq!(take(&share, "greedy", 2).err(), Some(Shortage::Own));
        drop(held);
        assert!(take(&share, "greedy", 4).is_ok());
        assert_eq!(share.held(), 0);
    }

    fn pin(share: &FairShare, researcher: &str, amount: usize, seconds: u64) -> Option<Held> {
        let (mut claim, taken_back) = take(share, researcher, amount).ok()?;
        let until = Instant::now() + std::time::Duration::from_secs(seconds);
        claim.pin(until, &taken_back).ok().map(|()| (claim, taken_back))
    }

    #[test]
    fn a_pinned_claim_is_not_taken_back_until_its_time_is_over() {
        for (seconds, losses) in [(600, [false, true]), (0, [true, false])] {
            let share = FairShare::new(9, 5);
            let held = [pin(&share, "a", 4, seconds), take(&share, "b", 3).ok()];
            let _others = [("c", 2), ("d", 1)].map(|(who, n)| take(&share, who, n).unwrap());
            assert_eq!(held.each_ref().map(|it| it.as_ref().unwrap().1.is_cancelled()), losses);
        }
    }

    #[test]
    fn those_who_pin_all_that_they_may_leave_room_for_a_newcomer() {
        let (share, mut held) = (FairShare::new(384, 128), Vec::new());
        for greedy in ["a", "b", "c", "d"] {
            held.extend(std::iter::from_fn(|| pin(&share, greedy, 1, 600)));
        }
        assert_eq!(share.held(), 128 + 128 + 64 + 32);
        assert!(pin(&share, "newcomer", 16, 600).is_some());
    }

    #[test]
    fn when_all_is_taken_the_heaviest_loses_its_oldest_claim_but_equals_lose_nothing() {
        let share = FairShare::new(7, 4);
        let mut held = [("a", 3), ("b", 2), ("b", 2)].map(|(who, n)| take(&share, who, n).unwrap());
        assert_eq!(take(&share, "a", 1).err(), Some(Shortage::Shared));
        let _newcomer = take(&share, "c", 1).unwrap();
        assert_eq!(held.each_ref().map(|(_, lost)| lost.is_cancelled()), [false, true, false]);
        assert_eq!(held[1].0.resize(1), Err(Shortage::Shared));
        drop(held);
        assert_eq!(share.held(), 1);
    }
}
