//! A lab and the directory have both gone back to backups, and a gateway has not heard of it yet.

use std::time::Instant;

use spectra::{Bins, LabId, Query};
use spectramesh_search::*;

/// Whether a lab that has retired `at_lab` searches for a gateway that lists `at_gateway`.
fn is_searched(at_gateway: &[u32], at_lab: &[u32]) -> bool {
    let mut view = View::default();
    view.set_member(Member {
        id: LabId(0),
        name: "lab".into(),
        contact: "".into(),
        deposits: 10,
        retired: at_gateway.into(),
        history: Default::default(),
        is_confirmed: false,
    });
    let searches = ask(&view, BatchParams::default(), at_lab).searches.concat();
    for request in &searches {
        let named = request.word.named.clone().unwrap_or_default();
        let left_out = &at_lab[..request.targets[0].pin.retired as usize];
        assert_eq!([at_gateway, &named.retired].concat(), left_out);
    }
    !searches.is_empty()
}

/// What a node of the first era does, which has ten deposits and has retired `at_lab`.
fn ask(view: &View, params: BatchParams, at_lab: &[u32]) -> FrameActions {
    ask_for(view, params, &Selection::default(), at_lab)
}

fn ask_for(
    view: &View,
    params: BatchParams,
    selection: &Selection,
    at_lab: &[u32],
) -> FrameActions {
    ask_with(view, params, selection, at_lab, Lease::without_peers(10))
}

fn ask_with(
    view: &View,
    params: BatchParams,
    selection: &Selection,
    at_lab: &[u32],
    lease: Lease,
) -> FrameActions {
    let query = Query { key: 50_000_000, charge: 2, peaks: [(200_000, 255)].into_iter().collect() };
    let batch = view.route(params, PackedBatch::new(&[query]), selection);
    let request = Request {
        id: 1,
        budget_ms: 900,
        is_first_wave: false,
        word: Default::default(),
        params: batch.params,
        targets: batch.targets.into_iter().collect(),
        entries: QuerySubset::all(batch.packed),
    };
    let state = SearchableState {
        hashes: &[[0; 8]; 4096],
        through: 10,
        retired: at_lab,
        era: Some(Default::default()),
        hinted: 0,
        retired_at_least: 0,
        damaged: false,
        keeps_up: false,
        lease,
    };
    let mut access = Access { policy: Policy::default(), budgets: Budgets::new(u64::MAX, 0, 0) };
    let frame = vec![Down::Request(request)];
    LeafLink::new(LabId(0)).handle_frame(frame, &state, &mut access, Instant::now())
}

/// That is, unless they must all vouch.
#[test]
fn a_node_of_an_earlier_era_leaves_a_pin_that_it_is_ahead_of_to_the_labs_other_nodes() {
    let mut view = View::default();
    view.set_era(EraId(1));
    view.add_bins(LabId(0), &Bins::all());
    let (name, contact, retired) = ("lab".into(), "".into(), Retirements::default());
    view.set_member(Member {
        id: LabId(0),
        name,
        contact,
        deposits: 9,
        retired,
        history: Default::default(),
        is_confirmed: true,
    });
    for is_tentative in [false, true] {
        let actions = ask(&view, BatchParams { is_tentative, ..BatchParams::default() }, &[]);
        let [Up::Reply(reply)] = &actions.replies[..] else { panic!("it must refuse") };
        assert_eq!(reply.outcomes[..], [(0, Outcome::Missing(Reason::Unproven))]);
    }
    let actions = ask(&view, BatchParams { require_lease: true, ..BatchParams::default() }, &[]);
    let named = actions.searches[0][0].word.named.as_ref().unwrap();
    assert_eq!((named.history.deposits, named.is_of_another_era), (10, true));
}

/// The eleventh deposit may have replaced the fifth.
#[test]
fn a_node_names_no_retirement_before_it_has_indexed_all_that_is_published() {
    let mut view = View::default();
    view.add_bins(LabId(0), &Bins::all());
    view.set_member(Member {
        id: LabId(0),
        name: "lab".into(),
        contact: "".into(),
        deposits: 10,
        retired: Retirements::default(),
        history: Default::default(),
        is_confirmed: true,
    });
    let retired_in_search = |published| {
        let params = BatchParams { is_tentative: true, ..BatchParams::default() };
        let lease = Lease::without_peers(published);
        let actions = ask_with(&view, params, &Selection::default(), &[5], lease);
        actions.searches[0][0].targets[0].pin.retired
    };
    assert_eq!([10, 11].map(retired_in_search), [1, 0]);
}

#[test]
fn a_lab_does_not_leave_out_other_deposits_than_the_answer_will_list() {
    assert!(is_searched(&[], &[10]));
    assert!(is_searched(&[5], &[5, 10]));
    assert!(!is_searched(&[5], &[10]));
    assert!(!is_searched(&[5, 7], &[10, 7]));
}

