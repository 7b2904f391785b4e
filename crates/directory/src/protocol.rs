//! What a node may ask of a replica.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use net::Revoked;
use serde::{Deserialize, Serialize};
use spectra::{History, LabId};

use crate::glance::{Agreement, Census, Glance};
use crate::keepers::{Awaited, KeeperCall};
use crate::state::{Amendment, Command, LabChange};
use crate::tree::{Chart, DrainState, Orders, Registration};
use crate::{
    Cursor, Delta, DepositPage, DirectoryError, Era, EraEnds, LastCheckIn, News, NodeStatus,
    OwnLab, Reading, ReplicaStatus, ResearcherSummary, Revocation, Roster, SealedRevocation,
};

/// Room for a part of a restoration with every bin, which is the most that a lab ever sends.
pub const MAX_MEMBER_REQUEST: usize = 128 << 10;
/// Its check-in lists every lab several times.
pub const MAX_GATEWAY_REQUEST: usize = 2 * MAX_MEMBER_REQUEST;
pub const MAX_REPLY: usize = 32 << 20;
pub const MAX_PAGE: u32 = 8 << 20;

/// How long a busy replica tries before it answers that the directory is unavailable. One that has
/// lost touch with the majority says so sooner.
pub const TIMEOUT: Duration = Duration::from_secs(8);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Request {
    ForLab(Option<Era>, LabChange),
    Rejoin,
    ReportLoss,
    DepositPage { after: u32 },
    Changes { cursor: Cursor, page_bytes: u32 },
    CheckIn { report: Box<NodeStatus>, cursor: Cursor, wait: Duration },
    LastCheckIns,
    Administer(Command),
    Roster,
    Status,
    ForceRecovery { lost_slots: Vec<usize> },
    GiveBack(Vec<SealedRevocation>),
    Revoked,
    Cursor,
    LostVolumes,
    GiveVolume { index: u32, records: Vec<([u8; 32], Reading)> },
    EraEnds,
    Glance(Cursor),
    HasNoLabsBeyond(Census),
    Amend { read: Cursor, amendment: Amendment },
    HasNoLabsOrRemovalsBeyond(Census),
    RetireByDigest { lab: String, number: u32, digits: String },
    ReportHistories(Vec<(LabId, History)>),
    Researchers,
    CallRoll(u64),
    TierCheckIns,
    Register(Registration),
    Chart,
    Drain { what: String, is_region: bool, drain: bool },
    Goodbye,
    OwnLab,
    Vouch { since: Era, era: Era, labs: Vec<LabId> },
    NumbersInDoubt,
    Bars { after: Option<[u8; 32]> },
    Keepers(KeeperCall),
    Notices,
    // Since level 17.
    MarkedPage { after: u32, notes_start: bool },
    BarsUpTo { after: Option<[u8; 32]>, last: [u8; 32] },
    BarSums { firsts: Vec<[u8; 32]> },
}

#[derive(Debug, Serialize, Deserialize)]
pub enum Reply {
    Done,
    Number(u32),
    DepositPage(DepositPage),
    Delta(Delta),
    News(News),
    LastCheckIns(Vec<LastCheckIn>),
    Roster(Roster),
    Status(ReplicaStatus),
    Revoked {
        all: Revoked,
        is_current: bool,
    },
    Cursor(Cursor),
    LostVolumes(Vec<u32>),
    EraEnds(Era, Arc<EraEnds>),
    Glance(Box<Glance>),
    Agreement(Option<Agreement>),
    Researchers(Vec<ResearcherSummary>),
    Orders(Orders),
    Chart(Arc<Chart>),
    Draining(Vec<DrainState>),
    OwnLab(Box<OwnLab>),
    NumbersInDoubt(Option<Range<u32>>),
    Bars(Era, Vec<[u8; 32]>),
    Awaited(Awaited),
    Notices(Vec<Vec<u8>>),
    /// With [`News::bars`]. Since level 17.
    NewsForLab(News, u32),
    MarkedPage(Box<MarkedPage>),
    BarSums(Era, Vec<[u8; 16]>),
}

/// A page of a lab's records, after what the directory had of it a moment before.
#[derive(Debug, Serialize, Deserialize)]
pub struct MarkedPage {
    pub era: Era,
    pub was_confirmed: bool,
    /// Their first page.
    pub bars: Vec<[u8; 32]>,
    pub losses: Vec<Revocation>,
    pub page: DepositPage,
}

impl Reply {
    /// Leaves out the records that the caller cannot read. One that is too old must still hear of the level.
    pub fn in_version(mut self, version: u16) -> Reply {
        if let Reply::News(News { revocations, .. }) | Reply::Delta(Delta { revocations, .. }) =
            &mut self
        {
            revocations.retain(|one| one.revocation.level() <= version);
        }
        match self {
            Reply::News(news @ News { bars: Some(bars), .. }) => Reply::NewsForLab(news, bars),
            other => other,
        }
    }
}

pub type Response = Result<Reply, DirectoryError>;
