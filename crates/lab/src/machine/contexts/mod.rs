//! The contexts of the lab's deposits, as one node's ledger holds them.
//!
//! Each deposit's context is one value with a [version](versions), and the highest version counts. It is kept by
//! digest, so that it follows its file whatever number that has or gets. The nodes
//! [pass it on](exchange), and the directory has [an encrypted copy](super::context_mirror), from which a node with
//! an old disk learns what it lacks.
//!
//! # When a node knows every confirmed context
//!
//! A [change](super::requests::context_change) is confirmed only after the directory, and then two
//! nodes, have it. A node that has restarted since counts only once it has read the directory's
//! copies, and lacks none of their versions. The rest of the argument is that of
//! [`lease`](super::lease): a node of three must hear a peer after a search has come.

pub mod exchange;
pub mod versions;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use context::{ContextTable, DepositContext};
use directory::ContextVersion;
use library::Digest;
use serde::{Deserialize, Serialize};
use spectra::ShortDigest;

use self::exchange::ChangeList;
use self::versions::{EPOCH, copied};
use super::marks::{Mark, Marks, run_link};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct VersionedContext {
    pub digest: Digest,
    pub version: ContextVersion,
    pub context: DepositContext,
}

/// What a curator is shown of a deposit's context.
#[derive(Clone, Debug, PartialEq)]
pub struct ListedContext {
    /// Nothing if the node lacks the latest.
    pub context: Option<DepositContext>,
    /// A correction that names this is refused once it has changed.
    pub version: String,
}

#[derive(Default)]
pub struct Contexts {
    held: ChangeList,
    /// Where the held one is not [`copied`], and so may be a failed write: the latest that was.
    outranked: BTreeMap<Digest, VersionedContext>,
    /// The versions that the directory is known to have, and this node has not.
    lacking: BTreeMap<Digest, ContextVersion>,
    /// These are soon in no file, and stay in memory while batches may count their deposits.
    withdrawn: BTreeSet<Digest>,
    /// Those of them whose [runs' links](run_link) are not known to be ended, with these links.
    unended: BTreeMap<Digest, ShortDigest>,
    /// Those of the held whose files have not been given a number.
    unnumbered: BTreeSet<Digest>,
    /// The versions of those that had neither a record nor a file here. A peer may still have them.
    discarded: BTreeMap<Digest, ContextVersion>,
    table: Arc<ContextTable>,
}

impl Contexts {
    pub fn get(&self, digest: &Digest) -> Option<&VersionedContext> {
        self.held.get(digest)
    }

    /// The latest that a curator may have been told of.
    pub fn last_copied(&self, digest: &Digest) -> Option<&VersionedContext> {
        self.get(digest)
            .filter(|it| it.version == copied(it.version))
            .or(self.outranked.get(digest))
    }

    pub fn held(&self) -> &ChangeList {
        &self.held
    }

    /// Only for changes that concern no context.
    pub fn held_mut(&mut self) -> &mut ChangeList {
        &mut self.held
    }

    /// All but those of withdrawn deposits.
    pub fn lasting(&self) -> impl Iterator<Item = &VersionedContext> {
        self.outranked
            .values()
            .chain(self.held.iter())
            .filter(|it| !self.withdrawn.contains(&it.digest))
    }

    /// The [last copied](Self::last_copied) of each of those whose run is closed, and not yet ended.
    pub(super) fn of_closing(&mut self, marks: &Marks) -> Vec<(Digest, ContextVersion)> {
        self.unended.retain(|_, link| !marks.has_exactly(Mark::Ended(*link)));
        let closed = self.unended.iter().filter(|it| marks.has_exactly(Mark::Closed(*it.1)));
        closed.filter_map(|(it, _)| Some((*it, self.last_copied(it)?.version))).collect()
    }

    pub fn lacking(&self) -> &BTreeMap<Digest, ContextVersion> {
        &self.lacking
    }

    pub fn unnumbered(&self) -> &BTreeSet<Digest> {
        &self.unnumbered
    }

    pub(super) fn discard(&mut self, digest: &Digest) {
        self.discarded.extend(self.get(digest).map(|it| (*digest, it.version)));
        self.held.remove(digest);
        self.outranked.remove(digest);
        self.unnumbered.remove(digest);
    }

    pub fn table(&self) -> &Arc<ContextTable> {
        &self.table
    }

    /// The highest version that the deposit is known to have had.
    pub fn known(&self, digest: &Digest) -> Option<ContextVersion> {
        let elsewhere = self.lacking.get(digest).max(self.discarded.get(digest));
        self.get(digest).map(|it| it.version).max(elsewhere.copied())
    }

