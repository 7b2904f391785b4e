//! What goes into the directory and what comes out of it.

use std::collections::BTreeMap;
use std::time::Duration;

use net::{Build, Identity, Revoked};
use serde::{Deserialize, Serialize};
use spectra::{Bins, History, LabId};

use crate::tree::{TreeNews, TreeQuery};
use crate::{Cursor, Era, Numbering, Reading, SealedRevocation, Vitals};

/// The longest name of a deposit, in bytes.
pub const MAX_DEPOSIT_NAME: usize = 255;
/// With a short digest, padding, a nonce and a tag.
pub const MAX_SEALED_NAME: usize = 320;

/// A deposit's name, encrypted with a key that stays at its lab. Empty if the name is not known.
/// The deposit's [context](SealedName::parts) may follow it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedName(pub Vec<u8>);

/// What the directory stores in place of a bearer token. Tokens are long and random, so a fast
/// hash is enough.
pub fn token_hash(token: &str) -> [u8; 32] {
    blake3::derive_key("spectramesh bearer token 1", token.as_bytes())
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewLab {
    pub id: LabId,
    pub name: String,
    /// Shown to researchers beside the lab's hits. May be empty.
    pub contact: String,
}

/// Adding a known name again replaces its token, and lifts a revocation if the token is new.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewResearcher {
    pub name: String,
    pub token_hash: [u8; 32],
}

/// A token that the administrator gives. Logs hold this type: change no field.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Admission {
    pub researcher: NewResearcher,
    /// Without it, a name that anybody has or had is refused.
    pub is_same_person: bool,
    /// When the token ends, in seconds since 1970.
    pub expires: Option<u64>,
}

/// One of many researchers who are admitted together. Logs hold this type: change no field.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entrant {
    pub admission: Admission,
    pub groups: std::collections::BTreeSet<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResearcherSummary {
    pub name: String,
    pub groups: Vec<String>,
    /// As in [`Admission`]. It may have passed.
    pub expires: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewDeposit {
    pub digest: [u8; 32],
    pub name: SealedName,
    pub reading: Reading,
    pub bins: Bins,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RecordedDeposit {
    pub number: u32,
    pub digest: [u8; 32],
    pub name: SealedName,
    pub reading: Reading,
}

/// A lab's deposits as the directory has them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DepositPage {
    /// How many deposits the lab has recorded in all.
    pub count: u32,
    /// How many of those the lab has published. Gateways count no others.
    pub published: u32,
    /// Chains the digests of deposits 1 to `count`; see [`extend_running_hash`].
    pub running_hash: [u8; 32],
    /// Those after the number asked for, in order.
    pub deposits: Vec<RecordedDeposit>,
    /// Every retired number, in order of retirement.
    pub retired: Vec<u32>,
    /// Those of the retired that the lab itself took back, and must erase.
    pub withdrawn: Vec<u32>,
    pub era: Era,
    /// How often the lab's nodes have started. A deposit gets a number only if that is unchanged.
    pub starts: u64,
    /// One of the lab's nodes has said in this era that nothing is missing here.
    pub is_confirmed: bool,
    pub numbering: Numbering,
    /// The latest eras that have ended in this history, each with its last revision.
    pub earlier_eras: Vec<(Era, u64)>,
    /// See [`Revocation::Renumbered`](crate::Revocation::Renumbered).
    pub is_renumbered: bool,
}

/// The running hash after one more deposit. It starts as all zeros.
pub fn extend_running_hash(so_far: &[u8; 32], digest: &[u8; 32]) -> [u8; 32] {
    *blake3::Hasher::new().update(so_far).update(digest).finalize().as_bytes()
}

/// One page of what changed after a revision.
///
/// Invariant: once every page up to this one has been applied, the bins received for a lab hold
/// all the bins of the deposits counted for it. That is so even between two pages.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delta {
    /// What to ask with next time.
    pub cursor: Cursor,
    /// True: the view now holds everything acknowledged before this page was asked for. False:
    /// another page follows, and the view is not yet fresh.
    pub complete: bool,
    /// At most one for each lab.
    pub labs: Vec<LabUpdate>,
    pub researchers: Vec<ResearcherUpdate>,
    pub revocations: Vec<SealedRevocation>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LabUpdate {
    pub id: LabId,
    pub name: String,
    pub contact: String,
    /// The administrator has taken it out of all searches for now.
    pub suspended: bool,
    /// How many it has published.
    pub deposits: u32,
    /// Of those, or of more if the last of them lies inside a sealed volume.
    pub history: History,
    /// The whole list, in order of retirement. It may name deposits that are not published yet.
    pub retired: Vec<u32>,
    /// To be added to the bins already known, which it may repeat.
    pub new_bins: Bins,
    /// Without the lab's word since the directory last restarted, all of this may be out of date.
    pub is_confirmed: bool,
    pub revoked: bool,
}

impl LabUpdate {
    /// Takes the place of the lab's earlier update among `all`, and keeps the bins of that.
    pub(crate) fn join(mut self, all: &mut BTreeMap<LabId, LabUpdate>) {
        if let Some(mut earlier) = all.remove(&self.id) {
            earlier.new_bins.union_with(&self.new_bins);
            self.new_bins = earlier.new_bins;
        }
        all.insert(self.id, self);
    }
}

/// Replaces whatever was known under the name, the old token included.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResearcherUpdate {
    pub name: String,
    pub token_hash: [u8; 32],
    pub revoked: bool,
    pub groups: Vec<String>,
}

