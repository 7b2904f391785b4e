//! What became of each deposit that was due: it was acknowledged, or there is a reason why not.

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use super::curators::{LabDeposits, SentFile};
use super::tally::Waits;
use crate::checker::{Freshness, Promise, Violation};
use crate::mesh::LIVE_DEPOSIT_SPECTRA;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Deposits {
    pub spectra_before: u64,
    pub due: u64,
    pub acknowledged: Waits,
    #[serde(default)]
    pub unacknowledged: Vec<Unacknowledged>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Unacknowledged {
    pub lab: String,
    /// How long before the end of the load it was due.
    pub due_before_end_ms: u64,
    pub reason: String,
    /// What the benchmark did to the lab from then on.
    pub lab_was: Vec<String>,
}

/// What was planned for one lab, in a load that ended at `end`.
pub struct Planned<'a> {
    pub name: &'a str,
    pub due: &'a [Duration],
    pub faults: Vec<(&'a str, Range<Duration>)>,
    pub end: Duration,
}

impl Deposits {
    pub fn absorb(&mut self, other: Deposits) {
        self.spectra_before += other.spectra_before;
        self.due += other.due;
        self.acknowledged.absorb(other.acknowledged);
        self.unacknowledged.extend(other.unacknowledged);
    }

    /// `files` are those that were sent, in order, or `None` if the lab's curator never began.
    pub fn account_for(&mut self, lab: &Planned, files: Option<&[SentFile]>) {
        for (place, &due) in lab.due.iter().enumerate() {
            let reason = match files.map(|files| files.get(place)) {
                Some(Some(SentFile { receipt: Ok((time, _)), sent, .. })) => {
                    self.due += 1;
                    self.acknowledged.record(*time - *sent);
                    continue;
                }
                Some(Some(SentFile { receipt: Err(reason), .. })) => reason,
                _ if due >= lab.end => break,
                Some(None) => "not sent: its turn had not come when the load ended",
                None => "not sent: the lab did not list all its deposits as the load began",
            };
            let faults = lab.faults.iter().filter(|(_, during)| due < during.end);
            self.due += 1;
            self.unacknowledged.push(Unacknowledged {
                lab: lab.name.to_owned(),
                due_before_end_ms: lab.end.saturating_sub(due).as_millis() as u64,
                reason: reason.to_owned(),
                lab_was: faults.map(|&(fault, _)| fault.to_owned()).collect(),
            });
        }
    }

    /// Notes what answers must hold, and checks the receipts.
    pub fn note(
        &mut self,
        curator: &LabDeposits,
        files: &[SentFile],
        freshness: &mut Freshness,
        violations: &mut Vec<Violation>,
    ) {
        for number in 1..=curator.earlier {
            self.spectra_before += u64::from(curator.collection.deposit(number).spectra());
            freshness.deposited(curator.lab, number, Duration::ZERO, Some(Duration::ZERO));
        }
        for &SentFile { number, sent, ref receipt } in files {
            let acknowledged = receipt.as_ref().ok().map(|(time, _)| *time);
            freshness.deposited(curator.lab, number, sent, acknowledged);
            let Ok((_, receipt)) = receipt else { continue };
            if (receipt.deposit, receipt.spectra) != (number, LIVE_DEPOSIT_SPECTRA.into()) {
                let lab = &curator.listed.name;
                violations
                    .push(Promise::Saved.broken(format!("file {number} of {lab} got {receipt:?}")));
            }
        }
    }
}

impl fmt::Display for Unacknowledged {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Unacknowledged { lab, due_before_end_ms, reason, lab_was } = self;
        write!(f, "{lab}, due {due_before_end_ms} ms before the end: {reason}")?;
        lab_was.iter().try_for_each(|fault| write!(f, "; the lab was {fault}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_deposit_that_was_due_is_acknowledged_or_has_a_reason() {
        let at = Duration::from_secs;
        let faults = vec![("stalled", at(50)..at(80))];
        let lab = Planned { name: "lab", due: &[0, 60, 120, 180].map(at), faults, end: at(150) };
        let file = |receipt| SentFile { number: 1, sent: at(0), receipt };
        let files = [file(Ok((at(1), Default::default()))), file(Err("no reply".to_owned()))];
        let mut deposits = Deposits::default();
        deposits.account_for(&lab, Some(&files));
        assert_eq!((deposits.due, deposits.acknowledged.count()), (3, 1));
        assert_eq!(
            Vec::from_iter(deposits.unacknowledged.iter().map(ToString::to_string)),
            [
                "lab, due 90000 ms before the end: no reply; the lab was stalled",
                "lab, due 30000 ms before the end: not sent: its turn had not come when the load ended"
            ]
        );
        deposits.account_for(&lab, None);
        assert_eq!((deposits.due, deposits.unacknowledged.len()), (6, 5));
    }
}
