//! `bench machine`: how quick a machine is with all its cores searching, for `--machine-times`.

use anyhow::Result;
use index::{Scope, Searcher};
use library::Library;
use rayon::prelude::*;

use super::timing::Stand;
use super::workload::{Stream, Workload};
use super::{MESH_FRAME, Options, fill};

/// Far more than any cache holds, and filled in a few seconds.
pub const MACHINE_SPECTRA: u64 = 2_000_000;
const FRAMES: usize = 40;
/// About that of a first wave among full labs.
const THRESHOLD: u32 = 280_000;
const PASSES: usize = 8;

/// The microseconds for a query in the median frame, which a short spell of stolen time does not move.
pub fn time_machine(spectra: u64) -> Result<f64> {
    let (options, scratch) = (Options::new(spectra), tempfile::tempdir()?);
    let library = Library::open(&fill::labs(&options, scratch.path())?[0].0)?;
    let labs = [library.index().snapshot()];
    let stand =
        Stand { labs: &labs, scope: Scope::EVERYTHING, search: &options.search, frame: MESH_FRAME };
    let mut workload = Workload::new(&options, Stream::Threads, 0..FRAMES * MESH_FRAME);
    workload.thresholds.fill(THRESHOLD);
    let probes = workload.probes();
    let frames = Vec::from_iter((0..PASSES).flat_map(|_| probes.chunks(MESH_FRAME)));
    let time = |searcher: &mut Searcher, frame| stand.time(searcher, frame).us_per_query();
    let mut times: Vec<f64> = frames.into_par_iter().map_init(Searcher::default, time).collect();
    times.sort_by(f64::total_cmp);
    Ok(times[times.len() / 2])
}
