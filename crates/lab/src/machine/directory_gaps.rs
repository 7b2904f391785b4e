//! Works out what a directory lacks of a ledger, with the numbers that it had.

use directory::{
    DepositPage, Losses, NewDeposit, RecordedDeposit, Restoration, SealedName, proven_prefix,
};
use library::Digest;
use spectra::{Bins, History};

use super::inventory::Inventory;
use super::ledger::{Ledger, absent_from};
use super::marks::{Mark, name_of};
use super::protocol::FileDescription;

/// Until the lab is confirmed, any of its nodes may have the records beyond this one dropped.
pub fn final_count(page: &DepositPage) -> u32 {
    if page.is_confirmed { page.count } else { page.published }
}

pub fn up_to(count: u32, numbers: &[u32]) -> Vec<u32> {
    numbers.iter().copied().filter(|&number| number <= count).collect()
}

/// The numbers of the withdrawals among the ledger's first so many `bars` that the directory has not
/// made for good. One that a replacement has overtaken is left to the step that publishes that.
pub fn unrecorded_withdrawals(bars: usize, inventory: &Inventory, page: &DepositPage) -> Vec<u32> {
    let ledger = inventory.ledger();
    let mut is_recorded = vec![false; final_count(page) as usize + 1];
    let recorded = page.withdrawn.iter().filter(|&&number| number <= final_count(page));
    recorded.for_each(|&number| is_recorded[number as usize] = true);
    let numbers = (1..=ledger.count()).filter(|&number| {
        ledger.is_withdrawn_number(number) && is_recorded.get(number as usize) != Some(&true)
    });
    let mut records = Vec::from_iter(numbers.filter_map(|number| ledger.record(number)));
    records.retain(|it| ledger.bars().is_among_first(bars, &it.digest));
    records.sort_by_key(|it| it.digest);
    let is_overtaken = |old: &RecordedDeposit| {
        let heir = inventory.chains().heir(old.digest).filter(|it| it.number > page.published);
        heir.is_some() && page.is_confirmed && !page.retired.contains(&old.number)
    };
    records.into_iter().filter(|it| !is_overtaken(it)).map(|it| it.number).collect()
}

/// The files whose bins the directory needs. A `tip` adds those that may get a new number.
pub fn to_describe(inventory: &Inventory, page: &DepositPage, tip: Option<History>) -> Vec<Digest> {
    let ledger = inventory.ledger();
    let lost = ledger.records_after(page.count).filter(|record| !ledger.is_retired(record.number));
    let to_adopt = inventory.unnumbered.to_adopt().iter().filter(|_| tip.is_some());
    let is_behind = tip.is_some_and(|it| it.deposits > ledger.count());
    let new = to_adopt.chain(inventory.unnumbered.set_aside().iter().filter(|_| is_behind));
    lost.map(|record| &record.digest).chain(new).copied().collect()
}

/// All that the ledger has and `page` lacks, and after it those of the `files` that are to be
/// adopted, or that give the hash of the `tip`. The two
/// agree as far as the page goes. What is not final there is sent too, for it may be gone by now.
pub fn build(
    inventory: &Inventory,
    page: &DepositPage,
    mut files: Vec<FileDescription>,
    losses: &Losses,
    tip: History,
) -> Restoration {
    let (ledger, kept) = (inventory.ledger(), final_count(page));
    let mut lost = Restoration {
        first: kept + 1,
        // In their old order, so that gateways which remember it still mean the same by a count.
        retired: absent_from(&up_to(kept, &page.retired), ledger.retired()),
        withdrawn: unrecorded_withdrawals(ledger.bar_count(), inventory, page),
        ..Restoration::default()
    };
    files.retain(|FileDescription { deposit, .. }| {
        // A replacement gets a new number only by a commit.
        let is_known = ledger.number_of(&deposit.digest).is_some();
        !ledger.is_withdrawn(&deposit.digest)
            && (is_known || deposit.reading.provenance.replaces.is_none())
    });
    inventory.sort_for_recording(&mut files);
    // A file is described with today's date, and only its record says when it came.
    let with_its_date = |FileDescription { deposit, .. }| {
        let month = ledger.record_of(&deposit.digest).and_then(|it| it.reading.month);
        NewDeposit { reading: deposit.reading.dated(month), ..deposit }
    };
    let mut files = files.into_iter().map(with_its_date).peekable();
    for RecordedDeposit { number, digest, name, reading } in ledger.records_after(kept) {
        let file = files.next_if(|file| file.digest == *digest);
        // Another reading of the file says nothing of the deposit.
        let file = file.filter(|file| file.reading.provenance == reading.provenance);
        lost.push(file.unwrap_or_else(|| {
            // A peer may have the file, or the operator. With every bin it is never ruled out.
            // The directory keeps the bins even of a record that it drops.
            let needs_bins = *number > page.count && !ledger.is_retired(*number);
            let bins = if needs_bins { Bins::all() } else { Bins::default() };
            // With their contexts, so many records would not fit one request. Those follow later.
            let name = SealedName::of_parts(name.parts().0, None);
            NewDeposit { digest: *digest, name, reading: *reading, bins }
        }));
    }
    let unrecorded = Vec::from_iter(files);
    let is_ordered = |it: &&NewDeposit| inventory.unnumbered.to_adopt().contains(&it.digest);
    let admitted = match tip.deposits > ledger.count() {
        true => proven_prefix(ledger.running_hash(), &unrecorded, &[tip.hash]),
        false => {
            let ordered = unrecorded.iter().take_while(is_ordered);
            losses.admitted((ledger.count(), ledger.running_hash()), ordered)
        }
    };
    unrecorded.into_iter().take(admitted).for_each(|file| lost.push(file));
    lost
}

/// A retired record is put back without its bins, since its file may be erased, and its retirement may
/// follow in a later entry. These marks go first, in case that is lost for good.
pub fn marks_of_binless(lost: &Restoration, page: &DepositPage, ledger: &Ledger) -> Vec<Digest> {
    let records = (lost.first..).zip(&lost.deposits);
    let binless = records.filter(|(number, _)| *number > page.count && ledger.is_retired(*number));
    binless.map(|(_, it)| Mark::Binless(name_of(&it.digest)).packed()).collect()
}

/// Every bin, if a deposit that was put back without its own is live. It is then never ruled out.
pub fn bins_to_confirm_with(inventory: &Inventory) -> Bins {
    inventory
        .chains()
        .live_among(inventory.ledger().marks().binless())
        .next()
        .map_or_else(Bins::default, |_| Bins::all())
}
