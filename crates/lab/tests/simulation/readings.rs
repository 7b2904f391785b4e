//! Runs that curators convert in several ways. All readings of a run have one digest, so neither a
//! running hash nor a pin tells them apart.

use std::collections::BTreeMap;
use std::time::Duration;

use directory::RecordedDeposit;
use library::Digest;
use rand::prelude::*;
use spectra::Provenance;
use spectramesh_lab::machine::{Event, UnprovenDeposit};

use crate::disk::Disk;
use crate::files;
use crate::world::{Host, NodeId, World, ms, trace};

/// Other curators send these files too, as they are.
const RUNS: u8 = 6;

#[derive(Default)]
pub struct ReadingModel {
    pub is_planned: bool,
    receipts: Vec<Receipt>,
    /// By lab, number and digest: the reading that had the latest such receipt.
    latest: BTreeMap<(usize, u32, Digest), Provenance>,
}

struct Receipt {
    lab: usize,
    deposit: (u32, Digest),
    provenance: Provenance,
    /// How often the directory had been restored, if it had the record then.
    restores: Option<u32>,
}

pub fn reading(nth: u8) -> Provenance {
    Provenance { entries: Some([nth; 16]), converted: Some([nth; 16]), ..Provenance::default() }
}

impl World {
    pub fn plan_readings(&mut self, length: Duration) {
        self.readings.is_planned = true;
        for _ in 0..self.random.random_range(2..8) {
            let time = length.saturating_sub(ms(1000)).mul_f64(self.random.random());
            let lab = self.random.random_range(0..self.labs.len());
            self.after(time, Host::Outside, move |world| world.race_readings(lab));
        }
    }

    /// Each node gets a reading of its own. One of them may record it just before a restore.
    fn race_readings(&mut self, lab: usize) {
        let digest = files::digest(self.random.random_range(0..RUNS));
        for node in self.labs[lab].clone() {
            let provenance = reading(self.random.random_range(0..3));
            let (time, is_doomed) =
                (ms(self.random.random_range(0..30)), self.random.random_ratio(1, 4));
            self.nodes[node].is_change_doomed |= is_doomed;
            self.after(time, Host::Node(node), move |world| {
                world.deposit_as(node, digest, provenance)
            });
            if self.random.random() {
                self.later(move |world| {
                    world.at_node(node, move |world, _| world.deposit_as(node, digest, provenance))
                });
            }
        }
    }

    pub fn require_recorded_reading(&mut self, id: NodeId, digest: Digest) {
        let node = &mut self.nodes[id];
        let recorded = node.running.as_ref().and_then(|it| it.recorded_reading(&digest));
        let held = node.disk.reading_of(&digest);
        node.disk.require_reading(&digest, recorded);
        if node.disk.reading_of(&digest) != held {
            self.note_file(id, digest);
        }
    }

    pub fn check_index(&mut self, id: NodeId, deposits: &[UnprovenDeposit]) {
        // A real layer knows its reading, unless 0.3.0 built it. With whole ledgers, none needs to.
        let knows_readings = self.promises[self.nodes[id].lab].has_lost_a_disk;
        let disk = &mut self.nodes[id].disk;
        let may_be_wrong = |it: &UnprovenDeposit| {
            !it.has_file_stayed
                || disk.reading_of(&it.digest) != Some(it.recorded)
                || knows_readings && disk.index_readings[&it.number].entries != it.recorded.entries
        };
        let mut indexed =
            deposits.iter().filter(|it| disk.index.get(&it.number) == Some(&it.digest));
        if indexed.any(may_be_wrong) {
            disk.index.clear();
        }
        self.note_index(id, Event::IndexChecked(Ok(())));
        deposits.iter().for_each(|it| self.require_recorded_reading(id, it.digest));
    }

    /// For a receipt that answers an upload of this reading.
    pub fn note_reading(&mut self, lab: usize, deposit: (u32, Digest), provenance: Provenance) {
        if provenance.converted.is_some() {
            self.count("receipts for one of several readings");
        }
        let has_it = |disk: &Disk| disk.reading_of(&deposit.1) == Some(provenance);
        if !self.promises[lab].asked_to_withdraw.contains(&deposit.1) {
            self.assert_durable(lab, 2, has_it);
        }
        self.note_reading_of_receipt(lab, deposit, provenance);
        let is_recorded = self.recorded_reading(lab, deposit) == Some(provenance);
        let restores = is_recorded.then_some(self.directory.restores);
        self.readings.receipts.push(Receipt { lab, deposit, provenance, restores });
    }

