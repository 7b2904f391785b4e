//! One batch at its gateway: whom to ask for what, until the [findings](super::findings) prove an answer.

mod asking;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use super::findings::{Findings, Verdict};
use super::guess::Hindsight;
use super::nameless::Nameless;
use super::standings::{Standing, Standings};
use super::wave::FirstWave;
use crate::phases::PhaseClock;
use crate::protocol::count::form_bytes;
use crate::tuning::ms;
use crate::{
    AnswerRoster, Batch, Count, EraId, Hits, Member, Named, Outcome, Phase, PhaseTimes, Reason,
    Reply, Request,
};

/// A lab is asked at most so often for one batch.
const MOST_TRIES: u8 = 5;
/// A repair waits for three quarters of the labs, or for this long, and not for the late ones.
const FIRST_REVIEW: Duration = ms(420);
/// Busy labs answer later, and must not be asked twice for that.
const FIRST_BUSY_REVIEW: Duration = ms(650);
const REVIEW_EVERY: Duration = ms(50);
/// The gateway needs so long to write out and send each byte of a look-up's forms.
const TIME_PER_FORM_BYTE: Duration = Duration::from_nanos(160);

#[derive(Debug, PartialEq)]
pub struct Answer {
    /// That of the pins which it rests on. The counts of its confirmed members hold in it.
    pub era: EraId,
    pub roster: AnswerRoster,
    /// By ordinal. Every other member is covered, at its count in the roster.
    pub missing: BTreeMap<u16, Reason>,
    /// The exact top k over the covered labs: by spectrum, and then best first.
    pub hits: Hits,
    /// For a look-up, by ordinal: the spectra of each covered lab that has any. Those that came
    /// after [`Forms::MAX_BYTES_OF_ANSWER`](crate::Forms::MAX_BYTES_OF_ANSWER) have lost their forms.
    pub counts: BTreeMap<u16, Count>,
    /// Labs that had to vouch and were beyond their pins: each as it was pinned, and what it named.
    pub labs_ahead: Vec<(Member, Named)>,
    /// By ordinal: the covered labs of which hits were left out as [nameless](Batch::is_nameless).
    pub nameless: BTreeSet<u16>,
}

/// Requests to be sent, each with the number of its fan-out.
pub(super) struct Outbox<'a> {
    pub last_id: &'a mut u64,
    pub requests: Vec<(u64, Request)>,
    pub now: Instant,
    /// Requests wait at the labs.
    pub is_busy: bool,
    /// How long the batch's first wave took, if it has just ended.
    pub wave_took: Option<Duration>,
}

pub(super) struct PendingBatch {
    /// That of each of its requests.
    id: u64,
    batch: Batch,
    clock: PhaseClock,
    /// It comes sooner as a look-up's answer grows, but not before `earliest_cut_off`.
    pub cut_off: Instant,
    earliest_cut_off: Instant,
    first_wave: Option<FirstWave>,
    guesses: Vec<u32>,
    /// So many labs have been asked again because of them.
    repaired_labs: usize,
    labs: Standings,
    findings: Findings,
    pub nameless: Nameless,
    /// In order: the labs of the first wave whose hits may become bars.
    pub labs_for_bars: Vec<u16>,
    labs_ahead: Vec<(Member, Named)>,
    /// Some lab may be due.
    has_due: bool,
    /// Something has been heard since the last review.
    has_news: bool,
    /// No hit can have become void, and no threshold be too high, so no review needs to come early.
    is_plain: bool,
    /// From now on, a guess that has not come true is taken to be too high.
    are_guesses_due: bool,
    next_review: Instant,
    /// The first review is put off until then while the labs are busy.
    busy_review: Option<Instant>,
}

impl PendingBatch {
    /// Without a `first_wave`, all labs are asked at once.
    pub fn new(
        id: u64,
        batch: Batch,
        first_wave: Option<FirstWave>,
        cut_off: Instant,
        now: Instant,
    ) -> Self {
        let put_off = first_wave.as_ref().map_or(Duration::ZERO, |wave| wave.delay(&batch));
        let latest_review = cut_off.saturating_duration_since(now) * 7 / 10;
        PendingBatch {
            id,
            clock: PhaseClock::start(now),
            cut_off,
            earliest_cut_off: cut_off - cut_off.saturating_duration_since(now) / 2,
            first_wave,
            guesses: batch.guesses.clone(),
            repaired_labs: 0,
            are_guesses_due: false,
            labs: Standings::new(&batch),
            findings: Findings::default(),
            nameless: Nameless::default(),
            labs_for_bars: Vec::new(),
            labs_ahead: Vec::new(),
            has_due: true,
            has_news: true,
            is_plain: batch.params.is_read() && batch.guesses.is_empty(),
            next_review: now + (FIRST_REVIEW + put_off).min(latest_review),
            busy_review: Some(now + FIRST_BUSY_REVIEW.min(latest_review)),
            batch,
        }
    }

