//! What tiers say to each other. The same few messages serve every link of the tree.

use std::fmt;
use std::sync::Arc;

use compact_str::CompactString;
use context::ContextFilter;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use spectra::{History, LabId, Outline, SearchOptions, SequenceKey};

use crate::{
    Backlog, CatchUpHint, Count, EraId, Hits, Named, PeaksFetch, PeaksReply, Priority, QuerySubset,
    SightingOptions, Word, is_costly,
};

/// Ordinals are 16 bits wide.
pub const MAX_LABS: usize = 1 << 16;
const USUAL_SPECTRUM_BYTES: usize = 150;

/// From a parent to a child.
#[derive(Clone, Debug)]
pub enum Down {
    Request(Request),
    /// The parent's stopwatch, first in every frame. A ping asks for it back in an [`Up::Pong`].
    Timestamp {
        micros: u64,
        is_ping: bool,
    },
    /// With a number that [`Up::Peaks`] repeats.
    PeaksFetch(u64, PeaksFetch),
    CatchUpHint(CatchUpHint),
    /// Nobody waits for the costly request with this id any more.
    Cancel(u64),
    /// From a leaf to a lab, for its metrics: what the leaf has shed since it last said so.
    Shed(ShedCounts),
    /// A frame did not wait for as long as [`Up::Waited`] said, so earlier timestamps mean nothing.
    ClockSlipped,
    /// To a leaf: ping these labs, and answer with [`Up::LinkLags`].
    PingLabs {
        labs: Vec<LabId>,
        /// Otherwise each ping waits for a frame that leaves anyway.
        at_once: bool,
    },
    /// To a leaf: ping this lab, and put it on probation unless it answers.
    CheckLab(LabId),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShedCounts {
    pub batches: u32,
    pub spectra: u32,
}

impl ShedCounts {
    pub(crate) fn add(&mut self, spectra: usize) {
        self.batches = self.batches.saturating_add(1);
        self.spectra = self.spectra.saturating_add(spectra as u32);
    }
}

/// From a child to a parent.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Up {
    Reply(Reply),
    /// Alive, and still at work.
    Heartbeat,
    Pong(u64),
    /// Every lab that the child can be asked for. It replaces any list of a lower version.
    Routes {
        version: u64,
        routes: Vec<Route>,
    },
    /// A lab's outline of at least its deposits `after + 1` to `through`, less the first so many
    /// that were `retired`, as they are numbered in `era`.
    Outline {
        era: EraId,
        after: u32,
        through: u32,
        retired: u32,
        outline: Box<Outline>,
    },
    Peaks(u64, PeaksReply),
    /// From an aggregator, after each pong.
    Backlog(Backlog),
    /// The frame with this timestamp seems to have waited for so long.
    Waited {
        timestamp: u64,
        micros: u64,
    },
    /// From a lab: the request with this id [gives way](crate::Turns) to other researchers', and joins
    /// a queue whose oldest job has waited for so long.
    GaveWay {
        id: u64,
        queue_ms: u16,
    },
    /// From a leaf, after a pong, while most of its labs' pongs are late: those labs.
    LateLinks(Vec<LabId>),
    /// By how many milliseconds these labs' latest pongs were late.
    LinkLags(Vec<(LabId, u32)>),
    /// From a leaf: this lab has missed a check. Or, again and again: it would be overdue if it were not slow.
    Silent(LabId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Route {
    pub lab: LabId,
    /// 0 on the lab's first choice of path, 1 on its second, and so on up to [`Route::GONE`].
    pub cost: u8,
    pub guard: GuardedSearches,
    /// The lab's node at the end of the path, by a number that it drew when it started. Thus a
    /// gateway can tell a regional's twin from another region.
    pub node: u32,
    /// The lab has lost its own region, and is a long way from the leaf of this path.
    pub is_abroad: bool,
}

impl Route {
    /// The lab is stalled, and asking yields only the reason and its ceilings.
    pub const DOWN: u8 = 8;
    /// The same for a lab that is not connected. Any other path knows the reason better.
    pub const GONE: u8 = 9;

    /// What a lab's node offers on its `choice` of leaf. One that `is_catching_up` would refuse
    /// most requests, so every tier prefers any path to another of the lab's nodes.
    pub fn cost_of(choice: u8, is_catching_up: bool) -> u8 {
        if is_catching_up { Self::DOWN / 2 + choice.min(1) } else { choice }
    }

    /// To a lab that declines nothing.
    pub fn new(lab: LabId, cost: u8) -> Route {
        Route { lab, cost, guard: GuardedSearches::None, node: 0, is_abroad: false }
    }
}

/// Which searches a lab might decline. It is all that the tiers above know of the lab's policy.
///
/// They never rule a lab out of such a search by its bins or ceilings, but ask it. Otherwise being
/// covered or not would tell a researcher about a lab that wants to tell them nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum GuardedSearches {
    #[default]
    None,
    NonStandard,
    /// Some researchers may not search the lab at all.
    Any,
}

/// The state of a lab that an answer must be exact over.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pin {
    /// Deposits 1 to this.
    pub deposits: u32,
    /// Less the first so many that were retired.
    pub retired: u32,
    /// And less deposits 1 to this, which the researcher has searched before.
    pub after: u32,
}

