//! Brings the ledger and the directory in line with each other.
//!
//! A *pass* reads the lab's records, and gives the directory whatever it lacks: a new withdrawal, or
//! all that it has lost in a restore. A directory that has restarted may be a backup, so the pass
//! then also hears from [enough peers](super::quorum), publishes all that may have been published before,
//! [gives back](super::giving_back) the marks and contexts, and *confirms* the lab. A pass succeeds
//! once a confirmed directory has all that the ledger had when the pass began.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use directory::{
    DepositPage, DirectoryError, Dispute, Era, Losses, MAX_DEPOSITS_AT_ONCE, RecordBasis,
    RecordedDeposit, Restoration, Settlement,
};
use library::Digest;
use spectra::History;

use super::directory_gaps;
use super::directory_read::{
    DirectoryRead, DirectoryVerdict, adopt_doubted, agreed_count, earlier_eras, note_agreement,
    report_loss, rescue_losers,
};
use super::dispute::{log_readings, undecided};
use super::inventory::Inventory;
use super::ledger::Ledger;
use super::ledger_copies::{LedgerCopies, Needed};
use super::mark_reads::MarkReads;
use super::peers::Peers;
use super::protocol::{Action, DescribeReason, DirectoryChange, FileDescription};
use super::refusal::Refusal;
use super::rounds::{Rounds, Ticket};
use super::saver::LedgerSaver;
use super::sync_message::LedgerTrust;
use super::turn::{RETRY, Turn};
use super::unnumbered::LATE_COMMITS_END;
use super::vouching::Vouching;

/// Bounds what a lab costs the directory if every batch asks for a read.
const PAUSE_BETWEEN_READS: Duration = Duration::from_millis(200);

#[derive(Default)]
enum Stage {
    #[default]
    Idle,
    Reading(DirectoryRead),
    Hearing(DepositPage, Ticket),
    Copying(DepositPage, LedgerCopies),
    /// An operator's word waits until the records that it will drop are safe in the ledger.
    Rescuing(Era, Settlement, LedgerCopies),
    Describing(DepositPage),
    /// Contexts need their records, and a withdrawal the replacement that caused it. The restoration
    /// follows again, to confirm the lab.
    PuttingBack(DepositPage, Restoration),
    GivingBack(DepositPage, Restoration, Option<[Ticket; 2]>),
    /// The `records` are new to the ledger, if the directory takes them.
    Restoring {
        page: DepositPage,
        records: Vec<RecordedDeposit>,
        then: AfterRestoring,
    },
    /// The directory is being made to take a restoration, which is left to the next pass.
    Preparing,
    Leaving,
}

#[derive(Clone, Copy, PartialEq)]
enum AfterRestoring {
    /// It only confirmed the lab.
    Succeed,
    /// The numbers were granted as asked. So searches need not wait for one more read, by which time
    /// the directory may be gone again.
    SearchAndRead,
    /// Only the directory knows the place of a new retirement among the others. Or the lab is not
    /// confirmed yet.
    Read,
}

