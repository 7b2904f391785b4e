//! Fills labs before they first run, through the storage that they run on.
//!
//! The launcher does it, except for a lab whose index is in memory alone. That index would be lost
//! with the launcher's copy, so such a lab finds an order beside its configuration and fills itself.

use std::cmp::Reverse;
use std::collections::HashSet;
use std::ffi::OsString;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{fs, io};

use library::{LOG_FOLDER, Library, Prefilled};
use node::config::{NodeConfig, RoleConfig};
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::{Collection, Duty, Folder, LaunchError, MeshOptions, Plan, PlannedNode};

/// The mark is kept apart from the data: a lab whose disk was emptied must find it empty.
const MARK: &str = "prefilled";
const ORDER: &str = "prefill.json";
/// A lab that fills itself gives way to the nodes that already run.
const NICENESS: i32 = 19;
/// While it builds its index, a lab takes up to 2 GB more than afterwards. So of the labs with this
/// many spectra, only a few fill themselves at once, and the largest go first.
const LARGE: u64 = 2_000_000;
const LARGE_AT_ONCE: usize = 3;
const WAIT_FOR_TURN: Duration = Duration::from_millis(100);

#[derive(Serialize, Deserialize)]
struct Order {
    options: MeshOptions,
    lab: usize,
    lab_name: String,
    /// Another lab's order, which must be gone before this one begins.
    after: Option<PathBuf>,
}

/// Fills each local lab node that has not been filled yet. Gives up soon after `abandoned` is set.
pub(super) fn prefill(
    plan: &Plan,
    folder: &Folder,
    abandoned: &AtomicBool,
) -> Result<(), LaunchError> {
    let size = |lab: usize| plan.labs[lab].collection.prefilled_spectra;
    let labs = plan.local_nodes().filter_map(|node| match node.duty {
        Duty::Lab { lab } => Some((node, lab)),
        _ => None,
    });
    let mut largest_first = Vec::from_iter(labs);
    largest_first.sort_by_key(|&(_, lab)| Reverse(size(lab)));
    let mut unfilled: Vec<(&PlannedNode, usize)> = Vec::new();
    let mut orders: Vec<PathBuf> = Vec::new();
    for (node, lab) in largest_first {
        if size(lab) == 0 || folder.node(&node.name).join(MARK).exists() {
            continue;
        }
        let order = folder.node(&node.name).join(ORDER);
        let _ = fs::remove_file(&order);
        let deposits =
            generated(plan.options.seed, &plan.labs[lab].name, &plan.labs[lab].collection);
        if may_hold_deposits(&folder.data(&node.name), &deposits)? {
            mark_filled(&folder.node(&node.name))?;
            continue;
        }
        if NodeConfig::load(&folder.config(&node.name)).is_ok_and(|config| is_in_memory(&config)) {
            let (options, lab_name) = (plan.options.clone(), plan.labs[lab].name.clone());
            let ahead = orders.len().checked_sub(LARGE_AT_ONCE).filter(|_| size(lab) >= LARGE);
            let after = ahead.map(|place| orders[place].clone());
            let text = serde_json::to_vec(&Order { options, lab, lab_name, after });
            fs::write(&order, text.expect("it is valid JSON")).map_err(LaunchError::at(&order))?;
            orders.push(order);
        } else {
            unfilled.push((node, lab));
        }
    }
    if unfilled.is_empty() {
        return Ok(());
    }
    let spectra: u64 = unfilled.iter().map(|&(_, lab)| size(lab)).sum();
    let peaks = if plan.options.prepared_only() { "prepared peaks only" } else { "all peaks" };
    eprintln!("Filling {} lab nodes with {spectra} spectra ({peaks})...", unfilled.len());

    // The largest go first, and each has threads for its size, so that all end at about one time.
    unfilled.into_iter().par_bridge().try_for_each(|(node, lab)| {
        let threads = (2 * cores() as u64 * size(lab)).div_ceil(spectra) as usize;
        let (data, lab) = (folder.data(&node.name), &plan.labs[lab]);
        let _locks = node::lock_data_dir(&data).map_err(LaunchError::DataDir)?;
        empty(&data)?;
        let library = Library::open(&data)?;
        fill((&library, &data), plan.options.seed, &lab.name, &lab.collection, threads, abandoned)?;
        write_back(&data).map_err(LaunchError::at(&data))?;
        mark_filled(&folder.node(&node.name))
    })
}

/// Whether a node has still to fill itself, during which it does not answer.
pub(super) fn is_filling(folder: &Folder, node: &str) -> bool {
    folder.node(node).join(ORDER).exists()
}

