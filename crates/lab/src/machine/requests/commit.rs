//! The steps of a deposit, in the order on which its promises rest:
//!
//! 1. It is durable on this disk. That is so before it gets here.
//! 2. In a lab of several nodes, it is durable on a second. If that holds another reading of the
//!    same file, only the record can choose between the two, and this step is repeated after step 3.
//! 3. The directory records it, and gives it its number.
//! 4. It is searchable here, and then its number is [published](crate::machine::publisher).
//! 5. That is [confirmed](super::confirmation). A replacement is confirmed again once the directory
//!    has retired what it replaces, since a peer [vouches](crate::machine::lease) by numbers.
//!
//! Every step may be repeated. A deposit that stops before step 3 keeps its file, since its record
//! may exist or still be on its way. Otherwise it is [set aside](crate::machine::unnumbered).

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use directory::{DirectoryError, Era, NewDeposit, RecordedDeposit};
use library::Digest;
use spectra::Provenance;

use super::confirmation::{Confirmation, DIRECTORY_TIMEOUT};
use crate::machine::inventory::Inventory;
use crate::machine::ledger::Ledger;
use crate::machine::ledger_copies::{LedgerCopies, Needed};
use crate::machine::line_marks::{Topic, note_of};
use crate::machine::lines::Fate;
use crate::machine::protocol::{Action, PeerId};
use crate::machine::refusal::Refusal;
use crate::machine::rounds::Ticket;
use crate::machine::services::Services;
use crate::machine::turn::Turn;

/// How long a deposit waits for the node to check its records, after the directory has restarted.
const ERA_TIMEOUT: Duration = Duration::from_secs(5);
/// How long the peers have to say that they have withdrawn a file that they did not keep.
const EXPLANATION_TIMEOUT: Duration = Duration::from_secs(3);

enum Stage {
    /// A peer that has a replacement's file may finish it alone, so the marks go first.
    Marked,
    New,
    /// With the peers that have neither kept the file nor failed to.
    Copying(BTreeSet<PeerId>),
    /// No peer kept it. One that has just withdrawn the file says so when it is compared with.
    Unwanted(Ticket, Instant),
    Copied,
    AwaitingEra(Instant),
    Recording(Era),
    Recorded(Era, Result<u32, DirectoryError>),
    /// The ledger lacks a record before this one, or has another in its place.
    Reading {
        number: u32,
        era: Era,
        ticket: Ticket,
        deadline: Instant,
    },
    /// A peer gets the marks, or the record for which alone it gives up another reading.
    Telling(LedgerCopies),
    Publishing(Ticket, Instant),
    Confirming(u32, Confirmation),
}

/// What is done about a peer that holds another reading of the file.
#[derive(PartialEq)]
enum OtherReading {
    NoneMet,
    ToBeReplaced,
    CountsNoMore,
}

pub struct Commit {
    deposit: NewDeposit,
    stage: Stage,
    other_reading: OtherReading,
    /// Those of the [replaced](replaced_numbers) that were retired when the confirmation began.
    told_retired: Vec<u32>,
    /// Without a curator to tell, the commit ends at step 3.
    wants_receipt: bool,
}

/// A receipt says that a deposit will be searched, which a removed one will not.
pub fn refuse_removed(digest: &Digest, ledger: &Ledger) -> Result<(), Refusal> {
    match ledger.number_of(digest) {
        _ if ledger.has_left() => Err(Refusal::Left),
        _ if ledger.is_withdrawn(digest) => Err(Refusal::Withdrawn),
        Some(number)
            if ledger.is_retired(number) || ledger.has_note(Topic::Retired, note_of(digest)) =>
        {
            Err(Refusal::Retired(number))
        }
        _ => Ok(()),
    }
}

fn refuse_late(
    deposit: &NewDeposit,
    services: &mut Services,
    turn: &mut Turn,
) -> Result<(), Refusal> {
    let (inventory, replaces) = (&mut services.inventory, deposit.reading.provenance.replaces);
    let refusal = match inventory.lines().fate(deposit.digest, replaces) {
        Fate::Numbered => return Ok(()),
        Fate::Withheld => Refusal::Withheld,
        Fate::Discarded => Refusal::LineClosed,
    };
    inventory.unnumbered.give_up(deposit.digest, turn);
    // Its record may be on its way.
    services.reconciler.expect_late_commit(turn);
    Err(refusal)
}

/// The withdrawn deposits that this one has replaced.
fn replaced_numbers(number: u32, inventory: &Inventory) -> Vec<u32> {
    let ledger = inventory.ledger();
    let earlier = ledger.record(number).into_iter().flat_map(|own| inventory.lines().earlier(own));
    earlier.filter(|it| ledger.is_withdrawn(&it.digest)).map(|it| it.number).collect()
}