impl Pin {
    /// Whether the researcher has searched all its deposits before.
    pub(crate) fn is_spent(&self) -> bool {
        self.after >= self.deposits.max(1)
    }

    /// Whether the deposit is to be searched, unless it was retired.
    pub fn spans(&self, deposit: u32) -> bool {
        self.after < deposit && deposit <= self.deposits
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Target {
    pub lab: LabId,
    /// The lab's place in the gateway's roster. Hits and outcomes name it by this.
    pub ordinal: u16,
    pub pin: Pin,
    /// The files that the pin's numbers stand for. A gateway knows only the latest hash, so under
    /// `as_of` it can have more deposits than the pin, or fewer if the lab must vouch.
    pub history: History,
    /// A checksum of the deposits that the answer will list as retired. A lab that has
    /// gone back to a backup with the directory may have retired as many, but others.
    pub retired_checksum: u32,
    /// It must vouch for its pin, since it has not confirmed its records since the directory restarted.
    pub is_in_doubt: bool,
}

impl Target {
    pub fn requires_lease(&self, params: &BatchParams) -> bool {
        params.require_lease || self.is_in_doubt
    }

    /// Whether the lab searches its latest state, if that is beyond the pin.
    pub(crate) fn may_move(&self, params: &BatchParams) -> bool {
        params.is_tentative || self.requires_lease(params)
    }

    pub fn new(lab: LabId, ordinal: u16, pin: Pin) -> Target {
        let history = History::default();
        Target { lab, ordinal, pin, history, retired_checksum: 0, is_in_doubt: false }
    }
}

/// What a batch asks of its labs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Work {
    /// The best hits of each query entry.
    #[default]
    Search,
    /// How many spectra of this peptide each lab holds. Budgets and limits count query entries, so
    /// the batch carries one, without peaks.
    Lookup(CompactString),
    /// Whether a lab can answer for its pin, and under a lease whether it has anything newer. It is a
    /// gateway's own question, which no policy applies to, so it must have no query entry.
    LeaseRefresh,
    /// Which forms of these sequences each lab holds. They are sorted, and each costs one spectrum
    /// of the budget. The batch carries one query entry, as for one peptide.
    Sequences(Arc<[SequenceKey]>),
    /// Which deposits the batch's filter keeps. It travels as a look-up of one peptide does, and a lab
    /// gives a hash of their numbers in place of its count of spectra.
    FilterMarks,
    /// How often each lab has seen each query entry. It is a look-up of spectra: every lab gets all
    /// entries, so no bin or ceiling needs to know what sightings cover. Since level 17.
    Sightings(SightingOptions),
    /// What is left of the researcher's budget. It travels as a look-up of one peptide does, and costs
    /// nothing. A lab counts one more than is left, or nothing if it trusts the researcher. Since level 17.
    Budget,
}

impl Work {
    /// Whether the labs reply with counts, and not with hits.
    pub fn is_lookup(&self) -> bool {
        matches!(
            self,
            Work::Lookup(_)
                | Work::Sequences(_)
                | Work::FilterMarks
                | Work::Sightings(_)
                | Work::Budget
        )
    }

