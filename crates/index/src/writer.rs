//! Makes the segments of a new layer, and their files.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::thread;

use crate::alarm::Alarm;
use crate::folder::Folder;
use crate::segment::{Form, Segment};
use crate::sort::{Batch, Sorted, Sorter};
use crate::stamp::Stamp;
use crate::stored::Place;
use crate::{Result, Room, Tuning, cuts};

/// A layer this large is synced before its inputs go: a power cut would otherwise cost a long
/// rebuild.
const SYNCED_SPECTRA: u64 = 500_000;
/// Each holds a segment's spectra three times over, so more would show in a lab's peak of memory.
const MAX_THREADS: usize = 8;

#[derive(Default)]
pub(crate) struct Writer {
    pub tuning: Tuning,
    pub folder: Folder,
    pub alarm: Alarm,
}

pub(crate) fn must_last(layer_spectra: u64) -> bool {
    layer_spectra >= SYNCED_SPECTRA
}

/// One thread's memory, which is reused from segment to segment.
#[derive(Default)]
pub(crate) struct Scratch {
    pub spectra: Batch,
    bytes: Vec<u8>,
}

/// The segments of a layer that has no header yet. Dropping them removes their files.
pub(crate) struct Unlisted {
    writer: Arc<Writer>,
    pub layer: u64,
    pub stamp: Stamp,
    pub segments: Vec<Segment>,
}

impl Drop for Unlisted {
    fn drop(&mut self) {
        self.segments.iter().for_each(|one| self.writer.folder.remove(one.file(self.layer)));
    }
}

impl Writer {
    pub fn sorter(&self, room: Room) -> Sorter {
        Sorter::new(self.tuning.run_bytes, room, self.folder.path_on_disk())
    }

    /// Makes a segment of the spectra in `scratch`. It has no file yet.
    pub fn build_segment(
        &self,
        stamp: Stamp,
        layer_spectra: u64,
        places: Range<Place>,
        is_for_disk: bool,
        scratch: &mut Scratch,
    ) -> Result<Segment> {
        let Scratch { spectra, bytes } = scratch;
        spectra.sort();
        let as_dense_as = layer_spectra.max(lab_as_dense_as(spectra));
        let form = match as_dense_as >= self.tuning.fragment_index_rows {
            _ if is_for_disk && !spectra.is_empty() => Form::Pieces,
            true => Form::Sheets,
            false => Form::Rows,
        };
        Segment::build(stamp, spectra, places, form, bytes, &self.alarm)
    }

    /// Gives a segment its file. After an error it can still be searched, unless it is for the disk.
    pub fn save_segment(
        &self,
        layer: u64,
        stamp: Stamp,
        layer_spectra: u64,
        segment: &mut Segment,
    ) -> Result<()> {
        self.folder.write(segment.file(layer), segment.bytes(), must_last(layer_spectra))?;
        if self.folder.is_shared {
            *segment = Segment::parse(self.folder.read(segment.file(layer))?, stamp, &self.alarm)?;
        }
        let name = segment.file(layer);
        segment
            .leave_on_disk(|| self.folder.open_file(name))
            .inspect_err(|_| self.folder.remove(name))
    }

    /// Makes all the segments of a layer, of those deposits that are wanted.
    pub fn write_layer(
        self: &Arc<Self>,
        sorted: Sorted,
        is_wanted: impl Fn(u32) -> bool + Sync,
        threads: usize,
        room: &Room,
    ) -> Result<Unlisted> {
        let (layer, stamp, spectra) = (self.folder.new_layer_id(), Stamp::draw(), sorted.spectra());
        let per_segment = self.tuning.spectra_per_segment(spectra);
        let written =
            Mutex::new(Unlisted { writer: self.clone(), layer, stamp, segments: Vec::new() });
        let is_outgrown = AtomicBool::new(sorted.is_outgrown);
        let sorted = Mutex::new(sorted);
        let work = || {
            let mut scratch = Scratch::default();
            loop {
                let is_for_disk = is_outgrown.load(Relaxed) && !room.has_spare();
                let next = sorted.lock().unwrap().take(per_segment, &mut scratch.spectra)?;
                let Some(places) = next else { return Ok(()) };
                scratch.spectra.retain(&is_wanted);
                let mut segment =
                    self.build_segment(stamp, spectra, places, is_for_disk, &mut scratch)?;
                self.save_segment(layer, stamp, spectra, &mut segment)?;
                written.lock().unwrap().segments.push(segment);
                is_outgrown.fetch_or(room.is_outgrown()?, Relaxed);
            }
        };
        let threads = threads.min(MAX_THREADS).min((spectra / per_segment) as usize);
        thread::scope(|scope| {
            let others: Vec<_> = (1..threads).map(|_| scope.spawn(work)).collect();
            let outcomes = others.into_iter().map(|other| other.join().expect("it does not panic"));
            let own: Result<()> = work();
            outcomes.fold(own, Result::and)
        })?;
        let mut written = written.into_inner().unwrap();
        written.segments.sort_unstable_by_key(|segment| segment.places().start);
        Ok(written)
    }
}

/// The size of an ordinary lab whose queries would meet as many candidates. A lab that holds only
/// narrow ranges of precursors is denser than its size says.
fn lab_as_dense_as(sorted: &Batch) -> u64 {
    /// The width of the default window, as a share of the precursor.
    const WINDOW: f64 = 40e-6;
    /// A lab of 20 million gives a query 2,200 candidates.
    const SPECTRA_PER_CANDIDATE: f64 = 9000.0;
    let candidates = |&[low, high]: &[Place; 2]| {
        let windows = (high - low).max(1) as f64 / (f64::from(low as u32) * WINDOW);
        (cuts::SAMPLE_EVERY as f64 / windows * SPECTRA_PER_CANDIDATE) as u64
    };
    let mut sizes: Vec<u64> =
        cuts::sample(sorted.places()).array_windows().map(candidates).collect();
    sizes.sort_unstable();
    sizes.get(sizes.len() / 2).copied().unwrap_or(0)
}
