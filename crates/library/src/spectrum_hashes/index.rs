//! Which deposits have a file's scans: a folder of sorted [tables](super::table).
//!
//! Whoever asks names the deposits, and each that the tables lack is added first. So an answer is
//! right whatever deposits, restores or crashes have come between. All of this blocks.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::fs;
use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex};

use itertools::Itertools;

use super::likeness::{Likeness, Shared, likeness};
use super::set::SpectrumHashes;
use super::table::{ReadingKey, Table, TableDraft};
use crate::{Digest, Error};

/// Each holds a table of up to 30 MB while it works.
const MOST_THREADS: usize = 4;
const DEPOSITS_PER_THREAD: usize = 32;
/// So many of a file's hashes are looked up at a time.
const BATCH_HASHES: usize = 1 << 16;

pub struct HashIndex {
    folder: PathBuf,
    /// Nobody holds this while reading a deposit, so a look-up never waits long.
    tables: Mutex<Option<Tables>>,
    /// It spares two callers from reading the same deposits.
    building: Mutex<()>,
    lacking: AtomicUsize,
}

#[derive(Default)]
struct Tables {
    all: Vec<Arc<Table>>,
    covered: HashSet<ReadingKey>,
    /// Deposits that are all covered. The next long list has nearly always the same first.
    asked: Vec<ReadingKey>,
}

impl HashIndex {
    pub fn in_folder(folder: PathBuf) -> HashIndex {
        let (tables, building, lacking) = Default::default();
        HashIndex { folder, tables, building, lacking }
    }

    /// How many deposits a call that is under way has yet to add. It does not block.
    pub fn lacking(&self) -> usize {
        self.lacking.load(Relaxed)
    }

    /// Those of the `deposits` that a file with these `own` hashes resembles. `read` gives a deposit's.
    pub fn compare(
        &self,
        deposits: &[ReadingKey],
        read: impl Fn(&Digest) -> Result<SpectrumHashes, Error> + Sync,
        own: &SpectrumHashes,
    ) -> Result<BTreeMap<Digest, Likeness>, Error> {
        if deposits.is_empty() {
            return Ok(BTreeMap::new());
        }
        let attempt = || Ok(self.find(&self.tables_with(deposits, &read, MOST_THREADS)?, own)?);
        let found = match attempt() {
            Err(Error::Disk(error)) if error.kind() == ErrorKind::InvalidData => attempt()?,
            outcome => outcome?,
        };
        let deposits = if found.is_empty() { &[] } else { deposits };
        Ok(deposits.iter().filter_map(|key| Some((key.0, *found.get(key)?))).collect())
    }

    /// The same among all the deposits that have been added, whether or not the lab still has them.
    pub fn look_up(&self, own: &SpectrumHashes) -> io::Result<HashMap<ReadingKey, Likeness>> {
        self.find(&self.with_tables(|tables| Ok(tables.all.clone()))?, own)
    }

    /// Those of the `deposits` that have not been added.
    pub fn uncovered(&self, deposits: &[ReadingKey]) -> io::Result<Vec<ReadingKey>> {
        self.with_tables(|tables| Ok(tables.uncovered(deposits)))
    }

    /// Adds the `deposits` ahead of need, on this thread alone.
    pub fn cover(
        &self,
        deposits: &[ReadingKey],
        read: impl Fn(&Digest) -> Result<SpectrumHashes, Error> + Sync,
    ) -> Result<(), Error> {
        self.tables_with(deposits, &read, 1).map(drop)
    }

    /// Adds one whose hashes are at hand. It waits for no other call.
    pub fn add(&self, key: ReadingKey, hashes: &SpectrumHashes) -> io::Result<()> {
        let (_building, mut draft) = (self.building.try_lock(), TableDraft::default());
        if !self.uncovered(&[key])?.is_empty() {
            self.add_to(&mut draft, key, hashes)?;
        }
        self.join(draft)
    }

