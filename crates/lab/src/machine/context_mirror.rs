//! Keeps the directory's encrypted copies of the contexts in line with the ledger's.
//!
//! A node reads the names of all its records when it starts, while it already serves, and the contexts
//! come with them. It does so again in each new era, and gives back those that a restore has lost.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use directory::{DepositPage, DirectoryError, Era};
use library::Digest;

use super::contexts::VersionedContext;
use super::directory_reconciler::DirectoryReconciler;
use super::ledger::Ledger;
use super::protocol::Action;
use super::turn::{RETRY, Turn};

const WRITTEN_AT_ONCE: usize = 128;
/// A context that only a peer's key opens is tried again after this long, if no peer has sent it.
const READ_AGAIN_AFTER: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct ContextMirror {
    is_calling: bool,
    /// The era in which the names are being read, and the number up to which they have been.
    reading: Option<(Era, u32)>,
    /// The latest era in which all were read.
    read_in: Option<Era>,
    read_again_at: Option<Instant>,
    /// The directory may lack the latest contexts of these deposits.
    due: BTreeSet<Digest>,
    writing: Vec<Digest>,
    retry_at: Option<Instant>,
}

impl ContextMirror {
    pub fn has_read(&self) -> bool {
        self.read_in.is_some()
    }

    pub fn write(&mut self, digest: Digest) {
        self.due.insert(digest);
    }

    /// The era in which the directory has all that was to be [written](Self::write) for this deposit.
    pub fn written_in(&self, digest: &Digest) -> Option<Era> {
        self.read_in.filter(|_| !self.due.contains(digest) && !self.writing.contains(digest))
    }

    /// `era` is the one in which the directory has all of the ledger's records, if that is known.
    pub fn step(&mut self, era: Option<Era>, ledger: &Ledger, turn: &mut Turn) {
        let Some(era) = era.filter(|_| !self.is_calling && !ledger.has_left()) else { return };
        if self.retry_at.is_some_and(|time| !turn.has_reached(time)) {
            return;
        }
        let lacks_some = !ledger.contexts().lacking().is_empty();
        let again_at = self.read_again_at.unwrap_or(turn.after(READ_AGAIN_AFTER));
        self.read_again_at = lacks_some.then_some(again_at);
        if self.read_in != Some(era) || lacks_some && turn.has_reached(again_at) {
            if self.has_read() && !lacks_some && ledger.contexts().lasting().next().is_none() {
                return;
            }
            let (_, after) = self.reading.filter(|(it, _)| *it == era).unwrap_or((era, 0));
            (self.reading, self.is_calling) = (Some((era, after)), true);
            return turn.act(Action::ReadNames { after });
        }
        let with_name = |digest: &Digest| {
            let record = ledger.record(ledger.number_of(digest)?)?;
            let context = ledger.contexts().get(digest).filter(|_| !ledger.is_withdrawn(digest))?;
            Some((record.name.clone(), context.clone()))
        };
        let due = std::iter::from_fn(|| self.due.pop_first()).filter_map(|it| with_name(&it));
        let due = Vec::from_iter(due.take(WRITTEN_AT_ONCE));
        if !due.is_empty() {
            (self.writing, self.is_calling) = (due.iter().map(|(_, it)| it.digest).collect(), true);
            turn.act(Action::RecordContexts(era, due));
        }
    }

    /// With the page come those of its contexts that this node can decrypt.
    pub fn on_read(
        &mut self,
        outcome: Result<(DepositPage, Vec<VersionedContext>), DirectoryError>,
        ledger: &mut Ledger,
        reconciler: &mut DirectoryReconciler,
        turn: &Turn,
    ) {
        let (era, _) = self.reading.expect("only a read that began can end");
        self.is_calling = false;
        let Some((page, opened)) = outcome.ok().filter(|(page, _)| page.era == era) else {
            return self.fail(reconciler, turn);
        };
        opened.iter().for_each(|context| ledger.take_context(context));
        let after = page.deposits.last().map_or(page.count, |last| last.number);
        for record in page.deposits {
            let own = ledger.contexts().get(&record.digest).map(|it| it.version);
            self.due.extend((own > record.name.context_version()).then_some(record.digest));
            ledger.contexts_mut().forget_uncopied(&record.digest);
            ledger.take_name(record);
        }
        self.reading = (after < page.count).then_some((era, after));
        if self.reading.is_none() {
            (self.read_in, self.read_again_at) = (Some(era), None);
        }
    }

    pub fn on_written(
        &mut self,
        outcome: Result<(), DirectoryError>,
        reconciler: &mut DirectoryReconciler,
        turn: &Turn,
    ) {
        let written = std::mem::take(&mut self.writing);
        self.is_calling = false;
        if outcome.is_err() {
            self.due.extend(written);
            self.fail(reconciler, turn);
        }
    }

    /// A new era may have begun.
    fn fail(&mut self, reconciler: &mut DirectoryReconciler, turn: &Turn) {
        reconciler.request();
        self.retry_at = Some(turn.after(RETRY));
    }
}

#[cfg(test)]
mod tests {
    use directory::{ContextVersion, Reading, RecordedDeposit, SealedName};
    use net::DualClockInstant;

    use super::*;

    /// The node has seen this version in the directory, which a restore has then lost.
    fn is_still_lacking(counter: u64) -> bool {
        let record =
            |name| RecordedDeposit { number: 1, digest: [1; 32], name, reading: Reading::of(1) };
        let (mut ledger, mut mirror) = (Ledger::default(), ContextMirror::default());
        let version = ContextVersion { counter, author: 7 };
        ledger.append(record(SealedName::of_parts(&[], Some((version, &[0; 28])))));

        let (era, mut turn) = (Era::numbered(2), Turn::at(DualClockInstant::now()));
        mirror.step(Some(era), &ledger, &mut turn);
        let deposits = vec![record(SealedName::default())];
        let page = DepositPage { count: 1, deposits, era, ..DepositPage::default() };
        mirror.on_read(Ok((page, Vec::new())), &mut ledger, &mut Default::default(), &turn);
        !ledger.contexts().lacking().is_empty()
    }

    #[test]
    fn no_node_waits_for_an_unconfirmed_context_that_a_restore_has_lost() {
        assert_eq!([3, 4].map(is_still_lacking), [false, true]);
    }
}