    pub fn note_reading_of_receipt(
        &mut self,
        lab: usize,
        (number, digest): (u32, Digest),
        reading: Provenance,
    ) {
        self.readings.latest.insert((lab, number, digest), reading);
    }

    /// The next reading of a run has the same digest in every history. For a lab at rest.
    pub fn check_readings_of_receipts(&self, lab: usize) {
        let retired = self.directory.page(lab).unwrap_or_default().retired;
        for &(number, digest, _) in
            self.promises[lab].receipts.iter().filter(|it| !retired.contains(&it.0))
        {
            let promised = self.readings.latest.get(&(lab, number, digest));
            let both = promised.zip(self.recorded_reading(lab, (number, digest)));
            if both.is_some_and(|(promised, recorded)| promised.entries != recorded.entries) {
                trace!(self, "checker: look at deposit {number}");
                panic!("a lab searches another reading than has the receipt");
            }
        }
    }

    fn recorded_reading(&self, lab: usize, (number, digest): (u32, Digest)) -> Option<Provenance> {
        let page = self.directory.page(lab).ok()?;
        let record = page.deposits.get(number as usize - 1)?;
        (record.digest == digest).then_some(record.reading.provenance)
    }

    /// An operator has given the numbers of some receipts to other files.
    pub fn forget_renumbered_readings(&mut self, lab: usize) {
        let renumbered = &self.promises[lab].renumbered;
        self.readings.receipts.retain(|it| it.lab != lab || !renumbered.contains(&it.deposit.1));
    }

    /// A receipt holds unless both the directory and a disk of the lab have gone back.
    fn binding_receipts(&self, lab: usize) -> impl Iterator<Item = &Receipt> {
        let has_all_disks = !self.promises[lab].has_lost_a_disk;
        self.readings.receipts.iter().filter(move |it| {
            it.lab == lab && (has_all_disks || it.restores == Some(self.directory.restores))
        })
    }

    /// Whether the directory's records fit more receipts than the node's do, readings and all.
    pub fn does_directory_keep_more(&self, node: NodeId) -> bool {
        let (lab, running) = (self.nodes[node].lab, self.nodes[node].running.as_ref().unwrap());
        let has_receipt = |record: &&RecordedDeposit| {
            let (deposit, provenance) = ((record.number, record.digest), record.reading.provenance);
            let latest = self.readings.latest.get(&(lab, deposit.0, deposit.1));
            self.promises[lab].receipts.iter().any(|it| (it.0, it.1) == deposit)
                && latest == Some(&provenance)
        };
        let recorded = self.directory.page(lab).unwrap_or_default().deposits;
        recorded.iter().filter(has_receipt).count()
            > running.machine.records().filter(has_receipt).count()
    }

    /// The node has just searched these deposits, for a gateway that knows the present era.
    pub fn check_searched_readings(&self, node: NodeId, searched: &[(u32, Digest)]) {
        let indexed = &self.nodes[node].running.as_ref().unwrap().snapshot_readings;
        for receipt in self.binding_receipts(self.nodes[node].lab) {
            let is_right = !searched.contains(&receipt.deposit)
                || indexed[&receipt.deposit.0] == receipt.provenance;
            assert!(is_right, "a node searches another reading than has the receipt");
        }
    }

    /// For a lab at rest, whose nodes have all the directory's records.
    pub fn fault_in_readings(&self, lab: usize) -> Option<&'static str> {
        let is_kept = |it: &Receipt| self.recorded_reading(lab, it.deposit) == Some(it.provenance);
        if !self.binding_receipts(lab).all(is_kept) {
            return Some("the reading that has a receipt is lost");
        }
        let page = self.directory.page(lab).ok()?;
        for record in page.deposits.iter().filter(|it| !page.retired.contains(&it.number)) {
            for &id in &self.labs[lab] {
                let (disk, running) = (&self.nodes[id].disk, self.nodes[id].running.as_ref()?);
                let held = [
                    running.machine.record_of(&record.digest).map(|it| it.reading.provenance),
                    disk.reading_of(&record.digest),
                    running.snapshot_readings.get(&record.number).copied(),
                ];
                if held != [Some(record.reading.provenance); 3] {
                    trace!(self, "node {id} has {held:?} for deposit {}", record.number);
                    return Some("a node keeps another reading than is recorded");
                }
            }
        }
        None
    }
}
