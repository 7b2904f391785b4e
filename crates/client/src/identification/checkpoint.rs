//! The batches of an unfinished run, so that it can go on without spending labs' budgets again.
//!
//! The first line says which search it is, and each further line is a batch or a check of the filter.
//! Nothing is synced: a line that a crash tore is dropped, and its batch is searched again.

mod resuming;

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, TryLockError};
use std::io::{self, BufRead, BufReader, Read, Seek, SeekFrom, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};

use api::{Assessment, Coverage, IdentifyAnswer, SearchAnswer};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

use crate::changes::{is_outdated, was_restored};
use crate::{FilterNews, FilterWatch, Sources};

/// A batch's file, and how many sound spectra come before it there.
pub type BatchKey = (usize, u32);

pub struct Checkpoint {
    path: PathBuf,
    file: File,
    /// Where in the file each batch is.
    lines: BTreeMap<BatchKey, Range<u64>>,
    /// How many spectra each has. No two of `lines` share one.
    sizes: BTreeMap<BatchKey, u32>,
    /// The batches before this place are from an earlier try.
    resumed_at: u64,
    /// Those of them that are of another era, and whose counts were found to hold in `carried_to`.
    carried_over: BTreeSet<BatchKey>,
    carried_to: Option<String>,
    is_removed: bool,
    /// Those of all hits of this try, which the file does not keep.
    pub sources: Sources,
    filter: FilterWatch,
    /// The batches that are being asked for again, each with the parts of its new answer so far.
    repeats: BTreeMap<BatchKey, Vec<Line>>,
    /// How many of those have kept their earlier answers.
    pub repeated_in_vain: usize,
    /// The labs that have joined or deposited since a batch of an earlier try was searched.
    pub grown_labs: BTreeSet<String>,
}

/// A batch as it is written.
type Line = (BatchKey, SavedAnswer, Vec<Assessment>);

#[derive(Serialize)]
struct SavedAnswer {
    #[serde(flatten)]
    search: SearchAnswer,
    /// Those of rivals and of the decoys' hits too, which are not kept.
    labs_with_hits: BTreeSet<String>,
}

/// The batches of earlier lines that are `outdated` no longer count.
#[derive(Serialize, Deserialize)]
struct FilterCheck {
    watch: FilterWatch,
    outdated: BTreeSet<BatchKey>,
}

impl Checkpoint {
    pub const FILE_NAME: &str = "unfinished.jsonl";

    /// Takes up the folder's checkpoint if it is of the same `search`, and otherwise starts afresh.
    pub fn open(folder: &Path, search: &serde_json::Value) -> io::Result<Checkpoint> {
        let path = folder.join(Self::FILE_NAME);
        let mut file = File::options().read(true).append(true).create(true).open(&path)?;
        // Some network file systems have no locks, which is no reason to stop.
        if let Err(TryLockError::WouldBlock) = file.try_lock() {
            return Err(io::Error::other("another run is writing there; give -o another folder"));
        }
        let (head, mut lines, mut end) = (format!("{search}\n"), BTreeMap::new(), 0);
        let (mut reader, mut line) = (BufReader::new(&file), Vec::new());
        reader.read_until(b'\n', &mut line)?;
        let (mut sizes, mut filter) = (BTreeMap::new(), FilterWatch::default());
        let mut is_sound = line == head.as_bytes();
        while is_sound {
            end += line.len() as u64;
            line.clear();
            reader.read_until(b'\n', &mut line)?;
            if line.ends_with(b"}\n")
                && let Ok(FilterCheck { watch, outdated }) = serde_json::from_slice(&line)
            {
                lines.retain(|key, _| !outdated.contains(key));
                filter = watch;
                continue;
            }
            let batch = parse(&line).ok().filter(|_| line.ends_with(b"\n"));
            is_sound = batch.is_some();
            if let Some((key, answer)) = batch {
                make_way(&mut lines, &mut sizes, key, &answer.assessments);
                lines.insert(key, end..end + line.len() as u64);
            }
        }
        file.set_len(end)?;
        if end == 0 {
            file.write_all(head.as_bytes())?;
        }
        let mut checkpoint = Checkpoint {
            path,
            file,
            lines,
            sizes,
            resumed_at: end,
            carried_over: BTreeSet::new(),
            carried_to: None,
            is_removed: false,
            sources: Sources::default(),
            filter,
            repeats: BTreeMap::new(),
            repeated_in_vain: 0,
            grown_labs: BTreeSet::new(),
        };
        checkpoint.filter.resume(checkpoint.most_covered(&[])?);
        Ok(checkpoint)
    }

