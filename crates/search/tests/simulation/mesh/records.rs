//! Deposits and retirements, and how a lab's nodes hear of them.

use super::*;

impl Mesh {
    pub fn deposit(&mut self, lab: usize) {
        self.labs[lab].deposit(&mut self.random);
        self.schedule_syncs(lab);
    }

    pub fn retire(&mut self, lab: usize) {
        self.labs[lab].retire(&mut self.random);
        self.schedule_syncs(lab);
    }

    /// Each node of the lab learns of a record in its own time, so a gateway may know of it first.
    fn schedule_syncs(&mut self, lab: usize) {
        for node in 0..self.nodes.len() {
            if matches!(self.nodes[node].role, Role::Lab(own) if own == lab) {
                let delay = ms(*[0, 0, 100, 1000].choose(&mut self.random).unwrap());
                match self.labs_keep_up {
                    true => self.sync(node),
                    false => self.schedule(self.now + delay, node, Event::Sync),
                }
            }
        }
    }

    pub(super) fn sync(&mut self, node: NodeId) {
        let Role::Lab(lab) = self.nodes[node].role else { unreachable!() };
        let recorded = self.labs[lab].recorded();
        let after = std::mem::replace(&mut self.nodes[node].held, recorded).deposits;
        if after < recorded.deposits {
            let frame = wire::encode_up(&[self.labs[lab].publish(after, recorded)]);
            self.links_of(node).into_iter().for_each(|link| self.send(link, true, frame.clone()));
        }
    }
}
