//! Deposits that get a number only if the state against which their lab judged them still holds.
//!
//! A replacement is such a deposit, and its record decides: the deposit that it names has no other
//! successor, and is withdrawn in the step that publishes it. Since level 17.

use std::collections::BTreeSet;

use net::Level;
use serde::{Deserialize, Serialize};
use spectra::{Bins, LabId, ShortDigest};

use super::rules::require;
use super::{Outcome, State};
use crate::{DirectoryError, NewDeposit};

/// What a node's ledger had when it judged an upload. Logs hold this type.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CommitCondition {
    /// The count of the lab's retired deposits, which must not have changed.
    pub retired: u32,
    /// The count of its records. If this is given, no later deposit may have given one too. So
    /// uploads that were compared with the lab's deposits exclude each other, and no others.
    pub records: Option<u32>,
}

/// What a commit asks beyond its [`CommitCondition`]. Logs hold this type. Since level 18.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Proviso {
    /// The links to the deposits whose scans it revives. A further withdrawal closes them.
    pub open: Vec<ShortDigest>,
    /// It stands in for the count of retired deposits, so that unrelated withdrawals outdate nothing.
    pub compared: Option<Compared>,
}

/// The upload was compared with the deposits up to `count`, and has nothing in common with any but
/// the `alike`. Neither those nor a later one may be retired.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Compared {
    pub count: u32,
    pub alike: Vec<u32>,
}

impl Proviso {
    /// Of each list.
    pub const MOST: usize = 1024;

    pub(super) fn longest_list(&self) -> usize {
        self.open.len().max(self.compared.as_ref().map_or(0, |it| it.alike.len()))
    }
}

/// What a replacement has in [`replaces`](spectra::Provenance::replaces). It names the replaced
/// deposit by a hash, since clients can choose digests that begin alike. Its last two bytes count how
/// often that deposit's replacements had been called off, and have their first bit set if it was gone.
/// Stored records have these bytes.
pub fn replacement_link(replaced: &[u8; 32], generation: u16) -> ShortDigest {
    let mut link = spectra::shorten(&blake3::derive_key("spectramesh replaces 1", replaced));
    link[LINK_STEM..].copy_from_slice(&generation.to_be_bytes());
    link
}

/// So many bytes of a link name the replaced deposit.
pub const LINK_STEM: usize = 14;

/// What a lab bars to call off the replacements with this link.
pub fn closing_of(link: &ShortDigest) -> [u8; 32] {
    let start = [&b"\0\0\0\0line17:\0"[..], link].concat();
    let bar = [&start[..], blake3::hash(&start).as_bytes()].concat();
    *bar.first_chunk().expect("the hash alone is so long")
}

impl State {
    /// A deposit that is recorded already is outdated too, since its record may carry another context.
    pub(super) fn commit(
        &mut self,
        id: LabId,
        (condition, proviso): (CommitCondition, Proviso),
        deposit: NewDeposit,
    ) -> Outcome {
        let lab = &self.labs[&id];
        if lab.number_for(&deposit)?.is_some() {
            return Err(DirectoryError::Outdated);
        }
        if deposit.reading.provenance.replaces.is_some_and(|it| self.bars(id, &closing_of(&it))) {
            return Err(DirectoryError::CalledOff);
        }
        let latest = self.last_commits.get(&id).map_or(0, |&it| it.min(lab.count()));
        let has_removed = match &proviso.compared {
            Some(Compared { count, alike }) => {
                lab.retired_set.last().is_some_and(|it| it > count)
                    || alike.iter().any(|it| lab.retired_set.contains(it))
            }
            None => condition.retired as usize != lab.retired.len(),
        };
        if has_removed
            || proviso.open.iter().any(|it| self.bars(id, &closing_of(it)))
            || condition.records.is_some_and(|seen| seen < latest)
        {
            return Err(DirectoryError::Outdated);
        }
        let number = self.record_deposit(id, deposit, false)?;
        self.last_commits.extend(condition.records.map(|_| (id, number)));
        Ok(number)
    }

    /// Records that a lab has given back may have been committed in the history that was lost.
    pub(super) fn note_restored_record(&mut self, id: LabId, number: u32) {
        if self.level() >= Level::THIRD {
            self.last_commits.insert(id, number);
        }
    }

    /// Gateways hear of all this at once, so none counts both a replacement and what it replaces, or
    /// neither. The caller has checked the numbers.
    pub(super) fn retire_and_publish(&mut self, id: LabId, mut retired: Vec<u32>, count: u32) {
        let lab = &self.labs[&id];
        retired.retain(|number| !lab.retired_set.contains(number));
        if retired.is_empty() && count <= lab.published {
            return;
        }
        self.change_lab(id, |lab| {
            for number in retired {
                if !lab.retired_set.contains(&number) {
                    lab.retire(number);
                }
            }
            lab.published = lab.published.max(count);
            Bins::default()
        });
    }

