//! Keeps the directory's encrypted copies of the names and contexts such that the lab can get them back.
//!
//! A node reads the names of all its records when it starts, while it already serves, and the contexts
//! come with them. It does so again in each new era, and gives back those that a restore has lost.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use directory::{DirectoryError, Era, RecordedDeposit};
use library::Digest;

use super::contexts::VersionedContext;
use super::contexts::versions::{Basis, changes, copied, uncopied};
use super::directory_reconciler::DirectoryReconciler;
use super::ledger::Ledger;
use super::protocol::{Action, NamesPage, ToSeal};
use super::rounds::{Rounds, Ticket};
use super::turn::{RETRY, Turn};

const WRITTEN_AT_ONCE: usize = 128;
/// A context that only a peer's key opens is tried again after this long, if no peer has sent it.
const READ_AGAIN_AFTER: Duration = Duration::from_secs(30);

#[derive(Default)]
pub struct ContextMirror {
    is_calling: bool,
    /// The era in which the names are being read, and the number up to which they have been.
    reading: Option<(Era, u32)>,
    reads: Rounds,
    /// The latest era in which all were read.
    read_in: Option<Era>,
    read_again_at: Option<Instant>,
    /// The era of a dispute that is about to be settled, and its number.
    dispute: Option<(Era, u32)>,
    /// The directory may lack the latest contexts of these deposits.
    due: BTreeSet<Digest>,
    writing: Vec<Digest>,
    retry_at: Option<Instant>,
    /// The latest read had records that could still be dropped, and put back without their contexts.
    is_provisional: bool,
    /// The latest read found the lab confirmed.
    has_found_confirmed: bool,
    /// The directory will never take the latest write.
    is_refused: bool,
}

impl ContextMirror {
    pub fn has_read(&self) -> bool {
        self.read_in.is_some()
    }

    pub fn has_found_confirmed(&self) -> bool {
        self.has_found_confirmed
    }

    pub fn is_reading(&self) -> bool {
        self.reading.is_some()
    }

    pub fn write(&mut self, digest: Digest) {
        self.due.insert(digest);
    }

    /// The era in which the directory has all that was to be [written](Self::write) for this deposit.
    pub fn written_in(&self, digest: &Digest) -> Option<Era> {
        self.read_in.filter(|_| !self.due.contains(digest) && !self.writing.contains(digest))
    }

    /// Reads the contexts of the directory's history, which differs from this `number` on.
    pub fn read_disputed(&mut self, era: Era, number: u32) -> Ticket {
        self.dispute = Some((era, number));
        self.read_again()
    }

    pub fn read_again(&mut self) -> Ticket {
        self.reads.ask()
    }

    pub fn has_failed_since(&self, time: Instant) -> bool {
        self.retry_at >= Some(time + RETRY)
    }

    pub fn has_read_for(&self, ticket: Ticket) -> bool {
        self.reads.outcome(ticket) == Some(true)
    }

    /// Whether the directory has got all that this read found it to lack, as far as it takes them.
    pub fn has_given_back(&self, ticket: Ticket) -> bool {
        self.has_read_for(ticket)
            && (self.is_refused || self.due.is_empty() && self.writing.is_empty())
    }

    /// The lab is confirmed, so its records are final.
    pub fn on_confirmed(&mut self) {
        if std::mem::take(&mut self.is_provisional) {
            self.reads.ask();
        }
    }

