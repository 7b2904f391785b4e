//! Keeps in the ledger that a context is lost. Otherwise only the directory's encrypted copy says
//! so, and a restore may take that away.

use directory::ContextVersion;

use super::contexts::versions::copied;
use super::ledger::Ledger;
use super::line_marks::{Note, Topic};

/// For a node that has heard the directory and its peers. No curator was told of an uncopied version.
pub fn note(ledger: &mut Ledger) {
    for (digest, version) in ledger.contexts().lacking().clone() {
        if copied(version) == version && !ledger.is_withdrawn(&digest) {
            let both = u128::from(version.author) << 64 | u128::from(version.counter);
            let note = *both.to_le_bytes().first_chunk().expect("a note is shorter");
            ledger.note(Topic::LostContext(digest), note);
        }
    }
}

/// For a ledger that has just been read, or has heard its peers.
pub fn recall(ledger: &mut Ledger) {
    let version = |note: Note| {
        let both = note.iter().rfold(0, |sum, byte| sum << 8 | u128::from(*byte));
        ContextVersion { counter: both as u64, author: (both >> 64) as u32 }
    };
    let live = ledger.records_after(0).filter(|it| !ledger.is_retired(it.number));
    let noted = live.flat_map(|it| {
        ledger.notes_on(Topic::LostContext(it.digest)).map(move |note| (it.digest, version(note)))
    });
    for (digest, version) in Vec::from_iter(noted) {
        ledger.contexts_mut().expect(digest, version);
    }
}