    pub fn is_tentative(&self) -> bool {
        self.batch.params.is_tentative
    }

    /// Whether what has been asked so far can be of use to `newer`.
    pub fn may_become(&self, newer: &Batch) -> bool {
        let (own, new) = (&self.batch, newer);
        let is_same = |(one, other): (&Member, &Member)| {
            one.id == other.id && (Arc::ptr_eq(&one.name, &other.name) || one.name == other.name)
        };
        (own.params.era, &own.params.groups) == (new.params.era, &new.params.groups)
            && own.roster.len() == new.roster.len()
            && own.roster.iter().zip(new.roster.iter()).all(is_same)
    }

    /// Goes on as `newer`, which it [may become](Self::may_become).
    pub fn renew(&mut self, newer: Batch, now: Instant) {
        self.findings.disown(&self.labs.renew(&newer, self.findings.rounds.len() as u32));
        // A lab that has not vouched yet may be unable to, and by then it is too late to replace its hits.
        if newer.params.require_lease {
            (self.next_review, self.busy_review) = (now, None);
        }
        (self.batch, self.has_due, self.has_news) = (newer, true, true);
    }

    /// Takes in a reply that a relay has vetted.
    pub fn merge(&mut self, fanout: u64, mut reply: Reply) {
        let rounds = &self.findings.rounds;
        let Ok(round) = rounds.binary_search_by_key(&fanout, |round| round.fanout) else { return };
        if self.batch.keeps_reply.as_ref().is_some_and(|it| !it(self.findings.held_with(&reply))) {
            return;
        }
        let (mut covers, mut disowned) = (Vec::with_capacity(reply.outcomes.len()), Vec::new());
        let is_filtered = self.batch.params.context.as_ref().is_some_and(|it| !it.keeps_all());
        let mut heard_twice = Vec::new();
        for &(lab, outcome) in reply.outcomes.iter().filter(|(_, it)| *it != Outcome::Late) {
            heard_twice.extend((is_filtered && self.labs[lab].searched.is_some()).then_some(lab));
            match self.hear(round, lab, outcome, &reply) {
                Some(deposits) => covers.push((lab, deposits)),
                None => disowned.extend((outcome == Outcome::Covered).then_some(lab)),
            }
        }
        let writing = TIME_PER_FORM_BYTE * form_bytes(&reply.counts) as u32;
        self.cut_off -= writing.min(self.cut_off - self.earliest_cut_off);
        self.is_plain &= reply.named.is_empty();
        let had_bars = !self.findings.rounds[round].limits.bars.is_empty();
        if let Some(test) = self.batch.is_nameless
            && !self.nameless.sift(&mut reply, test, had_bars, &self.batch.params.options)
        {
            // Nothing settles its labs now, so a repair asks them again.
            covers.clear();
            self.is_plain = false;
        }
        self.findings.add(round, reply, (covers, disowned), &self.batch.params.options);
        self.findings.disown_other_contexts(&heard_twice, &self.batch.params);
        self.has_news = true;
    }

