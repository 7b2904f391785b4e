//! Where and when a request that failed is tried again. No sockets and no clock.
//!
//! Every request is safe to repeat: searches change nothing, and a deposit of the same bytes gets
//! the same number.

use std::collections::BTreeSet;
use std::time::Duration;

use api::{Coverage, Problem};
use http::StatusCode;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::Error;

/// How long after the deadline a reply is still read, so that a refusal's reason is heard and the
/// connection can be used again. It doubles after each attempt that ran out of time.
const TRAVEL_TIME: Duration = Duration::from_millis(500);
const LONGEST_PAUSE: Duration = Duration::from_secs(30);

/// Nodes that can stand in for each other. Moments count from any fixed start.
#[derive(Clone, Debug)]
pub struct Nodes {
    urls: Vec<String>,
    /// How long to keep trying while nothing succeeds.
    pub(crate) time_limit: Duration,
    preferred: usize,
    last_success: Duration,
}

/// What one request has been through.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tries {
    node: usize,
    failures: usize,
    timeouts: u32,
    /// How many of its answers have come late, or were cut short.
    late_answers: u32,
    first_failure: Option<Duration>,
    retry_after: Duration,
    unfit: BTreeSet<usize>,
    /// Of the gateways that were left as cut off: the most labs that one covered, and that one.
    best_left: Option<(usize, usize)>,
}

#[derive(Clone, Debug)]
pub struct Attempt {
    /// The node's address, without a final slash.
    pub url: String,
    /// How often this request has already run out of time.
    pub(crate) timeouts: u32,
    late_answers: u32,
    /// Some other node has not been tried yet.
    has_stand_in: bool,
    /// The most labs that a gateway covered which was left as cut off.
    covered_elsewhere: usize,
}

/// Why one attempt failed.
#[derive(Debug)]
pub enum AttemptError {
    Refused(Problem),
    Unreachable(String),
    /// The proxy on this side does not let the request out.
    Barred(String),
    /// Its certificate is not valid, so nothing was sent.
    Untrusted(String),
    /// It claimed success, but what came is no answer to the request. A proxy's own page is such.
    Unintelligible(String),
    TimedOut,
    /// An answer came, but after the deadline.
    Late,
    /// An answer was begun and not finished, which is what a gateway does in place of a late one.
    CutShort,
    /// The gateway answered, but it reaches no lab. So many were covered unasked.
    CutOff(usize),
    /// The gateway does not know the token, and says that it may not have heard of it yet.
    Uninformed(Problem),
    /// No other node and no later time would do better.
    Final(Error),
}

/// A whole HTTP response.
pub struct Reply {
    pub status: StatusCode,
    /// The seconds in its `Retry-After` header.
    pub retry_after: Option<u32>,
    /// It has the header [`api::CUT_OFF`].
    pub is_cut_off: bool,
    /// Inflated, if it came in gzip.
    pub body: Vec<u8>,
    /// From the sending of the request to the last byte of this.
    pub took: Duration,
}

impl Nodes {
    /// `urls` is not empty, and in the order to try them.
    pub fn new(urls: &[String], time_limit: Duration) -> Nodes {
        let urls = urls.iter().map(|url| url.trim_end_matches('/').to_owned()).collect();
        Nodes { urls, time_limit, preferred: 0, last_success: Duration::ZERO }
    }

    /// For a new request, which goes to the node that served last.
    pub(crate) fn begin(&self) -> Tries {
        Tries { node: self.preferred, ..Tries::default() }
    }

    /// The same for each node, in the order in which they would be tried.
    #[cfg(feature = "native")]
    pub(crate) fn begin_at_each(&self) -> Vec<Tries> {
        let nodes = (self.preferred..self.urls.len()).chain(0..self.preferred);
        nodes.map(|node| Tries { node, ..Tries::default() }).collect()
    }

    pub fn attempt(&self, tries: &Tries) -> Attempt {
        let Tries { node, timeouts, late_answers, failures, .. } = *tries;
        let has_stand_in = failures + 1 < self.urls.len();
        let covered_elsewhere = tries.best_left.map_or(0, |(covered, _)| covered);
        Attempt {
            url: self.urls[node].clone(),
            timeouts,
            late_answers,
            has_stand_in,
            covered_elsewhere,
        }
    }

    pub(crate) fn note_success(&mut self, tries: &Tries, now: Duration) {
        (self.preferred, self.last_success) = (tries.node, now);
    }