    /// `era` is the one in which the directory has all of the ledger's records, if that is known.
    pub fn step(&mut self, era: Option<Era>, ledger: &Ledger, turn: &mut Turn) {
        if self.is_calling || ledger.has_left() {
            return;
        }
        if self.dispute.take_if(|_| era.is_some()).is_some() {
            self.reading = None;
        }
        let Some(era) = era.or(self.dispute.map(|(era, _)| era)) else { return };
        if self.retry_at.is_some_and(|time| !turn.has_reached(time)) {
            return;
        }
        let lacks_some = !ledger.contexts().lacking().is_empty();
        let again_at = self.read_again_at.unwrap_or(turn.after(READ_AGAIN_AFTER));
        self.read_again_at = lacks_some.then_some(again_at);
        self.reading.take_if(|(it, _)| *it != era);
        let is_stale = self.read_in != Some(era) || lacks_some && turn.has_reached(again_at);
        if self.reading.is_none() && (is_stale || self.reads.is_awaited()) {
            self.reads.begin();
            self.reading = Some((era, self.dispute.map_or(0, |(_, number)| number - 1)));
        }
        if let Some((_, after)) = self.reading {
            self.is_calling = true;
            return turn.act(Action::ReadNames { after });
        }
        let all = std::iter::from_fn(|| self.due.pop_first()).filter_map(|it| to_seal(&it, ledger));
        let all = Vec::from_iter(all.take(WRITTEN_AT_ONCE));
        if !all.is_empty() {
            self.writing = all.iter().map(|it| it.record.digest).collect();
            self.is_calling = true;
            turn.act(Action::RecordContexts(era, all));
        }
    }

    pub fn on_read(
        &mut self,
        outcome: Result<NamesPage, DirectoryError>,
        ledger: &mut Ledger,
        reconciler: &mut DirectoryReconciler,
        turn: &Turn,
    ) {
        let (era, _) = self.reading.expect("only a read that began can end");
        self.is_calling = false;
        let NamesPage { page, contexts } = match outcome {
            Ok(names) if names.page.era == era => names,
            Ok(_) => return self.fail(DirectoryError::NewEra, reconciler, turn),
            Err(error) => return self.fail(error, reconciler, turn),
        };
        self.has_found_confirmed = page.is_confirmed;
        self.is_provisional |= !page.is_confirmed && page.published < ledger.count();
        let after = page.deposits.last().map_or(page.count, |last| last.number);
        let mut contexts = contexts.into_iter().peekable();
        for record in page.deposits {
            let (digest, theirs) = (record.digest, record.name.context_version());
            let is_disputed = self.dispute.is_some_and(|(_, number)| record.number >= number);
            let own = ledger.contexts().get(&digest).cloned();
            match (contexts.next_if(|it| it.digest == digest), own) {
                (Some(opened), Some(own)) if is_disputed => {
                    if opened.context != own.context {
                        tracing::warn!(
                            digest = library::hex(&digest),
                            "the two histories differ in this deposit's context; check it"
                        );
                    }
                    keep_most_changed(opened, own, ledger);
                }
                (Some(opened), _) => ledger.take_context(&opened),
                // The lab has lost the key, so the node seals its own copy. The directory would not
                // take that under a lower version.
                (None, Some(own)) if let Some(version) = theirs.filter(|&it| own.is(it)) => {
                    ledger.take_context(&VersionedContext { version, ..own });
                    self.due.insert(digest);
                }
                (None, _) => {}
            }
            let own = ledger.contexts().get(&digest).map(|it| it.version);
            self.due.extend((own > theirs).then_some(digest));
            ledger.contexts_mut().forget_uncopied(&digest);
            if let Some(version) =
                theirs.filter(|_| is_disputed && ledger.number_of(&digest).is_some())
            {
                ledger.contexts_mut().expect(digest, version);
            }
            ledger.take_name(record);
        }
        self.reading = (after < page.count).then_some((era, after));
        if self.reading.is_none() {
            self.reads.end(true);
            self.read_again_at = None;
            // A settlement changes the records within its era.
            self.read_in = Some(era).filter(|_| self.dispute.take().is_none());
        }
    }

    pub fn on_written(
        &mut self,
        outcome: Result<Vec<RecordedDeposit>, DirectoryError>,
        ledger: &mut Ledger,
        reconciler: &mut DirectoryReconciler,
        turn: &Turn,
    ) {
        let written = std::mem::take(&mut self.writing);
        self.is_calling = false;
        self.is_refused = matches!(outcome, Err(DirectoryError::Invalid(_)));
        match outcome {
            Ok(records) => records.into_iter().for_each(|record| ledger.take_name(record)),
            Err(error) => {
                self.due.extend(written);
                self.fail(error, reconciler, turn);
            }
        }
    }

