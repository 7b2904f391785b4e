//! What a gateway has seen of each lab, and whether the directory still has it. No I/O and no clock.
//!
//! Whenever the gateway begins to read the directory anew, all that it has seen is *in doubt*. Most
//! doubts end with the lab's next update. The directory judges the others once the lab has confirmed
//! its records, and until then the gateway does not go by those records.

use std::collections::{BTreeMap, BTreeSet};

use spectra::{History, LabId};

use crate::{AcceptanceNotice, Delta, Era, LabUpdate, Loss, LossMark, Losses, Sighting};

/// What the gateway's file holds: histories, and the removed numbers of each lab in their order.
pub type Memories = (BTreeSet<(LabId, History)>, Vec<(LabId, Vec<u32>)>);

#[derive(Default)]
struct Seen {
    histories: BTreeSet<History>,
    /// In order of retirement.
    removals: Vec<u32>,
}

impl Seen {
    fn add(&mut self, histories: impl IntoIterator<Item = History>, mut removals: Vec<u32>) {
        self.histories.extend(histories);
        remove_all(&mut removals, &self.removals);
        self.removals.extend(removals);
    }

    /// One hash of each cannot tell whether the longer includes the shorter.
    fn may_have_forked(&self) -> bool {
        self.histories.iter().filter(|it| it.deposits > 0).count() > 1
    }

    fn sightings(&self) -> impl Iterator<Item = Sighting> {
        let removals = self.removals.iter().copied().map(Sighting::Removal);
        self.histories.iter().copied().map(Sighting::Deposits).chain(removals)
    }
}

fn remove_all(numbers: &mut Vec<u32>, unwanted: &[u32]) {
    if !numbers.is_empty() {
        let unwanted = BTreeSet::from_iter(unwanted);
        numbers.retain(|number| !unwanted.contains(number));
    }
}

#[derive(Default)]
pub struct Witness {
    latest: BTreeMap<LabId, Seen>,
    doubts: BTreeMap<LabId, Seen>,
    confirmed: BTreeSet<LabId>,
    /// They were doubted when the directory restarted again, and have not been confirmed since. The
    /// gateway may have seen two histories of such a lab, which could vouch for only one.
    unjudged: BTreeSet<LabId>,
    /// They are not confirmed, and the directory has fewer of their deposits than were seen.
    shortened: BTreeSet<LabId>,
    losses: Losses,
    /// The acceptances that it has first heard of after all the sightings that are in doubt.
    accepted_since: Vec<Loss>,
    /// That of the latest page.
    era: Option<Era>,
}

impl Witness {
    pub fn new((histories, removals): Memories, losses: Losses) -> Witness {
        let mut doubts = BTreeMap::<_, Seen>::new();
        histories
            .into_iter()
            .for_each(|(lab, it)| doubts.entry(lab).or_default().add([it], vec![]));
        removals.into_iter().for_each(|(lab, all)| doubts.entry(lab).or_default().add([], all));
        let unjudged = doubts.iter().filter(|it| it.1.may_have_forked()).map(|it| *it.0).collect();
        Witness { doubts, unjudged, losses, ..Witness::default() }
    }

    pub fn memories(&self) -> Memories {
        let all = || self.doubts.iter().chain(&self.latest);
        let histories = all().flat_map(|(lab, seen)| seen.histories.iter().map(|it| (*lab, *it)));
        (histories.collect(), all().map(|(lab, seen)| (*lab, seen.removals.clone())).collect())
    }

    pub fn on_rewind(&mut self) {
        self.unjudged = self.doubted().collect();
        for (lab, seen) in std::mem::take(&mut self.latest) {
            self.accepted_since.retain(|loss| loss.lab != lab);
            let doubts = self.doubts.entry(lab).or_default();
            doubts.add(seen.histories, seen.removals);
            self.unjudged.extend(doubts.may_have_forked().then_some(lab));
        }
        self.confirmed.clear();
        self.shortened.clear();
    }

