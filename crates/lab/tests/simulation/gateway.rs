//! A gateway: the real view, freshness, pinning and coordinator. Only its calls of the directory
//! are a model.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use directory::{Cursor, Delta, DirectoryError, LabUpdate};
use rand::prelude::*;
use search::*;
use spectra::{Distinct, SearchOptions};

use crate::checker::Sent;
use crate::curators::ADA;
use crate::files::{self, PRECURSORS};
use crate::world::{Host, World, ms};

const DEADLINE: Duration = ms(930);

/// A researcher's batch.
struct Search {
    sent: Sent,
    pinning: Pinning,
    /// Once it has gone out.
    id: Option<BatchId>,
}

/// What `ChangeFeed` and the gateway's reader keep.
#[derive(Default)]
struct Reader {
    cursor: Cursor,
    starts_over: bool,
    /// Reads overlap, until one fails.
    is_at_end: bool,
    under_way: usize,
    /// Rises when the reads that are under way are given up.
    round: u64,
    last_begun: Option<Instant>,
    is_awaited: bool,
    /// Pages reach the view in order.
    settled_at: Option<Instant>,
}

pub struct Gateway {
    pub run: u64,
    pub coordinator: Coordinator,
    pub alarm: Option<Instant>,
    /// The place in [`World::answers`] of the answer to its latest batch with spectra.
    pub last_answer: Option<usize>,
    view: View,
    freshness: Freshness<Instant>,
    reader: Reader,
    searches: BTreeMap<u64, Search>,
    last_search: u64,
}

impl Gateway {
    pub fn new(run: u64) -> Gateway {
        let coordinator = Coordinator::new(Tuning::default());
        let (alarm, last_answer, view, freshness, reader, searches, last_search) =
            Default::default();
        Gateway {
            run,
            coordinator,
            alarm,
            last_answer,
            view,
            freshness,
            reader,
            searches,
            last_search,
        }
    }

    pub fn is_idle(&self) -> bool {
        self.searches.is_empty()
    }
}

impl World {
    pub fn start_gateways(&mut self) {
        (0..self.gateways.len()).for_each(|id| self.restart_gateway(id));
    }

