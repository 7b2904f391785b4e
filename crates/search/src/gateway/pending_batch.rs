//! One batch at its gateway: whom to ask for what, until the [findings](super::findings) prove an answer.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use super::findings::{Findings, Round, Spectra, Verdict};
use super::standings::{Standing, Standings};
use super::wave::FirstWave;
use crate::tuning::ms;
use crate::{
    AnswerRoster, Batch, BatchParams, Count, Hits, Member, Named, Outcome, QuerySubset, Reason,
    Reply, Request,
};

/// A lab is asked at most so often for one batch.
const MOST_TRIES: u8 = 5;
/// By now all labs but the late ones have answered, and a repair must not wait for those.
const FIRST_REVIEW: Duration = ms(380);
const REVIEW_EVERY: Duration = ms(50);

#[derive(Debug, PartialEq)]
pub struct Answer {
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
}

/// Requests to be sent, each with the number of its fan-out.
pub(super) struct Outbox<'a> {
    pub last_id: &'a mut u64,
    pub requests: Vec<(u64, Request)>,
    pub now: Instant,
}

pub(super) struct PendingBatch {
    /// That of each of its requests.
    id: u64,
    batch: Batch,
    pub cut_off: Instant,
    first_wave: Option<FirstWave>,
    labs: Standings,
    findings: Findings,
    labs_ahead: Vec<(Member, Named)>,
    /// Some lab may be due.
    has_due: bool,
    /// Something has been heard since the last review.
    has_news: bool,
    /// No hit can have become void, and no threshold be too high, so no review needs to come early.
    is_plain: bool,
    next_review: Instant,
}

impl PendingBatch {
    /// `first_wave` holds ordinals, in order. If it is empty, all labs are asked at once.
    pub fn new(
        id: u64,
        batch: Batch,
        first_wave: Vec<u16>,
        cut_off: Instant,
        now: Instant,
    ) -> Self {
        PendingBatch {
            id,
            cut_off,
            first_wave: (!first_wave.is_empty()).then(|| FirstWave::new(first_wave, now)),
            labs: Standings::new(&batch),
            findings: Findings::default(),
            labs_ahead: Vec::new(),
            has_due: true,
            has_news: true,
            is_plain: batch.params.is_read(),
            next_review: now + FIRST_REVIEW.min(cut_off.saturating_duration_since(now) / 2),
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
            self.next_review = now;
        }
        (self.batch, self.has_due, self.has_news) = (newer, true, true);
    }

