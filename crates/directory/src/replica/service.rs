//! A replica's answers to labs, gateways, aggregators and administrators.

use std::sync::Arc;
use std::time::Instant;

use net::{Identity, Role};
use spectra::LabId;

use super::Core;
use crate::era::{ON_THE_WORD_OF, loss_warning};
use crate::protocol::{MAX_PAGE, Reply, Request, Response};
use crate::revocation::SealKey;
use crate::state::{Amendment, Command, HIGHEST_BAR};
use crate::{Cursor, Delta, DirectoryError, Ending, Loss, NewLab, SealedRevocation};

impl Core {
    pub async fn carry_out(self: &Arc<Core>, caller: &Identity, request: Request) -> Response {
        // An earlier release could give one id twice, after a restore.
        if let Some((id, name)) = &caller.lab
            && self.machine.read().state.is_anothers(*id, name)
        {
            let act = "act under an id that is another lab's; ask for a new invitation";
            return Err(DirectoryError::Forbidden(act.into()));
        }
        match request {
            Request::ForLab(era, change) => {
                self.change_lab(lab_of(caller)?, era, change).await.map(Reply::Number)
            }
            Request::LostVolumes => Ok(Reply::LostVolumes(self.volumes.lost_of(lab_of(caller)?))),
            Request::GiveVolume { index, records } => {
                self.take_volume(lab_of(caller)?, index, records).await.map(|()| Reply::Done)
            }
            Request::Rejoin => self.rejoin(caller).await.map(|()| Reply::Done),
            Request::GiveBack(given) => self.take_back(caller, given).await.map(|()| Reply::Done),
            Request::ReportLoss => {
                let finder = match &caller.lab {
                    Some((_, lab)) => format!("{ON_THE_WORD_OF}{lab}"),
                    None => caller.name.clone(),
                };
                self.note_loss(finder).await.map(|()| Reply::Done)
            }
            Request::DepositPage { after } => {
                let lab = lab_of(caller)?;
                self.require_ready()?;
                self.catch_up().await?;
                self.deposit_page(lab, after).await.map(Reply::DepositPage)
            }
            Request::MarkedPage { after, notes_start } => {
                let all = self.marked_page(lab_of(caller)?, after, notes_start).await?;
                Ok(Reply::MarkedPage(Box::new(all)))
            }
            Request::Bars { after } => self.bars(lab_of(caller)?, after, HIGHEST_BAR).await,
            Request::BarsUpTo { after, last } => self.bars(lab_of(caller)?, after, last).await,
            Request::BarSums { firsts } => self.bar_sums(lab_of(caller)?, &firsts).await,
            Request::Changes { cursor, page_bytes } => {
                require_reader(caller)?;
                self.require_ready()?;
                self.changes(cursor, page_bytes.min(MAX_PAGE)).await.map(Reply::Delta)
            }
            Request::Glance(cursor) => {
                require_reader(caller)?;
                Ok(Reply::Glance(Box::new(self.glance(cursor).await)))
            }
            Request::HasNoLabsBeyond(known) => {
                require_reader(caller)?;
                self.require_ready()?;
                Ok(Reply::Agreement(self.agree_on_labs(known)))
            }
            Request::HasNoLabsOrRemovalsBeyond(known) => {
                require_reader(caller)?;
                self.require_ready()?;
                Ok(Reply::Agreement(self.agree_on_labs_and_removals(known)))
            }
            Request::Vouch { since, era, labs } => {
                self.vouch(caller, [since, era], labs).await.map(|()| Reply::Done)
            }
            Request::NumbersInDoubt => {
                let lab = lab_of(caller)?;
                self.catch_up().await?;
                Ok(Reply::NumbersInDoubt(self.machine.read().state.numbers_in_doubt(lab)))
            }
            Request::EraEnds => {
                require_reader(caller)?;
                self.catch_up().await?;
                let state = &self.machine.read().state;
                Ok(Reply::EraEnds(state.cursor().era, state.era_ends.clone()))
            }
            Request::CheckIn { report, cursor, wait } => {
                self.check_in(caller, *report, cursor, wait).await.map(Reply::News)
            }
            Request::LastCheckIns => {
                require_admin(caller, "list the nodes")?;
                Ok(Reply::LastCheckIns(self.last_check_ins()))
            }
            Request::TierCheckIns => Ok(Reply::LastCheckIns(self.tier_check_ins(lab_of(caller)?))),
            Request::Goodbye => {
                self.check_ins.note_ending(caller, Ending::Stopped, None);
                Ok(Reply::Done)
            }
            Request::OwnLab => {
                let lab = lab_of(caller)?;
                self.require_current().await?;
                Ok(Reply::OwnLab(Box::new(self.own_lab(lab)?)))
            }
            Request::Register(own) if caller.role == Role::Aggregator => {
                Ok(Reply::Orders(self.registry().register(&caller.name, own, Instant::now())))
            }
            Request::Register(_) => Err(DirectoryError::Forbidden("act as an aggregator".into())),
            Request::Chart => {
                require_admin(caller, "list the nodes")?;
                Ok(Reply::Chart(self.registry().chart()))
            }
            Request::Drain { what, is_region, drain } => {
                require_admin(caller, "administer the mesh")?;
                Ok(Reply::Draining(self.registry().drain(&what, is_region, drain, Instant::now())))
            }
            Request::CallRoll(number) => {
                require_admin(caller, "list the nodes")?;
                Ok(Reply::LastCheckIns(self.call_roll(number).await))
            }
            Request::Administer(
                Command::RecordDeposit { .. }
                | Command::ForLab { .. }
                | Command::ChangeRecords { .. },
            ) => Err(DirectoryError::Forbidden("act in a lab's name".into())),
            Request::Administer(Command::RevokeAgain(all))
                if all.first().and_then(Loss::read).is_some() =>
            {
                self.review_losses(caller, &all).await.map(Reply::Delta)
            }
            Request::Administer(command) => {
                require_admin(caller, "administer the mesh")?;
                self.obey(caller, command).await.map(|()| Reply::Done)
            }
            Request::Amend { read, amendment } => {
                require_admin(caller, "administer the mesh")?;
                self.amend(caller, read, amendment).await.map(|()| Reply::Done)
            }
            Request::RetireByDigest { lab, number, digits } => {
                require_admin(caller, "administer the mesh")?;
                self.retire_by_digest(&lab, number, digits).await?;
                tracing::info!(by = %caller.name, "done: retire {number} of {lab}");
                Ok(Reply::Done)
            }
            Request::ReportHistories(_) => {
                Err(DirectoryError::Forbidden("report histories, as only release 0.3.0 did".into()))
            }
            Request::Roster => {
                require_admin(caller, "list the members")?;
                self.require_ready()?;
                self.catch_up().await?;
                Ok(Reply::Roster(self.machine.read().state.roster()))
            }
            Request::Researchers => {
                require_admin(caller, "list the members")?;
                self.catch_up().await?;
                Ok(Reply::Researchers(self.machine.read().state.researchers()))
            }
            Request::Cursor => {
                if caller.role != Role::Lab {
                    require_admin(caller, "administer the mesh")?;
                }
                self.catch_up().await?;
                Ok(Reply::Cursor(self.machine.read().cursor()))
            }
            // It may have missed the caller's revocation. An administrator must still see why it waits.
            Request::Status if caller.role != Role::Admin && !self.is_admitted() => {
                Err(DirectoryError::unavailable("the replica has not caught up yet"))
            }
            Request::Status => Ok(Reply::Status(self.status())),
            Request::Keepers(call) => self.pass_to_leader(caller, call).await.map(Reply::Awaited),
            Request::Notices => {
                require_admin(caller, "administer the mesh")?;
                self.catch_up().await?;
                let all =
                    self.machine.read().state.all_notices_since(Cursor::default(), Role::Gateway);
                self.sign_notices(all).map(Reply::Notices)
            }
            Request::Revoked => Ok(self.list_revoked()),
            Request::ForceRecovery { lost_slots } => {
                require_admin(caller, "force a recovery")?;
                tracing::warn!(by = %caller.name, ?lost_slots, "recovery may be forced");
                self.allow_forced_recovery(lost_slots);
                Ok(Reply::Done)
            }
        }
    }

