//! What a lab has lost by going back together with the directory, as a gateway or one of its
//! own nodes can tell.
//!
//! The directory keeps each loss among its sealed records, so that it outlasts further restores.
//! Level 15 has no kind of record for that. So it is written as a [taken name](Revocation::TakenName)
//! that no researcher can have, which older nodes keep and pass on without acting on it.

use std::collections::{BTreeMap, BTreeSet};

use spectra::{History, HistoryHash, LabId};

use crate::{DirectoryError, Era, NewDeposit, Revocation, SealedRevocation, extend_running_hash};

/// No member's name has a space.
const PREFIX: &str = "loss ";
const REMOVAL: &str = "removal";
/// How a refusal for the sake of a lost number begins. Level 15 has no kind of error for it.
const NO_NEW_NUMBER: &str = "it gives no new number";
/// How many removals a message names.
const MAX_NAMED: usize = 5;

/// Something that a gateway or the lab's own node has seen at a lab.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Sighting {
    /// The lab's published deposits began with these.
    Deposits(History),
    /// The deposit of this number was withdrawn or retired.
    Removal(u32),
}

impl Sighting {
    /// So many deposits, of which no hash is known.
    pub fn of_count(deposits: u32) -> Sighting {
        Sighting::Deposits(History { deposits, ..History::default() })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Loss {
    pub lab: LabId,
    /// The one in which it was found, since the same thing can be lost twice. A suspicion names that
    /// of an acceptance which the gateway has heard of only since its sighting, if there is one.
    pub era: Era,
    pub what: Sighting,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, strum::Display, strum::EnumString)]
#[strum(serialize_all = "snake_case")]
pub enum LossMark {
    /// It has not been compared with the lab's records. Only requests and replies have this mark.
    Suspected,
    Found,
    /// The lab has it back.
    Mended,
    /// The lab's curator or the administrator has given it up.
    Accepted,
}

impl Loss {
    pub fn suspected(lab: LabId, what: Sighting) -> (Loss, LossMark) {
        (Loss { lab, era: Era::default(), what }, LossMark::Suspected)
    }

    /// No lab can lack this, so it only asks for the lab's records of losses.
    pub(crate) fn enquiry(lab: LabId) -> (Loss, LossMark) {
        Loss::suspected(lab, Sighting::Deposits(History::default()))
    }

    /// Whether accepting this gives that up too. A gateway that was away may have seen only a part.
    pub(crate) fn includes(self, lab: LabId, what: Sighting) -> bool {
        let is_as_much = match (self.what, what) {
            (Sighting::Deposits(own), Sighting::Deposits(seen)) => own.deposits >= seen.deposits,
            (own, seen) => own == seen,
        };
        self.lab == lab && is_as_much
    }

    pub fn record(self, mark: LossMark) -> Revocation {
        Revocation::TakenName(format!("{PREFIX}{} {mark}", self.text()))
    }

    /// Logs and ledgers depend on it, so it must never change.
    pub fn text(self) -> String {
        let (number, kind) = match self.what {
            Sighting::Deposits(it) => (it.deposits, u64::from_be_bytes(it.hash).to_string()),
            Sighting::Removal(number) => (number, REMOVAL.to_owned()),
        };
        let (lab, era) = (self.lab.0, self.era.number());
        format!("{lab} {era} {number} {kind}")
    }

    pub fn read(record: &Revocation) -> Option<(Loss, LossMark)> {
        let Revocation::TakenName(text) = record else { return None };
        let words = Vec::from_iter(text.strip_prefix(PREFIX)?.split(' '));
        let [lab, era, number, kind, mark] = words[..] else { return None };
        let what = match (number.parse().ok()?, kind) {
            (number, REMOVAL) => Sighting::Removal(number),
            (deposits, hash) => Sighting::Deposits(History {
                deposits,
                hash: hash.parse::<u64>().ok()?.to_be_bytes(),
            }),
        };
        let (lab, era) = (LabId(lab.parse().ok()?), Era::numbered(era.parse().ok()?));
        Some((Loss { lab, era, what }, mark.parse().ok()?))
    }

