//! What `follow` remembers from round to round, and across restarts.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::{self, Write};
use std::path::Path;

use anyhow::Context;
use api::{Coverage, Hit, SearchAnswer, SearchRequest};
use atomic_write_file::AtomicWriteFile;
use serde::{Deserialize, Serialize};

#[derive(Default, Serialize, Deserialize)]
pub struct State {
    /// By a digest of the batch's spectra and options, so that a changed file is searched again.
    pub batches: BTreeMap<String, Progress>,
    /// Each match so far, as a digest of its spectrum, and its peptide.
    pub reported: BTreeSet<(String, String)>,
}

/// Invariant: `hits` are those of one search of all the deposits in `searched`. A new hit is
/// therefore judged against its rivals in old deposits too.
#[derive(Default, Serialize, Deserialize)]
pub struct Progress {
    /// Lab to its count of deposits. A missing lab keeps its count, and so misses nothing.
    pub searched: BTreeMap<String, u32>,
    /// For each spectrum, and then for each decoy.
    hits: Vec<Vec<Hit>>,
}

impl State {
    pub fn load(path: &Path) -> anyhow::Result<State> {
        let bytes = match fs::read(path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(State::default()),
            read => read.with_context(|| format!("cannot read {}", path.display()))?,
        };
        serde_json::from_slice(&bytes).with_context(|| {
            format!("{} was not written by follow; name another file with --state", path.display())
        })
    }

    /// A crash leaves the old file or the new one.
    pub fn save(&self, path: &Path) -> anyhow::Result<()> {
        let replace = || -> io::Result<()> {
            let mut file = AtomicWriteFile::open(path)?;
            file.write_all(&serde_json::to_vec(self)?)?;
            file.commit()
        };
        replace().with_context(|| {
            format!("cannot write {}; name another file with --state", path.display())
        })
    }
}

impl Progress {
    /// Whether a remembered hit has been withdrawn, or its lab has left. It may have hidden others.
    pub fn is_outdated(&self, coverage: &Coverage) -> bool {
        let has_left = |lab| !coverage.lists(lab) && !coverage.stale_members;
        let is_retired = |hit: &Hit| {
            coverage.retired.get(&hit.lab).is_some_and(|all| all.contains(&hit.deposit))
        };
        self.hits.iter().flatten().any(|hit| is_retired(hit) || has_left(&hit.lab))
    }

    pub fn is_behind(&self, coverage: &Coverage) -> bool {
        coverage.covered.iter().any(|(lab, count)| count > self.searched.get(lab).unwrap_or(&0))
    }

    /// Takes in the answer about the deposits after `searched`, and gives it the best peptides
    /// of old and new together.
    pub fn merge(&mut self, answer: &mut SearchAnswer, request: &SearchRequest) {
        for (lab, &count) in &answer.coverage.covered {
            let searched = self.searched.entry(lab.clone()).or_default();
            // Another gateway may be a moment behind the last one.
            *searched = count.max(*searched);
        }
        self.hits.resize(answer.results.len(), Vec::new());
        for (hits, result) in self.hits.iter_mut().zip(&mut answer.results) {
            client::merge_hits(hits, std::mem::take(&mut result.hits), request);
            result.hits.clone_from(hits);
        }
    }
}
