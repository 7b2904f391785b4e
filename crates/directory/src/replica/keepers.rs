//! The leader hears the [keepers](crate::keepers), opens each era, and keeps their panel up to date.

mod heard;
mod rationed;

use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Instant;

use net::{Identity, Role, Signed};
use tokio::time::timeout_at;

use self::heard::Heard;
use self::rationed::Rationed;
use super::Core;
use super::peers::{Lane, PeerReply, PeerRequest};
use crate::keepers::{
    Awaited, Keeper, KeeperCall, Panels, Standing, TIME_TO_LEAVE, Word, has_restarted, is_keeper,
};
use crate::{Command, Cursor, DirectoryError, Notice, Revocation};

/// Every refusal names so many of the awaited keepers, at most.
const MOST_NAMED: usize = 20;

#[derive(Default)]
pub struct Keepers {
    heard: Mutex<Heard>,
    /// Held while an entry is decided on and written.
    turn: tokio::sync::Mutex<()>,
    /// Held by the one word that waits for the next review.
    next_review: tokio::sync::Mutex<()>,
    reviews: Rationed<bool>,
    awaited_names: Rationed<String>,
}

impl Keepers {
    fn heard(&self) -> MutexGuard<'_, Heard> {
        self.heard.lock().expect("noting a word does not panic")
    }
}

impl Core {
    /// At any replica.
    pub async fn pass_to_leader(
        self: &Arc<Core>,
        caller: &Identity,
        call: KeeperCall,
    ) -> Result<Awaited, DirectoryError> {
        let is_a_keepers = match &call {
            KeeperCall::GatewaysLacking(_) => {
                self.revoke_keys_before(caller).await?;
                return self.ask_leader_of_keepers(call).await;
            }
            KeeperCall::Word(_) => true,
            KeeperCall::Leaving(keeper) => *keeper == caller.clone().into(),
            KeeperCall::WhoHasSaved(_)
            | KeeperCall::GoOnWithoutTheRest
            | KeeperCall::WhoIsUnseated(_)
            | KeeperCall::SilentGateways(..) => false,
        };
        if !(caller.role == Role::Admin || is_a_keepers && is_keeper(caller.role)) {
            return Err(DirectoryError::Forbidden("speak for the keepers".into()));
        }
        if !is_a_keepers {
            self.catch_up().await?;
        }
        self.ask_leader_of_keepers(call).await
    }

    /// The registrar has done so, but a restore may have undone it. The key itself is proof enough.
    async fn revoke_keys_before(self: &Arc<Core>, key: &Identity) -> Result<(), DirectoryError> {
        self.catch_up().await?;
        if key.role != Role::Lab {
            return Err(DirectoryError::Forbidden("follow a handover, which takes a lab".into()));
        }
        match Revocation::of_keys_before(key).filter(|it| !self.machine.read().state.holds(it)) {
            Some(lost) => self.write(Command::RevokeAgain(vec![lost])).await.map(drop),
            None => Ok(()),
        }
    }

    async fn ask_leader_of_keepers(
        self: &Arc<Core>,
        call: KeeperCall,
    ) -> Result<Awaited, DirectoryError> {
        match self.ask_leader(Lane::Control, PeerRequest::Keepers(call)).await? {
            PeerReply::Awaited(names) => Ok(names),
            _ => Err(DirectoryError::unavailable("the leader's reply does not match the request")),
        }
    }

    /// At the leader.
    pub async fn hear_of_keepers(
        self: &Arc<Core>,
        call: KeeperCall,
    ) -> Result<Awaited, DirectoryError> {
        match call {
            KeeperCall::Word(signed) => {
                let (keeper, word) = self.read_word(&signed)?;
                self.keepers.heard().note(keeper, word);
                self.write_what_is_due().await?;
            }
            KeeperCall::WhoHasSaved(cursor) => return self.awaited_to_save(cursor).await,
            KeeperCall::GoOnWithoutTheRest => self.give_up_silent_keepers().await?,
            KeeperCall::Leaving(keeper) => self.see_off(&keeper).await?,
            KeeperCall::SilentGateways(cursor, so_long) => {
                let heard = self.keepers.heard().clone();
                return Ok(heard.silent_gateways(cursor.revision, so_long, &self.machine.read()));
            }
            KeeperCall::GatewaysLacking(named) => {
                let heard = self.keepers.heard().clone();
                self.catch_up().await?;
                return Ok(heard.gateways_lacking(named, &self.machine.read()));
            }
            KeeperCall::WhoIsUnseated(names) => {
                return Ok(self.machine.read().state.panels().unseated_among(names));
            }
        }
        Ok(Awaited::new())
    }

    /// If most keepers stopped at once and unasked, those left could not change the panel.
    async fn see_off(self: &Arc<Core>, keeper: &Keeper) -> Result<(), DirectoryError> {
        let began = Instant::now();
        self.keepers.heard().note_leaving(keeper);
        self.write_what_is_due().await?;
        let is_needed = || {
            let heard = self.keepers.heard().clone();
            let now = self.machine.read();
            now.state.has_opened()
                && now.state.panels().all.iter().any(|panel| panel.contains(keeper))
                && !heard.wanted(&now).contains(keeper)
        };
        let mut progress = self.machine.progress();
        while is_needed()
            && let Ok(Ok(())) = timeout_at((began + TIME_TO_LEAVE).into(), progress.changed()).await
        {
        }
        Ok(())
    }

