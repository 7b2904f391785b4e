//! The checker passes an honest record, and catches each way of spoiling one.

use std::time::Duration;

use api::{Coverage, QuerySpectrum, SearchAnswer, SearchRequest, SpectrumResult, Status};
use spectra::{Entry, Spectrum};
use spectramesh_testbed::checker::{
    Outcome, Promise, Record, SentDeposit, SentSearch, Shortfall, check,
};
use spectramesh_testbed::oracle::{Deposit, Oracle};

const MZ: [f64; 3] = [200.0, 300.0, 400.0];

fn seconds(seconds: f64) -> Duration {
    Duration::from_secs_f64(seconds)
}

fn deposit(lab: &str, number: u32, at: f64, peptide: &str, last_peak: f64) -> SentDeposit {
    let spectrum = Spectrum {
        precursor_mz: 500.0,
        charge: Some(2),
        mz: MZ.to_vec(),
        intensity: vec![100.0, 100.0, last_peak],
    };
    let entry = Entry { index: 0, peptide: peptide.into(), usi: None, spectrum };
    SentDeposit {
        lab: lab.into(),
        content: Deposit::Explicit([entry].into()),
        first_sent: seconds(at - 1.0),
        receipts: vec![(seconds(at), number)],
    }
}

/// One search at 20 s, truthfully answered over `covered`. Lab a's second deposit came at 5 s.
fn record(covered: &[(&str, u32)], missing: &[&str]) -> Record {
    let deposits = vec![
        deposit("a", 1, 1.0, "AAK", 50.0),
        deposit("a", 2, 5.0, "CCK", 100.0),
        deposit("b", 1, 1.0, "AAK", 50.0),
        deposit("b", 2, 30.0, "DDK", 10.0),
    ];
    let mut oracle = Oracle::default();
    deposits.iter().for_each(|d| oracle.insert(&d.lab, d.receipts[0].1, d.content.clone()));
    let spectrum = QuerySpectrum {
        id: "q".into(),
        precursor_mz: 500.001,
        charge: None,
        mz: MZ.to_vec(),
        intensity: vec![100.0; 3],
    };
    let request = SearchRequest { spectra: vec![spectrum], ..Default::default() };
    let coverage = Coverage {
        covered: covered.iter().map(|&(lab, count)| (lab.into(), count)).collect(),
        missing: missing.iter().map(|&lab| (lab.into(), "stalled".into())).collect(),
        ..Default::default()
    };
    let hits = oracle.answer(&request, &coverage).remove(0);
    let answer = SearchAnswer {
        deposits: Default::default(),
        status: if missing.is_empty() { Status::Complete } else { Status::Partial },
        coverage,
        results: vec![SpectrumResult { id: "q".into(), hits, ..Default::default() }],
        contacts: Default::default(),
    };
    let search = SentSearch {
        request,
        scheduled: seconds(20.0),
        sent: seconds(20.0),
        finished: seconds(20.5),
        took: seconds(0.5),
        gateway_working: true,
        outcome: Outcome::Answer(answer),
    };
    let labs = vec!["a".into(), "b".into()];
    Record { labs, deposits, searches: vec![search], ..Default::default() }
}

fn honest() -> Record {
    record(&[("a", 2), ("b", 1)], &[])
}

fn answer(record: &mut Record) -> &mut SearchAnswer {
    let Outcome::Answer(answer) = &mut record.searches[0].outcome else { unreachable!() };
    answer
}

fn broken(mut record: Record, spoil: impl FnOnce(&mut Record)) -> Vec<Promise> {
    spoil(&mut record);
    check(&record).violations.iter().map(|violation| violation.promise).collect()
}

#[test]
fn an_honest_record_passes() {
    let mut record = honest();
    let verdict = check(&record);
    assert_eq!((verdict.violations, verdict.good, verdict.checked), (vec![], 1, 1));
    let hits = &answer(&mut record).results[0].hits;
    let ranked: Vec<_> = hits.iter().map(|hit| (&*hit.peptide, &*hit.lab, hit.score)).collect();
    assert_eq!(ranked, [("CCK", "a", 1.0), ("AAK", "a", 0.988391)]);
}

#[test]
fn wrong_hits_are_caught() {
    let spoilers: [fn(&mut Vec<api::Hit>); 4] = [
        |hits| hits.truncate(1),
        |hits| hits.push(hits[1].clone()),
        |hits| hits[1].lab = "b".into(),
        |hits| hits[1].score += 1e-6,
    ];
    for spoil in spoilers {
        let promises = broken(honest(), |record| spoil(&mut answer(record).results[0].hits));
        assert_eq!(promises, [Promise::Exact]);
    }
}

#[test]
fn wrong_coverage_is_caught() {
    assert_eq!(broken(record(&[("a", 1), ("b", 1)], &[]), |_| {}), [Promise::Fresh]);
    assert_eq!(broken(record(&[("a", 2), ("b", 2)], &[]), |_| {}), [Promise::Exact]);
    assert_eq!(broken(record(&[("a", 2)], &[]), |_| {}), [Promise::Exact]);
    assert_eq!(broken(record(&[("a", 2), ("b", 1)], &["b"]), |_| {}), [Promise::Exact]);
    let hide = |record: &mut Record| answer(record).status = Status::Complete;
    assert_eq!(broken(record(&[("a", 2)], &["b"]), hide), [Promise::Exact]);
}

#[test]
fn a_lost_deposit_is_caught_by_its_number() {
    let renumber = |record: &mut Record| record.deposits[2].receipts.push((seconds(40.0), 2));
    assert_eq!(broken(honest(), renumber), [Promise::Saved]);
    let reuse = |record: &mut Record| record.deposits[3].receipts[0].1 = 1;
    assert!(broken(honest(), reuse).contains(&Promise::Saved));
}

#[test]
fn late_answers_and_improper_refusals_are_caught() {
    let delay = |record: &mut Record| record.searches[0].took = seconds(1.001);
    assert_eq!(broken(honest(), delay), [Promise::Timely]);
    for (status, retry_after, violations) in [(503, true, 0), (503, false, 1), (500, true, 1)] {
        let refuse = |record: &mut Record| {
            record.searches[0].outcome = Outcome::Refusal { status, retry_after };
        };
        assert_eq!(broken(honest(), refuse).len(), violations);
    }
}

#[test]
fn an_answer_that_is_read_late_is_not_good() {
    let mut record = honest();
    record.searches[0].finished = seconds(21.1);
    assert_eq!(check(&record).shortfalls()[&Shortfall::Late], 1);
}

#[test]
fn only_a_recent_fault_excuses_a_missing_lab() {
    let mut record = record(&[("a", 2)], &["b"]);
    record.lab_faults = vec![("b".into(), seconds(2.0)..seconds(14.9))];
    assert_eq!(check(&record).shortfalls()[&Shortfall::HealthyLabMissing], 1);
    record.lab_faults = vec![("b".into(), seconds(2.0)..seconds(15.1))];
    assert_eq!(check(&record).good, 1);
}

#[test]
fn a_lab_may_be_in_neither_list_only_once_it_has_departed() {
    for (since, expected) in [(20.4, vec![]), (20.6, vec![Promise::Exact])] {
        let depart = |record: &mut Record| record.departures.push(("b".into(), seconds(since)));
        assert_eq!(broken(record(&[("a", 2)], &[]), depart), expected);
    }
}
