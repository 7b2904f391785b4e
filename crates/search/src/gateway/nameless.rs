//! Searches that want no hit whose label names no peptide, such as `X[INFO:17]`.
//!
//! Labs of 0.4.0 took such entries, and every tier counts each as a peptide of its own. So they can
//! push other labs' hits out of a merged reply. That reply then counts for nothing, and a lab that
//! has sent such a hit is asked in a request of its own, from whose reply they can be taken out.
//!
//! The answer is the top k of the named hits among each lab's own top k.

use std::collections::BTreeSet;

use spectra::SearchOptions;

use crate::{MAX_QUERY_ENTRIES, Outcome, Reply};

/// Tells the labels that name no peptide. This crate cannot read a label.
pub type IsNameless = fn(&[u8]) -> bool;

/// What one batch knows of nameless hits. Labs are given by ordinal.
#[derive(Default)]
pub(super) struct Nameless {
    /// Each of these is asked alone.
    pub apart: BTreeSet<u16>,
    /// These have sent such a hit for this batch.
    pub senders: BTreeSet<u16>,
}

impl Nameless {
    /// Takes the nameless hits out of `reply`. False if they may have hidden another lab's. Also
    /// false if its request `had_bars`, which let a lab go beyond its own top k.
    pub fn sift(
        &mut self,
        reply: &mut Reply,
        test: IsNameless,
        had_bars: bool,
        options: &SearchOptions,
    ) -> bool {
        let (mut counts, mut spoilt) = ([0; MAX_QUERY_ENTRIES], BTreeSet::new());
        for (number, hit) in reply.hits.iter() {
            counts[usize::from(number)] += 1;
            if test(hit.peptide) {
                spoilt.insert(usize::from(number));
                self.senders.insert(hit.lab);
                self.apart.insert(hit.lab);
            }
        }
        if spoilt.is_empty() {
            return true;
        }
        reply.hits = reply.hits.filter_map(|number, hit| (!test(hit.peptide)).then_some(number));
        let labs = reply.outcomes.iter().filter(|(_, outcome)| *outcome == Outcome::Covered);
        let has_room = |&number: &usize| counts[number] < usize::from(options.k);
        !had_bars && (labs.count() == 1 || spoilt.iter().all(has_room))
    }
}