    pub fn among(all: &[SealedRevocation]) -> impl Iterator<Item = (Loss, LossMark)> {
        all.iter().filter_map(|sealed| Loss::read(&sealed.revocation))
    }

    pub(crate) fn of_lab<T>(all: &BTreeMap<Revocation, T>, lab: LabId) -> Vec<(Loss, LossMark)> {
        // The exclamation mark follows the space.
        let [from, to] =
            [' ', '!'].map(|end| Revocation::TakenName(format!("{PREFIX}{}{end}", lab.0)));
        all.range(from..to).filter_map(|(record, _)| Loss::read(record)).collect()
    }
}

/// Records of losses, which may come in any order.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Losses {
    open: BTreeSet<Loss>,
    closed: BTreeSet<Loss>,
}

impl Extend<(Loss, LossMark)> for Losses {
    fn extend<T: IntoIterator<Item = (Loss, LossMark)>>(&mut self, records: T) {
        for (loss, mark) in records {
            match mark {
                LossMark::Suspected => {}
                LossMark::Found => self.open.extend((!self.closed.contains(&loss)).then_some(loss)),
                LossMark::Mended | LossMark::Accepted => {
                    self.open.remove(&loss);
                    self.closed.insert(loss);
                }
            }
        }
    }
}

impl FromIterator<(Loss, LossMark)> for Losses {
    fn from_iter<T: IntoIterator<Item = (Loss, LossMark)>>(records: T) -> Losses {
        let mut losses = Losses::default();
        losses.extend(records);
        losses
    }
}

impl Losses {
    /// Those that are neither mended nor accepted.
    pub fn open(&self) -> impl Iterator<Item = Loss> {
        self.open.iter().copied()
    }

    /// Those that are mended or accepted.
    pub fn closed(&self) -> impl Iterator<Item = Loss> {
        self.closed.iter().copied()
    }

    pub(crate) fn is_closed(&self, loss: &Loss) -> bool {
        self.closed.contains(loss)
    }

    /// Whether this deposit may have been replaced in what is lost. A later disk would then bring the
    /// replacement back, which knows of no change that was made to the deposit meanwhile.
    pub fn may_hide_replacement_of(&self, number: u32) -> bool {
        self.open().any(|it| it.what == Sighting::Removal(number))
            && self.open().any(|it| matches!(it.what, Sighting::Deposits(_)))
    }

    /// In how many eras the lab was found to have gone back, whatever has become of those losses.
    pub fn setbacks(&self) -> usize {
        BTreeSet::from_iter(self.open.union(&self.closed).map(|loss| loss.era)).len()
    }

    /// How many of these `files` may get the next numbers, after the `count` records that lead to
    /// this running `hash`. Lost numbers go only to files that together give a hash which a gateway
    /// has seen.
    pub fn admitted<'a>(
        &self,
        (count, hash): (u32, [u8; 32]),
        files: impl IntoIterator<Item = &'a NewDeposit>,
    ) -> usize {
        let awaited = Vec::from_iter(self.open().filter_map(|loss| match loss.what {
            Sighting::Deposits(seen) if seen.deposits > count => Some(seen.hash),
            _ => None,
        }));
        if awaited.is_empty() {
            return files.into_iter().count();
        }
        proven_prefix(hash, files, &awaited)
    }

    /// A word that stands for just these open losses.
    pub fn name(&self) -> String {
        let records = Vec::from_iter(self.open().map(|loss| loss.record(LossMark::Found)));
        let bytes = postcard::to_stdvec(&records).expect("a record can be encoded");
        blake3::hash(&bytes).to_hex()[..12].to_owned()
    }

    /// What one lab has lost, in words, if any loss is open.
    pub fn describe(&self) -> Option<String> {
        let (mut highest, mut removals) = (None, BTreeSet::new());
        for loss in self.open() {
            match loss.what {
                Sighting::Deposits(history) => highest = highest.max(Some(history.deposits)),
                Sighting::Removal(number) => removals.extend([number]),
            }
        }
        let mut named = Vec::from_iter(removals.iter().take(MAX_NAMED).map(u32::to_string));
        named.extend((removals.len() > MAX_NAMED).then(|| "...".to_owned()));
        let parts = [
            highest.map(|number| format!("deposits with numbers up to {number}")),
            (!named.is_empty()).then(|| format!("the removal of deposit {}", named.join(", "))),
        ];
        parts.into_iter().flatten().reduce(|first, second| format!("{first}, and {second}"))
    }

    /// What the lab's operator is told.
    pub fn complaint(&self) -> Option<String> {
        self.describe().map(|lost| {
            format!(
                "the lab is damaged: in a restore it has lost {lost}. Start it on a later copy of its \
                 `data_dir`, or run `spectramesh lab settle --accept-loss` and repeat what was lost. Add \
                 `--adopt` if `spectramesh lab deposits` lists the lost files as set aside"
            )
        })
    }
}

