//! What a gateway asks, and keeps, when a lab's pin changes while a batch is under way.

use std::time::{Duration, Instant};

use spectra::{Bins, Distinct, Hit, LabId, Query, SearchOptions};
use spectramesh_search::*;

const COVERED: Outcome = Outcome::Covered;

/// A gateway with one aggregator, which the test plays, and three labs of ten deposits.
struct Gateway {
    coordinator: Coordinator,
    child: ChildId,
    view: View,
    now: Instant,
    cut_off: Instant,
}

impl Gateway {
    fn new() -> Gateway {
        let (mut coordinator, now) = (Coordinator::new(Tuning::default()), Instant::now());
        let child = coordinator.add_child(ChildKind::Aggregator, now);
        let routes = Vec::from_iter((0..3).map(|lab| Route::new(LabId(lab), 0)));
        coordinator.handle_child_message(child, Up::Routes { version: 0, routes }, now);
        // A first wave goes only to labs that are known to be near.
        coordinator.handle_child_message(child, Up::Pong(0), now);
        let (view, cut_off) = (View::default(), now + Duration::from_secs(1));
        let mut gateway = Gateway { coordinator, child, view, now, cut_off };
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

    fn batch(&self) -> Batch {
        let options = SearchOptions { k: 3, distinct: Distinct::Spectrum, ..Default::default() };
        let params = BatchParams { options, ..BatchParams::default() };
        let query =
            Query { key: 50_000_000, charge: 2, peaks: [(200_000, 255)].into_iter().collect() };
        self.view.route(params, PackedBatch::new(&[query]), &Selection::default())
    }

    /// Asks all labs at once to vouch.
    fn submit(&mut self, mut batch: Batch) -> Request {
        std::sync::Arc::make_mut(&mut batch.params).require_lease = true;
        self.coordinator.submit(Batch { expects_next_try: true, ..batch }, self.cut_off, self.now);
        self.next_request().unwrap()
    }

    fn begin(&mut self) -> (BatchId, Request) {
        let begun = self.coordinator.begin(self.batch(), self.cut_off, self.now).unwrap();
        (begun, self.next_request().unwrap())
    }

    fn resume(&mut self, begun: BatchId) -> Request {
        self.coordinator.resume(begun, self.batch(), self.cut_off, self.now);
        self.next_request().unwrap()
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

    /// Each hit is a lab and a score, and of deposit 1.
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
            hits.push(0, (&hit).into());
        }
        self.hear(Reply { id: to.id, outcomes: outcomes.into(), hits, ..Reply::default() });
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

/// A second search of the others would be work for nothing, and would stand in their logs.
#[test]
fn a_lab_that_is_ahead_is_asked_again_alone_and_while_another_is_still_awaited() {
    let mut gateway = Gateway::new();
    let first = gateway.submit(gateway.batch());
    gateway.reply(
        &first,
        &[
            (0, Outcome::Missing(Reason::Ahead(spectra::History { deposits: 11, hash: [0; 8] }))),
            (1, COVERED),
        ],
        &[(1, 9), (1, 5)],
    );
    let second = gateway.next_request().unwrap();
    assert_eq!((pins(&second), second.params.has_fresh_pins), (vec![(0, 11)], true));
    gateway.reply(&second, &[(0, COVERED)], &[(0, 7), (0, 3)]);

    let answer = gateway.answer();
    assert_eq!(hits(&answer), [(1, 9), (0, 7), (1, 5)]);
    assert_eq!(answer.missing, [(2, Reason::Deadline)].into());
    assert_eq!(Vec::from_iter(answer.roster.iter().map(|member| member.deposits)), [11, 10, 10]);
    assert_eq!(answer.first_pinned[&0].deposits, 10);
}

#[test]
fn a_look_up_keeps_the_counts_of_both_tries() {
    let mut gateway = Gateway::new();
    let params = BatchParams { work: Work::Lookup("PEPK".into()), ..BatchParams::default() };
    let batch = gateway.view.route(params, PackedBatch::for_lookup(), &Selection::default());
    let first = gateway.submit(batch);
    let outcomes = [
        (0, Outcome::Missing(Reason::Ahead(spectra::History { deposits: 11, hash: [0; 8] }))),
        (1, COVERED),
    ][..]
        .into();
    gateway.hear(Reply { id: first.id, outcomes, counts: vec![(1, 2.into())], ..Reply::default() });
    let (id, outcomes) = (gateway.next_request().unwrap().id, [(0, COVERED)].into());
    gateway.hear(Reply { id, outcomes, counts: vec![(0, 3.into())], ..Reply::default() });
    assert_eq!(gateway.answer().counts, [(0, 3.into()), (1, 2.into())].into());
}

#[test]
fn a_late_reply_for_a_pin_that_has_moved_brings_no_hit_and_costs_no_lab() {
    let mut gateway = Gateway::new();
    let first = gateway.submit(gateway.batch());
    let outcomes =
        [(0, Outcome::Missing(Reason::Ahead(spectra::History { deposits: 10, hash: [0; 8] })))]
            .into();
    let also_retired = vec![(0, vec![1])];
    gateway.hear(Reply { id: first.id, outcomes, also_retired, ..Reply::default() });
    let second = gateway.next_request().unwrap();
    // Another node has searched the deposit that is now retired, whose hits displace one of lab 1.
    gateway.reply(&first, &[(0, COVERED), (1, COVERED), (2, COVERED)], &[(0, 9), (0, 8), (1, 7)]);
    let third = gateway.next_request().unwrap();
    assert_eq!((pins(&third), third.params.has_fresh_pins), (vec![(1, 10), (2, 10)], false));
    gateway.reply(&second, &[(0, COVERED)], &[]);
    gateway.reply(&third, &[(1, COVERED), (2, COVERED)], &[(1, 7), (1, 6)]);

    let answer = gateway.answer();
    assert_eq!((hits(&answer), answer.missing.len()), (vec![(1, 7), (1, 6)], 0));
    assert_eq!(answer.roster[0].retired[..], [1]);
}

#[test]
fn a_lab_that_is_ahead_and_then_covers_its_old_pin_costs_the_others_nothing() {
    let mut gateway = Gateway::new();
    let first = gateway.submit(gateway.batch());
    gateway.reply(
        &first,
        &[(0, Outcome::Missing(Reason::Ahead(spectra::History { deposits: 11, hash: [0; 8] })))],
        &[],
    );
    gateway.next_request().unwrap();
    // A relay merges these two.
    gateway.reply(&first, &[(0, COVERED)], &[(0, 9)]);
    gateway.reply(&first, &[(1, COVERED), (2, COVERED)], &[(1, 7)]);
    let answer = gateway.answer();
    assert_eq!((hits(&answer), answer.missing), (vec![(1, 7)], [(0, Reason::Deadline)].into()));
}

#[test]
fn labs_that_vouch_include_one_that_the_latest_page_has_brought() {
    let mut gateway = Gateway::new();
    let first = gateway.view.roster()[0].clone();
    gateway.view.note_ahead(&first, spectra::History { deposits: 11, hash: [0; 8] }, &[]);
    gateway.set_lab(3, 1, &[]);
    let params = BatchParams { require_lease: true, ..BatchParams::default() };
    let batch = gateway.view.route(params, PackedBatch::new(&[]), &Selection::default());
    assert_eq!(batch.roster.len(), 4);
}

#[test]
fn a_batch_that_expects_a_second_try_has_no_first_wave() {
    for (expects_next_try, asked_at_once) in [(false, 1), (true, 3)] {
        let mut gateway = Gateway::new();
        let batch = Batch { expects_next_try, ..gateway.batch() };
        gateway.coordinator.submit(batch, gateway.cut_off, gateway.now);
        assert_eq!(gateway.next_request().unwrap().targets.len(), asked_at_once);
    }
}

#[test]
fn the_second_wave_waits_for_the_renewed_view_and_takes_its_pins() {
    let mut gateway = Gateway::new();
    let (begun, first) = gateway.begin();
    gateway.reply(&first, &[(0, COVERED)], &[(0, 9)]);
    assert!((0..20).all(|_| gateway.next_request().is_none()));
    gateway.set_lab(2, 11, &[]);
    let second = gateway.resume(begun);
    assert_eq!(pins(&second), [(1, 10), (2, 11)]);
    gateway.reply(&second, &[(1, COVERED), (2, COVERED)], &[(2, 7)]);

    let answer = gateway.answer();
    assert_eq!((hits(&answer), answer.missing.len()), (vec![(0, 9), (2, 7)], 0));
    assert_eq!(answer.roster[2].deposits, 11);
}

#[test]
fn a_lab_of_the_first_wave_keeps_the_pin_that_it_has_vouched_for() {
    let mut gateway = Gateway::new();
    let (begun, first) = gateway.begin();
    assert!(first.targets[0].requires_lease(&first.params));
    gateway.reply(&first, &[(0, COVERED)], &[(0, 9)]);
    gateway.set_lab(0, 11, &[]);
    let second = gateway.resume(begun);
    assert_eq!(pins(&second), [(1, 10), (2, 10)]);
    gateway.reply(&second, &[(1, COVERED), (2, COVERED)], &[]);

    let answer = gateway.answer();
    assert_eq!((hits(&answer), answer.missing.len()), (vec![(0, 9)], 0));
    assert_eq!(answer.roster[0].deposits, 10);
}

#[test]
fn one_that_cannot_vouch_is_asked_again_for_the_renewed_pin() {
    let mut gateway = Gateway::new();
    let (begun, first) = gateway.begin();
    gateway.set_lab(0, 11, &[]);
    assert!((0..8).all(|_| gateway.next_request().is_none()));
    let second = gateway.resume(begun);
    gateway.reply(&second, &[(1, COVERED), (2, COVERED)], &[]);
    gateway.reply(&first, &[(0, Outcome::Missing(Reason::Unproven))], &[]);
    let third = gateway.next_request().unwrap();
    assert_eq!(pins(&third), [(0, 11)]);
    assert!(!third.targets[0].requires_lease(&third.params));
    gateway.reply(&third, &[(0, COVERED)], &[]);

    let answer = gateway.answer();
    assert_eq!((answer.missing.len(), answer.roster[0].deposits), (0, 11));
}

#[test]
fn a_first_wave_is_void_if_one_of_its_labs_has_had_a_deposit_retired() {
    let mut gateway = Gateway::new();
    let (begun, first) = gateway.begin();
    gateway.reply(&first, &[(0, COVERED)], &[(0, 9)]);
    assert!((0..8).all(|_| gateway.next_request().is_none()));
    gateway.set_lab(0, 10, &[1]);
    let second = gateway.resume(begun);
    assert_eq!(pins(&second), [(0, 10), (1, 10), (2, 10)]);
    gateway.reply(&second, &[(1, COVERED), (2, COVERED)], &[(2, 7)]);

    let answer = gateway.answer();
    assert_eq!((hits(&answer), answer.missing), (vec![(2, 7)], [(0, Reason::Deadline)].into()));
}

#[test]
fn the_second_wave_must_vouch_too_if_the_view_could_not_be_renewed() {
    let mut gateway = Gateway::new();
    let (begun, first) = gateway.begin();
    gateway.reply(&first, &[(0, COVERED)], &[]);
    let mut batch = gateway.batch();
    std::sync::Arc::make_mut(&mut batch.params).require_lease = true;
    gateway.coordinator.resume(begun, batch, gateway.cut_off, gateway.now);
    let second = gateway.next_request().unwrap();
    assert_eq!((pins(&second), second.params.require_lease), (vec![(1, 10), (2, 10)], true));
}

/// Lab 0 cannot vouch, lab 1 has hits, and lab 2 has stalled.
fn answer_without_a_read(gateway: &mut Gateway) -> (Batch, Answer) {
    let older = gateway.batch();
    let first = gateway.submit(older.clone());
    let [unproven, stalled] = [Reason::Unproven, Reason::Stalled].map(Outcome::Missing);
    gateway.reply(&first, &[(0, unproven), (1, COVERED), (2, stalled)], &[(1, 9), (1, 5), (1, 2)]);
    let answer = gateway.answer();
    (gateway.now, gateway.cut_off) = (gateway.cut_off, gateway.cut_off + Duration::from_secs(1));
    (older, answer)
}

#[test]
fn a_lab_that_could_not_vouch_is_asked_alone_once_the_directory_has_been_read() {
    let mut gateway = Gateway::new();
    let (older, mut answer) = answer_without_a_read(&mut gateway);
    (0..2).for_each(|lab| gateway.set_lab(lab, 11, &[4]));
    let batch = gateway.view.route_unproven(&older, &answer).unwrap();
    gateway.coordinator.submit(batch, gateway.cut_off, gateway.now);
    let second = gateway.next_request().unwrap();
    assert_eq!(pins(&second), [(0, 11)]);
    assert!(!second.targets[0].requires_lease(&second.params));
    gateway.reply(&second, &[(0, COVERED)], &[(0, 7), (0, 3)]);

    answer.fill_in(gateway.answer(), &older.params.options);
    assert_eq!(hits(&answer), [(1, 9), (0, 7), (1, 5)]);
    assert_eq!(answer.missing, [(2, Reason::Stalled)].into());
    let counts = answer.roster.iter().map(|member| (member.deposits, member.retired.len()));
    assert_eq!(Vec::from_iter(counts), [(11, 1), (10, 0), (10, 0)]);
}

#[test]
fn it_is_not_asked_again_in_another_era_or_among_other_members() {
    let changes: [fn(&mut Gateway); 3] = [
        |gateway| gateway.view.doubt_all(),
        |gateway| gateway.set_lab(3, 1, &[]),
        |gateway| {
            gateway.view.set_era(EraId(7));
            gateway.set_lab(0, 10, &[]);
        },
    ];
    for change in changes {
        let mut gateway = Gateway::new();
        let (older, answer) = answer_without_a_read(&mut gateway);
        change(&mut gateway);
        assert!(gateway.view.route_unproven(&older, &answer).is_none());
    }
}
