//! What a curator's withdrawal does to the deposit's [line](crate::machine::line_keeper).

use std::iter::successors;

use library::Digest;
use spectra::shorten;

use crate::machine::inventory::Inventory;
use crate::machine::line_keeper::close;
use crate::machine::line_marks::LineMark;
use crate::machine::lines::{is_live, next_revival, successor};
use crate::machine::refusal::Refusal;

/// A replacement is not withdrawn by its predecessor's number, because a curator who repeats an old
/// withdrawal may have published it on purpose.
pub fn refuse_replaced(digest: Digest, inventory: &Inventory) -> Result<(), Refusal> {
    let (ledger, lines) = (inventory.ledger(), inventory.lines());
    let Some(latest) = lines.searched_later(digest).max_by_key(|it| it.number) else {
        return Ok(());
    };
    let own = ledger.number_of(&digest).and_then(|number| ledger.record(number));
    let is_rival = own.is_some_and(|own| lines.rivals_of(own).contains(&latest));
    Err(match is_rival && ledger.is_withdrawn(&digest) {
        true => Refusal::RivalStays(latest.number, latest.digest),
        false => Refusal::Replaced(latest.number, latest.digest),
    })
}

/// For a deposit that is named by its number.
pub fn withdraw_deposit(digest: Digest, inventory: &mut Inventory) -> Result<(), Refusal> {
    let Err(refusal) = refuse_replaced(digest, inventory) else {
        withdraw_line(digest, inventory);
        return Ok(());
    };
    // It may be another run than its replacement, and must not have to stay for as long as that.
    // Or the curator is choosing between two rivals.
    let number = inventory.ledger().number_of(&digest);
    let doubted = inventory.lines().left_in_doubt().into_iter().map(|(old, _)| old);
    let rivals = inventory.lines().searched_rivals().into_iter().flat_map(<[u32; 2]>::from);
    if !doubted.chain(rivals).any(|it| Some(it) == number) {
        return Err(refusal);
    }
    close(digest, inventory);
    Ok(())
}

/// Withdraws the file, all that has replaced it, and all that it was about to withdraw.
pub fn withdraw_line(digest: Digest, inventory: &mut Inventory) {
    let (ledger, lines) = (inventory.ledger(), inventory.lines());
    // A restore may have lost the records that link these.
    let readings = successors(Some(digest), |it| {
        let next = successor(it);
        let is_known = ledger.is_withdrawn(&next)
            || ledger.has_mark_like(LineMark::Published(next, Default::default()));
        (is_known && ledger.number_of(&next).is_none()).then_some(next)
    });
    let own = ledger.number_of(&digest).and_then(|number| ledger.record(number));
    // A rival that is searched may be the reading that the curator wants to keep.
    let mut spared = own.map(|own| lines.rivals_of(own)).unwrap_or_default();
    spared.retain(|it| it.number <= ledger.published() && is_live(it, ledger));
    let mut later = lines.later(digest);
    later.retain(|it| !spared.contains(it));
    let standing = later.iter().copied().chain(own).filter(|it| !ledger.is_withdrawn(&it.digest));
    let mut earlier = Vec::from_iter(standing.flat_map(|it| lines.earlier(it)));
    // This node may not have heard of the mark that ties it to its predecessor.
    let before = own.and_then(|own| lines.predecessor(own));
    let gone = own.into_iter().flat_map(|own| lines.earlier(own)).chain(before);
    earlier.extend(gone.filter(|it| ledger.is_withdrawn(&it.digest)));

    let mut all = Vec::from_iter(readings.chain(later.iter().map(|it| it.digest)));
    let is_retired = |it| ledger.number_of(it).is_some_and(|number| ledger.is_retired(number));
    let revivable = all.iter().filter(|it| ledger.is_withdrawn(it) || is_retired(it));
    let revivals = Vec::from_iter(revivable.filter_map(|it| next_revival(it, ledger)));
    all.extend(earlier.iter().map(|it| it.digest));
    revivals.into_iter().for_each(|it| inventory.ledger_mut().mark(LineMark::Closed(it)));
    all.into_iter().rev().for_each(|it| close(it, inventory));
}

/// Whether a replacement has been withdrawn of which the directory has not heard.
pub fn has_unrecorded_part(digest: Digest, inventory: &Inventory) -> bool {
    let (ledger, later) = (inventory.ledger(), inventory.lines().later(digest));
    later.iter().any(|it| ledger.is_withdrawn(&it.digest) && !ledger.is_retired(it.number))
}

/// Withdraws the replacements that have been recorded while their line was being closed, and a
/// spared rival that has been retired meanwhile.
pub fn stop_late_replacements(digest: Digest, inventory: &mut Inventory) {
    let (ledger, lines) = (inventory.ledger(), inventory.lines());
    let late = lines.later(digest).into_iter().filter(|it| {
        let is_stopped = it.number > ledger.published() && lines.is_stopped(it);
        !ledger.is_withdrawn(&it.digest) && (is_stopped || ledger.is_retired(it.number))
    });
    Vec::from_iter(late.map(|it| it.digest)).into_iter().for_each(|it| close(it, inventory));
}

/// For a withdrawal that has left nothing of the run searched.
pub fn end_line(digest: Digest, inventory: &mut Inventory) {
    let (ledger, lines) = (inventory.ledger(), inventory.lines());
    let own = ledger.number_of(&digest).and_then(|number| ledger.record(number));
    let others = own.into_iter().flat_map(|own| lines.earlier(own)).chain(lines.later(digest));
    let line = others.map(|it| it.digest).chain([digest]);
    let names = line.filter(|it| lines.searched_later(*it).next().is_none()).map(|it| shorten(&it));
    let is_due = |it: &_| ledger.has_mark(LineMark::Closed(*it));
    let due = Vec::from_iter(names.filter(is_due));
    due.into_iter().for_each(|it| inventory.ledger_mut().mark(LineMark::Ended(it)));
}
