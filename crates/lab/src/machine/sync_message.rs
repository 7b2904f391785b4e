//! What two nodes of a lab say to each other when they compare. Question and answer are alike.

use std::sync::Arc;

use directory::{Era, RecordedDeposit, extend_running_hash};
use library::Digest;
use search::{Decisions, PolicyVersion};
use serde::{Deserialize, Serialize};
use spectra::History;

use super::agreements::Agreement;
use super::checked_readings::surely_published;
use super::contexts::exchange::{ContextPage, ContextProgress};
use super::growing_list::GrowingList;
use super::ledger::Ledger;

const RECORDS_PER_MESSAGE: usize = 512;

/// How much a node knows, in few bytes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Summary {
    pub count: u32,
    pub running_hash: [u8; 32],
    /// This and the retired numbers mean something only to a node that has the same running hash.
    pub published: u32,
    pub retired: Arc<[u32]>,
    pub withdrawn_sum: Digest,
    pub has_left: bool,
    pub policy: PolicyVersion,
    pub contexts: ContextProgress,
}

/// How far a node's ledger can be relied on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LedgerTrust {
    /// It has all that was acknowledged before the node started. Until then it may be old.
    pub is_reconciled: bool,
    /// The era of the directory in which every number in it has the same meaning, if that is known.
    pub numbered_in: Option<Era>,
    /// It has every context that was confirmed before the node started.
    pub has_contexts: bool,
}

/// A node's summary, and what the receiver lacked when it last gave its own.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SyncMessage {
    pub summary: Summary,
    pub standing: LedgerTrust,
    /// In a question: the answer must not wait for the disk, and proves no copy.
    pub is_hurried: bool,
    /// In an answer: all that the summary says is on the sender's disk.
    pub is_saved: bool,
    /// In an answer: the sender holds or is receiving a file that has no number yet. If it is not
    /// reconciled: it suspects a loss that the directory has yet to hear of.
    pub holds_unsettled: bool,
    /// The count and the running hash of the records that come before `records`.
    pub base: (u32, [u8; 32]),
    /// They begin with those that the receiver has, and must compare.
    pub records: Vec<RecordedDeposit>,
    pub agreements: Vec<Agreement>,
    /// All bars, or nothing if the receiver seems to have the same. A link leaves out
    /// those that it has brought the receiver before.
    pub withdrawn: Option<GrowingList<Digest>>,
    /// All of them, or nothing if the receiver seems to have the same.
    pub decisions: Option<Box<Decisions>>,
    pub contexts: ContextPage,
}

impl SyncMessage {
    /// Whether it shows that its sender's records begin with these.
    pub(super) fn shows(&self, history: History) -> bool {
        let (base, hash) = self.base;
        let count = history.deposits.checked_sub(base);
        count.and_then(|it| self.records.get(..it as usize)).is_some_and(|records| {
            let hash = records.iter().fold(hash, |hash, it| extend_running_hash(&hash, &it.digest));
            History::shorten(&hash) == history.hash
        })
    }

    /// The ledger's part. A receiver that has not been heard yet gets only the summary.
    pub(super) fn of(
        ledger: &Ledger,
        standing: LedgerTrust,
        theirs: Option<&Summary>,
    ) -> SyncMessage {
        let summary = Summary {
            count: ledger.count(),
            running_hash: ledger.running_hash(),
            published: ledger.published(),
            retired: ledger.retired().clone(),
            withdrawn_sum: ledger.withdrawn_sum(),
            has_left: ledger.has_left(),
            policy: PolicyVersion::default(),
            contexts: ledger.contexts().held().progress().clone(),
        };
        let theirs = theirs.unwrap_or(&summary);
        let base = surely_published(theirs.count, theirs.published).min(ledger.count());
        SyncMessage {
            standing,
            is_hurried: false,
            is_saved: false,
            holds_unsettled: false,
            base: (base, ledger.running_hash_at(base).expect("it is within the count")),
            records: ledger.records_after(base).take(RECORDS_PER_MESSAGE).cloned().collect(),
            withdrawn: (theirs.withdrawn_sum != summary.withdrawn_sum)
                .then(|| ledger.bars().in_order().clone()),
            agreements: ledger.agreements().to_vec(),
            decisions: None,
            contexts: ledger.contexts().held().page_for(&theirs.contexts),
            summary,
        }
    }
}
