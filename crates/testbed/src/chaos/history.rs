//! Everything that happened in a run, as its clients and its fault tracks saw it.

use std::ops::Range;
use std::time::Duration;

use super::access::AccessRecord;
use super::schedule::{Fault, Track};
use super::withdrawals::Withdrawal;
use crate::checker::{SentDeposit, SentSearch, Violation};

#[derive(Default)]
pub struct History {
    /// With the name of the gateway that each went to.
    pub searches: Vec<(String, SentSearch)>,
    /// A file's place here is its name.
    pub files: Vec<SentDeposit>,
    pub first_attempts: Vec<Attempt>,
    pub withdrawals: Vec<Withdrawal>,
    pub access: Vec<AccessRecord>,
    pub blows: Vec<Blow>,
    /// Those that were plain at the time. The checker finds the rest afterwards.
    pub violations: Vec<Violation>,
    /// Nodes that crashed by themselves or did not recover.
    pub failures: Vec<String>,
}

impl History {
    /// Whether a withdrawal of the file has been sent, confirmed or not.
    pub fn is_withdrawn(&self, file: usize) -> bool {
        self.withdrawals.iter().any(|withdrawal| withdrawal.file == file)
    }
}

/// The first sending of a file.
pub struct Attempt {
    pub lab: usize,
    pub node: String,
    pub during: Range<Duration>,
    /// What came instead of a receipt.
    pub refusal: Option<String>,
}

/// A fault as it was dealt.
#[derive(Clone, Debug)]
pub struct Blow {
    pub track: Track,
    pub fault: Fault,
    pub victims: Vec<String>,
    pub lab: Option<usize>,
    /// It hit so many of its group that the group need not work: a majority of the directory, or
    /// all of a lab's nodes.
    pub is_outage: bool,
    /// For a lab that lost deposits, this ends when its operator has sent them again.
    pub during: Range<Duration>,
    /// From then until the victims were healthy and serving. `None` if they never were.
    pub recovery: Option<Duration>,
}

impl Blow {
    /// Whether it lasted into `span`, or ended less than `grace` before.
    pub fn touches(&self, span: &Range<Duration>, grace: Duration) -> bool {
        self.during.start <= span.end && span.start < self.during.end + grace
    }

    pub fn hit(&self, node: &str) -> bool {
        self.victims.iter().any(|victim| victim == node)
    }
}
