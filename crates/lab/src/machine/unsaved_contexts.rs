//! The contexts that may be on no disk yet. The directory must not get those: after a restart with a
//! new key, the lab would know of a version that it can never read.

use std::collections::BTreeMap;

use library::Digest;

use super::contexts::versions::copied;
use super::contexts::{Contexts, VersionedContext};

#[derive(Default)]
pub struct UnsavedContexts {
    /// For each such deposit, its latest context that is on a disk.
    saved: BTreeMap<Digest, Option<VersionedContext>>,
    writing: Vec<VersionedContext>,
}

impl UnsavedContexts {
    pub fn latest_saved<'a>(
        &'a self,
        digest: &Digest,
        all: &'a Contexts,
    ) -> Option<&'a VersionedContext> {
        let held = all.get(digest)?;
        self.saved.get(digest).map_or(Some(held), Option::as_ref)
    }

    pub fn on_taken(&mut self, new: &VersionedContext, before: Option<VersionedContext>) {
        if new.version == copied(new.version) {
            self.saved.remove(&new.digest);
        } else {
            self.saved.entry(new.digest).or_insert(before);
        }
    }

    pub fn on_writing(&mut self, all: &Contexts) {
        self.saved.retain(|digest, _| all.get(digest).is_some());
        self.writing = self.saved.keys().filter_map(|it| all.get(it)).cloned().collect();
    }

    pub fn on_saved(&mut self, all: &Contexts) {
        for written in self.writing.drain(..) {
            if all.get(&written.digest) == Some(&written) {
                self.saved.remove(&written.digest);
            } else if let Some(saved) = self.saved.get_mut(&written.digest)
                && saved.as_ref().is_none_or(|it| it.version < written.version)
            {
                *saved = Some(written);
            }
        }
    }
}
