//! How a machine fared from its start to its end: times, peaks of memory and disk, and trouble.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::super::run::local_curators;
use super::super::usage::available_memory;
use super::files::ResultsFolder;
use super::unix_seconds;
use crate::http::Http;
use crate::mesh::{Duty, LocalMesh, Mesh};

const PERIOD: Duration = Duration::from_millis(500);
const PERIODS_BETWEEN_WRITES: u64 = 20;
const MAX_WARNINGS: usize = 12;

/// Times are in Unix seconds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Vitals {
    pub machine: usize,
    pub processor: String,
    pub labs: usize,
    pub spectra: u64,
    pub began_at: u64,
    /// When all its labs listed all the deposits that they start with.
    pub filled_at: Option<u64>,
    pub first_step_at: Option<u64>,
    /// Each change in the number of labs that its researchers found ready, if it has any.
    pub ready_labs: Vec<(u64, usize)>,
    /// What was available at first, the least ever, and the least during the steps.
    pub first_free_memory_mib: u64,
    pub least_free_memory_mib: u64,
    pub least_free_memory_in_steps_mib: Option<u64>,
    /// For each disk, what was free at first, and the least ever.
    pub free_disk_mib: Vec<Option<(u64, u64)>>,
    /// The nodes that ended by themselves, and how.
    pub ended: Vec<String>,
    /// How often the nodes logged each of their commonest warnings.
    pub warnings: BTreeMap<String, u64>,
}

/// Keeps the vitals on disk as they grow, so that a machine that dies leaves some.
#[derive(Clone)]
pub struct VitalsRecorder(Arc<Mutex<Vitals>>, ResultsFolder);

impl VitalsRecorder {
    pub fn start(results: ResultsFolder, machine: usize, disks: Vec<PathBuf>) -> VitalsRecorder {
        let processors = std::fs::read_to_string("/proc/cpuinfo").unwrap_or_default();
        let model = processors.lines().find_map(|line| line.strip_prefix("model name\t: "));
        let free = available_memory() as u64 >> 20;
        let vitals = Vitals {
            machine,
            processor: model.unwrap_or_default().to_owned(),
            began_at: unix_seconds() as u64,
            first_free_memory_mib: free,
            least_free_memory_mib: free,
            free_disk_mib: vec![None; disks.len()],
            ..Default::default()
        };
        let recorder = VitalsRecorder(Arc::new(Mutex::new(vitals)), results);
        let ours = recorder.clone();
        // A thread, because a write can take long on a disk that is being filled.
        std::thread::spawn(move || {
            for period in 0.. {
                ours.note_free_space(&disks);
                if period % PERIODS_BETWEEN_WRITES == 0 {
                    ours.write();
                }
                std::thread::sleep(PERIOD);
            }
        });
        recorder
    }

    fn vitals(&self) -> MutexGuard<'_, Vitals> {
        self.0.lock().expect("noting a figure does not panic")
    }

    fn write(&self) {
        static ONE_AT_A_TIME: Mutex<()> = Mutex::new(());
        let _turn = ONE_AT_A_TIME.lock();
        let vitals = self.vitals().clone();
        if let Err(error) = self.1.write_vitals(&vitals) {
            eprintln!("{error:#}");
        }
    }

    fn note_free_space(&self, disks: &[PathBuf]) {
        let memory = available_memory() as u64 >> 20;
        let disks = Vec::from_iter(disks.iter().map(|dir| rustix::fs::statvfs(dir).ok()));
        let mut vitals = self.vitals();
        vitals.least_free_memory_mib = vitals.least_free_memory_mib.min(memory);
        if vitals.first_step_at.is_some_and(|start| unix_seconds() >= start as f64) {
            let least = vitals.least_free_memory_in_steps_mib.get_or_insert(memory);
            *least = memory.min(*least);
        }
        for (known, disk) in vitals.free_disk_mib.iter_mut().zip(disks) {
            let Some(free) = disk.map(|disk| (disk.f_bavail * disk.f_frsize) >> 20) else {
                continue;
            };
            let (_, least) = known.get_or_insert((free, free));
            *least = free.min(*least);
        }
    }

    /// Notes, in the background, when this machine's labs are filled.
    pub fn watch_labs(&self, mesh: &LocalMesh) {
        for node in mesh.plan.local_nodes() {
            let Duty::Lab { lab } = node.duty else { continue };
            let mut vitals = self.vitals();
            vitals.labs += 1;
            vitals.spectra += mesh.plan.labs[lab].collection.prefilled_spectra;
        }
        let (recorder, mesh, http) = (self.clone(), mesh.clone(), Http::default());
        tokio::spawn(async move {
            loop {
                let curators = local_curators(&mesh, &http, PERIOD).await;
                let mut labs = curators.into_iter().map(Result::ok);
                if labs.all(|lab| lab.is_some_and(|lab| lab.is_filled())) {
                    eprintln!("This machine's labs are filled.");
                    return recorder.vitals().filled_at = Some(unix_seconds() as u64);
                }
                tokio::time::sleep(2 * PERIOD).await;
            }
        });
    }

    pub fn note_ready_labs(&self, labs: usize) {
        self.vitals().ready_labs.push((unix_seconds() as u64, labs));
    }

    pub fn note_start(&self, time: u64) {
        self.vitals().first_step_at = Some(time);
    }

    pub fn note_ended(&self, mesh: &mut Mesh, killed: &[String]) {
        for (node, status) in mesh.reap().into_iter().filter(|(node, _)| !killed.contains(node)) {
            let log = std::fs::read_to_string(mesh.folder.log(&node)).unwrap_or_default();
            let last_words = log.lines().last().unwrap_or_default();
            eprintln!("{node} has ended ({status}): {last_words}");
            self.vitals().ended.push(format!("{node} ({status}): {last_words:.300}"));
        }
    }

    pub fn finish(&self, mesh: &LocalMesh) {
        let mut warnings = BTreeMap::<String, u64>::new();
        for node in mesh.plan.local_nodes() {
            let log = std::fs::read_to_string(mesh.folder.log(&node.name)).unwrap_or_default();
            for line in log.lines().filter(|line| line.contains("WARN") || line.contains("ERROR")) {
                let line = line.split_once("\"message\":").map_or(line, |(_, message)| message);
                // Without their numbers, messages of one kind fall together.
                let line = line.chars().filter(|c| !c.is_ascii_digit()).take(160);
                let kind = format!("{}: {}", node.duty.name(), String::from_iter(line));
                *warnings.entry(kind).or_default() += 1;
            }
        }
        self.vitals().warnings = commonest(warnings).collect();
        self.write();
    }
}

pub fn commonest(warnings: BTreeMap<String, u64>) -> impl Iterator<Item = (String, u64)> {
    let mut warnings = Vec::from_iter(warnings);
    warnings.sort_by_key(|&(_, count)| std::cmp::Reverse(count));
    warnings.into_iter().take(MAX_WARNINGS)
}