    /// A lab that is not confirmed must vouch for its counts, so it is pinned to what was seen.
    /// Says whether such a lab has fewer deposits than that, which shows a restore, once in each era.
    pub fn on_page(&mut self, page: &mut Delta) -> bool {
        let is_same_era = self.era.replace(page.cursor.era) == Some(page.cursor.era);
        let was_known = is_same_era && !self.shortened.is_empty();
        let accepted = Loss::among(&page.revocations).filter(|it| it.1 == LossMark::Accepted);
        self.accepted_since.extend(accepted.map(|it| it.0).filter(|it| !self.losses.is_closed(it)));
        self.losses.extend(Loss::among(&page.revocations));
        for lab in &mut page.labs {
            self.note(lab);
            self.shortened.remove(&lab.id);
            let Some(doubts) = self.doubts.get_mut(&lab.id) else { continue };
            let shown = &self.latest[&lab.id];
            doubts.histories.retain(|it| it.deposits > 0 && !shown.histories.contains(it));
            remove_all(&mut doubts.removals, &shown.removals);
            if doubts.sightings().next().is_none() {
                self.doubts.remove(&lab.id);
            } else if !lab.is_confirmed {
                if let Some(longest) = doubts.histories.last() {
                    let is_it = |loss: &Loss| loss.includes(lab.id, Sighting::Deposits(*longest));
                    let is_given_up = lab.revoked || self.accepted_since.iter().any(is_it);
                    if lab.deposits < longest.deposits && !is_given_up {
                        self.shortened.insert(lab.id);
                    }
                    (lab.deposits, lab.history) = (longest.deposits, *longest);
                }
                let mut removals = doubts.removals.clone();
                remove_all(&mut removals, &lab.retired);
                lab.retired.extend(removals);
            }
        }
        for lab in page.labs.iter().filter(|lab| !self.doubts.contains_key(&lab.id)) {
            self.unjudged.remove(&lab.id);
        }
        !was_known && !self.shortened.is_empty()
    }

    /// What was given up makes way for what the lab has had since, as if the directory had been read and
    /// asked then. Otherwise a restore from before the acceptance would bring the same loss back.
    /// Says whether it was news, and later than all that was seen.
    pub fn on_acceptance(&mut self, notice: &AcceptanceNotice) -> bool {
        let is_later = self.era.is_some_and(|era| notice.earlier_eras.contains(&era));
        if !is_later || notice.given_up().all(|loss| self.losses.is_closed(&loss)) {
            return false;
        }
        let (lost_deposits, lost_removals) = (notice.lost_deposits(), notice.lost_removals());
        for seen in [&mut self.latest, &mut self.doubts]
            .into_iter()
            .filter_map(|all| all.get_mut(&notice.lab))
        {
            if seen.histories.last().is_some_and(|longest| longest.deposits <= lost_deposits) {
                seen.histories = [notice.history].into();
            }
            remove_all(&mut seen.removals, &lost_removals);
        }
        self.losses.extend(notice.given_up().map(|loss| (loss, LossMark::Accepted)));
        true
    }

    /// An ordinary restore may lose what is not published, so that is left out.
    fn note(&mut self, lab: &LabUpdate) {
        if lab.is_confirmed || lab.revoked {
            self.unjudged.remove(&lab.id);
        } else if self.confirmed.contains(&lab.id) && self.doubts.contains_key(&lab.id) {
            self.unjudged.insert(lab.id);
        }
        let seen = self.latest.entry(lab.id).or_default();
        if lab.history.deposits == lab.deposits {
            seen.histories = [lab.history].into();
        }
        seen.removals = lab.retired.iter().copied().filter(|&it| it <= lab.deposits).collect();
        match lab.is_confirmed && !lab.revoked {
            true => self.confirmed.insert(lab.id),
            false => self.confirmed.remove(&lab.id),
        };
    }

    /// The labs that must not be covered until the directory has judged them.
    pub fn doubted(&self) -> impl Iterator<Item = LabId> {
        self.to_judge().chain(self.unjudged.iter().copied())
    }

    /// Those of them that the directory can judge now.
    pub(crate) fn to_judge(&self) -> impl Iterator<Item = LabId> {
        self.doubts.keys().copied().filter(|lab| self.confirmed.contains(lab))
    }

    /// The labs that have a loss which is neither mended nor accepted.
    pub fn damaged(&self) -> impl Iterator<Item = LabId> {
        self.losses.open().map(|loss| loss.lab)
    }

    /// What the directory should judge now. An open loss may have been mended.
    pub fn questions(&self) -> Vec<(Loss, LossMark)> {
        let of_lab = |lab| self.doubts[&lab].sightings().map(move |it| self.suspicion(lab, it));
        let open = self.losses.open().filter(|loss| self.confirmed.contains(&loss.lab));
        self.to_judge().flat_map(of_lab).chain(open.map(|loss| (loss, LossMark::Found))).collect()
    }

    fn suspicion(&self, lab: LabId, what: Sighting) -> (Loss, LossMark) {
        let accepted = self.accepted_since.iter().rfind(|loss| loss.includes(lab, what));
        let era = accepted.map(|loss| loss.era).unwrap_or_default();
        (Loss { lab, era, what }, LossMark::Suspected)
    }

