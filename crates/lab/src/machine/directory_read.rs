//! Taking one read of the directory into the ledger. Where the two differ, the directory's word stands.

use std::sync::Arc;

use directory::{DepositPage, RecordedDeposit, extend_running_hash};

use super::inventory::Inventory;
use super::ledger::{Ledger, absent_from};
use super::protocol::Action;
use super::turn::Turn;

/// A read that is under way, with what the ledger had when it began. The read is linearizable, so
/// whatever of that its reply lacks has been lost.
pub struct DirectoryRead {
    after: u32,
    count: u32,
    running_hash: [u8; 32],
    retired: Arc<[u32]>,
}

/// How the ledger compares with what a read of the directory gave.
pub enum DirectoryVerdict {
    /// The ledger now has all that the page has.
    Agrees { has_lost: bool },
    /// The two differ in records that were not read. All must be, to find out where.
    OtherHistory,
    /// The two differ, but the ledger has changed meanwhile, and may be newer than the page.
    Overtaken,
}

impl DirectoryRead {
    /// The running hash vouches for the records that the ledger has. They are read again only to
    /// find where `histories_differ`.
    pub fn begin(ledger: &Ledger, histories_differ: bool, turn: &mut Turn) -> DirectoryRead {
        let (count, running_hash) = (ledger.count(), ledger.running_hash());
        let after = if histories_differ { 0 } else { count };
        turn.act(Action::Read { after });
        DirectoryRead { after, count, running_hash, retired: ledger.retired().clone() }
    }

    pub fn take_in(
        self,
        page: &mut DepositPage,
        inventory: &mut Inventory,
        turn: &mut Turn,
    ) -> DirectoryVerdict {
        let (ledger, records) = (inventory.ledger(), std::mem::take(&mut page.deposits));
        let extend = |hash, record: &RecordedDeposit| extend_running_hash(&hash, &record.digest);
        let base = ledger.running_hash_at(self.after.min(page.count));
        if base.map(|base| records.iter().fold(base, extend)) != Some(page.running_hash) {
            return DirectoryVerdict::OtherHistory;
        }
        let difference = ledger.first_difference(&records);
        if let Some(number) = difference {
            if ledger.running_hash() != self.running_hash {
                return DirectoryVerdict::Overtaken;
            }
            tracing::error!(deposit = number, "the directory has given a number to another file");
            inventory.truncate(number - 1, turn);
        }
        for record in records {
            assert!(inventory.append(record, turn), "the two have the same history");
        }
        inventory.ledger_mut().note_published(page.published);
        inventory.set_retired(&page.retired, turn);
        for &number in &page.withdrawn {
            let digest = inventory.ledger().record(number).map(|record| record.digest);
            inventory.withdraw(digest.expect("the ledger has all the page's records"));
        }
        let has_lost =
            self.count > page.count || !absent_from(&page.retired, &self.retired).is_empty();
        if has_lost || difference.is_some() {
            report_loss(turn);
        }
        DirectoryVerdict::Agrees { has_lost }
    }
}

pub fn report_loss(turn: &mut Turn) {
    tracing::error!("{}", directory::WENT_BACK);
    turn.act(Action::ReportLoss);
}
