//! A gateway: the real view and coordinator. It follows the directory as the real one does.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use directory::{Cursor, Delta, DirectoryError};
use rand::prelude::*;
use search::*;
use spectra::{Distinct, SearchOptions};

use crate::checker::Sent;
use crate::curators::ADA;
use crate::files::{self, PRECURSORS};
use crate::world::{Host, World, ms};

const POLL: Duration = ms(500);
const FRESH_FOR: Duration = ms(8000);
const SETTLE: Duration = ms(1000);
const DEADLINE: Duration = ms(930);

pub struct Gateway {
    pub run: u64,
    pub coordinator: Coordinator,
    pub alarm: Option<Instant>,
    /// The place in [`World::answers`] of the answer to its latest batch with spectra.
    pub last_answer: Option<usize>,
    view: View,
    /// When the directory was asked for what the view has.
    as_of: Option<Instant>,
    /// Pages reach the view in order.
    settled_at: Instant,
    /// A lease refresh has no researcher.
    pub batches: BTreeMap<BatchId, Option<Sent>>,
}

impl Gateway {
    pub fn new(now: Instant) -> Gateway {
        let coordinator = Coordinator::new(Tuning::default());
        let (run, alarm, last_answer, view, as_of, batches) = Default::default();
        Gateway { run, coordinator, alarm, last_answer, view, as_of, settled_at: now, batches }
    }

    fn is_younger_than(&self, age: Duration, now: Instant) -> bool {
        self.as_of.is_some_and(|as_of| now < as_of + age)
    }
}

impl World {
    pub fn start_gateways(&mut self) {
        (0..self.gateways.len()).for_each(|id| self.restart_gateway(id));
    }

    pub fn restart_gateway(&mut self, id: usize) {
        self.gateways[id] = Gateway { run: self.gateways[id].run + 1, ..Gateway::new(self.now) };
        self.link_gateway(id);
        self.follow_directory(id, Cursor::default(), false);
        self.refresh_leases(id);
    }

    pub fn plan_searches(&mut self, length: Duration) {
        for _ in 0..length.as_secs() {
            let (time, id) = (
                length.mul_f64(self.random.random()),
                self.random.random_range(0..self.gateways.len()),
            );
            self.after(time, Host::Outside, move |world| world.search(id));
        }
    }

    fn follow_directory(&mut self, id: usize, cursor: Cursor, starts_over: bool) {
        let (host, asked_at) = (Host::Gateway(id), self.now);
        let serve = move |world: &mut World| match &world.directory.state {
            state if state.lacks(cursor) || world.directory.tails.have_replaced(cursor) => {
                Err(DirectoryError::Rewound)
            }
            state => Ok(state.changes_since(cursor.revision, usize::MAX)),
        };
        self.call_directory(host, serve, move |world, delta| match delta {
            Err(DirectoryError::Rewound) => world.follow_directory(id, Cursor::default(), true),
            Err(_) => world.follow_directory(id, cursor, starts_over),
            Ok(delta) => {
                let cursor = delta.cursor;
                world.take_in(id, delta, asked_at, starts_over);
                let pause = (asked_at + POLL).saturating_duration_since(world.now);
                world.after(pause, host, move |world| world.follow_directory(id, cursor, false));
            }
        });
    }

