//! What a node knows of its lab's deposits and removals, and keeps across restarts.
//!
//! Every number here was given by the directory, whoever passed it on, and the numbers have no gap.
//! But the directory may since have been restored from a backup and given a number again. So two
//! lists of records are the same history only if their running hashes agree, and
//! [their readings](super::checked_readings) too.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use directory::{Era, RecordedDeposit, SealedName, VOLUME, extend_running_hash};
use library::Digest;
use spectra::{History, HistoryHash, Month};

use super::agreements::{Agreement, Agreements};
use super::bars::Bars;
use super::checked_readings::CheckedReadings;
use super::contexts::{Contexts, VersionedContext};
use super::marks::{Mark, Marks, earlier, name_of, start_of};

/// One line of the ledger file.
#[derive(Clone, Debug, PartialEq)]
pub enum Fact {
    /// The ledger has been checked against the directory. A file with a damaged line does not say so.
    Joined,
    Recorded(RecordedDeposit),
    Agreed(Agreement),
    Retired(u32),
    /// Below level 17 it may be a packed mark.
    Withdrawn(Digest),
    Marked(Mark),
    Left,
    Context(VersionedContext),
}

#[derive(Default)]
pub struct Ledger {
    /// Deposit `n` is at `n - 1`, with the running hash up to it.
    records: Vec<(RecordedDeposit, [u8; 32])>,
    /// Those hashes as pins name them, which searches share.
    hashes: Arc<Vec<HistoryHash>>,
    /// The records' dates, likewise.
    months: Arc<Vec<Option<Month>>>,
    /// Whether each record's file is withdrawn, for those who go through them all.
    are_withdrawn: Vec<bool>,
    numbers: HashMap<Digest, u32>,
    /// The directory is known to have published so many of the records. Only the tip saves that.
    published: u32,
    /// The file has had so many of them. This node has published no other.
    saved: u32,
    /// In the order in which the directory retired them.
    retired: Arc<[u32]>,
    retired_set: BTreeSet<u32>,
    /// By digest, so that a withdrawal holds whatever number the file has or gets. It only grows.
    withdrawn: BTreeSet<Digest>,
    marks: Marks,
    bars: Bars,
    /// The file gets marks as such, and not packed.
    is_typed: bool,
    /// The file may have packed ones.
    has_packed: bool,
    /// A node of release 0.4 may get the marks.
    has_earlier_readers: bool,
    agreements: Agreements,
    pub checked: CheckedReadings,
    contexts: Contexts,
    has_joined: bool,
    has_left: bool,
    /// How often records were dropped.
    truncations: u64,
    unsaved: Vec<Fact>,
    /// The bars that no write is known to have put into the file.
    unsaved_bars: BTreeSet<Digest>,
    /// The file is damaged, or something was dropped or reordered, which appending cannot say.
    needs_rewrite: bool,
    /// The withdrawn deposits whose contexts the file may have. Only a rewrite erases one.
    unerased_contexts: BTreeSet<Digest>,
}

impl Ledger {
    /// A file that is not `is_whole` has lost lines. What depends on a lost line is dropped too.
    pub fn from_facts(facts: Vec<Fact>, is_whole: bool) -> Ledger {
        let (mut ledger, mut records, mut retired) = (Ledger::default(), BTreeMap::new(), vec![]);
        let withdrawn = BTreeSet::from_iter(facts.iter().filter_map(|fact| match fact {
            Fact::Withdrawn(digest) => Some(*digest),
            _ => None,
        }));
        for fact in facts {
            match fact {
                Fact::Joined => ledger.join(),
                Fact::Recorded(record) => drop(records.insert(record.number, record)),
                Fact::Agreed(it) => drop(ledger.agreements.note(it.era, &it.earlier, it.through)),
                Fact::Retired(number) => retired.push(number),
                Fact::Withdrawn(bar) => {
                    ledger.has_packed |= Mark::unpack(&bar).is_some();
                    ledger.take_bar(bar);
                }
                Fact::Marked(mark) => drop(ledger.insert(mark)),
                Fact::Left => drop(ledger.leave()),
                Fact::Context(it) if withdrawn.contains(&it.digest) => {
                    ledger.unerased_contexts.insert(it.digest);
                }
                Fact::Context(context) => ledger.take_context(&context),
            }
        }
        let (listed, mut seen) = (records.len() + retired.len(), BTreeSet::new());
        records.into_values().for_each(|record| _ = ledger.append(record));
        retired.retain(|&number| ledger.record(number).is_some() && seen.insert(number));
        ledger.set_retired(&retired);
        ledger.unsaved.clear();
        ledger.note_saved();
        let lacks_agreed = ledger.agreements().iter().any(|it| it.through > ledger.count());
        ledger.agreements.truncate(ledger.count());
        ledger.checked = CheckedReadings::at_start(ledger.agreements());
        ledger.needs_rewrite =
            !is_whole || lacks_agreed || ledger.records.len() + retired.len() < listed;
        ledger
    }