    /// The pause before the next attempt and its cause in words, or the error that ends the request.
    pub fn note_failure(
        &self,
        tries: &mut Tries,
        failure: AttemptError,
        now: Duration,
    ) -> Result<(Duration, String), Error> {
        let (nodes, url) = (self.urls.len(), &self.urls[tries.node]);
        tries.failures += 1;
        let mut pauses = tries.failures.is_multiple_of(nodes);
        let mut next = (tries.node + 1) % nodes;
        // Waiting does not help such a node, but another may serve.
        let mut rule_out = |error: Error| {
            tries.unfit.insert(tries.node);
            if tries.unfit.len() == nodes { Err(error) } else { Ok(error.to_string()) }
        };
        let last = match failure {
            AttemptError::Final(error) => return Err(error),
            AttemptError::Unreachable(reason) => format!("{url} could not be reached: {reason}"),
            AttemptError::CutOff(covered) => {
                if tries.failures < nodes {
                    tries.best_left = tries.best_left.max(Some((covered, tries.node)));
                } else if let Some((_, best)) = tries.best_left.take() {
                    (pauses, next) = (false, best);
                }
                format!("{url} reaches no lab")
            }
            AttemptError::Uninformed(problem) => rule_out(problem.into())?,
            AttemptError::Barred(reason) => {
                rule_out(Error::Proxy(format!("cannot reach {url}: {reason}")))?
            }
            AttemptError::Untrusted(reason) => {
                rule_out(Error::Untrusted { url: url.clone(), reason })?
            }
            AttemptError::Unintelligible(reason) => {
                rule_out(Error::Unintelligible { url: url.clone(), reason })?
            }
            AttemptError::TimedOut => {
                tries.timeouts += 1;
                format!("{url} did not answer in time")
            }
            AttemptError::Late => {
                tries.late_answers += 1;
                format!(
                    "{url} answered after the deadline; a slow line needs a higher --deadline-ms"
                )
            }
            AttemptError::CutShort => {
                tries.late_answers += 1;
                format!("{url} cut its answer short; a slow line needs a higher --deadline-ms")
            }
            AttemptError::Refused(problem) => {
                let asked = Duration::from_secs(problem.retry_after.unwrap_or(0).into());
                tries.retry_after = tries.retry_after.max(asked);
                if problem.status == 429 {
                    // The limit is on us, not on the node: going elsewhere would dodge it.
                    (pauses, next) = (true, tries.node);
                }
                format!("{url} refused: {problem}")
            }
        };
        tries.node = next;
        // While other requests get through, this one is only queueing behind them.
        let first_failure = *tries.first_failure.get_or_insert(now);
        let waited = now.saturating_sub(first_failure.max(self.last_success));
        if !pauses {
            return Ok((Duration::ZERO, last));
        }
        if waited >= self.time_limit {
            return Err(Error::GaveUp { waited, last });
        }
        let pause = back_off(tries.failures / nodes, std::mem::take(&mut tries.retry_after));
        // The clock's last digits keep clients that failed together from coming back together.
        let jitter = f64::from(now.subsec_micros() % 499) / 1000.0;
        Ok((pause.mul_f64(1.0 + jitter), last))
    }
}

/// Doubles with each round of all nodes up to 3.2 s, and is never less than a node asked for.
fn back_off(rounds: usize, retry_after: Duration) -> Duration {
    Duration::from_millis(50 << rounds.min(6)).max(retry_after).min(LONGEST_PAUSE)
}

impl Attempt {
    /// When to stop waiting for the reply to a request that has this deadline.
    pub fn timeout(&self, deadline: Duration) -> Duration {
        deadline + TRAVEL_TIME * (1 << self.timeouts.min(7))
    }

    /// Fails for the answer of a gateway that is cut off, unless all the others have been tried,
    /// and none of them covered more. The best of those is asked once more, and its answer stands.
    /// The coverage alone does not tell if labs are covered unasked, so the gateway `says_so` too.
    pub fn check_reach(&self, coverage: &Coverage, says_so: bool) -> Result<(), AttemptError> {
        let mut reasons =
            coverage.missing.values().filter(|why| *why != Coverage::EXCLUDED).peekable();
        let has_lost_all =
            reasons.peek().is_some() && reasons.all(|why| why == "unreachable" || why == "stalled");
        let is_cut_off =
            says_so || coverage.covered.is_empty() && (coverage.stale_members || has_lost_all);
        let covered = coverage.covered.len();
        let may_do_better = self.has_stand_in || covered < self.covered_elsewhere;
        if is_cut_off && may_do_better { Err(AttemptError::CutOff(covered)) } else { Ok(()) }
    }

