//! What a gateway asks, and keeps, when a lab's pin changes while a batch is under way.

mod eras;
mod filtered;
mod guessed;
mod tentative;
mod vouched;

use std::sync::Arc;
use std::time::{Duration, Instant};

use spectra::{Bins, Distinct, Hit, LabId, Query, SearchOptions};
use spectramesh_search::*;

const COVERED: Outcome = Outcome::Covered;
const AHEAD: Outcome = Outcome::Missing(Reason::Ahead);
const STALLED: Outcome = Outcome::Missing(Reason::Stalled);
const UNPROVEN: Outcome = Outcome::Missing(Reason::Unproven);
const ALL: &[(u16, Outcome)] = &[(0, COVERED), (1, COVERED), (2, COVERED)];

/// A gateway with one aggregator, which the test plays, and three labs of ten deposits.
struct Gateway {
    coordinator: Coordinator,
    child: ChildId,
    view: View,
    now: Instant,
    cut_off: Instant,
    id: Option<BatchId>,
    /// What the next reply says beside its outcomes and hits.
    words: Reply,
    /// The one that the replies' hits are for.
    spectrum: u8,
}

impl Gateway {
    fn new() -> Gateway {
        Gateway::tuned(Tuning { first_wave: 0, ..Tuning::default() })
    }

    fn tuned(tuning: Tuning) -> Gateway {
        let (mut coordinator, now) = (Coordinator::new(tuning), Instant::now());
        let child = coordinator.add_child(ChildKind::Aggregator, now);
        let routes = Vec::from_iter((0..3).map(|lab| Route::new(LabId(lab), 0)));
        coordinator.handle_child_message(child, Up::Routes { version: 0, routes }, now);
        // A first wave goes only to labs that are known to be near.
        coordinator.handle_child_message(child, Up::Pong(0), now);
        let (view, cut_off) = (View::default(), now + Duration::from_secs(1));
        let mut gateway = Gateway {
            coordinator,
            child,
            view,
            now,
            cut_off,
            id: None,
            words: Reply::default(),
            spectrum: 0,
        };
        (0..3).for_each(|lab| gateway.set_lab(lab, 10, &[]));
        gateway
    }

    fn set_lab(&mut self, lab: u32, deposits: u32, retired: &[u32]) {
        let (id, name, contact) = (LabId(lab), format!("lab-{lab}").into(), "".into());
        let retired = retired.into();
        self.view.add_bins(id, &Bins::all());
        self.view.set_member(Member {
            id,
            name,
            contact,
            deposits,
            retired,
            history: Default::default(),
            is_confirmed: true,
        });
    }

    /// As a read pins it. It has two spectra.
    fn batch(&self) -> Batch {
        let options = SearchOptions { k: 3, distinct: Distinct::Spectrum, ..Default::default() };
        let params = BatchParams { options, ..BatchParams::default() };
        let query =
            Query { key: 50_000_000, charge: 2, peaks: [(200_000, 255)].into_iter().collect() };
        self.view.route(params, PackedBatch::new(&[query.clone(), query]), &Selection::default())
    }

    fn submit(&mut self, batch: Batch) -> Request {
        self.id = Some(self.coordinator.submit(batch, self.cut_off, self.now));
        self.next_request().unwrap()
    }

    fn begin(&mut self) -> Request {
        let mut batch = self.batch();
        Arc::make_mut(&mut batch.params).is_tentative = true;
        self.submit(batch)
    }

    fn renew(&mut self, batch: Batch) -> Option<Request> {
        assert!(self.next_request().is_none());
        assert!(self.coordinator.renew(self.id.unwrap(), batch, self.now));
        self.next_request()
    }

    fn read(&mut self) -> Option<Request> {
        self.renew(self.batch())
    }

    fn is_answered(&mut self) -> bool {
        assert!(self.next_request().is_none());
        self.coordinator.spectra_in_flight() == 0
    }

    /// What it asks within 30 ms.
    fn next_request(&mut self) -> Option<Request> {
        let mut requests = Vec::new();
        for _ in 0..6 {
            self.now += Duration::from_millis(5);
            self.coordinator.handle_child_message(self.child, Up::Heartbeat, self.now);
            for command in self.coordinator.poll(self.now) {
                let Command::SendDown(_, frame) = command else { panic!("a reply is invalid") };
                requests.extend(frame.into_iter().filter_map(|message| match message {
                    Down::Request(request) => Some(request),
                    _ => None,
                }));
            }
        }
        assert!(requests.len() <= 1);
        requests.pop()
    }

    /// Each hit is a lab and a score, and is of deposit 1.
    fn reply(&mut self, to: &Request, outcomes: &[(u16, Outcome)], found: &[(u16, u32)]) {
        let mut hits = Hits::default();
        for &(lab, score) in found {
            let (peptide, usi, index) = ("PEPK".into(), None, score);
            let (deposit, charge, precursor_mz, matched_peaks) = (1, 2, 500.0, 1);
            let hit = Hit {
                score,
                lab,
                deposit,
                index,
                peptide,
                charge,
                precursor_mz,
                matched_peaks,
                usi,
            };
            hits.push(self.spectrum, (&hit).into());
        }
        let words = std::mem::take(&mut self.words);
        self.hear(Reply { id: to.id, outcomes: outcomes.into(), hits, ..words });
    }

    /// In the next reply.
    fn name(&mut self, lab: u16, deposits: u32, retired: &[u32], is_searched: bool) {
        let (history, retired) = (spectra::History { deposits, hash: [0; 8] }, retired.into());
        self.words.named.push((lab, Named { history, retired, is_searched, ..Named::default() }));
    }

    fn hear(&mut self, reply: Reply) {
        self.coordinator.handle_child_message(self.child, Up::Reply(reply), self.now);
    }

    fn answer(&mut self) -> Answer {
        assert!(self.next_request().is_none());
        self.coordinator.poll(self.cut_off);
        self.coordinator.take_answers().pop().unwrap().1
    }
}

/// Each lab, and its count of deposits.
fn pins(request: &Request) -> Vec<(u16, u32)> {
    request.targets.iter().map(|target| (target.ordinal, target.pin.deposits)).collect()
}

fn hits(answer: &Answer) -> Vec<(u16, u32)> {
    answer.hits.iter().map(|(_, hit)| (hit.lab, hit.score)).collect()
}

fn counts(answer: &Answer) -> Vec<u32> {
    answer.roster.iter().map(|member| member.deposits).collect()
}

fn vouched(mut batch: Batch) -> Batch {
    Arc::make_mut(&mut batch.params).require_lease = true;
    batch
}
