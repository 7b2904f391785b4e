//! A gateway's reading of the directory, page after page.
//!
//! A page names retired deposits by number, and a gateway holds retirements by digest, so it could
//! not correct a page that lacks one. In a new era it therefore gives them back before it reads on.
//! The directory may be unable to find a number, for want of a file of the lab's records. That
//! retirement is then *unplaced*: its lab must not be searched, and the others go on.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use spectra::LabId;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::{
    Census, Cursor, Delta, DirectoryClient, DirectoryError, HeldRevocations, Revocation,
    SealedRevocation,
};

/// Retirements hold up the first page of an era for no longer than this.
const PATIENCE: Duration = Duration::from_secs(2);
const PAUSE_AFTER_FAILURE: Duration = Duration::from_secs(1);

/// The directory's changes, and the labs of which it lacks a retirement that the reader holds.
pub struct ChangeFeed {
    directory: DirectoryClient,
    held: Arc<HeldRevocations>,
    cursor: Cursor,
    /// The labs and the retirements in the pages up to the cursor.
    labs: BTreeSet<LabId>,
    listed: BTreeSet<Revocation>,
    unplaced: Vec<SealedRevocation>,
    unconfirmed: BTreeSet<LabId>,
    /// Ends once the directory has taken all the unplaced.
    giving_back: JoinSet<()>,
}

impl ChangeFeed {
    pub fn new(directory: DirectoryClient, held: Arc<HeldRevocations>) -> ChangeFeed {
        let (cursor, labs, listed, unplaced, giving_back) = Default::default();
        let unconfirmed = BTreeSet::new();
        ChangeFeed { directory, held, cursor, labs, listed, unplaced, unconfirmed, giving_back }
    }

    /// After [`DirectoryError::Rewound`], the pages start from the beginning.
    pub async fn next_page(&mut self) -> Result<Delta, DirectoryError> {
        let mut era = self.cursor.era;
        loop {
            while self.giving_back.try_join_next().is_some() {}
            let is_all_taken = self.giving_back.is_empty();
            let page = self.directory.changes_since(self.cursor).await;
            if page == Err(DirectoryError::Rewound) {
                (self.cursor, self.labs, self.listed) = Default::default();
            }
            let page = page?;
            let is_new_era = std::mem::replace(&mut era, page.cursor.era) != page.cursor.era;
            if is_new_era && self.give_back_what_is_missing(&page) {
                let _ = timeout(PATIENCE, self.giving_back.join_next()).await;
                continue;
            }
            self.pass(&page);
            // An earlier page may have the retirement, and not yet the change of its lab.
            if page.complete {
                self.unplaced.retain(|one| !is_all_taken && !self.listed.contains(&one.revocation));
            }
            return Ok(page);
        }
    }

    /// A read that may overlap others, once the last page has come. Its page must be
    /// [taken](Self::take). Only [`next_page`](Self::next_page) ends the wait for a retirement.
    pub fn glance(
        &self,
        through: DirectoryClient,
    ) -> Option<impl Future<Output = Option<Delta>> + use<>> {
        let cursor = self.cursor;
        self.unplaced.is_empty().then_some(async move { through.glance(cursor).await })
    }

    /// The news in such a page, unless it is of another era.
    pub fn take(&mut self, page: Delta) -> Option<Delta> {
        if page.cursor.era != self.cursor.era {
            return None;
        }
        if page.cursor.revision <= self.cursor.revision {
            return Some(Delta { cursor: self.cursor, complete: true, ..Delta::default() });
        }
        self.pass(&page);
        Some(page)
    }

    /// As of the last page.
    pub fn census(&self) -> Census {
        Census { cursor: self.cursor, labs: self.labs.len() }
    }

    fn pass(&mut self, page: &Delta) {
        self.cursor = page.cursor;
        self.held.end_foreign_exclusions(page.cursor.era, &page.revocations);
        self.labs.extend(page.labs.iter().map(|lab| lab.id));
        for lab in &page.labs {
            match lab.is_confirmed {
                true => self.unconfirmed.remove(&lab.id),
                false => self.unconfirmed.insert(lab.id),
            };
        }
        let retirements = page.revocations.iter().filter(|one| {
            retired_at(one).is_some() || matches!(one.revocation, Revocation::Unplaced(_))
        });
        self.listed.extend(retirements.map(|one| one.revocation.clone()));
    }

    /// The labs that must not be searched, as of the last page.
    pub fn unplaced_labs(&self) -> BTreeSet<LabId> {
        let unnumbered = self
            .unconfirmed
            .iter()
            .copied()
            .filter(|lab| self.listed.contains(&Revocation::Unplaced(*lab)));
        self.unplaced.iter().filter_map(retired_at).chain(unnumbered).collect()
    }

    /// Begins that, and says whether anything is missing.
    fn give_back_what_is_missing(&mut self, page: &Delta) -> bool {
        let in_page = if page.complete { &page.revocations[..] } else { &[] };
        let mut missing = self.held.missing_from(in_page);
        missing.retain(|one| retired_at(one).is_some() && !self.listed.contains(&one.revocation));
        self.unplaced = missing.clone();
        self.giving_back = JoinSet::new();
        if missing.is_empty() {
            return false;
        }
        let directory = self.directory.clone();
        self.giving_back.spawn(async move {
            while let Err(error) = directory.give_back(&missing).await {
                tracing::warn!(%error, "cannot give back a retirement, so its lab is not searched");
                sleep(PAUSE_AFTER_FAILURE).await;
            }
        });
        true
    }
}

fn retired_at(sealed: &SealedRevocation) -> Option<LabId> {
    sealed.revocation.retired_at()
}