#[derive(Default)]
pub struct DirectoryReconciler {
    stage: Stage,
    passes: Rounds,
    is_wanted: bool,
    pause_until: Option<Instant>,
    read_again_at: Option<Instant>,
    /// Why the latest pass failed, if it did.
    failure: Option<DirectoryError>,
    standing: LedgerTrust,
    /// The latest read found another history, and no read has found where it begins.
    histories_differ: bool,
    /// The eras of the records that have entered the ledger since the pass began. It checks none.
    eras_of_news: BTreeSet<Option<Era>>,
    era: Option<Era>,
    /// Those before the era of the latest read.
    earlier_eras: Vec<Era>,
    /// It holds up every pass, until a peer confirms the lab or an operator settles it.
    dispute: Option<Dispute>,
    /// How many records the ledger had when the latest read began.
    count_before_read: u32,
    /// The record that a peer's has outranked since the latest read.
    outranked: Option<RecordedDeposit>,
    /// An operator's word that the directory has not been told yet.
    settlement: Option<Settlement>,
    /// How often the lab's nodes had started at the latest read, if there has been one.
    starts: Option<u64>,
    has_read: bool,
    /// The number up to which this pass publishes.
    to_publish: u32,
    /// The directory's counts of published deposits and of withdrawals at the latest pass that succeeded.
    recorded: (u32, usize),
    /// The era of the latest read, and whether it said that the lab's numbers were given anew.
    numbering: (Era, bool),
    /// Some read since the start has found that the directory may be a backup.
    has_found_unconfirmed: bool,
    marks: MarkReads,
    /// As of the node's first read, or later.
    pub losses: Losses,
    /// The deposits of the tip with which the node started.
    tip: History,
    peers: usize,
    pub vouching: Vouching,
}

impl DirectoryReconciler {
    pub fn new(tip: History, peers: usize) -> DirectoryReconciler {
        DirectoryReconciler { tip, peers, ..Default::default() }
    }

    pub fn is_reconciled(&self) -> bool {
        self.standing.is_reconciled
    }

    /// Whether a copy may be taken into the log. It would replace any other reading of the file, so
    /// its record must not be one that a restore may have undone.
    pub fn allows_copy(&self, digest: &Digest, ledger: &Ledger) -> bool {
        self.standing.numbered_in.is_some()
            || ledger.number_of(digest).is_none_or(|number| number <= ledger.published())
    }

    /// Whether these records of a peer would bring back one that has just been given up. Two nodes
    /// could hand it to each other for ever.
    pub fn awaits_better_than(&self, records: &[RecordedDeposit], ledger: &Ledger) -> bool {
        let key = |it: &RecordedDeposit| (it.number, it.digest, it.reading.provenance);
        let outranked = self.outranked.as_ref().filter(|it| ledger.count() < it.number);
        outranked.is_some_and(|own| records.iter().any(|it| key(it) == key(own)))
    }

    pub fn standing(&self) -> LedgerTrust {
        self.standing
    }

    /// The ledger has taken records, from a peer or a reply, whose numbers are those of this era.
    pub fn on_records(&mut self, era: Option<Era>) {
        self.eras_of_news.insert(era);
        if era.is_none() || era != self.standing.numbered_in {
            // A number that was given in this node's era must not be put after those.
            (self.standing.numbered_in, self.era) = (None, None);
            self.request();
        }
    }

    /// The era in which the directory was found to lack nothing. Deposits are recorded only in that
    /// one, or else a backup could give out a number that the lab has had already.
    pub fn era(&self) -> Option<Era> {
        self.era
    }

    /// The era in which the directory has the records that marks and contexts belong to.
    pub fn era_of_mirrors(&self) -> Option<Era> {
        match &self.stage {
            Stage::GivingBack(page, ..) => Some(page.era),
            _ => self.era,
        }
    }

    /// The directory's marks have come, from this era if it keeps any.
    pub fn on_marks(&mut self, era: Option<Era>) {
        self.marks.on_marks(era);
    }

    /// A new era may have begun.
    pub fn on_mirror_failed(&mut self, error: DirectoryError, turn: &Turn) {
        self.request();
        if matches!(self.stage, Stage::GivingBack(..))
            && !matches!(error, DirectoryError::Invalid(_))
        {
            self.fail(error, turn);
        }
    }

    pub fn has_found_unconfirmed(&self) -> bool {
        self.has_found_unconfirmed
    }

    pub fn numbering(&self) -> (Era, bool) {
        self.numbering
    }

    pub fn dispute(&self) -> Option<Dispute> {
        self.dispute
    }

    pub fn settle(&mut self, word: Option<Settlement>) {
        self.settlement = word;
    }

