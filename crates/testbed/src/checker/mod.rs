//! Holds a record of what clients sent and got against each promise. All times in a record count
//! from its start.

mod freshness;
mod listing;
mod violation;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use api::{Coverage, SearchAnswer, SearchRequest, Status};

pub use freshness::{FRESHNESS, Freshness};
pub use listing::{LabFaults, Listing, Members, RECOVERY};
pub use violation::{Promise, Shortfall, Violation, compare_hits};

use crate::oracle::{Deposit, Oracle, Question};

/// A good batch is answered within this time of when it was scheduled to be sent.
pub const GOOD_WAIT: Duration = Duration::from_secs(1);

#[derive(Clone, Default)]
pub struct Record {
    /// The member labs.
    pub labs: Vec<String>,
    /// Labs that may be in neither of an answer's lists, each from the given time on.
    pub departures: Vec<(String, Duration)>,
    /// One for each different file sent to a lab. The checker learns numbers from receipts alone,
    /// so send each file until it has one.
    pub deposits: Vec<SentDeposit>,
    pub searches: Vec<SentSearch>,
    /// Each lab that a fault touched, and when.
    pub lab_faults: Vec<(String, Range<Duration>)>,
    /// How much longer than its deadline an answer may take, for the way there and back.
    pub deadline_slack: Duration,
}

#[derive(Clone)]
pub struct SentDeposit {
    pub lab: String,
    pub content: Deposit,
    pub first_sent: Duration,
    /// When each acknowledgement came, and the number that it gave.
    pub receipts: Vec<(Duration, u32)>,
}

#[derive(Clone, Debug)]
pub struct SentSearch {
    pub request: SearchRequest,
    pub scheduled: Duration,
    pub sent: Duration,
    pub finished: Duration,
    /// From the request's first byte to the reply's last, without the client's own delays.
    pub took: Duration,
    /// Whether the gateway was free of faults throughout. If not, the batch need not be good or
    /// in time, but its answer must still be right.
    pub gateway_working: bool,
    pub outcome: Outcome,
}

#[derive(Clone, Debug)]
#[expect(clippy::large_enum_variant, reason = "nearly all outcomes are answers")]
pub enum Outcome {
    Answer(SearchAnswer),
    /// Any HTTP status but 200.
    Refusal {
        status: u16,
        retry_after: bool,
    },
    /// The connection failed, or the client gave up.
    Nothing(String),
}

#[derive(Clone, Debug, Default)]
pub struct Verdict {
    pub answers: u64,
    /// Query spectra whose hits were compared with the oracle's: those of every answer.
    pub checked: u64,
    /// Batches sent to a working gateway.
    pub judged: u64,
    pub good: u64,
    /// The others that were judged.
    pub lost: Vec<LostBatch>,
    pub violations: Vec<Violation>,
}

#[derive(Clone, Debug)]
pub struct LostBatch {
    pub sent: Duration,
    pub shortfall: Shortfall,
    /// The healthy labs that its answer lacks, each with the reason that it gives.
    pub missing: BTreeMap<String, String>,
}

impl Verdict {
    pub fn good_share(&self) -> f64 {
        self.good as f64 / self.judged.max(1) as f64
    }

    pub fn shortfalls(&self) -> BTreeMap<Shortfall, u64> {
        let mut counts = BTreeMap::new();
        self.lost.iter().for_each(|batch| *counts.entry(batch.shortfall).or_default() += 1);
        counts
    }

    /// For how many batches a healthy lab was missing with each reason.
    pub fn missing_reasons(&self) -> BTreeMap<String, u64> {
        let mut counts = BTreeMap::new();
        for reason in self.lost.iter().flat_map(|it| BTreeSet::from_iter(it.missing.values())) {
            *counts.entry(reason.clone()).or_default() += 1;
        }
        counts
    }

    /// Adds the verdict on other searches of the same run. What both say of deposits counts once.
    pub fn absorb(&mut self, mut other: Verdict) {
        self.answers += other.answers;
        self.checked += other.checked;
        self.judged += other.judged;
        self.good += other.good;
        self.lost.append(&mut other.lost);
        other.violations.retain(|violation| !self.violations.contains(violation));
        self.violations.append(&mut other.violations);
    }
}

impl Record {
    fn departed_by(&self, search: &SentSearch) -> impl Iterator<Item = &str> {
        let departed = self.departures.iter().filter(|(_, since)| *since <= search.finished);
        departed.map(|(lab, _)| lab.as_str())
    }
}

