//! The requests of one batch: its waves, and its repairs.

use std::sync::Arc;

use super::{MOST_TRIES, Outbox, PendingBatch, is_hopeless};
use crate::gateway::findings::{Round, Spectra, Verdict};
use crate::{BatchParams, QuerySubset, Request};

/// Whom one request asks for what.
struct Asking {
    /// In order.
    labs: Vec<u16>,
    spectra: Spectra,
    /// The labs search just their pins.
    is_exact: bool,
    is_repair: bool,
    is_first_wave: bool,
}

impl Asking {
    fn whole(labs: Vec<u16>, is_exact: bool) -> Asking {
        Asking { labs, spectra: Spectra::ALL, is_exact, is_repair: false, is_first_wave: false }
    }
}

impl PendingBatch {
    pub(super) fn ask_those_due(&mut self, outbox: &mut Outbox) {
        let is_in_turn = |lab| self.first_wave.as_ref().is_none_or(|wave| !wave.holds_back(lab));
        let due = self.labs.iter().filter(|&(standing, lab)| standing.is_due && is_in_turn(lab));
        let mut due = Vec::from_iter(due.map(|(_, lab)| lab));
        due.iter().for_each(|&lab| self.labs[lab].is_due = false);
        due.retain(|&lab| self.labs[lab].tries < MOST_TRIES && !self.labs[lab].is_current());
        if due.is_empty() {
            return;
        }
        let mut thresholds = match self.findings.rounds.is_empty() {
            true => vec![0; self.spectra()],
            false => self.best_thresholds(),
        };
        thresholds.iter_mut().zip(&self.guesses).for_each(|(it, &guess)| *it = guess.max(*it));
        let is_read = self.batch.params.is_read();
        for (is_first_wave, is_exact) in
            [(true, true), (true, false), (false, true), (false, false)]
        {
            let is_of_kind = |lab: &mut u16| {
                // After a read, those that must vouch differ only in their targets.
                is_exact == (is_read || self.labs.has_exact_pin(*lab))
                    && is_first_wave == self.first_wave.as_ref().is_some_and(|it| it.has(*lab))
            };
            let asking = Asking::whole(due.extract_if(.., is_of_kind).collect(), is_exact);
            self.ask(Asking { is_first_wave, ..asking }, &thresholds, outbox);
        }
    }

    /// Asks again for what is unsettled, of the labs that owe no outcome. A guess that is too high so
    /// far is repaired at the last labs too, which are far or late and have no time to be asked twice.
    pub(super) fn repair(&mut self, verdict: &Verdict, outbox: &mut Outbox) {
        let [mut some, mut all, mut vouching] =
            [true, true, false].map(|is_exact| Asking::whole(Vec::new(), is_exact));
        some.spectra = Spectra::NONE;
        let guesses = self.guesses.iter().zip(&verdict.thresholds).zip(0..=u8::MAX);
        let too_high: Spectra =
            guesses.filter(|((guess, kth), _)| guess > kth).map(|it| it.1).collect();
        let is_ahead_of_time = self.was_mostly_heard && too_high != Spectra::NONE;
        for &(lab, mut spectra) in &verdict.unsettled {
            let standing = &self.labs[lab];
            let is_unheard = (standing.tries, standing.awaited) == (1, 1);
            if is_ahead_of_time && is_unheard && self.labs.has_exact_pin(lab) {
                spectra = too_high;
            } else if standing.awaited > 0 || standing.is_due || is_hopeless(standing) {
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
        let Asking { labs, spectra, is_exact, is_repair, is_first_wave } = asking;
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
            is_first_wave,
            params: Arc::new(params),
            targets: targets.into(),
            entries: QuerySubset::all(Arc::new(self.batch.packed.with_thresholds(&sent))),
            word: Default::default(),
        };
        outbox.requests.push((*outbox.last_id, request));
    }
}