    /// Lets the ledger know in which era its numbers are the directory's.
    pub fn note_agreement(&self, ledger: &mut Ledger) {
        if let Some(era) = self.standing.numbered_in {
            ledger.note_agreement(era, &self.earlier_eras, ledger.count());
            ledger.checked.note(era, ledger.published());
        }
    }

    pub fn record_basis(&self, digest: &Digest, ledger: &Ledger) -> RecordBasis {
        let starts = self.starts.expect("an era is known only from a read");
        RecordBasis { checked: ledger.checked_without(digest), starts }
    }

    /// How often the lab's nodes had started at the latest read.
    pub fn starts(&self) -> u64 {
        self.starts.unwrap_or(0)
    }

    /// Whether any read has been taken into the ledger since the node started.
    pub fn has_read(&self) -> bool {
        self.has_read
    }

    pub fn recorded_count(&self) -> u32 {
        self.recorded.0
    }

    /// Whether a pass has succeeded that began after the last [`request`](Self::request).
    pub fn is_at_rest(&self) -> bool {
        !self.is_wanted && matches!(self.stage, Stage::Idle)
    }

    /// There will be a pass soon. Cheap to repeat.
    pub fn request(&mut self) {
        self.is_wanted = true;
    }

    /// For a record that may or may not commit: there will be a pass soon, and one when that is over.
    pub fn expect_late_commit(&mut self, turn: &Turn) {
        (self.is_wanted, self.read_again_at) = (true, Some(turn.after(LATE_COMMITS_END)));
    }

    /// There will be a pass as soon as there can be.
    pub fn ticket(&mut self) -> Ticket {
        self.passes.ask()
    }

    /// Nothing, until a pass for the ticket has ended or the `deadline` has come.
    pub fn outcome(
        &self,
        ticket: Ticket,
        deadline: Instant,
        turn: &mut Turn,
    ) -> Option<Result<(), DirectoryError>> {
        let outcome =
            self.passes.outcome(ticket).or(turn.has_reached(deadline).then_some(false))?;
        let silence = || DirectoryError::Unavailable("it has not answered in time".into());
        Some(outcome.then_some(()).ok_or_else(|| self.failure.clone().unwrap_or_else(silence)))
    }

    /// The directory has refused a change because this era is over.
    pub fn end_era(&mut self, era: Era) {
        self.era.take_if(|own| *own == era);
        self.request();
    }

    pub fn on_check_in(&mut self, era: Era, withdrawn: u32, has_left: bool, ledger: &Ledger) {
        let has_news = self.era != Some(era) || withdrawn as usize != self.recorded.1;
        self.is_wanted |= has_left != ledger.has_left() || !has_left && has_news;
    }

    /// Begins a pass, if one is due.
    pub fn step(&mut self, ledger: &Ledger, turn: &mut Turn) {
        self.is_wanted |= self.read_again_at.take_if(|time| turn.has_reached(*time)).is_some();
        let is_awaited = self.passes.is_awaited();
        if !matches!(self.stage, Stage::Idle) || !(self.is_wanted || is_awaited) {
            return;
        }
        let may_hurry = is_awaited && self.failure.is_none();
        if !may_hurry && self.pause_until.is_some_and(|time| !turn.has_reached(time)) {
            return;
        }
        (self.is_wanted, self.pause_until) = (false, None);
        self.eras_of_news.clear();
        self.passes.begin();
        if ledger.has_left() {
            self.stage = Stage::Leaving;
            return turn.act(Action::Change(DirectoryChange::Leave));
        }
        self.count_before_read = ledger.count();
        self.stage = Stage::Reading(DirectoryRead::begin(
            ledger,
            self.histories_differ,
            self.starts.is_none(),
            self.marks.are_due(),
            turn,
        ));
    }

