//! A *notice* tells a node that is cut off from the directory of the administrator's removals,
//! and of the losses that were accepted.
//!
//! A replica signs it with the key of its certificate. So any node can pass it on, and none can make
//! one up. A replayed one can only name what the directory has once removed.

use net::{Endpoint, Identity, Role, Signed};
use serde::{Deserialize, Serialize};
use spectra::{History, LabId};

use crate::keepers::{Word, is_keeper};
use crate::revocation::Seal;
use crate::{DirectoryError, Era, Loss, SealedRevocation, Sighting, extend_running_hash};

/// Retirements have no tag, and no lab's id begins with these bytes.
const TAGGED: [u8; 5] = [0xff; 5];

/// What nodes pass on to each other.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Notice {
    Retirements(RetirementNotice),
    /// The keys, tokens and rights that were taken away in one stretch of revisions, up to this one.
    Removals {
        era: Era,
        revision: u64,
        records: Vec<SealedRevocation>,
        /// From level 17 on, the seal of the last removal before this stretch. It is sent after the
        /// notice, where a lab of 0.4.0 passes it on unread.
        #[serde(skip)]
        previous: Option<Seal>,
    },
    /// This era waits for its keepers.
    Closed(Era),
    /// The keeper of this name answers that, and signs it itself.
    Word(String, Word),
    /// A node of 0.4.0 ignores it, and does not pass it on.
    Acceptance(AcceptanceNotice),
}

/// Within an era, a later notice on a topic takes the place of an earlier one.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Topic {
    Retirements(LabId),
    Removals { stretch: u64 },
    Closed,
    Word(String),
    Acceptance(LabId),
}

impl Topic {
    pub fn is_removals(&self) -> bool {
        matches!(self, Topic::Removals { .. })
    }
}

impl Notice {
    /// So many of the longest records fit in a notice.
    pub(crate) const STRETCH: u64 = 16;
    /// Only so many notices of removals are passed on, since each new link is sent them all.
    pub(crate) const MAX_STRETCHES: usize = 64;

    /// Labs are many, and some have thin lines.
    pub(crate) fn max_stretches_at(role: Role) -> usize {
        if role == Role::Lab { 8 } else { Notice::MAX_STRETCHES }
    }

    /// The retirements that it brings this lab, if any.
    pub fn for_lab(&self, lab: LabId) -> Option<&RetirementNotice> {
        match self {
            Notice::Retirements(notice) if notice.lab == lab => Some(notice),
            _ => None,
        }
    }

    pub(crate) fn era(&self) -> Era {
        match self {
            Notice::Retirements(RetirementNotice { era, .. })
            | Notice::Acceptance(AcceptanceNotice { era, .. })
            | Notice::Removals { era, .. }
            | Notice::Closed(era)
            | Notice::Word(_, Word { era, .. }) => *era,
        }
    }

    pub(crate) fn topic(&self) -> Topic {
        match self {
            Notice::Retirements(notice) => Topic::Retirements(notice.lab),
            Notice::Removals { revision, .. } => {
                Topic::Removals { stretch: revision / Notice::STRETCH }
            }
            Notice::Closed(_) => Topic::Closed,
            Notice::Word(keeper, _) => Topic::Word(keeper.clone()),
            Notice::Acceptance(notice) => Topic::Acceptance(notice.lab),
        }
    }

    pub(crate) fn revision(&self) -> u64 {
        match self {
            Notice::Retirements(RetirementNotice { revision, .. })
            | Notice::Acceptance(AcceptanceNotice { revision, .. })
            | Notice::Removals { revision, .. } => *revision,
            Notice::Closed(_) | Notice::Word(..) => 0,
        }
    }

    pub(crate) fn may_come_from(&self, signer: &Identity) -> bool {
        match self {
            Notice::Word(keeper, _) => is_keeper(signer.role) && *keeper == signer.name,
            _ => signer.role == Role::Directory,
        }
    }

