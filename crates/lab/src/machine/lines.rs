//! A *line* is a deposit with its replacements. This says who belongs to one, and
//! [`line_keeper`](super::line_keeper) acts on that.
//!
//! A record names the deposit that it replaces by the start of its digest. One that deliberately
//! brings a withdrawn run back is a *revival*. It changes the last two of those bytes by the count
//! of the withdrawals that its curator has overruled, so that only a later one stops it.

use std::collections::BTreeSet;

use directory::RecordedDeposit;
use library::Digest;
use spectra::{ShortDigest, shorten};

use super::ledger::Ledger;
use super::line_marks::{LineMark, Note, Topic};
use super::refusal::Refusal;

/// The bytes of a digest that a revival leaves as they are.
type Stem = [u8; 14];

fn stem(digest: &[u8]) -> Stem {
    *digest.first_chunk().expect("even a short digest has 16 bytes")
}

/// The digest of the next reading of the same files. Stored deposits go by these digests, so this
/// must never change.
pub fn successor(digest: &Digest) -> Digest {
    blake3::derive_key("spectramesh replacement 1", digest)
}

/// What a revival of this deposit has in `replaces`, if it begins now.
pub fn next_revival(digest: &Digest, ledger: &Ledger) -> Option<ShortDigest> {
    let changed = |by: u16| (u128::from_be_bytes(shorten(digest)) ^ u128::from(by)).to_be_bytes();
    (1..=u16::MAX).map(changed).find(|it| !ledger.has_mark(LineMark::Closed(*it)))
}

pub fn is_live(record: &RecordedDeposit, ledger: &Ledger) -> bool {
    !ledger.is_withdrawn(&record.digest) && !ledger.is_retired(record.number)
}

/// What becomes of a file that has no number.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Fate {
    Numbered,
    /// What it replaces is withdrawn, and no mark says why: 0.3.0 did that, or this disk is old. A
    /// curator may have withdrawn the run, or this may be its only copy, whose record was dropped.
    /// So it is neither searched nor erased.
    Withheld,
    /// Only the file goes. Its digest stays free for a revival.
    Discarded,
}

/// An index of the ledger's records.
#[derive(Default)]
pub struct Lines {
    numbers: BTreeSet<(Stem, u32)>,
    /// Each with what it replaces first. After a dispute, that may have a higher number or none.
    replacements: BTreeSet<(Stem, u32)>,
    /// The replacements about which something may still have to be done.
    pub unfinished: BTreeSet<u32>,
    /// The ledger's truncations and its count, when it was last looked at.
    seen: (u64, u32),
}

impl Lines {
    pub fn update(&mut self, ledger: &Ledger) {
        if self.seen.0 != ledger.truncations() {
            *self = Lines::default();
        }
        for record in ledger.records_after(self.seen.1) {
            self.numbers.insert((stem(&record.digest), record.number));
            if let Some(replaces) = record.reading.provenance.replaces {
                self.replacements.insert((stem(&replaces), record.number));
                self.unfinished.insert(record.number);
            }
        }
        self.seen = (ledger.truncations(), ledger.count());
    }

    pub fn of<'a>(&'a self, ledger: &'a Ledger) -> LinesOf<'a> {
        LinesOf { index: self, ledger }
    }
}

/// The lines of one ledger.
#[derive(Clone, Copy)]
pub struct LinesOf<'a> {
    index: &'a Lines,
    ledger: &'a Ledger,
}

