//! Many deposits at once, on many threads: filling a new lab, and building an index from the log.

use std::convert::Infallible;
use std::sync::Mutex;
use std::thread;

use index::Sorter;
use spectra::{DepositEntry, Entry, Provenance, Revision};

use crate::format::{LogLevel, version_for};
use crate::library::id_of;
use crate::{Digest, Error, Library, Manifest};

/// Each has a run of the index's sort in hand, so more would show in a lab's peak of memory.
const MAX_THREADS: usize = 16;

/// A deposit of a lab that has never run.
pub struct Prefilled {
    pub number: u32,
    pub name: String,
    pub digest: Digest,
}

impl Library {
    /// Fills a lab that has never run, reading each entry once for both the log and the index. At
    /// its first boot the lab records these deposits by rising number, so if those count from 1,
    /// the index is ready at once.
    pub fn prefill<Entries: Iterator<Item = Entry>, E: From<Error> + Send>(
        &self,
        deposits: &[Prefilled],
        threads: usize,
        entries_of: impl Fn(u32) -> Result<Entries, E> + Sync,
    ) -> Result<(), E> {
        let numbers: Vec<u32> = deposits.iter().map(|deposit| deposit.number).collect();
        self.build(&numbers, threads, |nth, sorter| {
            let Prefilled { number, ref name, digest } = deposits[nth];
            let entries = entries_of(number)?.map(|entry| Ok::<_, Infallible>(entry.into()));
            let version = version_for(Revision::CURRENT, LogLevel::Sixteen);
            let Ok(writer) =
                self.write(digest, version, entries, |it| sort(sorter, number, &it))?;
            let provenance = writer.provenance(Provenance::default());
            let manifest = self.commit(writer, name, sorter.take_bins(), number, provenance)?;
            self.prefilled.lock().unwrap().insert(digest, manifest.clone());
            Ok(Some((digest, manifest)))
        })
    }

    /// Makes these (number, digest) searchable, as [`install`](Self::install) would one by one, but
    /// in a fraction of the time and the memory. One whose file fails is left for `install` to
    /// report.
    pub fn rebuild_all(&self, deposits: &[(u32, Digest)], threads: usize) -> Result<(), Error> {
        let is_staged = |digest: &Digest| self.staged.lock().unwrap().contains_key(digest);
        let deposits: Vec<_> = deposits.iter().filter(|(_, digest)| !is_staged(digest)).collect();
        let numbers: Vec<u32> = deposits.iter().map(|(number, _)| *number).collect();
        self.build(&numbers, threads, |nth, sorter| {
            let (number, digest) = *deposits[nth];
            let replayed = self.replay(&digest, |it| sort(sorter, number, &it.entry));
            Ok(replayed.ok().map(|manifest| (digest, manifest)))
        })
    }

    /// Has `read` give a sorter the entries of each deposit that the index lacks, and installs
    /// those for which it returns a digest and a manifest.
    fn build<E: From<Error> + Send>(
        &self,
        numbers: &[u32],
        threads: usize,
        read: impl Fn(usize, &mut Sorter) -> Result<Option<(Digest, Manifest)>, E> + Sync,
    ) -> Result<(), E> {
        let bulk = self.index().bulk(numbers);
        let waiting: Vec<usize> =
            (0..numbers.len()).rev().filter(|&nth| bulk.wants(numbers[nth])).collect();
        let readers = threads.min(MAX_THREADS).min(waiting.len());
        let (waiting, whole) = (Mutex::new(waiting), Mutex::new(Vec::new()));
        let next = || waiting.lock().unwrap().pop();
        let work = || {
            let mut sorter = bulk.sorter();
            while let Some(nth) = next() {
                let found =
                    read(nth, &mut sorter).inspect_err(|_| waiting.lock().unwrap().clear())?;
                let Some((digest, it)) = found else { continue };
                let counts = [it.spectra - it.unidentified, it.unidentified];
                whole.lock().unwrap().push((numbers[nth], digest, id_of(it.provenance), counts));
                // A cache that fills the memory leaves it in pieces too small for huge pages.
                if self.index().is_in_memory() {
                    self.log.evict(&digest);
                }
            }
            Ok(sorter)
        };
        let sorters: Result<Vec<Sorter>, E> = thread::scope(|scope| {
            let others: Vec<_> = (1..readers).map(|_| scope.spawn(work)).collect();
            let others = others.into_iter().map(|other| other.join().expect("it does not panic"));
            [work()].into_iter().chain(others).collect()
        });
        let whole = whole.into_inner().unwrap();
        Ok(bulk.install(sorters?, &whole, threads).map_err(Error::from)?)
    }
}

/// [`Library::tend_unidentified`] sees to the unidentified ones afterwards.
fn sort(sorter: &mut Sorter, number: u32, entry: &DepositEntry) {
    entry.identified().inspect(|entry| sorter.push(number, entry));
}