    /// The bytes that nodes pass on.
    pub(crate) fn sign(&self, own: &Endpoint) -> Result<Vec<u8>, DirectoryError> {
        let content = match self {
            Notice::Retirements(notice) => postcard::to_stdvec(notice),
            Notice::Removals { previous: Some(previous), .. } => {
                postcard::to_extend(&(self, previous), TAGGED.to_vec())
            }
            _ => postcard::to_extend(self, TAGGED.to_vec()),
        };
        let signed = own.sign(content.expect("a notice is plain data"))?;
        Ok(postcard::to_stdvec(&signed).expect("so is a signature"))
    }

    /// What such bytes claim. The signature is not checked here.
    pub(crate) fn read(bytes: &[u8]) -> Option<(Notice, Signed)> {
        let signed: Signed = postcard::from_bytes(bytes).ok()?;
        Some((Notice::in_content(&signed.content)?, signed))
    }

    pub(crate) fn in_content(content: &[u8]) -> Option<Notice> {
        let Some(tagged) = content.strip_prefix(&TAGGED) else {
            return postcard::from_bytes(content).ok().map(Notice::Retirements);
        };
        let (mut notice, rest) = postcard::take_from_bytes(tagged).ok()?;
        if let Notice::Removals { previous, .. } = &mut notice {
            *previous = postcard::from_bytes(rest).ok();
        }
        Some(notice)
    }
}

/// All that a lab was found to have lost in this era has been mended or accepted. A gateway that has
/// not read the directory since an earlier era still pins the lab to what it had then.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AcceptanceNotice {
    pub lab: LabId,
    pub era: Era,
    /// That of the lab's latest record of a loss.
    pub revision: u64,
    /// The latest eras that are known to have run before this one, in its history or in another.
    pub earlier_eras: Vec<Era>,
    /// The records of the acceptances.
    pub records: Vec<SealedRevocation>,
    /// What the lab has published now.
    pub history: History,
    /// As in a [`RetirementNotice`].
    pub skipped: u32,
    pub retired: Vec<u32>,
}

impl AcceptanceNotice {
    /// So many fit in a notice beside the rest. A gateway that has seen what the others name must wait for the directory.
    pub(crate) const MAX_RECORDS: usize = 40;

    pub fn given_up(&self) -> impl Iterator<Item = Loss> {
        Loss::among(&self.records).map(|(loss, _)| loss)
    }

    /// Every history of at most so many deposits is given up.
    pub fn lost_deposits(&self) -> u32 {
        let counts = self.given_up().filter_map(|loss| match loss.what {
            Sighting::Deposits(seen) => Some(seen.deposits),
            Sighting::Removal(_) => None,
        });
        counts.max().unwrap_or(0)
    }

    /// Without those that the lab has made again.
    pub fn lost_removals(&self) -> Vec<u32> {
        let numbers = self.given_up().filter_map(|loss| match loss.what {
            Sighting::Removal(number) => Some(number),
            Sighting::Deposits(_) => None,
        });
        numbers.filter(|number| !self.retired.contains(number)).collect()
    }
}

/// The end of a lab's list of retired deposits, with its own withdrawals, since pins depend on the order.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetirementNotice {
    pub lab: LabId,
    pub era: Era,
    /// That of the administrator's latest retirement at the lab.
    pub revision: u64,
    /// So many earlier ones are left out.
    pub skipped: u32,
    /// In order of retirement.
    pub retired: Vec<u32>,
    /// The [hash](Self::hash_of) of their digests, since a restore may give a number to another file.
    pub files: [u8; 32],
}

impl RetirementNotice {
    pub(crate) const MAX_RETIRED: usize = 256;

    pub fn hash_of(digests: impl IntoIterator<Item = [u8; 32]>) -> [u8; 32] {
        digests.into_iter().fold([0; 32], |hash, digest| extend_running_hash(&hash, &digest))
    }

    /// The bytes that nodes pass on.
    pub fn sign(&self, replica: &Endpoint) -> Result<Vec<u8>, DirectoryError> {
        Notice::Retirements(self.clone()).sign(replica)
    }
}
