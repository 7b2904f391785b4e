//! The flags that say which labs to search, and which of their deposits.

use std::path::PathBuf;

use api::SearchRequest;

use crate::earlier_search::EarlierSearch;
use crate::filter_flag::FilterFlag;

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
    /// Reads the file given with `--as-of`.
    pub fn search_to_repeat(&self) -> anyhow::Result<Option<EarlierSearch>> {
        self.as_of.as_deref().map(EarlierSearch::read_to_repeat).transpose()
    }

    /// Reads the file given with `--after`.
    pub fn search_to_go_on_from(&self) -> anyhow::Result<Option<EarlierSearch>> {
        self.after.as_deref().map(EarlierSearch::read).transpose()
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