/// Called by every node as it starts: fills its library if its launcher left an order to.
pub fn prefill_own_lab(
    config_path: &Path,
    config: &NodeConfig,
) -> Result<Option<Library>, LaunchError> {
    let path = config_path.with_file_name(ORDER);
    let RoleConfig::Lab(own) = &config.role else { return Ok(None) };
    if !own.index_in_memory || !path.exists() {
        return Ok(None);
    }
    // The order is read under the lock, since a second node on this folder may have carried it out.
    let _locks = node::lock_data_dir(&config.data_dir).map_err(LaunchError::DataDir)?;
    let order = fs::read(&path).and_then(|text| Ok(serde_json::from_slice(&text)?));
    let Order { options, lab, lab_name, after } = order.map_err(LaunchError::at(&path))?;
    let node_folder = path.parent().expect("a file has a folder");
    let collection = Collection::all(&options, options.slice().as_ref()).swap_remove(lab);
    if may_hold_deposits(&config.data_dir, &generated(options.seed, &lab_name, &collection))? {
        fs::remove_file(&path).map_err(LaunchError::at(&path))?;
        return Ok(None);
    }
    while after.as_ref().is_some_and(|order| order.exists()) {
        std::thread::sleep(WAIT_FOR_TURN);
    }
    let began = Instant::now();
    empty(&config.data_dir)?;
    let library = own.open_library(&config.data_dir)?;
    let work = || {
        // On Linux this holds for one thread, and for those that it starts.
        #[cfg(target_os = "linux")]
        let _ = rustix::process::nice(NICENESS);
        // One more than the cores, since each now and then waits for the disk.
        fill(
            (&library, &config.data_dir),
            options.seed,
            &lab_name,
            &collection,
            cores() + 1,
            &AtomicBool::new(false),
        )
    };
    std::thread::scope(|scope| scope.spawn(work).join().expect("filling does not panic"))?;
    mark_filled(node_folder)?;
    fs::remove_file(&path).map_err(LaunchError::at(&path))?;
    let (spectra, seconds) = (collection.prefilled_spectra, began.elapsed().as_secs_f64());
    eprintln!("Filled {lab_name} with {spectra} spectra in {seconds:.1} s.");
    Ok(Some(library))
}

fn fill(
    (library, data_dir): (&Library, &Path),
    seed: u64,
    lab_name: &str,
    collection: &Collection,
    threads: usize,
    abandoned: &AtomicBool,
) -> Result<(), LaunchError> {
    let deposits = generated(seed, lab_name, collection);
    node::order_adoption(data_dir, deposits.iter().map(|one| one.digest))
        .map_err(LaunchError::at(data_dir))?;
    let contents: Vec<_> = deposits.iter().map(|one| collection.deposit(one.number)).collect();
    library.prefill(&deposits, threads, |number| match abandoned.load(Ordering::Relaxed) {
        true => Err(LaunchError::NotReady("the launch was abandoned".to_owned())),
        false => Ok(contents[number as usize - 1].entries()),
    })
}

fn generated(seed: u64, lab_name: &str, collection: &Collection) -> Vec<Prefilled> {
    // There is no file to take a digest of, so the name stands for it.
    let deposit = |number| {
        let name = format!("generated-{seed}-{lab_name}-{number}");
        Prefilled { number, digest: blake3::hash(name.as_bytes()).into(), name }
    };
    (1..=collection.prefilled_deposits()).map(deposit).collect()
}

fn is_in_memory(config: &NodeConfig) -> bool {
    matches!(&config.role, RoleConfig::Lab(lab) if lab.index_in_memory)
}

/// Whether the folder holds anything that a filling would not make again: a ledger, which only a
/// running node writes, or a file in its log that was not generated. Such a folder is never
/// emptied, even if the mark is lost or an old order has come back.
fn may_hold_deposits(data: &Path, generated: &[Prefilled]) -> Result<bool, LaunchError> {
    let look = || {
        let files = match fs::read_dir(data.join(LOG_FOLDER)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            listing => listing?.map(|file| Ok(file?.path())).collect::<io::Result<_>>()?,
        };
        let names: HashSet<OsString> =
            generated.iter().map(|deposit| library::hex(&deposit.digest).into()).collect();
        let is_generated = |file: &PathBuf| file.file_stem().is_some_and(|it| names.contains(it));
        // The mark of the log's owner is empty.
        let is_empty = |file: &PathBuf| file.metadata().is_ok_and(|it| it.len() == 0);
        let has_other = files.iter().any(|file| !is_generated(file) && !is_empty(file));
        Ok(data.join("ledger").try_exists()? || has_other)
    };
    look().map_err(LaunchError::at(data))
}

/// Keeps the folder itself, which may be a link to another disk.
fn empty(folder: &Path) -> Result<(), LaunchError> {
    let remove_all = || {
        fs::create_dir_all(folder)?;
        fs::read_dir(folder)?.try_for_each(|entry| match entry?.path() {
            path if path.is_dir() => fs::remove_dir_all(path),
            path => fs::remove_file(path),
        })
    };
    remove_all().map_err(LaunchError::at(folder))
}

/// A small lab does not sync its index. The kernel would write those of all labs in one go, at some
/// moment of the run: 9 GB for 2,000 labs.
fn write_back(folder: &Path) -> io::Result<()> {
    fs::read_dir(folder)?.try_for_each(|entry| match entry?.path() {
        path if path.is_dir() => write_back(&path),
        path => fs::File::open(path)?.sync_data(),
    })
}

fn mark_filled(node_folder: &Path) -> Result<(), LaunchError> {
    let mark = node_folder.join(MARK);
    fs::write(&mark, "").map_err(LaunchError::at(&mark))
}

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}