    /// The administrator may retire a replacement while the step that publishes it is on its way.
    pub(super) fn refuse_retired(&self, id: LabId, heirs: &[u32]) -> Result<(), DirectoryError> {
        let is_any_retired = heirs.iter().any(|it| self.labs[&id].retired_set.contains(it));
        if is_any_retired { Err(DirectoryError::Outdated) } else { Ok(()) }
    }

    /// The replacement of a searched deposit that is not among the first `count`, or published.
    fn unpublished_successor(&self, id: LabId, number: u32, count: u32) -> Option<u32> {
        let lab = self.labs.get(&id).filter(|lab| !lab.retired_set.contains(&number))?;
        let stem = replacement_link(&lab.deposits.get(number)?.digest, 0);
        // All replicas have the open records at hand.
        let first = lab.published.max(count).max(lab.deposits.sealed_count()) + 1;
        let successor = (first..=lab.count()).filter_map(|it| lab.deposits.get(it)).find(|new| {
            new.reading.provenance.replaces.is_some_and(|it| it[..LINK_STEM] == stem[..LINK_STEM])
                && !lab.retired_set.contains(&new.number)
        });
        successor.map(|it| it.number)
    }

    /// A withdrawal that a replacement has overtaken waits for the step that publishes that.
    pub(super) fn drop_overtaken(
        &self,
        id: LabId,
        withdrawn: &mut Vec<u32>,
        retired: &[u32],
        count: u32,
    ) {
        if self.labs[&id].confirmed_at.is_none() {
            return;
        }
        // The latest first, since a replacement's own withdrawal may have to wait too.
        let mut due = BTreeSet::new();
        for &old in BTreeSet::from_iter(&*withdrawn).into_iter().rev() {
            let successor = self.unpublished_successor(id, old, count);
            if successor.is_none_or(|new| due.contains(&new) || retired.contains(&new)) {
                due.insert(old);
            }
        }
        withdrawn.retain(|old| due.contains(old));
    }

    /// The administrator would take a run for gone that is about to be searched under a new number.
    pub(super) fn refuse_replaced(&self, id: LabId, number: u32) -> Result<(), DirectoryError> {
        let successor = self.unpublished_successor(id, number, 0);
        let new = successor.unwrap_or(0);
        require(
            successor.is_none(),
            format_args!(
                "deposit {new} is replacing deposit {number}, so nothing was retired; to stop the \
                 hits of that run, retire deposit {new} first, and then this one"
            ),
        )
    }
}

#[cfg(test)]
mod tests {
    use spectra::Provenance;

    use super::*;
    use crate::{Command, LabChange, NewLab, Reading, RecordBasis, Restoration, SealedName};

    const LAB: LabId = LabId(1);

    fn change(state: &mut State, change: LabChange) -> Outcome {
        let command = Command::ForLab { lab: LAB, era: None, change };
        state.check_level_of(&command).and_then(|()| state.apply(command))
    }

    fn file(byte: u8, replaces: Option<ShortDigest>) -> NewDeposit {
        let reading = Reading::new(1, Provenance { replaces, ..Provenance::default() });
        let (name, bins) = (SealedName::default(), Bins::default());
        NewDeposit { digest: [byte; 32], name, reading, bins }
    }

    fn commit(state: &mut State, retired: u32, records: Option<u32>, new: NewDeposit) -> Outcome {
        let condition = CommitCondition { retired, records };
        change(state, LabChange::Commit(RecordBasis::default(), condition, new))
    }

    fn retire(state: &mut State, number: u32) -> Outcome {
        state.apply(Command::RetireDeposit { lab: "hill".into(), number })
    }

    /// The lab has published file 1.
    fn at_level(level: u16) -> State {
        let mut state = State::default();
        let member = NewLab { id: LAB, name: "hill".into(), contact: String::new() };
        state.apply(Command::AddNewLab(member)).unwrap();
        state.apply(Command::SetSealKey(postcard::from_bytes(&[0; 32]).unwrap())).unwrap();
        state.apply(Command::RaiseLevel(level)).unwrap();
        change(&mut state, LabChange::Record(file(1, None))).unwrap();
        change(&mut state, LabChange::Publish(1)).unwrap();
        state
    }

    #[test]
    fn a_commit_needs_its_level() {
        let refusal = commit(&mut at_level(Level::SECOND), 0, None, file(2, None));
        assert!(matches!(refusal, Err(DirectoryError::Invalid(_))));
    }

    #[test]
    fn compared_uploads_exclude_each_other_and_no_plain_one() {
        let state = &mut at_level(Level::THIRD);
        assert_eq!(commit(state, 0, None, file(2, None)), Ok(2));
        assert_eq!(commit(state, 0, Some(1), file(3, None)), Ok(3));
        assert_eq!(commit(state, 0, Some(2), file(4, None)), Err(DirectoryError::Outdated));
        assert_eq!(commit(state, 0, None, file(5, None)), Ok(4));
        assert_eq!(commit(state, 0, Some(4), file(3, None)), Err(DirectoryError::Outdated));
        assert_eq!(commit(state, 0, Some(3), file(4, None)), Ok(5));
    }