    /// Empty for any other work.
    pub fn sequences(&self) -> &[SequenceKey] {
        if let Work::Sequences(sequences) = self { sequences } else { &[] }
    }
}

/// What all requests for one batch share.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct BatchParams {
    pub options: SearchOptions,
    pub researcher: CompactString,
    /// The groups that the administrator has put the researcher in.
    pub groups: Vec<CompactString>,
    /// A random number, by which a lab knows a hedge of a batch that it has already charged for.
    pub batch: u64,
    /// How many spectra the whole batch has.
    pub spectra: u16,
    /// That of the gateway's view, in which the pins are counted.
    pub era: EraId,
    /// The researcher chose the pins, so they need not be the labs' latest counts.
    pub as_of: bool,
    /// The researcher named the labs, as a retry does, so even a slow one is waited for to the end.
    pub names_labs: bool,
    /// The gateway is still reading the directory. Each lab searches its latest state, and vouches
    /// for it if it can do so at once.
    pub is_tentative: bool,
    /// No read has come. So no lab may be ruled out, and each must vouch for the state that it searches.
    pub require_lease: bool,
    /// Some of the labs have been asked for this batch before.
    pub is_repeat: bool,
    /// Given when the batch is admitted.
    pub priority: Priority,
    pub work: Work,
    /// Only the deposits that it keeps are searched, and hits and counts come with their contexts.
    pub context: Option<Arc<ContextFilter>>,
}

impl BatchParams {
    /// The latest level that has brought one of the batch's options. Nothing if all releases have
    /// them. A gateway takes the batch only at that level, and no lab below it is asked.
    pub fn level(&self) -> Option<u16> {
        match self.work {
            Work::FilterMarks => Some(16),
            Work::Sightings(_) | Work::Budget => Some(17),
            _ => None,
        }
    }

    /// Whether the pins are from a read of the directory that began after the batch came.
    pub(crate) fn is_read(&self) -> bool {
        !self.is_tentative && !self.require_lease
    }

    /// A look-up is light work, but every lab gets it, and its first may take a lab a while. So it
    /// is kept out of the way of ordinary batches, as a wide search is.
    pub fn is_costly(&self) -> bool {
        self.work.is_lookup() || is_costly(&self.options)
    }

    /// The bytes of a request with so many `entries`, in spectra of the usual size.
    pub(crate) fn weight_with(&self, entries: usize) -> usize {
        let filter = self.context.as_ref().map_or(0, |filter| filter.byte_count());
        entries + (size_of_val(self.work.sequences()) + filter) / USUAL_SPECTRUM_BYTES
    }
}

#[derive(Clone, Debug)]
pub struct Request {
    /// Chosen by the parent, and repeated in each reply.
    pub id: u64,
    /// After this long the parent has no more use for replies.
    pub budget_ms: u32,
    /// The rest of the batch waits for this request's hits, so no tier may hold it back for long.
    pub is_first_wave: bool,
    pub params: Arc<BatchParams>,
    /// In order of ordinal.
    pub targets: SmallVec<[Target; 1]>,
    pub entries: QuerySubset,
    /// Empty until the request has reached its lab.
    pub word: Word,
}

impl Request {
    /// About what it takes on a lab's link.
    pub fn rough_bytes(&self) -> usize {
        self.params.weight_with(self.entries.len()) * USUAL_SPECTRUM_BYTES
    }
}

