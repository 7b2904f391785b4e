//! What `follow` remembers from round to round, and across restarts.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, TryLockError};
use std::io;
use std::path::Path;

use anyhow::{Context, ensure};
use api::{Coverage, DepositContexts, Hit, SearchAnswer, SearchRequest, SpectrumResult};
use client::Credentials;
use serde::{Deserialize, Serialize};

use super::sightings::Sighted;

#[derive(Default, Serialize, Deserialize)]
pub struct State {
    /// By a digest of the batch's spectra and options, so that a changed file is searched again.
    pub batches: BTreeMap<String, Progress>,
    /// Each match so far, as a digest of its spectrum, and its peptide. For proteins, a lab and a peptide.
    pub reported: BTreeSet<(String, String)>,
    /// What was covered when the remembered hits were judged. `None` if the hits have changed since.
    pub judged_with: Option<BTreeMap<String, u32>>,
    /// Those of the remembered hits, any of which a later round may print.
    #[serde(default)]
    pub contacts: BTreeMap<String, String>,
    #[serde(default)]
    pub contexts: DepositContexts,
    /// The mesh that all this is about. 0.5.0 did not save it.
    #[serde(default)]
    pub mesh: Mesh,
    /// What is remembered of the other meshes in which the same file was followed.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    elsewhere: Vec<State>,
}

/// A mesh has no name, so it is known by any gateway or token with which it was followed before.
#[derive(Default, Serialize, Deserialize)]
pub struct Mesh {
    /// As they were first given. The batches' keys are made with them.
    pub urls: Vec<String>,
    signs: BTreeSet<String>,
}

/// Invariant: `hits` are those of one search of all the deposits in `searched`. A new hit is
/// therefore judged against its rivals in old deposits too.
#[derive(Default, Serialize, Deserialize)]
pub struct Progress {
    /// Lab to its count of deposits. A missing lab keeps its count, and so misses nothing.
    pub searched: BTreeMap<String, u32>,
    /// An era in which those counts hold.
    pub era: Option<String>,
    /// For each spectrum, and then for each decoy.
    hits: Vec<Vec<Hit>>,
    /// Likewise, the hits from before the batch was started again, of the labs that have not answered
    /// it since. They still rule other matches out, but are not printed.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    rivals: Vec<Vec<Hit>>,
    /// Likewise, a digest of the peaks. By it the rivals follow a spectrum into another batch.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub queries: Vec<String>,
    /// The labs that have not answered since the batch was started again. A hit that is gone may have
    /// hidden the same peptide at one of them, so it stays a rival meanwhile.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    awaited: BTreeSet<String>,
    /// For sightings: by a spectrum's digest and then by lab, where the printed ones were.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub sighted: BTreeMap<String, BTreeMap<String, Sighted>>,
}

impl State {
    /// Keeps other processes from the state at `path` until the result is dropped. The lock is on a
    /// file beside it, since saving replaces the state's own.
    pub fn lock(path: &Path) -> anyhow::Result<File> {
        let real = files::resolve(path).with_context(|| cannot_write(path))?;
        let beside = real.with_added_extension("lock");
        let lock = File::options().append(true).create(true).open(&beside);
        let lock = lock.with_context(|| cannot_write(&beside))?;
        // Some network file systems have no locks, which is no reason to stop.
        ensure!(
            !matches!(lock.try_lock(), Err(TryLockError::WouldBlock)),
            "another follow is using {}; wait for it to end, or name another file with --state",
            path.display()
        );
        Ok(lock)
    }

