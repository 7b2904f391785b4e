//! The flags that say which labs to search, and which of their deposits.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::BufReader;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use api::{Coverage, SearchRequest};
use serde::Deserialize;

#[derive(clap::Args)]
#[command(next_help_heading = "Labs")]
pub struct LabSelection {
    /// Search only these labs, as in lab-a,lab-b.
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    labs: Option<Vec<String>>,
    /// Search all labs but these.
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    exclude_labs: Option<Vec<String>>,
    /// Search exactly the labs and deposits that an earlier search covered. Give its .json file.
    #[arg(long, value_name = "FILE")]
    as_of: Option<PathBuf>,
    /// Search only the deposits that an earlier search did not cover. Give its .json file.
    #[arg(long, value_name = "FILE")]
    after: Option<PathBuf>,
}

/// What is needed of the output of `search`, or of a gateway's answer.
#[derive(Deserialize)]
struct EarlierSearch {
    coverage: Coverage,
    #[serde(default)]
    batches: Vec<EarlierBatch>,
}

#[derive(Deserialize)]
struct EarlierBatch {
    coverage: Coverage,
}

impl LabSelection {
    /// A request with these options and nothing else.
    pub fn request(&self) -> anyhow::Result<SearchRequest> {
        Ok(SearchRequest {
            labs: self.labs.clone(),
            exclude_labs: self.exclude_labs.clone(),
            as_of: self.as_of.as_deref().map(counts_to_repeat).transpose()?,
            after: self.after.as_deref().map(read).transpose()?.map(|run| run.coverage.covered),
            ..SearchRequest::default()
        })
    }
}

/// An answer lists only members, so it can be complete without a lab that `as_of` names.
pub fn warn_of_former_members(request: &SearchRequest, coverage: &Coverage) {
    let named = request.as_of.iter().flat_map(BTreeMap::keys).map(String::as_str);
    let former: Vec<_> = named
        .filter(|lab| !coverage.covered.contains_key(*lab) && !coverage.missing.contains_key(*lab))
        .collect();
    if !former.is_empty() {
        eprintln!(
            "warning: the hits may differ from the earlier search's, because --as-of names labs \
             that are no longer members: {}",
            former.join(", ")
        );
    }
}

fn counts_to_repeat(path: &Path) -> anyhow::Result<BTreeMap<String, u32>> {
    let EarlierSearch { coverage: Coverage { covered, .. }, batches } = read(path)?;
    ensure!(!covered.is_empty(), "the search in {} covered no lab", path.display());
    let differing = batches.iter().filter(|batch| batch.coverage.covered != covered).count();
    if differing > 0 {
        eprintln!(
            "warning: {differing} of the {} batches in {} covered more than the run as a whole. \
             --as-of searches what all of them covered, so their hits may differ.",
            batches.len(),
            path.display()
        );
    }
    Ok(covered)
}

fn read(path: &Path) -> anyhow::Result<EarlierSearch> {
    let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
    serde_json::from_reader(BufReader::new(file)).with_context(|| {
        format!("{} is not a search's JSON; `search -o FILE.json` writes one", path.display())
    })
}