/// What a node is told when it checks in.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct News {
    /// What to ask with next time.
    pub cursor: Cursor,
    /// Those since the cursor that concern the node, or from the beginning if the era is another.
    /// They end where the page is full.
    pub revocations: Vec<SealedRevocation>,
    /// The directory has lost changes that it had at the node's last check-in.
    pub has_gone_back: bool,
    /// How many deposits the node's lab has withdrawn.
    pub withdrawn: u32,
    /// How many of its deposits are retired, by the lab or by the administrator.
    pub retired: u32,
    /// The node's lab has left the mesh.
    pub has_left: bool,
    /// The signed [notices](crate::RetirementNotice) since the cursor, for the node to pass on.
    pub notices: Vec<Vec<u8>>,
    /// The number of the latest [`RollCall`] that an administrator has asked for, or 0.
    pub roll_call: u64,
    pub tree: TreeNews,
    /// How many bars the node's lab has. It travels beside the rest, and not from a replica of 0.4.
    #[serde(skip)]
    pub bars: Option<u32>,
}

impl News {
    /// Most meshes never fill one, so a node learns in one round trip what a restore has lost.
    pub(crate) const PAGE_BYTES: usize = if cfg!(test) { 64 << 10 } else { 4 << 20 };

    /// Whether the directory may have more revocations after these.
    pub(crate) fn is_full(&self) -> bool {
        let sizes = self.revocations.iter().map(|one| SealedRevocation::size_of(&one.revocation));
        sizes.sum::<usize>() > News::PAGE_BYTES
    }
}

/// What a node says of itself when it checks in.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    /// What keeps it from doing its job, if anything.
    pub problem: Option<String>,
    /// At a lab: what will become a problem unless its operator acts.
    pub warning: Option<String>,
    /// The labs that answer through a gateway or an aggregator.
    pub labs_up: Vec<LabId>,
    /// The labs that a gateway or an aggregator may rule out without asking them, since they last
    /// said that they block no researcher.
    pub labs_blocking_nobody: Vec<LabId>,
    /// Those that it has links to, by name. The replicas may have forgotten one that still serves.
    pub aggregators_below: Vec<String>,
    /// An aggregator with none above it.
    pub is_top_tier: bool,
    /// At a gateway: how many queries' first hits each lab has had lately.
    pub first_hits: Vec<(LabId, u64)>,
    /// At an aggregator: what labs have done there lately that they must not.
    pub offences: Vec<(LabId, Offence)>,
    /// At a gateway: the latest [`News::roll_call`] that it has heard.
    pub heard_roll_call: u64,
    /// At a gateway that has just held one.
    pub roll_call: Option<RollCall>,
    pub tree: TreeQuery,
    pub build: Build,
    pub vitals: Vitals,
}

