//! The real leaf, between the gateways and the labs' nodes. Its links keep their order, and a cut
//! holds their messages up, as TCP does.

use std::collections::BTreeMap;
use std::time::Instant;

use rand::Rng;
use search::*;
use spectra::{LabId, Outline};
use spectramesh_lab::machine::{Event, Health};

use crate::files;
use crate::node::Running;
use crate::world::{Host, NodeId, World, ms};

struct Uplink {
    child: ChildId,
    link: LeafLink,
    /// When it next looks at the requests that it holds.
    alarm: Option<Instant>,
    /// The deposits that the leaf has an outline of.
    published: Option<(EraId, u32)>,
    route: Option<Route>,
}

pub struct Tier {
    leaf: Aggregator,
    alarm: Option<Instant>,
    /// By gateway: what it and the leaf call each other.
    parents: BTreeMap<usize, (ChildId, ParentId)>,
    uplinks: BTreeMap<NodeId, Uplink>,
    busy_until: BTreeMap<(Host, Host), Instant>,
}

impl Default for Tier {
    fn default() -> Tier {
        let (alarm, parents, uplinks, busy_until) = Default::default();
        Tier { leaf: Aggregator::new(Tuning::default()), alarm, parents, uplinks, busy_until }
    }
}

impl World {
    fn transmit(&mut self, way: (Host, Host), receive: impl FnOnce(&mut World) + 'static) {
        let sent = self.cuts.get(&way).map_or(self.now, |until| self.now.max(*until));
        let busy_until = self.tier.busy_until.entry(way).or_insert(sent);
        *busy_until = (*busy_until).max(sent + ms(self.random.random_range(1..30)));
        let delay = *busy_until - self.now;
        self.after(delay, way.1, receive);
    }

    pub fn link_gateway(&mut self, id: usize) {
        let child = self.gateways[id].coordinator.add_child(ChildKind::Aggregator, self.now);
        let parent = self.tier.leaf.add_parent(self.now);
        if let Some((_, old)) = self.tier.parents.insert(id, (child, parent)) {
            self.tier.leaf.remove_parent(old, self.now);
        }
        self.poll_leaf();
    }

    pub fn poll_gateway(&mut self, id: usize) {
        let (commands, host) = (self.gateways[id].coordinator.poll(self.now), Host::Gateway(id));
        let (_, parent) = self.tier.parents[&id];
        for command in commands {
            let Command::SendDown(_, messages) = command else {
                panic!("a gateway drops its leaf")
            };
            self.transmit((host, Host::Leaf), move |world| {
                for message in messages {
                    world.tier.leaf.handle_parent_message(parent, message, world.now);
                }
                world.poll_leaf();
            });
        }
        for (batch, answer) in self.gateways[id].coordinator.take_answers() {
            self.finish_batch(id, batch, answer);
        }
        let gateway = &mut self.gateways[id];
        if let Some(due) = gateway
            .coordinator
            .wake_at()
            .filter(|&due| gateway.alarm.is_none_or(|alarm| due < alarm))
        {
            gateway.alarm = Some(due);
            self.after(due.saturating_duration_since(self.now), host, move |world| {
                if world.gateways[id].alarm.take_if(|alarm| *alarm == due).is_some() {
                    world.poll_gateway(id);
                }
            });
        }
    }

    fn poll_leaf(&mut self) {
        for command in self.tier.leaf.poll(self.now) {
            match command {
                Command::SendUp(parent, messages) => self.send_to_gateway(parent, messages),
                Command::SendDown(child, messages) => {
                    let uplink = self.tier.uplinks.iter().find(|(_, uplink)| uplink.child == child);
                    if let Some((&node, _)) = uplink {
                        self.transmit((Host::Leaf, Host::Node(node)), move |world| {
                            world.answer(node, Some(messages))
                        });
                    }
                }
                Command::Disconnect(_) => panic!("the leaf drops an honest lab"),
            }
        }
        let alarm = self.tier.alarm;
        if let Some(due) =
            self.tier.leaf.wake_at().filter(|&due| alarm.is_none_or(|alarm| due < alarm))
        {
            self.tier.alarm = Some(due);
            self.after(due.saturating_duration_since(self.now), Host::Leaf, move |world| {
                if world.tier.alarm.take_if(|alarm| *alarm == due).is_some() {
                    world.poll_leaf();
                }
            });
        }
    }

    fn send_to_gateway(&mut self, parent: ParentId, messages: Vec<Up>) {
        let link = self.tier.parents.iter().find(|(_, (_, known))| *known == parent);
        let Some((&id, &(child, _))) = link else { return };
        self.transmit((Host::Leaf, Host::Gateway(id)), move |world| {
            for message in messages {
                world.gateways[id].coordinator.handle_child_message(child, message, world.now);
            }
            world.poll_gateway(id);
        });
    }

    fn send_to_leaf(&mut self, node: NodeId, child: ChildId, messages: Vec<Up>) {
        if !messages.is_empty() {
            self.transmit((Host::Node(node), Host::Leaf), move |world| {
                for message in messages {
                    world.tier.leaf.handle_child_message(child, message, world.now);
                }
                world.poll_leaf();
            });
        }
    }