    pub fn on_read(
        &mut self,
        page: Result<DepositPage, DirectoryError>,
        inventory: &mut Inventory,
        peers: &mut Peers,
        turn: &mut Turn,
    ) {
        let Stage::Reading(read) = std::mem::take(&mut self.stage) else {
            unreachable!("only a read that began can end")
        };
        self.outranked = None;
        let mut page = match page {
            Ok(page) => page,
            Err(error) => return self.on_error(error, inventory, turn),
        };
        self.numbering = (page.era, page.is_renumbered);
        self.earlier_eras = earlier_eras(&page);
        self.starts = Some(page.starts);
        self.has_found_unconfirmed |= !page.is_confirmed;
        if self.standing.numbered_in != Some(page.era) {
            (self.standing.numbered_in, self.era) = (None, None);
        }
        let has_gaps = match read.take_in(&mut page, inventory, turn) {
            DirectoryVerdict::Agrees { has_gaps } => has_gaps,
            DirectoryVerdict::Overtaken => return self.request(),
            DirectoryVerdict::OtherHistory => {
                (self.standing, self.era) = (LedgerTrust::default(), None);
                self.histories_differ = true;
                return self.request();
            }
        };
        if !self.marks.suffice_for(&page, self.standing.is_reconciled) {
            return self.request();
        }
        self.has_read = true;
        self.dispute.take_if(|known| undecided(inventory.ledger(), &page) != Some(*known));
        self.histories_differ = self.dispute.is_some();
        self.to_publish = inventory.ledger().published();
        if !page.is_confirmed {
            self.stage = Stage::Hearing(page, peers.ask_all());
        } else if has_gaps {
            self.describe(page, false, inventory, turn);
        } else {
            self.to_publish = page.published;
            self.succeed(&page, inventory, turn);
        }
    }

    /// The steps of a confirmation that wait for peers and for the disk.
    pub fn await_peers(
        &mut self,
        has_caught_up: bool,
        inventory: &mut Inventory,
        saver: &mut LedgerSaver,
        peers: &mut Peers,
        turn: &mut Turn,
    ) {
        self.hear_peers(has_caught_up, inventory, saver, peers, turn);
        self.await_copies(inventory, saver, peers, turn);
        if let Stage::Rescuing(era, word, copies) = self.stage {
            match copies.outcome(inventory.ledger(), saver, peers, turn) {
                None => {}
                Some(Ok(())) => {
                    self.stage = Stage::Preparing;
                    turn.act(Action::Change(DirectoryChange::Settle(era, word)));
                }
                Some(Err(why)) => self.fail(DirectoryError::Unavailable(why.to_string()), turn),
            }
        }
    }

    fn hear_peers(
        &mut self,
        has_caught_up: bool,
        inventory: &mut Inventory,
        saver: &mut LedgerSaver,
        peers: &mut Peers,
        turn: &mut Turn,
    ) {
        let &mut Stage::Hearing(ref mut page, ticket) = &mut self.stage else { return };
        if let Some(number) = peers.outranked_at(ticket) {
            let ledger = inventory.ledger();
            if agreed_count(page).max(ledger.published()) < number && number <= ledger.count() {
                self.outranked = ledger.record(number).cloned();
                inventory.truncate(number - 1, turn);
                peers.ask_all();
            }
            let reason = "another of the lab's nodes has later records";
            self.fail(DirectoryError::Unavailable(reason.into()), turn);
        } else if peers.quorum(ticket, has_caught_up).may_confirm() {
            let mut page = std::mem::take(page);
            self.vouching.on_heard(peers.quorum(ticket, has_caught_up).have_enough_caught_up());
            if let Some(dispute) = undecided(inventory.ledger(), &page) {
                if dispute.number > self.count_before_read {
                    // A peer has brought that record since, and it may be newer than the page.
                    self.stage = Stage::Idle;
                    return self.request();
                }
                if self.dispute != Some(dispute) {
                    log_readings(dispute, inventory.ledger(), &page);
                }
                let Some(word) = self.on_dispute(dispute, turn) else { return };
                rescue_losers(word, &page, inventory, turn);
                let copies =
                    LedgerCopies::begin(Needed::Records, inventory.ledger(), saver, peers, turn);
                return self.stage = Stage::Rescuing(page.era, word, copies);
            }
            self.dispute = None;
            if !adopt_doubted(&mut page, inventory, turn) {
                return self.drop_unpublished(page.era, turn);
            }
            let ledger = inventory.ledger();
            self.to_publish = ledger.published();
            if ledger.published() == ledger.count() {
                return self.describe_to_confirm(page, inventory, peers, turn);
            }
            self.stage = Stage::Copying(
                page,
                LedgerCopies::begin(Needed::Records, ledger, saver, peers, turn),
            );
        } else if peers.are_all_heard_out(ticket) {
            // What no other node has was never acknowledged, and must not stand in their way.
            let alone_from = peers.alone_from(ticket);
            let count = inventory.ledger().count();
            if let Some(number) = alone_from.filter(|&one| agreed_count(page) < one && one <= count)
            {
                inventory.truncate(number - 1, turn);
            }
            let reason = "too few of the lab's nodes answer to check it; start them all, if only on \
                          an empty disk";
            self.fail(DirectoryError::Unavailable(reason.into()), turn);
        }
    }