    /// Whom the era waits for, in words, unless it is open. Only the leader knows who has been heard.
    pub fn awaited_keepers(&self) -> Option<String> {
        if !self.machine.read().state.awaits_keepers() {
            return None;
        }
        let names = self.keepers.awaited_names.recent(|| {
            let heard = self.keepers.heard().clone();
            let all = self.awaited_to_open(&heard);
            let first = Vec::from_iter(all.iter().take(MOST_NAMED).map(String::as_str)).join(", ");
            match all.len().saturating_sub(MOST_NAMED) {
                0 => first,
                others => format!("{first} and {others} others"),
            }
        });
        Some(format!(
            "half of the gateways and aggregators to hand over what they have saved; start more of \
             {names}, or if they are gone for good run `spectramesh admin recover --without-keepers \
             --accept-data-loss`"
        ))
    }

    fn read_word(&self, signed: &Signed) -> Result<(Keeper, Word), DirectoryError> {
        let signer = self.endpoint.signer_of(signed)?;
        match Notice::in_content(&signed.content).filter(|it| it.may_come_from(&signer)) {
            Some(Notice::Word(_, word)) => Ok((signer.into(), word)),
            _ => Err(DirectoryError::Invalid("that is no keeper's word".into())),
        }
    }

    async fn awaited_to_save(self: &Arc<Core>, cursor: Cursor) -> Result<Awaited, DirectoryError> {
        let heard = self.keepers.heard().clone();
        self.catch_up().await?;
        let now = self.machine.read();
        if now.state.cursor().era != cursor.era {
            return Err(has_restarted());
        }
        Ok(heard.awaited_to_save(cursor.revision, &now))
    }

    fn awaited_to_open(&self, heard: &Heard) -> Awaited {
        // Such a lab can record nothing until its file is back, and gateways do not search it.
        let without_a_file = Vec::from_iter(self.volumes.lacking().iter().map(|id| id.lab));
        let now = self.machine.read();
        let judge = |word: &Word| {
            let has_handed_over = word
                .owes
                .as_ref()
                .is_some_and(|labs| labs.iter().all(|it| without_a_file.contains(it)));
            match word.saved {
                Some(saved) if has_handed_over || !now.lacks(saved) => Standing::Counts,
                None if has_handed_over => Standing::Spent,
                _ => Standing::Awaited,
            }
        };
        heard.panels(&now).awaited_to_open(|keeper| heard.standing(keeper, &now, judge))
    }

    /// A review looks at every keeper, so all the words that come before it begins share it.
    async fn write_what_is_due(self: &Arc<Core>) -> Result<(), DirectoryError> {
        let Keepers { turn, next_review, reviews, .. } = &self.keepers;
        let Ok(waiting) = next_review.try_lock() else { return Ok(()) };
        let _turn = turn.lock().await;
        reviews.rested().await;
        drop(waiting);
        let heard = self.keepers.heard().clone();
        if !reviews.fresh(|| self.due_record(&heard).is_some()) {
            return Ok(());
        }
        // What these keepers have handed over may name other panels.
        self.catch_up().await?;
        match self.due_record(&heard) {
            Some(record) => self.write(Command::RevokeAgain(vec![record])).await.map(drop),
            None => Ok(()),
        }
    }

    fn due_record(&self, heard: &Heard) -> Option<Revocation> {
        let now = self.machine.read();
        if !now.state.has_opened() {
            let (era, knows_keepers) = (now.state.cursor().era, now.state.awaits_keepers());
            drop(now);
            // A backup from before the first panel hears of one within the probation, or not at all.
            let may_open = (knows_keepers || !self.is_on_probation())
                && self.awaited_to_open(heard).is_empty();
            return may_open.then_some(Revocation::Opened(era));
        }
        if heard.is_a_succession_in_doubt(&now) {
            return None;
        }
        let next = now.state.panels().step_towards(heard.wanted(&now))?;
        let is_first = next.number == 1;
        (is_first || heard.awaited_to_save(now.state.revision(), &now).is_empty())
            .then(|| next.into())
    }

    async fn give_up_silent_keepers(self: &Arc<Core>) -> Result<(), DirectoryError> {
        let _turn = self.keepers.turn.lock().await;
        let heard = self.keepers.heard().clone();
        self.catch_up().await?;
        let records = {
            let now = self.machine.read();
            // The lost history may have taken one step that nobody here has heard of.
            let panels =
                Panels { number: now.state.panels().number + 2, all: [heard.able(&now)].into() };
            vec![panels.into(), Revocation::Opened(now.state.cursor().era)]
        };
        tracing::warn!("the administrator has given up the silent gateways and aggregators");
        self.write(Command::RevokeAgain(records)).await.map(drop)
    }
}
