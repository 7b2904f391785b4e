//! Which deposits `watch` made of which runs, so that it deposits no run twice, and never brings
//! a withdrawn run back.
//!
//! A lab refuses the bytes of a withdrawn deposit, but the same run gives other bytes with another
//! table or other flags, and the lab erases all that could link the two. So the link is kept here.
//! The file holds only digests and hashes, and no name.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::PathBuf;

use anyhow::{Context, ensure};
use api::DepositList;
use serde::{Deserialize, Serialize};

use super::fingerprint::Fingerprint;
use super::source::{Digest, Source, digest_of_name};

/// Version 1 had no `sources`, version 2 no `side_by_side`, and version 3 no `fingerprints`.
const VERSION: u32 = 4;
/// Followed by the lab's name, it is the name of the file in the watched folder.
pub const FILE_PREFIX: &str = ".spectramesh-watch-";

/// No entry is ever removed.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct RunDigests {
    version: u32,
    /// The deposits that were made ready to send, under each digest of their run's identity.
    sent: BTreeMap<Digest, BTreeSet<Digest>>,
    /// What each of those deposits was made of. A copy that was left is here under its own digest.
    #[serde(default)]
    sources: BTreeMap<Digest, BTreeSet<Source>>,
    /// For a file's content, those that lay in the folder at the same time under its run's name,
    /// unless their spectra showed another run.
    #[serde(default)]
    side_by_side: BTreeMap<Digest, BTreeSet<Digest>>,
    /// For a file's content, unless its fingerprint is empty.
    #[serde(default)]
    fingerprints: BTreeMap<Digest, Fingerprint>,
    /// Whether the last upload of each deposit has had neither a receipt nor a refusal.
    #[serde(default)]
    unanswered: BTreeMap<Digest, bool>,
    /// For the digest of a lab's name, those deposits that it is known to have saved.
    #[serde(default)]
    saved: BTreeMap<Digest, BTreeSet<Digest>>,
    /// Kept, because a lab that goes back to a backup may forget them.
    withdrawn: BTreeSet<Digest>,
}

/// Another deposit of the same run.
#[derive(Debug, PartialEq)]
pub enum Earlier {
    Saved(u32),
    /// The lab does not list it yet, but may have it on a disk, and record it at any time.
    Unanswered,
}

pub struct State {
    path: PathBuf,
    contents: RunDigests,
    has_unsaved_notes: bool,
    /// The deposits that the lab served when it was last asked, and how many spectra each has.
    live: BTreeMap<Digest, u64>,
}

impl State {
    /// Fails at once if the file cannot be written.
    pub fn open(path: PathBuf) -> anyhow::Result<Self> {
        let contents = RunDigests { version: VERSION, ..RunDigests::default() };
        let mut state = Self { path, contents, has_unsaved_notes: false, live: BTreeMap::new() };
        state.save()?;
        Ok(state)
    }

    /// Comes before any question about a run, since the file may lie on a share that was mounted
    /// only just now.
    pub fn reload(&mut self) -> anyhow::Result<()> {
        self.save()
    }

    /// Whether the run was ever sent as another deposit than this one.
    pub fn was_sent_otherwise(&self, run: &Source, deposit: &Digest) -> bool {
        self.deposits_of(run).iter().any(|sent| *sent != deposit)
    }

    /// Whether any deposit of the run is known to be withdrawn.
    pub fn is_withdrawn(&self, run: &Source) -> bool {
        self.deposits_revived_by(run).iter().any(|sent| self.contents.withdrawn.contains(*sent))
    }

    /// Whether any deposit of the run is known to have been saved.
    pub fn was_saved(&self, run: &Source) -> bool {
        let sent = self.deposits_of(run);
        self.contents.saved.values().any(|saved| sent.iter().any(|it| saved.contains(*it)))
    }

    /// Whether the lab lists neither this `deposit` nor one of the run that it had saved. Then it
    /// went back to a backup, and may have forgotten a withdrawal that was never seen here.
    pub fn is_forgotten(&self, run: &Source, deposit: &Digest, list: &DepositList) -> bool {
        let is_listed = |digest: &Digest| list.deposits.iter().any(|it| it.digest == *digest);
        let Some(saved) = self.contents.saved.get(&digest_of_name(&list.lab)) else { return false };
        let is_missing = |earlier: &Digest| saved.contains(earlier) && !is_listed(earlier);
        !is_listed(deposit) && self.deposits_revived_by(run).into_iter().any(is_missing)
    }