    /// Notes one lab's outcome, and returns the deposits that it has searched, if they count.
    fn hear(&mut self, place: usize, lab: u16, outcome: Outcome, reply: &Reply) -> Option<u32> {
        let (round, params) = (&mut self.findings.rounds[place], &self.batch.params);
        if place < self.labs[lab].first_round as usize {
            return None;
        }
        let was_heard = std::mem::replace(&mut round.is_heard[usize::from(lab)], true);
        self.labs[lab].awaited -= u8::from(!was_heard);

        let pinned = &round.pins[lab];
        let had_to_vouch = round.requires_lease || !pinned.is_confirmed;
        let vouches = (had_to_vouch || round.is_tentative)
            && reply.unvouched.binary_search(&lab).is_err()
            && !reply.named_by(lab).any(Named::is_cut_short);
        let mut fits = true;
        for named in reply.named_by(lab) {
            fits &= self.labs.hear(lab, pinned, named, params.as_of);
            self.labs_ahead.extend(had_to_vouch.then(|| (pinned.clone(), named.clone())));
        }
        let searched = (fits && outcome == Outcome::Covered)
            .then(|| reply.searched_through(lab, pinned.deposits, params.as_of));
        let is_ahead = fits && outcome == Outcome::Missing(Reason::Ahead);
        // A lab's word is the most that it names. One of 0.3.0 may go on to search less.
        let named = reply.named_by(lab).filter(|_| !params.as_of).map(|it| it.history.deposits);
        let told = searched.map(|deposits| named.fold(deposits, u32::max));
        let told = told.or_else(|| is_ahead.then(|| self.labs.pins[lab].deposits));
        if let Some(deposits) = told.filter(|_| vouches) {
            self.labs[lab].owe_at_most(deposits);
            self.labs[lab].has_vouched = true;
        }
        if searched.is_some() {
            let standing = &mut self.labs[lab];
            (standing.searched, standing.reason) = (standing.searched.max(searched), None);
            return searched;
        }
        // A lab that vouched without moving has not shown its era. It does so by refusing an exact pin.
        let was_exact = round.is_repair && !had_to_vouch;
        if was_exact && params.require_lease && outcome == Outcome::Missing(Reason::Unproven) {
            self.labs.note_another_era(lab);
            return None;
        }
        let reason = if let Outcome::Missing(reason) = outcome { reason } else { Reason::Unproven };
        let is_excused =
            had_to_vouch && self.labs.has_exact_pin(lab) && reason.may_lie_in_vouching();
        let may_do_better = is_ahead || is_excused;
        let standing = &mut self.labs[lab];
        // A request that has become needless says nothing of how a repair would fare.
        if !standing.is_current() || round.is_repair {
            standing.reason = (!is_excused).then_some(reason);
            standing.is_due |=
                may_do_better && standing.awaited == 0 && params.work != crate::Work::LeaseRefresh;
            self.has_due |= standing.is_due;
        }
        None
    }

    /// Asks for what is due. Returns the last verdict if the batch is over.
    pub fn advance(&mut self, outbox: &mut Outbox) -> Option<Verdict> {
        let now = outbox.now;
        if self.cut_off <= now {
            return Some(self.review(|_| true));
        }
        let (is_open, is_tentative) = (|lab| self.labs[lab].is_open(), self.is_tentative());
        let ended = self.first_wave.take_if(|wave| wave.is_over(is_open, is_tentative, now));
        outbox.wave_took = ended.as_ref().map(|wave| wave.waited(now));
        self.has_due |= self.first_wave.as_mut().is_some_and(|wave| wave.lets_more_go(now));
        if std::mem::take(&mut self.has_due) || ended.is_some() {
            self.ask_those_due(ended.as_ref(), outbox);
        }
        // While a lab without ceilings is awaited, the answer could not go yet anyway.
        let may_be_over = self.awaits_at_most(self.findings.labs_with_ceilings());
        if !self.is_plain && !self.are_guesses_due {
            self.time_first_review(outbox.is_busy, now);
        }
        let is_early = self.is_plain || now < self.next_review;
        if is_tentative || !self.has_news || !may_be_over && is_early {
            return None;
        }
        self.next_review = self.next_review.max(now + REVIEW_EVERY);
        let verdict = self.review(is_hopeless);
        if verdict.unsettled.iter().all(|&(lab, _)| is_hopeless(&self.labs[lab])) {
            let waits = verdict.unsettled.iter().any(|&(lab, _)| self.awaits_read(lab, now));
            return (!waits).then_some(verdict);
        }
        self.has_news = false;
        self.repair(&verdict, outbox);
        None
    }

    /// Notes how far the batch has got in the [`advance`](Self::advance) that filled `outbox`.
    pub fn note_phases(&mut self, outbox: &Outbox, is_over: bool, times: &mut PhaseTimes) {
        if self.batch.params.is_costly() || self.batch.packed.is_empty() {
            return;
        }
        if outbox.wave_took.is_some() {
            self.clock.reach(Phase::FirstWave, times, outbox.now);
        }
        if is_over || self.first_wave.is_none() {
            let open = self.labs.iter().filter(|(lab, _)| !is_over && lab.is_open()).count();
            self.clock.note_labs(open, self.batch.targets.len(), times, outbox.now);
        }
    }

