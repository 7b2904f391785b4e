//! The parts of the machine that requests use and wait for.

use super::directory_reconciler::DirectoryReconciler;
use super::indexer::Indexer;
use super::inventory::Inventory;
use super::peers::Peers;
use super::policy::PolicyKeeper;
use super::publisher::Publisher;
use super::saver::LedgerSaver;

pub struct Services {
    pub inventory: Inventory,
    pub saver: LedgerSaver,
    pub policy: PolicyKeeper,
    pub peers: Peers,
    pub reconciler: DirectoryReconciler,
    pub publisher: Publisher,
    pub indexer: Indexer,
}