    pub fn load(path: &Path) -> anyhow::Result<State> {
        let bytes = match fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(State::default()),
            read => read.with_context(|| format!("cannot read {}", path.display()))?,
        };
        serde_json::from_slice(&bytes).with_context(|| {
            format!("{} was not written by follow; name another file with --state", path.display())
        })
    }

    /// Turns to what is remembered of the mesh of these `credentials`. False if that is nothing,
    /// though the state knows another mesh.
    pub fn turn_to(&mut self, Credentials { urls, token, .. }: &Credentials) -> bool {
        let caller =
            blake3::Hash::from(blake3::derive_key("spectramesh follow caller", token.as_bytes()));
        let signs = urls.iter().map(|it| it.trim_end_matches('/').to_owned());
        let signs = BTreeSet::from_iter(signs.chain([caller.to_string()]));
        let mut all = std::mem::take(&mut self.elsewhere);
        all.insert(0, std::mem::take(self));
        let is_it = |it: &State| it.mesh.signs.is_empty() || !it.mesh.signs.is_disjoint(&signs);
        let known = all.iter().position(is_it);
        *self = known.map(|at| all.remove(at)).unwrap_or_default();
        self.elsewhere = all;
        if self.mesh.urls.is_empty() {
            self.mesh.urls.clone_from(urls);
        }
        self.mesh.signs.extend(signs);
        known.is_some()
    }

    /// Keeps only these batches, each of which is a key with the digests of its queries. All are judged
    /// again if any is forgotten, and the hits of that one stay with their queries as rivals.
    pub fn set_batches(&mut self, wanted: BTreeMap<String, Vec<String>>) {
        let (mut rivals, mut awaited) = (BTreeMap::<_, Vec<_>>::new(), BTreeSet::new());
        for (_, mut gone) in self.batches.extract_if(.., |key, _| !wanted.contains_key(key)) {
            gone.start_again();
            awaited.append(&mut gone.awaited);
            for (query, hits) in gone.queries.into_iter().zip(gone.rivals) {
                let known = rivals.entry(query).or_default();
                known.retain(|hit| !hits.contains(hit));
                known.extend(hits);
            }
            self.judged_with = None;
        }
        for (key, queries) in wanted.into_iter().filter(|(_, queries)| !queries.is_empty()) {
            let of_query = |query| rivals.get(query).cloned().unwrap_or_default();
            let new = || Progress {
                rivals: queries.iter().map(of_query).collect(),
                awaited: awaited.clone(),
                ..Progress::default()
            };
            let progress = self.batches.entry(key).or_insert_with(new);
            progress.queries = queries;
        }
    }

    /// Takes the contacts and contexts out of `answer`. The latest word on a deposit holds, even if
    /// it is that its lab is not sure.
    pub fn note_sources(&mut self, answer: &mut SearchAnswer) {
        for hit in answer.results.iter().flat_map(|it| &it.hits) {
            if let Some(known) = self.contexts.get_mut(&hit.lab) {
                known.remove(&hit.deposit.to_string());
            }
        }
        self.contacts.append(&mut answer.contacts);
        api::add_contexts(&mut self.contexts, std::mem::take(&mut answer.deposits));
    }

    pub fn forget_unused_sources(&mut self) {
        let hits = self.batches.values().flat_map(|it| it.hits.iter().flatten());
        let used = BTreeSet::from_iter(hits.map(|hit| (&hit.lab, hit.deposit)));
        self.contacts.retain(|lab, _| used.iter().any(|it| it.0 == lab));
        self.contexts.retain(|lab, known| {
            known.retain(|deposit, _| deposit.parse().is_ok_and(|it| used.contains(&(lab, it))));
            !known.is_empty()
        });
    }

    /// At all labs together.
    pub fn deposits_searched(&self, batch: &str) -> u64 {
        let counts = self.batches.get(batch).into_iter().flat_map(|it| it.searched.values());
        counts.copied().map(u64::from).sum()
    }

    /// A crash leaves the old file or the new one.
    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        files::replace(path, &serde_json::to_vec(self)?, files::Access::AsBefore)
            .with_context(|| cannot_write(path))
    }
}

fn cannot_write(path: &Path) -> String {
    format!("cannot write {}; name another file with --state", path.display())
}

/// It may also be if `coverage` omits its lab's list.
pub fn may_be_retired(hit: &Hit, coverage: &Coverage) -> bool {
    coverage.retired_omitted.contains_key(&hit.lab)
        || coverage.retired.get(&hit.lab).is_some_and(|all| all.contains(&hit.deposit))
}

fn is_lost(hit: &Hit, coverage: &Coverage) -> bool {
    may_be_retired(hit, coverage)
        || coverage.has_taken_out(&hit.lab)
        || coverage.denies_access(&hit.lab)
}

impl Progress {
    /// Whether a remembered hit would be in no search from the start, where it may have hidden
    /// others, or a lab has lost deposits.
    pub fn is_outdated(&self, coverage: &Coverage) -> bool {
        coverage.has_fewer_than(&self.searched) || self.has_lost_a_hit(coverage)
    }

    pub fn has_lost_a_hit(&self, coverage: &Coverage) -> bool {
        self.hits.iter().flatten().any(|hit| is_lost(hit, coverage))
    }

    /// All deposits are to be searched again. Until a lab answers, its hits stay as rivals.
    pub fn start_again(&mut self) {
        self.awaited.extend(std::mem::take(&mut self.searched).into_keys());
        self.rivals.resize(self.rivals.len().max(self.hits.len()), Vec::new());
        for (rivals, hits) in self.rivals.iter_mut().zip(std::mem::take(&mut self.hits)) {
            rivals.extend(hits);
        }
    }

    /// Drops the rivals that an answer with this coverage replaces or ends, and says if there were any.
    pub fn drop_settled_rivals(&mut self, coverage: &Coverage) -> bool {
        self.awaited.retain(|lab| {
            !(coverage.covered.contains_key(lab)
                || coverage.has_taken_out(lab)
                || coverage.denies_access(lab))
        });
        let is_settled = |hit: &Hit| match is_lost(hit, coverage) {
            true => self.awaited.is_empty(),
            false => coverage.covered.contains_key(&hit.lab),
        };
        let has_any = self.rivals.iter().flatten().any(is_settled);
        self.rivals.iter_mut().for_each(|rivals| rivals.retain(|hit| !is_settled(hit)));
        if self.rivals.iter().all(Vec::is_empty) {
            self.rivals.clear();
        }
        has_any
    }

