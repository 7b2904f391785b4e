//! Keeps in the ledger that a context is lost. Otherwise only the directory's encrypted copy or a tip
//! says so, and a restore may take that away. The mark holds whatever number the file has or gets.

use directory::ContextVersion;
use library::Digest;

use super::chains::is_live;
use super::contexts::versions::copied;
use super::ledger::Ledger;
use super::marks::{Mark, name_of};

/// For a node that has heard the directory and its peers.
pub fn note(ledger: &mut Ledger) {
    require(ledger.contexts().lacking().clone(), ledger);
}

/// Those of the `versions` that the ledger lacks are lost. No curator was told of an uncopied one.
pub fn require(versions: impl IntoIterator<Item = (Digest, ContextVersion)>, ledger: &mut Ledger) {
    for (digest, version) in versions {
        let is_had = ledger.contexts().has(&digest, version);
        if copied(version) == version && !is_had && !ledger.is_withdrawn(&digest) {
            ledger.mark(Mark::LostContext(name_of(&digest), version));
            recall_one(digest, ledger);
        }
    }
}

/// For a ledger that has just been read, or has heard its peers.
pub fn recall(ledger: &mut Ledger) {
    for digest in Vec::from_iter(ledger.records_after(0).map(|it| it.digest)) {
        recall_one(digest, ledger);
    }
}

/// For a file that has just got its number.
pub fn recall_one(digest: Digest, ledger: &mut Ledger) {
    if let Some(version) = ledger.marks().lost_contexts(&digest).max()
        && ledger.record_of(&digest).is_some_and(|it| is_live(it, ledger))
    {
        ledger.contexts_mut().expect(digest, version);
    }
}
