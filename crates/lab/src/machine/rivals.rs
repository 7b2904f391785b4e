//! A file that has lost its number was judged in another history of the lab. A deposit that has its
//! scans, and that its sender could not have been asked about, is its *rival*.
//!
//! **A node adopts such a file by itself only if it has no rival.** Otherwise it stays
//! [set aside](super::unnumbered), since only a curator can say whether both are meant.

use std::collections::BTreeSet;

use api::Answer;
use directory::NewDeposit;
use library::{Digest, Likeness};

use super::inventory::Inventory;
use super::marks::{Mark, RunWithdrawal, name_of, start_of};
use super::protocol::Action;
use super::refusal::Refusal;
use super::services::Services;
use super::submission::LedgerState;
use super::turn::Turn;
use super::upload_protocol::{Comparison, Sender};
use super::verdict::{is_refilling, to_compare};

/// For one file at a time.
#[derive(Default)]
pub struct RivalSearch {
    /// The file that was last compared, and with which ledger.
    latest: Option<(Digest, LedgerState)>,
    /// Nothing while that is under way.
    found: Option<Result<Comparison, Refusal>>,
}

pub enum Rivalry {
    /// For as long as the ledger stays so.
    None(LedgerState),
    With(Digest),
}

impl RivalSearch {
    pub fn step(
        &mut self,
        file: &NewDeposit,
        services: &Services,
        turn: &mut Turn,
    ) -> Option<Result<Rivalry, Refusal>> {
        let (inventory, now) = (&services.inventory, LedgerState::of(services));
        let is_comparing = self.latest.is_some() && self.found.is_none();
        if is_comparing || now.era.is_none() || is_refilling(Sender::Command, inventory) {
            return None;
        }
        let may_be_rival = may_be_rival(file, services);
        if self.latest != Some((file.digest, now)) {
            let mut all = to_compare(Sender::Command, inventory).without_unnumbered();
            all.held.retain(|it| may_be_rival(&it.0));
            let marks = inventory.ledger().marks();
            all.withdrawn.retain(|it| may_be_rival(it) && marks.has(Mark::Hashed(name_of(it))));
            (self.latest, self.found) = (Some((file.digest, now)), None);
            turn.act(Action::CompareScans(file.digest, all));
            return None;
        }
        let Comparison { held, withdrawn, .. } = match self.found.as_ref()? {
            Ok(comparison) => comparison,
            Err(refusal) => {
                let refusal = refusal.clone();
                *self = RivalSearch::default();
                return Some(Err(refusal));
            }
        };
        let alike = held.iter().chain(withdrawn).filter(|it| *it.1 == Likeness::Scans);
        // The source stands in for the scans of a deposit that has been lost.
        let lost = inventory.lost().iter().filter_map(|&it| inventory.ledger().record(it));
        let lost = lost.filter(|it| file.reading.provenance.has_origin_of(&it.reading.provenance));
        let rival = alike.map(|it| *it.0).chain(lost.map(|it| it.digest)).find(may_be_rival);
        Some(Ok(rival.map_or(Rivalry::None(now), Rivalry::With)))
    }

    pub fn on_compared(&mut self, found: Result<Comparison, Refusal>) {
        self.found = Some(found);
    }
}

/// Remembers what the curator has answered for this `file`, in case it loses its number.
pub fn note_answer(file: Digest, answer: &Answer, inventory: &mut Inventory) {
    let ledger = inventory.ledger();
    let beside = answer.beside.iter().filter_map(|&it| ledger.record(it));
    let revived = answer.revive.iter().filter_map(|&it| ledger.record(it));
    let all = beside.filter(|it| !ledger.is_withdrawn(&it.digest)).chain(revived);
    for mark in Vec::from_iter(all.map(|it| leave(file, it.digest, inventory))) {
        inventory.ledger_mut().mark(mark);
    }
}

/// That the `file` may have the scans of the `other`, as that stands now. Each further withdrawal of
/// it, in whichever history, makes this another mark.
fn leave(file: Digest, other: Digest, inventory: &Inventory) -> Mark {
    let mut hash = blake3::Hasher::new();
    hash.update(&file).update(&other).update(&[inventory.ledger().is_withdrawn(&other).into()]);
    for RunWithdrawal { link, tag } in inventory.chains().withdrawals_of(other) {
        hash.update(&link).update(&tag);
    }
    Mark::Overridden(start_of(hash.finalize().as_bytes()))
}

/// No other reading of its own run is, nor a live deposit that every history has had, nor one for
/// which it has [`leave`]. After a loss, a file that was sent as it is may have the receipt of a plain
/// upload, which may double any live scan.
fn may_be_rival<'a>(file: &NewDeposit, services: &'a Services) -> impl Fn(&Digest) -> bool + 'a {
    let (inventory, digest, own) = (&services.inventory, file.digest, file.reading.provenance);
    let (ledger, chains) = (inventory.ledger(), inventory.chains());
    let old = own.replaces.and_then(|it| chains.named_by(digest, it)).map(|it| it.digest);
    let named = [digest].into_iter().chain(old);
    let mut run = BTreeSet::from_iter(named.clone());
    run.extend(named.flat_map(|it| chains.same_run(it)).map(|it| it.digest));
    let shared = ledger.marks().shared_by_all_histories();
    let may_double = own.replaces.is_none()
        && own.converted.is_none()
        && services.reconciler.losses.setbacks() > 0;
    let has_leave = move |one, other| ledger.marks().has_exactly(leave(one, other, inventory));
    move |&other| match ledger.number_of(&other) {
        _ if run.contains(&other) => false,
        Some(_) if ledger.is_withdrawn(&other) => {
            // Otherwise two histories may have withdrawn it, and left the same marks.
            let is_told_apart = chains.withdrawals_of(other).next().is_some()
                || chains.replacements(other).any(|it| it.number <= shared);
            !(is_told_apart && has_leave(digest, other))
        }
        Some(number) => {
            !(may_double
                || number <= shared
                || has_leave(digest, other)
                || has_leave(other, digest))
        }
        // It may be an earlier reading, which has lost its record too.
        None => own.replaces.is_none(),
    }
}