/// What a gateway got when it asked every lab, as for a search without spectra.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RollCall {
    /// From its beginning to the report.
    pub age: Duration,
    pub covered: Vec<LabId>,
    /// By the reason that an answer would give.
    pub missing: BTreeMap<String, Vec<LabId>>,
    /// For how many seconds the gateway has been unable to ask each of the labs that it once had.
    pub absent_s: Vec<(LabId, u32)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Offence {
    /// It sent something that no honest lab would.
    Invalid,
    Flooding,
    /// It dialled an aggregator that accepts no labs.
    WrongTier,
}

/// A node's last check-in.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastCheckIn {
    pub node: Identity,
    pub report: NodeStatus,
    pub age: Duration,
    /// How far it had heard the directory by then.
    pub heard: Cursor,
}

/// The members at a glance, for an administrator.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Roster {
    pub revision: u64,
    pub labs: Vec<LabSummary>,
    pub researchers: u64,
    pub revoked_researchers: u64,
    /// The researchers in each group.
    pub groups: BTreeMap<String, Vec<String>>,
    pub revoked_certificates: Vec<u64>,
    /// The first node to find, since the directory last restarted, that it had lost records.
    /// [`crate::loss_warning`] puts it into words.
    pub loss_reported_by: Option<String>,
    /// For each revoked name, the first generation of certificates that is still good.
    pub revoked_names: BTreeMap<String, u32>,
    /// Each one's serial number, and the hash of the request that used it.
    pub used_invitations: Vec<(u64, [u8; 32])>,
    /// The mesh's [level](net::Level).
    pub level: u16,
}

impl Roster {
    /// The certificates that are revoked, and the labs that are no longer members.
    pub fn revoked(&self) -> Revoked {
        Revoked {
            serials: self.revoked_certificates.iter().copied().collect(),
            labs: self.labs.iter().filter(|lab| lab.revoked).map(|lab| lab.id).collect(),
            names: self.revoked_names.clone(),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LabSummary {
    pub id: LabId,
    pub name: String,
    pub contact: String,
    /// The administrator has taken it out of all searches for now.
    pub suspended: bool,
    pub deposits: u32,
    pub retired: u32,
    /// In the deposits that are not retired.
    pub spectra: u64,
    pub is_confirmed: bool,
    /// It is no longer a member, by its own wish or the administrator's.
    pub revoked: bool,
    pub has_left: bool,
}

/// What a replica says of itself. It needs no majority, and so may be out of date.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaStatus {
    pub slot: usize,
    pub phase: Phase,
    pub term: u64,
    pub last_log_index: u64,
    pub applied_index: u64,
    pub revision: u64,
    /// What it waits for, in words. One that is leading or following can wait only for keepers.
    pub waiting_for: String,
    pub build: Build,
    pub vitals: Vitals,
}

impl ReplicaStatus {
    /// Whether it is well, and its era is still closed.
    pub fn awaits_keepers(&self) -> bool {
        self.phase.is_serving() && !self.waiting_for.is_empty()
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    /// Has not caught up since it started, and neither votes nor answers. Or its state is out of
    /// date or in doubt, or its disk hangs.
    #[default]
    Joining,
    /// A member that has not lately heard from a leader with a majority.
    Leaderless,
    Following,
    Leading,
}

impl Phase {
    pub fn is_serving(self) -> bool {
        matches!(self, Phase::Following | Phase::Leading)
    }
}
