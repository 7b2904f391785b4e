//! Whether a lab's node can be searched at all, for `/healthz`.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use directory::Cause;
use net::NetError;
use parking_lot::Mutex;

#[derive(Default)]
pub struct LinkHealth {
    open: AtomicUsize,
    /// Why the latest try failed. A leaf's own words come before any other, for they say more.
    failure: Mutex<Option<(bool, String)>>,
}

/// A link counts for as long as this lives.
pub struct OpenLink<'a>(&'a LinkHealth);

impl LinkHealth {
    pub fn open(&self) -> OpenLink<'_> {
        self.open.fetch_add(1, Relaxed);
        *self.failure.lock() = None;
        OpenLink(self)
    }

    pub fn note_failure(&self, error: &NetError) {
        let (mut failure, is_refusal) =
            (self.failure.lock(), matches!(error, NetError::Refused(_)));
        if is_refusal || !matches!(*failure, Some((true, _))) {
            *failure = Some((is_refusal, error.to_string()));
        }
    }

    /// Whether the leaves have last said that the `own` key is revoked.
    pub fn is_revoked(&self, own: &net::Identity) -> bool {
        let revoked = NetError::Revoked(own.to_string()).to_string();
        self.problem().is_some_and(|it| it.contains(&revoked))
    }

    pub fn count(&self) -> u16 {
        self.open.load(Relaxed) as u16
    }

    /// For the node's check-ins.
    pub fn complaint(&self) -> Option<(Cause, String)> {
        let alone = "it has a link to only one leaf, so one more fault would leave it out";
        match self.count() {
            1 => Some((Cause::OneLeaf, alone.to_owned())),
            _ => Some((Cause::NoLeaf, self.problem()?)),
        }
    }

    pub fn problem(&self) -> Option<String> {
        (self.open.load(Relaxed) == 0).then(|| {
            let trouble = "the node reaches none of its leaves, so nobody can search it";
            match &*self.failure.lock() {
                Some((_, reason)) => format!("{trouble}: {reason}"),
                None => trouble.to_owned(),
            }
        })
    }
}

impl Drop for OpenLink<'_> {
    fn drop(&mut self) {
        self.0.open.fetch_sub(1, Relaxed);
    }
}
