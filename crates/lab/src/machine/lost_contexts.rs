//! Keeps in the ledger that a context is lost. Otherwise only the directory's encrypted copy says
//! so, and a restore may take that away.

use super::chains::is_live;
use super::contexts::versions::copied;
use super::ledger::Ledger;
use super::marks::{Mark, name_of};

/// For a node that has heard the directory and its peers. No curator was told of an uncopied version.
pub fn note(ledger: &mut Ledger) {
    for (digest, version) in ledger.contexts().lacking().clone() {
        if copied(version) == version && !ledger.is_withdrawn(&digest) {
            ledger.mark(Mark::LostContext(name_of(&digest), version));
        }
    }
}

/// For a ledger that has just been read, or has heard its peers.
pub fn recall(ledger: &mut Ledger) {
    let live = ledger.records_after(0).filter(|it| is_live(it, ledger));
    let noted = live.flat_map(|it| {
        ledger.marks().lost_contexts(&it.digest).map(move |version| (it.digest, version))
    });
    for (digest, version) in Vec::from_iter(noted) {
        ledger.contexts_mut().expect(digest, version);
    }
}