    /// A gateway's deadline does not count the way there and back, which may be why answers are late.
    /// So each late answer takes an eighth off the deadline that it is given, down to half.
    pub fn shortened_ms(&self, deadline: Duration) -> Option<i64> {
        let shortened = deadline * (8 - self.late_answers.min(4)) / 8;
        (self.late_answers > 0).then_some(shortened.as_millis().max(1) as i64)
    }
}

impl Reply {
    /// An answer that came after the deadline, by this machine's clock, is dropped.
    pub(crate) fn read_by<T: DeserializeOwned>(
        &self,
        url: &str,
        deadline: Duration,
    ) -> Result<T, AttemptError> {
        let answer = self.read(url)?;
        if self.took > deadline { Err(AttemptError::Late) } else { Ok(answer) }
    }

    pub fn read<T: DeserializeOwned>(&self, url: &str) -> Result<T, AttemptError> {
        if self.status.is_success() {
            return serde_json::from_slice(&self.body)
                .map_err(|error| AttemptError::Unintelligible(error.to_string()));
        }
        // A proxy in front of the node may answer without a problem body.
        let mut problem = serde_json::from_slice(&self.body).unwrap_or_else(|_| {
            let detail = match self.status {
                StatusCode::PAYLOAD_TOO_LARGE => format!(
                    "a proxy in front of {url} finds the request too large; its operator must raise \
                     the limit, which nginx calls client_max_body_size"
                ),
                _ => format!("{url} gave no reason; check the address in --url"),
            };
            Problem::new(self.status, detail)
        });
        problem.retry_after = self.retry_after;
        // A batch that must be split would spend the labs' budgets in vain on each further try.
        Err(match problem.is_transient() && problem.fits.is_none() {
            true => AttemptError::Refused(problem),
            false if problem.stale_members => AttemptError::Uninformed(problem),
            false => AttemptError::Final(problem.into()),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_proxys_limit_is_not_blamed_on_the_address() {
        let (status, body) = (StatusCode::PAYLOAD_TOO_LARGE, b"<html>nginx</html>".to_vec());
        let reply =
            Reply { status, retry_after: None, is_cut_off: false, body, took: Duration::ZERO };
        let Err(AttemptError::Final(error)) = reply.read::<()>("https://a") else { panic!() };
        assert!(error.to_string().contains("client_max_body_size"), "{error}");
    }

    #[test]
    fn an_answer_without_a_lab_stands_only_once_every_gateway_has_been_tried() {
        let lacking = |why: &str| Coverage {
            missing: [("hill".into(), why.into())].into(),
            ..Coverage::default()
        };
        let nodes = Nodes::new(&["a".into(), "b".into()], Duration::from_secs(30));
        let mut tries = nodes.begin();
        for why in [Coverage::DECLINED, Coverage::OVERLOADED, Coverage::EXCLUDED] {
            assert!(nodes.attempt(&tries).check_reach(&lacking(why), false).is_ok());
        }
        let mut of_one_lab = lacking("unreachable");
        of_one_lab.missing.insert("dale".into(), Coverage::EXCLUDED.into());
        assert!(nodes.attempt(&tries).check_reach(&of_one_lab, false).is_err());
        of_one_lab.covered.insert("unasked".into(), 1);
        let is_left = |says_so| nodes.attempt(&tries).check_reach(&of_one_lab, says_so).is_err();
        assert_eq!([false, true].map(is_left), [false, true]);
        let failure =
            nodes.attempt(&tries).check_reach(&lacking("unreachable"), false).unwrap_err();
        nodes.note_failure(&mut tries, failure, Duration::ZERO).unwrap();
        let second = nodes.attempt(&tries);
        assert!(second.url == "b" && second.check_reach(&lacking("unreachable"), false).is_ok());
    }

    #[test]
    fn if_all_gateways_are_cut_off_the_one_that_covers_most_is_asked_once_more() {
        let nodes = Nodes::new(&["a".into(), "b".into(), "c".into()], Duration::ZERO);
        let (mut tries, none) = (nodes.begin(), Coverage::default());
        let one = Coverage { covered: [("unasked".into(), 1)].into(), ..Coverage::default() };
        for coverage in [&none, &one, &none] {
            let failure = nodes.attempt(&tries).check_reach(coverage, true).unwrap_err();
            nodes.note_failure(&mut tries, failure, Duration::ZERO).unwrap();
        }
        let last = nodes.attempt(&tries);
        assert!(last.url == "b" && last.check_reach(&none, true).is_ok());
    }
}
