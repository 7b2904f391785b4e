//! From entries in file order to sorted spectra, one range of precursors at a time, in memory.
//!
//! Entries are packed and sorted in *runs*. The runs are then read together from front to back, and
//! each hands its memory back as it goes. So the index grows as the runs shrink, and a lab that is
//! built from nothing never holds its spectra twice. If even that is too much, the runs wait on the disk.

mod packed;
mod spill;

use std::ops::Range;
use std::path::{Path, PathBuf};

use spectra::{Bins, Entry, Query};

use self::spill::Spill;
use crate::cuts::{self, SAMPLE_EVERY};
use crate::memory::Memory;
use crate::stored::{ALL_PLACES, Place, Stored};
use crate::{Error, Result, Room, prefetch};

const READ_AHEAD: usize = 8;
const USUAL_BYTES: usize = 192;

/// Packed spectra in the order in which they came, until they are sorted.
#[derive(Default)]
pub(crate) struct Batch {
    bytes: Vec<u8>,
    /// Each spectrum's place, and where it starts.
    order: Vec<(Place, usize)>,
}

impl Batch {
    pub fn push(&mut self, spectrum: &Stored<'_>) {
        self.order.push((spectrum.place(), self.bytes.len()));
        packed::pack(spectrum, &mut self.bytes);
    }

    pub fn sort(&mut self) {
        self.order.sort_unstable();
    }

    pub fn places(&self) -> impl Iterator<Item = Place> {
        self.order.iter().map(|&(place, _)| place)
    }

    pub fn iter(&self) -> impl Iterator<Item = Stored<'_>> {
        self.starts().map(|start| packed::unpack(&self.bytes[start..]))
    }

    /// Sorted spectra lie all over the buffer, so each is asked for some time before it is read.
    fn starts(&self) -> impl Iterator<Item = usize> {
        self.order.iter().enumerate().map(|(nth, &(_, start))| {
            if let Some(&(_, later)) = self.order.get(nth + READ_AHEAD) {
                let rest = &self.bytes[later..];
                prefetch::whole(&rest[..rest.len().min(USUAL_BYTES)]);
            }
            start
        })
    }

    /// Drops the spectra of the deposits that are not wanted.
    pub fn retain(&mut self, is_wanted: impl Fn(u32) -> bool) {
        self.order.retain(|&(_, start)| is_wanted(packed::deposit(&self.bytes[start..])));
    }

    pub fn is_empty(&self) -> bool {
        self.order.is_empty()
    }

    fn records(&self) -> impl Iterator<Item = &[u8]> {
        self.starts().map(|start| first_record(&self.bytes[start..]))
    }

    pub fn clear(&mut self) {
        self.bytes.clear();
        self.order.clear();
    }
}

fn first_record(bytes: &[u8]) -> &[u8] {
    &bytes[..packed::peek(bytes).1]
}

/// Packed spectra in order of place.
struct Run {
    memory: Memory,
    /// All before this has been taken.
    taken: usize,
    /// Those that follow the ones in memory.
    spill: Option<Spill>,
    samples: Vec<Place>,
    spectra: u64,
}

impl Run {
    /// It waits on the disk if it is given a `folder`.
    fn new(batch: &mut Batch, folder: Option<&Path>) -> Result<Run> {
        batch.sort();
        let spill = folder.map(|folder| Spill::write(folder, batch.records())).transpose()?;
        let bytes = if spill.is_some() { 0 } else { batch.bytes.len() };
        let mut memory = Memory::zeroed(bytes).map_err(Error::Memory)?;
        let mut rest = &mut memory[..];
        for record in batch.records().take_while(|_| spill.is_none()) {
            rest.split_off_mut(..record.len()).expect("the lengths add up").copy_from_slice(record);
        }
        let samples = cuts::sample(batch.places());
        let run = Run { memory, taken: 0, spill, samples, spectra: batch.order.len() as u64 };
        batch.clear();
        Ok(run)
    }

    /// Before any of it is taken.
    fn move_to_disk(&mut self, folder: &Path) -> Result<()> {
        if self.spill.is_none() {
            let mut rest = &self.memory[..];
            let next = || (!rest.is_empty()).then(|| rest.split_off(..first_record(rest).len()))?;
            self.spill = Some(Spill::write(folder, std::iter::from_fn(next))?);
            self.memory = Memory::zeroed(0).map_err(Error::Memory)?;
        }
        Ok(())
    }

    fn take_below(&mut self, end: Place, into: &mut Batch) -> Result<()> {
        loop {
            let first = self.taken;
            while self.taken < self.memory.len()
                && let (place, length) = packed::peek(&self.memory[self.taken..])
                && place < end
            {
                into.order.push((place, into.bytes.len() + self.taken - first));
                self.taken += length;
            }
            into.bytes.extend_from_slice(&self.memory[first..self.taken]);
            self.memory.release(first..self.taken);
            let spill = self.spill.as_mut().filter(|_| self.taken == self.memory.len());
            let Some(chunk) = spill.map_or(Ok(None), Spill::next_chunk)? else { return Ok(()) };
            (self.memory, self.taken) = (chunk, 0);
        }
    }
}

/// One thread's share of the spectra that are to be indexed together.
pub struct Sorter {
    run_bytes: usize,
    room: Room,
    /// Where its runs can wait, as all of them do once it is outgrown.
    folder: Option<PathBuf>,
    is_outgrown: bool,
    batch: Batch,
    runs: Vec<Run>,
    bins: Bins,
    failure: Option<Error>,
}

