//! What a node does about [replacement chains](super::chains) unasked.
//!
//! A link is *ended* only after its closing was [secured](Securing) and no record had it. So no later
//! history can commit it, and a record that has it all the same got no receipt.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use directory::{Era, RecordedDeposit, replacement_link};
use spectra::{ShortDigest, shorten};

use super::chains::{is_link_to, link_of};
use super::contexts::VersionedContext;
use super::inventory::Inventory;
use super::ledger::absent_from;
use super::links::{close_run, end, links_to_end};
use super::lost_contexts;
use super::marks::{Mark, name_of, run_link};
use super::requests::confirmation::Securing;
use super::services::Services;
use super::turn::{RETRY, Turn};

/// Most contexts have their record by then, and are never looked at.
const SWEEP_CONTEXTS_EVERY: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct ChainUpkeep {
    /// Closed links that no request is about to end.
    to_end: BTreeSet<ShortDigest>,
    ending: Option<(Vec<ShortDigest>, Securing)>,
    retry_at: Option<Instant>,
    /// The retirements that have been looked at.
    retired: Arc<[u32]>,
    sweep_at: Option<Instant>,
}

impl ChainUpkeep {
    pub fn end_later(&mut self, link: ShortDigest) {
        self.to_end.insert(link);
    }

    pub fn step(&mut self, services: &mut Services, turn: &mut Turn) {
        // Before its first read, a node does not know which of its records are published.
        if !services.reconciler.has_read() || services.inventory.ledger().has_left() {
            return;
        }
        services.inventory.ledger_mut().note_erased_contexts();
        let chains = services.inventory.chains();
        for number in Vec::from_iter(chains.unfinished(u32::MAX).map(|it| it.number)) {
            stop_or_inherit(number, &mut services.inventory);
        }
        let chains = services.inventory.chains();
        let replaced = chains.unfinished(u32::MAX).filter_map(|it| chains.just_replaced_by(it));
        for old in Vec::from_iter(replaced) {
            services.inventory.ledger_mut().mark(Mark::Replaced(name_of(&old)));
        }
        let chains = services.inventory.chains();
        for file in
            Vec::from_iter(chains.unfinished(u32::MAX).flat_map(|it| chains.outlived_by(it)))
        {
            if !services.inventory.ledger().marks().is_retired(&file) {
                services.inventory.ledger_mut().mark_retired(&file);
                services.reconciler.request();
            }
        }
        services.inventory.forget_finished_chains();
        if services.reconciler.era().is_some() {
            self.close_retired(&mut services.inventory);
            self.sweep_contexts(services, turn);
        }
        self.end_links(services, turn);
    }

    /// The administrator closes no link, so each node does when it hears of a retirement.
    fn close_retired(&mut self, inventory: &mut Inventory) {
        let known = std::mem::replace(&mut self.retired, inventory.ledger().retired().clone());
        if Arc::ptr_eq(&known, &self.retired) {
            return;
        }
        for number in absent_from(&known, &self.retired) {
            let (ledger, chains) = (inventory.ledger(), inventory.chains());
            let digest = ledger.record(number).expect("only a record is retired").digest;
            if ledger.is_withdrawn(&digest) || chains.replacements(digest).next().is_some() {
                continue;
            }
            if !chains.is_closed(run_link(&digest)) {
                // The nodes may hear of it in several eras, and must leave the same marks.
                close_run(&[digest], Era::default(), inventory);
            }
            self.to_end.extend(links_to_end(&[digest], inventory));
        }
    }

    fn end_links(&mut self, services: &mut Services, turn: &mut Turn) {
        if self.ending.is_none()
            && !self.to_end.is_empty()
            && self.retry_at.is_none_or(|time| turn.has_reached(time))
        {
            let links = self.to_end.iter().copied().collect();
            self.ending = Some((links, Securing::begin(services, turn)));
        }
        let Some((links, securing)) = &mut self.ending else { return };
        let Some(outcome) = securing.step(services, turn) else { return };
        if outcome.is_ok() {
            links.iter().for_each(|link| _ = self.to_end.remove(link));
            end(links, &mut services.inventory);
        }
        self.ending = None;
        turn.has_reached(*self.retry_at.insert(turn.after(RETRY)));
    }

