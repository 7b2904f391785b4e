//! Which deposit an upload is, as far as the ledger tells.
//!
//! A file is known by its digest, and a run that a client has converted by the digest of its
//! sources. A digest never gets a second number, so a new reading of the same files takes the
//! [`successor`] of their last one.

use directory::RecordedDeposit;
use library::Digest;
use spectra::shorten;

use super::line_marks::Topic;
use super::lines::{is_live, successor};
use super::requests::commit::refuse_removed;
use super::{LabMachine, ListedDeposit, Refusal};

pub struct Recognised {
    /// The deposit that these files are, or that they become if they are unknown.
    pub digest: Digest,
    /// The digest of what was sent.
    pub bytes: spectra::ShortDigest,
    pub is_known: bool,
    pub record: Option<RecordedDeposit>,
    /// The number of the deposit that the record replaces.
    pub replaced: Option<u32>,
    /// The number of the deposit that is searched in its place.
    pub replaced_by: Option<u32>,
    /// The deposit that is searched because this one lost a race to replace the same reading.
    pub winner: Option<RecordedDeposit>,
    /// Why that deposit cannot be saved.
    pub removal: Option<Refusal>,
    /// No node of the lab has its file.
    pub is_lost: bool,
    /// A restore may have undone the record, and the log may hold the reading that takes its place.
    pub is_in_doubt: bool,
    /// The deposit was made after the upload's sender had looked at the lab. The caller sets this.
    pub is_unseen: bool,
    /// The digest that a replacement gets.
    pub next: Digest,
    /// The caller sets this for unknown files.
    pub same_file: SameFile,
}

/// The deposits that were made of an upload's own run or library, with another table or other flags.
#[derive(Default)]
pub struct SameFile {
    pub live: Vec<u32>,
    /// They were withdrawn or retired, and nothing is searched in their place.
    pub removed: Vec<RecordedDeposit>,
}

/// The deposits that an unknown upload may repeat, and that nothing has replaced.
#[derive(Default)]
pub struct ToCompare {
    pub recorded: Vec<ListedDeposit>,
    /// Withdrawn, and without a record that would say which release made them.
    pub unrecorded: Vec<Digest>,
    /// On this disk, and still to be recorded.
    pub unnumbered: Vec<Digest>,
    /// Those of the recorded whose run stated the same wrong start as the upload's.
    pub of_same_start: Vec<u32>,
}

impl LabMachine {
    /// `bytes` is the digest of what was sent.
    pub fn recognise(&self, bytes: Digest, sources: Option<Digest>) -> Recognised {
        let inventory = &self.services.inventory;
        let ledger = inventory.ledger();
        let is_live = |digest: &Digest| refuse_removed(digest, ledger).is_ok();
        let latest = |first| self.readings_of(first).last();
        let own = latest(sources.unwrap_or(bytes));
        // Other sources, or an earlier release, may have given the very same bytes.
        let twin = || {
            let has_bytes =
                |it: &&RecordedDeposit| it.reading.provenance.was_converted_into(&shorten(&bytes));
            let twins = ledger.records_after(0).filter(has_bytes).map(|record| record.digest);
            twins.max_by_key(is_live)
        };
        // With other flags, they have given those bytes before.
        let former_twin = |sources| {
            let twins = inventory.lines().noted_as(Topic::StandsFor(sources));
            twins.filter_map(|record| latest(record.digest)).max_by_key(is_live)
        };
        let known = match sources {
            None => own,
            Some(_) if self.knows(&bytes) && is_live(&bytes) => Some(bytes),
            Some(it) => own.or_else(|| latest(bytes)).or_else(twin).or_else(|| former_twin(it)),
        };
        let next = own.map_or(sources.unwrap_or(bytes), |own| successor(&own));
        let digest = known.unwrap_or(next);
        let record = self.record_of(&digest).cloned();
        Recognised {
            digest,
            bytes: shorten(&bytes),
            is_known: known.is_some(),
            is_in_doubt: !inventory.holds(&digest)
                && !self.services.reconciler.allows_copy(&digest, ledger),
            replaced: self.replaced_record(&digest).map(|old| old.number),
            replaced_by: inventory.lines().searched_instead_of(digest).map(|it| it.number).max(),
            winner: record.as_ref().and_then(|it| inventory.lines().winner_over(it)).cloned(),
            removal: refuse_removed(&digest, ledger).err(),
            is_lost: record.as_ref().is_some_and(|it| inventory.lost().contains(&it.number)),
            is_unseen: false,
            same_file: SameFile::default(),
            record,
            next,
        }
    }