impl Sorter {
    pub(crate) fn new(run_bytes: usize, room: Room, folder: Option<&Path>) -> Sorter {
        let ((batch, runs, bins), folder) = (Default::default(), folder.map(Path::to_owned));
        let (is_outgrown, failure) = match room.is_outgrown() {
            Ok(is_outgrown) => (is_outgrown, is_outgrown.then(|| room.spare().err()).flatten()),
            Err(error) => (false, Some(error)),
        };
        Sorter { run_bytes, room, folder, is_outgrown, batch, runs, bins, failure }
    }

    /// Adds an entry whose spectrum is valid. A failure is reported when the index is built.
    pub fn push(&mut self, deposit: u32, entry: &Entry) {
        if self.failure.is_none() {
            self.failure = self.try_push(deposit, entry).err();
        }
    }

    pub(crate) fn has_failed(&self) -> bool {
        self.failure.is_some()
    }

    /// The bins of the entries since the last call.
    pub fn take_bins(&mut self) -> Bins {
        std::mem::take(&mut self.bins)
    }

    fn try_push(&mut self, deposit: u32, entry: &Entry) -> Result<()> {
        let Entry { index, peptide, usi, spectrum } = entry;
        let invalid = |fault| Err(Error::InvalidEntry { index: *index, fault });
        let Query { key, charge, peaks } = Query::prepare(spectrum);
        let (peptide, usi) = (peptide.as_bytes(), usi.as_deref().unwrap_or("").as_bytes());
        if charge == 0 {
            return invalid("it has no charge");
        }
        if peptide.len() > Entry::MAX_PEPTIDE_BYTES || usi.len() > Entry::MAX_USI_BYTES {
            return invalid("its peptide or its USI is too long");
        }
        let (precursor_mz, index) = (spectrum.precursor_mz, *index);
        let spectrum = Stored { charge, key, precursor_mz, deposit, index, peptide, usi, peaks };
        if self.batch.bytes.len() > self.run_bytes / 16 {
            // Doubling on would leave as much again with the allocator.
            let room = self.run_bytes + packed::MAX_BYTES;
            self.batch.bytes.reserve_exact(room.saturating_sub(self.batch.bytes.len()));
        }
        self.batch.push(&spectrum);
        self.bins.insert(key, charge);
        if self.batch.bytes.len() >= self.run_bytes {
            self.end_run()?;
            if !self.is_outgrown && self.room.is_outgrown().inspect_err(|_| self.runs.clear())? {
                self.move_to_disk()?;
            }
        }
        Ok(())
    }

    fn end_run(&mut self) -> Result<()> {
        let folder = self.folder.as_deref().filter(|_| self.is_outgrown);
        self.runs.push(Run::new(&mut self.batch, folder)?);
        Ok(())
    }

    fn move_to_disk(&mut self) -> Result<()> {
        self.is_outgrown = true;
        let folder = self.folder.as_deref().expect("only an index with files outgrows the memory");
        self.runs.iter_mut().try_for_each(|run| run.move_to_disk(folder))
    }

    /// If one sorter of a build is outgrown, the others give their memory back too.
    fn into_runs(mut self, is_outgrown: bool) -> Result<Vec<Run>> {
        if let Some(failure) = self.failure {
            return Err(failure);
        }
        if is_outgrown {
            self.move_to_disk()?;
        }
        if !self.batch.is_empty() {
            self.end_run()?;
        }
        Ok(self.runs)
    }
}

/// Everything that some sorters were given, to be taken in rising ranges that cover all places.
pub(crate) struct Sorted {
    runs: Vec<Run>,
    samples: Vec<Place>,
    next: Place,
    pub is_outgrown: bool,
}

impl Sorted {
    pub fn new(sorters: impl IntoIterator<Item = Sorter>) -> Result<Sorted> {
        let (sorters, mut runs) = (Vec::from_iter(sorters), Vec::new());
        let is_outgrown = sorters.iter().any(|sorter| sorter.is_outgrown);
        for sorter in sorters {
            runs.extend(sorter.into_runs(is_outgrown)?);
        }
        let mut samples = Vec::with_capacity(spectra_of(&runs) as usize / SAMPLE_EVERY);
        runs.iter_mut().for_each(|run| samples.extend(std::mem::take(&mut run.samples)));
        samples.sort_unstable();
        Ok(Sorted { runs, samples, next: ALL_PLACES.start, is_outgrown })
    }

    pub fn spectra(&self) -> u64 {
        spectra_of(&self.runs)
    }

    /// Replaces what `into` holds with the next range, of about `spectra`.
    pub fn take(&mut self, spectra: u64, into: &mut Batch) -> Result<Option<Range<Place>>> {
        let start = self.next;
        if start >= ALL_PLACES.end {
            return Ok(None);
        }
        self.next = cuts::next(&self.samples, start, spectra);
        into.clear();
        let taken = self.runs.iter_mut().try_for_each(|run| run.take_below(self.next, into));
        // After a failure, the other threads have nothing more to do.
        taken.map(|()| Some(start..self.next)).inspect_err(|_| self.next = ALL_PLACES.end)
    }
}

fn spectra_of(runs: &[Run]) -> u64 {
    runs.iter().map(|run| run.spectra).sum()
}