    /// A new era may have begun.
    fn fail(&mut self, error: DirectoryError, reconciler: &mut DirectoryReconciler, turn: &Turn) {
        reconciler.on_mirror_failed(error, turn);
        self.retry_at = Some(turn.after(RETRY));
    }
}

fn to_seal(digest: &Digest, ledger: &Ledger) -> Option<ToSeal> {
    let record =
        ledger.record(ledger.number_of(digest)?).filter(|_| !ledger.is_withdrawn(digest))?;
    let context = ledger.contexts().get(digest).cloned();
    let lost = ledger.contexts().lacking().get(digest).copied().map(uncopied);
    let lost = lost.filter(|&lost| context.as_ref().is_none_or(|it| it.version < lost));
    Some(ToSeal { record: record.clone(), context: context.filter(|_| lost.is_none()), lost })
}

/// Two histories have counted their epochs apart, so those say nothing of which context is the later.
fn keep_most_changed(one: VersionedContext, other: VersionedContext, ledger: &mut Ledger) {
    let epoch = one.version.max(other.version);
    let mut kept = std::cmp::max_by_key(one, other, |it| (changes(it.version), it.version));
    if kept.version < epoch {
        kept.version = copied(ledger.contexts().next_version(Basis { epoch, known: kept.version }));
    }
    ledger.take_context(&kept);
}

#[cfg(test)]
mod tests {
    use directory::{ContextVersion, DepositPage, Reading, SealedName};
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
        let ledger = &mut ledger;
        let deposits = vec![record(SealedName::default())];
        let page = DepositPage { count: 1, deposits, era, ..DepositPage::default() };
        let page = NamesPage { page, contexts: Vec::new() };
        mirror.on_read(Ok(page), ledger, &mut Default::default(), &turn);
        !ledger.contexts().lacking().is_empty()
    }

    fn page_of(version: Option<ContextVersion>) -> NamesPage {
        let name = SealedName::of_parts(&[0; 60], version.map(|it| (it, &[][..])));
        let deposits =
            vec![RecordedDeposit { number: 1, digest: [1; 32], name, reading: Reading::of(1) }];
        let page = DepositPage { count: 1, deposits, ..DepositPage::default() };
        NamesPage { page, contexts: Vec::new() }
    }

    #[test]
    fn of_two_histories_the_context_that_was_changed_more_often_counts() {
        let context = |counter, text| VersionedContext {
            digest: [1; 32],
            version: ContextVersion { counter, author: 7 },
            context: context::DepositContext::decode(text).unwrap(),
        };
        let (given, corrected) = (context(9 << 32 | 2, "human"), context(3 << 32 | 4, "mouse"));
        for (own, theirs) in [(&given, &corrected), (&corrected, &given)] {
            let (mut mirror, mut turn) =
                (ContextMirror::default(), Turn::at(DualClockInstant::now()));
            let mut ledger = Ledger::default();
            let read = mirror.read_disputed(Era::default(), 1);
            mirror.step(None, &ledger, &mut turn);
            let page =
                NamesPage { contexts: vec![theirs.clone()], ..page_of(Some(theirs.version)) };
            let ledger = &mut ledger;
            ledger.take_context(own);
            mirror.on_read(Ok(page), ledger, &mut Default::default(), &turn);
            assert!(mirror.has_read_for(read));
            assert_eq!(ledger.contexts().get(&[1; 32]).unwrap().context, corrected.context);
        }
    }

    #[test]
    fn no_node_waits_for_an_unconfirmed_context_that_a_restore_has_lost() {
        assert_eq!([3, 4].map(is_still_lacking), [false, true]);
    }
}
