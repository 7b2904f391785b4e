//! The parts of the machine that requests use and wait for.

use super::bar_mirror::BarMirror;
use super::context_mirror::ContextMirror;
use super::directory_reconciler::DirectoryReconciler;
use super::indexer::Indexer;
use super::inventory::Inventory;
use super::loss_marks::LossMarks;
use super::loss_reporter::LossReporter;
use super::marks::Mark;
use super::peers::Peers;
use super::policy::PolicyKeeper;
use super::policy_marks::PolicyMarks;
use super::publisher::Publisher;
use super::refusal::Refusal;
use super::saver::LedgerSaver;
use super::silent_peer::SilentPeer;
use super::sync_message::LedgerTrust;
use super::tip::TipKeeper;

pub struct Services {
    pub inventory: Inventory,
    pub bars: BarMirror,
    pub saver: LedgerSaver,
    pub policy: PolicyKeeper,
    pub policy_marks: PolicyMarks,
    pub loss_marks: LossMarks,
    pub loss_reporter: LossReporter,
    pub tip: TipKeeper,
    pub peers: Peers,
    pub silent_peer: SilentPeer,
    pub reconciler: DirectoryReconciler,
    pub publisher: Publisher,
    pub indexer: Indexer,
    pub mirror: ContextMirror,
    /// The highest that the mesh is known to have reached.
    pub level: u16,
    /// A generator has filled its log. Its disk may have no room for those deposits' hashes.
    pub is_prefilled: bool,
}

impl Services {
    /// See [`quorum`](super::quorum).
    pub fn has_caught_up(&self) -> bool {
        self.reconciler.is_reconciled()
            && self.mirror.has_read()
            && self.loss_reporter.has_checked_contexts()
    }

    /// Whether the directory takes a deposit on a condition.
    pub fn has_commits(&self) -> bool {
        self.level >= net::Level::THIRD
    }

    /// Whether it also takes a [`Proviso`](directory::Proviso).
    pub fn has_provisos(&self) -> bool {
        self.level >= net::Level::FOURTH
    }

    /// Has the ledger write what its readers understand. From level 17 this node cannot go back.
    pub fn choose_forms(&mut self) {
        let is_new = |peer| self.peers.version(peer).is_some_and(|it| it >= net::Level::THIRD);
        if self.has_commits() && self.peers.count() > 0 && (0..self.peers.count()).all(is_new) {
            self.inventory.ledger_mut().mark(Mark::Upgraded);
        }
        let (is_typed, has_earlier_readers) =
            (self.has_commits(), self.refuse_replacing().is_err());
        self.inventory.ledger_mut().set_forms(is_typed, has_earlier_readers);
    }

    /// A node of an earlier release could publish a replacement beside what it replaces.
    pub fn refuse_replacing(&self) -> Result<(), Refusal> {
        let is_upgraded =
            self.peers.count() == 0 || self.inventory.ledger().marks().has(Mark::Upgraded);
        match (self.has_commits(), self.peers.has_one_of_earlier_release()) {
            (false, _) => Err(Refusal::LevelTooLow),
            (true, true) => Err(Refusal::PeerTooOld),
            (true, false) if !is_upgraded => Err(Refusal::PeerUnheard),
            (true, false) => Ok(()),
        }
    }

    pub fn has_open_loss(&self) -> bool {
        self.reconciler.losses.open().next().is_some()
            || self.loss_marks.has_unread(self.inventory.ledger())
    }

    pub fn has_lost_context(&self, digest: &library::Digest) -> bool {
        self.mirror.has_read() && self.inventory.ledger().contexts().lacking().contains_key(digest)
    }

    pub fn standing(&self) -> LedgerTrust {
        let has_contexts =
            self.has_caught_up() && self.inventory.ledger().contexts().lacking().is_empty();
        LedgerTrust { has_contexts, ..self.reconciler.standing() }
    }
}