/// Results for some of a request's targets. A request may get several replies.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Reply {
    pub id: u64,
    pub outcomes: SmallVec<[(u16, Outcome); 1]>,
    /// At most k for each query entry, among which is the top k over the labs that this reply
    /// covers.
    pub hits: Hits,
    /// For a look-up: the covered labs that hold the peptide, in order, with their counts of spectra.
    pub counts: Vec<(u16, Count)>,
    /// For labs that have not been heard: the highest score that each could give each query entry.
    pub ceilings: Vec<(u16, Vec<u32>)>,
    /// For labs that are beyond their pins, in order. On the wire this list and the next follow only
    /// a reply in which a lab is covered or ahead.
    #[serde(skip)]
    pub named: Vec<(u16, Named)>,
    /// For a tentative request, in order: the labs that were ruled out, or could not vouch at once.
    #[serde(skip)]
    pub unvouched: Vec<u16>,
}

impl Reply {
    /// A reply that says nothing yet. With it a lab tells its leaf that it has put the request
    /// behind its ordinary work, so that the wait for the real reply is no sign of overload.
    pub fn set_aside(id: u64) -> Reply {
        Reply { id, ..Reply::default() }
    }

    /// Says that all of a request's labs are missing.
    pub fn refusing(request: &Request, reason: Reason) -> Reply {
        Reply::saying(request, Outcome::Missing(reason))
    }

    pub(crate) fn saying(request: &Request, outcome: Outcome) -> Reply {
        let outcomes = request.targets.iter().map(|target| (target.ordinal, outcome));
        Reply { id: request.id, outcomes: outcomes.collect(), ..Reply::default() }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Covered,
    /// The lab has become suspect, or has held the request for a while; another outcome will follow.
    Late,
    Missing(Reason),
}

/// Why a lab is not covered.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reason {
    /// Connected, but silent.
    Stalled,
    /// No path leads to it, not even through a silent aggregator.
    Unreachable,
    /// Still searching when the answer was due.
    Deadline,
    /// It is short of CPU or bandwidth and shed this batch, or its hits were over its limit on bytes.
    Overloaded,
    /// It has not yet caught up with the deposits that the directory has recorded.
    Behind,
    /// It has lost deposits, or disagrees with the directory on a number. Its operator must act.
    Damaged,
    /// Without a directory, it cannot prove that it is current. Or the directory has been restored,
    /// and cannot yet say which of its deposits are retired.
    Unproven,
    /// It has [named](Named) a later state than its pin, and must be asked again for that.
    Ahead,
    /// It sent something that no honest lab would.
    Invalid,
    /// Its policy does not allow the search.
    Declined(Decline),
    /// The researcher's options left it out.
    Excluded,
    /// The administrator has taken it out of searches for the time being.
    Suspended,
    /// Stalled, after it had been slow. It is not asked by another path, which would wait for it anew.
    SlowAndStalled,
    /// An aggregator on the way is connected, but silent. Unlike a silent lab, it may have a twin.
    PathStalled,
    /// Its release is too old for an option of the search.
    Outdated,
}

impl Reason {
    /// Whether the lab might have been covered, had it not been asked to vouch.
    pub(crate) fn may_lie_in_vouching(self) -> bool {
        matches!(self, Reason::Behind | Reason::Damaged | Reason::Unproven)
    }

    /// Whether asking another of the lab's nodes would be wrong. They all have one policy, and
    /// another node's refusal would replace a count that the gateway needs.
    pub(crate) fn is_final(self) -> bool {
        matches!(self, Reason::Ahead | Reason::Declined(_))
    }
}

/// What a lab's policy has against a search.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Decline {
    /// The researcher may not search the lab at all.
    Access,
    /// The search is not a standard one.
    Options,
    /// The batch does not fit in what is left of the researcher's daily budget.
    Budget,
    /// The lab shows this researcher no sightings. Only such a request gets this.
    Sightings,
}

impl fmt::Display for Reason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Reason::Stalled | Reason::SlowAndStalled | Reason::PathStalled => "stalled",
            Reason::Unreachable => "unreachable",
            Reason::Deadline => "deadline",
            Reason::Overloaded => "overloaded",
            Reason::Behind => "behind",
            Reason::Damaged => "damaged",
            Reason::Unproven | Reason::Ahead => "unproven",
            Reason::Invalid => "invalid",
            Reason::Declined(_) => "declined",
            Reason::Excluded => "excluded",
            Reason::Suspended => "suspended",
            Reason::Outdated => "outdated",
        })
    }
}
