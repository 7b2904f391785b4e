//! The replies to one batch, and the one rule that says what they prove.
//!
//! A reply has the top k over its labs, among the hits that reach its request's thresholds. It
//! *settles* a spectrum for those labs unless it could be hiding a hit of the answer. That is so if
//!
//! - its threshold was above the answer's k-th score,
//! - it had a bar above that score, and the answer lacks the bar's peptide or has it below the bar, or
//! - it has a *void* hit that reaches that score, and a void hit is among the k best of all replies.
//!   A hit is void if its lab is not covered, or its deposit has been retired since it was asked for.
//!
//! A lab is covered once every spectrum is settled for it. Nothing else is assumed of a threshold,
//! a bar or a pin, so a wrong one costs a second request, and never a right answer.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::{BitAnd, BitOr};

use spectra::{HitRef, SearchOptions};

use super::held_replies::HeldReplies;
use super::standings::{Pins, Standings};
use super::thresholds::Limits;
use crate::protocol::count::form_bytes;
use crate::protocol::packed_batch::EntryMask;
use crate::{BatchParams, ByContext, Count, Forms, Hits, Reply};

/// Beyond so many hits, the replies of each round are kept as one.
const MAX_HITS_APART: usize = 1 << 17;

/// Some of a batch's spectra, by their numbers.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Spectra(EntryMask);

impl Spectra {
    pub const NONE: Spectra = Spectra([0; _]);
    pub const ALL: Spectra = Spectra([u64::MAX; _]);

    pub fn contains(self, number: u8) -> bool {
        self.0[usize::from(number / 64)] >> (number % 64) & 1 == 1
    }
}

impl FromIterator<u8> for Spectra {
    fn from_iter<Numbers: IntoIterator<Item = u8>>(numbers: Numbers) -> Spectra {
        let mut words = EntryMask::default();
        numbers.into_iter().for_each(|it| words[usize::from(it / 64)] |= 1 << (it % 64));
        Spectra(words)
    }
}

impl BitAnd for Spectra {
    type Output = Spectra;

    fn bitand(self, other: Spectra) -> Spectra {
        Spectra(std::array::from_fn(|word| self.0[word] & other.0[word]))
    }
}

impl BitOr for Spectra {
    type Output = Spectra;

    fn bitor(self, other: Spectra) -> Spectra {
        Spectra(std::array::from_fn(|word| self.0[word] | other.0[word]))
    }
}

/// One request of the gateway.
pub(super) struct Round {
    pub fanout: u64,
    pub pins: Pins,
    pub is_tentative: bool,
    pub requires_lease: bool,
    pub is_repair: bool,
    pub limits: Limits,
    /// It asks only labs whose hits may become bars. Beside another lab's, the lack of a hit would
    /// show that the other has a better one.
    pub is_public: bool,
    /// By ordinal: whether the lab has had an outcome.
    pub is_heard: Vec<bool>,
}

/// One reply.
struct Part {
    round: usize,
    /// Each lab, with the deposits that it has searched.
    covers: Vec<(u16, u32)>,
    /// Labs whose hits here may be of other files than the answer's.
    disowned: Vec<u16>,
    hits: Hits,
}

/// The highest score that an unheard lab could give each spectrum.
struct Ceilings {
    round: usize,
    lab: u16,
    scores: Vec<u32>,
}

#[derive(Default)]
pub(super) struct Findings {
    pub rounds: Vec<Round>,
    parts: Vec<Part>,
    ceilings: Vec<Ceilings>,
    /// The top k of the first so many parts, void hits included.
    best: (Hits, usize),
    /// Each with the number of retirements that it leaves out.
    counts: BTreeMap<u16, (usize, Count)>,
    form_bytes: usize,
    context_bytes: usize,
}

/// What the replies prove.
pub(super) struct Verdict {
    /// The top k without void hits, if there were any to take out.
    cleaned: Option<Hits>,
    /// The k-th score of each spectrum.
    pub thresholds: Vec<u32>,
    /// The labs for which some spectra are not settled, in order.
    pub unsettled: Vec<(u16, Spectra)>,
    /// Those of them that have replied, and were given up.
    dropped: Vec<u16>,
}

