//! All the hashes of one file, in bounded memory however large that is. All of this blocks.
//!
//! A deposit's are stored as three lists, one for each stored kind, and a checksum that ties them to
//! the deposit. Each list is its length and then its sorted hashes.

use std::fs::{self, File};
use std::io::{self, BufReader, BufWriter, ErrorKind, Read, Seek, Write};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;

use itertools::Itertools;
use spectra::TracedEntry;

use super::column::{Column, NumberReader, merged, write_number};
use super::kinds::{
    EXACT, KINDS, NAME, POSITIONS, RUN, STORED_KINDS, TIMES, hashes_of, name_hash, time_hash,
};
use crate::Digest;

/// So many are sorted in memory at a time, which takes 8 MB.
const RUN_HASHES: usize = 1 << 20;
/// A sample has the smallest so many hashes of positions, or one in so many if that is more.
const LEAST_SAMPLED: usize = 48;
const ONE_SAMPLED_IN: usize = 32;
const BUFFER_BYTES: usize = 1 << 16;

pub struct HashSorter {
    scratch: PathBuf,
    pub(super) run_hashes: usize,
    unsorted: [Vec<u64>; KINDS],
    spill: Option<Arc<File>>,
    runs: [Vec<Column>; KINDS],
    failure: Option<io::Error>,
}

impl HashSorter {
    /// What outgrows the memory goes to files without a name in the `scratch` folder.
    pub fn new(scratch: PathBuf) -> HashSorter {
        let (unsorted, spill, runs, failure) = Default::default();
        HashSorter { scratch, run_hashes: RUN_HASHES, unsorted, spill, runs, failure }
    }

    pub fn push(&mut self, TracedEntry { entry, trace }: &TracedEntry) {
        let peptide = entry.identified().map_or("", |it| &it.peptide);
        let time = time_hash(entry.spectrum(), trace).map(|hash| (TIMES, hash));
        self.extend(hashes_of(entry.spectrum(), peptide).into_iter().flatten().chain(time));
    }

    /// Takes one of [the hashes of the file's run](super::hashes_of_run).
    pub fn push_of_run(&mut self, hash: u64) {
        self.extend([(RUN, hash)]);
    }

    /// Takes the name of the file's `run`, under each of the lab's `keys`.
    pub fn push_name(&mut self, run: &str, keys: &[[u8; 32]]) {
        self.extend(keys.iter().map(|key| (NAME, name_hash(key, run))));
    }

    fn extend(&mut self, hashes: impl IntoIterator<Item = (usize, u64)>) {
        if self.failure.is_some() {
            return;
        }
        hashes.into_iter().for_each(|(kind, hash)| self.unsorted[kind].push(hash));
        if self.unsorted.iter().map(Vec::len).sum::<usize>() >= self.run_hashes {
            self.failure = self.write_run().err();
        }
    }

    fn write_run(&mut self) -> io::Result<()> {
        let file = self.spill.take().map_or_else(|| self.scratch_file(), Ok)?;
        for (hashes, runs) in self.unsorted.iter_mut().zip(&mut self.runs) {
            hashes.sort_unstable();
            runs.push(Column::append_to(&file, hashes.drain(..).map(Ok))?);
        }
        self.spill = Some(file);
        Ok(())
    }

    fn scratch_file(&self) -> io::Result<Arc<File>> {
        fs::create_dir_all(&self.scratch)?;
        tempfile::tempfile_in(&self.scratch).map(Arc::new)
    }

    pub fn finish(mut self) -> io::Result<SpectrumHashes> {
        self.failure.take().map_or(Ok(()), Err)?;
        let mut columns = <[Column; KINDS]>::default();
        if self.spill.is_some() {
            self.write_run()?;
            let file = self.scratch_file()?;
            for (column, runs) in columns.iter_mut().zip(&self.runs) {
                let is_same = |one: &_, other: &_| matches!((one, other), (Ok(a), Ok(b)) if a == b);
                let all = merged(runs.iter().map(Column::iter)).dedup_by(is_same);
                *column = Column::append_to(&file, all)?;
            }
        } else {
            for (column, mut hashes) in columns.iter_mut().zip(self.unsorted) {
                hashes.sort_unstable();
                hashes.dedup();
                *column = Column::Memory(hashes);
            }
        }
        let positions = columns[POSITIONS].len();
        let sampled = positions.min(LEAST_SAMPLED.max(positions / ONE_SAMPLED_IN));
        Ok(SpectrumHashes { columns, sampled, opened: None })
    }
}