fn confirm(number: u32, told: &mut Vec<u32>, services: &mut Services, turn: &Turn) -> Stage {
    *told = replaced_numbers(number, &services.inventory);
    told.retain(|&it| services.inventory.ledger().is_retired(it));
    Stage::Confirming(number, Confirmation::begin(Needed::Everything, services, turn))
}

impl Commit {
    pub fn new(deposit: NewDeposit, wants_receipt: bool) -> Commit {
        let stage = deposit.reading.provenance.replaces.map_or(Stage::New, |_| Stage::Marked);
        Commit {
            deposit,
            stage,
            other_reading: OtherReading::NoneMet,
            told_retired: Vec::new(),
            wants_receipt,
        }
    }

    pub fn on_offered(&mut self, peer: PeerId, digest: &Digest, kept: Option<Provenance>) {
        match &mut self.stage {
            _ if *digest != self.deposit.digest => {}
            Stage::Copying(_) if kept == Some(self.deposit.reading.provenance) => {
                self.stage = Stage::Copied;
            }
            Stage::Copying(_) if kept.is_some() && self.other_reading == OtherReading::NoneMet => {
                (self.stage, self.other_reading) = (Stage::Copied, OtherReading::ToBeReplaced);
            }
            Stage::Copying(awaited) => drop(awaited.remove(&peer)),
            _ => {}
        }
    }

    pub fn on_recorded(&mut self, digest: &Digest, era: Era, number: &Result<u32, DirectoryError>) {
        if *digest == self.deposit.digest
            && matches!(self.stage, Stage::Recording(own) if own == era)
        {
            self.stage = Stage::Recorded(era, number.clone());
        }
    }

    /// Returns the deposit's number in the end.
    pub fn step(
        &mut self,
        services: &mut Services,
        turn: &mut Turn,
    ) -> Option<Result<u32, Refusal>> {
        services.inventory.unnumbered.await_request(self.deposit.digest, turn);
        self.try_step(services, turn).transpose()
    }

