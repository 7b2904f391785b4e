//! Which deposits have a file's scans: a folder of sorted [tables](super::table).
//!
//! Nothing is read or written until somebody asks. Then each deposit that the tables lack is added,
//! so they need no word of deposits, restores or crashes. All of this blocks.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fs;
use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use spectra::ShortDigest;

use super::table::{Member, Table, TableDraft};
use super::{COARSE, EXACT, POSITIONS, SpectrumHashes, show_a_copy};
use crate::{Digest, Error};

/// Each holds a table of 20 MB while it works.
const MOST_THREADS: usize = 4;
const DEPOSITS_PER_THREAD: usize = 32;
/// Two libraries with computed m/z may share a few spectra by chance.
const LEAST_POSITIONS: usize = 3;

/// A deposit's digest, and that of its entries: the same files may have been read in two ways.
pub type ReadingKey = (Digest, Option<ShortDigest>);

/// What a file has in common with a deposit, from the least to the most.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Likeness {
    /// Many of their spectra have the very same m/z, with other heights.
    Positions,
    /// The run that it was made from has scans of the deposit, which the file leaves out.
    Run,
    /// It has scans of the deposit.
    Scans,
}

pub struct HashIndex {
    folder: PathBuf,
    tables: Mutex<Option<Tables>>,
    lacking: AtomicUsize,
}

#[derive(Default)]
struct Tables {
    all: Vec<Table>,
    covered: HashSet<ReadingKey>,
    /// The latest call's deposits, all of which are covered. The next has nearly always the same first.
    asked: Vec<ReadingKey>,
}

impl HashIndex {
    pub fn in_folder(folder: PathBuf) -> HashIndex {
        HashIndex { folder, tables: Mutex::default(), lacking: AtomicUsize::default() }
    }

    /// How many deposits a call of [`compare`](Self::compare) has yet to add. It does not block.
    pub fn lacking(&self) -> usize {
        self.lacking.load(Relaxed)
    }

    /// Those of the `deposits` that a file with these `own` hashes resembles, which are
    /// [sorted](SpectrumHashes::sorted). `of_run` are
    /// [the hashes of its run](super::hashes_of_run), and `read` gives a deposit's
    /// [sample](SpectrumHashes::into_sample).
    pub fn compare(
        &self,
        deposits: &[ReadingKey],
        read: impl Fn(&Digest) -> Result<SpectrumHashes, Error> + Sync,
        own: &SpectrumHashes,
        of_run: &[u64],
    ) -> Result<BTreeMap<Digest, Likeness>, Error> {
        if deposits.is_empty() {
            return Ok(BTreeMap::new());
        }
        let mut sought = Vec::from_iter(own.0.iter().flatten().chain(of_run).copied());
        sought.sort_unstable();
        sought.dedup();
        let mut opened = self.tables.lock().unwrap();
        let mut attempt = || {
            let mut tables = opened.take().map_or_else(|| self.open(), Ok)?;
            let same =
                tables.asked.iter().zip(deposits).take_while(|(old, new)| old == new).count();
            self.add_lacking(&mut tables, &deposits[same..], &read)?;
            tables.asked.truncate(same);
            tables.asked.extend_from_slice(&deposits[same..]);
            let mut found = HashMap::new();
            for table in &tables.all {
                found.extend(or_removed(table, likenesses(table, &sought, own))?);
            }
            *opened = Some(tables);
            let deposits = if found.is_empty() { &[] } else { deposits };
            Ok(deposits.iter().filter_map(|key| Some((key.0, *found.get(key)?))).collect())
        };
        match attempt() {
            Err(Error::Disk(error)) if error.kind() == ErrorKind::InvalidData => attempt(),
            outcome => outcome,
        }
    }

    fn open(&self) -> io::Result<Tables> {
        let mut tables = Tables::default();
        fs::create_dir_all(&self.folder)?;
        for file in fs::read_dir(&self.folder)? {
            let path = file?.path();
            match Table::open(path.clone()) {
                Err(error) if error.kind() == ErrorKind::InvalidData => fs::remove_file(path)?,
                table => tables.push(table?),
            }
        }
        Ok(tables)
    }

