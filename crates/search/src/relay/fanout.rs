//! One request inside a relay: where each of its labs stands, and the results not yet passed up.

use std::sync::Arc;
use std::time::{Duration, Instant};

use smallvec::SmallVec;
use spectra::{Entry, score};

use super::hit_checks::HitChecks;
use super::{ChildId, ParentId};
use crate::hits::TopKMerger;
use crate::wire::FULL_FRAME_BYTES;
use crate::{BatchParams, Hits, Outcome, PackedBatch, Reason, Reply, Request, Target};

/// The second wave waits for the first, so its results are held no longer than this.
const FIRST_WAVE_HOLD: Duration = Duration::from_millis(65);
/// Once the hold is over, time is short and results go up within this long.
const STRAGGLER_HOLD: Duration = Duration::from_millis(15);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum LabProgress {
    Awaited,
    /// Still hoped for, but no longer a reason to hold the others' results back.
    Late,
    Missing,
    Covered,
}

pub(super) struct Slot {
    pub target: Target,
    pub progress: LabProgress,
    /// Each child that was asked, and whether its outcome is still to come.
    pub tries: SmallVec<[(ChildId, bool); 2]>,
    /// This node has looked for the lab's ceilings.
    pub was_weighed: bool,
    has_ceilings: bool,
    is_erratic: bool,
}

impl Slot {
    pub fn is_open(&self) -> bool {
        matches!(self.progress, LabProgress::Awaited | LabProgress::Late)
    }

    pub fn has_tried(&self, child: ChildId) -> bool {
        self.tries.iter().any(|(tried, _)| *tried == child)
    }

    pub fn awaits(&self, child: ChildId) -> bool {
        self.tries.contains(&(child, true))
    }

    pub fn awaits_any(&self) -> bool {
        self.tries.iter().any(|(_, awaited)| *awaited)
    }
}

pub(super) struct Fanout {
    pub parent: ParentId,
    pub params: Arc<BatchParams>,
    pub packed: Arc<PackedBatch>,
    pub hit_checks: HitChecks,
    pub is_first_wave: bool,
    pub expires: Instant,
    /// How long results wait for more, once the first `flush_at` has passed.
    pub straggler_hold: Duration,
    /// When results go up even though labs are still awaited. Each reply carries up to k hits for
    /// each query entry, so an impatient relay would multiply its parent's work just when labs are
    /// slow.
    pub flush_at: Option<Instant>,
    /// When erratic labs are given up.
    pub time_out: Option<Instant>,
    /// In order of ordinal.
    pub slots: Vec<Slot>,
    /// The slots' ordinals again, in a few cache lines.
    ordinals: Vec<u16>,
    pub awaited: usize,
    pub open: usize,
    /// How many of the awaited labs are erratic.
    erratic: usize,
    /// Whether the batch has other labs, and so is of use without those.
    has_steady_labs: bool,
    unsent: Reply,
    /// The hits of the labs that `unsent` covers.
    hits: TopKMerger,
}

impl Fanout {
    pub fn new(parent: ParentId, request: Request, hold: Duration, now: Instant) -> Fanout {
        let budget = Duration::from_millis(request.budget_ms.into());
        let hold = hold.min(if request.is_first_wave { FIRST_WAVE_HOLD } else { budget / 2 });
        let slot = |&target| Slot {
            target,
            progress: LabProgress::Awaited,
            tries: SmallVec::new(),
            was_weighed: false,
            has_ceilings: false,
            is_erratic: false,
        };
        Fanout {
            parent,
            hits: TopKMerger::default(),
            hit_checks: HitChecks::default(),
            packed: request.entries.pack().clone(),
            params: request.params,
            expires: now + budget,
            is_first_wave: request.is_first_wave,
            straggler_hold: hold.min(STRAGGLER_HOLD),
            flush_at: Some(now + hold),
            time_out: None,
            slots: request.targets.iter().map(slot).collect(),
            ordinals: request.targets.iter().map(|target| target.ordinal).collect(),
            awaited: request.targets.len(),
            open: request.targets.len(),
            erratic: 0,
            has_steady_labs: false,
            unsent: Reply { id: request.id, ..Reply::default() },
        }
    }