impl Findings {
    pub fn held_with(&self, reply: &Reply) -> HeldReplies {
        let hits: usize = self.parts.iter().map(|part| part.hits.byte_count()).sum();
        let counts = self.form_bytes.min(Forms::MAX_BYTES_OF_ANSWER)
            + self.context_bytes.min(ByContext::MAX_BYTES_OF_ANSWER);
        HeldReplies {
            hits: hits + self.best.0.byte_count() + reply.hits.byte_count(),
            counts: counts + form_bytes(&reply.counts),
            new_labs: reply.outcomes.len(),
        }
    }

    /// Keeps a reply, which `covers` some labs at so many deposits, and others that are `disowned`.
    pub fn add(
        &mut self,
        round: usize,
        reply: Reply,
        (covers, disowned): (Vec<(u16, u32)>, Vec<u16>),
        options: &SearchOptions,
    ) {
        let ceilings = reply.ceilings.into_iter();
        self.ceilings.extend(ceilings.map(|(lab, scores)| Ceilings { round, lab, scores }));
        for (lab, count) in reply.counts.into_iter().filter(|(lab, _)| !disowned.contains(lab)) {
            self.add_count(lab, self.rounds[round].pins[lab].retired.len(), count);
        }
        if !covers.is_empty() {
            self.parts.push(Part { round, covers, disowned, hits: reply.hits });
        }
        if self.parts.iter().map(|part| part.hits.len()).sum::<usize>() > MAX_HITS_APART {
            self.fuse(round, options);
        }
    }

    fn add_count(&mut self, lab: u16, retired: usize, mut count: Count) {
        let kept = self.counts.entry(lab).or_default();
        if (retired, count.through, count.spectra) > (kept.0, kept.1.through, kept.1.spectra) {
            self.form_bytes += count.forms.byte_count();
            self.context_bytes += count.by_context.byte_count();
            if self.form_bytes > Forms::MAX_BYTES_OF_ANSWER {
                count.forms = Forms::default();
            }
            if self.context_bytes > ByContext::MAX_BYTES_OF_ANSWER {
                count.by_context = ByContext::default();
            }
            *kept = (retired, count);
        }
    }

    /// Merges a round's replies, as a relay might have.
    fn fuse(&mut self, round: usize, options: &SearchOptions) {
        let own = Vec::from_iter(self.parts.extract_if(.., |part| part.round == round));
        self.parts.push(Part {
            round,
            covers: own.iter().flat_map(|part| &part.covers).copied().collect(),
            disowned: own.iter().flat_map(|part| &part.disowned).copied().collect(),
            hits: Hits::top_k(own.iter().map(|part| &part.hits), options),
        });
        let Part { covers, disowned, .. } = self.parts.last_mut().expect("it was just added");
        covers.retain(|(lab, _)| !disowned.contains(lab));
        self.best = Default::default();
    }

    /// Voids all that has been heard of these labs, which are in order.
    pub fn disown(&mut self, labs: &[u16]) {
        let is_meant = |lab: &u16| labs.binary_search(lab).is_ok();
        for Part { covers, disowned, .. } in self.parts.iter_mut().filter(|_| !labs.is_empty()) {
            disowned.extend(covers.extract_if(.., |(lab, _)| is_meant(lab)).map(|(lab, _)| lab));
        }
        self.counts.retain(|lab, _| !is_meant(lab));
    }

