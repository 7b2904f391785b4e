//! The work that a node does unasked, to close the gaps between its ledger, its log and its index,
//! and what follows from it for searches.

use std::time::Instant;

use directory::RetirementNotice;
use search::{CatchUpHint, EraId};

use super::adopter::Adopter;
use super::chain_upkeep::ChainUpkeep;
use super::eraser::Eraser;
use super::file_check::FileCheck;
use super::grace::{GracePeriods, TIME_FOR_GATEWAYS};
use super::hints::{HintedRetirements, NoticedRetirements};
use super::index_check::IndexCheck;
use super::inventory::Inventory;
use super::protocol::LogOrIndex;
use super::refill::{Refill, lacking};
use super::requests::policy_change::PolicyCatchUp;
use super::rounds::Ticket;
use super::services::Services;
use super::set_aside::SetAsideReview;
use super::status::{Health, OperatorReport, SearchStatus};
use super::turn::Turn;

/// An index of no more spectra than this is rewritten in a moment.
const SMALL_INDEX: u64 = 50_000;

pub struct Upkeep {
    pub adopter: Adopter,
    pub set_aside: SetAsideReview,
    pub chains: ChainUpkeep,
    pub refill: Refill,
    pub index_check: IndexCheck,
    pub file_check: FileCheck,
    /// By [`LogOrIndex`].
    pub erasers: [Eraser; 2],
    grace: GracePeriods,
    noticed: NoticedRetirements,
    hints: HintedRetirements,
    /// Until it is over, the node may have missed a change of policy.
    policy_catch_up: Option<PolicyCatchUp>,
    /// Rewriting a large index would hold up a node that is starting. So that waits until the node
    /// has caught up, or until this time.
    spare_index_until: Option<Instant>,
    /// Since it started, the node has checked its ledger and erased what that called withdrawn.
    has_started: bool,
    /// The ledger's file says that it has been checked against the directory. Until then the node
    /// takes no new file, which after a power cut would [pass for a lost deposit](super::loss_reporter).
    has_ledger: bool,
    first_save: Option<Ticket>,
    /// Every deposit has been searchable at some time since the start or the last rebuild.
    pub has_caught_up: bool,
}

impl Upkeep {
    pub fn new(services: &mut Services, turn: &Turn) -> Upkeep {
        let is_large = services.inventory.index().spectra > SMALL_INDEX;
        let mut noticed = NoticedRetirements::default();
        noticed.update(&services.inventory, &mut services.peers);
        Upkeep {
            adopter: Adopter::default(),
            set_aside: SetAsideReview::default(),
            has_ledger: services.inventory.ledger().has_joined(),
            first_save: None,
            chains: ChainUpkeep::default(),
            refill: Refill::default(),
            index_check: IndexCheck::default(),
            file_check: FileCheck::default(),
            erasers: [LogOrIndex::Log, LogOrIndex::Index].map(Eraser::of),
            grace: GracePeriods::default(),
            noticed,
            hints: HintedRetirements::default(),
            policy_catch_up: Some(PolicyCatchUp::begin(services, turn)),
            spare_index_until: is_large.then(|| turn.after(TIME_FOR_GATEWAYS)),
            has_started: false,
            has_caught_up: false,
        }
    }

    pub fn is_ready(&self, services: &Services) -> bool {
        self.has_started && services.reconciler.is_reconciled()
    }

    pub fn has_ledger(&self) -> bool {
        self.has_ledger
    }

    /// Whether the node takes new deposits.
    pub fn is_open(&self) -> bool {
        self.has_ledger && self.adopter.is_open()
    }

    fn may_search(&self, services: &Services) -> bool {
        self.is_ready(services) && !services.policy_marks.lacks_changes()
    }

    /// Until the peers have been tried, they may still bring what is lacking.
    fn has_lost_policy(&self, services: &Services) -> bool {
        self.policy_catch_up.is_none() && services.policy_marks.lacks_changes()
    }

    /// A gateway that needs the node's word has no directory, and so may not know of a loss.
    pub fn may_vouch(&self, services: &Services) -> bool {
        self.may_search(services)
            && !self.noticed.is_incomplete()
            && !services.has_open_loss()
            && services.loss_reporter.has_reported()
    }

    pub fn on_notice(&mut self, notice: RetirementNotice, services: &mut Services) {
        if self.noticed.add(notice, services.inventory.ledger()) {
            services.reconciler.request();
        }
    }

    pub fn on_hint(&mut self, hint: CatchUpHint, services: &mut Services) {
        services.reconciler.request();
        if era_of(services) == Some(hint.era)
            && let Some(retired) = hint.completed_from(self.noticed.all())
            // Another gateway may be further on.
            && !self.hints.0.starts_with(&retired)
        {
            self.hints = HintedRetirements(retired);
        }
    }

    /// The steps that requests wait for.
    pub fn erase_and_adopt(&mut self, services: &mut Services, turn: &mut Turn) {
        self.policy_catch_up.take_if(|catch_up| catch_up.is_over(services, turn));
        let Services { inventory, reconciler, saver, .. } = services;
        if !self.has_ledger && inventory.ledger().has_joined() {
            let saved = *self.first_save.get_or_insert_with(|| saver.ticket(inventory.ledger()));
            self.has_ledger = saver.outcome(saved) == Some(true);
        }
        self.grace.step(inventory.ledger().retired(), self.has_started, turn);
        inventory.ledger_mut().erase_contexts(self.grace.expired_set());
        self.spare_index_until.take_if(|until| turn.has_reached(*until));
        let stores = if self.spare_index_until.is_some() { 1 } else { 2 };
        for eraser in &mut self.erasers[..stores] {
            eraser.step(self.grace.expired_set(), inventory, turn);
        }
        let is_small = inventory.index().spectra <= SMALL_INDEX;
        let [log, index] = &self.erasers;
        let is_about_to_erase = log.awaits_ledger() && !saver.is_failing();
        self.has_started |= reconciler.is_reconciled()
            && !(is_about_to_erase || log.is_busy() || is_small && index.is_busy());
        if self.is_ready(services) && !services.inventory.ledger().has_left() {
            self.adopter.step(services, turn);
            self.set_aside.step(&mut self.chains, services, turn);
        }
    }