/// How many of these `files` lead from a running `hash` to one of the `awaited`. A hash says nothing
/// of a converted run's entries, so no such run proves itself.
pub fn proven_prefix<'a>(
    mut hash: [u8; 32],
    files: impl IntoIterator<Item = &'a NewDeposit>,
    awaited: &[HistoryHash],
) -> usize {
    let plain = files.into_iter().take_while(|it| it.reading.provenance.converted.is_none());
    let proven = (1..).zip(plain).filter(|(_, file)| {
        hash = extend_running_hash(&hash, &file.digest);
        awaited.contains(&History::shorten(&hash))
    });
    proven.fold(0, |_, (length, _)| length)
}

impl DirectoryError {
    pub(crate) fn for_lost_number(losses: &Losses) -> DirectoryError {
        let complaint = losses.complaint().unwrap_or_default();
        DirectoryError::Unavailable(format!("{NO_NEW_NUMBER}, since {complaint}"))
    }

    /// Whether a file was refused only because the next number is kept for a lost one.
    pub fn is_for_lost_number(&self) -> bool {
        matches!(self, DirectoryError::Unavailable(why) if why.contains(NO_NEW_NUMBER))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The files 1 and 2 are lost.
    fn found_in(era: u64) -> Loss {
        let hash = extend_running_hash(&extend_running_hash(&[0; 32], &[1; 32]), &[2; 32]);
        let what = Sighting::Deposits(History { deposits: 2, hash: History::shorten(&hash) });
        Loss { lab: LabId(1), era: Era::numbered(era), what }
    }

    #[test]
    fn lost_numbers_go_only_to_files_that_prove_to_be_the_lost_ones() {
        let file = |byte| {
            let (name, bins) = Default::default();
            NewDeposit { digest: [byte; 32], name, reading: crate::Reading::of(1), bins }
        };
        let losses = Losses::from_iter([(found_in(7), LossMark::Found)]);
        let admitted = |files: &[NewDeposit]| losses.admitted((0, [0; 32]), files);
        assert_eq!(admitted(&[1, 2, 3].map(file)), 2);
        assert_eq!(admitted(&[1, 3, 2].map(file)), 0);
        let mut with_a_run = [1, 2].map(file);
        with_a_run[1].reading.provenance.converted = Some([9; 16]);
        assert_eq!(admitted(&with_a_run), 0);
        assert_eq!(Losses::default().admitted((0, [0; 32]), &with_a_run), 2);
    }

    #[test]
    fn what_is_lost_again_has_another_name() {
        let name = |era| Losses::from_iter([(found_in(era), LossMark::Found)]).name();
        assert!(name(7) == name(7) && name(7) != name(8));
    }

    /// Logs and snapshots hold these texts.
    #[test]
    fn a_record_keeps_its_text_and_belongs_to_one_lab() {
        let texts = [
            "loss 1 7 2 258 found",
            "loss 1 7 3 removal accepted",
            "loss 10 7 3 removal mended",
            "loss",
        ];
        let records = texts.map(|text| Revocation::TakenName(text.into()));
        let own = Loss::of_lab(&BTreeMap::from(records.clone().map(|it| (it, ()))), LabId(1));
        assert_eq!(Vec::from_iter(own.iter().map(|(it, mark)| it.record(*mark))), records[..2]);
        assert!(crate::check_name(texts[0]).is_err());
    }
}
