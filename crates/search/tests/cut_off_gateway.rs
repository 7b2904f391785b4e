//! A gateway that cannot reach the directory learns of deposits and retirements from their lab.

use std::time::{Duration, Instant};

use spectra::{Distinct, Hit, LabId, SearchOptions};
use spectramesh_search::*;

const LAB: LabId = LabId(0);

/// A gateway that knows of ten deposits, and their lab.
struct Mesh {
    view: View,
    deposits: u32,
    retired: Vec<u32>,
}

impl Mesh {
    fn new(deposits: u32, retired: impl IntoIterator<Item = u32>) -> Mesh {
        let (mut view, (name, contact)) = (View::default(), ("lab".into(), "".into()));
        let (id, none) = (LAB, Retirements::default());
        view.set_member(Member {
            id,
            name,
            contact,
            deposits: 10,
            retired: none,
            is_confirmed: true,
        });
        Mesh { view, deposits, retired: retired.into_iter().collect() }
    }

    fn lab_replies(&self, frame: Vec<Down>, now: Instant) -> Vec<Up> {
        let state = SearchableState {
            through: self.deposits,
            retired: &self.retired,
            era: Some(Default::default()),
            hinted: 0,
            retired_at_least: 0,
            damaged: false,
            keeps_up: false,
            lease: Lease::without_peers(self.deposits),
        };
        let budgets = Budgets::new(u64::MAX, 0, 0);
        let mut access = Access { policy: Policy::default(), budgets };
        let actions = LeafLink::new(LAB).handle_frame(frame, &state, &mut access, now);
        let covered = actions.searches.iter().flatten().map(|request| {
            let outcomes = [(0, Outcome::Covered)].into();
            Up::Reply(Reply { id: request.id, outcomes, ..Reply::default() })
        });
        covered.chain(actions.replies).collect()
    }

    fn answer(&self, batch: Batch) -> Answer {
        let (mut gateway, now) = (Coordinator::new(Tuning::default()), Instant::now());
        let child = gateway.add_child(ChildKind::Aggregator, now);
        let routes = Up::Routes { version: 0, routes: vec![Route::new(LAB, 0)] };
        gateway.handle_child_message(child, routes, now);
        gateway.submit(batch, now + Duration::from_secs(1), now);
        for now in (0..10).map(|tick| now + Duration::from_millis(10 * tick)) {
            for command in gateway.poll(now) {
                let Command::SendDown(_, frame) = command else { panic!("the reply is invalid") };
                for reply in self.lab_replies(frame, now) {
                    gateway.handle_child_message(child, reply, now);
                }
            }
        }
        gateway.take_answers().pop().expect("the lab has replied").1
    }

    fn route(&self, work: Work, as_of: Option<u32>) -> Batch {
        let params = BatchParams { work, require_lease: true, ..BatchParams::default() };
        let as_of = as_of.map(|count| [("lab".to_owned(), count)].into());
        let selection = Selection { as_of, ..Selection::default() };
        self.view.route(params, PackedBatch::new(&[]), &selection)
    }

    /// Whether the lab is covered. The gateway learns what it can.
    fn ask(&mut self, work: Work, as_of: Option<u32>) -> bool {
        let answer = self.answer(self.route(work, as_of));
        if let Some(&Reason::Ahead(deposits)) = answer.missing.get(&0) {
            self.view.note_ahead(&answer.roster[0], deposits, answer.also_retired_by(0));
        }
        answer.missing.is_empty()
    }

    fn refreshes_until_covered(&mut self) -> Option<usize> {
        (0..300).find(|_| self.ask(Work::LeaseRefresh, None))
    }
}

#[test]
fn one_round_trip_tells_of_new_deposits_and_of_many_retirements() {
    assert_eq!(Mesh::new(70, (1..=60).rev()).refreshes_until_covered(), Some(1));
    assert_eq!(Mesh::new(2000, 1..=2000).refreshes_until_covered(), Some(4));
}

#[test]
fn a_retired_deposit_that_is_not_published_yet_hides_no_later_retirement() {
    assert_eq!(Mesh::new(10, [11, 3]).refreshes_until_covered(), Some(1));
}

#[test]
fn an_as_of_search_needs_all_the_retirements_and_not_all_the_deposits() {
    assert!(Mesh::new(12, []).ask(Work::Search, Some(5)));
    let mut mesh = Mesh::new(12, [3]);
    assert!(!mesh.ask(Work::Search, Some(5)));
    assert!(mesh.ask(Work::Search, Some(5)));
}

#[test]
fn a_lab_cannot_fill_the_gateway_with_retirements() {
    assert_eq!(Mesh::new(10, 1..=101_000).refreshes_until_covered(), None);
}

#[test]
fn a_lab_with_an_unplaced_retirement_is_missing_whatever_it_would_say() {
    let mut mesh = Mesh::new(10, []);
    mesh.view.set_unplaced([LAB]);
    assert_eq!(mesh.answer(mesh.route(Work::Search, None)).missing[&0], Reason::Unproven);
    assert!(!mesh.ask(Work::Search, Some(5)));
    mesh.view.set_unplaced([]);
    assert!(mesh.ask(Work::Search, None));
}