    /// A pin has no version of the contexts, so a filter may have let a deposit into one reply of a
    /// lab and kept it out of another. Of these `labs`, that voids the reply which was asked for first.
    pub fn disown_other_contexts(&mut self, labs: &[u16], params: &BatchParams) {
        if labs.is_empty() {
            return;
        }
        let (labs, mut void) = (BTreeSet::from_iter(labs), BTreeSet::new());
        let mut hits_by_lab = BTreeMap::<_, Vec<_>>::new();
        for (place, part) in self.parts.iter().enumerate() {
            for (number, hit) in part.hits.iter().filter(|(_, hit)| labs.contains(&hit.lab)) {
                hits_by_lab.entry(hit.lab).or_default().push((place, usize::from(number), hit));
            }
        }
        for (place, part) in self.parts.iter().enumerate() {
            let round = &self.rounds[part.round];
            let kth =
                LazyCell::new(|| part.hits.thresholds(params.spectra.into(), &params.options));
            for &(lab, searched) in &part.covers {
                let all = hits_by_lab.get(&lab).into_iter().flatten();
                let own = all.clone().filter(|(of, ..)| *of == place);
                let shown = BTreeSet::from_iter(own.map(|(.., hit)| hit.deposit));
                let lacking = all.filter(|&&(other, number, hit)| {
                    hit.score >= round.limits.thresholds[number].max(kth[number])
                        && hit.deposit <= searched
                        && !shown.contains(&hit.deposit)
                        && !is_retired(&round.pins, hit)
                        && !self.parts[other].disowned.contains(&lab)
                });
                let first =
                    |other: usize| (part.round, place).min((self.parts[other].round, other));
                void.extend(lacking.map(|&(other, ..)| (first(other).1, lab)));
            }
        }
        for (place, lab) in void {
            self.parts[place].covers.retain(|(covered, _)| *covered != lab);
            self.parts[place].disowned.push(lab);
        }
    }

    pub fn labs_with_ceilings(&self) -> usize {
        self.ceilings.len()
    }

    /// The top k of all hits so far, whether or not they will stay.
    pub fn best(&mut self, options: &SearchOptions) -> &Hits {
        let (best, merged) = &self.best;
        if *merged < self.parts.len() {
            let lists = self.parts[*merged..].iter().map(|part| &part.hits).chain([best]);
            self.best = (Hits::top_k(lists, options), self.parts.len());
        }
        &self.best.0
    }

    /// The hits of each reply that the `verdict` does not hold to be void.
    pub fn sound_hits(&self, verdict: &Verdict, labs: &Standings) -> Vec<Hits> {
        self.without_void(self.parts.iter(), labs, &verdict.dropped)
    }

    /// The hits of each reply to a public round that are not void by now.
    pub fn public_hits(&self, labs: &Standings) -> Vec<Hits> {
        let public = self.parts.iter().filter(|part| self.rounds[part.round].is_public);
        self.without_void(public, labs, &[])
    }

    fn is_void(&self, part: &Part, hit: HitRef, labs: &Standings, dropped: &[u16]) -> bool {
        // A lab that keeps sending hits which its pin forbids must not make others repeat their work.
        is_out(hit.lab, labs, dropped)
            || part.disowned.contains(&hit.lab)
            || is_retired(&labs.pins, hit) && !is_retired(&self.rounds[part.round].pins, hit)
    }

