//! An operator who settles a disputed number by the curators' receipts.

use directory::Dispute;
use spectramesh_lab::machine::{Health, Request};

use crate::world::{World, trace};

impl World {
    pub fn settle_disputes(&mut self, lab: usize) {
        for node in self.labs[lab].clone() {
            let status = &self.nodes[node].running.as_ref().unwrap().status;
            let Some(Dispute { number, in_directory, in_ledger }) = status.dispute else {
                continue;
            };
            assert!(status.health == Health::Damaged && status.through == 0, "a dispute is hidden");
            assert!(self.directory.restores > 0, "there is a dispute without a restore");
            let promises = &self.promises[lab];
            // Each receipt stands for all the numbers before its own.
            let has_receipt = |digest| {
                let all = self.directory.histories[lab].iter();
                let mut its = all.filter(|it| it.get(number as usize - 1) == Some(&digest));
                its.any(|history| {
                    let mut later = promises.receipts.iter().filter(|it| it.0 >= number);
                    later.any(|it| history.get(it.0 as usize - 1) == Some(&it.1))
                })
            };
            let is_its =
                |digest| promises.receipts.iter().any(|it| (it.0, it.1) == (number, digest));
            let is_directorys = is_its(in_directory)
                || !is_its(in_ledger) && has_receipt(in_directory) && !has_receipt(in_ledger);
            let keep = if is_directorys { in_directory } else { in_ledger };
            trace!(self, "operator: deposit {number} is {}", crate::files::name(&keep));
            self.count(match promises.has_lost_a_disk {
                true => "settlements after a lost disk",
                false => "settlements with all disks kept",
            });
            return self.at_node(node, move |world, node| {
                world.request(node, Request::Settle { number, keep }, |_, _| ());
            });
        }
    }
}
