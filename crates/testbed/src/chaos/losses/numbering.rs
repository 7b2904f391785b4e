//! Which file a number stood for, in a lab that has given numbers again after a loss.
//!
//! Nothing is left unchecked for that reason. Each answer must be exact over one numbering of each
//! lab: the old before the loss, the new from 10 s after it, and either in between.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use super::Loss;
use crate::chaos::withdrawals::Withdrawal;
use crate::checker::{FRESHNESS, Outcome, SentDeposit, SentSearch};

/// For each lab that had a loss, the place of one of its numberings.
pub type Choice = Vec<usize>;

/// Every numbering that each lab has had.
pub struct Numberings<'a> {
    files: &'a [SentDeposit],
    withdrawals: &'a [Withdrawal],
    labs: BTreeMap<&'a str, Vec<Numbering>>,
}

/// One lab's numbers, from one of its losses until the next.
#[derive(Clone)]
struct Numbering {
    during: Range<Duration>,
    /// What the losses before it destroyed.
    forgotten: Vec<Range<Duration>>,
    /// Numbers that files may have had, whose receipts were still to come at the next loss.
    guesses: Vec<(usize, u32)>,
}

impl Numbering {
    fn holds(&self, confirmed: Duration) -> bool {
        confirmed < self.during.end && !self.forgotten.iter().any(|span| span.contains(&confirmed))
    }

    fn receipts(&self, file: usize, sent: &SentDeposit) -> Vec<(Duration, u32)> {
        let guess = self.guesses.iter().find(|guess| guess.0 == file);
        let held = sent.receipts.iter().copied().filter(|receipt| self.holds(receipt.0));
        held.chain(guess.map(|guess| (self.during.end, guess.1))).collect()
    }

    /// A copy for each way in which the files that were under way may have got the free numbers.
    fn with_guesses(self, lab: &str, files: &[SentDeposit]) -> Vec<Numbering> {
        let (mut taken, mut under_way) = (Vec::new(), Vec::new());
        for (file, sent) in files.iter().enumerate().filter(|(_, sent)| sent.lab == lab) {
            match self.receipts(file, sent).first() {
                Some(receipt) => taken.push(receipt.1),
                None if sent.first_sent < self.during.end => under_way.push(file),
                None => {}
            }
        }
        // Each of a lab's two curators has at most one file under way, so these are all the orders.
        let orders = (0..under_way.len().max(1)).map(|first| {
            let in_order = under_way[first..].iter().chain(&under_way[..first]).copied();
            let free = (1..).filter(|number| !taken.contains(number));
            Numbering { guesses: in_order.zip(free).collect(), ..self.clone() }
        });
        orders.collect()
    }
}

impl<'a> Numberings<'a> {
    pub fn new(
        files: &'a [SentDeposit],
        withdrawals: &'a [Withdrawal],
        losses: &'a [Loss],
    ) -> Numberings<'a> {
        let mut labs: BTreeMap<&str, Vec<Numbering>> = BTreeMap::new();
        for Loss { lab, forgotten } in losses {
            let numberings = labs.entry(lab).or_default();
            let mut ended = numberings.pop().unwrap_or(Numbering {
                during: Duration::ZERO..Duration::MAX,
                forgotten: Vec::new(),
                guesses: Vec::new(),
            });
            let mut next = Numbering { during: forgotten.end..Duration::MAX, ..ended.clone() };
            next.forgotten.push(forgotten.clone());
            ended.during.end = forgotten.end;
            numberings.extend(ended.with_guesses(lab, files));
            numberings.push(next);
        }
        Numberings { files, withdrawals, labs }
    }

    /// The numberings that the search may have been answered by. There is at least one.
    pub fn choices(&self, search: &SentSearch) -> Vec<Choice> {
        let mut choices = vec![Choice::new()];
        for (&lab, numberings) in &self.labs {
            let covered = match &search.outcome {
                Outcome::Answer(answer) => answer.coverage.covered.get(lab).copied(),
                _ => None,
            };
            let mut possible: Vec<_> = (0..numberings.len()).rev().collect();
            possible.retain(|&place| {
                let during = &numberings[place].during;
                during.start <= search.finished
                    && search.sent < during.end.saturating_add(FRESHNESS)
            });
            // Numberings that differ only in what the answer does not cover are as good as one.
            possible.dedup_by_key(|place| {
                let Numbering { during, guesses, .. } = &numberings[*place];
                let matter = |count| guesses.iter().filter(move |guess| guess.1 <= count);
                covered.map(|count| (during.start, Vec::from_iter(matter(count))))
            });
            let extend = |choice: Choice| {
                possible.iter().map(move |&place| [&choice[..], &[place]].concat())
            };
            choices = choices.into_iter().flat_map(extend).collect();
        }
        choices
    }

    /// The files and withdrawals, with only the receipts and confirmations that hold under `choice`.
    pub fn records(&self, choice: &Choice) -> (Vec<SentDeposit>, Vec<Withdrawal>) {
        let chosen: BTreeMap<_, _> = (self.labs.iter().zip(choice))
            .map(|((&lab, numberings), &place)| (lab, &numberings[place]))
            .collect();
        let mut files = self.files.to_vec();
        for (file, sent) in files.iter_mut().enumerate() {
            if let Some(numbering) = chosen.get(sent.lab.as_str()) {
                sent.receipts = numbering.receipts(file, sent);
            }
        }
        let renumber = |withdrawal: &Withdrawal| {
            let Some(numbering) = chosen.get(withdrawal.lab.as_str()) else {
                return Some(withdrawal.clone());
            };
            Some(Withdrawal {
                number: files[withdrawal.file].receipts.first()?.1,
                confirmed: withdrawal.confirmed.filter(|&time| numbering.holds(time)),
                ..withdrawal.clone()
            })
        };
        let withdrawals = self.withdrawals.iter().filter_map(renumber).collect();
        (files, withdrawals)
    }
}
