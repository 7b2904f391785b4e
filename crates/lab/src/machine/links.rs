//! Closing and ending the links of a [chain](super::chains).

use directory::Era;
use library::Digest;
use spectra::{ShortDigest, shorten};

use super::inventory::Inventory;
use super::marks::{Mark, RunWithdrawal, run_link};

/// Calls off the replacements of these files that are under way, also at a node of 0.4.0.
pub fn close_run(files: &[Digest], era: Era, inventory: &mut Inventory) {
    for &digest in files {
        let chains = inventory.chains();
        let earlier = Some(shorten(&digest)).filter(|&it| chains.user_of(it).is_none());
        let open = [false, true].map(|revives| chains.links_to(digest, revives).last());
        if let [_, Some(revival)] = open {
            inventory.ledger_mut().mark(Mark::Withdrawal(RunWithdrawal::new(revival, era)));
        }
        for link in open.into_iter().flatten().chain(earlier).chain([run_link(&digest)]) {
            inventory.ledger_mut().mark(Mark::Closed(link));
        }
    }
}

/// The links to these files that are closed and not ended.
pub fn links_to_end(files: &[Digest], inventory: &Inventory) -> Vec<ShortDigest> {
    let chains = inventory.chains();
    let links = files.iter().flat_map(|&it| {
        chains
            .links_to(it, false)
            .chain(chains.links_to(it, true))
            .chain([shorten(&it), run_link(&it)])
    });
    links.filter(|&it| chains.is_closed(it) && !chains.is_ended(it)).collect()
}

/// For links whose closing has just been secured.
pub fn end(links: &[ShortDigest], inventory: &mut Inventory) {
    for &link in links {
        if inventory.chains().user_of(link).is_none() {
            inventory.ledger_mut().mark(Mark::Ended(link));
        }
    }
}
