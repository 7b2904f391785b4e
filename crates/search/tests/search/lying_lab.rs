//! Each thing that a leaf checks in a hit, at the edge between what it takes and what it refuses.

use std::sync::Arc;
use std::time::{Duration, Instant};

use spectra::{Hit, LabId, Query, SearchOptions};
use spectramesh_search::*;

/// The query has m/z 500 and peaks of weights 200, 100 and 100, so one matched peak scores at most
/// sqrt(4 / 6), and two at most sqrt(5 / 6).
fn is_taken(query_charge: u8, hits: &[Hit]) -> bool {
    let peaks = [(200_000, 100), (300_000, 200), (400_000, 100)].into_iter().collect();
    let query = Query { key: 50_000_000, charge: query_charge, peaks };
    let options =
        SearchOptions { k: 2, isotope_errors: [0, 1][..].into(), ..SearchOptions::default() };
    let mut reply = Reply::default();
    hits.iter().for_each(|hit| reply.hits.push(0, hit.into()));
    takes(
        BatchParams { options, ..BatchParams::default() },
        PackedBatch::new(&[query.clone(), query]),
        reply,
    )
}

/// Whether a leaf keeps its link to a lab that sends the findings of `reply`.
fn takes(params: BatchParams, packed: PackedBatch, reply: Reply) -> bool {
    let (now, mut leaf, lab) = (Instant::now(), Aggregator::new(Tuning::default()), LabId(0));
    let (parent, child) = (leaf.add_parent(now), leaf.add_child(ChildKind::Lab(lab), now));
    leaf.handle_child_message(
        child,
        Up::Routes { version: 0, routes: vec![Route::new(lab, 0)] },
        now,
    );
    let request = Request {
        id: 1,
        budget_ms: 900,
        is_first_wave: false,
        word: Default::default(),
        params: params.into(),
        targets: [Target::new(lab, 0, Pin { deposits: 1, ..Pin::default() })].into(),
        entries: QuerySubset::all(Arc::new(packed)),
    };
    leaf.handle_parent_message(parent, Down::Request(request), now);
    let now = now + Duration::from_millis(50);
    let id = leaf.poll(now).into_iter().find_map(|command| match command {
        Command::SendDown(_, ref frame) if let [.., Down::Request(request)] = &frame[..] => {
            Some(request.id)
        }
        _ => None,
    });
    let outcomes = [(0, Outcome::Covered)].into();
    let reply = Reply { id: id.unwrap(), outcomes, ..reply };
    leaf.handle_child_message(child, Up::Reply(reply), now);
    !leaf.poll(now).iter().any(|command| matches!(command, Command::Disconnect(_)))
}

fn hit() -> Hit {
    Hit {
        score: 1_000_000,
        lab: 0,
        deposit: 1,
        index: 0,
        peptide: "PEPK".into(),
        charge: 2,
        precursor_mz: 500.0,
        matched_peaks: 3,
        usi: None,
    }
}

#[test]
fn the_precursor_must_lie_in_a_window_of_the_hits_charge() {
    let at = |query_charge, charge, precursor_mz| {
        is_taken(query_charge, &[Hit { charge, precursor_mz, ..hit() }])
    };
    assert!(at(2, 2, 500.01) && at(2, 2, 499.99) && at(2, 2, 499.4983) && at(0, 3, 499.6655));
    assert!(!at(2, 2, 500.01001) && !at(2, 2, 499.98999) && !at(0, 3, 499.4983));
    assert!(!at(2, 2, -1.0) && !at(2, 2, 1e300) && !at(2, 3, 500.0) && !at(0, 0, 500.0));
}

#[test]
fn the_matched_peaks_must_be_enough_for_the_score() {
    let with = |matched_peaks, score| is_taken(2, &[Hit { matched_peaks, score, ..hit() }]);
    assert!(with(1, 816_497) && with(2, 912_871) && with(3, 1_000_000) && with(3, 1));
    assert!(!with(1, 816_499) && !with(2, 912_873));
    assert!(!with(0, 1) && !with(4, 1) && !with(255, 1_000_000));
}

#[test]
fn a_peptide_must_look_like_one_and_a_spectrum_has_at_most_k_hits() {
    let named = |peptide: &str| is_taken(2, &[Hit { peptide: peptide.into(), ..hit() }]);
    assert!(named("[Acetyl]-PEPK[Marqué]"));
    assert!(!named("=1+1") && !named("PEPK\t=1+1") && !named("PEPK\u{1b}[2J"));
    let hits = [0, 1, 2].map(|index| Hit { index, ..hit() });
    assert!(is_taken(2, &hits[..2]) && !is_taken(2, &hits));
}

#[test]
fn forms_must_be_of_the_sequences_that_were_asked_for() {
    let is_taken = |work: Work, peptide: &str| {
        let params = BatchParams { work, ..BatchParams::default() };
        let counts = vec![(0, Count::of_forms([(peptide.as_bytes(), 2)]))];
        takes(params, PackedBatch::for_lookup(), Reply { counts, ..Reply::default() })
    };
    let sequence = || Work::Sequences([spectra::SequenceKey::of(b"PEMLK")].into());
    assert!(is_taken(sequence(), "PEM[Oxidation]IK"));
    assert!(!is_taken(sequence(), "PEMLR") && !is_taken(Work::Lookup("PEMLK".into()), "PEMLK"));
}
