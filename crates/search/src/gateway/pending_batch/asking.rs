//! The requests of one batch: its waves, and its repairs.

use std::sync::Arc;
use std::time::Duration;

use super::{MOST_TRIES, Outbox, PendingBatch, is_hopeless};
use crate::gateway::findings::{Round, Verdict};
use crate::gateway::thresholds::{Limits, Occasion, choose};
use crate::gateway::wave::FirstWave;
use crate::{BatchParams, Hits, QuerySubset, Request};

/// A repair with less time than this is as urgent as a first wave.
const SHORT_OF_TIME: Duration = Duration::from_millis(600);

/// Whom one request asks for what.
struct Asking {
    /// In order.
    labs: Vec<u16>,
    /// The labs search just their pins.
    is_exact: bool,
    is_repair: bool,
    is_first_wave: bool,
    is_public: bool,
}

impl Asking {
    fn new(labs: Vec<u16>, is_exact: bool) -> Asking {
        Asking { labs, is_exact, is_repair: false, is_first_wave: false, is_public: false }
    }
}

impl PendingBatch {
    /// The first wave may just have `ended`.
    pub(super) fn ask_those_due(&mut self, ended: Option<&FirstWave>, outbox: &mut Outbox) {
        let wave = self.first_wave.as_ref().map(|wave| (wave, wave.waited(outbox.now)));
        let is_in_turn = |lab| wave.is_none_or(|(wave, waited)| !wave.holds_back(lab, waited));
        let due = self.labs.iter().filter(|&(standing, lab)| standing.is_due && is_in_turn(lab));
        let mut due = Vec::from_iter(due.map(|(_, lab)| lab));
        due.iter().for_each(|&lab| self.labs[lab].is_due = false);
        due.retain(|&lab| self.labs[lab].tries < MOST_TRIES && !self.labs[lab].is_current());
        if due.is_empty() {
            return;
        }
        let params = &self.batch.params;
        let public = &self.findings.public_hits(&self.labs);
        let best = (!self.findings.rounds.is_empty()).then(|| self.findings.best(&params.options));
        let limits = choose(Occasion::Search { guesses: &self.guesses, best, public }, params);
        let is_read = self.batch.params.is_read();
        for (is_first_wave, is_exact) in
            [(true, true), (true, false), (false, true), (false, false)]
        {
            let is_of_kind = |lab: &mut u16| {
                // After a read, those that must vouch differ only in their targets.
                is_exact == (is_read || self.labs.has_exact_pin(*lab))
                    && is_first_wave
                        == self.first_wave.as_ref().or(ended).is_some_and(|it| it.is_urgent(*lab))
            };
            let asking = Asking::new(due.extract_if(.., is_of_kind).collect(), is_exact);
            self.ask(Asking { is_first_wave, ..asking }, &limits, outbox);
        }
    }

    /// Asks again those unsettled labs that owe no outcome. A guess that is too high so far is
    /// repaired at the last labs too, which are far or late and have no time to be asked twice.
    ///
    /// A repair is the whole batch, with thresholds that rest on no single lab. So its replies
    /// stand alone, and a lab that misses it takes no other lab out of the answer.
    pub(super) fn repair(&mut self, verdict: &Verdict, outbox: &mut Outbox) {
        let is_too_high =
            self.guesses.iter().zip(&verdict.thresholds).any(|(guess, kth)| guess > kth);
        let is_ahead_of_time = self.are_guesses_due && is_too_high;
        let labs = verdict.unsettled.iter().map(|&(lab, _)| lab).filter(|&lab| {
            let standing = &self.labs[lab];
            let is_unheard = (standing.tries, standing.awaited) == (1, 1);
            is_ahead_of_time && is_unheard && self.labs.has_exact_pin(lab)
                || standing.awaited == 0 && !standing.is_due && !is_hopeless(standing)
        });
        let (exact, vouching): (Vec<_>, Vec<_>) =
            labs.partition(|&lab| self.labs.has_exact_pin(lab));
        if exact.is_empty() && vouching.is_empty() {
            return;
        }
        self.repaired_labs += if is_too_high { exact.len() + vouching.len() } else { 0 };
        let sound = &self.findings.sound_hits(verdict, &self.labs);
        let limits = choose(Occasion::Repair { sound }, &self.batch.params);
        let is_first_wave = is_too_high && self.cut_off < outbox.now + SHORT_OF_TIME;
        for asking in [Asking::new(exact, true), Asking::new(vouching, false)] {
            self.ask(Asking { is_repair: true, is_first_wave, ..asking }, &limits, outbox);
        }
    }

    /// A lab with nameless hits is asked alone, and those that give bars are asked apart from the rest.
    fn ask(&mut self, mut asking: Asking, limits: &Limits, outbox: &mut Outbox) {
        let apart = asking.labs.extract_if(.., |lab| self.nameless.apart.contains(lab));
        for lab in Vec::from_iter(apart) {
            let limits = Limits { thresholds: limits.thresholds.clone(), bars: Hits::default() };
            self.ask_together(Asking { labs: vec![lab], ..asking }, &limits, outbox);
        }
        let gives_bars =
            |lab: &mut u16| !asking.is_repair && self.labs_for_bars.binary_search(lab).is_ok();
        let labs = asking.labs.extract_if(.., gives_bars).collect();
        self.ask_together(Asking { labs, is_public: true, ..asking }, limits, outbox);
        self.ask_together(asking, limits, outbox);
    }

    fn ask_together(&mut self, asking: Asking, limits: &Limits, outbox: &mut Outbox) {
        let Asking { labs, is_exact, is_repair, is_first_wave, is_public } = asking;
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
        *outbox.last_id += 1;
        self.findings.rounds.push(Round {
            fanout: *outbox.last_id,
            pins: self.labs.pins.as_in(&targets),
            is_tentative: params.is_tentative,
            requires_lease: params.require_lease,
            is_repair,
            limits: limits.clone(),
            is_public,
            is_heard: vec![false; self.labs.len()],
        });
        let bars = limits.bars.iter().map(|(number, hit)| (number, hit.peptide, hit.score));
        let request = Request {
            id: self.id,
            budget_ms: self.cut_off.saturating_duration_since(outbox.now).as_millis() as u32,
            is_first_wave,
            params: Arc::new(params),
            targets: targets.into(),
            entries: QuerySubset::all(Arc::new(
                self.batch.packed.with_limits(&limits.thresholds, bars),
            )),
            word: Default::default(),
        };
        outbox.requests.push((*outbox.last_id, request));
    }
}
