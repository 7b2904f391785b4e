//! Gives a gateway's [`Witness`] its file and its calls of the directory.
//!
//! What it has seen is on its disk, so it may restart before, during or after a restore.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use spectra::LabId;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use crate::storage::file;
use crate::{AcceptanceNotice, Delta, DirectoryClient, HeldRevocations, LossMark, Witness};

/// Between two writes, and between two calls about the same labs.
const PAUSE: Duration = Duration::from_secs(1);
/// A page waits for so long for the verdicts on its labs, or else until the directory answers at all.
/// The labs that have none are missing from answers.
const PATIENCE: Duration = Duration::from_secs(1);

#[derive(Clone)]
pub struct SeenHistories(watch::Sender<Seen>, DirectoryClient);

struct Seen {
    witness: Witness,
    /// The labs that are in doubt and can be judged, as of the last complete page.
    due: BTreeSet<LabId>,
}

/// The labs that must not be covered.
pub struct Withheld {
    pub unproven: BTreeSet<LabId>,
    pub damaged: BTreeSet<LabId>,
}

impl SeenHistories {
    /// Neither a damaged file nor a disk that fails stops the gateway.
    pub fn start(
        data_dir: &Path,
        directory: DirectoryClient,
        held: &HeldRevocations,
    ) -> SeenHistories {
        let path = data_dir.join("histories");
        let bytes = file::read_if_present(&path).unwrap_or_default();
        let mut records = file::body(&bytes).map(|(_, body)| body).unwrap_or_default();
        // Release 0.3.0 wrote only the first.
        let histories = file::take_record(&mut records).unwrap_or_default();
        let removals = file::take_record(&mut records).unwrap_or_default();
        let witness = Witness::new((histories, removals), held.losses());
        let seen = watch::Sender::new(Seen { witness, due: BTreeSet::new() });
        tokio::spawn(keep_saved(path, seen.subscribe()));
        tokio::spawn(keep_asking(directory.clone(), seen.clone()));
        SeenHistories(seen, directory)
    }

    pub fn on_rewind(&self) {
        self.0.send_modify(|seen| {
            seen.witness.on_rewind();
            seen.due.clear();
        });
    }

    /// Its records are kept too, so that the acceptance does not pass for a new one after a restart.
    pub async fn on_acceptance(&self, notice: &AcceptanceNotice, held: &Arc<HeldRevocations>) {
        if self.0.send_if_modified(|seen| seen.witness.on_acceptance(notice)) {
            held.merge(&notice.records);
            held.save().await;
        }
    }

    /// The `unplaced` labs are not judged, since a retirement of theirs is still being given back.
    pub async fn on_page(&self, page: &mut Delta, unplaced: BTreeSet<LabId>) -> Withheld {
        let (mut new, mut has_gone_back) = (BTreeSet::new(), false);
        self.0.send_if_modified(|Seen { witness, due }| {
            has_gone_back = witness.on_page(page);
            if page.complete {
                let before =
                    std::mem::replace(due, &BTreeSet::from_iter(witness.to_judge()) - &unplaced);
                new = &*due - &before;
            }
            !(page.labs.is_empty() && page.revocations.is_empty() && new.is_empty())
        });
        if has_gone_back {
            tokio::spawn(report_restore(self.1.clone()));
        }
        if !new.is_empty() {
            let are_judged = |seen: &Seen| !seen.witness.doubted().any(|lab| new.contains(&lab));
            let verdicts = async { _ = self.0.subscribe().wait_for(are_judged).await };
            // Only a later page would end the doubts, and a silent directory sends none. So until it
            // answers, this page counts as not read.
            let any_answer = async {
                sleep(PATIENCE).await;
                while self.1.era_ends().await.is_err_and(|error| error.is_transient()) {
                    sleep(PAUSE).await;
                }
            };
            tokio::select! {
                () = verdicts => {}
                () = any_answer => {}
            }
        }
        let witness = &self.0.borrow().witness;
        Withheld {
            unproven: witness.doubted().chain(unplaced).collect(),
            damaged: witness.damaged().collect(),
        }
    }
}

/// New numbers wait for the gateways only after such a report. A cursor shows no restore once the gateway
/// or the directory has restarted again.
async fn report_restore(directory: DirectoryClient) {
    while directory.report_loss().await.is_err_and(|error| error.is_transient()) {
        sleep(PAUSE).await;
    }
}

async fn keep_asking(directory: DirectoryClient, seen: watch::Sender<Seen>) {
    let mut changes = seen.subscribe();
    loop {
        let (mut asked, due) = {
            let Seen { witness, due, .. } = &*changes.borrow_and_update();
            (witness.questions(), due.clone())
        };
        asked.retain(|(loss, mark)| *mark != LossMark::Suspected || due.contains(&loss.lab));
        if asked.is_empty() {
            let _ = changes.changed().await;
            continue;
        }
        if let Ok(reply) = directory.review_losses(&asked).await {
            seen.send_modify(|seen| seen.witness.on_verdicts(&asked, &reply));
        }
        let _ = timeout(PAUSE, changes.wait_for(|seen| !seen.due.is_subset(&due))).await;
    }
}

async fn keep_saved(path: PathBuf, mut changes: watch::Receiver<Seen>) {
    while changes.changed().await.is_ok() {
        let (mut bytes, (histories, removals)) =
            (file::header(), changes.borrow_and_update().witness.memories());
        file::push_record(&mut bytes, &histories);
        file::push_record(&mut bytes, &removals);
        let path = path.clone();
        let write = move || file::replace(&path, &bytes);
        if let Ok(Err(error)) = tokio::task::spawn_blocking(write).await {
            tracing::debug!(%error, "cannot save which deposits the gateway has seen");
            changes.mark_changed();
        }
        sleep(PAUSE).await;
    }
}