    /// The node believes neither side, and so searches nothing and changes nothing. The pass fails,
    /// unless an operator has spoken.
    fn on_dispute(&mut self, dispute: Dispute, turn: &mut Turn) -> Option<Settlement> {
        (self.standing, self.era, self.histories_differ) = (LedgerTrust::default(), None, true);
        if self.dispute.replace(dispute) != Some(dispute) {
            tracing::error!(deposit = dispute.number, "the lab is damaged: a number is in dispute");
            report_loss(turn);
        }
        let word = self.settlement.take().filter(|word| word.dispute == dispute);
        if word.is_none() {
            self.fail(DirectoryError::Unavailable(Refusal::Disputed(dispute).to_string()), turn);
        }
        word
    }

    fn drop_unpublished(&mut self, era: Era, turn: &mut Turn) {
        report_loss(turn);
        self.stage = Stage::Preparing;
        turn.act(Action::Change(DirectoryChange::DropUnpublished(era)));
    }

    /// A node that has restarted does not know which of its records were acknowledged, so it must
    /// publish them all. One that has run all along knows, unless the lab has more than two nodes.
    fn await_copies(
        &mut self,
        inventory: &Inventory,
        saver: &LedgerSaver,
        peers: &Peers,
        turn: &mut Turn,
    ) {
        let Stage::Copying(page, copies) = &mut self.stage else { return };
        match copies.outcome(inventory.ledger(), saver, peers, turn) {
            None => return,
            Some(Ok(())) => self.to_publish = copies.count,
            Some(Err(_)) if self.standing.is_reconciled && peers.count() < 2 => {}
            Some(Err(refusal)) => {
                return self.fail(DirectoryError::Unavailable(refusal.to_string()), turn);
            }
        }
        let page = std::mem::take(page);
        self.describe_to_confirm(page, inventory, peers, turn);
    }

    /// A lone node that has just started numbers its generated deposits on the way, many in a call.
    /// So it does with files that prove to be those of its tip.
    fn describe_to_confirm(
        &mut self,
        page: DepositPage,
        inventory: &Inventory,
        peers: &Peers,
        turn: &mut Turn,
    ) {
        self.describe(page, peers.count() == 0 && !self.standing.is_reconciled, inventory, turn);
    }

    fn describe(
        &mut self,
        page: DepositPage,
        is_all: bool,
        inventory: &Inventory,
        turn: &mut Turn,
    ) {
        let files = directory_gaps::to_describe(inventory, &page, is_all.then_some(self.tip));
        if files.is_empty() {
            return self.restore(page, Vec::new(), inventory, turn);
        }
        self.stage = Stage::Describing(page);
        turn.act(Action::Describe(DescribeReason::Restoring, files));
    }

