//! The file given with `--as-of` or `--after`, and what the commands say about it.

use std::fs::File;
use std::io::BufReader;
use std::ops::Deref;
use std::path::Path;

use anyhow::{Context, bail, ensure};
use api::{Coverage, SearchRequest};
use client::{Credentials, Gateways};

pub struct EarlierSearch(client::EarlierSearch);

impl Deref for EarlierSearch {
    type Target = client::EarlierSearch;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl EarlierSearch {
    pub fn read_to_repeat(path: &Path) -> anyhow::Result<EarlierSearch> {
        let earlier = read(path)?;
        let covered = &earlier.coverage.covered;
        ensure!(!covered.is_empty(), "the search in {} covered no lab", path.display());
        Ok(EarlierSearch(earlier))
    }

    pub fn read_to_go_on_from(path: &Path) -> anyhow::Result<EarlierSearch> {
        Ok(EarlierSearch(read(path)?.with_variants_as_a_batch()))
    }

    pub fn drop_outdated_counts(
        &self,
        request: &mut SearchRequest,
        credentials: &Credentials,
    ) -> anyhow::Result<()> {
        let warning = ask(credentials, async |it| self.0.drop_outdated_counts(request, &it).await)?;
        warning.iter().for_each(|warning| eprintln!("warning: {warning}"));
        Ok(())
    }

    /// Fails if numbers were given again while the deposits after this search's were being searched.
    pub fn check_counts(
        &self,
        request: &SearchRequest,
        coverage: &Coverage,
        credentials: &Credentials,
    ) -> anyhow::Result<()> {
        match ask(credentials, async |it| self.0.check_counts(request, coverage, &it).await)? {
            Some(failure) => bail!(failure),
            None => Ok(()),
        }
    }

    pub fn warn_of_differences(
        &self,
        request: &SearchRequest,
        coverage: &Coverage,
        credentials: &Credentials,
    ) {
        let causes =
            ask(credentials, async |it| Ok(self.all_differences(request, coverage, &it).await));
        for cause in
            causes.unwrap_or_else(|error| vec![format!("no gateway could be asked: {error}")])
        {
            eprintln!("warning: the hits may differ from the earlier search's, because {cause}");
        }
    }
}

fn read(path: &Path) -> anyhow::Result<client::EarlierSearch> {
    let file = File::open(path).with_context(|| format!("cannot read {}", path.display()))?;
    serde_json::from_reader(BufReader::new(file)).with_context(|| {
        format!("{} is not a search's JSON; `search -o FILE.json` writes one", path.display())
    })
}

fn ask<T>(
    credentials: &Credentials,
    call: impl AsyncFnOnce(Gateways) -> Result<T, client::Error>,
) -> anyhow::Result<T> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    Ok(runtime.block_on(call(Gateways::new(credentials.clone())?))?)
}
