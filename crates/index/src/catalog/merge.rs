//! Merging layers, one range of precursors at a time.
//!
//! A step writes the output's next segment, moves the inputs' start past it, and removes those of
//! their segments that this leaves behind. So a merge needs room for one more segment, not for a
//! second index, and after a restart it goes on from where it was.

use std::collections::HashSet;
use std::io::ErrorKind;
use std::ops::Range;
use std::sync::Arc;

use super::{Index, lock, policy};
use crate::folder::Name;
use crate::layer::{Header, HeldDeposit, Layer};
use crate::segment::Detail;
use crate::sort::Batch;
use crate::stamp::Stamp;
use crate::stored::{ALL_PLACES, Place};
use crate::writer::Scratch;
use crate::{Error, Result, Snapshot, cuts};

/// The largest merge under way and the smallest take turns, so that neither waits for the other.
#[derive(Default)]
pub(super) struct Turns {
    is_for_largest: bool,
}

type Policy = fn(&[u64]) -> Option<usize>;

/// A purge needs no room, since it makes some.
#[derive(Clone, Copy, PartialEq)]
enum Purpose {
    Merge,
    /// It also brings a layer back from the disk, if the memory has room again.
    EagerMerge,
    Purge,
}

impl Index {
    /// Does one step of a merge if one is due, and says whether it did. It blocks, for up to about
    /// a second, while searches and installs go on. After an error the answers are as they were.
    ///
    /// Call it until it says no, and drop older snapshots in between.
    pub fn merge_step(&self) -> Result<bool> {
        self.step(policy::first_to_merge, Purpose::Merge)
    }

    /// The same, but a large layer is rewritten much sooner. See [`MergeBudget`](super::MergeBudget).
    pub fn eager_merge_step(&self) -> Result<bool> {
        self.step(policy::first_to_merge_eagerly, Purpose::EagerMerge)
    }

    /// Merges everything into one layer.
    pub fn merge_all(&self) -> Result<()> {
        while self.step(|sizes| (sizes.len() > 1).then_some(0), Purpose::Merge)? {}
        Ok(())
    }

    /// Like [`Self::merge_step`], until no segment and no file holds anything of these deposits.
    pub fn purge_step(&self, digests: &HashSet<[u8; 32]>) -> Result<bool> {
        let mut state = self.state_when(|state| state.in_bulk.is_empty());
        let held = state.current.layers().iter().flat_map(|layer| &layer.header.deposits);
        let left: Vec<_> = held.map(|one| one.digest).filter(|one| digests.contains(one)).collect();
        let is_left = !left.is_empty();
        state.purged.extend(left);
        drop(state);
        match is_left {
            // Another thread may have done the last step meanwhile, so the caller must look again.
            true => self.step(|_| None, Purpose::Purge).map(|_| true),
            false => self.remove_leftovers().map(|()| false),
        }
    }

    fn step(&self, policy: Policy, purpose: Purpose) -> Result<bool> {
        let mut turns = lock(&self.rewriting);
        if self.snapshot().is_damaged() {
            return Err(Error::Damaged("some of its bytes have changed"));
        }
        let has_begun = self.begin_merge(policy, purpose)?;
        let snapshot = self.snapshot();
        let mut outputs = snapshot.layers().iter().filter(|layer| layer.is_unfinished());
        turns.is_for_largest ^= true;
        match if turns.is_for_largest { outputs.next() } else { outputs.next_back() } {
            Some(output) => {
                match purpose {
                    Purpose::Purge => {}
                    _ if snapshot.is_outgrown() => self.room.spare().map(drop)?,
                    _ => self.room.check()?,
                }
                self.extend(&snapshot, output, purpose).map(|()| true)
            }
            None => Ok(has_begun),
        }
    }

    /// Adds the empty output of a merge, if one is due among the layers that are in none.
    fn begin_merge(&self, policy: Policy, purpose: Purpose) -> Result<bool> {
        let state = lock(&self.state);
        let (snapshot, purged) = (state.current.clone(), state.purged.clone());
        drop(state);
        let is_free = |layer: &&Layer| layer.is_whole() && !snapshot.is_input(layer);
        let free: Vec<&Layer> = snapshot.layers().iter().filter(is_free).collect();
        let sizes: Vec<u64> = free.iter().map(|layer| layer.header.spectra).collect();
        let is_purged = |deposit: &HeldDeposit| purged.contains(&deposit.digest);
        let has_purged =
            |layer: &&Layer| !purged.is_empty() && layer.header.deposits.iter().any(is_purged);
        let may_return = |layer: &&Layer| {
            let is_due = |spare| {
                policy::is_worth_reading_back(layer.bytes_on_disk(), snapshot.bytes(), spare)
            };
            purpose == Purpose::EagerMerge
                && layer.bytes_on_disk() > 0
                && self.room.spare().is_ok_and(is_due)
        };
        let inputs = match (free.iter().rposition(has_purged), policy(&sizes)) {
            (Some(nth), _) => &free[nth..=nth],
            (None, Some(first)) => &free[first..],
            (None, None) => match free.iter().rposition(may_return) {
                Some(nth) => &free[nth..=nth],
                None => return Ok(false),
            },
        };
        let ids: Vec<u64> = inputs.iter().map(|input| input.id()).collect();
        let deposits = inputs.iter().flat_map(|input| &input.header.deposits).copied();
        let deposits: Vec<_> = deposits.filter(|deposit| !is_purged(deposit)).collect();
        if deposits.is_empty() {
            self.advance(&ids, ALL_PLACES.end, |_| ());
            return Ok(true);
        }
        let header = Header::new(self.writer.folder.new_layer_id(), Stamp::draw(), ids, deposits);
        self.excuse_full_memory(self.save_header(&header), purpose)?;
        lock(&self.state).change(|layers| layers.push(Layer::new(header, Vec::new())));
        Ok(true)
    }