    pub fn on_described(
        &mut self,
        files: Vec<FileDescription>,
        inventory: &Inventory,
        turn: &mut Turn,
    ) {
        let Stage::Describing(page) = std::mem::take(&mut self.stage) else {
            unreachable!("only what was asked for is described")
        };
        self.restore(page, files, inventory, turn);
    }

    fn restore(
        &mut self,
        page: DepositPage,
        files: Vec<FileDescription>,
        inventory: &Inventory,
        turn: &mut Turn,
    ) {
        let ledger = inventory.ledger();
        // A withdrawal that has come meanwhile must not go without the replacement that caused it.
        self.to_publish = self.to_publish.max(ledger.published());
        let lost = directory_gaps::build(inventory, &page, files, &self.losses, self.tip);
        // The next pass confirms the lab, when the ledger's file has the new numbers.
        let has_new_numbers = lost.first + lost.deposits.len() as u32 > ledger.count() + 1;
        if page.is_confirmed || has_new_numbers || ledger.has_left() {
            return self.send(page, lost, has_new_numbers, inventory, turn);
        }
        let must_go_first = |it: &RecordedDeposit| {
            it.reading.provenance.replaces.is_some() || ledger.contexts().get(&it.digest).is_some()
        };
        if !ledger.records_after(page.count).any(must_go_first) {
            return self.stage = Stage::GivingBack(page, lost, None);
        }
        // Gateways hear of them only with the confirmation, unless they take several calls.
        let published =
            if lost.deposits.len() > MAX_DEPOSITS_AT_ONCE { ledger.published() } else { 0 };
        let records = Restoration { retired: Vec::new(), withdrawn: Vec::new(), ..lost.clone() };
        let marks = directory_gaps::marks_of_binless(&records, &page, ledger);
        turn.act(Action::Change(DirectoryChange::Restore(page.era, records, published, marks)));
        self.stage = Stage::PuttingBack(page, lost);
    }

    /// If the pass is giving back: its tickets at the two mirrors, which it asks for only once.
    pub fn awaited(&mut self, ask: impl FnOnce() -> [Ticket; 2]) -> Option<[Ticket; 2]> {
        let Stage::GivingBack(_, _, tickets) = &mut self.stage else { return None };
        Some(*tickets.get_or_insert_with(ask))
    }

    pub fn confirm(&mut self, inventory: &Inventory, turn: &mut Turn) {
        let Stage::GivingBack(page, mut lost, _) = std::mem::take(&mut self.stage) else {
            unreachable!("only a pass that has given back confirms")
        };
        lost.bins.union_with(&directory_gaps::bins_to_confirm_with(inventory));
        self.send(page, Restoration { confirms: true, ..lost }, false, inventory, turn);
    }

    fn send(
        &mut self,
        page: DepositPage,
        mut lost: Restoration,
        has_new_numbers: bool,
        inventory: &Inventory,
        turn: &mut Turn,
    ) {
        let ledger = inventory.ledger();
        lost.withdrawn.extend(inventory.chains().withdrawn_by(self.to_publish));
        if ledger.has_left() {
            // A peer has just said so. Gateways would cover a lab that was confirmed now.
            self.stage = Stage::Idle;
            return self.request();
        }
        let retires_more =
            lost.withdrawn.iter().chain(&lost.retired).any(|&number| !ledger.is_retired(number))
                || !ledger.retired().starts_with(&page.retired);
        let then = match (lost.has_records(), retires_more || has_new_numbers) {
            (_, true) => AfterRestoring::Read,
            (true, false) => AfterRestoring::SearchAndRead,
            (false, false) => AfterRestoring::Succeed,
        };
        let (era, records) = (page.era, lost.records());
        let marks = directory_gaps::marks_of_binless(&lost, &page, ledger);
        self.stage = Stage::Restoring { page, records, then };
        turn.act(Action::Change(DirectoryChange::Restore(era, lost, self.to_publish, marks)));
    }

