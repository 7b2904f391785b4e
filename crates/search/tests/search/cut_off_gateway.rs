//! A gateway that cannot reach the directory learns of deposits and retirements from their lab.

use std::time::{Duration, Instant};

use spectra::LabId;
use spectramesh_search::*;

const LAB: LabId = LabId(0);

/// A gateway that knows of ten deposits, and their lab.
struct Mesh {
    view: View,
    deposits: u32,
    retired: Vec<u32>,
    /// What the lab deposits after each request.
    gains: u32,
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
            history: Default::default(),
            is_confirmed: true,
        });
        Mesh { view, deposits, retired: retired.into_iter().collect(), gains: 0 }
    }

    fn lab_replies(&mut self, frame: Vec<Down>, now: Instant) -> Vec<Up> {
        let state = SearchableState {
            hashes: &[[0; 8]; 4096],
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
        if !actions.searches.is_empty() {
            self.deposits += self.gains;
        }
        let covered = actions.searches.iter().flatten().map(Reply::covering).map(Up::Reply);
        covered.chain(actions.replies).collect()
    }

    fn answer(&mut self, batch: Batch) -> Answer {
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

    /// Whether the lab is covered at the view's pin. The gateway learns what it can.
    fn ask(&mut self, work: Work, as_of: Option<u32>) -> bool {
        let answer = self.answer(self.route(work, as_of));
        answer.follow_labs_ahead(&mut self.view);
        answer.missing.is_empty() && answer.labs_ahead.is_empty()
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
    for retired in [&[][..], &[3]] {
        let mut mesh = Mesh::new(12, retired.iter().copied());
        let answer = mesh.answer(mesh.route(Work::Search, Some(5)));
        assert!(answer.missing.is_empty());
        assert_eq!((answer.roster[0].deposits, &answer.roster[0].retired[..]), (5, retired));
    }
}

#[test]
fn a_lab_cannot_fill_the_gateway_with_retirements() {
    assert_eq!(Mesh::new(10, 1..=101_000).refreshes_until_covered(), None);
}

#[test]
fn a_lab_with_an_unplaced_retirement_is_missing_whatever_it_would_say() {
    let mut mesh = Mesh::new(10, []);
    mesh.view.set_withheld([(LAB, Reason::Unproven)]);
    assert_eq!(mesh.answer(mesh.route(Work::Search, None)).missing[&0], Reason::Unproven);
    assert!(!mesh.ask(Work::Search, Some(5)));
    mesh.view.set_withheld([]);
    assert!(mesh.ask(Work::Search, None));
}

#[test]
fn a_lab_excuses_only_what_it_gained_after_the_batch_came() {
    for (as_of, pinned) in [(None, 11), (Some(5), 5)] {
        let mut mesh = Mesh { gains: 1, ..Mesh::new(11, [3]) };
        let answer = mesh.answer(mesh.route(Work::Search, as_of));
        assert!(answer.missing.is_empty());
        assert_eq!((answer.roster[0].deposits, &answer.roster[0].retired[..]), (pinned, &[3][..]));
    }
}

#[test]
fn a_lab_in_doubt_excuses_nothing_at_first() {
    let mut mesh = Mesh::new(11, []);
    mesh.view.doubt_all();
    let batch =
        mesh.view.route(BatchParams::default(), PackedBatch::new(&[]), &Selection::default());
    let answer = mesh.answer(batch);
    assert_eq!((answer.missing.len(), answer.roster[0].deposits), (0, 11));
}

#[test]
fn nothing_is_excused_until_a_lab_has_named_all_its_retirements() {
    let answer_after = |retired| {
        let mut mesh = Mesh::new(11, 1..=retired);
        mesh.answer(mesh.route(Work::Search, None))
    };
    let answer = answer_after(600);
    assert_eq!((answer.missing.len(), answer.roster[0].retired.len()), (0, 600));
    assert_eq!(answer_after(3000).missing.get(&0), Some(&Reason::Ahead));
}