    async fn obey(
        self: &Arc<Core>,
        admin: &Identity,
        command: Command,
    ) -> Result<(), DirectoryError> {
        self.ensure_seal_key().await?;
        let description = command.to_string();
        self.administer(command).await?;
        tracing::info!(by = %admin.name, "done: {description}");
        Ok(())
    }

    /// The log judges by revisions, which mean nothing if they were read in a lost history.
    async fn amend(
        self: &Arc<Core>,
        admin: &Identity,
        read: Cursor,
        amendment: Amendment,
    ) -> Result<(), DirectoryError> {
        if self.machine.read().has_lost(read) {
            return Err(DirectoryError::Overtaken);
        }
        self.machine.read().state.check_spellings(&amendment)?;
        self.machine.read().state.refuse_to_undo_returned_removal(&amendment)?;
        let liftings = self.machine.read().state.liftings_for(&amendment);
        self.obey(admin, Command::Amend { read, amendment }).await?;
        if !liftings.is_empty() {
            self.write(Command::RevokeAgain(liftings)).await?;
        }
        Ok(())
    }

    async fn changes(
        self: &Arc<Core>,
        cursor: Cursor,
        page_bytes: u32,
    ) -> Result<Delta, DirectoryError> {
        let page = || self.machine.read().changes_since(cursor, page_bytes as usize);
        // Only the last page claims to be fresh, so only it waits for a majority.
        if page_bytes == MAX_PAGE
            && self.is_current()
            && let Some(delta @ Delta { complete: false, .. }) = page()
        {
            return Ok(delta);
        }
        self.catch_up().await?;
        page().ok_or(DirectoryError::Rewound)
    }

