//! Parsing a large MGF on several threads, in pieces that each begin with an entry.
//!
//! A piece knows nothing of those before it, neither their lines nor a `CHARGE` outside the entries.
//! So it counts only if the reader has nothing to say about it. From the first of any other kind, the
//! caller must go by one reader of the whole file.

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::mpsc::{Receiver, sync_channel};

use spectra::{DepositEntry, TracedEntry};

const START: &[u8] = b"\nBEGIN IONS";
const PIECE_BYTES: u64 = 1 << 20;
/// An entry that reaches further beyond a piece's end is left to the one reader.
const SLACK_BYTES: u64 = 128 << 10;
/// So many parse as fast as one thread saves.
const MOST_THREADS: usize = 4;

/// The entries of a piece, counted from its start.
#[derive(Default)]
pub struct Piece {
    pub entries: Vec<TracedEntry>,
    pub decoys: u64,
    pub corrected_precursors: u64,
}

/// Gives the entries in order, with their indexes in the file.
pub struct Pieces {
    /// The pieces are dealt out to them in turn. They stop when these are dropped.
    workers: Vec<Receiver<Option<Piece>>>,
    left: std::ops::Range<u64>,
    entries: std::vec::IntoIter<TracedEntry>,
    /// The index at which the latest piece begins.
    first: u32,
    /// How many entries and decoys the pieces so far had.
    pub read: u32,
    pub decoys: u64,
    pub corrected_precursors: u64,
}

impl Pieces {
    /// Nothing on a machine with too few cores. `parse` gives nothing for a piece that does not count.
    pub fn of(
        file: File,
        length: u64,
        parse: impl Fn(Vec<u8>) -> Option<Piece> + Send + Sync + 'static,
    ) -> Option<Pieces> {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let threads = Some(MOST_THREADS.min(cores / 2)).filter(|&it| it > 1)?;
        Pieces::on_threads(threads, file, length, parse)
    }

    pub fn on_threads(
        threads: usize,
        file: File,
        length: u64,
        parse: impl Fn(Vec<u8>) -> Option<Piece> + Send + Sync + 'static,
    ) -> Option<Pieces> {
        let (shared, count) = (Arc::new((file, parse)), length.div_ceil(PIECE_BYTES));
        let start = |first: usize| {
            let ((sender, pieces), shared) = (sync_channel(0), shared.clone());
            let work = move || {
                let (file, parse) = &*shared;
                let piece = |nth| match bytes_of(file, length, nth)? {
                    bytes if bytes.is_empty() => Some(Piece::default()),
                    bytes => parse(bytes),
                };
                (first as u64..count)
                    .step_by(threads)
                    .try_for_each(|nth| sender.send(piece(nth)).ok())
            };
            std::thread::Builder::new().spawn(work).ok().map(|_| pieces)
        };
        let workers = (0..threads).map(start).collect::<Option<_>>()?;
        let (entries, first, read, decoys, corrected_precursors) = Default::default();
        Some(Pieces { workers, left: 0..count, entries, first, read, decoys, corrected_precursors })
    }

    /// For after the last entry: whether that was the last of the file.
    pub fn is_whole(&self) -> bool {
        self.left.is_empty()
    }
}

impl Iterator for Pieces {
    type Item = TracedEntry;

    fn next(&mut self) -> Option<TracedEntry> {
        while self.entries.len() == 0 && !self.left.is_empty() {
            let worker = &self.workers[self.left.start as usize % self.workers.len()];
            let Piece { entries, decoys, corrected_precursors } = worker.recv().ok()??;
            // A piece has far fewer than 2^32 entries.
            let end = self.read.checked_add((entries.len() as u64 + decoys) as u32)?;
            (self.first, self.read, self.entries) = (self.read, end, entries.into_iter());
            self.decoys += decoys;
            self.corrected_precursors += corrected_precursors;
            self.left.start += 1;
        }
        let mut traced = self.entries.next()?;
        let (DepositEntry::Identified(spectra::Entry { index, .. })
        | DepositEntry::Unidentified { index, .. }) = &mut traced.entry;
        *index += self.first;
        Some(traced)
    }
}

/// From the first entry that begins after the `nth` step of [`PIECE_BYTES`], to that after the next.
fn bytes_of(file: &File, length: u64, nth: u64) -> Option<Vec<u8>> {
    let from = nth * PIECE_BYTES;
    let mut bytes = vec![0; (length - from).min(PIECE_BYTES + SLACK_BYTES) as usize];
    file.read_exact_at(&mut bytes, from).ok()?;
    let cut = |step: u64| {
        let begin = bytes.len().min(step as usize);
        let near = &bytes[begin..bytes.len().min((step + SLACK_BYTES) as usize)];
        let start = near.windows(START.len()).position(|it| it == START);
        let is_last = from + step + SLACK_BYTES >= length;
        start.map(|at| begin + at + 1).or(is_last.then_some(bytes.len()))
    };
    let (start, end) = (if nth == 0 { 0 } else { cut(0)? }, cut(PIECE_BYTES)?);
    // A file that is compressed or in UTF-16 cannot be cut.
    if nth == 0 && !bytes.iter().take(4).all(|byte| (1..0x80).contains(byte)) {
        return None;
    }
    bytes.truncate(end);
    bytes.drain(..start);
    Some(bytes)
}
