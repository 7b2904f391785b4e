//! The folder `records`: a file for each volume of a lab's sealed records.
//!
//! A file is only ever replaced whole. Its published digests never change, and its names only go.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Read;
use std::path::{Path, PathBuf};
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;
use std::{fs, io};

use spectra::LabId;

use super::file;
use crate::RecordedDeposit;
use crate::state::{Bounds, Erased, State, Volume, VolumeId, volume_of};

pub struct Archive {
    folder: PathBuf,
    /// Held while a file is written, so that none gets a name back.
    erased: Mutex<BTreeMap<LabId, Erased>>,
}

impl Archive {
    /// The files are taken to lack the names that `saved` has erased, until [`Archive::check`] looks.
    pub fn open(folder: PathBuf, saved: &State) -> io::Result<Archive> {
        let archive = Archive { folder, erased: Mutex::new(saved.erased_names().collect()) };
        // A crash may have left it, with names in it.
        file::remove_if_present(&archive.draft())?;
        Ok(archive)
    }

    /// Nothing if the file is missing, damaged or of another history.
    pub fn read(&self, id: VolumeId, bounds: Bounds) -> io::Result<Option<Volume>> {
        let records = decode(&file::read_if_present(&self.path(id))?);
        Ok(records.filter(|records| bounds.fit(records)).map(Volume::from))
    }

    /// How long ago the file was written, if it has these very records.
    pub fn age_of_copy(&self, id: VolumeId, volume: &Volume) -> io::Result<Option<Duration>> {
        let age = fs::metadata(self.path(id))?.modified()?.elapsed().ok();
        let records = decode(&fs::read(self.path(id))?);
        Ok(age.filter(|_| records.as_deref() == Some(volume)))
    }

    /// Returns once the file is durable.
    pub fn write(&self, id: VolumeId, volume: &[RecordedDeposit]) -> io::Result<()> {
        let (mut erased, mut records) = (self.erased(), volume.to_vec());
        erased.entry(id.lab).or_default().apply(&mut records);
        self.replace(id, &records)
    }

    /// Says whether the file is sound. Also erases the names that it should not have, as it may in
    /// the copy of a running replica's folder.
    pub fn check(&self, id: VolumeId, bounds: Bounds) -> io::Result<bool> {
        let Some(volume) = self.read(id, bounds)? else { return Ok(false) };
        let mut erased = self.erased();
        let erasure = erased.entry(id.lab).or_default();
        if erasure.apply(&mut volume.to_vec()) {
            self.erase_from(id, erasure)?;
        }
        Ok(true)
    }

    /// Takes out of the files the names that `state` has erased since the last call.
    pub fn erase_names(&self, state: &State) -> io::Result<()> {
        for (lab, due) in state.erased_names() {
            let mut erased = self.erased();
            let done = erased.entry(lab).or_default();
            let volumes = match due.is_total {
                _ if done.is_total => continue,
                true => numbers_in(&self.lab_folder(lab))?,
                false => due.records.difference(&done.records).map(|it| volume_of(it.0)).collect(),
            };
            for index in volumes {
                self.erase_from(VolumeId { lab, index }, &due)?;
            }
            *done = due;
        }
        Ok(())
    }

    /// Every file, sound or not.
    pub fn list(&self) -> io::Result<BTreeSet<VolumeId>> {
        let mut all = BTreeSet::new();
        for lab in numbers_in(&self.folder)?.into_iter().map(LabId) {
            let indices = numbers_in(&self.lab_folder(lab))?;
            all.extend(indices.into_iter().map(|index| VolumeId { lab, index }));
        }
        Ok(all)
    }

    /// A damaged file is never read, and its names cannot be erased one by one. So it goes whole,
    /// and so does one that opens and then cannot be read. A failure to open it may be the process's own.
    fn erase_from(&self, id: VolumeId, erasure: &Erased) -> io::Result<()> {
        let mut opened = match fs::File::open(self.path(id)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            opened => opened?,
        };
        let mut bytes = Vec::new();
        let Some(mut records) = opened.read_to_end(&mut bytes).ok().and_then(|_| decode(&bytes))
        else {
            return file::remove_if_present(&self.path(id));
        };
        if erasure.apply(&mut records) { self.replace(id, &records) } else { Ok(()) }
    }

    fn replace(&self, id: VolumeId, records: &[RecordedDeposit]) -> io::Result<()> {
        let (path, lab_folder) = (self.path(id), self.lab_folder(id.lab));
        fs::create_dir_all(&lab_folder)?;
        // Every time, since a folder that is there may have been made just before a crash.
        file::sync_parent(&self.folder)?;
        file::sync_parent(&lab_folder)?;
        let mut bytes = file::header();
        file::push_record(&mut bytes, &records);
        file::replace_through(&self.draft(), &path, &bytes).map(drop)
    }

    fn draft(&self) -> PathBuf {
        self.folder.join("draft")
    }

    fn lab_folder(&self, lab: LabId) -> PathBuf {
        self.folder.join(lab.0.to_string())
    }

    fn path(&self, id: VolumeId) -> PathBuf {
        self.lab_folder(id.lab).join(id.index.to_string())
    }

    fn erased(&self) -> MutexGuard<'_, BTreeMap<LabId, Erased>> {
        self.erased.lock().expect("writing a file does not panic")
    }
}

fn decode(bytes: &[u8]) -> Option<Vec<RecordedDeposit>> {
    file::take_record(&mut file::body(bytes).ok()?.1)
}

/// The names in a folder that are numbers.
fn numbers_in(folder: &Path) -> io::Result<BTreeSet<u32>> {
    let entries = match fs::read_dir(folder) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(BTreeSet::new()),
        entries => entries?.collect::<io::Result<Vec<_>>>()?,
    };
    Ok(entries.iter().filter_map(|entry| entry.file_name().to_str()?.parse().ok()).collect())
}
