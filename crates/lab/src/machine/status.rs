//! What the machine shows the rest of the node.

use std::sync::Arc;

use context::{ContextTable, DepositContext};
use directory::{Dispute, Era, RecordedDeposit};
use search::EraId;
use spectra::HistoryHash;

/// What searches may rely on. It goes with the index of the latest [`Event::Index`].
///
/// [`Event::Index`]: super::Event::Index
#[derive(Clone, Debug, Default, PartialEq)]
pub struct SearchStatus {
    /// The index holds every deposit from 1 to this that is not retired. It falls when damage is
    /// found.
    pub through: u32,
    /// For each record in the ledger, the hash up to it.
    pub hashes: Arc<Vec<HistoryHash>>,
    /// And its date.
    pub months: Arc<Vec<Option<spectra::Month>>>,
    /// The era of the directory in which these numbers mean the same, if that is known.
    pub era: Option<EraId>,
    /// In order of retirement.
    pub retired: Arc<[u32]>,
    /// The last so many of those are only a gateway's word, which the node must not pass on.
    pub hinted: usize,
    /// Every search must leave out the first so many of them. The rest are still in the index.
    pub retired_at_least: usize,
    pub health: Health,
    /// If there is one, the node is damaged and searches nothing.
    pub dispute: Option<Dispute>,
    /// The lab has lost something in a restore, so the node is damaged and vouches for nothing.
    pub has_open_loss: bool,
    /// The node has tried its peers for changes of the policy that it missed, and the lab has not
    /// left. Only then may it be linked to its leaves.
    pub may_serve: bool,
    /// It lacks a change of policy, and so searches nothing.
    pub has_lost_policy: bool,
    /// The node has checked its ledger, and erased what it had to.
    pub is_ready: bool,
    /// It has also numbered its generated deposits, and takes new ones.
    pub is_open: bool,
    /// None of the lab's other nodes answers, so no deposit can get its second copy.
    pub lacks_peer: bool,
    /// A search may rely on them only as far as the [lease](super::LabMachine::lease) says.
    pub contexts: Arc<ContextTable>,
    /// The ledger has been given the directory's names since the start.
    pub has_names: bool,
    /// Two eras of the directory, between which the lab has lost no number.
    pub vouches_for: Option<[Era; 2]>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Health {
    Sound,
    /// The node has not had all its lab's deposits since it started, or its index is being rebuilt.
    #[default]
    CatchingUp,
    /// A peer or the disk keeps the node from catching up.
    Stuck,
    /// A recorded deposit is lost, or a number is in dispute. Either waits for the operator.
    Damaged,
}

impl super::LabMachine {
    /// The numbers and digests of the live deposits that an earlier revision of the readers made.
    pub fn read_by_earlier_revisions(&self) -> Vec<(u32, [u8; 32])> {
        let ledger = self.services.inventory.ledger();
        let earlier = ledger.records_after(0).filter(|it| {
            it.reading.provenance.revision < spectra::Revision::CURRENT
                && !ledger.is_withdrawn(&it.digest)
                && !ledger.is_retired(it.number)
        });
        earlier.map(|it| (it.number, it.digest)).collect()
    }
}

/// One row of a curator's list of deposits.
pub struct ListedDeposit {
    pub record: RecordedDeposit,
    pub is_retired: bool,
    pub is_withdrawn: bool,
    pub is_lost: bool,
    /// Nothing if the node lacks the latest, or if nobody will see it.
    pub context: Option<DepositContext>,
    pub context_version: String,
}

/// What an operator is shown.
pub struct OperatorReport {
    pub recorded: u32,
    pub searchable_through: u32,
    /// Files without a number that may still get one, and those that get none unasked.
    pub unsettled: usize,
    pub set_aside: usize,
    pub lost: Vec<u32>,
    /// The deposits whose latest contexts the node lacks, and cannot decrypt.
    pub lost_contexts: Vec<u32>,
    /// Live deposits whose replacements 0.3.0 did not finish, each with its replacement.
    pub half_replaced: Vec<(u32, u32)>,
    /// Pairs of live replacements of one run, of which neither replaces the other.
    pub rivals: Vec<(u32, u32)>,
    pub has_left: bool,
    /// Why the node cannot get the deposits that it lacks.
    pub cannot_catch_up: Option<String>,
    pub cannot_erase: Option<String>,
    /// Why a restart would forget a part of the policy that is in force.
    pub cannot_save_policy: Option<String>,
    /// Why the node confirms no change.
    pub cannot_save_tip: Option<String>,
}