    /// A loss ends only by a page, since that brings the lab's mended records too.
    pub fn on_verdicts(&mut self, asked: &[(Loss, LossMark)], reply: &[(Loss, LossMark)]) {
        let open = Vec::from_iter(Losses::from_iter(reply.iter().copied()).open());
        self.losses.extend(open.into_iter().map(|loss| (loss, LossMark::Found)));
        let suspicions = |all: &[(Loss, LossMark)]| {
            let all = all.iter().filter(|(_, mark)| *mark == LossMark::Suspected);
            BTreeSet::from_iter(all.map(|(loss, _)| (loss.lab, loss.what)))
        };
        let judged = &suspicions(asked) - &suspicions(reply);
        self.doubts.retain(|&lab, seen| {
            seen.histories.retain(|&it| !judged.contains(&(lab, Sighting::Deposits(it))));
            seen.removals.retain(|&it| !judged.contains(&(lab, Sighting::Removal(it))));
            seen.sightings().next().is_some()
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn page_with(deposits: u32) -> Delta {
        let lab = LabUpdate {
            id: LabId(0),
            name: String::new(),
            contact: String::new(),
            suspended: false,
            deposits,
            history: History { deposits, hash: History::shorten(&[7; 32]) },
            retired: Vec::new(),
            new_bins: Default::default(),
            is_confirmed: true,
            revoked: false,
        };
        Delta { labs: vec![lab], ..Delta::default() }
    }

    #[test]
    fn a_doubt_outlasts_a_restore_that_forgets_the_lab() {
        let mut witness = Witness::default();
        let pages = [page_with(4), page_with(0), Delta::default(), Delta::default(), page_with(4)];
        let doubted = pages.map(|mut page| {
            witness.on_rewind();
            witness.on_page(&mut page);
            witness.doubted().count()
        });
        assert_eq!(doubted, [0, 1, 1, 1, 0]);
    }

    #[test]
    fn a_doubt_outlasts_a_restore_that_shows_the_first_of_two_histories() {
        let (mut witness, mut other, mut first) = (Witness::default(), page_with(1), page_with(1));
        (other.labs[0].history.hash, first.labs[0].is_confirmed) = ([8; 8], false);
        let doubted = [page_with(1), other, first].map(|mut page| {
            witness.on_rewind();
            witness.on_page(&mut page);
            witness.doubted().count()
        });
        assert_eq!(doubted, [0, 1, 1]);
    }

    #[test]
    fn so_it_does_if_the_lab_has_never_confirmed_the_second() {
        let (mut witness, mut other, mut first) = (Witness::default(), page_with(1), page_with(1));
        (other.labs[0].history.hash, other.labs[0].is_confirmed) = ([8; 8], false);
        first.labs[0].is_confirmed = false;
        let doubted = [page_with(1), other, first].map(|mut page| {
            witness.on_rewind();
            witness.on_page(&mut page);
            witness.doubted().count()
        });
        assert_eq!(doubted, [0, 0, 1]);
    }

    #[test]
    fn a_lab_with_two_histories_is_withheld_whatever_their_lengths_and_after_a_restart() {
        let (mut witness, mut longer, mut first) = (Witness::default(), page_with(3), page_with(2));
        (longer.labs[0].history.hash, longer.labs[0].is_confirmed) = ([8; 8], false);
        first.labs[0].is_confirmed = false;
        for mut page in [page_with(2), longer] {
            witness.on_rewind();
            witness.on_page(&mut page);
        }
        let restarted = Witness::new(witness.memories(), Losses::default());
        for mut witness in [witness, restarted] {
            witness.on_rewind();
            witness.on_page(&mut first.clone());
            assert_eq!((witness.doubted().count(), witness.questions().len()), (1, 0));
            witness.on_page(&mut page_with(2));
            witness.on_verdicts(&witness.questions(), &[]);
            assert_eq!(witness.doubted().count(), 0);
        }
    }

    #[test]
    fn a_lab_that_has_only_been_forgotten_is_pinned_and_not_withheld() {
        let (mut witness, mut empty) = (Witness::default(), page_with(0));
        empty.labs[0].is_confirmed = false;
        for mut page in [page_with(2), empty.clone(), empty] {
            witness.on_rewind();
            witness.on_page(&mut page);
            assert_eq!((witness.doubted().count(), page.labs[0].deposits), (0, 2));
        }
    }
}