    /// Gives a merge's output its next segment.
    fn extend(&self, snapshot: &Snapshot, output: &Layer, purpose: Purpose) -> Result<()> {
        let header = &output.header;
        let inputs = snapshot.layers().iter().filter(|layer| header.inputs.contains(&layer.id()));
        let inputs: Vec<&Layer> = inputs.collect();
        let spectra = self.writer.tuning.spectra_per_segment(header.spectra);
        let places = next_range(&inputs, output.places().end, spectra);
        let is_for_disk = snapshot.is_outgrown() && !self.room.has_spare();
        let mut scratch = Scratch::default();
        for input in inputs {
            gather(input, &places, header, &mut scratch.spectra)?;
        }
        let end = places.end;
        let Header { id, stamp, spectra, .. } = **header;
        let mut segment =
            self.writer.build_segment(stamp, spectra, places, is_for_disk, &mut scratch)?;
        let saved = self.writer.save_segment(id, stamp, spectra, &mut segment);
        self.excuse_full_memory(saved, purpose)?;
        self.advance(&header.inputs, end, |layers| {
            let output = layers.iter_mut().find(|layer| layer.id() == id);
            output.expect("only a rewriter removes a layer").segments.push(Arc::new(segment));
        });
        Ok(())
    }

    /// Erasing a deposit's log makes room on a disk, but none in shared memory. So there a purge does
    /// without a file that does not fit. The next start finds the gap, and builds the layer again.
    fn excuse_full_memory(&self, saved: Result<()>, purpose: Purpose) -> Result<()> {
        match saved {
            Err(Error::Io { path, source })
                if purpose == Purpose::Purge
                    && self.writer.folder.is_shared
                    && matches!(
                        source.kind(),
                        ErrorKind::StorageFull | ErrorKind::QuotaExceeded
                    ) =>
            {
                tracing::warn!(?path, "shared memory is full, so a restart may take longer");
                Ok(())
            }
            saved => saved,
        }
    }

    /// Makes the inputs answer only from `start` on, in one step with `also`.
    fn advance(&self, inputs: &[u64], start: Place, also: impl FnOnce(&mut Vec<Layer>)) {
        let mut unused = Vec::new();
        lock(&self.state).change(|layers| {
            also(layers);
            for input in layers.iter_mut().filter(|layer| inputs.contains(&layer.id())) {
                let id = input.id();
                unused.extend(input.advance(start).iter().map(|segment| segment.file(id)));
                unused.extend(input.segments.is_empty().then_some(Name::Layer(id)));
            }
            layers.retain(|layer| layer.start < ALL_PLACES.end);
            self.writer.folder.give_up(unused.iter().copied());
        });
        unused.into_iter().for_each(|name| self.writer.folder.remove(name));
    }
}

impl Snapshot {
    /// Whether nothing is under way or due but what only [`Index::eager_merge_step`] would begin.
    pub fn merging_may_wait(&self) -> bool {
        let is_due = |is_among: &dyn Fn(&Layer) -> bool| {
            let layers = self.layers().iter().filter(|layer| is_among(layer));
            policy::first_to_merge(&Vec::from_iter(layers.map(|it| it.header.spectra))).is_some()
        };
        let mut outputs = self.layers().iter().filter(|layer| layer.is_unfinished());
        !self.is_damaged()
            && !is_due(&|layer| layer.is_whole() && !self.is_input(layer))
            && !outputs.any(|output| is_due(&|layer| output.header.inputs.contains(&layer.id())))
    }
}

/// The range from `start` in which the inputs have about so many spectra.
fn next_range(inputs: &[&Layer], start: Place, spectra: u64) -> Range<Place> {
    let enough = 2 * (spectra as usize).div_ceil(cuts::SAMPLE_EVERY);
    let ahead = |input: &&Layer| {
        let samples = input.segments.iter().flat_map(|segment| segment.samples());
        samples.copied().filter(|&place| place >= start).take(enough).collect::<Vec<_>>()
    };
    let mut samples: Vec<Place> = inputs.iter().flat_map(ahead).collect();
    samples.sort_unstable();
    start..cuts::next(&samples, start, spectra)
}

/// Adds the input's spectra in `places`, if the output holds their deposits.
fn gather(input: &Layer, places: &Range<Place>, output: &Header, into: &mut Batch) -> Result<()> {
    let numbers = input.header.deposits.iter().map(|deposit| deposit.number);
    let left_out: Vec<u32> = numbers.filter(|&number| output.deposit(number).is_none()).collect();
    for segment in input.segments.iter().take_while(|segment| segment.places().start < places.end) {
        let mut is_valid = true;
        segment.visit(places, Detail::WithPeaks, |spectrum| {
            is_valid &= spectrum.is_valid();
            if is_valid && left_out.binary_search(&spectrum.deposit).is_err() {
                into.push(&spectrum);
            }
        })?;
        // After the reading, so that no damage can gain a fresh checksum.
        segment.verify()?;
        if !is_valid {
            return Err(Error::Damaged("it holds an impossible spectrum"));
        }
    }
    Ok(())
}
