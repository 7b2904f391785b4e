//! The links between nodes, which delay frames and now and then lose a packet.

use std::time::{Duration, Instant};

use bytes::Bytes;
use rand::prelude::*;
use spectramesh_search::{ChildId, LeafLink, ParentId, wire};

use super::{Event, GATEWAY, Mesh, Node, NodeId, Role, ms};

pub struct Link {
    pub parent: NodeId,
    pub child: NodeId,
    pub child_id: ChildId,
    pub parent_id: Option<ParentId>,
    /// The child's end, if that is a lab's node.
    pub leaf_link: Option<LeafLink>,
    /// It is of level 16, whose nodes would take a query with bars for one with a huge threshold.
    pub is_old: bool,
    pub encoder: wire::DownEncoder,
    pub decoder: wire::DownDecoder,
    pub latency: Duration,
    /// When the last frame arrives, downward and upward.
    pub busy_until: [Instant; 2],
    pub heartbeats_until: Instant,
    pub is_open: bool,
}

impl Mesh {
    /// Holds up all that `child` says to `parent`.
    pub fn deafen(&mut self, parent: NodeId, child: NodeId, duration: Duration) {
        let links = self.links.iter_mut().filter(|it| (it.parent, it.child) == (parent, child));
        links.for_each(|link| link.busy_until[1] = self.now + duration);
    }

    pub(super) fn send(&mut self, link: usize, upward: bool, frame: Bytes) {
        if self.links[link].is_open {
            self.carry(link, upward, Event::Frame { link, upward, frame });
        }
    }

    pub(super) fn close(&mut self, link: usize) {
        for upward in [false, true] {
            self.carry(link, upward, Event::Closed { link, upward });
        }
        self.links[link].is_open = false;
    }

    fn carry(&mut self, link: usize, upward: bool, event: Event) {
        let link = &mut self.links[link];
        let sent = match (&event, &mut self.nodes[link.child]) {
            (Event::Frame { frame, .. }, Node { role: Role::Lab(_), slowness, .. }) => {
                slowness.transmit(frame.len(), upward, self.now)
            }
            _ => self.now,
        };
        let resends = u32::from(self.random.random_bool(self.loss));
        let delay = link.latency * (1 + 4 * resends) + ms(self.random.random_range(0..3));
        let arrival = link.busy_until[usize::from(upward)].max(sent + delay);
        // On a gateway's striped links, frames overtake each other.
        if link.parent != GATEWAY {
            link.busy_until[usize::from(upward)] = arrival;
        }
        let to = if upward { link.parent } else { link.child };
        self.schedule(arrival, to, event);
    }

    pub(super) fn links_of(&self, node: NodeId) -> Vec<usize> {
        let touches = |link: &Link| link.is_open && [link.parent, link.child].contains(&node);
        (0..self.links.len()).filter(|&link| touches(&self.links[link])).collect()
    }
}
