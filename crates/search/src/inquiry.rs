//! One batch at its gateway, from the routed request to the answer.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crate::hits::Pile;
use crate::wave::FirstWave;
use crate::{Ask, Batch, Hits, Outcome, Pace, Pack, Probes, Reason, Reply, Roster};

#[derive(Debug, PartialEq)]
pub struct Answer {
    pub roster: Roster,
    /// By rank. Every other member is covered, at its count in the roster.
    pub missing: BTreeMap<u16, Reason>,
    /// The exact top k over the covered labs: by spectrum, and then best first.
    pub hits: Hits,
    /// Absent if the batch concerned too few labs to say anything about the whole mesh.
    pub pace: Option<Pace>,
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
    /// How long all its labs but the stragglers took.
    taken: Option<Duration>,
    backed_up: usize,
    /// By rank.
    standings: Vec<Standing>,
    awaited: usize,
    /// Labs that gave up for want of time. They were quick about it, which says nothing good.
    out_of_time: usize,
    hits: Pile,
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
        for &(rank, reason) in &batch.left_out {
            standings[usize::from(rank)] = Standing::Missing(reason);
        }
        let inquiry = Inquiry {
            started: now,
            cut_off,
            first_wave: (!first_wave.is_empty()).then(|| FirstWave::new(first_wave, now)),
            taken: None,
            backed_up: 0,
            out_of_time: 0,
            standings,
            awaited: batch.targets.len(),
            hits: Pile::default(),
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
        let thresholds = self.thresholds();
        let pack = Arc::new(self.batch.pack.with_thresholds(&thresholds));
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
        self.hits.add(reply.hits, &self.batch.terms.options);
        for (rank, outcome) in reply.outcomes {
            match outcome {
                Outcome::Covered => self.stand(rank, Standing::Covered),
                Outcome::Missing(reason) => self.stand(rank, Standing::Missing(reason)),
                Outcome::Late => {}
            }
        }
        self.backed_up += usize::from(reply.backed_up);
        self.ceilings.extend(reply.ceilings);
        // While a lab without ceilings is awaited, the answer could not go yet anyway.
        if self.awaited <= self.ceilings.len() {
            self.rule_out();
        }
        if self.awaited + self.out_of_time <= self.stragglers() {
            self.taken.get_or_insert(now - self.started);
        }
    }

    /// The early stop: covers each unheard lab that cannot beat any spectrum's k-th score. A tie
    /// could win on the lab's name, so only ceilings strictly below count.
    fn rule_out(&mut self) {
        self.ceilings.retain(|(rank, _)| self.standings[usize::from(*rank)] != Standing::Covered);
        if self.ceilings.is_empty() {
            return;
        }
        let thresholds = self.thresholds();
        for (rank, ceilings) in std::mem::take(&mut self.ceilings) {
            if ceilings.iter().zip(&thresholds).all(|(ceiling, threshold)| ceiling < threshold) {
                self.stand(rank, Standing::Covered);
            } else {
                self.ceilings.push((rank, ceilings));
            }
        }
    }

    fn thresholds(&mut self) -> Vec<u32> {
        self.hits.thresholds(self.batch.pack.len(), &self.batch.terms.options)
    }

    fn stand(&mut self, rank: u16, standing: Standing) {
        let held = &mut self.standings[usize::from(rank)];
        if *held != Standing::Covered {
            self.awaited -= usize::from(*held == Standing::Awaited);
            self.out_of_time += usize::from(standing == Standing::Missing(Reason::Deadline));
            *held = standing;
        }
    }

    fn pace(&self) -> Option<Pace> {
        let is_overloaded = |standing: &&Standing| {
            matches!(
                standing,
                Standing::Awaited | Standing::Missing(Reason::Overloaded | Reason::Deadline)
            )
        };
        let overloaded = self.backed_up + self.standings.iter().filter(is_overloaded).count();
        let labs = self.batch.roster.len();
        // A lab declines at once, however busy it is, so that says nothing either way.
        let declines =
            |standing: &&Standing| matches!(standing, Standing::Missing(Reason::Declined(_)));
        let searching = self.batch.targets.len() - self.standings.iter().filter(declines).count();
        (searching > self.stragglers()).then(|| Pace {
            taken: self.taken.unwrap_or(self.cut_off - self.started),
            // One lab among several is never a reason to refuse.
            overloaded_share: overloaded.saturating_sub((labs > 1).into()).min(labs) as f64
                / labs as f64,
        })
    }

    /// How many slow labs say nothing of the whole mesh's load.
    fn stragglers(&self) -> usize {
        self.batch.roster.len() / 2
    }

    pub fn is_over(&self, now: Instant) -> bool {
        self.awaited == 0 || self.cut_off <= now
    }

    pub fn into_answer(mut self) -> Answer {
        self.rule_out();
        let missing =
            self.standings.iter().zip(0..=u16::MAX).filter_map(|(standing, rank)| match standing {
                Standing::Awaited => Some((rank, Reason::Deadline)),
                Standing::Missing(reason) => Some((rank, *reason)),
                Standing::Covered => None,
            });
        self.hits.merge(&self.batch.terms.options);
        let pace = self.pace();
        Answer {
            roster: self.batch.roster,
            missing: missing.collect(),
            hits: self.hits.take(&self.batch.terms.options),
            pace,
        }
    }
}
