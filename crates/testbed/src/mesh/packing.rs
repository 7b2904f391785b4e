//! Deals labs to machines, and to a machine's two disks, so that all fill up evenly.

use std::cmp::Reverse;
use std::fs;
use std::path::Path;

use super::{Duty, Folder, LaunchError, Plan};

/// The share of a machine that a node other than a lab or a leaf is taken to need. A gateway shares
/// its machine with its stand-in, and with a benchmark's researchers.
pub(super) fn room_for(duty: &Duty) -> f64 {
    match duty {
        Duty::Directory { .. } => 0.05,
        Duty::Gateway => 0.04,
        Duty::Regional => 0.02,
        Duty::Leaf | Duty::Lab { .. } => 0.0,
    }
}

/// The bin for each size. `loads` is what the bins hold already.
pub(super) fn pack(sizes: &[u64], mut loads: Vec<u64>) -> Vec<usize> {
    let mut bins = vec![Vec::new(); loads.len()];
    let mut items: Vec<usize> = (0..sizes.len()).collect();
    items.sort_by_key(|&item| Reverse(sizes[item]));
    for item in items {
        let emptiest = (0..bins.len()).min_by_key(|&bin| (loads[bin], bins[bin].len()));
        let emptiest = emptiest.expect("there is a bin");
        loads[emptiest] += sizes[item];
        bins[emptiest].push(item);
    }
    // That leaves gaps of the smallest item's size, which exchanges close.
    for _ in 0..sizes.len() {
        if !relieve_fullest(sizes, &mut bins, &mut loads) {
            break;
        }
    }
    let mut bin_of_item = vec![0; sizes.len()];
    for (bin, items) in bins.into_iter().enumerate() {
        items.into_iter().for_each(|item| bin_of_item[item] = bin);
    }
    bin_of_item
}

/// Exchanges an item of the fullest bin for a smaller one, if that leaves both bins less full.
fn relieve_fullest(sizes: &[u64], bins: &mut [Vec<usize>], loads: &mut [u64]) -> bool {
    let fullest = (0..bins.len()).max_by_key(|&bin| loads[bin]).expect("there is a bin");
    let (mut least, mut best) = (loads[fullest], None);
    for (other, items) in bins.iter().enumerate() {
        for (theirs, &taken) in items.iter().enumerate() {
            for (ours, &given) in bins[fullest].iter().enumerate() {
                let moved = sizes[given].saturating_sub(sizes[taken]);
                let fuller = (loads[fullest] - moved).max(loads[other] + moved);
                if fuller < least {
                    (least, best) = (fuller, Some((ours, other, theirs, moved)));
                }
            }
        }
    }
    let Some((ours, other, theirs, moved)) = best else { return false };
    (bins[fullest][ours], bins[other][theirs]) = (bins[other][theirs], bins[fullest][ours]);
    (loads[fullest], loads[other]) = (loads[fullest] - moved, loads[other] + moved);
    true
}

/// Links the data folders of some labs to `--second-dir`, unless the mesh has data already.
pub(super) fn use_second_disk(plan: &Plan, folder: &Folder) -> Result<(), LaunchError> {
    let Some(second) = &plan.options.second_dir else { return Ok(()) };
    let home = folder.path().join("data");
    if home.exists() {
        return Ok(());
    }
    let second = std::path::absolute(second).map_err(LaunchError::at(second))?;
    let (here, there) = (free_bytes(&home)? as f64, free_bytes(&second)? as f64);
    let labs = plan.local_nodes().filter_map(|node| match node.duty {
        Duty::Lab { lab } => Some((&node.name, plan.labs[lab].collection.prefilled_spectra)),
        _ => None,
    });
    let mut labs: Vec<_> = labs.collect();
    labs.sort_by_key(|&(_, spectra)| Reverse(spectra));
    let spectra: u64 = labs.iter().map(|&(_, spectra)| spectra).sum();
    let mut room = (spectra as f64 * there / (here + there)) as u64;
    for (name, spectra) in labs {
        let Some(left) = room.checked_sub(spectra) else { continue };
        room = left;
        let target = second.join(name);
        fs::create_dir(&target).map_err(LaunchError::at(&target))?;
        std::os::unix::fs::symlink(&target, home.join(name)).map_err(LaunchError::at(&home))?;
    }
    Ok(())
}

/// Makes the folder too.
fn free_bytes(dir: &Path) -> Result<u64, LaunchError> {
    let disk = fs::create_dir_all(dir).and_then(|()| Ok(rustix::fs::statvfs(dir)?));
    disk.map(|disk| disk.f_bavail * disk.f_frsize).map_err(LaunchError::at(dir))
}
