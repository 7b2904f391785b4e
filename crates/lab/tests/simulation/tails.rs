//! Backups of a leader that was cut off. It logs some of the labs' changes, which never commit, and
//! so it numbers the deposits otherwise than the directory does.

use std::collections::BTreeMap;
use std::time::Duration;

use directory::{Command, Cursor, Era, LabChange, State};
use rand::prelude::*;
use spectra::LabId;

use crate::world::{Host, World, ms, trace};

#[derive(Default)]
pub struct Tails {
    /// By their place among the backups: what each such leader had applied. The last one still logs.
    applied: BTreeMap<usize, State>,
    is_logging: bool,
    /// Where the tails began that have been restored.
    forks: Vec<Cursor>,
    /// A leader of release 0.2 logged a `Publish` without asking a majority. So the deposits are of that.
    pub are_of_the_earlier_release: bool,
}

impl Tails {
    pub fn on_restore(&mut self, backup: usize) {
        self.forks.extend(self.applied.get(&backup).map(State::cursor));
        self.applied.retain(|place, _| *place <= backup);
        self.is_logging = false;
    }

    pub fn was_any_restored(&self) -> bool {
        !self.forks.is_empty()
    }

    /// Whether a reader at `cursor` has seen revisions that are now a tail's. Real replicas tell that
    /// from their logs, which are not simulated.
    pub fn have_replaced(&self, cursor: Cursor) -> bool {
        self.forks.iter().any(|fork| fork.era == cursor.era && fork.revision < cursor.revision)
    }
}

impl World {
    pub fn plan_tails(&mut self, length: Duration) {
        for _ in 0..3 {
            let time = length.mul_f64(self.random.random());
            self.after(time, Host::Outside, World::depose_leader);
            for _ in 0..self.random.random_range(2..6) {
                let time = length.min(time + ms(self.random.random_range(0..1000)));
                let node = self.random.random_range(0..self.nodes.len());
                self.after(time, Host::Outside, move |world| {
                    world.at_node(node, World::deposit_some_file)
                });
            }
            let time = length.min(time + ms(self.random.random_range(0..12_000)));
            let node = self.random.random_range(0..self.nodes.len());
            self.after(time, Host::Outside, move |world| world.restore_directory(node));
        }
    }

    pub fn depose_leader(&mut self) {
        trace!(self, "fault: the directory's leader is cut off");
        let directory = &mut self.directory;
        directory.tails.applied.insert(directory.backups.len(), directory.state.clone());
        directory.tails.is_logging = true;
        directory.backups.push(directory.state.clone());
    }

    /// For the changes that a replica takes without asking a majority first.
    pub fn log_in_tail(&mut self, lab: usize, era: Era, change: &LabChange) {
        let Tails { applied, is_logging: true, .. } = &self.directory.tails else { return };
        let (backup, applied) = applied.last_key_value().unwrap();
        let command =
            Command::ForLab { lab: LabId(lab as u32), era: Some(era), change: change.clone() };
        let is_logged =
            self.directory.tails.are_of_the_earlier_release || !applied.may_misread(&command);
        if self.random.random() && is_logged {
            let _ = self.directory.backups[*backup].apply(command);
        }
    }
}
