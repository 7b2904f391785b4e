//! Which faults happen, in which order and for how long. All of it follows from the seed.
//!
//! Faults come on several tracks at once. A track waits for each victim to recover before its next
//! fault, which keeps a run within what the mesh promises to survive: at most one unrepaired disk in
//! the directory or in a replicated lab.

use std::fmt;
use std::time::Duration;

use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// Each takes its own share of the labs.
pub const LAB_TRACKS: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Track {
    Directory,
    Gateways,
    Regionals,
    Leaves,
    Labs(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Harm {
    Kill,
    /// Killed again and again while it starts.
    CrashLoop,
    Pause,
    Cut(Direction, Apart),
    Reset,
    /// It gets a part of the CPU that it has been using.
    SlowCpu,
    SlowLink,
    /// Comes back from a backup: a fresh one, or the last that was taken.
    OldDisk {
        fresh: bool,
    },
    EmptyDisk,
    CorruptDisk,
    /// The schedule in which plain Raft forgets: the one follower that shares the leader's latest
    /// writes comes back with an old disk, just as the leader is cut off.
    Amnesia,
    /// Every replica of the directory comes back from a backup. It has a schedule of its own.
    Restore,
    /// One node of a lab runs alone, and then the others run without it. It too has its own schedule.
    InTurns,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Direction {
    Both,
    Outward,
    Inward,
}

/// Whom a cut separates its victims from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Apart {
    Everyone,
    Directory,
    /// About half of all nodes, so that some paths still work and others do not.
    Half,
}

/// How much of a group is hit: of the directory's replicas, a lab's nodes, or a tier. Only one
/// victim's disk is ever spoilt; the others just crash with it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reach {
    One,
    Leader,
    Majority,
    All,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Fault {
    /// The calm before it.
    pub after: Duration,
    pub harm: Harm,
    pub reach: Reach,
    pub lasts: Duration,
    /// Seeds its remaining choices, such as the victim.
    pub seed: u64,
}

impl Track {
    pub fn all() -> impl Iterator<Item = Track> {
        let tiers = [Self::Directory, Self::Gateways, Self::Regionals, Self::Leaves];
        tiers.into_iter().chain((0..LAB_TRACKS).map(Self::Labs))
    }

    pub fn role(self) -> &'static str {
        match self {
            Self::Directory => "directory",
            Self::Gateways => "gateway",
            Self::Regionals => "regional",
            Self::Leaves => "leaf",
            Self::Labs(_) => "lab",
        }
    }

    /// Endless.
    pub fn faults(self, seed: u64) -> impl Iterator<Item = Fault> {
        let place = Self::all().position(|track| track == self).unwrap_or(0) as u64;
        let [mut random, mut for_slowness] = [1, 101].map(|first_stream| {
            let mut random = ChaCha8Rng::seed_from_u64(seed);
            random.set_stream(first_stream + place);
            random
        });
        let both = move || [Some(self.draw(&mut random)), self.draw_slowness(&mut for_slowness)];
        std::iter::repeat_with(both).flatten().flatten()
    }

    /// Follows one fault in four.
    fn draw_slowness(self, random: &mut ChaCha8Rng) -> Option<Fault> {
        // CPU is taken away by stops. One that fell between a gateway's last look at the clock and
        // its write would make an answer late, which no gateway can prevent.
        let cpu_weight = u32::from(self != Self::Gateways);
        let reach_all_weight = u32::from(matches!(self, Self::Labs(_)));
        random.random_ratio(1, 4).then(|| Fault {
            after: Duration::from_millis(random.random_range(100..500)),
            harm: weighted(random, [(Harm::SlowCpu, cpu_weight), (Harm::SlowLink, 1)]),
            reach: weighted(random, [(Reach::One, 2), (Reach::All, reach_all_weight)]),
            lasts: Duration::from_millis(random.random_range(1_000..6_000)),
            seed: random.random(),
        })
    }

    fn draw(self, random: &mut ChaCha8Rng) -> Fault {
        let has_state = matches!(self, Self::Directory | Self::Labs(_));
        let disk_weight = if has_state { 3 } else { 1 };
        let direction = weighted(
            random,
            [(Direction::Both, 2), (Direction::Outward, 1), (Direction::Inward, 1)],
        );
        let apart =
            weighted(random, [(Apart::Everyone, 2), (Apart::Directory, 1), (Apart::Half, 1)]);
        let fresh = random.random_bool(0.6);
        let harm = weighted(
            random,
            [
                (Harm::Kill, 4),
                (Harm::CrashLoop, 1),
                (Harm::Pause, 4),
                (Harm::Cut(direction, apart), 6),
                (Harm::Reset, 1),
                (Harm::OldDisk { fresh }, disk_weight),
                (Harm::EmptyDisk, disk_weight),
                (Harm::CorruptDisk, if has_state { 2 } else { 0 }),
                (Harm::Amnesia, if self == Self::Directory { 2 } else { 0 }),
            ],
        );
        let reach = match self {
            Self::Directory if harm == Harm::Amnesia => Reach::Majority,
            Self::Directory if harm.spoils_disk() => {
                weighted(random, [(Reach::One, 1), (Reach::Leader, 1), (Reach::All, 1)])
            }
            Self::Directory => weighted(
                random,
                [(Reach::One, 2), (Reach::Leader, 4), (Reach::Majority, 1), (Reach::All, 1)],
            ),
            Self::Labs(_) => weighted(random, [(Reach::One, 3), (Reach::All, 1)]),
            _ => Reach::One,
        };
        // A stale view shows only in a fault that outlasts the 10 s of the freshness promise.
        let is_long = match harm {
            Harm::Cut(_, Apart::Directory) => random.random_bool(0.5),
            Harm::Cut(..) | Harm::Pause | Harm::Kill => random.random_bool(0.1),
            _ => false,
        };
        let lasts = match harm {
            Harm::Reset => 0..1,
            Harm::Amnesia => 4_000..6_000,
            _ if is_long => 12_000..15_000,
            _ => 50..3_000,
        };
        Fault {
            after: Duration::from_millis(random.random_range(500..3_000)),
            harm,
            reach,
            lasts: Duration::from_millis(random.random_range(lasts)),
            seed: random.random(),
        }
    }
}

fn weighted<T: Copy, const N: usize>(random: &mut ChaCha8Rng, choices: [(T, u32); N]) -> T {
    choices.choose_weighted(random, |choice| choice.1).expect("some weight is positive").0
}

impl Harm {
    pub fn spoils_disk(self) -> bool {
        matches!(self, Self::OldDisk { .. } | Self::EmptyDisk | Self::CorruptDisk | Self::Amnesia)
    }

    /// Whether the victim's process stops running for a while.
    pub fn stops_process(self) -> bool {
        !matches!(self, Self::Cut(..) | Self::Reset | Self::SlowCpu | Self::SlowLink)
    }
}

impl fmt::Display for Harm {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Kill => "kill",
            Self::CrashLoop => "crash loop",
            Self::Pause => "pause",
            Self::Cut(Direction::Both, _) => "partition",
            Self::Cut(..) => "one-way cut",
            Self::Reset => "reset",
            Self::SlowCpu => "slow CPU",
            Self::SlowLink => "slow link",
            Self::OldDisk { .. } => "old disk",
            Self::EmptyDisk => "empty disk",
            Self::CorruptDisk => "corrupt disk",
            Self::Amnesia => "old disk, leader cut off",
            Self::Restore => "all from a backup",
            Self::InTurns => "nodes run in turns",
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn a_seed_decides_the_faults_and_every_role_meets_every_kind() {
        for track in Track::all() {
            let faults = |seed| track.faults(seed).take(300).collect::<Vec<_>>();
            assert!(faults(1) == faults(1) && faults(1) != faults(2));
            let kinds: HashSet<_> = faults(1).iter().map(|fault| fault.harm.to_string()).collect();
            for kind in ["kill", "pause", "partition", "one-way cut", "old disk", "empty disk"] {
                assert!(kinds.contains(kind), "no {kind} on {track:?}");
            }
            assert!(kinds.contains("slow link"));
            assert_eq!(kinds.contains("slow CPU"), track != Track::Gateways);
        }
    }
}
