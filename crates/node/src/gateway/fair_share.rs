//! A bounded resource that researchers share, and that none of them can take from the others.
//!
//! Nobody may hold more than a fixed part. Several researchers together can still use it up, and
//! then whoever holds the most loses their oldest claim to somebody who holds less.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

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
    claims: BTreeMap<u64, (usize, CancellationToken)>,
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
        account.claims.insert(number, (0, taken_back.clone()));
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
        account.and_then(|it| it.claims.get(&self.number)).map_or(0, |(amount, _)| *amount)
    }

    /// Leaves `spare` of the researcher's own part for their other requests.
    pub fn resize_sparing(&mut self, amount: usize, spare: usize) -> Result<(), Shortage> {
        let mut accounts = self.accounts.lock();
        let account = accounts.by_researcher.get(&self.researcher).ok_or(Shortage::Shared)?;
        let (before, _) = *account.claims.get(&self.number).ok_or(Shortage::Shared)?;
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
        account.claims.entry(self.number).and_modify(|(held, _)| *held = amount);
        Ok(())
    }

    /// From now on, taking the claim back cancels this token instead.
    pub fn redirect(&mut self, taken_back: &CancellationToken) -> Result<(), Shortage> {
        let mut accounts = self.accounts.lock();
        let account = accounts.by_researcher.get_mut(&self.researcher).ok_or(Shortage::Shared)?;
        account.claims.get_mut(&self.number).ok_or(Shortage::Shared)?.1 = taken_back.clone();
        Ok(())
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        self.accounts.lock().release(&self.researcher, self.number);
    }
}

impl Accounts {
    fn take_back_from_one_above(&mut self, held: usize) -> Result<(), Shortage> {
        let above = self.by_researcher.iter().filter(|(_, account)| account.held > held);
        let (name, account) = above.max_by_key(|(_, each)| each.held).ok_or(Shortage::Shared)?;
        let oldest = account.claims.iter().find(|(_, (amount, _))| *amount > 0);
        let (&number, (_, taken_back)) = oldest.ok_or(Shortage::Shared)?;
        taken_back.cancel();
        self.release(&name.clone(), number);
        Ok(())
    }

    fn release(&mut self, researcher: &str, number: u64) {
        let Some(account) = self.by_researcher.get_mut(researcher) else { return };
        let Some((amount, _)) = account.claims.remove(&number) else { return };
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