    /// Whether these very files were sent, and have had no answer.
    pub fn awaits_answer(&self, files: &Source) -> bool {
        let unanswered = self.contents.unanswered.iter().filter(|(_, is_open)| **is_open);
        let sources = unanswered.filter_map(|(deposit, _)| self.contents.sources.get(deposit));
        sources.flatten().any(|sent| files.has_files_of(sent))
    }

    /// How the lab has the run already, if that is not as this very `deposit`.
    /// Only the lab's list can tell, since what was sent may have been refused, or saved without a
    /// receipt.
    pub fn deposited_otherwise(
        &self,
        run: &Source,
        deposit: &Digest,
        list: &DepositList,
    ) -> Option<Earlier> {
        let sent = self.deposits_of(run);
        let repeats = |source: &Source| run.repeats(source) || self.is_copy(run, source);
        let is_repeated = |earlier: &Digest| match self.contents.sources.get(earlier) {
            Some(sources) => sources.iter().any(repeats),
            None => self.repeats_without_source(run, earlier, list),
        };
        let mut held = list.deposits.iter().filter(|record| !record.retired);
        if held.clone().any(|record| record.digest == *deposit) {
            return None;
        }
        let earlier = held.find(|it| sent.contains(&it.digest) && is_repeated(&it.digest));
        let may_yet_be_saved = |other: &&Digest| {
            *other != deposit
                && self.contents.unanswered.get(*other) == Some(&true)
                && is_repeated(other)
                && list.deposits.iter().all(|record| record.digest != **other)
        };
        (earlier.map(|record| Earlier::Saved(record.deposit)))
            .or_else(|| sent.iter().any(may_yet_be_saved).then_some(Earlier::Unanswered))
    }

    /// Must succeed before the deposit is sent, since it may be saved without a receipt.
    pub fn note_sending(&mut self, run: &Source, deposit: &Digest) -> anyhow::Result<()> {
        for digest in run.identity() {
            self.contents.sent.entry(digest.clone()).or_default().insert(deposit.clone());
        }
        self.contents.sources.entry(deposit.clone()).or_default().insert(run.clone());
        self.save()
    }

    /// Only their name shows that these files are one run, and that may change.
    /// [`Self::save_notes`] must follow.
    pub fn note_side_by_side(&mut self, files: &[Source]) {
        let mut is_news = false;
        for file in files {
            let RunDigests { sources, side_by_side, .. } = &mut self.contents;
            is_news |= sources.entry(file.spectra.bytes.clone()).or_default().insert(file.clone());
            let content = &file.spectra.content;
            for other in files.iter().map(|it| &it.spectra.content).filter(|it| *it != content) {
                is_news |= side_by_side.entry(content.clone()).or_default().insert(other.clone());
            }
        }
        // Each start notes all files again.
        self.has_unsaved_notes |= is_news;
    }

    /// Comes before any question about the run. [`Self::save_notes`] or another save must follow.
    pub fn note_fingerprint(&mut self, file: &Source, fingerprint: &Fingerprint) {
        let (known, content) = (&mut self.contents.fingerprints, &file.spectra.content);
        if !fingerprint.is_empty() && !known.contains_key(content) {
            known.insert(content.clone(), fingerprint.clone());
            self.has_unsaved_notes = true;
        }
    }

    pub fn save_notes(&mut self) -> anyhow::Result<()> {
        if self.has_unsaved_notes { self.save() } else { Ok(()) }
    }

    pub fn note_unanswered(&mut self, deposit: &Digest, is_unanswered: bool) -> anyhow::Result<()> {
        self.contents.unanswered.insert(deposit.clone(), is_unanswered);
        self.save()
    }

    /// A save must follow.
    pub fn note_saved(&mut self, lab: &str, deposit: &Digest) {
        self.contents.saved.entry(digest_of_name(lab)).or_default().insert(deposit.clone());
    }