#[test]
fn a_lab_excuses_only_what_it_gained_after_the_batch_came() {
    for (as_of, pinned) in [(None, 11), (Some(5), 5)] {
        let mut mesh = Mesh::new(11, [3]);
        let batch = mesh.route(Work::Search, as_of).requiring_lease();
        let answer = mesh.answer(batch.clone());
        assert_eq!(answer.missing.get(&0), Some(&Reason::Ahead(11)));

        mesh.deposits = 12;
        let batch = batch.next_try(&answer, |_| false).unwrap();
        let answer = mesh.answer(batch.clone());
        assert!(answer.missing.is_empty());
        assert_eq!((answer.roster[0].deposits, &answer.roster[0].retired[..]), (pinned, &[3][..]));
        assert!(batch.next_try(&answer, |_| true).is_none());
    }
}

#[test]
fn a_lab_in_doubt_excuses_nothing_at_first() {
    let mut mesh = Mesh::new(11, []);
    mesh.view.doubt_all();
    let batch =
        mesh.view.route(BatchParams::default(), PackedBatch::new(&[]), &Selection::default());
    let answer = mesh.answer(batch.clone());
    assert_eq!(answer.missing.get(&0), Some(&Reason::Ahead(11)));
    assert!(mesh.answer(batch.next_try(&answer, |_| false).unwrap()).missing.is_empty());
}

#[test]
fn nothing_is_excused_until_a_lab_has_named_all_its_retirements() {
    let mesh = Mesh::new(11, 1..=600);
    let batch = mesh.route(Work::Search, None).requiring_lease();
    let batch = batch.clone().next_try(&mesh.answer(batch), |_| false).unwrap();
    assert_eq!(mesh.answer(batch).missing.get(&0), Some(&Reason::Ahead(11)));
}

#[test]
fn a_lab_that_is_behind_is_asked_again_only_for_a_new_pin() {
    let mesh = Mesh::new(9, []);
    let batch = mesh.route(Work::Search, None).requiring_lease();
    let missing = [(0, Reason::Behind)].into();
    let answer = Answer { missing, ..mesh.answer(batch.clone()) };
    assert!(batch.clone().next_try(&answer, |_| false).is_none());
    assert!(!batch.next_try(&answer, |_| true).unwrap().params.has_fresh_pins);
}

fn batch_for_three_labs() -> Batch {
    let mut mesh = Mesh::new(10, []);
    for (id, name) in [(1, "quiet"), (2, "stalled")] {
        let like = mesh.view.roster()[0].clone();
        mesh.view.set_member(Member { id: LabId(id), name: name.into(), ..like });
    }
    mesh.route(Work::Search, None).requiring_lease()
}

/// A second search would be work for nothing, and would stand in the lab's log.
#[test]
fn only_the_lab_that_was_ahead_is_asked_again_and_the_others_keep_their_hits() {
    let batch = batch_for_three_labs();
    let answer_to = |batch: &Batch, lab, scores: [u32; 2]| {
        let mut hits = Hits::default();
        for (index, score) in (0..).zip(scores) {
            let (peptide, usi) = ("PEPK".into(), None);
            let (deposit, charge, precursor_mz, matched_peaks) = (1, 2, 500.0, 3);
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
        let (roster, missing) = (batch.roster.clone(), batch.left_out.iter().copied().collect());
        Answer { roster, missing, hits, counts: [(lab, 2)].into(), also_retired: [].into() }
    };
    let missing = [(0, Reason::Ahead(11)), (2, Reason::Stalled)].into();
    let mut answer = Answer { missing, ..answer_to(&batch, 1, [9, 5]) };

    let next = batch.next_try(&answer, |_| false).unwrap();
    assert_eq!(Vec::from_iter(next.targets.iter().map(|target| target.lab)), [LAB]);
    let options = SearchOptions { k: 3, distinct: Distinct::Spectrum, ..SearchOptions::default() };
    answer.add_next_try(answer_to(&next, 0, [7, 3]), &options);
    let hits = Vec::from_iter(answer.hits.iter().map(|(_, hit)| (hit.lab, hit.score)));
    assert_eq!(hits, [(1, 9), (0, 7), (1, 5)]);
    assert_eq!(answer.counts, [(0, 2), (1, 2)].into());
    assert_eq!(answer.missing, [(2, Reason::Stalled)].into());
    assert_eq!(Vec::from_iter(answer.roster.iter().map(|member| member.deposits)), [11, 10, 10]);
}

#[test]
fn a_batch_that_expects_a_second_try_has_no_first_wave() {
    for (expects_next_try, asked_at_once) in [(false, 1), (true, 3)] {
        let (mut gateway, now) = (Coordinator::new(Tuning::default()), Instant::now());
        let child = gateway.add_child(ChildKind::Aggregator, now);
        let routes = Vec::from_iter((0..3).map(|lab| Route::new(LabId(lab), 0)));
        gateway.handle_child_message(child, Up::Routes { version: 0, routes }, now);
        // A first wave goes only to labs that are known to be near.
        gateway.handle_child_message(child, Up::Pong(0), now);
        let batch = Batch { expects_next_try, ..batch_for_three_labs() };
        gateway.submit(batch, now + Duration::from_secs(1), now);
        let mut asked = 0;
        for command in (0..5).flat_map(|tick| gateway.poll(now + Duration::from_millis(10 * tick)))
        {
            let Command::SendDown(_, frame) = command else { panic!("the link is sound") };
            for message in frame {
                let Down::Request(request) = message else { continue };
                asked += request.targets.len();
            }
        }
        assert_eq!(asked, asked_at_once);
    }
}