    fn try_step(
        &mut self,
        services: &mut Services,
        turn: &mut Turn,
    ) -> Result<Option<u32>, Refusal> {
        let digest = self.deposit.digest;
        let (inventory, replaces) = (&services.inventory, self.deposit.reading.provenance.replaces);
        if inventory.ledger().number_of(&digest).is_some()
            && replaces.is_some_and(|it| inventory.lines().is_outrun(digest, it))
        {
            return Err(Refusal::LineClosed);
        }
        refuse_removed(&digest, inventory.ledger())?;
        refuse_late(&self.deposit, services, turn)?;
        loop {
            let Services { inventory, saver, peers, reconciler, publisher, indexer, bars, .. } =
                services;
            let known =
                inventory.ledger().number_of(&digest).filter(|_| reconciler.is_reconciled());
            let is_another =
                |number| !inventory.ledger().has_record(&record(&self.deposit, number));
            if self.wants_receipt && known.is_some_and(is_another) {
                return Err(Refusal::OtherRules);
            }
            self.stage = match (&mut self.stage, known) {
                (Stage::Marked | Stage::New, _) if peers.count() == 0 => Stage::Copied,
                (Stage::Marked, _) => {
                    let (all, ledger) = (Needed::Everything, inventory.ledger());
                    Stage::Telling(LedgerCopies::begin(all, ledger, saver, peers, turn))
                }
                (Stage::New, _) => {
                    (0..peers.count()).for_each(|peer| turn.act(Action::Offer(peer, digest)));
                    Stage::Copying((0..peers.count()).collect())
                }
                (Stage::Copying(awaited), _) if awaited.is_empty() => {
                    Stage::Unwanted(peers.ask_all(), turn.after(EXPLANATION_TIMEOUT))
                }
                (Stage::Copying(_), _) => return Ok(None),
                (&mut Stage::Unwanted(ticket, deadline), _) => {
                    let may_hear = peers.is_any_awaited(ticket) && !turn.has_reached(deadline);
                    return if may_hear { Ok(None) } else { Err(Refusal::NoPeer) };
                }
                // The deposit is saved even if the index fails: it is built again from the log.
                (Stage::Confirming(number, _), _) if indexer.is_installing(*number) => {
                    return Ok(None);
                }
                (Stage::Confirming(number, confirmation), _) => {
                    let outcome = confirmation.step(services, turn).transpose()?;
                    let is_told = |it: &u32| self.told_retired.contains(it);
                    if outcome.is_none()
                        || replaced_numbers(*number, &services.inventory).iter().all(is_told)
                    {
                        return Ok(outcome.map(|()| *number));
                    }
                    confirm(*number, &mut self.told_retired, services, turn)
                }
                (_, Some(number)) if !self.wants_receipt => {
                    peers.ask_all();
                    return Ok(Some(number));
                }
                (_, Some(_)) if self.other_reading == OtherReading::ToBeReplaced => {
                    self.other_reading = OtherReading::CountsNoMore;
                    let ledger = inventory.ledger();
                    Stage::Telling(LedgerCopies::begin(Needed::Records, ledger, saver, peers, turn))
                }
                (Stage::Telling(copies), _) => {
                    match copies.outcome(inventory.ledger(), saver, peers, turn).transpose()? {
                        Some(()) => Stage::New,
                        None => return Ok(None),
                    }
                }
                (Stage::Copied | Stage::AwaitingEra(_) | Stage::Recording(_), Some(number)) => {
                    indexer.install_now((number, digest), inventory, turn);
                    Stage::Publishing(publisher.ticket(), turn.after(DIRECTORY_TIMEOUT))
                }
                (Stage::Publishing(..), Some(number))
                    if number <= inventory.ledger().published() =>
                {
                    confirm(number, &mut self.told_retired, services, turn)
                }
                (Stage::Publishing(_, deadline), Some(_)) if publisher.awaits_index() => {
                    *deadline = turn.after(DIRECTORY_TIMEOUT);
                    return Ok(None);
                }
                (Stage::Publishing(ticket, deadline), Some(_)) => {
                    let is_late = turn.has_reached(*deadline).then_some(Refusal::Unpublished);
                    return publisher.failure(*ticket).or(is_late).map_or(Ok(None), Err);
                }
                (Stage::Publishing(..), None) => Stage::Copied,
                (Stage::Recorded(..) | Stage::Reading { .. }, Some(_)) => Stage::Copied,
                (Stage::Copied, None) => Stage::AwaitingEra(turn.after(ERA_TIMEOUT)),
                (Stage::AwaitingEra(deadline), None) => match reconciler.era() {
                    // A replacement's marks go first, or a lost disk would leave its record without them.
                    Some(era)
                        if self.deposit.reading.provenance.replaces.is_none()
                            || bars.is_at_rest(era, inventory.ledger()) =>
                    {
                        let basis = reconciler.record_basis(&digest, inventory.ledger());
                        turn.act(Action::Record(era, self.deposit.clone(), basis));
                        Stage::Recording(era)
                    }
                    _ if turn.has_reached(*deadline) => return Err(Refusal::NotReconciled),
                    _ => return Ok(None),
                },
                (Stage::Recording(_), None) => return Ok(None),
                // Only a directory that was emptied does not know a lab that it knew.
                (
                    Stage::Recorded(era, Err(DirectoryError::NewEra | DirectoryError::NotAMember)),
                    None,
                ) => {
                    reconciler.end_era(*era);
                    Stage::Copied
                }
                (Stage::Recorded(_, Err(DirectoryError::OtherRules)), None) => {
                    reconciler.request();
                    return Err(Refusal::OtherRules);
                }
                (Stage::Recorded(_, Err(error)), None) => {
                    return Err(Refusal::Directory(error.clone()));
                }
                // The reply may be older than a backup that has been restored since.
                (Stage::Recorded(era, _) | Stage::Reading { era, .. }, None)
                    if reconciler.era() != Some(*era) =>
                {
                    Stage::Copied
                }
                (&mut Stage::Recorded(era, Ok(number)), None) => {
                    reconciler.on_records(Some(era));
                    if inventory.append(record(&self.deposit, number), turn) {
                        Stage::Copied
                    } else {
                        let (ticket, deadline) =
                            (reconciler.ticket(), turn.after(DIRECTORY_TIMEOUT));
                        Stage::Reading { number, era, ticket, deadline }
                    }
                }
                (&mut Stage::Reading { number, era, ticket, deadline }, None) => {
                    reconciler.on_records(Some(era));
                    if !inventory.append(record(&self.deposit, number), turn) {
                        let Some(read) = reconciler.outcome(ticket, deadline, turn) else {
                            return Ok(None);
                        };
                        read.map_err(Refusal::Directory)?;
                    }
                    Stage::Copied
                }
            };
        }
    }
}

fn record(deposit: &NewDeposit, number: u32) -> RecordedDeposit {
    let NewDeposit { digest, name, reading, .. } = deposit;
    RecordedDeposit { number, digest: *digest, name: name.clone(), reading: *reading }
}