    /// It means nothing for a run without a filter.
    pub fn filter(&self) -> &FilterWatch {
        &self.filter
    }

    /// Forgets the batches that searched a lab at which the filter now keeps other deposits, and says
    /// how many. Call it before the first batch of each try, and after the last.
    pub fn forget_corrected(&mut self, news: FilterNews) -> io::Result<usize> {
        self.filter.expect(&self.most_covered(&[])?);
        let (corrected, mut outdated) = (self.filter.note(news), BTreeSet::new());
        for (key, batch) in self.lines.keys().zip(self.coverages()) {
            outdated
                .extend(batch?.covered.keys().any(|lab| corrected.contains(lab)).then_some(*key));
        }
        self.lines.retain(|key, _| !outdated.contains(key));
        let check = FilterCheck { watch: self.filter.clone(), outdated };
        self.file.write_all(format!("{}\n", serde_json::to_string(&check)?).as_bytes())?;
        Ok(check.outdated.len())
    }

    pub fn done(&self) -> BTreeSet<BatchKey> {
        self.lines.keys().copied().collect()
    }

    /// How many spectra each batch that is done has.
    pub fn sizes(&self) -> BTreeMap<BatchKey, u32> {
        self.lines.keys().map(|key| (*key, self.sizes[key])).collect()
    }

    /// Of each spectrum's hits, only that of its best match is kept. A batch that was
    /// [asked for again](Self::ask_again) may keep its earlier answer. `sources` are those of all
    /// its hits, and of its decoys'.
    pub fn add(
        &mut self,
        key: BatchKey,
        mut answer: IdentifyAnswer,
        sources: Sources,
    ) -> io::Result<()> {
        for (result, assessment) in answer.search.results.iter_mut().zip(&answer.assessments) {
            let best =
                assessment.target.as_ref().map(|best| result.hits.swap_remove(best.rank - 1));
            // A warning names the labs of these.
            result.hits.retain(|hit| identify::names_no_peptide(&hit.peptide));
            result.hits.dedup_by(|one, other| one.lab == other.lab);
            result.hits.splice(..0, best);
        }
        let saved = SavedAnswer { search: answer.search, labs_with_hits: sources.labs() };
        self.sources.add(sources);
        let lines = self.weigh_repeat((key, saved, answer.assessments))?;
        lines.iter().try_for_each(|line| self.append(line))
    }

    fn append(&mut self, batch: &Line) -> io::Result<()> {
        let (key, _, ref assessments) = *batch;
        make_way(&mut self.lines, &mut self.sizes, key, assessments);
        let mut line = serde_json::to_vec(batch)?;
        line.push(b'\n');
        self.file.write_all(&line)?;
        let end = self.file.stream_position()?;
        self.lines.insert(key, end - line.len() as u64..end);
        self.carried_over.remove(&key);
        Ok(())
    }

    /// Takes into the era of `now` the batches of earlier tries for which `still_holds` says that
    /// their numbers mean the same there.
    pub async fn carry_over<Failure: From<io::Error>>(
        &mut self,
        now: &Coverage,
        still_holds: impl AsyncFn(&Coverage) -> Result<bool, Failure>,
    ) -> Result<(), Failure> {
        self.carried_over.clear();
        let (mut carried_over, mut last) = (BTreeSet::new(), None);
        for ((key, place), batch) in self.lines.iter().zip(self.coverages()) {
            let searched = batch?;
            if place.start >= self.resumed_at || searched.era == now.era {
                continue;
            }
            // Most batches have the coverage of the one before.
            let holds = match last {
                Some((coverage, holds)) if coverage == searched => holds,
                _ => has_comparable_lists(&searched, now) && still_holds(&searched).await?,
            };
            carried_over.extend(holds.then_some(*key));
            last = Some((searched, holds));
        }
        (self.carried_over, self.carried_to) = (carried_over, now.era.clone());
        Ok(())
    }

    /// Forgets the batches that searched what has been taken away since, and says how many.
    ///
    /// Their best hits alone cannot tell: a rival or a decoy's match may have come from there too.
    pub fn forget_outdated(&mut self, now: Coverage) -> io::Result<usize> {
        let outdated = self.outdated(now, is_outdated)?;
        self.lines.retain(|key, _| outdated.binary_search(key).is_err());
        Ok(outdated.len())
    }