impl<'a> LinesOf<'a> {
    fn listed(
        self,
        list: &'a BTreeSet<(Stem, u32)>,
        stem: Stem,
    ) -> impl Iterator<Item = &'a RecordedDeposit> {
        list.range((stem, 0)..=(stem, u32::MAX)).filter_map(move |it| self.ledger.record(it.1))
    }

    /// The deposits that the notes on this topic name.
    pub fn noted_as(self, topic: Topic) -> impl Iterator<Item = &'a RecordedDeposit> {
        let padded = |note: Note, byte| std::array::from_fn(|at| *note.get(at).unwrap_or(&byte));
        let alike = move |it| {
            self.index.numbers.range((padded(it, 0), 0)..=(padded(it, u8::MAX), u32::MAX))
        };
        self.ledger.notes_on(topic).flat_map(alike).filter_map(move |it| self.ledger.record(it.1))
    }

    /// The new numbers of retired files, which the directory has yet to retire.
    pub fn to_retire_again(self) -> impl Iterator<Item = u32> {
        let live = self.noted_as(Topic::Retired).filter(move |it| is_live(it, self.ledger));
        live.map(|it| it.number)
    }

    /// The deposit that the file `new` replaces. A client chooses the digest of a run's sources, so
    /// several may begin alike.
    pub fn named_by(self, new: Digest, replaces: ShortDigest) -> Option<&'a RecordedDeposit> {
        let mut alike =
            self.listed(&self.index.numbers, stem(&replaces)).filter(|it| it.digest != new);
        let first = alike.next()?;
        alike.find(|old| successor(&old.digest) == new).or(Some(first))
    }

    fn stands(self, new: Digest, replaces: ShortDigest) -> bool {
        self.ledger.has_mark(LineMark::Published(new, replaces))
            && !self.ledger.has_mark(LineMark::Ended(replaces))
    }

    /// Whether a withdrawal or a retirement has come before this replacement was published.
    pub fn is_barred(self, new: Digest, replaces: ShortDigest) -> bool {
        self.ledger.has_mark(LineMark::Closed(replaces))
            && !self.stands(new, replaces)
            && self.named_by(new, replaces).is_none_or(|old| !is_live(old, self.ledger))
    }

    /// Whether another replacement of the same deposit got its number first, and the run lives on
    /// in that. Whoever could publish this one has the earlier record, so all nodes judge alike.
    pub fn is_outrun(self, new: Digest, replaces: ShortDigest) -> bool {
        let (ledger, own) = (self.ledger, self.ledger.number_of(&new).unwrap_or(u32::MAX));
        let Some(old) = self.named_by(new, replaces) else { return false };
        let is_meant = |file| ledger.has_mark(LineMark::Meant(file, replaces));
        let quicker = self.replacements(old.digest).filter(|it| {
            it.number < own
                && it.reading.provenance.replaces == Some(replaces)
                && is_meant(it.digest)
                && !self.was_kept_after(old, it.digest)
        });
        own > ledger.published()
            && is_meant(new)
            && !self.stands(new, replaces)
            && reach(quicker, |it| self.replacements(it.digest))
                .iter()
                .any(|it| is_live(it, ledger))
    }

    /// If this replacement lost to a quicker one, and was never searched: the reading of its run
    /// that is searched now.
    pub fn winner_over(self, own: &'a RecordedDeposit) -> Option<&'a RecordedDeposit> {
        let (ledger, replaces) = (self.ledger, own.reading.provenance.replaces?);
        if !ledger.is_withdrawn(&own.digest)
            || !ledger.has_mark(LineMark::Meant(own.digest, replaces))
            || ledger.has_mark(LineMark::Published(own.digest, replaces))
        {
            return None;
        }
        let rivals = self.rivals_of(own);
        let has_lost = (rivals.iter())
            .any(|it| it.number < own.number && it.reading.provenance.replaces == Some(replaces));
        let latest = self.searched_instead_of(own.digest).max_by_key(|it| it.number);
        latest.filter(|it| has_lost && rivals.contains(it))
    }

    /// Whether this unpublished record must stay so. A revival at a node of 0.3.0 looks like a barred
    /// replacement, and may get its receipt at any moment. Only a newer node leaves the mark.
    pub fn is_stopped(self, new: &RecordedDeposit) -> bool {
        new.reading.provenance.replaces.is_some_and(|replaces| {
            self.is_barred(new.digest, replaces)
                && self.ledger.has_mark(LineMark::Meant(new.digest, replaces))
        })
    }

    pub fn predecessor(self, new: &RecordedDeposit) -> Option<&'a RecordedDeposit> {
        self.named_by(new.digest, new.reading.provenance.replaces?)
    }

    /// Those that name this very deposit, in order of number.
    pub fn replacements(self, old: Digest) -> impl Iterator<Item = &'a RecordedDeposit> {
        let all = self.listed(&self.index.replacements, stem(&old));
        all.filter(move |new| self.predecessor(new).is_none_or(|it| it.digest == old))
    }

    /// Whether `new` is known to be the run of `old`, and no revival. 0.3.0 let a mistyped number
    /// name another run, so `replaces` alone does not prove it.
    pub fn is_reading_of(self, new: &RecordedDeposit, old: &RecordedDeposit) -> bool {
        let (own, name) = (new.reading.provenance, shorten(&old.digest));
        let is_of_old = |bytes| old.reading.provenance.was_converted_into(&bytes);
        own.replaces == Some(name)
            && (new.digest == successor(&old.digest)
                || own.was_converted_into(&name)
                || own.converted.is_some_and(is_of_old)
                || self.ledger.has_mark(LineMark::Meant(new.digest, name)))
    }

    fn takes_over(self, new: &RecordedDeposit, old: &RecordedDeposit) -> bool {
        self.is_reading_of(new, old) && !self.was_kept_after(old, new.digest)
    }

    /// Whether a curator has chosen to keep `old` since the file `new` was last sent.
    fn was_kept_after(self, old: &RecordedDeposit, new: Digest) -> bool {
        is_live(old, self.ledger) && !self.overrules(new, old)
    }

    fn overrules(self, new: Digest, old: &RecordedDeposit) -> bool {
        let is_overruled = |time| self.ledger.has_note(Topic::Overrules(new), time);
        self.ledger.notes_on(Topic::Kept(old.digest)).all(is_overruled)
    }

    /// A replacement that is searched beside a kept deposit [outruns](Self::is_outrun) no later one.
    /// If such a one has withdrawn that deposit, the first has replaced nothing, and gets no receipt
    /// while both are live.
    pub fn refuse_passed_over(self, new: Digest) -> Result<(), Refusal> {
        let ledger = self.ledger;
        let Some(own) = ledger.number_of(&new).and_then(|it| ledger.record(it)) else {
            return Ok(());
        };
        let is_passed = |old| !is_live(old, ledger) && !self.overrules(new, old);
        if !is_live(own, ledger) || !self.predecessor(own).is_some_and(is_passed) {
            return Ok(());
        }
        let is_searched = |it: &&RecordedDeposit| {
            (own.number..=ledger.published()).contains(&it.number) && is_live(it, ledger)
        };
        let rival = self.rivals_of(own).into_iter().find(is_searched);
        rival.map_or(Ok(()), |it| Err(Refusal::PassedOver { own: own.number, rival: it.number }))
    }

    /// See [`api::Removals::kept`].
    pub fn times_kept(self) -> u32 {
        let notes = |it: &RecordedDeposit| self.ledger.notes_on(Topic::Kept(it.digest)).count();
        self.ledger.records_after(0).map(notes).sum::<usize>() as u32
    }

    /// The deposit that `new` names, if a curator may have kept it since its sender had `seen` that count.
    pub fn kept_unseen(
        self,
        new: Digest,
        replaces: ShortDigest,
        seen: Option<u32>,
    ) -> Option<&'a RecordedDeposit> {
        let (seen, old) = (seen?, self.named_by(new, replaces)?);
        (self.was_kept_after(old, new) && self.times_kept() != seen).then_some(old)
    }

    /// Its predecessor, if it is known to have taken over from that.
    pub fn taken_over_by(self, new: &RecordedDeposit) -> Option<&'a RecordedDeposit> {
        self.predecessor(new).filter(|old| self.takes_over(new, old))
    }

    /// The deposits that this one is known to replace, however indirectly.
    pub fn earlier(self, own: &'a RecordedDeposit) -> Vec<&'a RecordedDeposit> {
        let later = self.later(own.digest);
        let is_earlier = |it: &&RecordedDeposit| it.number != own.number && !later.contains(it);
        self.same_run(own).into_iter().filter(is_earlier).collect()
    }

    /// All that have replaced this file, however indirectly, and its [rivals](Self::rivals_of),
    /// which may have been sent later.
    pub fn later(self, digest: Digest) -> Vec<&'a RecordedDeposit> {
        let mut later = reach(self.replacements(digest), |it| self.replacements(it.digest));
        if let Some(own) = self.ledger.number_of(&digest).and_then(|it| self.ledger.record(it)) {
            later.extend(self.rivals_of(own));
        }
        later.retain(|it| it.digest != digest);
        later
    }

    /// Those of the [later](Self::later) that are published and live.
    pub fn searched_later(self, digest: Digest) -> impl Iterator<Item = &'a RecordedDeposit> {
        let (later, ledger) = (self.later(digest).into_iter(), self.ledger);
        later.filter(move |it| it.number <= ledger.published() && is_live(it, ledger))
    }

    /// The published, live deposits that this file would double if it came back. They are the
    /// [later](Self::later), and all that a revival of an earlier reading has led to.
    pub fn searched_instead_of(self, digest: Digest) -> impl Iterator<Item = &'a RecordedDeposit> {
        let own = self.ledger.number_of(&digest).and_then(|it| self.ledger.record(it));
        let before = reach(own.and_then(|it| self.predecessor(it)), |it| self.predecessor(it));
        let line = before.into_iter().map(|it| it.digest).chain([digest]);
        line.flat_map(move |it| self.searched_later(it)).filter(move |it| it.digest != digest)
    }

    /// The readings of its run that neither replace it nor are replaced by it. Numbers do not tell
    /// which the curator sent last, since an abandoned upload gets one whenever its node returns.
    pub fn rivals_of(self, own: &'a RecordedDeposit) -> Vec<&'a RecordedDeposit> {
        let before = reach([own], |it| self.predecessor(it));
        let after = reach([own], |it| self.replacements(it.digest));
        let mut rivals = self.same_run(own);
        rivals.retain(|it| !before.contains(it) && !after.contains(it));
        rivals
    }

    /// The pairs of [rivals](Self::rivals_of) that are both searched, until a curator chooses.
    pub fn searched_rivals(self) -> Vec<(u32, u32)> {
        let ledger = self.ledger;
        let is_searched =
            |it: &&RecordedDeposit| it.number <= ledger.published() && is_live(it, ledger);
        let all = self.index.replacements.iter().filter_map(|it| ledger.record(it.1));
        let pairs = all.filter(is_searched).flat_map(|own| {
            self.rivals_of(own).into_iter().filter(is_searched).map(|it| (own.number, it.number))
        });
        pairs.filter(|(one, other)| one < other).collect()
    }

    fn same_run(self, own: &'a RecordedDeposit) -> Vec<&'a RecordedDeposit> {
        reach([own], |it| {
            let heirs = self.replacements(it.digest).filter(move |new| self.takes_over(new, it));
            heirs.chain(self.taken_over_by(it))
        })
    }

    pub fn fate(self, digest: Digest, replaces: Option<ShortDigest>) -> Fate {
        let ledger = self.ledger;
        let is_undecided = |it: &ShortDigest| {
            ledger.number_of(&digest).is_none()
                && !self.stands(digest, *it)
                && self.named_by(digest, *it).is_none_or(|old| !is_live(old, ledger))
        };
        let Some(replaces) = replaces.filter(is_undecided) else { return Fate::Numbered };
        let mut first = Digest::default();
        first[..replaces.len()].copy_from_slice(&replaces);
        let recorded = self.named_by(digest, replaces).map(|old| &old.digest);
        match recorded
            .or(ledger.withdrawn().range(first..).next())
            .filter(|old| shorten(old) == replaces)
        {
            _ if ledger.has_mark(LineMark::Closed(replaces)) => Fate::Discarded,
            Some(old) if self.searched_later(*old).next().is_none() => Fate::Withheld,
            Some(_) if self.is_outrun(digest, replaces) => Fate::Discarded,
            _ => Fate::Numbered,
        }
    }

    /// The live deposits that 0.3.0 has left, or a curator has kept, beside a published replacement
    /// which will not withdraw them. Each number comes with that replacement's.
    pub fn left_in_doubt(self) -> Vec<(u32, u32)> {
        let ledger = self.ledger;
        let pair = |&(_, number): &(Stem, u32)| {
            let new = ledger.record(number).filter(|_| number <= ledger.published())?;
            let old = self.predecessor(new).filter(|old| is_live(old, ledger))?;
            let is_decided = match is_live(new, ledger) {
                true => self.takes_over(new, old),
                false => ledger.has_mark(LineMark::Closed(shorten(&new.digest))),
            };
            (!is_decided).then_some((old.number, number))
        };
        self.index.replacements.iter().filter_map(pair).collect()
    }
}

/// The `first`, and all to which `next` leads from them.
fn reach<'a, Next: IntoIterator<Item = &'a RecordedDeposit>>(
    first: impl IntoIterator<Item = &'a RecordedDeposit>,
    next: impl Fn(&'a RecordedDeposit) -> Next,
) -> Vec<&'a RecordedDeposit> {
    let (mut left, mut seen, mut found) = (Vec::from_iter(first), BTreeSet::new(), Vec::new());
    while let Some(record) = left.pop() {
        if seen.insert(record.number) {
            found.push(record);
            left.extend(next(record));
        }
    }
    found
}
