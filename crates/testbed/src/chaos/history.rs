//! Everything that happened in a run, as its clients and its fault tracks saw it.

use std::collections::HashMap;
use std::ops::Range;
use std::time::Duration;

use super::access::AccessRecord;
use super::losses::Loss;
use super::removals::Removal;
use super::schedule::{Fault, Track};
use super::withdrawals::Withdrawal;
use crate::checker::{SentDeposit, SentSearch, Violation};

#[derive(Default)]
pub struct History {
    /// With the name of the gateway that each went to.
    pub searches: Vec<(String, SentSearch)>,
    /// A file's place here is its name.
    pub files: Vec<SentDeposit>,
    /// By file and number. A file that was revived goes by the digest on that receipt, and not by its own.
    pub revived: HashMap<(usize, u32), String>,
    pub first_attempts: Vec<Attempt>,
    pub withdrawals: Vec<Withdrawal>,
    pub access: Vec<AccessRecord>,
    /// How many blocks were accepted by a node of the lab whose nodes are kept apart.
    pub blocks: usize,
    pub removals: Vec<Removal>,
    pub blows: Vec<Blow>,
    pub restores: Vec<Restore>,
    pub losses: Vec<Loss>,
    /// The batches that gateways have counted as guessed, and as repaired.
    pub guesses: [u64; 2],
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

    /// The names of the files that were sent to a lab, oldest first.
    pub fn files_of(&self, lab: &str) -> impl Iterator<Item = usize> {
        (0..self.files.len()).filter(move |&file| self.files[file].lab == lab)
    }
}

/// A return of the whole directory to a backup.
pub struct Restore {
    /// The backup has all that was confirmed before this.
    pub backup_begun: Duration,
    pub down: Range<Duration>,
    /// When each lab was first seen to have recorded everything again.
    pub confirmed: HashMap<String, Duration>,
    /// When all of them had.
    pub recovered: Option<Duration>,
}

impl Restore {
    /// Whether it may have undone something that the directory recorded within `span`.
    pub fn undoes(&self, span: &Range<Duration>) -> bool {
        self.backup_begun <= span.end && span.start < self.down.end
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

    #[cfg(test)]
    pub fn for_test(
        track: Track,
        harm: super::schedule::Harm,
        victim: &str,
        during: Range<Duration>,
    ) -> Blow {
        let (after, lasts) = (Duration::ZERO, during.end - during.start);
        let fault = Fault { after, harm, reach: super::schedule::Reach::One, lasts, seed: 0 };
        let victims = vec![victim.into()];
        Blow { track, fault, victims, lab: None, is_outage: false, during, recovery: None }
    }
}
