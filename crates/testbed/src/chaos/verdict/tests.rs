use api::{Coverage, SearchAnswer, SearchRequest, Status};

use super::*;
use crate::chaos::schedule::{Apart, Direction};

fn seconds(seconds: u64) -> Duration {
    Duration::from_secs(seconds)
}

fn answer(covers: bool) -> Outcome {
    let mut coverage = Coverage::default();
    if covers {
        coverage.covered.insert("lab".into(), 0);
    } else {
        coverage.missing.insert("lab".into(), "stalled".into());
    }
    let contacts = BTreeMap::new();
    Outcome::Answer(SearchAnswer {
        deposits: Default::default(),
        status: Status::Partial,
        coverage,
        results: Vec::new(),
        contacts,
    })
}

fn search(gateway: &str, took: u64, outcome: Outcome) -> (String, SentSearch) {
    let (request, sent, finished) = (SearchRequest::default(), seconds(20), seconds(20 + took));
    (
        gateway.into(),
        SentSearch {
            request,
            scheduled: sent,
            sent,
            finished,
            took: seconds(took),
            gateway_working: true,
            outcome,
        },
    )
}

fn attempt(refusal: Option<&str>) -> Attempt {
    Attempt {
        lab: 0,
        node: "lab".into(),
        during: seconds(20)..seconds(21),
        refusal: refusal.map(Into::into),
    }
}

fn blow(track: Track, harm: Harm, victim: &str, is_outage: bool) -> Blow {
    Blow { is_outage, ..Blow::for_test(track, harm, victim, seconds(21)..seconds(30)) }
}

/// After spoiling a history of five good batches and five acknowledged deposits.
fn violations(spoil: impl FnOnce(&mut History)) -> usize {
    let mut history = History::default();
    history.searches.extend((0..5).map(|_| search("working", 0, answer(true))));
    history.first_attempts.extend((0..5).map(|_| attempt(None)));
    spoil(&mut history);
    judge(0, history, &[("lab".into(), 1)], Duration::ZERO).violations
}

#[test]
fn refusing_or_covering_nothing_misses_the_floor() {
    assert_eq!(violations(|_| {}), 0);
    for outcome in [Outcome::Refusal { status: 503, retry_after: true }, answer(false)] {
        assert_eq!(violations(|history| history.searches.push(search("working", 0, outcome))), 1);
    }
    assert_eq!(violations(|history| *history = History::default()), 2);
}

#[test]
fn many_late_answers_do_not_hide_a_lost_deposit() {
    let mut history = History::default();
    history.violations.extend(vec![Promise::Timely.broken("late"); 100]);
    history.violations.push(Promise::Saved.broken("lost"));
    let report = judge(0, history, &[], Duration::ZERO);
    assert_eq!(report.broken, [(Promise::Saved, 1), (Promise::Timely, 100)].into());
    assert!(report.details.contains(&"Saved: lost".into()));
}

#[test]
fn only_the_loss_of_a_directory_majority_excuses_a_refused_deposit() {
    for (is_outage, expected) in [(false, 1), (true, 0)] {
        let found = violations(|history| {
            history
                .first_attempts
                .iter_mut()
                .for_each(|attempt| attempt.during = seconds(1)..seconds(2));
            history.first_attempts.push(attempt(Some("503")));
            history.blows.push(blow(Track::Directory, Harm::Kill, "replica", is_outage));
        });
        assert_eq!(found, expected);
    }
}

#[test]
fn only_a_restart_inside_a_directory_outage_prolongs_a_fault() {
    for (harm, is_outage, outage, recovery, end) in [
        (Harm::Kill, true, 25..40, 20, 40),
        (Harm::Kill, true, 25..40, 2, 32),
        (Harm::Kill, true, 31..40, 20, 30),
        (Harm::Kill, false, 25..40, 20, 30),
        (Harm::Pause, true, 25..40, 20, 30),
    ] {
        let (recovery, during) =
            (Some(seconds(recovery)), seconds(outage.start)..seconds(outage.end));
        let blows = [
            Blow { recovery, ..blow(Track::Labs(0), harm, "lab", true) },
            Blow { during, ..blow(Track::Directory, Harm::Kill, "replica", is_outage) },
        ];
        assert_eq!(prolong_stranded(&blows)[0].during, seconds(21)..seconds(end));
    }
}

#[test]
fn a_gateway_that_restarted_without_a_directory_must_still_refuse_in_time() {
    let refusal = Outcome::Refusal { status: 503, retry_after: true };
    for (outcome, expected) in
        [(refusal, 0), (answer(true), 1), (Outcome::Nothing("silence".into()), 1)]
    {
        let found = violations(|history| {
            history.searches.push(search("struck", 3, outcome));
            let restart = blow(Track::Gateways, Harm::Kill, "struck", false);
            let outage = blow(Track::Directory, Harm::Kill, "replica", true);
            let (during, recovery) = (seconds(9)..seconds(10), Some(seconds(30)));
            history.blows.push(Blow { during, recovery, ..restart });
            history.blows.push(Blow { during: seconds(5)..seconds(19), ..outage });
            history
                .first_attempts
                .iter_mut()
                .for_each(|attempt| attempt.during = seconds(1)..seconds(2));
        });
        assert_eq!(found, expected);
    }
}

#[test]
fn a_gateway_that_was_paused_or_cut_off_may_not_answer_late() {
    let (cut, nothing) =
        (Harm::Cut(Direction::Both, Apart::Everyone), Outcome::Nothing("reset".into()));
    for (harm, outcome, expected) in [
        (Harm::Pause, answer(true), 1),
        (cut, answer(true), 1),
        (cut, nothing.clone(), 1),
        (Harm::Pause, Outcome::Refusal { status: 503, retry_after: true }, 0),
        (Harm::Kill, nothing, 0),
    ] {
        let found = violations(|history| {
            history.searches.push(search("struck", 3, outcome));
            history.blows.push(blow(Track::Gateways, harm, "struck", false));
        });
        assert_eq!(found, expected, "{harm}");
    }
}