    /// The parent's name for the request.
    pub fn request_id(&self) -> u64 {
        self.unsent.id
    }

    pub fn place_of(&self, ordinal: u16) -> Option<usize> {
        self.ordinals.binary_search(&ordinal).ok()
    }

    /// A lab only moves forward: from awaited to late, to missing, to covered. The last step is
    /// forced: once its hits have displaced others from a list, the lab cannot be left out.
    pub fn record(&mut self, place: usize, outcome: Outcome) {
        let slot = &mut self.slots[place];
        // Nobody should hedge an erratic lab, or wait for a verdict on it.
        let is_given_up = slot.is_erratic && outcome == Outcome::Late;
        let outcome = if is_given_up { Outcome::Missing(Reason::Overloaded) } else { outcome };
        let progress = match outcome {
            Outcome::Late if slot.progress == LabProgress::Awaited => LabProgress::Late,
            Outcome::Missing(_) if slot.is_open() => LabProgress::Missing,
            Outcome::Covered if slot.progress != LabProgress::Covered => LabProgress::Covered,
            _ => return,
        };
        self.awaited -= usize::from(slot.progress == LabProgress::Awaited);
        self.erratic -= usize::from(std::mem::take(&mut slot.is_erratic));
        self.open -= usize::from(slot.is_open() && progress != LabProgress::Late);
        slot.progress = progress;
        // Its ceilings would tell the researcher something that the lab has declined to.
        slot.was_weighed |= matches!(outcome, Outcome::Missing(Reason::Declined(_)));
        self.unsent.outcomes.push((slot.target.ordinal, outcome));
    }

    pub fn give_up(&mut self, place: usize, reason: Reason) {
        self.record(place, Outcome::Missing(reason));
    }

    /// Notes that the lab at `place` has been sent the request.
    pub fn note_asked(&mut self, place: usize, is_erratic: bool) {
        let slot = &mut self.slots[place];
        self.erratic -= usize::from(slot.is_erratic);
        slot.is_erratic = is_erratic && slot.progress == LabProgress::Awaited;
        self.erratic += usize::from(slot.is_erratic);
        // A standby leaf is asked for nothing but labs in trouble. The gateway marks only a minority.
        self.has_steady_labs |= !is_erratic || slot.target.is_slow;
    }

    /// Once all other labs have answered, erratic ones get a fifth of the time that is left. Among
    /// hundreds of them one is late for every batch, which would otherwise wait for its deadline.
    pub fn time_out_erratic_labs(&mut self, now: Instant) {
        if self.erratic == 0 || self.erratic < self.awaited || !self.has_steady_labs {
            return self.time_out = None;
        }
        let left = self.expires.saturating_duration_since(now);
        if *self.time_out.get_or_insert(now + left / 5) <= now {
            self.time_out = None;
            for place in 0..self.slots.len() {
                if self.slots[place].is_erratic {
                    self.give_up(place, Reason::Overloaded);
                }
            }
        }
    }

    pub fn add_ceilings(&mut self, place: usize, ceilings: Vec<u32>) {
        let slot = &mut self.slots[place];
        if !std::mem::replace(&mut slot.has_ceilings, true) {
            self.unsent.ceilings.push((slot.target.ordinal, ceilings));
        }
    }