    fn take_in(&mut self, id: usize, delta: Delta, asked_at: Instant, starts_over: bool) {
        let (now, gateway) = (self.now, &mut self.gateways[id]);
        for lab in &delta.labs {
            gateway.view.add_bins(lab.id, &lab.new_bins);
            gateway.view.note_recorded(
                lab.id,
                EraId(delta.cursor.era.number()),
                lab.deposits,
                lab.history,
            );
        }
        let settling = if gateway.is_younger_than(FRESH_FOR, now) { SETTLE } else { ms(0) };
        gateway.settled_at = gateway.settled_at.max(now + settling);
        let delay = gateway.settled_at - now;
        self.after(delay, Host::Gateway(id), move |world| {
            let Gateway { view, as_of, .. } = &mut world.gateways[id];
            view.set_era(EraId(delta.cursor.era.number()));
            if starts_over {
                view.doubt_all();
            }
            for lab in delta.labs {
                let member = Member {
                    id: lab.id,
                    name: lab.name.into(),
                    contact: lab.contact.into(),
                    deposits: lab.deposits,
                    history: lab.history,
                    retired: lab.retired.into(),
                    is_confirmed: lab.is_confirmed,
                };
                if lab.revoked { view.remove_member(member) } else { view.set_member(member) }
            }
            *as_of = Some(asked_at);
            view.forget_leased();
        });
    }

    fn refresh_leases(&mut self, id: usize) {
        let gateway = &self.gateways[id];
        if gateway.as_of.is_some() && !gateway.is_younger_than(FRESH_FOR / 2, self.now) {
            let params =
                BatchParams { require_lease: true, work: Work::LeaseRefresh, ..Default::default() };
            self.submit(id, params, None);
        }
        self.after(ms(1000), Host::Gateway(id), move |world| world.refresh_leases(id));
    }

    /// For some precursors or all, and for the best hit or all.
    pub fn search(&mut self, id: usize) {
        let researcher = *[ADA, "bo"].choose(&mut self.random).unwrap();
        let (count, k) = *[(PRECURSORS, 100), (PRECURSORS, 1), (1, 100), (2, 100)]
            .choose(&mut self.random)
            .unwrap();
        let precursors = (0..PRECURSORS).choose_multiple(&mut self.random, count.into());
        self.search_for(id, researcher, &precursors, k);
    }

    pub fn search_for(&mut self, id: usize, researcher: &'static str, precursors: &[u8], k: u16) {
        if self.gateways[id].as_of.is_none() {
            return;
        }
        let queries = precursors.iter().map(|&precursor| files::query(precursor, 100)).collect();
        let options = SearchOptions { k, distinct: Distinct::Spectrum, ..SearchOptions::default() };
        let is_on_lease = !self.gateways[id].is_younger_than(FRESH_FOR, self.now);
        let params = BatchParams {
            options: options.clone(),
            researcher: researcher.into(),
            require_lease: is_on_lease,
            ..Default::default()
        };
        let (at, cut_off) = (self.now, self.now + DEADLINE);
        self.submit(
            id,
            params,
            Some(Sent { at, cut_off, researcher, queries, options, is_on_lease }),
        );
    }

    fn submit(&mut self, id: usize, params: BatchParams, sent: Option<Sent>) {
        let Gateway { view, coordinator, batches, .. } = &mut self.gateways[id];
        let packed = PackedBatch::new(sent.as_ref().map_or(&[], |sent| &sent.queries));
        let batch = view.route(params, packed, &Selection::default());
        batches.insert(coordinator.submit(batch, self.now + DEADLINE, self.now), sent);
        self.poll_gateway(id);
    }

    pub fn finish_batch(&mut self, id: usize, batch: BatchId, answer: Answer) {
        let Gateway { view, coordinator, batches, .. } = &mut self.gateways[id];
        for (&ordinal, &reason) in &answer.missing {
            let member = &answer.roster[usize::from(ordinal)];
            match reason {
                Reason::Ahead(deposits) => {
                    view.note_ahead(member, deposits, answer.also_retired_by(ordinal));
                }
                Reason::Behind | Reason::Damaged => {
                    if let Some(hint) = view.catch_up_hint(member.id) {
                        coordinator.hint_catch_up(hint, self.now);
                    }
                }
                Reason::Invalid => panic!("a lab has sent an invalid reply"),
                _ => {}
            }
        }
        if let Some(sent) = batches.remove(&batch).expect("a batch is answered once") {
            self.check_answer(&sent, &answer);
            self.gateways[id].last_answer = Some(self.answers.len());
            self.answers.push((sent, answer));
        }
    }
}