    /// Also notes what was saved, perhaps without a receipt, and so can be withdrawn later.
    pub fn note_withdrawals(&mut self, list: &DepositList) -> anyhow::Result<()> {
        for record in &list.deposits {
            if self.contents.sources.contains_key(&record.digest) {
                self.note_saved(&list.lab, &record.digest);
            }
        }
        let live = list.deposits.iter().filter(|record| !record.retired);
        self.live = live.map(|record| (record.digest.clone(), record.spectra)).collect();
        let withdrawn = list.deposits.iter().filter(|record| record.withdrawn);
        self.contents.withdrawn.extend(withdrawn.map(|record| record.digest.clone()));
        self.contents.withdrawn.extend(list.withdrawn_files.iter().cloned());
        self.save()
    }

    /// All that may be of this run: what was sent of any of its files or under any name that they
    /// have had, and of any file that has had its present name or shares spectra with them.
    fn deposits_of(&self, run: &Source) -> BTreeSet<&Digest> {
        self.deposits_tied_to(run, Fingerprint::overlaps)
    }

    /// Like [`Self::deposits_of`], but reference spectra tie the run to none while a live library
    /// has them too, since it would bring nothing back.
    fn deposits_revived_by(&self, run: &Source) -> BTreeSet<&Digest> {
        let published = self.published_whole();
        self.deposits_tied_to(run, |ours, theirs| {
            ours.overlaps(theirs) && !ours.shares_only_standards_with(theirs, &published)
        })
    }

    /// The live libraries of which nothing was left out. A fingerprint is of a whole file, and so
    /// also of its decoys, its faulty entries and a run's unidentified spectra.
    fn published_whole(&self) -> Vec<&Fingerprint> {
        let RunDigests { sources, fingerprints, withdrawn, .. } = &self.contents;
        let mut published = Vec::new();
        for (deposit, &spectra) in self.live.iter().filter(|(it, _)| !withdrawn.contains(*it)) {
            let libraries =
                sources.get(deposit).into_iter().flatten().filter(|it| it.table.is_none());
            let files = libraries.filter_map(|it| fingerprints.get(&it.spectra.content));
            published.extend(files.filter(|it| it.entries() == Some(spectra)));
        }
        published
    }

    fn deposits_tied_to(
        &self,
        run: &Source,
        are_alike: impl Fn(&Fingerprint, &Fingerprint) -> bool,
    ) -> BTreeSet<&Digest> {
        let files = self.files_of(&run.spectra.content);
        let mut digests = Vec::from_iter(run.identity());
        for ours in files.iter().filter_map(|file| self.contents.fingerprints.get(*file)) {
            let alike = self.contents.fingerprints.iter().filter(|(_, it)| are_alike(ours, it));
            digests.extend(alike.flat_map(|(file, _)| self.files_of(file)));
        }
        for seen in self.sightings() {
            if files.contains(&seen.spectra.content) {
                digests.extend(seen.identity());
            } else if seen.run == run.run {
                digests.push(&seen.spectra.content);
            }
        }
        digests.into_iter().filter_map(|digest| self.contents.sent.get(digest)).flatten().collect()
    }

    /// Whether the run is known to be `earlier` in another format. A former name alone does not
    /// show that, since names are used again.
    fn is_copy(&self, run: &Source, earlier: &Source) -> bool {
        let sightings_of = |file: &Source| {
            Vec::from_iter(self.sightings().filter(|it| it.spectra.content == file.spectra.content))
        };
        let (ours, theirs) = (sightings_of(run), sightings_of(earlier));
        let ours = || ours.iter().copied().chain([run]);
        // One has taken the place of the other, perhaps beside an old copy.
        if ours().any(|our| theirs.iter().any(|their| our.spectra.name == their.spectra.name)) {
            return false;
        }
        let lay_beside = run.spectra.content != earlier.spectra.content
            && self.files_of(&run.spectra.content).contains(&earlier.spectra.content);
        let had_its_name =
            ours().any(|our| theirs.iter().any(|their| our.is_other_format_of(their)));
        lay_beside
            || self.has_spectra_of(run, earlier)
            || (had_its_name && ours().any(|seen| seen.has_table_of(earlier)))
    }

