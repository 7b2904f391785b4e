//! One batch at its gateway, from the routed request to the answer.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use spectra::{Hit, TopK};

use crate::wave::FirstWave;
use crate::{Ask, Outcome, Pack, Probes, Reason, Reply, Roster, Target, Terms};

/// A batch, pinned to a view. Members that are not among the targets have no bin in its windows.
pub struct Batch {
    pub terms: Arc<Terms>,
    pub pack: Arc<Pack>,
    pub roster: Roster,
    pub targets: Vec<Target>,
}

#[derive(Debug, PartialEq)]
pub struct Answer {
    pub roster: Roster,
    /// By rank. Every other member is covered, at its count in the roster.
    pub missing: BTreeMap<u16, Reason>,
    /// For each spectrum, the exact top k over the covered labs.
    pub hits: Vec<Vec<Hit>>,
    /// How long nine in ten of its labs took, which a stall or a lost packet seldom changes and a
    /// queue does.
    pub pace: Duration,
}

#[derive(Clone, Copy, PartialEq)]
enum Standing {
    Awaited,
    Missing(Reason),
    Covered,
}

pub(crate) struct Inquiry {
    batch: Batch,
    started: Instant,
    cut_off: Instant,
    first_wave: Option<FirstWave>,
    pace: Option<Duration>,
    /// By rank.
    standings: Vec<Standing>,
    awaited: usize,
    tops: Vec<TopK>,
    /// For unheard labs, by rank: the highest score that each could give each spectrum.
    ceilings: Vec<(u16, Vec<u32>)>,
}

impl Inquiry {
    /// Returns the first ask too. `first_wave` holds ranks, in order; if it is empty, that ask is for
    /// every lab.
    pub fn start(
        id: u64,
        batch: Batch,
        first_wave: Vec<u16>,
        cut_off: Instant,
        now: Instant,
    ) -> (Inquiry, Ask) {
        let mut standings = vec![Standing::Covered; batch.roster.len()];
        for target in &batch.targets {
            standings[usize::from(target.rank)] = Standing::Awaited;
        }
        let inquiry = Inquiry {
            started: now,
            cut_off,
            first_wave: (!first_wave.is_empty()).then(|| FirstWave::new(first_wave, now)),
            pace: None,
            standings,
            awaited: batch.targets.len(),
            tops: vec![TopK::default(); batch.pack.len()],
            ceilings: Vec::new(),
            batch,
        };
        let wave = inquiry.first_wave.as_ref();
        let is_asked = |rank| wave.is_none_or(|wave| wave.holds(rank));
        let ask = inquiry.ask(id, is_asked, inquiry.batch.pack.clone(), now);
        (inquiry, ask)
    }

    /// The ask for all other labs, once the first wave has given what it soon can. Its thresholds
    /// are sound, because the hits behind them never leave the answer.
    pub fn second_wave(&mut self, id: u64, now: Instant) -> Option<Ask> {
        let is_awaited = |rank| self.standings[usize::from(rank)] == Standing::Awaited;
        let first_wave = self.first_wave.take_if(|wave| wave.is_over(is_awaited, now))?;
        let thresholds = self.tops.iter().map(|top| top.threshold(&self.batch.terms.options));
        let pack = Arc::new(self.batch.pack.with_thresholds(thresholds));
        Some(self.ask(id, |rank| !first_wave.holds(rank), pack, now))
    }

    fn ask(&self, id: u64, is_asked: impl Fn(u16) -> bool, pack: Arc<Pack>, now: Instant) -> Ask {
        Ask {
            id,
            budget_ms: self.cut_off.saturating_duration_since(now).as_millis() as u32,
            is_first_wave: self.first_wave.is_some(),
            terms: self.batch.terms.clone(),
            targets: self
                .batch
                .targets
                .iter()
                .copied()
                .filter(|target| is_asked(target.rank))
                .collect(),
            probes: Probes::all(pack),
        }
    }

    /// When the inquiry has something to do even if no reply comes.
    pub fn alarm(&self, now: Instant) -> Instant {
        self.first_wave.as_ref().map_or(self.cut_off, |wave| wave.alarm(now).min(self.cut_off))
    }

    /// Takes in a reply that a relay has vetted.
    pub fn merge(&mut self, reply: Reply, now: Instant) {
        for (number, hit) in reply.hits {
            self.tops[usize::from(number)].offer(hit, &self.batch.terms.options);
        }
        for (rank, outcome) in reply.outcomes {
            match outcome {
                Outcome::Covered => self.stand(rank, Standing::Covered),
                Outcome::Missing(reason) => self.stand(rank, Standing::Missing(reason)),
                Outcome::Late => {}
            }
        }
        self.ceilings.extend(reply.ceilings);
        self.rule_out();
        if self.awaited <= self.batch.targets.len() / 10 {
            self.pace.get_or_insert(now - self.started);
        }
    }

    /// The early stop: covers each unheard lab that cannot beat any spectrum's k-th score. A tie
    /// could win on the lab's name, so only ceilings strictly below count.
    fn rule_out(&mut self) {
        for (rank, ceilings) in std::mem::take(&mut self.ceilings) {
            let thresholds = self.tops.iter().map(|top| top.threshold(&self.batch.terms.options));
            if ceilings.iter().zip(thresholds).all(|(&ceiling, threshold)| ceiling < threshold) {
                self.stand(rank, Standing::Covered);
            } else if self.standings[usize::from(rank)] != Standing::Covered {
                self.ceilings.push((rank, ceilings));
            }
        }
    }

    fn stand(&mut self, rank: u16, standing: Standing) {
        let held = &mut self.standings[usize::from(rank)];
        if *held != Standing::Covered {
            self.awaited -= usize::from(*held == Standing::Awaited);
            *held = standing;
        }
    }

    pub fn is_over(&self, now: Instant) -> bool {
        self.awaited == 0 || self.cut_off <= now
    }

    pub fn into_answer(self, now: Instant) -> Answer {
        let missing =
            self.standings.iter().zip(0..=u16::MAX).filter_map(|(standing, rank)| match standing {
                Standing::Awaited => Some((rank, Reason::Deadline)),
                Standing::Missing(reason) => Some((rank, *reason)),
                Standing::Covered => None,
            });
        let hits = self.tops.into_iter().map(|top| without_repeats(top.into_hits()));
        Answer {
            roster: self.batch.roster,
            missing: missing.collect(),
            hits: hits.collect(),
            pace: self.pace.unwrap_or(now - self.started),
        }
    }
}

/// A lying lab could give one spectrum twice, under two peptides.
fn without_repeats(mut hits: Vec<Hit>) -> Vec<Hit> {
    let identity = |hit: &Hit| (hit.lab, hit.deposit, hit.index);
    for place in (1..hits.len()).rev() {
        if hits[..place].iter().any(|better| identity(better) == identity(&hits[place])) {
            hits.remove(place);
        }
    }
    hits
}
