//! How the nodes of a lab pass contexts on, without sending any that the receiver has had.
//!
//! Each node numbers the changes that it has taken in since it started, and tells its peers how far
//! it has read their lists. All of that is kept in memory, so after a start the lists are read anew.

use std::collections::BTreeMap;

use library::Digest;
use serde::{Deserialize, Serialize};

use super::VersionedContext;

const CONTEXTS_PER_MESSAGE: usize = 2048;
/// The lists of so many starts of peers are remembered.
const MAX_AUTHORS: usize = 32;

/// Which contexts a node has, in few bytes. It is the default in a lab that has none.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ContextProgress {
    /// The author of its own list, and the number of the last change in it.
    own: (u64, u64),
    /// The same for the lists that it has read, the latest first.
    read: Vec<(u64, u64)>,
}

impl ContextProgress {
    fn read_of(&self, author: u64) -> u64 {
        let mut lists = self.read.iter().chain([&self.own]);
        lists.find(|(it, _)| *it == author).map_or(0, |(_, number)| *number)
    }

    /// Whether this node had every context of the `other`, or a later one.
    pub fn includes(&self, other: &ContextProgress) -> bool {
        self.read_of(other.own.0) >= other.own.1
    }

    /// Whether it will, once it has taken in this page of the `other`.
    pub fn includes_with(&self, other: &ContextProgress, page: &ContextPage) -> bool {
        self.includes(other)
            || page.after <= self.read_of(other.own.0) && page.through >= other.own.1
    }
}

/// The contexts that the changes `after + 1` to `through` of the sender's list have left.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ContextPage {
    after: u64,
    through: u64,
    pub contexts: Vec<VersionedContext>,
}

#[derive(Default)]
pub struct ChangeList {
    /// Stands for this start of the node.
    author: u64,
    progress: ContextProgress,
    /// By the number of the change that brought each.
    contexts: BTreeMap<u64, VersionedContext>,
    changes: BTreeMap<Digest, u64>,
}

impl ChangeList {
    pub fn author(&self) -> u64 {
        self.author
    }

    /// With a name that no other start of any node has.
    pub fn sign(&mut self, name: &str) {
        let hash = blake3::hash(name.as_bytes());
        self.author = u64::from_le_bytes(*hash.as_bytes().first_chunk().expect("it has 32 bytes"));
        if self.progress.own.1 > 0 {
            self.progress.own.0 = self.author;
        }
    }

    pub fn progress(&self) -> &ContextProgress {
        &self.progress
    }

    pub(super) fn get(&self, digest: &Digest) -> Option<&VersionedContext> {
        Some(&self.contexts[self.changes.get(digest)?])
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = &VersionedContext> {
        self.contexts.values()
    }

    pub(super) fn insert(&mut self, context: VersionedContext) {
        let change = self.progress.own.1 + 1;
        self.remove(&context.digest);
        self.progress.own = (self.author, change);
        self.changes.insert(context.digest, change);
        self.contexts.insert(change, context);
    }

    pub(super) fn remove(&mut self, digest: &Digest) {
        self.changes.remove(digest).and_then(|change| self.contexts.remove(&change));
    }

    /// Has the peers send their whole lists once more.
    pub(super) fn read_again(&mut self) {
        self.progress.read.clear();
    }

    pub fn page_for(&self, theirs: &ContextProgress) -> ContextPage {
        let after = theirs.read_of(self.author).min(self.progress.own.1);
        let mut later = self.contexts.range(after + 1..);
        let contexts =
            later.by_ref().take(CONTEXTS_PER_MESSAGE).map(|(_, it)| it.clone()).collect();
        let through = later.next().map_or(self.progress.own.1, |(change, _)| change - 1);
        ContextPage { after, through, contexts }
    }

    /// After the page's contexts have been taken in. It may have been made for this node's former self.
    pub fn note_read(&mut self, sender: &ContextProgress, page: &ContextPage) {
        let author = sender.own.0;
        if (page.after..page.through).contains(&self.progress.read_of(author)) {
            let read = &mut self.progress.read;
            read.retain(|(it, _)| *it != author);
            read.insert(0, (author, page.through));
            read.truncate(MAX_AUTHORS);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_list_counts_as_read_only_when_every_page_has_come() {
        let (mut sender, mut receiver) = (ChangeList::default(), ChangeList::default());
        sender.sign("a");
        for file in 0..=CONTEXTS_PER_MESSAGE {
            let (digest, (version, context)) =
                (blake3::hash(&file.to_le_bytes()).into(), Default::default());
            sender.insert(VersionedContext { digest, version, context });
        }
        let first = sender.page_for(receiver.progress());
        receiver.note_read(sender.progress(), &first);
        assert!(!receiver.progress().includes(sender.progress()));

        let (last, mut restarted) = (sender.page_for(receiver.progress()), ChangeList::default());
        assert_eq!(last.contexts.len(), 1);
        for node in [&mut receiver, &mut restarted] {
            node.note_read(sender.progress(), &last);
        }
        assert!(receiver.progress().includes(sender.progress()));
        assert!(!restarted.progress().includes(sender.progress()));
    }
}
