//! Fills labs through the real storage, or finds them filled by an earlier run.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Instant;

use anyhow::{Context, Result};
use generator::{LabProfile, LabSource};
use library::{Digest, Library, Prefilled};
use rayon::prelude::*;

use super::{Growth, Options};

/// Present only in a lab that holds exactly what its folder's name says.
const FILLED: &str = "filled";
const NAME: &str = "generated";
/// An unmerged lab takes the last forty-fifth of its deposits one by one. That is nearly the most
/// that a full lab ever holds outside its largest layer.
const RECENT_ONE_IN: usize = 45;

/// Each lab's folder, and how it grew if it did so now.
pub(super) fn labs(options: &Options, dir: &Path) -> Result<Vec<(PathBuf, Option<Growth>)>> {
    let Options { seed, spectra, deposit_size, .. } = *options;
    let peaks = if options.raw_peaks { "raw" } else { "prepared" };
    let mut shape = match recent_deposits(options) {
        0 => "merged".to_owned(),
        recent => format!("grown{recent}"),
    };
    shape.extend(options.no_replicates.then_some("-unique"));
    shape.extend(options.fragment_error_ppm.map(|ppm| format!("-{ppm}ppm")));
    let fill_one = |lab| {
        let folder = dir.join(format!("lab-{seed}-{lab}-{spectra}-{deposit_size}-{peaks}-{shape}"));
        let growth = fill(options, lab, &folder)
            .with_context(|| format!("cannot fill {}", folder.display()))?;
        Ok((folder, growth))
    };
    (0..options.labs).into_par_iter().map(fill_one).collect()
}

fn recent_deposits(options: &Options) -> usize {
    let deposits = deposit_sizes(options).len();
    let unmerged = if options.unmerged { deposits.div_ceil(RECENT_ONE_IN) } else { 0 };
    unmerged.max(options.grown_by).min(deposits)
}

fn fill(options: &Options, lab: u32, folder: &Path) -> Result<Option<Growth>> {
    if folder.exists() && !folder.join(FILLED).exists() {
        fs::remove_dir_all(folder)?;
    }
    let library = Library::open(folder)?;
    if library.index().snapshot().spectra() == options.spectra {
        return Ok(None);
    }
    let (source, sizes) = (source(options, lab), deposit_sizes(options));
    let (old, recent) = sizes.split_at(sizes.len() - recent_deposits(options));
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
    let mut growth = Growth::default();
    for &(number, spectra) in recent {
        deposit(&library, &source, number, spectra, &mut growth)?;
    }
    fs::write(folder.join(FILLED), "")?;
    Ok((!recent.is_empty()).then_some(growth))
}

pub(super) fn install(
    library: &Library,
    source: &LabSource,
    number: u32,
    spectra: u32,
) -> Result<()> {
    let entries = (0..spectra).map(|index| anyhow::Ok(source.entry(number, index)));
    library.stage(NAME, digest(number), entries)??;
    Ok(library.install(&digest(number), number)?)
}

/// Takes in one deposit, and merges what is then due, as a lab's node does.
pub(super) fn deposit(
    library: &Library,
    source: &LabSource,
    number: u32,
    spectra: u32,
    growth: &mut Growth,
) -> Result<()> {
    install(library, source, number, spectra)?;
    let (index, began) = (library.index(), Instant::now());
    let bytes_before = index.snapshot().bytes();
    loop {
        // A step writes its segment before those that it replaces can go.
        let before = index.snapshot();
        if !index.merge_step()? {
            break;
        }
        let extra =
            index.snapshot().bytes_together_with(&before) as f64 / bytes_before as f64 - 1.0;
        growth.most_extra_share = growth.most_extra_share.max(extra);
    }
    growth.merge_s += began.elapsed().as_secs_f64();
    growth.deposits += 1;
    growth.most_layers = growth.most_layers.max(index.snapshot().layer_sizes().len());
    Ok(())
}

/// The size of all the files in a lab's folder.
pub(super) fn disk_bytes(folder: &Path) -> Result<u64> {
    let size = |entry: std::io::Result<fs::DirEntry>| match entry?.path() {
        path if path.is_dir() => disk_bytes(&path),
        path => Ok(path.metadata()?.len()),
    };
    fs::read_dir(folder)?.map(size).sum()
}

/// Marks a lab that is about to change, so that the next run fills it afresh.
pub(super) fn disown(folder: &Path) -> Result<()> {
    Ok(fs::remove_file(folder.join(FILLED))?)
}

pub(super) fn source(options: &Options, lab: u32) -> LabSource {
    let profile = LabProfile { prepared_only: !options.raw_peaks, ..LabProfile::default() };
    let mut source = options.world().lab(lab, profile);
    if let Some(ppm) = options.fragment_error_ppm {
        source = source.with_fragment_error_ppm(ppm);
    }
    if options.no_replicates { source.without_replicates() } else { source }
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
