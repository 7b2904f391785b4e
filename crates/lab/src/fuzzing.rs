//! This crate's private decoders, for the targets in `fuzz/`.

use std::path::Path;

use search::Budgets;

use crate::access::{budget_file, policy_file};
use crate::deposits::names::Names;
use crate::ledger::Ledger;
use crate::ledger::file::LedgerFile;
use crate::replication::link::Message;
use crate::search_log::SearchLog;

/// What the nodes of one lab say to each other.
pub fn lab_messages(bytes: &[u8]) {
    let (records, shared) = match Message::decode(bytes) {
        Ok(Message::Compare { news, shared, .. }) => (Vec::from_iter(news), shared),
        Ok(Message::Records { records, shared, .. }) => (records, shared),
        _ => return,
    };
    let mut ledger = Ledger::default();
    for record in records {
        Names::of_node("key").open(&record);
        let _ = ledger.learn(record);
    }
    ledger.learn_retired(&ledger.numbers_of(&shared.retired));
    ledger.learn_withdrawn(&shared.withdrawn);
    use_ledger(ledger);
}

fn use_ledger(mut ledger: Ledger) {
    let _ = (ledger.highest(), ledger.through(), ledger.unsearchable(), ledger.extent());
    let _ = (ledger.erasable(ledger.retired().len()), ledger.take_unsaved(false));
}

/// The folder holds a ledger, the days of a search log, and `budgets`.
pub fn lab_files(folder: &Path) {
    use_ledger(Ledger::from_facts(LedgerFile::open(folder).1));
    SearchLog::in_folder(folder.to_owned()).read(1);
    let (usage, mut budgets) = (budget_file::read(&folder.join("budgets")), Budgets::new(10, 0, 0));
    budgets.merge(usage);
    let _ = (budgets.used("a"), budgets.usage_since(0, 10));
}

pub fn policy_file(path: &Path) {
    let _ =
        policy_file::read(path).map(|read| read.merged(&read).policy(Default::default()).guard());
}
