//! Which deposits a gateway has seen at each lab, since a lab may go back together with the directory.
//!
//! Whenever the gateway begins to read the directory anew, it has that compare them with the lab's
//! records. They are on its disk, so it may restart before, during or after a restore.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::time::Duration;

use spectra::{History, LabId};
use tokio::sync::watch;
use tokio::time::sleep;

use crate::storage::file;
use crate::{DirectoryClient, LabUpdate};

/// Between two writes, and between two tries to tell the directory.
const PAUSE: Duration = Duration::from_secs(1);

pub struct SeenHistories(watch::Sender<Seen>);

#[derive(Default)]
struct Seen {
    latest: BTreeMap<LabId, History>,
    /// From before the gateway began to read anew, until the directory has compared them.
    earlier: BTreeSet<(LabId, History)>,
    confirmed: BTreeSet<LabId>,
}

impl SeenHistories {
    /// Neither a damaged file nor a disk that fails stops the gateway.
    pub fn start(data_dir: &Path, directory: DirectoryClient) -> SeenHistories {
        let path = data_dir.join("histories");
        let bytes = file::read_if_present(&path).unwrap_or_default();
        let earlier = file::body(&bytes).ok().and_then(|(_, mut it)| file::take_record(&mut it));
        let seen =
            watch::Sender::new(Seen { earlier: earlier.unwrap_or_default(), ..Seen::default() });
        tokio::spawn(keep_saved(path, seen.subscribe()));
        tokio::spawn(keep_telling(directory, seen.clone()));
        SeenHistories(seen)
    }

    pub fn on_rewind(&self) {
        self.0.send_modify(|seen| {
            seen.earlier.extend(std::mem::take(&mut seen.latest));
            seen.confirmed.clear();
        });
    }

    pub fn on_page(&self, labs: &[LabUpdate]) {
        self.0.send_if_modified(|seen| {
            for lab in labs {
                seen.latest.insert(lab.id, lab.history);
                match lab.is_confirmed {
                    true => seen.confirmed.insert(lab.id),
                    false => seen.confirmed.remove(&lab.id),
                };
            }
            !labs.is_empty()
        });
    }
}

/// A lab that has not confirmed its records may still give back what the directory lacks.
async fn keep_telling(directory: DirectoryClient, seen: watch::Sender<Seen>) {
    let mut changes = seen.subscribe();
    loop {
        let due = {
            let Seen { earlier, confirmed, .. } = &*changes.borrow_and_update();
            Vec::from_iter(earlier.iter().copied().filter(|(lab, _)| confirmed.contains(lab)))
        };
        if due.is_empty() {
            let _ = changes.changed().await;
        } else if directory.report_histories(&due).await.is_ok() {
            seen.send_modify(|seen| due.iter().for_each(|told| _ = seen.earlier.remove(told)));
        } else {
            sleep(PAUSE).await;
        }
    }
}

async fn keep_saved(path: PathBuf, mut changes: watch::Receiver<Seen>) {
    while changes.changed().await.is_ok() {
        let mut bytes = file::header();
        {
            let Seen { latest, earlier, .. } = &*changes.borrow_and_update();
            let latest = latest.iter().map(|(lab, history)| (*lab, *history));
            let all = BTreeSet::from_iter(latest.chain(earlier.iter().copied()));
            file::push_record(&mut bytes, &all);
        }
        let path = path.clone();
        let write = move || file::replace(&path, &bytes);
        if let Ok(Err(error)) = tokio::task::spawn_blocking(write).await {
            tracing::debug!(%error, "cannot save which deposits the gateway has seen");
            changes.mark_changed();
        }
        sleep(PAUSE).await;
    }
}