    /// The deposits that the files with this digest have been, from the first to the latest.
    pub fn readings_of(&self, first: Digest) -> impl Iterator<Item = Digest> {
        std::iter::successors(Some(first), |digest| Some(successor(digest)))
            .take_while(|digest| self.knows(digest))
    }

    /// Fails if that file was withdrawn and has no number, by which a curator could bring it back.
    pub fn made_of(&self, file: Digest) -> Result<SameFile, Refusal> {
        let (ledger, lines) = (self.services.inventory.ledger(), self.services.inventory.lines());
        if ledger.is_withdrawn(&file) && ledger.number_of(&file).is_none() {
            return Err(Refusal::Withdrawn);
        }
        let unconverted = Vec::from_iter(self.readings_of(file));
        let is_of_file = |it: &&RecordedDeposit| {
            it.reading.provenance.was_converted_from(&file) || unconverted.contains(&it.digest)
        };
        let mut found = SameFile::default();
        for record in ledger.records_after(0).filter(is_of_file) {
            if is_live(record, ledger) {
                found.live.push(record.number);
                continue;
            }
            let mut heirs = lines.searched_instead_of(record.digest).peekable();
            found.removed.extend(heirs.peek().is_none().then(|| record.clone()));
            found.live.extend(heirs.map(|it| it.number));
        }
        Ok(found)
    }

    fn knows(&self, digest: &Digest) -> bool {
        let (inventory, ledger) = (&self.services.inventory, self.services.inventory.ledger());
        ledger.number_of(digest).is_some() || ledger.is_withdrawn(digest) || inventory.holds(digest)
    }

    /// Those whose sources were not recorded, and with `all` every other that is not withdrawn.
    pub fn to_compare(&self, all: bool, start: Option<i64>) -> ToCompare {
        let (ledger, lines) = (self.services.inventory.ledger(), self.services.inventory.lines());
        let of_start = start.into_iter().flat_map(|it| lines.noted_as(Topic::Start(it)));
        let of_same_start = Vec::from_iter(of_start.map(|it| it.number));
        let counts = |it: &&RecordedDeposit| {
            !it.reading.provenance.revision.has_digests()
                || all && !ledger.is_withdrawn(&it.digest)
                || of_same_start.contains(&it.number)
        };
        let mut old = ledger.records_after(0).filter(counts).peekable();
        let uncommitted = self.services.inventory.unnumbered.unsettled();
        let unnumbered = uncommitted.filter(|_| all).copied().collect();
        if old.peek().is_none() {
            return ToCompare { unnumbered, ..ToCompare::default() };
        }
        let listed = |record: &RecordedDeposit| ListedDeposit {
            context_version: String::new(),
            record: record.clone(),
            is_retired: ledger.is_retired(record.number),
            is_withdrawn: ledger.is_withdrawn(&record.digest),
            is_lost: self.services.inventory.lost().contains(&record.number),
            context: None,
        };
        // A deposit may outlive an abandoned replacement.
        let is_replaced = |old: &RecordedDeposit| {
            lines.replacements(old.digest).any(|new| {
                is_live(new, ledger) && lines.taken_over_by(new).is_some() || !is_live(old, ledger)
            })
        };
        let recorded =
            old.filter(|it| !is_replaced(it) || of_same_start.contains(&it.number)).map(listed);
        let unrecorded = ledger.withdrawn_files().filter(|it| ledger.number_of(it).is_none());
        ToCompare {
            recorded: recorded.collect(),
            unrecorded: unrecorded.copied().collect(),
            unnumbered,
            of_same_start,
        }
    }

    /// Whether this node holds no upload without a record, and each peer has said so of itself
    /// since this node started.
    pub fn has_seen_all_settled(&self) -> bool {
        let services = &self.services;
        self.status().is_ready
            && services.inventory.unnumbered.unsettled_count() == 0
            && services.peers.have_all_settled_once()
    }
}