    pub fn restart_gateway(&mut self, id: usize) {
        self.gateways[id] = Gateway::new(self.gateways[id].run + 1);
        self.link_gateway(id);
        self.restart_witness(id);
        self.read_if_due(id);
        self.count_ticks(id);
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

    fn count_ticks(&mut self, id: usize) {
        if self.gateways[id].freshness.tick() {
            self.step_searches(id);
        }
        self.after(TICK, Host::Gateway(id), move |world| world.count_ticks(id));
    }

    fn read_if_due(&mut self, id: usize) {
        let (now, host) = (self.now, Host::Gateway(id));
        let Gateway { freshness, reader, .. } = &mut self.gateways[id];
        let times = reader.last_begun.map(|begun| freshness.reads.next_after(begun));
        let is_due =
            times.is_none_or(|(soon, late)| now >= if reader.is_awaited { soon } else { late });
        let room = if reader.is_at_end { Reads::MOST_AT_ONCE } else { 1 };
        if reader.under_way >= room || reader.is_at_end && !is_due {
            return;
        }
        let (read, cursor, round) = (freshness.reads.begin(now), reader.cursor, reader.round);
        (reader.last_begun, reader.is_awaited) = (Some(now), false);
        reader.under_way += 1;
        let serve = move |world: &mut World| match &world.directory.state {
            state if state.lacks(cursor) || world.directory.tails.have_replaced(cursor) => {
                Err(DirectoryError::Rewound)
            }
            state => Ok(state.changes_since(cursor.revision, usize::MAX)),
        };
        self.call_directory(host, serve, move |world, delta| {
            if world.gateways[id].reader.round == round {
                world.end_read(id, read, delta);
                world.read_if_due(id);
            }
        });
        self.after(POLL, host, move |world| world.read_if_due(id));
    }

    fn end_read(&mut self, id: usize, read: Read<Instant>, delta: Result<Delta, DirectoryError>) {
        let Gateway { freshness, reader, .. } = &mut self.gateways[id];
        reader.under_way -= 1;
        let cursor = reader.cursor;
        let delta = match delta {
            Ok(delta) if !reader.is_at_end => delta,
            Ok(delta) if delta.cursor.era == cursor.era && delta.cursor > cursor => delta,
            Ok(delta) if delta.cursor.era == cursor.era => Delta { cursor, ..Delta::default() },
            Err(DirectoryError::Rewound) if !reader.is_at_end => {
                return (reader.cursor, reader.starts_over) = (Cursor::default(), true);
            }
            Err(_) if !reader.is_at_end || !freshness.reads.note_failed_glance(read) => return,
            _ => {
                (reader.is_at_end, reader.under_way, reader.round) = (false, 0, reader.round + 1);
                return self.step_searches(id);
            }
        };
        (reader.cursor, reader.is_at_end) = (delta.cursor, true);
        self.take_in(id, delta, read);
    }

    fn take_in(&mut self, id: usize, mut delta: Delta, read: Read<Instant>) {
        let withheld = self.witness_page(id, &mut delta, self.gateways[id].reader.starts_over);
        let (now, era) = (self.now, EraId(delta.cursor.era.number()));
        let Gateway { view, freshness, reader, coordinator, .. } = &mut self.gateways[id];
        let members = delta.labs.into_iter().map(|lab| {
            let LabUpdate { id, deposits, history, is_confirmed, .. } = lab;
            view.add_bins(id, &lab.new_bins);
            let (name, contact, retired) =
                (lab.name.into(), lab.contact.into(), lab.retired.into());
            (Member { id, name, contact, deposits, history, retired, is_confirmed }, lab.revoked)
        });
        let (members, starts_over) = (members.collect(), std::mem::take(&mut reader.starts_over));
        let page = Page { era, members, withheld, read: Some(read), starts_over };
        let hints = page.members.iter().filter_map(|(member, _)| view.hint_ahead(era, member));
        let hints = hints.inspect(|hint| coordinator.hint_ahead(hint, now)).count();
        let due = freshness.note_page(&page, now).max(reader.settled_at.unwrap_or(now));
        reader.settled_at = Some(due);
        self.after(due - now, Host::Gateway(id), move |world| {
            let Gateway { view, freshness, .. } = &mut world.gateways[id];
            freshness.settle(page, view, world.now);
            world.step_searches(id);
        });
        if hints > 0 {
            self.poll_gateway(id);
        }
    }

    fn refresh_leases(&mut self, id: usize) {
        let Gateway { view, freshness, coordinator, .. } = &mut self.gateways[id];
        self.witnesses.pass_acceptances_to(id, view);
        if let Some((batch, cut_off)) = freshness.lease_refresh(view, self.now) {
            coordinator.submit(batch, cut_off, self.now);
            self.poll_gateway(id);
        }
        self.after(REFRESH_EVERY, Host::Gateway(id), move |world| world.refresh_leases(id));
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
        let filter = self.some_filter();
        let (at, cut_off, gateway) = (self.now, self.now + DEADLINE, &mut self.gateways[id]);
        if !gateway.freshness.is_ready() {
            return;
        }
        let queries =
            Vec::from_iter(precursors.iter().map(|&precursor| files::query(precursor, 100)));
        let options = SearchOptions { k, distinct: Distinct::Spectrum, ..SearchOptions::default() };
        let params = BatchParams {
            options: options.clone(),
            researcher: researcher.into(),
            context: filter.clone(),
            ..Default::default()
        };
        let pinning =
            Pinning::new(params, PackedBatch::new(&queries), Selection::default(), cut_off, at);
        let sent = Sent { at, cut_off, researcher, queries, options, filter, is_on_lease: false };
        gateway.last_search += 1;
        gateway.searches.insert(gateway.last_search, Search { sent, pinning, id: None });
        self.step_searches(id);
    }

    fn step_searches(&mut self, id: usize) {
        for key in Vec::from_iter(self.gateways[id].searches.keys().copied()) {
            self.step_search(id, key);
        }
    }

    fn step_search(&mut self, id: usize, key: u64) {
        let (now, host) = (self.now, Host::Gateway(id));
        let Gateway { view, freshness, reader, coordinator, searches, .. } = &mut self.gateways[id];
        let Some(search) = searches.get_mut(&key) else { return };
        let again_at = match search.pinning.step(freshness, view, |_| Vec::new(), now) {
            PinningStep::Wait(until) => Some(until),
            PinningStep::WantsRead => {
                reader.is_awaited = true;
                let soon = reader.last_begun.map_or(now, |it| freshness.reads.next_after(it).0);
                let pause = soon.saturating_duration_since(now);
                self.after(pause, host, move |world| world.read_if_due(id));
                Some(now)
            }
            PinningStep::Pinned(pinned) => {
                let BatchParams { require_lease, is_tentative, .. } = *pinned.batch.params;
                match search.id {
                    None => {
                        search.id =
                            Some(coordinator.submit(pinned.batch, search.sent.cut_off, now));
                        search.sent.is_on_lease = require_lease;
                    }
                    Some(own) => {
                        if coordinator.renew(own, pinned.batch, now) {
                            search.sent.is_on_lease = require_lease;
                        }
                    }
                }
                if is_tentative {
                    self.count("batches sent before their reads");
                }
                Some(now)
            }
            PinningStep::Waking => {
                search.id.into_iter().for_each(|begun| coordinator.cancel(begun, now));
                searches.remove(&key);
                return self.count("batches refused by a waking gateway");
            }
            PinningStep::Done => None,
        };
        if let Some(time) = again_at {
            self.after(time - now, host, move |world| world.step_search(id, key));
        }
        self.poll_gateway(id);
    }

    pub fn finish_batch(&mut self, id: usize, batch: BatchId, answer: Answer) {
        let Gateway { view, coordinator, searches, .. } = &mut self.gateways[id];
        let is_invalid = answer.missing.values().any(|reason| *reason == Reason::Invalid);
        assert!(!is_invalid, "a lab has sent an invalid reply");
        answer.follow_labs_ahead(view);
        for hint in answer.catch_up_hints(view) {
            coordinator.hint_catch_up(hint, self.now);
        }
        // A lease refresh has no researcher.
        let own = searches.extract_if(.., |_, search| search.id == Some(batch)).next();
        let Some((_, Search { sent, .. })) = own else { return };
        self.check_answer(&sent, &answer);
        self.check_against_witness(id, &sent, &answer);
        self.gateways[id].last_answer = Some(self.answers.len());
        self.answers.push((sent, answer));
    }
}