pub fn check(record: &Record) -> Verdict {
    let members = Members::new(record.labs.clone());
    let mut verdict = Verdict::default();
    let mut freshness = Freshness::new(record.labs.len());
    let oracle = check_deposits(record, &members, &mut freshness, &mut verdict.violations);
    let mut faults = LabFaults::default();
    for (lab, during) in &record.lab_faults {
        faults.insert(members.place(lab).expect("faults are of member labs"), during.clone());
    }

    for (lab, since) in &record.departures {
        faults.insert(members.place(lab).expect("only members depart"), *since..Duration::MAX);
    }

    let inexact = check_hits(record, &oracle, &mut verdict);
    for (number, (search, inexact)) in record.searches.iter().zip(inexact).enumerate() {
        let mut violations = Vec::from_iter(check_timing(search, record.deadline_slack));
        let mut missing = BTreeMap::new();
        let mut shortfall = match &search.outcome {
            Outcome::Nothing(_) => Some(Shortfall::NoAnswer),
            Outcome::Refusal { .. } => Some(Shortfall::Refused),
            Outcome::Answer(answer) => {
                match listing_of(answer, &members, record.departed_by(search)) {
                    Err(detail) => {
                        violations.push(Promise::Exact.broken(detail));
                        Some(Shortfall::Wrong)
                    }
                    Ok(listing) => {
                        let during = search.sent..search.finished;
                        freshness.answered(&listing, during.clone());
                        if search.finished.saturating_sub(search.scheduled) > GOOD_WAIT {
                            Some(Shortfall::Late)
                        } else {
                            for lab in listing.healthy_but_missing(&faults, during) {
                                let name = &members.names()[lab];
                                let reason = answer.coverage.missing.get(name).cloned();
                                missing.insert(name.clone(), reason.unwrap_or_default());
                            }
                            (!missing.is_empty()).then_some(Shortfall::HealthyLabMissing)
                        }
                    }
                }
            }
        };
        if let Some(detail) = inexact {
            violations.push(Promise::Exact.broken(detail));
            shortfall = Some(Shortfall::Wrong);
        }
        if search.gateway_working {
            verdict.judged += 1;
            match shortfall {
                None => verdict.good += 1,
                Some(shortfall) => {
                    verdict.lost.push(LostBatch { sent: search.sent, shortfall, missing })
                }
            }
        }
        verdict.violations.extend(violations.into_iter().map(|Violation { promise, detail }| {
            promise.broken(format!("search {number}, sent at {:.3?}: {detail}", search.sent))
        }));
    }
    verdict.violations.extend(freshness.violations(&members, Duration::ZERO));
    verdict
}

/// A departed lab that is in neither list counts as missing, though the answer may be complete.
fn listing_of<'a>(
    answer: &'a SearchAnswer,
    members: &Members,
    departed: impl Iterator<Item = &'a str>,
) -> Result<Listing, String> {
    let Coverage { covered, missing, .. } = &answer.coverage;
    let unlisted = departed.filter(|&lab| !covered.contains_key(lab) && !missing.contains_key(lab));
    members.listing(
        answer.status == Status::Complete && !missing.is_empty(),
        covered.iter().map(|(lab, &count)| (lab.as_str(), count)),
        missing.keys().map(String::as_str).chain(unlisted),
    )
}

/// Checks that files and numbers pair up one to one, with no gaps, and returns the pairs.
fn check_deposits(
    record: &Record,
    members: &Members,
    freshness: &mut Freshness,
    violations: &mut Vec<Violation>,
) -> Oracle {
    let mut oracle = Oracle::default();
    let mut numbers: BTreeMap<&str, (Vec<u32>, u32)> = BTreeMap::new();
    for SentDeposit { lab, content, first_sent, receipts } in &record.deposits {
        let (taken, files) = numbers.entry(lab).or_default();
        *files += 1;
        let Some(&(acknowledged, number)) = receipts.iter().min() else { continue };
        if let Some((_, other)) = receipts.iter().find(|receipt| receipt.1 != number) {
            let detail = format!("{lab} gave one file the numbers {number} and {other}");
            violations.push(Promise::Saved.broken(detail));
        }
        if taken.contains(&number) {
            let detail = format!("{lab} gave the number {number} to two files");
            violations.push(Promise::Saved.broken(detail));
        }
        taken.push(number);
        oracle.insert(lab, number, content.clone());
        let place = members.place(lab).expect("deposits are sent to member labs");
        freshness.deposited(place, number, *first_sent, Some(acknowledged));
    }
    for (lab, (taken, files)) in numbers {
        if let Some(number) = taken.iter().find(|number| !(1..=files).contains(*number)) {
            let detail = format!("{lab} was sent {files} files, and numbered one {number}");
            violations.push(Promise::Saved.broken(detail));
        }
    }
    oracle
}

/// For each search, how its hits depart from the oracle's, if they do.
fn check_hits(record: &Record, oracle: &Oracle, verdict: &mut Verdict) -> Vec<Option<String>> {
    let mut inexact = vec![None; record.searches.len()];
    let (mut questions, mut given) = (Vec::new(), Vec::new());
    for (number, SentSearch { request, outcome, .. }) in record.searches.iter().enumerate() {
        let Outcome::Answer(answer) = outcome else { continue };
        verdict.answers += 1;
        let asked = request.spectra.iter().map(|spectrum| &spectrum.id);
        if !asked.eq(answer.results.iter().map(|result| &result.id)) {
            inexact[number] = Some("the results do not follow the spectra".to_owned());
            continue;
        }
        for (spectrum, result) in request.spectra.iter().zip(&answer.results) {
            questions.push(Question { request, spectrum, coverage: &answer.coverage });
            given.push((number, result));
        }
    }
    // Each thread of the oracle keeps hits for all the questions that it is asked at once.
    let truths = questions.chunks(4096).flat_map(|questions| oracle.truths(questions));
    for (truth, (number, result)) in truths.zip(given) {
        verdict.checked += 1;
        if let Err(detail) = compare_hits(&result.hits, &truth.hits) {
            inexact[number].get_or_insert(format!("spectrum {}: {detail}", result.id));
        }
    }
    inexact
}

fn check_timing(search: &SentSearch, slack: Duration) -> Option<Violation> {
    let took = search.took;
    let detail = match &search.outcome {
        Outcome::Refusal { status: 429 | 503, retry_after: true } => return None,
        Outcome::Refusal { status: status @ (429 | 503), .. } => {
            format!("refused with {status} and no Retry-After")
        }
        Outcome::Refusal { status, .. } => format!("a valid search got status {status}"),
        _ if !search.gateway_working => return None,
        Outcome::Answer(_) if took <= search.request.deadline() + slack => return None,
        Outcome::Answer(_) => format!("the answer took {took:.3?}"),
        Outcome::Nothing(reason) => {
            format!("a working gateway gave nothing in {took:.3?}: {reason}")
        }
    };
    Some(Promise::Timely.broken(detail))
}
