//! One batch at its gateway, from the routed request to the answer.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Instant;

use spectra::{Hit, TopK};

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
}

#[derive(Clone, Copy, PartialEq)]
enum Standing {
    Awaited,
    Missing(Reason),
    Covered,
}

pub(crate) struct Inquiry {
    batch: Batch,
    pub cut_off: Instant,
    /// By rank.
    standings: Vec<Standing>,
    awaited: usize,
    tops: Vec<TopK>,
    /// For unheard labs, by rank: the highest score that each could give each spectrum.
    ceilings: Vec<(u16, Vec<u32>)>,
}

impl Inquiry {
    pub fn new(batch: Batch, cut_off: Instant) -> Inquiry {
        let mut standings = vec![Standing::Covered; batch.roster.len()];
        for target in &batch.targets {
            standings[usize::from(target.rank)] = Standing::Awaited;
        }
        let (awaited, tops) = (batch.targets.len(), vec![TopK::default(); batch.pack.len()]);
        Inquiry { batch, cut_off, standings, awaited, tops, ceilings: Vec::new() }
    }

    pub fn ask(&self, id: u64, now: Instant) -> Ask {
        Ask {
            id,
            budget_ms: self.cut_off.saturating_duration_since(now).as_millis() as u32,
            terms: self.batch.terms.clone(),
            targets: self.batch.targets.as_slice().into(),
            probes: Probes::all(self.batch.pack.clone()),
        }
    }

    /// Takes in a reply that a relay has vetted.
    pub fn merge(&mut self, reply: Reply) {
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

    pub fn into_answer(self) -> Answer {
        let missing =
            self.standings.iter().zip(0..=u16::MAX).filter_map(|(standing, rank)| match standing {
                Standing::Awaited => Some((rank, Reason::Deadline)),
                Standing::Missing(reason) => Some((rank, *reason)),
                Standing::Covered => None,
            });
        let hits = self.tops.into_iter().map(|top| without_repeats(top.into_hits()));
        Answer { roster: self.batch.roster, missing: missing.collect(), hits: hits.collect() }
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
