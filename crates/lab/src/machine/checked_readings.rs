//! Which of the ledger's records need not be compared one by one.
//!
//! A deposit is its digest and its reading, but a running hash has only digests. After a restore, a
//! number may be given to another reading of the same run, and the two histories then have one hash.
//! So a node compares the records themselves: with a peer all that it does not know to be published,
//! and with the directory each until it has seen it published in the era that stands for it.

use directory::{DepositPage, Era};

use super::agreements::Agreement;

/// The ledger's file does not say which records are published. All but the last so many are taken
/// to be, since a record is published as soon as a second node has it.
const MOST_UNPUBLISHED: u32 = 256;

/// A node with these counts compares the records beyond this one with its peers'.
pub fn surely_published(count: u32, published: u32) -> u32 {
    published.max(count.saturating_sub(MOST_UNPUBLISHED)).min(count)
}

/// In this era, the directory had published the ledger's records up to `through`, with their readings.
#[derive(Default)]
pub struct CheckedReadings {
    era: Era,
    through: u32,
}

impl CheckedReadings {
    pub fn at_start(agreements: &[Agreement]) -> CheckedReadings {
        let of = |it: &Agreement| Self { era: it.era, through: surely_published(it.through, 0) };
        agreements.last().map(of).unwrap_or_default()
    }

    pub fn through(&self) -> u32 {
        self.through
    }

    /// Only for an era in which the lab is confirmed. Before that, its records may still be dropped.
    pub fn note(&mut self, era: Era, published: u32) {
        *self = CheckedReadings { era, through: published };
    }

    pub fn truncate(&mut self, count: u32) {
        self.through = self.through.min(count);
    }

    /// Whether a read may skip the records up to `after`. If not, the next one skips fewer.
    pub fn vouches_for(&mut self, after: u32, page: &DepositPage) -> bool {
        let skipped = after.min(page.count);
        let is_of_the_era = |number: &u32| [page.era, page.era_of(*number)].contains(&self.era);
        let vouched = (1..=skipped).rfind(is_of_the_era).unwrap_or(0);
        if vouched < skipped {
            self.truncate(vouched);
        }
        vouched == skipped
    }
}