    /// Makes every recorded deposit searchable: from the index, else the log, else a peer.
    pub fn catch_up(&mut self, services: &mut Services, turn: &mut Turn) {
        if services.reconciler.is_at_rest() {
            self.noticed.forget();
        }
        self.noticed.update(&services.inventory, &mut services.peers);
        if services.reconciler.is_at_rest() || era_of(services).is_none() {
            self.hints = HintedRetirements::default();
        }
        if services.inventory.ledger().has_left() {
            return;
        }
        if !self.is_ready(services) {
            // The directory may be starting too. What is built meanwhile is as good as an index that
            // was never lost: it is not searched until the ledger has been checked.
            if !self.has_started && lacking(&services.inventory).next().is_none() {
                services.indexer.step(&services.inventory, turn);
            }
            return;
        }
        let Services { inventory, peers, reconciler, indexer, .. } = services;
        // The log first: the operator should hear of what is lost before a long rebuild.
        self.refill.step(inventory, peers, reconciler, turn);
        if !self.refill.is_fetching() {
            indexer.step(inventory, turn);
        }
        if !self.has_caught_up && inventory.through() == inventory.ledger().count() {
            tracing::info!("every deposit is searchable");
            self.has_caught_up = true;
            if self.spare_index_until.take().is_some() {
                self.erasers[LogOrIndex::Index as usize].step(
                    self.grace.expired_set(),
                    inventory,
                    turn,
                );
            }
        }
    }

    pub fn status(&self, services: &Services) -> SearchStatus {
        let (inventory, is_ready) = (&services.inventory, self.is_ready(services));
        let dispute = services.reconciler.dispute();
        let health = if !inventory.lost().is_empty()
            || dispute.is_some()
            || services.has_open_loss()
            || self.has_lost_policy(services) && services.peers.count() == 0
        {
            Health::Damaged
        } else if self.cannot_catch_up(services).is_some() || self.has_lost_policy(services) {
            Health::Stuck
        } else if self.has_caught_up && !services.policy_marks.lacks_changes() {
            Health::Sound
        } else {
            Health::CatchingUp
        };
        let retired = self.hints.after(self.noticed.all());
        SearchStatus {
            through: if self.may_search(services) { inventory.through() } else { 0 },
            hashes: inventory.ledger().hashes().clone(),
            months: inventory.ledger().months().clone(),
            era: era_of(services),
            retired: retired.clone(),
            hinted: retired.len() - self.noticed.all().len(),
            retired_at_least: self.retired_at_least(inventory),
            health,
            dispute,
            has_open_loss: services.has_open_loss(),
            has_lost_policy: self.has_lost_policy(services),
            may_serve: self.policy_catch_up.is_none() && !inventory.ledger().has_left(),
            is_ready,
            is_open: self.is_open(),
            lacks_peer: services.peers.are_all_down(),
            contexts: inventory.ledger().contexts().table().clone(),
            vouches_for: services.reconciler.vouching.span(),
            has_names: services.mirror.has_read(),
        }
    }

    pub fn report(&self, services: &Services) -> OperatorReport {
        let inventory = &services.inventory;
        let lacking = inventory.ledger().contexts().lacking().keys();
        let lacking = lacking.filter(|_| services.mirror.has_read());
        OperatorReport {
            lost_contexts: lacking.filter_map(|it| inventory.ledger().number_of(it)).collect(),
            recorded: inventory.ledger().count(),
            searchable_through: self.status(services).through,
            unsettled: inventory.unnumbered.unsettled_count(),
            set_aside: inventory.unnumbered.set_aside().len(),
            lost: inventory.lost().iter().copied().collect(),
            half_replaced: inventory.chains().left_in_doubt(),
            rivals: inventory.chains().searched_rivals(),
            has_left: inventory.ledger().has_left(),
            cannot_catch_up: self.cannot_catch_up(services).cloned(),
            cannot_erase: self.cannot_erase(services),
            cannot_save_policy: services.policy.failure(),
            cannot_save_tip: services.tip.failure().cloned(),
        }
    }

    fn cannot_erase(&self, services: &Services) -> Option<String> {
        if services.saver.is_failing() && self.erasers.iter().any(Eraser::awaits_ledger) {
            return Some(
                "the withdrawal cannot be written to the ledger; make room on its disk".into(),
            );
        }
        self.erasers.iter().find_map(Eraser::failure).cloned()
    }

    fn cannot_catch_up<'a>(&'a self, services: &'a Services) -> Option<&'a String> {
        self.refill.failure().or(services.indexer.failure())
    }

    /// Deposits that were retired lately can still be searched, but only if the index has them.
    fn retired_at_least(&self, inventory: &Inventory) -> usize {
        let (ledger, index) = (inventory.ledger(), inventory.index());
        let is_indexed = |number: &&u32| {
            index.digest_of(**number) == ledger.record(**number).map(|record| &record.digest)
        };
        let recent = ledger.retired()[self.grace.expired().len()..].iter().rev();
        ledger.retired().len() - recent.take_while(is_indexed).count()
    }
}

fn era_of(services: &Services) -> Option<EraId> {
    services.reconciler.standing().numbered_in.map(|era| EraId(era.number()))
}