    /// Whether any hit may have been taken away. Those of earlier tries may be from any deposit.
    pub fn has_lost_a_hit(&self, now: Coverage) -> io::Result<bool> {
        Ok(!self.outdated(now, |batch, now| self.sources.has_lost_one(batch, now))?.is_empty())
    }

    /// `judge` is asked about the batches of this try.
    fn outdated(
        &self,
        mut now: Coverage,
        judge: impl Fn(&Coverage, &Coverage) -> bool,
    ) -> io::Result<Vec<BatchKey>> {
        // A lab that is missing now lists no retirements, but a later batch may have seen them.
        for batch in self.coverages() {
            now.merge_retired(&batch?);
        }
        let mut outdated = Vec::new();
        for ((key, place), batch) in self.lines.iter().zip(self.coverages()) {
            let searched = batch?;
            // Within one try, it is only a gateway that lags.
            let is_lost = match place.start < self.resumed_at {
                true => was_restored(&searched, &now) || is_outdated(&searched, &now),
                false => judge(&searched, &now),
            };
            outdated.extend(is_lost.then_some(*key));
        }
        Ok(outdated)
    }

    /// The labs whose lists `now` omits, and without which some batch would pass for outdated.
    /// `other` has the coverages of batches that are not kept here.
    pub fn labs_in_doubt(
        &self,
        other: &[Coverage],
        now: &Coverage,
    ) -> io::Result<BTreeSet<String>> {
        let mut labs = BTreeSet::new();
        for batch in self.coverages().chain(other.iter().cloned().map(Ok)) {
            let searched = batch?;
            let omitted = now.retired_omitted.keys();
            labs.extend(omitted.filter(|lab| searched.may_have_lost_deposits(lab, now)).cloned());
        }
        Ok(labs)
    }

    /// The labs of which some batch, here or among the `other`, has searched a deposit.
    pub fn searched_labs(&self, other: &[Coverage]) -> io::Result<BTreeSet<String>> {
        Ok(self.most_covered(other)?.into_keys().collect())
    }

    /// The same labs, each with the most deposits that a batch has covered.
    fn most_covered(&self, other: &[Coverage]) -> io::Result<BTreeMap<String, u32>> {
        let mut labs = BTreeMap::new();
        for batch in self.coverages().chain(other.iter().cloned().map(Ok)) {
            for (lab, deposits) in batch?.covered.into_iter().filter(|(_, deposits)| *deposits > 0)
            {
                let most = labs.entry(lab).or_default();
                *most = deposits.max(*most);
            }
        }
        Ok(labs)
    }

    /// In the order of the run's files.
    pub fn batches(&self) -> impl Iterator<Item = io::Result<IdentifyAnswer>> {
        self.lines.iter().map(|(key, place)| {
            let mut batch = parse(&self.read(place)?)?.1;
            self.update_era(key, &mut batch.search.coverage);
            Ok(batch)
        })
    }

    /// Those of [`Checkpoint::batches`], at a fraction of the cost.
    fn coverages(&self) -> impl Iterator<Item = io::Result<Coverage>> {
        #[derive(Deserialize)]
        struct Answer {
            coverage: Coverage,
        }
        self.lines.iter().map(|(key, place)| {
            let (IgnoredAny, Answer { mut coverage }, IgnoredAny) =
                serde_json::from_slice(&self.read(place)?)?;
            self.update_era(key, &mut coverage);
            Ok(coverage)
        })
    }

    fn read(&self, place: &Range<u64>) -> io::Result<Vec<u8>> {
        let mut line = vec![0; (place.end - place.start) as usize];
        (&self.file).seek(SeekFrom::Start(place.start))?;
        (&self.file).read_exact(&mut line).map(|()| line)
    }

    fn update_era(&self, key: &BatchKey, coverage: &mut Coverage) {
        if self.carried_over.contains(key) {
            coverage.era.clone_from(&self.carried_to);
        }
    }

    pub fn remove(mut self) -> io::Result<()> {
        self.is_removed = true;
        fs::remove_file(&self.path)
    }
}

/// A checkpoint without a batch is of no use to anybody.
impl Drop for Checkpoint {
    fn drop(&mut self) {
        if self.lines.is_empty() && !self.is_removed {
            let _ = fs::remove_file(&self.path);
        }
    }
}