    fn add_lacking(
        &self,
        tables: &mut Tables,
        deposits: &[ReadingKey],
        read: &(impl Fn(&Digest) -> Result<SpectrumHashes, Error> + Sync),
    ) -> Result<(), Error> {
        let lacking = Vec::from_iter(deposits.iter().filter(|it| !tables.covered.contains(it)));
        self.lacking.store(lacking.len(), Relaxed);
        let (tables, count, queue) = (Mutex::new(tables), lacking.len(), Mutex::new(lacking));
        let work = || {
            let mut draft = TableDraft::default();
            while let Some(key) = { queue.lock().unwrap().pop() } {
                draft.add(*key, &read(&key.0)?);
                self.lacking.fetch_sub(1, Relaxed);
                if draft.is_full() {
                    let table = std::mem::take(&mut draft).write(&self.folder)?;
                    tables.lock().unwrap().push(table);
                }
            }
            Ok::<_, Error>(self.join(draft, &mut tables.lock().unwrap())?)
        };
        let cores = || std::thread::available_parallelism().map_or(1, usize::from);
        let helpers = match count / DEPOSITS_PER_THREAD {
            0 => 0,
            useful => useful.min(cores().min(MOST_THREADS) - 1),
        };
        std::thread::scope(|threads| {
            let helpers = Vec::from_iter((0..helpers).map(|_| threads.spawn(work)));
            work()?;
            helpers.into_iter().try_for_each(|it| it.join().expect("hashing does not panic"))
        })
    }

    /// Writes a table that is not full, together with the smallest of the others.
    fn join(&self, mut draft: TableDraft, tables: &mut Tables) -> io::Result<()> {
        if draft.is_empty() {
            return Ok(());
        }
        tables.all.sort_by_key(|table| std::cmp::Reverse(table.rows()));
        let mut absorbed = Vec::new();
        while let Some(table) = tables.all.pop_if(|table| draft.should_absorb(table)) {
            or_removed(&table, draft.absorb(&table))?;
            absorbed.push(table.path);
        }
        tables.push(draft.write(&self.folder)?);
        absorbed.iter().for_each(|path| drop(fs::remove_file(path)));
        Ok(())
    }
}

impl Tables {
    fn push(&mut self, table: Table) {
        self.covered.extend(table.members().iter().map(|member| member.key));
        self.all.push(table);
    }
}

/// A table that cannot be read is built again.
fn or_removed<T>(table: &Table, outcome: io::Result<T>) -> io::Result<T> {
    outcome.inspect_err(|_| drop(fs::remove_file(&table.path)))
}

fn likenesses(
    table: &Table,
    sought: &[u64],
    own: &SpectrumHashes,
) -> io::Result<Vec<(ReadingKey, Likeness)>> {
    // For each member and kind: how many hashes the file shares, and how many its run does.
    let mut shared = HashMap::<usize, [[usize; 2]; 3]>::new();
    table.find(sought, |hash, member, kind| {
        let [of_file, of_run] = &mut shared.entry(member).or_default()[kind];
        *of_file += usize::from(own.0[kind].binary_search(&hash).is_ok());
        *of_run += 1;
    })?;
    let judged = |(place, shared): (usize, _)| {
        let member = &table.members()[place];
        Some((member.key, likeness(member, shared, own)?))
    };
    Ok(shared.into_iter().filter_map(judged).collect())
}

fn likeness(member: &Member, shared: [[usize; 2]; 3], own: &SpectrumHashes) -> Option<Likeness> {
    let is_copy = |kind: usize| {
        let ((sampled, greatest), ours) = (member.kinds[kind], &own.0[kind]);
        // The file may be a small part of the deposit. But one hash of many may be a replicate's.
        let comparable = ours.partition_point(|hash| *hash <= greatest).max(ours.len().min(9));
        show_a_copy(shared[kind][0], comparable.min(sampled as usize))
    };
    if shared[EXACT][0] > 0 || is_copy(COARSE) {
        Some(Likeness::Scans)
    } else if shared[EXACT][1] > 0
        || show_a_copy(shared[COARSE][1], member.kinds[COARSE].0 as usize)
    {
        Some(Likeness::Run)
    } else {
        (shared[POSITIONS][0] >= LEAST_POSITIONS && is_copy(POSITIONS))
            .then_some(Likeness::Positions)
    }
}
