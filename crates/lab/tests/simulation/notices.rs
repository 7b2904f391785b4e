//! The directory's signed notices of retirements reach a node through the gateways, and so also while
//! it is cut off from the directory.

use std::time::Duration;

use directory::Cursor;
use net::Role;
use rand::prelude::*;
use spectramesh_lab::machine::Event;

use crate::world::{Host, World, ms};

impl World {
    /// Only a lab at which the administrator has retired a deposit gets any.
    pub fn plan_notices(&mut self, length: Duration) {
        self.has_notices = true;
        for node in 0..self.nodes.len() {
            let time = length.mul_f64(self.random.random_range(0.05..0.5));
            self.after(time, Host::Outside, move |world| world.retire(node));
        }
    }

    /// A change has just retired something. A node may hear of that by a notice alone.
    pub fn pass_notices_on(&mut self, lab: usize) {
        if !self.has_notices || self.random.random() {
            return;
        }
        let all = self.directory.state.notices_since(Cursor::default(), Role::Gateway);
        let Some(notice) = all.into_iter().find(|it| it.lab.0 as usize == lab) else { return };
        let until = self.now + ms(self.random.random_range(0..3000));
        let nodes = self.labs[lab].clone();
        for host in nodes.iter().map(|&it| Host::Node(it)).chain([Host::Gateway(0)]) {
            let cut = self.cuts.entry((Host::Directory, host)).or_insert(until);
            *cut = until.max(*cut);
        }
        for node in nodes {
            let (delay, notice) = (self.delay(), Event::Notice(notice.clone()));
            self.after(delay, Host::Node(node), move |world| world.send(node, notice));
        }
        self.count("notices");
    }
}