/// A later try may cut its batches elsewhere, so a batch replaces all that share a spectrum with it.
fn make_way(
    lines: &mut BTreeMap<BatchKey, Range<u64>>,
    sizes: &mut BTreeMap<BatchKey, u32>,
    (file, first): BatchKey,
    assessments: &[Assessment],
) {
    let size = assessments.len() as u32;
    while let Some((&key, _)) = (sizes.range((file, 0)..(file, first + size)).next_back())
        .filter(|((_, start), spectra)| start + *spectra > first)
    {
        lines.remove(&key);
        sizes.remove(&key);
    }
    sizes.insert((file, first), size);
}

/// A restore may have shortened a list of retired deposits, so its length tells nothing any more.
fn has_comparable_lists(batch: &Coverage, now: &Coverage) -> bool {
    batch.covered.keys().filter(|lab| now.covered.contains_key(*lab)).all(|lab| {
        let [then, now] = [batch, now].map(|it| it.retired_omitted.get(lab).map(|it| &it.version));
        then == now
    })
}

fn parse(line: &[u8]) -> serde_json::Result<(BatchKey, IdentifyAnswer)> {
    let (key, search, assessments) = serde_json::from_slice(line)?;
    Ok((key, IdentifyAnswer { search, assessments }))
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    fn answer(deposits: u32) -> IdentifyAnswer {
        let coverage = json!({"covered": {"hill": deposits}, "missing": {}});
        let answer =
            json!({"status": "complete", "coverage": coverage, "results": [], "assessments": []});
        serde_json::from_value(answer).unwrap()
    }

    #[test]
    fn a_torn_batch_is_searched_again_and_another_search_starts_afresh() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join(Checkpoint::FILE_NAME);
        let open = |search: &str| Checkpoint::open(folder.path(), &json!(search));
        let mut first = open("run").unwrap();
        first.add((0, 100), answer(1), Sources::default()).unwrap();
        first.add((0, 0), answer(2), Sources::default()).unwrap();
        assert!(open("run").is_err());
        first.file.set_len(path.metadata().unwrap().len() - 1).unwrap();
        drop(first);

        let mut second = open("run").unwrap();
        assert_eq!(second.done(), [(0, 100)].into());
        second.add((0, 0), answer(3), Sources::default()).unwrap();
        assert_eq!(Vec::from_iter(second.batches().map(Result::unwrap)), [answer(3), answer(1)]);
        drop(second);

        assert!(open("other run").unwrap().done().is_empty());
        assert!(!path.exists());
    }

    #[test]
    fn a_batch_replaces_those_of_an_earlier_try_that_share_a_spectrum_with_it() {
        let of_size = |size| {
            let assessment = serde_json::from_value(json!({"verdict": "no_hit"})).unwrap();
            IdentifyAnswer { assessments: vec![assessment; size], ..answer(1) }
        };
        let folder = tempfile::tempdir().unwrap();
        let open = || Checkpoint::open(folder.path(), &json!("run")).unwrap();
        let mut first = open();
        for (key, size) in
            [((0, 0), 50), ((0, 50), 50), ((0, 100), 50), ((0, 150), 9), ((1, 70), 5)]
        {
            first.add(key, of_size(size), Sources::default()).unwrap();
        }
        first.add((0, 70), of_size(80), Sources::default()).unwrap();
        let left = [((0, 0), 50), ((0, 70), 80), ((0, 150), 9), ((1, 70), 5)].into();
        assert_eq!(first.sizes(), left);
        drop(first);
        assert_eq!(open().sizes(), left);
    }

    #[test]
    fn a_resumed_run_forgets_a_batch_whose_deposits_a_restore_has_lost() {
        let folder = tempfile::tempdir().unwrap();
        let open = || Checkpoint::open(folder.path(), &json!("run")).unwrap();
        let mut first = open();
        first.add((0, 0), answer(3), Sources::default()).unwrap();
        first.add((0, 100), answer(1), Sources::default()).unwrap();
        drop(first);
        let mut second = open();
        assert_eq!(second.forget_outdated(answer(1).search.coverage).unwrap(), 1);
        assert_eq!(second.done(), [(0, 100)].into());
        let regrown = Coverage { era: Some("later".to_owned()), ..answer(3).search.coverage };
        assert_eq!(second.forget_outdated(regrown).unwrap(), 1);
    }

    #[tokio::test]
    async fn a_resumed_run_keeps_the_batches_of_another_era_whose_numbers_hold() {
        let folder = tempfile::tempdir().unwrap();
        let open = || Checkpoint::open(folder.path(), &json!("run")).unwrap();
        let mut first = open();
        first.add((0, 0), answer(3), Sources::default()).unwrap();
        first.add((0, 100), answer(2), Sources::default()).unwrap();
        drop(first);
        let mut second = open();
        let now = Coverage { era: Some("later".to_owned()), ..answer(3).search.coverage };
        let two_are_kept = async |then: &Coverage| io::Result::Ok(then.covered["hill"] <= 2);
        second.carry_over(&now, two_are_kept).await.unwrap();
        assert_eq!(second.forget_outdated(now.clone()).unwrap(), 1);
        assert_eq!(second.done(), [(0, 100)].into());
        assert_eq!(second.batches().next().unwrap().unwrap().search.coverage.era, now.era);
    }

    #[test]
    fn a_batch_is_forgotten_when_a_list_that_answers_omit_has_grown() {
        let omitting = |count: usize| {
            let (mut batch, version) = (answer(30_000), count.to_string());
            let list = api::OmittedList { count, version };
            batch.search.coverage.retired_omitted.insert("hill".to_owned(), list);
            batch
        };
        let folder = tempfile::tempdir().unwrap();
        let mut checkpoint = Checkpoint::open(folder.path(), &json!("run")).unwrap();
        checkpoint.add((0, 0), omitting(20_000), Sources::default()).unwrap();
        checkpoint.add((0, 100), omitting(20_001), Sources::default()).unwrap();
        let missing = json!({"covered": {}, "missing": {"hill": "stalled"}});
        checkpoint.forget_outdated(serde_json::from_value(missing).unwrap()).unwrap();
        assert_eq!(checkpoint.done(), [(0, 100)].into());
        assert_eq!(checkpoint.forget_outdated(omitting(20_001).search.coverage).unwrap(), 0);
        assert_eq!(checkpoint.forget_outdated(omitting(20_002).search.coverage).unwrap(), 1);
    }

    #[test]
    fn a_batch_is_outdated_once_something_that_it_searched_is_taken_away() {
        let coverage = |covered, missing, retired| {
            let coverage = json!({"covered": covered, "missing": missing, "retired": retired});
            serde_json::from_value::<Coverage>(coverage).unwrap()
        };
        let batch = coverage(json!({"hill": 2}), json!({}), json!({"hill": [1]}));
        let retiring = |all: &[u32]| coverage(json!({"hill": 3}), json!({}), json!({"hill": all}));
        let missing = |labs| coverage(json!({}), labs, json!({}));
        assert!(!is_outdated(&batch, &retiring(&[1, 3])));
        assert!(!is_outdated(&batch, &missing(json!({"hill": "stalled"}))));
        assert!(is_outdated(&batch, &retiring(&[1, 2])));
        assert!(is_outdated(&batch, &missing(json!({"hill": "suspended"}))));
        assert!(is_outdated(&batch, &missing(json!({}))));
    }

    #[test]
    fn a_batch_that_is_asked_for_again_is_replaced_only_if_no_part_lacks_a_lab_with_its_matches() {
        let from = |lab: &str, size| -> IdentifyAnswer {
            let hit = json!({"score": 0.9, "peptide": "PEPK", "charge": 2, "precursor_mz": 235.6,
                "matched_peaks": 4, "lab": lab, "deposit": 1, "index": 0});
            let answer = json!({"status": "partial", "coverage": {"covered": {lab: 1}, "missing": {},
                "stale_members": true}, "results": [{"id": "", "hits": [hit]}],
                "assessments": vec![json!({"verdict": "no_hit"}); size]});
            serde_json::from_value(answer).unwrap()
        };
        for (first_part, batches) in [("hill", 2), ("dale", 1)] {
            let folder = tempfile::tempdir().unwrap();
            let mut checkpoint = Checkpoint::open(folder.path(), &json!("run")).unwrap();
            // The hit is no spectrum's best match, so only its lab is kept.
            let (earlier, mut sources) = (from("hill", 100), Sources::default());
            sources.note(&earlier.search.results);
            checkpoint.add((0, 0), earlier, sources).unwrap();
            checkpoint.ask_again(|_| true).unwrap();
            checkpoint.add((0, 0), from(first_part, 50), Sources::default()).unwrap();
            checkpoint.add((0, 50), from("hill", 50), Sources::default()).unwrap();
            assert_eq!(
                (checkpoint.done().len(), checkpoint.sizes().values().sum()),
                (batches, 100u32)
            );
        }
    }
}