    pub fn has_unsaved(&self) -> bool {
        self.needs_rewrite || !self.unsaved.is_empty()
    }

    pub fn has_withdrawn_context(&self) -> bool {
        !self.unerased_contexts.is_empty()
    }

    /// Has the next write replace the file.
    pub fn rewrite(&mut self) {
        self.needs_rewrite = true;
    }

    pub fn set_forms(&mut self, is_typed: bool, has_earlier_readers: bool) {
        (self.is_typed, self.has_earlier_readers) = (is_typed, has_earlier_readers);
        self.needs_rewrite |= is_typed && std::mem::take(&mut self.has_packed);
    }

    /// Whether the mesh has level 17.
    pub fn is_typed(&self) -> bool {
        self.is_typed
    }

    /// The facts that the file lacks, and whether they replace it.
    pub fn take_unsaved(&mut self) -> (Vec<Fact>, bool) {
        let (mut facts, replaces) = self.take_typed();
        for fact in facts.iter_mut().filter(|_| !self.is_typed) {
            if let Fact::Marked(mark) = fact {
                (*fact, self.has_packed) = (Fact::Withdrawn(mark.packed()), true);
            }
        }
        (facts, replaces)
    }

    fn take_typed(&mut self) -> (Vec<Fact>, bool) {
        let mut unsaved = std::mem::take(&mut self.unsaved);
        // A power cut may keep only the start, and must leave no record without its context. Nor may it
        // leave a withdrawal without the version of the context that it erases.
        unsaved.sort_by_key(|fact| match fact {
            Fact::Context(_) => 0,
            Fact::Marked(Mark::LostContext(..)) => 1,
            _ => 2,
        });
        if !std::mem::take(&mut self.needs_rewrite) {
            return (unsaved, false);
        }
        self.unerased_contexts.clear();
        let all = (self.has_joined.then_some(Fact::Joined).into_iter())
            .chain(self.records_after(0).cloned().map(Fact::Recorded))
            .chain(self.agreements().iter().cloned().map(Fact::Agreed))
            .chain(self.retired.iter().copied().map(Fact::Retired))
            .chain(self.withdrawn.iter().copied().map(Fact::Withdrawn))
            .chain(self.marks.all().map(Fact::Marked))
            .chain(self.contexts.lasting().cloned().map(Fact::Context))
            .chain(self.has_left.then_some(Fact::Left));
        (all.collect(), true)
    }

    /// The file has all that was [taken](Self::take_unsaved).
    pub fn note_saved(&mut self) {
        let later = self.unsaved.iter().filter_map(|fact| match fact {
            Fact::Withdrawn(digest) => Some(*digest),
            Fact::Marked(mark) => Some(mark.packed()),
            _ => None,
        });
        self.unsaved_bars = later.collect();
        let new = self.unsaved.iter().filter(|fact| matches!(fact, Fact::Recorded(_))).count();
        self.saved = self.saved.max(self.count().saturating_sub(new as u32));
    }

    /// No later record is known to be on any disk. So in a lab of one node, no answer has counted one.
    pub fn perhaps_published(&self) -> u32 {
        self.saved.max(self.published)
    }

    /// Whether a restart would forget this [bar](Self::bars).
    pub fn is_unsaved(&self, digest: &Digest) -> bool {
        self.unsaved_bars.contains(digest)
    }