    /// Whether an honest `child` could have sent `reply`.
    pub fn is_plausible(&self, child: ChildId, reply: &Reply) -> bool {
        let asked =
            |ordinal| self.place_of(ordinal).filter(|&place| self.slots[place].has_tried(child));
        let mut covered: SmallVec<[Target; 4]> = SmallVec::new();
        for &(ordinal, outcome) in &reply.outcomes {
            let Some(place) = asked(ordinal) else { return false };
            match outcome {
                Outcome::Covered => covered.push(self.slots[place].target),
                // Only a gateway gives these reasons.
                Outcome::Missing(Reason::Excluded | Reason::Suspended) => return false,
                _ => {}
            }
        }
        covered.sort_unstable_by_key(|target| target.ordinal);
        let hits_are_plausible = reply.hits.iter().all(|(number, hit)| {
            let lab = covered.binary_search_by_key(&hit.lab, |target| target.ordinal);
            lab.is_ok_and(|lab| covered[lab].pin.spans(hit.deposit))
                && usize::from(number) < self.packed.len()
                && (self.params.options.floor..=score::PERFECT).contains(&hit.score)
                && (1..=Entry::MAX_PEPTIDE_BYTES).contains(&hit.peptide.len())
                && hit.usi.len() <= Entry::MAX_USI_BYTES
                && hit.precursor_mz.is_finite()
        });
        let is_covered = |lab| covered.binary_search_by_key(&lab, |target| target.ordinal).is_ok();
        let counts_are_plausible = (self.params.work.is_lookup() || reply.counts.is_empty())
            && reply.counts.is_sorted_by(|one, next| one.0 < next.0)
            && reply.counts.iter().all(|&(lab, spectra)| spectra > 0 && is_covered(lab));
        hits_are_plausible
            && counts_are_plausible
            && reply.hits.len() <= self.packed.len() * usize::from(self.params.options.k)
            && (reply.ceilings.iter()).all(|(ordinal, ceilings)| {
                asked(*ordinal).is_some() && ceilings.len() == self.packed.len()
            })
    }

    /// Whether the results would still fit a frame with `hits` in it. If not, they must go up
    /// first.
    pub fn has_room_for(&mut self, hits: &Hits) -> bool {
        let fits = |bytes| bytes + hits.byte_count() <= FULL_FRAME_BYTES;
        fits(self.hits.byte_count()) || fits(self.hits.merge(&self.params.options).byte_count())
    }

    /// Takes in a plausible reply's hits, and the coverage that goes with them.
    pub fn merge(&mut self, reply: &mut Reply) {
        let covered = reply.outcomes.iter().filter(|(_, outcome)| *outcome == Outcome::Covered);
        for &(ordinal, _) in covered {
            let Some(place) = self.place_of(ordinal) else { continue };
            // A hedge's twin is reported again, so that each reply stands alone: its hits may have
            // displaced others' here, and the reply that first covered it may be overtaken.
            if self.slots[place].progress == LabProgress::Covered
                && !self.unsent.outcomes.contains(&(ordinal, Outcome::Covered))
            {
                self.unsent.outcomes.push((ordinal, Outcome::Covered));
            }
            self.record(place, Outcome::Covered);
        }
        let backed_up = usize::from(reply.backed_up).min(reply.outcomes.len());
        self.unsent.backed_up = self.unsent.backed_up.saturating_add(backed_up as u16);
        self.hits.add(std::mem::take(&mut reply.hits), &self.params.options);
        self.unsent.counts.append(&mut reply.counts);
        for (ordinal, ceilings) in reply.ceilings.drain(..) {
            if let Some(place) = self.place_of(ordinal) {
                self.add_ceilings(place, ceilings);
            }
        }
    }

    /// Everything learnt since the last call.
    pub fn take_unsent(&mut self) -> Option<Reply> {
        self.flush_at = None;
        if self.unsent.outcomes.is_empty() && self.unsent.ceilings.is_empty() {
            return None;
        }
        // A hedge's twin brings the same count again.
        self.unsent.counts.sort_unstable();
        self.unsent.counts.dedup_by_key(|(ordinal, _)| *ordinal);
        let id = self.unsent.id;
        let reply = std::mem::replace(&mut self.unsent, Reply { id, ..Reply::default() });
        Some(Reply { hits: self.hits.take(&self.params.options), ..reply })
    }
}