    #[test]
    fn a_removal_or_a_restored_record_outdates_a_judgement() {
        let state = &mut at_level(Level::THIRD);
        retire(state, 1).unwrap();
        assert_eq!(commit(state, 0, None, file(2, None)), Err(DirectoryError::Outdated));
        let lost = Restoration { first: 2, deposits: vec![file(3, None)], ..Default::default() };
        change(state, LabChange::Restore(lost, 0)).unwrap();
        assert_eq!(commit(state, 1, Some(1), file(2, None)), Err(DirectoryError::Outdated));
        assert_eq!(commit(state, 1, Some(2), file(2, None)), Ok(3));
    }

    #[test]
    fn a_proviso_needs_its_links_open_and_minds_only_the_deposits_that_it_may_repeat() {
        let with = |state: &mut State, open: &[ShortDigest], count, alike: &[u32], byte| {
            let compared = Some(Compared { count, alike: alike.to_vec() });
            let proviso = Proviso { open: open.to_vec(), compared };
            let (basis, condition) = Default::default();
            change(state, LabChange::commit(basis, condition, proviso, file(byte, None)))
        };
        let refusal = with(&mut at_level(Level::THIRD), &[], 1, &[], 2);
        assert!(matches!(refusal, Err(DirectoryError::Invalid(_))));

        let state = &mut at_level(Level::FOURTH);
        let [closed, open] = [0, 1].map(|it| replacement_link(&[1; 32], it));
        retire(state, 1).unwrap();
        change(state, LabChange::Bar(vec![closing_of(&closed)])).unwrap();
        assert_eq!(with(state, &[], 1, &[1], 2), Err(DirectoryError::Outdated));
        assert_eq!(with(state, &[], 0, &[], 2), Err(DirectoryError::Outdated));
        assert_eq!(with(state, &[open, closed], 1, &[], 2), Err(DirectoryError::Outdated));
        assert_eq!(with(state, &[open], 1, &[], 2), Ok(2));
    }

    #[test]
    fn a_replacement_that_was_called_off_gets_no_number() {
        let state = &mut at_level(Level::THIRD);
        let [first, second] = [0, 1].map(|it| replacement_link(&[1; 32], it));
        change(state, LabChange::Bar(vec![closing_of(&first)])).unwrap();
        assert_eq!(commit(state, 0, Some(1), file(2, Some(first))), Err(DirectoryError::CalledOff));
        assert_eq!(commit(state, 0, Some(1), file(2, Some(second))), Ok(2));
    }

    #[test]
    fn a_retired_replacement_takes_nothing_over() {
        let state = &mut at_level(Level::THIRD);
        commit(state, 0, Some(1), file(2, Some(replacement_link(&[1; 32], 0)))).unwrap();
        retire(state, 2).unwrap();
        let replaced = Restoration { withdrawn: vec![1], ..Default::default() };
        let step = crate::Publication { count: 2, heirs: vec![2] }.with(replaced);
        assert_eq!(change(state, step), Err(DirectoryError::Outdated));
        assert_eq!(state.ledger(LAB, 0).unwrap().retired, [2]);
    }

    #[test]
    fn a_withdrawal_waits_for_the_last_of_several_replacements() {
        let state = &mut at_level(Level::THIRD);
        state.confirm(LAB);
        for old in 1..3 {
            let new = file(old + 1, Some(replacement_link(&[old; 32], 0)));
            commit(state, 0, Some(old.into()), new).unwrap();
        }
        for (withdrawn, gone) in [(vec![1, 2], vec![]), (vec![1, 2, 3], vec![1, 2, 3])] {
            let removal = Restoration { withdrawn, ..Default::default() };
            change(state, LabChange::Restore(removal, 1)).unwrap();
            assert_eq!(state.ledger(LAB, 0).unwrap().retired, gone);
        }
    }

    #[test]
    fn no_page_shows_both_readings_or_neither() {
        let state = &mut at_level(Level::THIRD);
        commit(state, 0, Some(1), file(2, Some(replacement_link(&[1; 32], 0)))).unwrap();
        assert!(retire(state, 1).unwrap_err().to_string().contains("deposit 2 is replacing"));
        let replaced = Restoration { withdrawn: vec![1], confirms: true, ..Default::default() };
        state.confirm(LAB);
        change(state, LabChange::Restore(replaced.clone(), 1)).unwrap();
        assert_eq!(state.ledger(LAB, 0).unwrap().retired, [0; 0]);
        let before = state.revision();
        change(state, LabChange::Restore(replaced, 2)).unwrap();
        let page = state.changes_since(before, 0);
        assert!(page.complete);
        assert_eq!((page.labs[0].deposits, &page.labs[0].retired[..]), (2, &[1][..]));
        assert_eq!(state.ledger(LAB, 0).unwrap().withdrawn, [1]);
    }
}
