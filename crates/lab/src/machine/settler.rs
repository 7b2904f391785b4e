//! Finishes the deposits that are on this disk and have no known record: those that an earlier run
//! left, and those whose request gave up, here or at a peer. A replacement that has come too late is
//! [discarded or withheld](Fate).

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use directory::NewDeposit;

use super::discarder::Discarder;
use super::inventory::Inventory;
use super::lines::Fate;
use super::peers::Peers;
use super::protocol::{Action, DescribeReason, FileDescription};
use super::refusal::Refusal;
use super::requests::commit::Commit;
use super::rounds::Ticket;
use super::services::Services;
use super::turn::{RETRY, Turn};

/// A file that running peers have refused so many times in a row is put aside. One refusal says
/// little, since the peer may just have started.
const MAX_REFUSALS: u32 = 2;
const PUT_ASIDE_FOR: Duration = Duration::from_secs(20);
/// A file that was refused for the sake of a lost number is tried again after this long.
const AWAIT_LOSS_FOR: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct Settler {
    is_describing: bool,
    pub discarder: Discarder,
    /// In the order in which they should be numbered. A silent peer or directory would stop the next
    /// too, so the first holds up the others, unless the peers refuse just that file.
    queue: VecDeque<NewDeposit>,
    /// Of the first in the queue.
    pub commit: Option<Commit>,
    /// If no peer took the first at its last try: the comparison that was then asked for, and how
    /// often in a row that has happened although some peer had answered.
    refused: Option<(Ticket, u32)>,
    pause_until: Option<Instant>,
    has_begun: bool,
    is_open: bool,
}

impl Settler {
    /// Whether what earlier runs left has been settled, or some of it put aside. New deposits wait for that, since a
    /// prefilled index expects its deposits to get the first numbers.
    pub fn is_open(&self) -> bool {
        self.is_open
    }

    pub fn step(&mut self, services: &mut Services, turn: &mut Turn) {
        if self.is_describing
            || !self.discarder.step(services, turn)
            || !self.work_off_queue(services, turn)
        {
            return;
        }
        self.is_open |= self.has_begun;
        let uncommitted = services.inventory.uncommitted();
        let due = uncommitted.iter().filter(|(_, due)| turn.has_reached(**due));
        let due = Vec::from_iter(due.map(|(digest, _)| *digest));
        (self.has_begun, self.is_open) = (true, self.is_open || due.is_empty());
        if !due.is_empty() && !self.is_pausing(turn) {
            self.is_describing = true;
            turn.act(Action::Describe(DescribeReason::Settling, due));
        }
    }

    pub fn on_described(
        &mut self,
        mut files: Vec<FileDescription>,
        inventory: &mut Inventory,
        turn: &mut Turn,
    ) {
        assert!(std::mem::take(&mut self.is_describing), "only what was asked for is described");
        inventory.sort_for_recording(&mut files);
        // A file that cannot be read is still due, and must not be tried without a pause.
        self.pause_until = files.is_empty().then(|| turn.after(RETRY));
        for FileDescription { deposit, .. } in files {
            let (digest, replaces) = (deposit.digest, deposit.reading.provenance.replaces);
            match (inventory.lines().fate(digest, replaces), replaces) {
                (Fate::Discarded, _) => self.discarder.add(digest),
                (Fate::Withheld, Some(replaces)) => inventory.withhold(digest, replaces, turn),
                _ => self.queue.push_back(deposit),
            }
        }
    }

    fn is_pausing(&self, turn: &mut Turn) -> bool {
        self.pause_until.is_some_and(|time| !turn.has_reached(time))
    }

    fn is_refused_by_running_peers(&mut self, refusal: &Refusal, peers: &mut Peers) -> bool {
        let before = self.refused.take().filter(|(ticket, _)| peers.has_any_answered(*ticket));
        if *refusal == Refusal::NoPeer {
            self.refused = Some((peers.ask_all(), before.map_or(0, |(_, times)| times + 1)));
        }
        self.refused.is_some_and(|(_, times)| times >= MAX_REFUSALS)
    }

    /// Says whether the queue is empty.
    fn work_off_queue(&mut self, services: &mut Services, turn: &mut Turn) -> bool {
        while let Some(first) = self.queue.front() {
            if services.inventory.uncommitted().contains_key(&first.digest) {
                if self.is_pausing(turn) {
                    return false;
                }
                let commit = self.commit.get_or_insert_with(|| Commit::new(first.clone(), false));
                match commit.step(services, turn) {
                    None => return false,
                    Some(Ok(deposit)) => tracing::info!(deposit, "settled a deposit"),
                    // It is described once more, since a revival may have taken its digest by now.
                    Some(Err(Refusal::LineClosed | Refusal::Withheld)) => {}
                    // It must not stand in the way of the file for which that number is kept.
                    Some(Err(Refusal::Directory(error))) if error.is_for_lost_number() => {
                        services.inventory.put_aside(
                            first.digest,
                            turn.after(AWAIT_LOSS_FOR),
                            turn,
                        );
                        self.is_open = true;
                    }
                    Some(Err(refusal)) => {
                        let (digest, hex) = (first.digest, library::hex(&first.digest));
                        tracing::warn!(digest = hex, %refusal, "a deposit stays unsettled");
                        (self.commit, self.pause_until) = (None, Some(turn.after(RETRY)));
                        if !self.is_refused_by_running_peers(&refusal, &mut services.peers) {
                            continue;
                        }
                        services.inventory.put_aside(digest, turn.after(PUT_ASIDE_FOR), turn);
                        // The order is lost now, and there may be many more such files.
                        self.is_open = true;
                    }
                }
            }
            (self.commit, self.refused) = (None, None);
            self.queue.pop_front();
        }
        true
    }
}