    fn without_void<'a>(
        &self,
        parts: impl Iterator<Item = &'a Part>,
        labs: &Standings,
        dropped: &[u16],
    ) -> Vec<Hits> {
        let clean = |part: &Part| {
            part.hits.filter_map(|n, hit| (!self.is_void(part, hit, labs, dropped)).then_some(n))
        };
        parts.map(clean).collect()
    }

    /// The verdict on an answer with the hits of all labs that are current and not `dropped`.
    pub fn verify(&mut self, labs: &Standings, dropped: &[u16], params: &BatchParams) -> Verdict {
        let best = self.best(&params.options).iter();
        let void =
            best.filter(|&(_, hit)| is_out(hit.lab, labs, dropped) || is_retired(&labs.pins, hit));
        let mut tainted = Spectra::from_iter(void.map(|(number, _)| number));
        // Such a hit may pass for the twin of a sound one, and so be missing from the best.
        if self.parts.iter().any(|part| !part.disowned.is_empty()) {
            tainted = Spectra::ALL;
        }
        let cleaned = (tainted != Spectra::NONE).then(|| {
            Hits::top_k(self.without_void(self.parts.iter(), labs, dropped).iter(), &params.options)
        });
        let hits = cleaned.as_ref().unwrap_or(&self.best.0);
        let thresholds = hits.thresholds(params.spectra.into(), &params.options);

        let start = |is_spared| if is_spared { Spectra::NONE } else { Spectra::ALL };
        let mut open = Vec::from_iter(labs.iter().map(|(lab, _)| start(lab.is_spared())));
        let too_high = self.rounds.iter().map(|it| unproven(&it.limits, hits, &thresholds));
        let too_high = Vec::from_iter(too_high);
        for part in &self.parts {
            let round = &self.rounds[part.round];
            let hits = part.hits.iter().take_while(|_| cleaned.is_some());
            let hiding = hits.filter(|&(n, hit)| {
                tainted.contains(n)
                    && hit.score >= thresholds[usize::from(n)]
                    && self.is_void(part, hit, labs, dropped)
            });
            let doubted = too_high[part.round] | hiding.map(|(number, _)| number).collect();
            // Nothing can be taken out of a count.
            let is_outdated = |lab| {
                params.work.is_lookup()
                    && round.pins[lab].retired.len() != labs.pins[lab].retired.len()
            };
            for &(lab, deposits) in &part.covers {
                if labs[lab].is_served_by(deposits) && !is_outdated(lab) {
                    open[usize::from(lab)] = open[usize::from(lab)] & doubted;
                }
            }
        }
        for &Ceilings { round: place, lab, ref scores } in &self.ceilings {
            if labs[lab].is_served_by(self.rounds[place].pins[lab].deposits)
                && labs[lab].first_round as usize <= place
            {
                // A tie could win on the lab's name, so only a ceiling strictly below counts.
                let all = scores.iter().zip(&thresholds).zip(0..=u8::MAX);
                let doubted = all.filter(|((score, kth), _)| score >= kth).map(|it| it.1).collect();
                open[usize::from(lab)] = open[usize::from(lab)] & doubted;
            }
        }
        dropped.iter().for_each(|&lab| open[usize::from(lab)] = Spectra::ALL);
        let unsettled = (0..=u16::MAX).zip(open).filter(|&(_, open)| open != Spectra::NONE);
        Verdict { cleaned, thresholds, unsettled: unsettled.collect(), dropped: dropped.into() }
    }

    /// The hits and the counts of the labs that the latest `verdict` covers.
    pub fn into_results(self, verdict: Verdict, pins: &Pins) -> (Hits, BTreeMap<u16, Count>) {
        let is_covered = |lab| verdict.unsettled.binary_search_by_key(&lab, |it| it.0).is_err();
        let counts = self.counts.into_iter().filter_map(|(lab, (retired, count))| {
            (is_covered(lab) && retired == pins[lab].retired.len()).then_some((lab, count))
        });
        let counts = counts.collect();
        (verdict.cleaned.unwrap_or(self.best.0), counts)
    }
}

/// The spectra for which these `limits` could hide a hit from an `answer` with these k-th scores.
fn unproven(Limits { thresholds, bars }: &Limits, answer: &Hits, kth: &[u32]) -> Spectra {
    let asked = thresholds.iter().zip(kth).zip(0..=u8::MAX);
    let too_high = asked.filter(|((asked, kth), _)| asked > kth).map(|(_, number)| number);
    let mut rest = answer.iter().peekable();
    let unmet = bars.iter().filter(|&(number, bar)| {
        while rest.next_if(|&(of, _)| of < number).is_some() {}
        let mut own = rest.clone().take_while(|&(of, _)| of == number);
        bar.score > kth[usize::from(number)]
            && !own.any(|(_, hit)| hit.peptide == bar.peptide && hit.score >= bar.score)
    });
    too_high.chain(unmet.map(|(number, _)| number)).collect()
}

fn is_out(lab: u16, labs: &Standings, dropped: &[u16]) -> bool {
    !labs[lab].is_current() || dropped.binary_search(&lab).is_ok()
}

fn is_retired(pins: &Pins, hit: HitRef) -> bool {
    pins[hit.lab].retired.contains(&hit.deposit)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ContextShare;

    #[test]
    fn too_many_contexts_cost_no_lab_its_forms() {
        let context = &"x".repeat(ByContext::MAX_BYTES - 100);
        let by_context =
            ByContext::of([ContextShare { deposit: 1, context, spectra: vec![(0, 1)] }]);
        let count = Count { by_context, ..Count::of_forms([(&b"PEPK"[..], 1)]) };
        let mut findings = Findings::default();
        (0..40).for_each(|lab| findings.add_count(lab, 0, count.clone()));
        assert!(findings.counts.values().all(|(_, kept)| kept.forms == count.forms));
        assert_eq!(findings.counts.values().filter(|(_, kept)| *kept == count).count(), 32);
    }
}