    /// Two libraries are not compared, since one may well be the other with better peptides.
    fn has_spectra_of(&self, run: &Source, earlier: &Source) -> bool {
        let [ours, theirs] = [run, earlier].map(|it| &it.spectra.content);
        let fingerprints = &self.contents.fingerprints;
        let both = fingerprints.get(ours).zip(fingerprints.get(theirs));
        ours != theirs
            && (run.table.is_some() || earlier.table.is_some())
            && both.is_some_and(|(ours, theirs)| ours.is_copy_of(theirs))
    }

    /// Version 1 noted only the run's name and its bytes, but the lab knows the file's whole name.
    fn repeats_without_source(&self, run: &Source, earlier: &Digest, list: &DepositList) -> bool {
        let was_sent_of =
            |digest| self.contents.sent.get(digest).is_some_and(|all| all.contains(earlier));
        let record = list.deposits.iter().find(|record| record.digest == *earlier);
        was_sent_of(&run.spectra.bytes)
            || was_sent_of(&run.spectra.content)
            || (was_sent_of(&run.run)
                && record.is_some_and(|it| run.is_other_format_than(&it.name)))
    }

    /// This content, that of the files that lay beside it, of those beside them, and so on.
    fn files_of<'a>(&'a self, content: &'a Digest) -> BTreeSet<&'a Digest> {
        let (mut files, mut next) = (BTreeSet::new(), vec![content]);
        while let Some(file) = next.pop() {
            if files.insert(file) {
                next.extend(self.contents.side_by_side.get(file).into_iter().flatten());
            }
        }
        files
    }

    /// Each file under each name that it was read with.
    fn sightings(&self) -> impl Iterator<Item = &Source> {
        self.contents.sources.values().flatten()
    }

    /// Merges with the file, which may have been deleted or restored from a backup meanwhile.
    fn save(&mut self) -> anyhow::Result<()> {
        let path = self.path.display();
        let stored = self.read().with_context(|| format!("cannot read the state in {path}"))?;
        merge(&mut self.contents.sent, &stored.sent);
        merge(&mut self.contents.saved, &stored.saved);
        merge(&mut self.contents.sources, &stored.sources);
        merge(&mut self.contents.side_by_side, &stored.side_by_side);
        for (content, fingerprint) in &stored.fingerprints {
            self.contents
                .fingerprints
                .entry(content.clone())
                .or_insert_with(|| fingerprint.clone());
        }
        for (deposit, &is_unanswered) in &stored.unanswered {
            self.contents.unanswered.entry(deposit.clone()).or_insert(is_unanswered);
        }
        self.contents.withdrawn.extend(stored.withdrawn.iter().cloned());
        if self.contents != stored {
            self.write().with_context(|| {
                format!("cannot write the state to {path}; choose another place with --state")
            })?;
        }
        self.has_unsaved_notes = false;
        Ok(())
    }

    fn read(&self) -> anyhow::Result<RunDigests> {
        let stored: RunDigests = match fs::read(&self.path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(RunDigests::default()),
            bytes => serde_json::from_slice(&bytes?)?,
        };
        ensure!((1..=VERSION).contains(&stored.version), "another release of spectramesh wrote it");
        Ok(stored)
    }

    fn write(&self) -> anyhow::Result<()> {
        let path = std::path::absolute(&self.path)?;
        // A missing folder may be a share that is not mounted, and must not be made.
        let folder = File::open(path.parent().context("it is not a file")?)?;
        net::replace_file(&path, &serde_json::to_string(&self.contents)?, 0o644)?;
        match folder.sync_all() {
            // Some network shares cannot sync a folder.
            Err(error) if error.kind() == ErrorKind::InvalidInput => Ok(()),
            synced => Ok(synced?),
        }
    }
}

fn merge<T: Ord + Clone>(
    ours: &mut BTreeMap<Digest, BTreeSet<T>>,
    stored: &BTreeMap<Digest, BTreeSet<T>>,
) {
    for (digest, values) in stored {
        ours.entry(digest.clone()).or_default().extend(values.iter().cloned());
    }
}

#[cfg(test)]
mod tests;
