//! This crate's private decoders, for the targets in `fuzz/`.

use std::path::Path;

use net::DualClockInstant;
use search::Budgets;

use crate::access::budget_file;
use crate::machine::{Boot, Event, LabMachine, Request, RequestId};
pub use crate::replication::link::Message;
use crate::search_log::SearchLog;
use crate::storage::encrypted_names::EncryptedNames;
use crate::storage::ledger_file::LedgerFile;
use crate::storage::name_keys::NameKeys;
use crate::storage::policy_file;

/// What the nodes of one lab say to each other.
pub fn lab_messages(bytes: &[u8]) {
    let Ok(Message::Compare(theirs, ..)) = Message::decode(bytes) else { return };
    let names = EncryptedNames { keys: NameKeys::in_memory("key") };
    theirs.records.iter().for_each(|record| drop(names.open(record)));
    start_and_handle(Boot::default(), Event::Request(RequestId(0), Request::Compare(*theirs)));
}

fn start_and_handle(boot: Boot, event: Event) {
    let now = DualClockInstant::now();
    let mut machine = LabMachine::new(boot, now);
    machine.handle(event, now);
    machine.assert_consistent();
}

/// The folder holds a ledger, the days of a search log, and `budgets`.
pub fn lab_files(folder: &Path) {
    let ledger = LedgerFile::of(spectra::LabId(0), folder, &folder.join("policy.toml"));
    let (facts, is_ledger_whole) = ledger.read().unwrap_or_default();
    start_and_handle(Boot { facts, is_ledger_whole, ..Boot::default() }, Event::Timer);
    let _ = SearchLog::in_folder(folder.to_owned()).read(1);
    let mut budgets = Budgets::new(10, 0, 0);
    budgets.merge(budget_file::read(&folder.join("budgets")).unwrap_or_default());
    let _ = (budgets.used("a"), budgets.usage_since(0, 10));
}

pub fn policy_file(path: &Path) {
    let _ =
        policy_file::read(path).map(|read| read.merged(&read).policy(Default::default()).guard());
}