    pub fn on_changed(
        &mut self,
        outcome: Result<(), DirectoryError>,
        inventory: &mut Inventory,
        turn: &mut Turn,
    ) {
        if outcome.is_ok() && matches!(self.stage, Stage::Restoring { .. }) {
            let count = inventory.chains().without_doubles(self.to_publish);
            inventory.ledger_mut().note_published(count);
        }
        match (std::mem::take(&mut self.stage), outcome) {
            (
                Stage::Restoring { page, .. } | Stage::PuttingBack(page, _),
                Err(DirectoryError::OtherRules),
            ) if !page.is_confirmed => {
                self.drop_unpublished(page.era, turn);
            }
            (_, Err(error)) => self.on_error(error, inventory, turn),
            (Stage::Restoring { page, then: AfterRestoring::Succeed, .. }, _) => {
                self.succeed(&page, inventory, turn);
            }
            (Stage::Restoring { page, records, then }, _) => {
                let restored_through = records.last().map_or(0, |last| last.number);
                let do_all_fit = records.into_iter().all(|record| inventory.append(record, turn));
                if do_all_fit {
                    note_agreement(&page, restored_through, inventory.ledger_mut());
                }
                if do_all_fit && then == AfterRestoring::SearchAndRead {
                    self.reconcile(page.era);
                }
                inventory.ledger_mut().join();
                self.request();
            }
            (Stage::PuttingBack(page, lost), _) => self.stage = Stage::GivingBack(page, lost, None),
            (Stage::Preparing, _) => self.request(),
            (Stage::Leaving, _) => self.end_pass(turn),
            _ => unreachable!("only a change that began can end"),
        }
    }

    fn on_error(&mut self, error: DirectoryError, inventory: &mut Inventory, turn: &mut Turn) {
        match error {
            DirectoryError::NewEra => (self.era, self.is_wanted) = (None, true),
            DirectoryError::NotAMember => {
                // On several machines, `up` starts its labs before it adds them.
                if inventory.ledger().has_joined() {
                    report_loss(turn);
                }
                (self.era, self.stage) = (None, Stage::Preparing);
                turn.act(Action::Change(DirectoryChange::Rejoin));
            }
            DirectoryError::Left => {
                inventory.leave();
                self.end_pass(turn);
            }
            error => self.fail(error, turn),
        }
    }

    fn succeed(&mut self, page: &DepositPage, inventory: &mut Inventory, turn: &Turn) {
        assert!(inventory.ledger().count() >= page.count, "the ledger has all the page's records");
        inventory.ledger_mut().join();
        self.reconcile(page.era);
        self.era = self.standing.numbered_in;
        self.recorded = (self.to_publish, page.withdrawn.len());
        self.end_pass(turn);
    }

    fn reconcile(&mut self, era: Era) {
        let is_of_one_era = self.eras_of_news.iter().all(|news| *news == Some(era));
        self.vouching.on_reconciled(era, self.peers);
        self.standing.is_reconciled = true;
        self.standing.numbered_in = is_of_one_era.then_some(era);
        self.is_wanted |= !is_of_one_era;
    }

    fn end_pass(&mut self, turn: &Turn) {
        self.passes.end(true);
        self.failure = None;
        self.pause_until = Some(turn.after(PAUSE_BETWEEN_READS));
    }

    fn fail(&mut self, error: DirectoryError, turn: &Turn) {
        if self.dispute.is_none() {
            tracing::warn!(%error, "cannot read the lab's deposits from the directory");
        }
        self.passes.end(false);
        (self.stage, self.is_wanted, self.failure) = (Stage::Idle, true, Some(error));
        self.pause_until = Some(turn.after(RETRY));
    }
}
