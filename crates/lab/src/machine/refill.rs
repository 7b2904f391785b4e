//! Fetches from peers the recorded deposits that the log lacks. What none of them has is lost, and
//! only the operator can bring it back.

use std::collections::VecDeque;
use std::time::Instant;

use library::Digest;

use super::directory_reconciler::DirectoryReconciler;
use super::inventory::Inventory;
use super::peers::Peers;
use super::protocol::{Action, PeerId};
use super::turn::{RETRY, Turn};

/// One try for each file that the log lacked when it began.
struct Pass {
    files: VecDeque<Digest>,
    /// Those that can still be asked. One that fails is not waited for again.
    peers: Vec<PeerId>,
    /// How many of them have said that they lack the first of the files.
    lacking: usize,
    failure: Option<String>,
}

#[derive(Default)]
pub struct Refill {
    /// Between two events, there is a pass only while a fetch is under way.
    pass: Option<Pass>,
    retry_at: Option<Instant>,
    /// The peer whose fetch failed last is asked last. Its disk may hang while it answers all else.
    last_to_fail: Option<PeerId>,
    /// Why a peer could not be asked, unless a file has come since.
    failure: Option<String>,
}

impl Refill {
    pub fn is_fetching(&self) -> bool {
        self.pass.is_some()
    }

    pub fn failure(&self) -> Option<&String> {
        self.failure.as_ref()
    }

    pub fn step(
        &mut self,
        inventory: &mut Inventory,
        peers: &Peers,
        reconciler: &mut DirectoryReconciler,
        turn: &mut Turn,
    ) {
        if self.pass.is_some() {
            return;
        }
        if lacking(inventory).next().is_none() {
            (self.retry_at, self.failure) = (None, None);
        } else if self.retry_at.is_none_or(|time| turn.has_reached(time)) {
            if self.retry_at.is_some() {
                // What cannot be had may have been retired since.
                reconciler.request();
            }
            let files =
                lacking(inventory).filter(|it| reconciler.allows_copy(it, inventory.ledger()));
            let (files, mut peers) = (files.collect(), peers.by_promise());
            peers.sort_by_key(|&peer| Some(peer) == self.last_to_fail);
            self.go_on(Pass { files, peers, lacking: 0, failure: None }, inventory, turn);
        }
    }

    pub fn on_fetched(
        &mut self,
        outcome: Result<bool, String>,
        inventory: &mut Inventory,
        turn: &mut Turn,
    ) {
        let mut pass = self.pass.take().expect("only a fetch that began can end");
        match outcome {
            Ok(true) => (_, pass.lacking, self.failure) = (pass.files.pop_front(), 0, None),
            Ok(false) => pass.lacking += 1,
            Err(failure) => {
                tracing::warn!(failure, "cannot refill");
                self.last_to_fail = Some(pass.peers.remove(pass.lacking));
                (pass.failure, self.failure) = (Some(failure.clone()), Some(failure));
            }
        }
        self.go_on(pass, inventory, turn);
    }

    fn go_on(&mut self, mut pass: Pass, inventory: &mut Inventory, turn: &mut Turn) {
        while let Some(&digest) = pass.files.front() {
            let ledger = inventory.ledger();
            // A long refill must not fetch what has been withdrawn since it began.
            let number = ledger.number_of(&digest).filter(|&number| !ledger.is_retired(number));
            if number.is_some() && !inventory.holds(&digest) && !ledger.is_withdrawn(&digest) {
                if let Some(&peer) = pass.peers.get(pass.lacking) {
                    self.pass = Some(pass);
                    return turn.act(Action::Fetch(peer, digest));
                }
                // A silent peer is no proof of a loss, and an operator who is told of one may retire
                // the deposit, which cannot be undone.
                let is_lost = pass.failure.is_none();
                if inventory.set_lost(&digest, is_lost) && is_lost {
                    tracing::error!(
                        deposit = number,
                        "a deposit must be restored: `spectramesh lab deposits` names the file to \
                         deposit again"
                    );
                }
            }
            (_, pass.lacking) = (pass.files.pop_front(), 0);
        }
        let retry_at = turn.after(RETRY);
        turn.has_reached(retry_at);
        (self.retry_at, self.failure) = (Some(retry_at), pass.failure);
    }
}

/// The deposits that are neither in the index nor in the log.
pub fn lacking(inventory: &Inventory) -> impl Iterator<Item = Digest> {
    inventory.unsearchable().map(|(_, digest)| digest).filter(|digest| !inventory.holds(digest))
}