    /// Takes in the next record or a known one, and says no to any other.
    pub fn append(&mut self, mut record: RecordedDeposit) -> bool {
        if self.is_withdrawn(&record.digest) {
            record.name = SealedName::default();
        }
        let (digest, version) = (record.digest, record.name.context_version());
        match self.number_of(&record.digest) {
            Some(_) if !self.has_record(&record) => return false,
            Some(number) => self.amend(number as usize - 1, record),
            None if record.number == self.count() + 1 => {
                let hash = extend_running_hash(&self.running_hash(), &record.digest);
                self.numbers.insert(record.digest, record.number);
                self.unsaved.push(Fact::Recorded(record.clone()));
                Arc::make_mut(&mut self.hashes).push(History::shorten(&hash));
                Arc::make_mut(&mut self.months).push(record.reading.month);
                self.contexts.note_number(&digest, record.number);
                self.are_withdrawn.push(self.withdrawn.contains(&digest));
                self.records.push((record, hash));
            }
            _ => return false,
        }
        version.into_iter().for_each(|version| self.contexts.expect(digest, version));
        true
    }

    /// A file that was recorded again after a restore may have two dates, and keeps the earlier.
    fn amend(&mut self, place: usize, mut record: RecordedDeposit) {
        let held = &mut self.records[place].0;
        record.reading.month = held.reading.month.into_iter().chain(record.reading.month).min();
        if held.reading.month != record.reading.month {
            held.reading.month = record.reading.month;
            (Arc::make_mut(&mut self.months)[place], self.needs_rewrite) =
                (held.reading.month, true);
        }
        // The file has no names, so they come later.
        if !record.name.0.is_empty() {
            *held = record;
        }
    }

    /// Takes the name of a record that the ledger has, unless it was withdrawn.
    pub fn take_name(&mut self, record: RecordedDeposit) {
        let number = record.number;
        if self.number_of(&record.digest) == Some(number) && !self.append(record) {
            // The directory has another reading, which the next read must not skip.
            self.checked.truncate(number - 1);
        }
    }

    /// Drops the records beyond `count`, and returns their digests. Their retirements stay, by
    /// digest.
    pub fn truncate(&mut self, count: u32) -> Vec<Digest> {
        let is_retired =
            |it: &&RecordedDeposit| self.is_retired(it.number) && !self.is_withdrawn(&it.digest);
        let retired = self.records_after(count).filter(is_retired).map(|it| it.digest);
        Vec::from_iter(retired).into_iter().for_each(|file| self.mark_retired(&file));
        let dropped = self.records.drain(count as usize..).map(|(record, _)| record.digest);
        let dropped = Vec::from_iter(dropped);
        dropped.iter().for_each(|digest| _ = self.numbers.remove(digest));
        self.retired = self.retired.iter().copied().filter(|&number| number <= count).collect();
        self.retired_set.retain(|&number| number <= count);
        (self.published, self.saved) = (self.published.min(count), self.saved.min(count));
        self.agreements.truncate(count);
        self.checked.truncate(count);
        self.contexts.truncate(count, &dropped);
        self.are_withdrawn.truncate(count as usize);
        Arc::make_mut(&mut self.hashes).truncate(count as usize);
        Arc::make_mut(&mut self.months).truncate(count as usize);
        (self.truncations, self.needs_rewrite) = (self.truncations + 1, true);
        dropped
    }

    /// See [`Agreement`].
    pub fn note_agreement(&mut self, era: Era, earlier: &[Era], through: u32) {
        let news = self.agreements.note(era, earlier, through.min(self.count()));
        self.unsaved.extend(news.map(Fact::Agreed));
    }

    pub fn agreements(&self) -> &[Agreement] {
        self.agreements.all()
    }

    /// Says whether that was news.
    pub fn note_published(&mut self, count: u32) -> bool {
        assert!(count <= self.count(), "only what is recorded is published");
        let before = self.published;
        self.published = before.max(count);
        count > before
    }

    /// The deposits of a tip were published, if they are these.
    pub fn note_tip(&mut self, tip: Option<History>) {
        if let Some(known) = tip.filter(|it| self.history_at(it.deposits) == Some(*it)) {
            self.note_published(known.deposits);
        }
    }

    /// Takes over a list that has all of this one's, and returns the numbers that are new.
    /// Any other list is older, or from a directory that has yet to be repaired.
    pub fn set_retired(&mut self, retired: &[u32]) -> Vec<u32> {
        if self.retired.starts_with(retired) {
            return Vec::new();
        }
        let later = retired.strip_prefix(&self.retired[..]);
        let unknown = later.unwrap_or(retired).iter().copied().filter(|&it| !self.is_retired(it));
        let new = BTreeSet::from_iter(unknown);
        if retired.len() != self.retired.len() + new.len()
            || new.iter().any(|&number| self.record(number).is_none())
            || !absent_from(retired, &self.retired).is_empty()
        {
            return Vec::new();
        }
        match later {
            Some(later) => self.unsaved.extend(later.iter().copied().map(Fact::Retired)),
            None => self.needs_rewrite = true,
        }
        self.retired = retired.into();
        self.retired_set.extend(&new);
        debug_assert!(self.retired_set.len() == retired.len());
        new.into_iter().collect()
    }