    /// Nothing if the node lacks a later one.
    pub fn latest(&self, digest: &Digest) -> Option<&VersionedContext> {
        self.get(digest).filter(|_| !self.lacking.contains_key(digest))
    }

    pub fn listed(&self, digest: &Digest) -> ListedContext {
        let held = self.get(digest).filter(|_| !self.withdrawn.contains(digest));
        let context = held.map(|it| it.context.clone()).unwrap_or_default();
        let context = Some(context).filter(|_| !self.lacking.contains_key(digest));
        let ContextVersion { counter, author } = copied(self.known(digest).unwrap_or_default());
        // Whoever was not shown the fields has not seen what another node may have under this version.
        let is_hidden = context.is_none() || held.is_none() && counter > 0;
        let loss = if is_hidden { "-lost" } else { "" };
        ListedContext { context, version: format!("{counter:x}-{author:x}{loss}") }
    }

    /// Says whether it was news. `number` is that of its deposit, if that has one.
    pub(super) fn take(&mut self, new: &VersionedContext, number: Option<u32>) -> bool {
        self.keep_last_copied(new);
        if self.get(&new.digest).is_some_and(|own| own.version >= new.version) {
            return false;
        }
        self.held.insert(new.clone());
        self.unnumbered.extend((number.is_none() && new.digest != EPOCH).then_some(new.digest));
        if let Some(version) = self.lacking.remove(&new.digest) {
            self.expect(new.digest, version);
        }
        number.into_iter().for_each(|number| self.note_number(&new.digest, number));
        true
    }

    fn keep_last_copied(&mut self, new: &VersionedContext) {
        let Some(held) = self.get(&new.digest).filter(|_| new.digest != EPOCH) else { return };
        let latest = held.version.max(new.version);
        let both = self.last_copied(&new.digest).into_iter().chain([new]);
        let last = both.filter(|it| it.version == copied(it.version)).max_by_key(|it| it.version);
        match last.filter(|it| it.version < latest).cloned() {
            Some(last) => self.outranked.insert(new.digest, last),
            None => self.outranked.remove(&new.digest),
        };
    }

    /// Whether it has this version or a later one.
    pub fn has(&self, digest: &Digest, version: ContextVersion) -> bool {
        self.get(digest).is_some_and(|own| own.version > version || own.is(version))
    }

    pub(super) fn expect(&mut self, digest: Digest, version: ContextVersion) {
        if !self.has(&digest, version) {
            let lacking = self.lacking.entry(digest).or_default();
            *lacking = version.max(*lacking);
        }
    }

    /// A version that was not yet copied may have been only in the directory, and so be gone after a
    /// restore. No curator was told that it is saved, so only the directory's latest word on it counts.
    pub fn forget_uncopied(&mut self, digest: &Digest) {
        if self.lacking.get(digest).is_some_and(|&version| copied(version) != version) {
            self.lacking.remove(digest);
        }
    }

    pub(super) fn note_number(&mut self, digest: &Digest, number: u32) {
        self.unnumbered.remove(digest);
        if self.discarded.remove(digest) > self.get(digest).map(|it| it.version) {
            self.held.read_again();
        }
        if let Some(own) = self.held.get(digest).filter(|it| it.context != *self.table.get(number))
        {
            Arc::make_mut(&mut self.table).set(number, own.context.clone());
        }
    }

    pub(super) fn truncate(&mut self, count: u32, dropped: &[Digest]) {
        self.unnumbered.extend(dropped.iter().filter(|it| self.held.get(it).is_some()));
        Arc::make_mut(&mut self.table).truncate(count);
    }

    /// Says whether the deposit has a context.
    pub(super) fn withdraw(&mut self, digest: Digest) -> bool {
        let is_new = self.get(&digest).is_some() && self.withdrawn.insert(digest);
        self.unended.extend(is_new.then(|| (digest, run_link(&digest))));
        is_new
    }

    /// Lets go of what no search can ask for: no batch counts the `expired` deposits any more. Returns
    /// those whose contexts are gone.
    pub(super) fn erase(
        &mut self,
        expired: &BTreeSet<u32>,
        number_of: impl Fn(&Digest) -> Option<u32>,
    ) -> Vec<Digest> {
        let is_gone = |digest: &Digest| number_of(digest).is_none_or(|it| expired.contains(&it));
        self.lacking.retain(|digest, _| !is_gone(digest));
        let gone = Vec::from_iter(self.withdrawn.extract_if(.., is_gone));
        for &digest in &gone {
            self.unended.remove(&digest);
            self.held.remove(&digest);
            self.outranked.remove(&digest);
            self.unnumbered.remove(&digest);
            if let Some(number) = number_of(&digest) {
                Arc::make_mut(&mut self.table).set(number, DepositContext::default());
            }
        }
        gone
    }
}