    fn with_tables<T>(&self, work: impl FnOnce(&mut Tables) -> io::Result<T>) -> io::Result<T> {
        let mut opened = self.tables.lock().unwrap();
        let tables = opened.take().map_or_else(|| self.open(), Ok)?;
        work(opened.insert(tables))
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

    /// They stay readable, even if they are joined or removed meanwhile.
    fn tables_with(
        &self,
        deposits: &[ReadingKey],
        read: &(impl Fn(&Digest) -> Result<SpectrumHashes, Error> + Sync),
        threads: usize,
    ) -> Result<Vec<Arc<Table>>, Error> {
        let if_whole =
            |it: &mut Tables| Ok(it.uncovered(deposits).is_empty().then(|| it.all.clone()));
        // A third round follows only if a table was found damaged meanwhile.
        for _ in 0..3 {
            if let Some(tables) = self.with_tables(if_whole)? {
                return Ok(tables);
            }
            let _building = self.building.lock().unwrap();
            let outcome = self.add_all(self.uncovered(deposits)?, read, threads);
            self.lacking.store(0, Relaxed);
            outcome?;
        }
        Err(io::Error::other("its tables of spectrum hashes keep getting damaged").into())
    }

    fn add_all(
        &self,
        lacking: Vec<ReadingKey>,
        read: &(impl Fn(&Digest) -> Result<SpectrumHashes, Error> + Sync),
        threads: usize,
    ) -> Result<(), Error> {
        self.lacking.store(lacking.len(), Relaxed);
        let (count, queue) = (lacking.len(), Mutex::new(lacking));
        let work = || {
            let (mut draft, mut outcome) = (TableDraft::default(), Ok(()));
            // One file that cannot be read does not undo the work on the others.
            while let Some(key) = { queue.lock().unwrap().pop() } {
                match read(&key.0) {
                    Ok(hashes) => self.add_to(&mut draft, key, &hashes)?,
                    Err(error) => outcome = Err(error),
                }
                self.lacking.fetch_sub(1, Relaxed);
            }
            self.join(draft)?;
            outcome
        };
        let cores = || std::thread::available_parallelism().map_or(1, usize::from);
        let helpers = match count / DEPOSITS_PER_THREAD {
            0 => 0,
            useful => useful.min(cores().min(threads) - 1),
        };
        std::thread::scope(|threads| {
            let helpers = Vec::from_iter((0..helpers).map(|_| threads.spawn(work)));
            work()?;
            helpers.into_iter().try_for_each(|it| it.join().expect("hashing does not panic"))
        })
    }

    fn add_to(
        &self,
        draft: &mut TableDraft,
        key: ReadingKey,
        hashes: &SpectrumHashes,
    ) -> io::Result<()> {
        let table = if TableDraft::takes(hashes) {
            draft.add(key, hashes)?;
            if !draft.is_full() {
                return Ok(());
            }
            std::mem::take(draft).write(&self.folder)?
        } else {
            Table::of_one(key, hashes, &self.folder)?
        };
        self.with_tables(|tables| {
            tables.push(table);
            Ok(())
        })
    }

    /// Writes a table that is not full, together with the smallest of the others.
    fn join(&self, mut draft: TableDraft) -> io::Result<()> {
        if draft.is_empty() {
            return Ok(());
        }
        self.with_tables(|tables| {
            tables.all.sort_by_key(|table| std::cmp::Reverse(table.rows()));
            let mut staying = tables.all.clone();
            while let Some(table) = staying.pop_if(|table| draft.should_absorb(table)) {
                draft.absorb(&table).inspect_err(|_| tables.remove(&table))?;
            }
            let joined = draft.write(&self.folder)?;
            tables.all.drain(staying.len()..).for_each(|it| drop(fs::remove_file(&it.path)));
            tables.push(joined);
            Ok(())
        })
    }

    fn find(
        &self,
        tables: &[Arc<Table>],
        own: &SpectrumHashes,
    ) -> io::Result<HashMap<ReadingKey, Likeness>> {
        let (mut shared, mut hashes) = (HashMap::<_, Shared>::new(), own.all().peekable());
        while !tables.is_empty() && hashes.peek().is_some() {
            let batch: Vec<_> = hashes.by_ref().take(BATCH_HASHES).try_collect()?;
            for (place, table) in tables.iter().enumerate() {
                let count = |own: usize, member, kind: usize| {
                    shared.entry((place, member)).or_default()[own][kind] += 1;
                };
                if let Err(error) = table.find(&batch, count) {
                    return self.with_tables(|tables| {
                        tables.remove(table);
                        Err(error)
                    });
                }
            }
        }
        let mut found = HashMap::new();
        for ((table, member), shared) in shared {
            let member = &tables[table].members()[member];
            found.extend(likeness(member, &shared, own)?.map(|it| (member.key, it)));
        }
        Ok(found)
    }
}

impl Tables {
    fn push(&mut self, table: Table) {
        self.covered.extend(table.members().iter().map(|member| member.key));
        self.all.push(Arc::new(table));
    }

    /// A table that cannot be read is built again.
    fn remove(&mut self, damaged: &Arc<Table>) {
        drop(fs::remove_file(&damaged.path));
        self.all.retain(|it| !Arc::ptr_eq(it, damaged));
        self.covered = self.all.iter().flat_map(|it| it.members()).map(|it| it.key).collect();
        self.asked.clear();
    }

    fn uncovered(&mut self, deposits: &[ReadingKey]) -> Vec<ReadingKey> {
        let same = self.asked.iter().zip(deposits).take_while(|(old, new)| old == new).count();
        let new = deposits[same..].iter().copied();
        let lacking = Vec::from_iter(new.clone().filter(|it| !self.covered.contains(it)));
        if lacking.is_empty() && 2 * deposits.len() > self.asked.len() {
            self.asked.truncate(same);
            self.asked.extend(new);
        }
        lacking
    }
}
