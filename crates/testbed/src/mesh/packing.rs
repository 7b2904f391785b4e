//! Deals labs to machines by the memory and the CPU that they take, and to a machine's two disks.

use std::cmp::Reverse;
use std::fs;
use std::ops::AddAssign;
use std::path::Path;

use super::{Duty, Folder, LaunchError, MeshOptions, Plan};

/// A lab takes memory as if it had so many more spectra, because fewer replicates share their peaks,
const MEMORY_OF_AN_EMPTY_LAB: f64 = 2e6;
/// and CPU as if it had so many more: one of 5 million takes over half as much as one of 20.
const CPU_OF_AN_EMPTY_LAB: f64 = 12e6;
/// To even out the CPU, a machine may be given so much of the mean memory. It has little to spare.
const MOST_MEMORY: f64 = 1.015;

/// In shares of what the labs of an average machine take.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Load {
    memory: f64,
    cpu: f64,
}

impl Load {
    fn plus(self, times: f64, other: Load) -> Load {
        Load { memory: self.memory + times * other.memory, cpu: self.cpu + times * other.cpu }
    }
}

impl AddAssign for Load {
    fn add_assign(&mut self, other: Load) {
        *self = self.plus(1.0, other);
    }
}

/// What a node other than a lab or a leaf took at full size. A gateway's includes its researchers.
pub(super) fn share_of(duty: &Duty) -> Load {
    let (memory, cpu) = match duty {
        Duty::Directory { .. } => (0.01, 0.05),
        Duty::Gateway => (0.01, 0.06),
        Duty::Regional => (0.003, 0.08),
        Duty::Leaf | Duty::Lab { .. } => (0.0, 0.0),
    };
    Load { memory, cpu }
}

/// A machine's time for a query, as a share of the mean.
pub(super) fn slowness(options: &MeshOptions, machine: usize) -> f64 {
    let times = &options.machine_times;
    times.get(machine).map_or(1.0, |time| time * times.len() as f64 / times.iter().sum::<f64>())
}

/// Orders each region's machines so that the quickest get its gateways and regionals, which take its
/// shelves from opposite ends. Under `--apart` a machine's neighbours matter, so the order stays.
pub(super) fn shelve(options: &MeshOptions, regions: usize) -> Vec<usize> {
    let mut shelved = Vec::from_iter(0..options.hosts.len().max(1));
    if options.machine_times.is_empty() || options.apart {
        return shelved;
    }
    for region in 0..regions {
        let places = (region..shelved.len()).step_by(regions);
        let mut machines = Vec::from_iter(places.clone());
        machines.sort_by(|&a, &b| slowness(options, a).total_cmp(&slowness(options, b)));
        let with_gateways = machines.len().min(options.gateways_per_region.div_ceil(2) as usize);
        machines[with_gateways..].reverse();
        places.zip(machines).for_each(|(place, machine)| shelved[place] = machine);
    }
    shelved
}

/// The machine for each lab, given the labs' spectra.
pub(super) fn pack(sizes: &[u64], machines: Vec<Machine>) -> Vec<usize> {
    let (spectra, count) = (sizes.iter().sum::<u64>() as f64, sizes.len() as f64);
    let all = machines.len() as f64;
    let share = |size: u64, empty: f64| (size as f64 + empty) * all / (spectra + count * empty);
    let labs = sizes.iter().map(|&size| Load {
        memory: share(size, MEMORY_OF_AN_EMPTY_LAB),
        cpu: share(size, CPU_OF_AN_EMPTY_LAB),
    });
    let mut packing = Packing { labs: labs.collect(), machines };

    let mut largest_first: Vec<usize> = (0..sizes.len()).collect();
    largest_first.sort_by_key(|&lab| Reverse(sizes[lab]));
    for lab in largest_first {
        let emptiest = packing.highest(|load, _| -load.memory);
        packing.machines[emptiest].labs.push(lab);
        packing.machines[emptiest].load += packing.labs[lab];
    }
    // That leaves gaps of the smallest lab's size, which exchanges close.
    packing.even_out(|load, _| load.memory);
    let memory = || packing.machines.iter().map(|machine| machine.load.memory);
    let most = memory().fold(MOST_MEMORY * memory().sum::<f64>() / all, f64::max);
    packing.even_out(
        |load, slowness| if load.memory <= most { load.cpu * slowness } else { f64::INFINITY },
    );

    let mut machine_of_lab = vec![0; sizes.len()];
    for (machine, Machine { labs, .. }) in packing.machines.into_iter().enumerate() {
        labs.into_iter().for_each(|lab| machine_of_lab[lab] = machine);
    }
    machine_of_lab
}

pub(super) struct Machine {
    labs: Vec<usize>,
    load: Load,
    slowness: f64,
}

impl Machine {
    /// It carries `load` before it gets any lab.
    pub(super) fn new(load: Load, slowness: f64) -> Machine {
        Machine { labs: Vec::new(), load, slowness }
    }
}

struct Packing {
    labs: Vec<Load>,
    machines: Vec<Machine>,
}

impl Packing {
    fn highest(&self, cost: impl Fn(Load, f64) -> f64) -> usize {
        let cost =
            |&machine: &usize| cost(self.machines[machine].load, self.machines[machine].slowness);
        let machines = (0..self.machines.len()).rev();
        machines.max_by(|a, b| cost(a).total_cmp(&cost(b))).expect("there is a machine")
    }

    /// Relieves the machine with the highest cost, for as long as an exchange can.
    fn even_out(&mut self, cost: impl Fn(Load, f64) -> f64 + Copy) {
        for _ in 0..self.labs.len() {
            let worst = self.highest(cost);
            let Some((given, other, taken)) = self.best_exchange(worst, cost) else { return };
            given.into_iter().for_each(|lab| self.shift(lab, worst, other));
            self.shift(taken, other, worst);
        }
    }

    /// One or two labs to give, to which machine, and the lab to take for them. Two for one changes
    /// the CPU and leaves the memory as it was.
    fn best_exchange(
        &self,
        worst: usize,
        cost: impl Fn(Load, f64) -> f64,
    ) -> Option<(Vec<usize>, usize, usize)> {
        /// Less than this may be a rounding error.
        const LEAST_GAIN: f64 = 1e-6;
        let Machine { labs: ours, load: our_load, slowness } = &self.machines[worst];
        let pairs = (0..ours.len()).flat_map(|a| (0..a).map(move |b| vec![ours[a], ours[b]]));
        let (mut least, mut best) = (cost(*our_load, *slowness) - LEAST_GAIN, None);
        for given in ours.iter().map(|&lab| vec![lab]).chain(pairs) {
            let offer =
                given.iter().fold(Load::default(), |sum, &lab| sum.plus(1.0, self.labs[lab]));
            for (other, theirs) in self.machines.iter().enumerate().filter(|(m, _)| *m != worst) {
                for &taken in &theirs.labs {
                    let moved = offer.plus(-1.0, self.labs[taken]);
                    let higher = cost(our_load.plus(-1.0, moved), *slowness)
                        .max(cost(theirs.load.plus(1.0, moved), theirs.slowness));
                    if higher < least {
                        (least, best) = (higher, Some((given.clone(), other, taken)));
                    }
                }
            }
        }
        best
    }

    fn shift(&mut self, lab: usize, from: usize, to: usize) {
        self.machines[from].labs.retain(|&other| other != lab);
        self.machines[from].load = self.machines[from].load.plus(-1.0, self.labs[lab]);
        self.machines[to].labs.push(lab);
        self.machines[to].load += self.labs[lab];
    }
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
