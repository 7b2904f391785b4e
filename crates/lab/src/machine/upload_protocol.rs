//! What the machine and whoever has an upload's file say to each other.

use context::DepositContext;
use directory::{NewDeposit, Reading, RecordedDeposit};
use library::Digest;
use spectra::ShortDigest;

use super::verdict::{Comparison, Doubt, Evidence, Objection, ToCompare};

/// Each ends in the [`Finding`] that it names, or in [`Finding::Failed`].
#[derive(Clone, Debug)]
pub enum UploadStep {
    /// Reads the upload beside the deposit of the same files. Ends in [`Finding::Examined`].
    Examine(Digest, Option<RecordedDeposit>),
    /// The upload is this withdrawn deposit's very file, so the lab keeps its spectrum hashes if it
    /// lacks them. Ends in [`Finding::Learnt`].
    Learn(Digest),
    /// Ends in [`Finding::Compared`].
    Compare(ToCompare),
    /// Makes a new deposit of it durable, and the waivers with it. Ends in [`Finding::Staged`].
    Stage { digest: Digest, replaces: Option<ShortDigest>, waived: Vec<Digest> },
    /// Likewise for the lost deposit that was examined.
    Restore(RecordedDeposit),
}

#[derive(Clone, Debug)]
pub enum Finding {
    /// With the deposit's file, if the log has that.
    Examined(Evidence, Option<NewDeposit>),
    Learnt,
    Compared(Comparison),
    Staged(NewDeposit),
    Failed,
}

#[derive(Clone, Debug)]
pub enum UploadOutcome {
    Saved(Receipt),
    Asked(Doubt),
    Refused(Objection),
    /// A step has failed, and whoever took it knows why.
    Unread,
}

#[derive(Clone, Debug)]
pub struct Receipt {
    pub number: u32,
    pub digest: Digest,
    pub reading: Reading,
    /// This node had not known the deposit by its number.
    pub is_new: bool,
    pub replaced: Option<u32>,
    /// Nothing if the deposit's context is lost.
    pub context: Option<DepositContext>,
}