    /// Says whether that was news.
    pub fn withdraw(&mut self, digest: Digest) -> bool {
        if !self.withdrawn.insert(digest) {
            return false;
        }
        self.bars.insert(digest);
        if let Some(number) = self.number_of(&digest) {
            self.records[number as usize - 1].0.name = SealedName::default();
            self.are_withdrawn[number as usize - 1] = true;
        }
        self.unsaved.push(Fact::Withdrawn(digest));
        self.unsaved_bars.insert(digest);
        self.unerased_contexts.extend(self.contexts.withdraw(digest).then_some(digest));
        true
    }

    pub fn mark(&mut self, mark: Mark) {
        self.insert(mark);
        if let Some(earlier) = earlier::form_of(mark).filter(|_| self.has_earlier_readers) {
            self.insert(earlier);
        }
    }

    pub fn mark_retired(&mut self, file: &Digest) {
        self.mark(Mark::Retired(if self.has_earlier_readers {
            start_of(file)
        } else {
            name_of(file)
        }));
    }

    fn insert(&mut self, mark: Mark) -> bool {
        let is_new = self.marks.insert(mark);
        if is_new {
            let bar = mark.packed();
            self.bars.insert(bar);
            self.unsaved.push(Fact::Marked(mark));
            self.unsaved_bars.insert(bar);
        }
        is_new
    }

    pub fn marks(&self) -> &Marks {
        &self.marks
    }

    pub fn bars(&self) -> &Bars {
        &self.bars
    }

    pub fn bar_count(&self) -> usize {
        self.marks.count() + self.withdrawn.len()
    }

    /// Says whether that was news.
    pub fn take_bar(&mut self, bar: Digest) -> bool {
        match Mark::unpack(&bar) {
            Some(mark) => self.insert(mark),
            None => self.withdraw(bar),
        }
    }

    pub fn contexts(&self) -> &Contexts {
        &self.contexts
    }

    /// Only for changes that concern no deposit.
    pub fn contexts_mut(&mut self) -> &mut Contexts {
        &mut self.contexts
    }

    /// Keeps it, unless a later one is known.
    pub fn take_context(&mut self, new: &VersionedContext) {
        if !self.contexts.take(new, self.number_of(&new.digest)) {
            return;
        }
        if self.is_withdrawn(&new.digest) {
            self.contexts.withdraw(new.digest);
        } else {
            self.unsaved.push(Fact::Context(new.clone()));
        }
    }

    /// For a file that has no number.
    pub fn discard_context(&mut self, digest: &Digest) {
        self.contexts.discard(digest);
        self.needs_rewrite = true;
    }

    /// No search counts the `expired` deposits any more.
    pub fn erase_contexts(&mut self, expired: &BTreeSet<u32>) {
        for digest in self.contexts.erase(expired, |digest| self.numbers.get(digest).copied()) {
            self.needs_rewrite |= self.unerased_contexts.contains(&digest);
        }
    }

    /// Until a withdrawal has ended its links, a replacement may come back from a lost history. If the
    /// context is erased by then, this tells whether that has missed a correction.
    pub fn note_erased_contexts(&mut self) {
        for (digest, version) in self.contexts.of_closing(&self.marks) {
            if self.is_typed {
                self.mark(Mark::LostContext(name_of(&digest), version));
            }
        }
    }

    pub fn join(&mut self) {
        self.unsaved.extend((!self.has_joined).then_some(Fact::Joined));
        self.has_joined = true;
    }

    /// Says whether that was news.
    pub fn leave(&mut self) -> bool {
        self.unsaved.extend((!self.has_left).then_some(Fact::Left));
        !std::mem::replace(&mut self.has_left, true)
    }

    pub fn count(&self) -> u32 {
        self.records.len() as u32
    }

    pub fn published(&self) -> u32 {
        self.published
    }

    pub fn record(&self, number: u32) -> Option<&RecordedDeposit> {
        Some(&self.records.get(number.checked_sub(1)? as usize)?.0)
    }