    /// Takes in a reply that a relay has vetted.
    pub fn merge(&mut self, fanout: u64, reply: Reply) {
        let rounds = &self.findings.rounds;
        let Ok(round) = rounds.binary_search_by_key(&fanout, |round| round.fanout) else { return };
        let (mut covers, mut disowned) = (Vec::with_capacity(reply.outcomes.len()), Vec::new());
        for &(lab, outcome) in reply.outcomes.iter().filter(|(_, it)| *it != Outcome::Late) {
            match self.hear(round, lab, outcome, &reply) {
                Some(deposits) => covers.push((lab, deposits)),
                None => disowned.extend((outcome == Outcome::Covered).then_some(lab)),
            }
        }
        self.is_plain &= reply.named.is_empty();
        self.findings.add(round, reply, (covers, disowned), &self.batch.params.options);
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
        let told = searched.or_else(|| is_ahead.then(|| self.labs.pins[lab].deposits));
        if let Some(deposits) = told.filter(|_| vouches) {
            self.labs[lab].owe_at_most(deposits);
            self.labs[lab].has_vouched = true;
        }
        if searched.is_some() {
            let standing = &mut self.labs[lab];
            (standing.searched, standing.reason) = (standing.searched.max(searched), None);
            return searched;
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
        if std::mem::take(&mut self.has_due) || ended.is_some() {
            self.ask_those_due(outbox);
        }
        // While a lab without ceilings is awaited, the answer could not go yet anyway.
        let mut open = self.labs.iter().filter(|(lab, _)| lab.is_open());
        let may_be_over = open.nth(self.findings.labs_with_ceilings()).is_none();
        drop(open);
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

    fn ask_those_due(&mut self, outbox: &mut Outbox) {
        let is_in_turn = |lab| self.first_wave.as_ref().is_none_or(|wave| wave.has(lab));
        let due = self.labs.iter().filter(|&(standing, lab)| standing.is_due && is_in_turn(lab));
        let mut due = Vec::from_iter(due.map(|(_, lab)| lab));
        due.iter().for_each(|&lab| self.labs[lab].is_due = false);
        due.retain(|&lab| self.labs[lab].tries < MOST_TRIES && !self.labs[lab].is_current());
        if due.is_empty() {
            return;
        }
        let params = self.batch.params.clone();
        let (packed, options) = (&self.batch.packed, &params.options);
        let thresholds = match self.findings.rounds.is_empty() {
            true => packed.iter().map(|entry| entry.threshold).collect(),
            false => self.findings.best(options).thresholds(packed.len(), options),
        };
        // After a read the two kinds differ only in their targets, and can share a request.
        let (exact, others) =
            due.iter().partition(|&&lab| params.is_read() || self.labs.has_exact_pin(lab));
        self.ask(Asking::whole(exact, true), &thresholds, outbox);
        self.ask(Asking::whole(others, false), &thresholds, outbox);
    }

    /// Asks again for what is unsettled, of the labs that owe no outcome.
    fn repair(&mut self, verdict: &Verdict, outbox: &mut Outbox) {
        let [mut some, mut all, mut vouching] =
            [true, true, false].map(|is_exact| Asking::whole(Vec::new(), is_exact));
        some.spectra = Spectra::NONE;
        for &(lab, spectra) in &verdict.unsettled {
            let standing = &self.labs[lab];
            if standing.awaited > 0 || standing.is_due || is_hopeless(standing) {
                continue;
            }
            // A lab that vouches may name a later state, for which all spectra must then be searched.
            let asking = match self.labs.has_exact_pin(lab) {
                true if spectra != Spectra::ALL => &mut some,
                true => &mut all,
                false => &mut vouching,
            };
            asking.labs.push(lab);
            asking.spectra = asking.spectra | spectra;
        }
        for asking in [some, all, vouching] {
            self.ask(Asking { is_repair: true, ..asking }, &verdict.thresholds, outbox);
        }
    }

    fn ask(&mut self, asking: Asking, thresholds: &[u32], outbox: &mut Outbox) {
        let Asking { labs, spectra, is_exact, is_repair } = asking;
        if labs.is_empty() {
            return;
        }
        let mut params = BatchParams::clone(&self.batch.params);
        params.is_repeat |=
            labs.iter().any(|&it| self.labs[it].tries > 0 || self.labs[it].first_round > 0);
        params.is_tentative &= !is_exact;
        params.require_lease &= !is_exact;
        let targets = self.batch.routed(&labs).map(|routed| {
            let target = self.labs.target(routed);
            let standing = &mut self.labs[target.ordinal];
            (standing.tries, standing.awaited) = (standing.tries + 1, standing.awaited + 1);
            (standing.must_vouch, standing.reason) = (target.requires_lease(&params), None);
            target
        });
        let targets = Vec::from_iter(targets);
        let sent = thresholds.iter().zip(0..=u8::MAX);
        let sent = Vec::from_iter(sent.map(|(&score, n)| spectra.contains(n).then_some(score)));
        let numbers = (0..=u8::MAX).take(sent.len()).filter(|&number| spectra.contains(number));
        *outbox.last_id += 1;
        self.findings.rounds.push(Round {
            fanout: *outbox.last_id,
            pins: self.labs.pins.as_in(&targets),
            is_tentative: params.is_tentative,
            requires_lease: params.require_lease,
            is_repair,
            numbers: (spectra != Spectra::ALL).then(|| numbers.collect()),
            thresholds: sent.iter().map(|score| score.unwrap_or(u32::MAX)).collect(),
            is_heard: vec![false; self.labs.len()],
        });
        let request = Request {
            id: self.id,
            budget_ms: self.cut_off.saturating_duration_since(outbox.now).as_millis() as u32,
            is_first_wave: self.first_wave.is_some(),
            params: Arc::new(params),
            targets: targets.into(),
            entries: QuerySubset::all(Arc::new(self.batch.packed.with_thresholds(&sent))),
            word: Default::default(),
        };
        outbox.requests.push((*outbox.last_id, request));
    }

    pub fn batch(&self) -> &Batch {
        &self.batch
    }

    pub fn spectra(&self) -> usize {
        self.batch.packed.len()
    }

    pub fn into_answer(self, verdict: Verdict, now: Instant) -> Answer {
        let reason = |lab| self.labs[lab].reason.filter(|_| !self.awaits_read(lab, now));
        let missing = verdict.unsettled.iter().map(|&(lab, _)| lab);
        let missing = missing.map(|lab| (lab, reason(lab).unwrap_or(Reason::Deadline))).collect();
        let (hits, counts) = self.findings.into_results(verdict, &self.labs.pins);
        Answer {
            roster: self.labs.into_roster(),
            missing,
            hits,
            counts,
            labs_ahead: self.labs_ahead,
        }
    }
}

/// Whom one request asks for what.
struct Asking {
    /// In order.
    labs: Vec<u16>,
    spectra: Spectra,
    /// The labs search just their pins.
    is_exact: bool,
    is_repair: bool,
}

impl Asking {
    fn whole(labs: Vec<u16>, is_exact: bool) -> Asking {
        Asking { labs, spectra: Spectra::ALL, is_exact, is_repair: false }
    }
}

fn is_hopeless(lab: &Standing) -> bool {
    lab.awaited == 0 && !lab.is_due && (lab.reason.is_some() || lab.tries >= MOST_TRIES)
}
