//! The leader hears the [keepers](crate::keepers), opens each era, and keeps their panel up to date.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use net::{Identity, Role, Signed};

use super::Core;
use super::peers::{Lane, PeerReply, PeerRequest};
use crate::keepers::{
    Awaited, Keeper, KeeperCall, Panel, Panels, Standing, Word, has_restarted, is_keeper,
};
use crate::storage::Applied;
use crate::{Command, Cursor, DirectoryError, Notice, Revocation};

/// A keeper speaks every 2 s.
const PRESENT_FOR: Duration = Duration::from_secs(5);
/// So long must a leader have heard others, and not this keeper. No safety rests on it.
const DROPPED_AFTER: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub struct Keepers {
    heard: Mutex<Heard>,
    /// Held while an entry is decided on and written.
    turn: tokio::sync::Mutex<()>,
}

#[derive(Clone, Default)]
struct Heard {
    /// By name, so only the authority can make it grow.
    words: BTreeMap<String, (Keeper, Word, Instant)>,
    /// Since when words have come without a pause, as they do only at a leader.
    since: Option<Instant>,
}

impl Keepers {
    fn heard(&self) -> MutexGuard<'_, Heard> {
        self.heard.lock().expect("noting a word does not panic")
    }
}

impl Heard {
    fn note(&mut self, keeper: Keeper, mut word: Word) {
        if self.present().next().is_none() {
            self.since = Some(Instant::now());
        }
        // Words can overtake each other on their ways.
        if let Some((_, known, _)) = self.words.get(&keeper.name).filter(|it| it.1.era == word.era)
        {
            let progress = |it: &Word| {
                (
                    it.saved.filter(|saved| saved.era == it.era).map(|it| it.revision),
                    it.owes.is_some(),
                )
            };
            if progress(known) > progress(&word) {
                word = known.clone();
            }
        }
        self.words.insert(keeper.name.clone(), (keeper, word, Instant::now()));
    }

    fn present(&self) -> impl Iterator<Item = (&Keeper, &Word)> {
        let present = self.words.values().filter(|(.., at)| at.elapsed() < PRESENT_FOR);
        present.map(|(keeper, word, _)| (keeper, word))
    }

    /// `judge` is given the keeper's word in the present era, if there is one.
    fn standing(
        &self,
        keeper: &Keeper,
        now: &Applied,
        judge: impl Fn(&Word) -> Standing,
    ) -> Standing {
        let heard = self.words.get(&keeper.name);
        match heard.filter(|(_, word, _)| word.era == now.state.cursor().era) {
            _ if now.state.has_revoked_keeper(heard.map_or(keeper, |it| &it.0)) => Standing::Spent,
            Some((_, word, _)) => judge(word),
            None => Standing::Awaited,
        }
    }

    fn awaited_to_save(&self, revision: u64, now: &Applied) -> Awaited {
        let needed = now.state.last_record_by(revision);
        let judge = |word: &Word| match word.saved {
            Some(saved) if saved.era == word.era && saved.revision >= needed => Standing::Counts,
            _ => Standing::Awaited,
        };
        let panels = now.state.panels();
        if panels.all.is_empty() {
            // The first panel is on its way, unless the mesh has no keepers.
            return self.present().map(|(keeper, _)| keeper.name.clone()).collect();
        }
        panels.awaited_to_save(|keeper| self.standing(keeper, now, judge))
    }

    /// Those that are present and can save.
    fn able(&self, now: &Applied) -> Panel {
        let able = self.present().filter(|(_, word)| word.saved.is_some()).map(|it| it.0.clone());
        able.filter(|keeper| !now.state.has_revoked_keeper(keeper)).collect()
    }

    fn wanted(&self, now: &Applied) -> Panel {
        let mut wanted = self.able(now);
        for member in now.state.panels().all.iter().flatten() {
            let heard = self.words.get(&member.name);
            let keeper = heard.map_or(member, |it| &it.0);
            let silent_since = heard.map(|it| it.2).max(self.since);
            if silent_since.is_none_or(|since| since.elapsed() < DROPPED_AFTER)
                && !now.state.has_revoked_keeper(keeper)
                && wanted.iter().all(|other| other.name != keeper.name)
            {
                wanted.insert(keeper.clone());
            }
        }
        wanted
    }
}

impl Core {
    /// At any replica.
    pub async fn pass_to_leader(
        self: &Arc<Core>,
        caller: &Identity,
        call: KeeperCall,
    ) -> Result<Awaited, DirectoryError> {
        let is_word = matches!(call, KeeperCall::Word(_));
        if !(caller.role == Role::Admin || is_word && is_keeper(caller.role)) {
            return Err(DirectoryError::Forbidden("speak for the keepers".into()));
        }
        if !is_word {
            self.catch_up().await?;
        }
        // The leader may then be of a release that cannot read the call.
        if !self.machine.read().state.has_keepers() {
            return Ok(Awaited::new());
        }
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
        }
        Ok(Awaited::new())
    }

    /// Whom the era waits for, in words, unless it is open. Only the leader knows who has been heard.
    pub fn awaited_keepers(&self) -> Option<String> {
        if !self.machine.read().state.awaits_keepers() {
            return None;
        }
        let heard = self.keepers.heard().clone();
        let names = Vec::from_iter(self.awaited_to_open(&heard)).join(", ");
        Some(format!(
            "half of the gateways and aggregators to hand over what they have saved; start more of \
             {names}, or see `spectramesh admin recover --help`"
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
        now.state.panels().awaited_to_open(|keeper| heard.standing(keeper, &now, judge))
    }

    async fn write_what_is_due(self: &Arc<Core>) -> Result<(), DirectoryError> {
        let _turn = self.keepers.turn.lock().await;
        let heard = self.keepers.heard().clone();
        if self.due_record(&heard).is_none() {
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