    pub fn records_after(&self, number: u32) -> impl Iterator<Item = &RecordedDeposit> {
        self.records.iter().skip(number as usize).map(|(record, _)| record)
    }

    pub fn number_of(&self, digest: &Digest) -> Option<u32> {
        self.numbers.get(digest).copied()
    }

    pub fn record_of(&self, digest: &Digest) -> Option<&RecordedDeposit> {
        self.record(self.number_of(digest)?)
    }

    pub fn running_hash(&self) -> [u8; 32] {
        self.records.last().map_or([0; 32], |(_, hash)| *hash)
    }

    pub fn hashes(&self) -> &Arc<Vec<HistoryHash>> {
        &self.hashes
    }

    pub fn months(&self) -> &Arc<Vec<Option<Month>>> {
        &self.months
    }

    /// The running hash of the first `count` records, if there are so many.
    pub fn running_hash_at(&self, count: u32) -> Option<[u8; 32]> {
        let Some(place) = count.checked_sub(1) else { return Some([0; 32]) };
        Some(self.records.get(place as usize)?.1)
    }

    /// The first `count` records as pins name them, if there are so many.
    pub fn history_at(&self, count: u32) -> Option<History> {
        Some(History { deposits: count, hash: History::shorten(&self.running_hash_at(count)?) })
    }

    /// The running hash of as many of the directory's volumes as are known to lack this digest.
    pub fn checked_without(&self, digest: &Digest) -> [u8; 32] {
        let count = self.number_of(digest).map_or(self.count(), |number| number - 1);
        self.running_hash_at(count - count % VOLUME).expect("the ledger has so many")
    }

    /// Whatever its name is.
    pub fn has_record(&self, record: &RecordedDeposit) -> bool {
        let is_same = |own: &RecordedDeposit| {
            own.digest == record.digest && own.reading.provenance == record.reading.provenance
        };
        self.record(record.number).is_some_and(is_same)
    }

    pub fn retired(&self) -> &Arc<[u32]> {
        &self.retired
    }

    pub fn is_retired(&self, number: u32) -> bool {
        self.retired_set.contains(&number)
    }

    pub fn withdrawn(&self) -> &BTreeSet<Digest> {
        &self.withdrawn
    }

    pub fn withdrawn_sum(&self) -> Digest {
        self.bars.sum()
    }

    pub fn is_withdrawn(&self, digest: &Digest) -> bool {
        self.withdrawn.contains(digest)
    }

    /// Whether the ledger has this record, and its file is withdrawn.
    pub fn is_withdrawn_number(&self, number: u32) -> bool {
        let place = (number as usize).wrapping_sub(1);
        let is_withdrawn = self.are_withdrawn.get(place) == Some(&true);
        debug_assert_eq!(
            is_withdrawn,
            self.record(number).is_some_and(|it| self.is_withdrawn(&it.digest))
        );
        is_withdrawn
    }

    pub fn has_joined(&self) -> bool {
        self.has_joined
    }

    pub fn has_left(&self) -> bool {
        self.has_left
    }

    pub fn truncations(&self) -> u64 {
        self.truncations
    }
}