    /// Opens or closes the node's link, and tells the leaf what has changed.
    pub fn update_uplink(&mut self, id: NodeId) {
        let lab = LabId(self.nodes[id].lab as u32);
        let Some(running) = self.nodes[id].running.as_ref().filter(|it| it.status.may_serve) else {
            if let Some(Uplink { child, .. }) = self.tier.uplinks.remove(&id) {
                self.transmit((Host::Node(id), Host::Leaf), move |world| {
                    world.tier.leaf.remove_child(child, world.now);
                    world.poll_leaf();
                });
            }
            return;
        };
        let Running { status, snapshot, access, .. } = running;
        let uplink = self.tier.uplinks.entry(id).or_insert_with(|| {
            let child = self.tier.leaf.add_child(ChildKind::Lab(lab), self.now);
            Uplink { alarm: None, child, link: LeafLink::new(lab), published: None, route: None }
        });
        let (mut messages, through) = (Vec::new(), status.through);
        let before =
            uplink.published.filter(|(era, _)| Some(*era) == status.era).map(|(_, count)| count);
        uplink.published = status.era.map(|era| (era, through)).or(uplink.published);
        if let Some(era) = status.era
            && before < Some(through)
        {
            let (after, mut outline) = (before.unwrap_or(0), Box::new(Outline::new(true)));
            for (_, digest) in snapshot.deposits.iter().filter(|(number, _)| *number > after) {
                let spectrum = files::spectrum(digest);
                outline.add(spectrum.key, spectrum.charge, || spectrum.peaks.clone());
            }
            messages.push(Up::Outline {
                era,
                after,
                through,
                retired: (status.retired.len() - status.hinted) as u32,
                outline,
            });
        }
        let cost = Route::cost_of(0, status.health != Health::Sound);
        let route = Route { guard: access.policy.guard(), ..Route::new(lab, cost) };
        if uplink.route.replace(route) != Some(route) {
            messages.push(Up::Routes { version: 0, routes: vec![route] });
        }
        let child = uplink.child;
        self.send_to_leaf(id, child, messages);
    }

    /// After anything that may let the node answer the requests that it holds.
    pub fn review_held(&mut self, id: NodeId) {
        if self.tier.uplinks.get(&id).is_some_and(|uplink| uplink.link.wake_at().is_some()) {
            self.at_node(id, |world, id| world.answer(id, None));
        }
    }

    /// The requests of a frame, or else those that are held.
    fn answer(&mut self, id: NodeId, frame: Option<Vec<Down>>) {
        let now = self.clock_of(id);
        let Some(uplink) = self.tier.uplinks.get_mut(&id) else { return };
        let Running { machine, status, snapshot, access, .. } =
            self.nodes[id].running.as_mut().unwrap();
        let state = SearchableState {
            through: status.through,
            hashes: &status.hashes,
            era: status.era,
            retired: &status.retired,
            hinted: status.hinted,
            retired_at_least: status.retired_at_least,
            damaged: status.health == Health::Damaged,
            keeps_up: status.health == Health::Sound,
            lease: machine.lease(),
        };
        let mut actions = match frame {
            Some(messages) => uplink.link.handle_frame(messages, &state, access, now.monotonic),
            None => uplink.link.review_held(&state, access, now.monotonic),
        };
        let (mut searched, era) = (Vec::new(), self.directory.state.cursor().era.number());
        for request in actions.searches.iter().flatten() {
            let (Target { ordinal, pin, .. }, options) =
                (request.targets[0], &request.params.options);
            let mut reply = Reply::covering(request);
            let left_out = &status.retired[..pin.retired as usize];
            let filter = request.params.context.as_ref();
            let only = filter.and_then(|filter| status.contexts.kept_by(filter));
            let scope = index::Scope { only: only.as_deref(), ..index::Scope::EVERYTHING };
            for entry in request.entries.pack().iter() {
                let query = entry.query.unpack();
                let deposits = snapshot
                    .deposits
                    .iter()
                    .filter(|(n, _)| pin.spans(*n) && !left_out.contains(n) && scope.holds(*n));
                searched.extend(deposits.clone().filter(|_| request.params.era.0 == era));
                let hits = deposits
                    .filter_map(|(n, digest)| files::hit(&query, options, ordinal, (*n, digest)));
                for hit in files::best(hits.filter(|hit| hit.score >= entry.threshold), options) {
                    let context =
                        filter.map_or("", |_| status.contexts.get(hit.deposit).for_a_hit());
                    reply.hits.push_with_context(entry.number, (&hit).into(), context.as_bytes());
                }
            }
            actions.replies.push(Up::Reply(reply));
        }
        let (child, due) = (uplink.child, uplink.link.wake_at());
        if std::mem::replace(&mut uplink.alarm, due) != due
            && let Some(due) = due
        {
            let delay = due.saturating_duration_since(now.monotonic);
            self.after(delay, Host::Node(id), move |world| world.review_held(id));
        }
        self.check_searched_readings(id, &searched);
        self.send_to_leaf(id, child, actions.replies);
        if actions.needs_lease {
            self.send(id, Event::LeaseWanted);
        }
        if actions.needs_sync {
            self.send(id, Event::SyncRequested);
        }
        if let Some(hint) = actions.catch_up_hint {
            self.send(id, Event::Hint(hint));
        }
    }
}