    pub fn is_only_a_rival(&self, hit: &Hit) -> bool {
        !self.searched.contains_key(&hit.lab)
    }

    pub fn labs_with_hits(&self) -> BTreeSet<&str> {
        self.hits.iter().chain(&self.rivals).flatten().map(|hit| hit.lab.as_str()).collect()
    }

    pub fn is_behind(&self, coverage: &Coverage) -> bool {
        coverage.covered.iter().any(|(lab, count)| count > self.searched.get(lab).unwrap_or(&0))
    }

    /// The best peptides of old and new deposits together. Empty before the first search.
    pub fn results(&self, request: &SearchRequest) -> Vec<SpectrumResult> {
        let mut all = self.hits.clone();
        for (hits, rivals) in all.iter_mut().zip(&self.rivals) {
            client::merge_hits(hits, rivals.clone(), request);
        }
        all.into_iter().map(|hits| SpectrumResult { hits, ..Default::default() }).collect()
    }

    /// Takes the hits out of the answer about the deposits after `searched`.
    pub fn merge(&mut self, answer: &mut SearchAnswer, request: &SearchRequest) {
        self.searched.extend(answer.coverage.covered.clone());
        self.era.clone_from(&answer.coverage.era);
        self.hits.resize(answer.results.len(), Vec::new());
        for (hits, result) in self.hits.iter_mut().zip(&mut answer.results) {
            client::merge_hits(hits, std::mem::take(&mut result.hits), request);
        }
    }
}

#[cfg(test)]
mod tests {
    use serde_json::{Value, json};

    use super::*;

    fn is_outdated(covered: Value, missing: Value, declined: Value) -> bool {
        is_outdated_by(json!({"covered": covered, "missing": missing, "declined": declined}))
    }

    /// Two deposits of each lab were searched, and hill has the only hit.
    fn is_outdated_by(now: Value) -> bool {
        let hit = json!({"score": 0.9, "peptide": "PEPK", "charge": 2, "precursor_mz": 235.6,
            "matched_peaks": 4, "lab": "hill", "deposit": 1, "index": 0});
        let progress = json!({"searched": {"hill": 2, "dale": 2}, "hits": [[hit]]});
        let progress: Progress = serde_json::from_value(progress).unwrap();
        progress.is_outdated(&serde_json::from_value(now).unwrap())
    }

    #[test]
    fn a_rival_counts_while_its_lab_is_away_but_not_once_it_is_out_of_searches() {
        let without_hill = |reason, cause: Option<&str>| {
            let declined =
                cause.map(|cause| json!({"cause": cause, "detail": "", "labs": ["hill"]}));
            is_outdated(json!({"dale": 2}), json!({"hill": reason}), json!(declined.as_slice()))
        };
        assert!(!without_hill("stalled", None));
        assert!(!without_hill("declined", Some("budget")));
        assert!(without_hill("declined", Some("access")));
        assert!(without_hill("suspended", None));
    }

    #[test]
    fn a_hit_is_not_trusted_while_the_list_of_its_lab_is_omitted() {
        let omitting = |lab: &str| {
            let omitted = json!({lab: {"count": 1, "version": "1"}});
            let covered = json!({"hill": 2, "dale": 2});
            is_outdated_by(json!({"covered": covered, "missing": {}, "retired_omitted": omitted}))
        };
        assert_eq!(["hill", "dale"].map(omitting), [true, false]);
    }

    #[test]
    fn a_count_that_falls_starts_the_search_again() {
        let with_dale_at =
            |count| is_outdated(json!({"hill": 2, "dale": count}), json!({}), json!([]));
        assert_eq!([1, 2, 3].map(with_dale_at), [true, false, false]);
    }

    #[test]
    fn a_rival_follows_its_spectrum_through_changes_of_the_file_until_its_lab_answers() {
        let hit = json!({"score": 0.9, "peptide": "PEPK", "charge": 2, "precursor_mz": 235.6,
            "matched_peaks": 4, "lab": "hill", "deposit": 1, "index": 0});
        let old = json!({"searched": {"hill": 1}, "hits": [[hit]], "queries": ["first"]});
        let mut state = State::default();
        state.batches.insert("old".into(), serde_json::from_value(old).unwrap());
        for key in ["changed", "changed again"] {
            state.set_batches([(key.into(), vec![key.into(), "first".into()])].into());
        }
        let progress = state.batches.get_mut("changed again").unwrap();
        assert_eq!(json!(progress.rivals), json!([[], [hit]]));
        let with_hill = Coverage { covered: [("hill".into(), 1)].into(), ..Coverage::default() };
        assert!(progress.drop_settled_rivals(&with_hill) && progress.rivals.is_empty());
    }
}