/// Those of `numbers` that `others` lacks, in their order.
pub fn absent_from(others: &[u32], numbers: &[u32]) -> Vec<u32> {
    if others.starts_with(numbers) {
        return Vec::new();
    }
    // Nearly always, one list is the other with a few more at its end.
    let later = numbers.strip_prefix(others).unwrap_or(numbers);
    if later.len() <= 32 {
        return later.iter().copied().filter(|number| !others.contains(number)).collect();
    }
    let others = BTreeSet::from_iter(others);
    later.iter().copied().filter(|number| !others.contains(number)).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record(number: u32) -> RecordedDeposit {
        let (digest, name) = ([number as u8; 32], SealedName::default());
        RecordedDeposit { number, digest, name, reading: directory::Reading::of(1) }
    }

    #[test]
    fn a_number_keeps_its_digest_a_digest_its_number_and_there_is_no_gap() {
        let mut ledger = Ledger::default();
        assert!(ledger.append(record(1)) && ledger.append(record(1)));
        let other_bytes = RecordedDeposit { digest: [9; 32], ..record(1) };
        let other_number = RecordedDeposit { number: 2, ..record(1) };
        let mut other_reading = record(1);
        other_reading.reading.provenance.entries = Some([9; 16]);
        for refused in [other_bytes, other_reading, other_number, record(0), record(3)] {
            assert!(!ledger.append(refused));
        }
    }

    #[test]
    fn a_record_keeps_the_earliest_date_that_it_has_come_with() {
        let dated = |month| {
            let mut record = record(1);
            record.reading.month = Month::new(2026, month);
            record
        };
        let mut ledger = Ledger::default();
        for record in [record(1), dated(12), dated(11), record(1), dated(12)] {
            assert!(ledger.append(record));
        }
        let read = Ledger::from_facts(ledger.take_unsaved().0, true);
        assert!([ledger, read].iter().all(|it| it.months()[..] == [Month::new(2026, 11)]));
    }

    #[test]
    fn a_file_is_read_in_any_order_up_to_its_first_gap() {
        let records = [2, 1, 4].map(|number| Fact::Recorded(record(number)));
        let facts = records.into_iter().chain([Fact::Retired(4), Fact::Retired(2)]).collect();
        let mut ledger = Ledger::from_facts(facts, true);
        assert_eq!((ledger.count(), &ledger.retired()[..]), (2, &[2][..]));
        assert!(ledger.take_unsaved().1, "the file must be written again");
    }

    #[test]
    fn the_marks_of_release_0_4_are_typed_at_level_17_and_stay_the_same_for_peers() {
        let of_policy = "000000006c696e6557af58b6f4decf05e07c6eae661ffc740000000000000001";
        let of_policy = Digest::from(blake3::Hash::from_hex(of_policy).unwrap());
        let closed = earlier::form_of(Mark::Closed([1; 16])).unwrap();
        let bars = [of_policy, closed.packed(), [7; 32]];
        let mut old = Ledger::from_facts(bars.map(Fact::Withdrawn).into(), true);
        old.set_forms(false, true);
        old.mark(Mark::Kept([2; 16]));
        let kept = Fact::Withdrawn(Mark::Kept([2; 16]).packed());
        assert_eq!(old.take_unsaved(), (vec![kept], false));

        old.set_forms(true, false);
        let (facts, replaces) = old.take_unsaved();
        assert!(replaces && facts[1..].iter().all(|it| matches!(it, Fact::Marked(_))));
        let mut new = Ledger::from_facts(facts, true);
        new.set_forms(true, false);
        assert!(!new.has_unsaved() && new.withdrawn().iter().eq(&[[7; 32]]));
        assert!(new.marks().has(Mark::Closed([1; 16])));
        assert!(new.marks().policy_changes().map(|it| it.number).eq([1]));
        assert!(bars.iter().all(|bar| new.bars().contains(bar)));
        assert_eq!(new.withdrawn_sum(), old.withdrawn_sum());
    }

    proptest::proptest! {
        #[test]
        fn retirements_are_taken_only_from_a_sound_list_that_has_all_the_earlier(
            lists in proptest::collection::vec(proptest::collection::vec(0..6_u32, 0..5), 1..30),
        ) {
            let mut ledger = Ledger::default();
            (1..=4).for_each(|number| assert!(ledger.append(record(number))));
            for list in lists {
                let old = ledger.retired().to_vec();
                let absent = Vec::from_iter(list.iter().copied().filter(|it| !old.contains(it)));
                assert_eq!(absent_from(&old, &list), absent);
                let all = BTreeSet::from_iter(list.iter().copied());
                let is_taken = all.len() == list.len()
                    && all.iter().all(|it| (1..=4).contains(it))
                    && old.iter().all(|it| all.contains(it));
                let new = all.into_iter().filter(|it| is_taken && !old.contains(it));
                assert_eq!(ledger.set_retired(&list), Vec::from_iter(new));
                assert_eq!(ledger.retired()[..], if is_taken { list } else { old });
            }
        }
    }

    #[test]
    fn a_withdrawal_outlasts_its_number() {
        let mut ledger = Ledger::default();
        (1..=3).for_each(|number| assert!(ledger.append(record(number))));
        ledger.set_retired(&[3, 1]);
        ledger.withdraw([3; 32]);
        ledger.truncate(2);
        let read = Ledger::from_facts(ledger.take_unsaved().0, true);
        assert!(read.is_withdrawn(&[3; 32]) && read.number_of(&[3; 32]).is_none());
        assert_eq!(read.retired()[..], [1]);
    }
}
