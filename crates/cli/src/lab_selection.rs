//! The flags that say which labs to search, and which of their deposits.

use std::path::{Path, PathBuf};

use anyhow::ensure;
use api::SearchRequest;

use crate::earlier_search::EarlierSearch;
use crate::filter_flag::FilterFlag;
use crate::same_file::is_same_file;

#[derive(clap::Args)]
#[command(next_help_heading = "Labs")]
pub struct LabSelection {
    /// Search only these labs, as in lab-a,lab-b.
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    labs: Option<Vec<String>>,
    /// Search all labs but these.
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    exclude_labs: Option<Vec<String>>,
    /// Repeat an earlier search: its labs, its deposits and its options. Give its .json file.
    #[arg(long, value_name = "FILE")]
    as_of: Option<PathBuf>,
    /// Search only the deposits that an earlier search did not cover. Give its .json file.
    #[arg(long, value_name = "FILE")]
    after: Option<PathBuf>,
    #[command(flatten)]
    filter: FilterFlag,
}

impl LabSelection {
    /// Fails if writing `output` would make the same command another search. `may_advance` allows
    /// that for `--after`, where a command that has written its output is never to be repeated.
    pub fn refuse_to_overwrite(&self, output: &Path, may_advance: bool) -> anyhow::Result<()> {
        let after = self.after.as_ref().filter(|_| !may_advance);
        for (flag, input) in [("--as-of", self.as_of.as_ref()), ("--after", after)] {
            ensure!(
                !input.is_some_and(|input| is_same_file(input, output)),
                "{flag} names {}, which this command would overwrite, so it could not be repeated. \
                 Give -o another name, or give {flag} a copy",
                output.display()
            );
        }
        Ok(())
    }

    /// Reads the file given with `--as-of`.
    pub fn search_to_repeat(&self) -> anyhow::Result<Option<EarlierSearch>> {
        self.as_of.as_deref().map(EarlierSearch::read_to_repeat).transpose()
    }

    /// Reads the file given with `--after`.
    pub fn search_to_go_on_from(&self) -> anyhow::Result<Option<EarlierSearch>> {
        self.after.as_deref().map(EarlierSearch::read_to_go_on_from).transpose()
    }

    /// A request with these options, but for `--as-of`, which asks for the contexts of its hits.
    pub fn request(&self, after: Option<&EarlierSearch>) -> SearchRequest {
        SearchRequest {
            labs: self.labs.clone(),
            exclude_labs: self.exclude_labs.clone(),
            after: after.map(|run| run.coverage.covered.clone()),
            filter: self.filter.filter(),
            context: Some(true),
            ..SearchRequest::default()
        }
    }
}
