//! Fills labs through the real storage, or finds them filled by an earlier run.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use generator::{LabProfile, LabSource};
use library::{Digest, Library, Prefilled};
use rayon::prelude::*;

use super::Options;

/// Present only in a lab that holds exactly what its folder's name says.
const FILLED: &str = "filled";
const NAME: &str = "generated";
/// An unmerged lab takes the last twentieth of its deposits one by one. That is nearly the most
/// that a full lab ever holds outside its largest segment.
const RECENT_ONE_IN: usize = 20;

pub(super) fn labs(options: &Options, dir: &Path) -> Result<Vec<PathBuf>> {
    let Options { seed, spectra, deposit_size, .. } = *options;
    let peaks = if options.raw_peaks { "raw" } else { "prepared" };
    let shape = if options.unmerged { "unmerged" } else { "merged" };
    let fill_one = |lab| {
        let folder = dir.join(format!("lab-{seed}-{lab}-{spectra}-{deposit_size}-{peaks}-{shape}"));
        fill(options, lab, &folder).with_context(|| format!("cannot fill {}", folder.display()))?;
        Ok(folder)
    };
    (0..options.labs).into_par_iter().map(fill_one).collect()
}

fn fill(options: &Options, lab: u32, folder: &Path) -> Result<()> {
    if folder.exists() && !folder.join(FILLED).exists() {
        fs::remove_dir_all(folder)?;
    }
    let library = Library::open(folder)?;
    if library.index().snapshot().spectra() == options.spectra {
        return Ok(());
    }
    let (source, sizes) = (source(options, lab), deposit_sizes(options));
    let recent = if options.unmerged { sizes.len().div_ceil(RECENT_ONE_IN) } else { 0 };
    let (old, recent) = sizes.split_at(sizes.len() - recent);
    let threads = rayon::current_num_threads().div_ceil(options.labs as usize);
    // A new version of the index needs building again, but the log has not changed.
    let logged = old.iter().map(|&(number, _)| (number, digest(number)));
    library.rebuild_all(&logged.collect::<Vec<_>>(), threads)?;
    let prefilled = |&(number, _): &(u32, u32)| Prefilled {
        number,
        name: NAME.to_owned(),
        digest: digest(number),
    };
    library.prefill(&old.iter().map(prefilled).collect::<Vec<_>>(), threads, |number| {
        let (source, (_, spectra)) = (&source, sizes[number as usize - 1]);
        anyhow::Ok((0..spectra).map(move |index| source.entry(number, index)))
    })?;
    for &(number, spectra) in recent {
        deposit(&library, &source, number, spectra)?;
    }
    Ok(fs::write(folder.join(FILLED), "")?)
}

/// Takes in one deposit, and merges what is then due, as a lab's node does.
pub(super) fn deposit(
    library: &Library,
    source: &LabSource,
    number: u32,
    spectra: u32,
) -> Result<()> {
    let entries = (0..spectra).map(|index| anyhow::Ok(source.entry(number, index)));
    library.stage(NAME, digest(number), entries)??;
    library.confirm(&digest(number), number)?;
    while library.index().merge_step()? {}
    Ok(())
}

/// Marks a lab that is about to change, so that the next run fills it afresh.
pub(super) fn disown(folder: &Path) -> Result<()> {
    Ok(fs::remove_file(folder.join(FILLED))?)
}

pub(super) fn source(options: &Options, lab: u32) -> LabSource {
    options.world().lab(lab, LabProfile { specialist: false, prepared_only: !options.raw_peaks })
}

/// The number and the size of each of a lab's deposits.
pub(super) fn deposit_sizes(options: &Options) -> Vec<(u32, u32)> {
    let full = u64::from(options.deposit_size);
    let starts = (0..options.spectra).step_by(full as usize);
    (1..).zip(starts.map(|start| (options.spectra - start).min(full) as u32)).collect()
}

/// A generated deposit was never a file, so its number stands in for a hash.
pub(super) fn digest(number: u32) -> Digest {
    let mut digest = Digest::default();
    digest[..4].copy_from_slice(&number.to_le_bytes());
    digest
}