    /// A context stays only with its record or its file, or while a curator may bring those back. A
    /// peer of 0.4.0 saves it before both.
    fn sweep_contexts(&mut self, services: &mut Services, turn: &mut Turn) {
        let may_have_loss = services.has_open_loss() || !services.loss_reporter.has_reported();
        let Services { inventory, peers, tip, .. } = services;
        let unnumbered = inventory.ledger().contexts().unnumbered();
        if unnumbered.is_empty() || may_have_loss || peers.has_one_of_earlier_release() {
            return self.sweep_at = None;
        }
        if turn.has_reached(*self.sweep_at.get_or_insert(turn.after(SWEEP_CONTEXTS_EVERY))) {
            turn.has_reached(*self.sweep_at.insert(turn.after(SWEEP_CONTEXTS_EVERY)));
            for digest in
                Vec::from_iter(unnumbered.iter().copied().filter(|it| !inventory.holds(it)))
            {
                inventory.ledger_mut().discard_context(&digest);
                lost_contexts::require(tip.correction_of(digest), inventory.ledger_mut());
            }
        }
    }
}

/// A correction is confirmed only if its last read of the directory shows no successor. So it was on
/// two nodes before that had its record, and the publisher compares with one of them. Versions count
/// along the chain, so it does not matter who copies one, or how often.
fn stop_or_inherit(number: u32, inventory: &mut Inventory) {
    let (ledger, chains) = (inventory.ledger(), inventory.chains());
    let new = ledger.record(number).expect("the caller has looked it up");
    let (digest, link) = (new.digest, link_of(new).unwrap_or_default());
    let is_earlier = chains.predecessor(new).is_some_and(|old| is_link_to(link, old));
    if number > ledger.published().max(ledger.published_at_peer)
        && (chains.is_called_off(digest, link) || chains.came_too_late(new))
    {
        // In the history that was lost, it may have been replaced in its turn.
        let next = if is_earlier { shorten(&digest) } else { replacement_link(&digest, 0) };
        for link in [shorten(&digest), run_link(&digest), next] {
            inventory.ledger_mut().mark(Mark::Closed(link));
            inventory.ledger_mut().mark(Mark::Ended(link));
        }
        inventory.withdraw(digest);
    } else if let Some(old) = chains.inherits_from(new)
        // 0.3.0 counted the versions of each deposit apart, so a context that it gave must stay.
        && !(is_earlier && ledger.contexts().known(&digest).is_some())
    {
        let latest = ledger.contexts().last_copied(&old.digest);
        let inherited = latest.map(|it| VersionedContext { digest, ..it.clone() });
        let is_erased = ledger.is_withdrawn(&old.digest) && ledger.is_retired(old.number);
        let erased = ledger.marks().lost_contexts(&old.digest).max().filter(|_| is_erased);
        let ledger = inventory.ledger_mut();
        inherited.iter().for_each(|it| ledger.take_context(it));
        erased.into_iter().for_each(|version| ledger.contexts_mut().expect(digest, version));
    }
}

/// Has the directory given the contexts of the unpublished replacements, and says whether it has them.
pub fn record_inherited(Services { inventory, mirror, reconciler, .. }: &mut Services) -> bool {
    let (contexts, chains, mut has_all) = (inventory.ledger().contexts(), inventory.chains(), true);
    for RecordedDeposit { digest, name, .. } in chains.unpublished().filter(|it| chains.is_live(it))
    {
        let latest = contexts.get(digest).map(|it| it.version);
        let is_at_rest = mirror.written_in(digest) == reconciler.era();
        let is_behind = latest > name.context_version();
        if is_at_rest && is_behind {
            mirror.write(*digest);
        }
        has_all &= is_at_rest && !is_behind;
    }
    has_all
}