    /// Only members are given a lab's certificate, so it is proof enough.
    async fn rejoin(self: &Arc<Core>, caller: &Identity) -> Result<(), DirectoryError> {
        let id = lab_of(caller)?;
        let name = caller.lab.clone().map(|(_, name)| name).unwrap_or_default();
        self.catch_up().await?;
        if self.machine.read().state.ledger(id, u32::MAX) == Err(DirectoryError::NotAMember) {
            self.write(Command::AddLabs(vec![NewLab { id, name, contact: String::new() }])).await?;
        }
        Ok(())
    }

    /// Revocations are recorded in full, and handed out, only once there is a key.
    pub async fn ensure_seal_key(self: &Arc<Core>) -> Result<(), DirectoryError> {
        if !self.machine.read().state.has_seal_key() {
            self.write(Command::SetSealKey(SealKey::fresh())).await?;
            self.catch_up().await?;
        }
        Ok(())
    }

    async fn take_back(
        self: &Arc<Core>,
        caller: &Identity,
        given: Vec<SealedRevocation>,
    ) -> Result<(), DirectoryError> {
        self.catch_up().await?;
        let lost = self.machine.read().state.lost_among(given);
        if !lost.is_empty() {
            self.probation.note_loss(Instant::now());
            tracing::warn!(by = %caller.name, count = lost.len(), "lost revocations are given back");
            self.revoke_again(lost).await?;
            self.note_loss(caller.name.clone()).await?;
        }
        Ok(())
    }

    async fn note_loss(self: &Arc<Core>, finder: String) -> Result<(), DirectoryError> {
        self.catch_up().await?;
        if self.machine.read().state.is_loss_news(&finder) {
            tracing::error!("{}", loss_warning(&finder));
            self.write(Command::NoteLoss(finder)).await?;
        }
        Ok(())
    }
}

fn lab_of(caller: &Identity) -> Result<LabId, DirectoryError> {
    match &caller.lab {
        Some((id, _)) if caller.role == Role::Lab => Ok(*id),
        _ => Err(DirectoryError::Forbidden("act for a lab".into())),
    }
}

fn require_reader(caller: &Identity) -> Result<(), DirectoryError> {
    match caller.role {
        Role::Gateway => Ok(()),
        _ => require_admin(caller, "read other members' records"),
    }
}

fn require_admin(caller: &Identity, to: &str) -> Result<(), DirectoryError> {
    if caller.role == Role::Admin { Ok(()) } else { Err(DirectoryError::Forbidden(to.into())) }
}
