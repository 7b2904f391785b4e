//! Fills labs before they first run, through the storage that they run on.

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering};

use library::Library;
use rayon::prelude::*;

use super::{Duty, Folder, LaunchError, Plan, PlannedLab, PlannedNode};

/// Fills each local lab node that has not been filled yet. Gives up soon after `abandoned` is set.
pub(super) fn prefill(
    plan: &Plan,
    folder: &Folder,
    abandoned: &AtomicBool,
) -> Result<(), LaunchError> {
    // The mark is kept apart from the data: a lab whose disk was emptied must find it empty.
    let mark = |node: &PlannedNode| folder.node(&node.name).join("prefilled");
    let mut unfilled: Vec<(&PlannedNode, &PlannedLab)> = plan
        .local_nodes()
        .filter_map(|node| match node.duty {
            Duty::Lab { lab } => Some((node, &plan.labs[lab])),
            _ => None,
        })
        .filter(|(node, lab)| lab.collection.prefilled_spectra > 0 && !mark(node).exists())
        .collect();
    if unfilled.is_empty() {
        return Ok(());
    }
    let spectra: u64 = unfilled.iter().map(|(_, lab)| lab.collection.prefilled_spectra).sum();
    let peaks = if plan.options.prepared_only() { "prepared peaks only" } else { "all peaks" };
    eprintln!("Filling {} lab nodes with {spectra} spectra ({peaks})...", unfilled.len());

    // The largest go first, because their merges take longest.
    unfilled.sort_by_key(|(_, lab)| std::cmp::Reverse(lab.collection.prefilled_spectra));
    unfilled.into_iter().par_bridge().try_for_each(|(node, lab)| {
        let data = folder.data(&node.name);
        fs::remove_dir_all(&data).map_err(LaunchError::at(&data))?;
        let library = Library::open(&data)?;
        (1..=lab.collection.prefilled_deposits()).into_par_iter().try_for_each(|number| {
            if abandoned.load(Ordering::Relaxed) {
                return Err(LaunchError::NotReady("the launch was abandoned".to_owned()));
            }
            // There is no file to take a digest of, so the name stands for it.
            let name = format!("generated-{}-{}-{number}", plan.options.seed, lab.name);
            let digest = blake3::hash(name.as_bytes()).into();
            library.prefill(number, &name, digest, lab.collection.deposit(number).entries())?;
            Ok(())
        })?;
        library.merge_all()?;
        fs::write(mark(node), "").map_err(LaunchError::at(&mark(node)))
    })
}