    fn time_first_review(&mut self, is_busy: bool, now: Instant) {
        let is_time = self.next_review <= now;
        if is_time && !is_busy || self.awaits_at_most(self.batch.targets.len() / 4) {
            (self.are_guesses_due, self.has_news, self.next_review) = (true, true, now);
        } else if let Some(later) = self.busy_review.take_if(|_| is_time) {
            self.next_review = self.next_review.max(later);
        }
    }

    fn awaits_at_most(&self, labs: usize) -> bool {
        self.labs.iter().filter(|(lab, _)| lab.is_open()).nth(labs).is_none()
    }

    /// When the batch has something to do even if no reply comes.
    pub fn alarm(&self, now: Instant) -> Instant {
        let review =
            (self.has_news && !self.is_plain && !self.is_tentative()).then_some(self.next_review);
        let wave = self.first_wave.as_ref().map(|wave| wave.alarm(now));
        let read = self.batch.read_due.filter(|&due| due > now);
        [review, wave, read].into_iter().flatten().fold(self.cut_off, Instant::min)
    }

    /// The verdict without the unsettled labs that are given up. Their hits go, which may unsettle others.
    fn review(&mut self, is_given_up: fn(&Standing) -> bool) -> Verdict {
        // Without a read or a vouch for all, the view may have let anybody search anything.
        let unchecked = self.labs.iter().take_while(|_| self.is_tentative());
        let mut dropped = Vec::from_iter(unchecked.map(|(_, lab)| lab));
        loop {
            let verdict = self.findings.verify(&self.labs, &dropped, &self.batch.params);
            let lost = verdict.unsettled.iter().map(|&(lab, _)| lab).filter(|lab| {
                let standing = &self.labs[*lab];
                standing.is_current()
                    && is_given_up(standing)
                    && dropped.binary_search(lab).is_err()
            });
            let lost = Vec::from_iter(lost);
            if lost.is_empty() {
                return verdict;
            }
            dropped.extend(lost);
            dropped.sort_unstable();
        }
    }

    /// Whether the lab could not vouch, and need not once a read has come that is still expected.
    fn awaits_read(&self, lab: u16, now: Instant) -> bool {
        self.labs[lab].reason == Some(Reason::Unproven)
            && !self.labs[lab].is_left_out
            && self.labs.pins[lab].is_confirmed
            && self.batch.read_due.is_some_and(|due| now < due)
    }

    /// Whether the lab's reason is only that of a try which another is about to make good.
    fn lacks_only_time(&self, lab: u16, now: Instant) -> bool {
        let standing = &self.labs[lab];
        standing.reason == Some(Reason::Ahead) && !is_hopeless(standing)
            || self.awaits_read(lab, now)
    }

    pub fn batch(&self) -> &Batch {
        &self.batch
    }

    pub fn is_guessed(&self) -> bool {
        !self.guesses.is_empty()
    }

    pub fn spectra(&self) -> usize {
        self.batch.packed.len()
    }

    pub fn into_answer(self, verdict: Verdict, now: Instant) -> (Answer, Hindsight) {
        let reason = |lab| self.labs[lab].reason.filter(|_| !self.lacks_only_time(lab, now));
        let unsettled = || verdict.unsettled.iter().map(|&(lab, _)| lab);
        let missing: BTreeMap<_, _> =
            unsettled().map(|lab| (lab, reason(lab).unwrap_or(Reason::Deadline))).collect();
        let (lost, few) = (
            unsettled().filter(|&lab| self.labs[lab].is_current()).count(),
            1 + self.labs.len() / 16,
        );
        let hindsight = Hindsight {
            has_lost_labs: lost > 0 && unsettled().len() - lost <= few,
            is_nearly_whole: unsettled().len() <= few,
            repaired_share: self.repaired_labs as f32 / self.batch.targets.len().max(1) as f32,
        };
        let (hits, counts) = self.findings.into_results(verdict, &self.labs.pins);
        let (roster, labs_ahead) = (self.labs.into_roster(), self.labs_ahead);
        let (era, mut nameless) = (self.batch.params.era, self.nameless.senders);
        nameless.retain(|lab| !missing.contains_key(lab));
        (Answer { era, roster, missing, hits, counts, labs_ahead, nameless }, hindsight)
    }
}

fn is_hopeless(lab: &Standing) -> bool {
    lab.awaited == 0 && !lab.is_due && (lab.reason.is_some() || lab.tries >= MOST_TRIES)
}