/// By their kinds.
#[derive(Default)]
pub struct SpectrumHashes {
    pub(super) columns: [Column; KINDS],
    /// How many of the hashes of positions stand for a deposit. It keeps all of the other kinds, since
    /// a sample of those would miss a small part of it that comes again.
    sampled: usize,
    /// The file from which they were [opened](Self::open).
    opened: Option<Arc<File>>,
}

impl SpectrumHashes {
    pub fn is_empty(&self) -> bool {
        self.columns[EXACT].len() == 0
    }

    /// How many a deposit keeps.
    pub fn stored_count(&self) -> usize {
        (0..STORED_KINDS).map(|kind| self.stored(kind).0).sum()
    }

    /// Those that a deposit keeps as this stored `kind`, with their count.
    pub(super) fn stored(&self, kind: usize) -> (usize, impl Iterator<Item = io::Result<u64>>) {
        let columns =
            [kind].into_iter().chain([TIMES, NAME].into_iter().filter(move |_| kind == EXACT));
        let columns = columns.map(|it| &self.columns[it]);
        let count = match kind {
            POSITIONS => self.sampled,
            _ => columns.clone().map(Column::len).sum(),
        };
        (count, merged(columns.map(Column::iter)).take(count))
    }

    /// Each with its kind, in order. Only those that were sorted from a file's entries can be sought.
    pub(super) fn all(&self) -> impl Iterator<Item = io::Result<(u64, usize)>> {
        assert!(self.opened.is_none(), "stored hashes no longer tell all their kinds");
        let columns = self.columns.iter().enumerate();
        merged(columns.map(|(kind, column)| column.iter().map_ok(move |hash| (hash, kind))))
    }

    pub fn write(&self, deposit: &Digest, out: impl Write) -> io::Result<()> {
        let mut out = BufWriter::with_capacity(BUFFER_BYTES, Summing::of(deposit, out));
        for kind in 0..STORED_KINDS {
            let (count, mut hashes) = self.stored(kind);
            write_number(&mut out, count as u64)?;
            hashes.try_for_each(|hash| write_number(&mut out, hash?))?;
        }
        let Summing { mut out, sum } = out.into_inner()?;
        out.write_all(&sum.finalize().to_le_bytes())
    }

    /// A file that has what [`write`](Self::write) gives, with its cursor at the start. Those that were
    /// opened need no `new` one, and so no room.
    pub fn into_file(
        self,
        deposit: &Digest,
        new: impl FnOnce() -> io::Result<File>,
    ) -> io::Result<File> {
        let mut file = match &self.opened {
            Some(file) => file.try_clone()?,
            None => new().and_then(|file| self.write(deposit, &file).map(|()| file))?,
        };
        file.rewind().map(|()| file)
    }

    /// Fails with [`ErrorKind::InvalidData`] if the file is damaged, or is another deposit's.
    pub fn open(deposit: &Digest, mut file: File) -> io::Result<SpectrumHashes> {
        let (mut summing, mut sum) = (Summing::of(deposit, io::sink()), [0; 4]);
        let end = file.metadata()?.len().checked_sub(4).ok_or(ErrorKind::InvalidData)?;
        file.rewind()?;
        io::copy(&mut BufReader::with_capacity(BUFFER_BYTES, (&file).take(end)), &mut summing)?;
        file.read_exact_at(&mut sum, end)?;
        if summing.sum.finalize().to_le_bytes() != sum {
            return Err(ErrorKind::InvalidData.into());
        }
        let (file, mut columns) = (Arc::new(file), <[Column; KINDS]>::default());
        let mut reader = NumberReader::at(&file, 0);
        for column in &mut columns[..STORED_KINDS] {
            let count = reader.read()? as usize;
            *column = Column::File { file: file.clone(), start: reader.position(), count };
            (0..count).try_for_each(|_| reader.read().map(drop))?;
        }
        Ok(SpectrumHashes { sampled: columns[POSITIONS].len(), columns, opened: Some(file) })
    }
}

struct Summing<W> {
    out: W,
    sum: crc32fast::Hasher,
}

impl<W> Summing<W> {
    fn of(deposit: &Digest, out: W) -> Summing<W> {
        let mut sum = crc32fast::Hasher::new();
        sum.update(deposit);
        Summing { out, sum }
    }
}

impl<W: Write> Write for Summing<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.out.write(bytes).inspect(|&written| self.sum.update(&bytes[..written]))
    }

    fn flush(&mut self) -> io::Result<()> {
        self.out.flush()
    }
}
