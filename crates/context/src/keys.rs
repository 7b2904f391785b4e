//! The deposits that each key finds, so that a filter costs what it names and not what a lab holds.

use std::collections::BTreeMap;
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;

use crate::vocabulary::keys_of_deposit;
use crate::{DepositContext, Field};

/// A table is copied at each deposit. Its copies share all but the few shards that have changed.
const SHARDS: u64 = 256;

/// Each key's bitmap of deposits, by the place of each word that is not zero.
type Shard = BTreeMap<(Field, Arc<str>, u32), u64>;

#[derive(Clone, Debug, Default)]
pub(crate) struct KeyIndex {
    shards: BTreeMap<u64, Arc<Shard>>,
    hasher: RandomState,
}

impl KeyIndex {
    /// Notes whether the deposit `has` this context.
    pub fn set(&mut self, deposit: u32, context: &DepositContext, has: bool) {
        for (field, value) in context.iter() {
            for key in keys_of_deposit(field, value) {
                let shard = Arc::make_mut(self.shards.entry(self.shard_of(&key)).or_default());
                let (place, bit) = ((field, key.into(), deposit / 64), 1 << (deposit % 64));
                let others = shard.get(&place).unwrap_or(&0) & !bit;
                match if has { others | bit } else { others } {
                    0 => shard.remove(&place),
                    word => shard.insert(place, word),
                };
            }
        }
    }

    /// Adds the deposits that the key finds to a bitmap, which has room for all.
    pub fn find(&self, field: Field, key: &str, words: &mut [u64]) {
        let Some(shard) = self.shards.get(&self.shard_of(key)) else { return };
        let key = Arc::<str>::from(key);
        for ((.., place), word) in shard.range((field, key.clone(), 0)..=(field, key, u32::MAX)) {
            words[*place as usize] |= word;
        }
    }

    fn shard_of(&self, key: &str) -> u64 {
        self.hasher.hash_one(key) % SHARDS
    }
}