#[test]
fn a_count_of_the_next_era_is_not_pinned_in_this_one() {
    let (mut view, id) = (View::default(), LabId(0));
    let (name, contact, retired) = ("lab".into(), "".into(), Vec::new().into());
    view.set_member(Member {
        id,
        name,
        contact,
        deposits: 10,
        retired,
        history: Default::default(),
        is_confirmed: true,
    });
    let as_of =
        Selection { as_of: Some([("lab".into(), 11)].into_iter().collect()), ..Default::default() };
    let route = |view: &View| view.route(BatchParams::default(), PackedBatch::new(&[]), &as_of);
    assert_eq!(route(&view).left_out, [(0, Reason::Behind)]);
    let later = Member { deposits: 11, ..view.roster()[0].clone() };
    view.set_era(EraId(1));
    view.set_member(later);
    assert_eq!((route(&view).left_out.len(), route(&view).params.era), (0, EraId(1)));
}

/// However overlapping batches have left the view, the count of an answer can be asked for again.
#[test]
fn without_a_directory_the_lab_says_whether_it_has_the_count_of_as_of() {
    let (mut view, id, is_confirmed) = (View::default(), LabId(0), true);
    let (name, contact, retired) = ("lab".into(), "".into(), Retirements::default());
    let history = spectra::History { deposits: 4, hash: [0; 8] };
    view.set_member(Member { id, name, contact, deposits: 4, history, retired, is_confirmed });
    let pins = [8, 10, 11].map(|count| {
        let selection =
            Selection { as_of: Some([("lab".into(), count)].into()), ..Default::default() };
        let params = BatchParams { require_lease: true, ..BatchParams::default() };
        let searches = ask_for(&view, params, &selection, &[6]).searches.concat();
        searches.first().map(|it| (it.targets[0].pin.deposits, it.targets[0].pin.retired))
    });
    assert_eq!(pins, [Some((8, 1)), Some((10, 1)), None]);
}

#[test]
fn a_lab_searches_no_pin_of_other_files_even_under_as_of() {
    for as_of in [None, Some([("lab".into(), 4)].into_iter().collect())] {
        let selection = Selection { as_of, ..Selection::default() };
        let is_searched = |hash| {
            let (mut view, id) = (View::default(), LabId(0));
            let (name, contact, retired) = ("lab".into(), "".into(), vec![2].into());
            let history = spectra::History { deposits: 10, hash };
            let is_confirmed = false;
            view.set_member(Member {
                id,
                name,
                contact,
                deposits: 10,
                history,
                retired,
                is_confirmed,
            });
            !ask_for(&view, BatchParams::default(), &selection, &[2]).searches.is_empty()
        };
        assert!(is_searched([0; 8]));
        assert!(!is_searched([1; 8]));
    }
}

#[test]
fn a_labs_word_on_one_history_is_not_added_to_another() {
    let history = |deposits, byte| spectra::History { deposits, hash: [byte; 8] };
    let member = |history: spectra::History| {
        let (name, contact, retired) = ("lab".into(), "".into(), Retirements::default());
        let deposits = history.deposits;
        Member { id: LabId(0), name, contact, deposits, history, retired, is_confirmed: false }
    };
    let mut view = View::default();
    view.set_member(member(history(4, 1)));
    view.set_member(member(history(4, 2)));
    view.note_ahead(&member(history(4, 1)), history(5, 1), &[2]);
    assert_eq!(view.roster()[0], member(history(4, 2)));
}

#[test]
fn a_labs_word_overtakes_a_shorter_one_unless_that_has_retired_more() {
    let history = |deposits| spectra::History { deposits, hash: [deposits as u8; 8] };
    let (name, contact, retired) = ("lab".into(), "".into(), Retirements::default());
    let (id, is_confirmed) = (LabId(0), false);
    let pinned =
        Member { id, name, contact, deposits: 4, history: history(4), retired, is_confirmed };
    for (retired_meanwhile, deposits) in [(&[][..], 6), (&[5], 5)] {
        let mut view = View::default();
        view.set_member(pinned.clone());
        view.note_ahead(&pinned, history(5), retired_meanwhile);
        view.note_ahead(&pinned, history(6), &[]);
        let member = &view.roster()[0];
        assert_eq!((member.deposits, member.history), (deposits, history(deposits)));
    }
}

#[test]
fn a_labs_word_overtakes_one_that_has_named_the_same_retirement() {
    let history = |deposits| spectra::History { deposits, hash: [deposits as u8; 8] };
    let (name, contact, retired) = ("lab".into(), "".into(), Retirements::default());
    let (mut view, id, is_confirmed) = (View::default(), LabId(0), false);
    let pinned =
        Member { id, name, contact, deposits: 4, history: history(4), retired, is_confirmed };
    view.set_member(pinned.clone());
    view.note_ahead(&pinned, history(5), &[2]);
    view.note_ahead(&pinned, history(6), &[2, 3]);
    assert_eq!((view.roster()[0].deposits, &view.roster()[0].retired[..]), (6, &[2, 3][..]));
}
