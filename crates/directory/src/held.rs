//! A node's own copy of the revocations that it has heard of, in `data_dir/revocations`.
//! The node keeps to them whatever the directory says later.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::Duration;

use net::{Endpoint, Revoked};
use spectra::LabId;
use tokio::sync::watch;

use crate::keepers::{Panel, Word};
use crate::missed_removals::MissedRemovals;
use crate::revocation::{Seal, expiry_of, in_force, level_of};
use crate::storage::file;
use crate::{
    Cursor, Era, Exclusion, Hearing, Loss, Losses, Replicas, Revocation, SealedRevocation,
};

/// A slower write goes on by itself, so that the node still hears of the next revocation in time.
const WAIT_FOR_THE_DISK: Duration = Duration::from_secs(1);

/// The revocations that a node holds. Its endpoint shuts out every node that they name.
pub struct HeldRevocations {
    endpoint: Endpoint,
    path: PathBuf,
    contents: Mutex<KnownSeals>,
    /// What the node can say as a keeper.
    pub(crate) word: watch::Sender<Word>,
    enforcer: OnceLock<Enforcer>,
    pub(crate) missed: MissedRemovals,
}

type Enforcer = Box<dyn Fn(&HeldRevocations, &[&Revocation]) + Send + Sync>;

#[derive(Default)]
struct KnownSeals {
    seals: BTreeMap<Revocation, Seal>,
    /// Those of the directory's further keys. Since level 17.
    further_seals: BTreeMap<Revocation, BTreeSet<Seal>>,
    /// Whom the node turned away after its last hearing. It has no seals, and is never given back.
    heard: Revoked,
    /// See [`Word::saved`], which this becomes once it is on the disk.
    whole_up_to: Option<Cursor>,
    /// A neighbour has passed on a record of another era, which the directory may lack.
    has_strays: bool,
    is_unsaved: bool,
    is_saving: bool,
}

impl HeldRevocations {
    /// Call it before the node listens or dials. Its connections then wait until `replicas` have
    /// been asked whom they revoked while it was down.
    pub fn open(
        data_dir: &Path,
        endpoint: &Endpoint,
        replicas: impl Into<Replicas>,
    ) -> io::Result<Arc<HeldRevocations>> {
        let path = data_dir.join("revocations");
        let bytes = file::read_if_present(&path)?;
        let mut records = file::body(&bytes)?.1;
        let seals = file::take_record(&mut records);
        let heard = file::take_record(&mut records).unwrap_or_default();
        let whole_up_to = file::take_record(&mut records).unwrap_or_default();
        let further_seals = file::take_record(&mut records).unwrap_or_default();
        if seals.is_none() && !bytes.is_empty() {
            tracing::warn!("ignoring the node's damaged copy of the revocations");
        }
        let contents = KnownSeals {
            seals: seals.unwrap_or_default(),
            further_seals,
            heard,
            whole_up_to,
            ..KnownSeals::default()
        };
        endpoint.shut_out(contents.shut_out());
        endpoint.level().hear(level_of(&contents.seals));
        endpoint.suspect(contents.heard.clone());
        let hearing = Hearing::new(endpoint, replicas);
        let (endpoint, contents) = (endpoint.clone(), Mutex::new(contents));
        let word = watch::Sender::new(Word { saved: whole_up_to, ..Word::default() });
        let held = Arc::new(HeldRevocations {
            endpoint,
            path,
            contents,
            word,
            enforcer: OnceLock::new(),
            missed: MissedRemovals::default(),
        });
        let saver = held.clone();
        hearing.before_serving(move || saver.clone().save_what_was_heard());
        Ok(held)
    }

    /// Makes sure that the file is there, and of a format at which release 0.2.0 stops. It has no
    /// other check of a lab's folder. This blocks. After a failure, the next check-in tries again.
    pub fn bar_earlier_releases(&self) {
        if file::read_if_present(&self.path).is_ok_and(|it| it.starts_with(&file::header())) {
            return;
        }
        self.contents().is_unsaved = true;
        if !std::mem::replace(&mut self.contents().is_saving, true) {
            self.write_until_saved();
        }
    }

    /// Without a majority there is no check-in, which would bring the same with seals.
    async fn save_what_was_heard(self: Arc<Self>) {
        let mut heard = self.endpoint.revoked();
        heard.merge(self.endpoint.suspected());
        let before = std::mem::replace(&mut self.contents().heard, heard.clone());
        self.contents().is_unsaved |= before != heard;
        self.save().await;
    }

    /// `enforce` is given all new records before anybody is told that the node has them.
    pub fn enforce_with(
        &self,
        enforce: impl Fn(&HeldRevocations, &[&Revocation]) + Send + Sync + 'static,
    ) {
        assert!(self.enforcer.set(Box::new(enforce)).is_ok(), "a node has one enforcer");
    }

    /// Takes in what the directory says, and tells whether any of it was new. It reaches the disk at
    /// the node's next check-in.
    pub fn merge(&self, heard: &[SealedRevocation]) -> bool {
        let mut contents = self.contents();
        let new = heard.iter().filter(|sealed| contents.insert(sealed));
        let new = Vec::from_iter(new.map(|sealed| &sealed.revocation));
        if new.is_empty() {
            return false;
        }
        tracing::info!(new = new.len(), "heard of revocations");
        self.missed.note_arrived(heard);
        contents.is_unsaved = true;
        self.endpoint.shut_out(contents.shut_out());
        self.endpoint.level().hear(level_of(&contents.seals));
        drop(contents);
        self.enforcer.get().inspect(|enforce| enforce(self, &new));
        true
    }

    pub(crate) fn has_opened(&self, era: Era) -> bool {
        self.contents().seals.contains_key(&Revocation::Opened(era))
    }

    /// The seats of the latest panel of keepers that the node has heard of.
    pub(crate) fn panel_size(&self) -> usize {
        let numbered = |number| Revocation::Panels(number, BTreeSet::new());
        match self.contents().seals.range(numbered(0)..numbered(u64::MAX)).next_back() {
            Some((Revocation::Panels(_, all), _)) => all.iter().map(Panel::len).max().unwrap_or(0),
            _ => 0,
        }
    }

    /// A keeper has merged every record up to the cursor. Before its era has opened, that proves nothing.
    pub(crate) fn note_whole(&self, cursor: Cursor) {
        let mut contents = self.contents();
        (contents.whole_up_to, contents.is_unsaved) = (Some(cursor), true);
    }

    /// `left` is what the node has still to hand over in the era, once it knows that.
    pub(crate) fn note_handover(&self, era: Era, left: Option<&[SealedRevocation]>) {
        let owes =
            left.and_then(|left| left.iter().map(|one| one.revocation.retired_at()).collect());
        self.word.send_modify(|word| (word.era, word.owes) = (era, owes));
    }

    pub(crate) fn note_strays(&self) {
        self.contents().has_strays = true;
    }

    pub(crate) fn take_strays(&self) -> bool {
        std::mem::take(&mut self.contents().has_strays)
    }

    /// A directory cannot name the exclusions that were sealed with another key, as before it began
    /// again on empty disks. Only a lifting of the present era ends those: any other may be older
    /// than they are, and have come back with a backup.
    pub(crate) fn end_foreign_exclusions(&self, present: Era, heard: &[SealedRevocation]) {
        let lifted: BTreeMap<_, _> = (heard.iter())
            .filter_map(|SealedRevocation { revocation, seal }| {
                let Revocation::Lifted(subject, _) = revocation else { return None };
                let is_present = *revocation == Revocation::lifted_in(present, subject.clone());
                is_present.then_some((subject, seal.key_id))
            })
            .collect();
        if lifted.is_empty() {
            return;
        }
        let mut contents = self.contents();
        let before = contents.seals.len();
        // One pass for the whole page, since a starting gateway hears every lifting again.
        contents.seals.retain(|held, seal| match held {
            Revocation::Excluded(of, _) => lifted.get(of).is_none_or(|key| *key == seal.key_id),
            _ => true,
        });
        contents.is_unsaved |= contents.seals.len() < before;
    }

    /// A notice of that revision names the removal before it by this seal.
    pub(crate) fn expect(&self, previous: Seal, notice: (Era, u64)) {
        let contents = self.contents();
        if !contents.seals.values().any(|held| *held == previous) {
            self.missed.note(previous, notice);
        }
    }

    /// Whether the node knows that removals have passed it by.
    pub fn has_missed_removals(&self) -> bool {
        self.missed.is_any_overdue()
    }

    /// Whether the token of this hash has been revoked or replaced.
    pub fn has_token(&self, hash: [u8; 32]) -> bool {
        self.contents().seals.contains_key(&Revocation::Token(hash))
    }

    /// When the token of this hash ends, in seconds since 1970.
    pub fn expiry_of(&self, hash: [u8; 32]) -> Option<u64> {
        expiry_of(&self.contents().seals, hash)
    }

    pub fn is_renumbered(&self, id: LabId) -> bool {
        self.contents().seals.contains_key(&Revocation::Renumbered(id))
    }

    /// Whether the lab has been revoked or has left.
    pub fn has_lab(&self, id: LabId) -> bool {
        let ends = [Revocation::Lab(id), Revocation::Departure(id)];
        ends.iter().any(|end| self.contents().seals.contains_key(end))
    }

    /// Whether such an exclusion has been made and not lifted.
    pub fn excludes(&self, subject: &Exclusion) -> bool {
        !in_force(&self.contents().seals, subject).is_empty()
    }

    pub(crate) fn losses(&self) -> Losses {
        self.contents().seals.keys().filter_map(Loss::read).collect()
    }

    /// Those that `listed` lacks. Liftings come first, so that no lifted exclusion takes effect.
    pub(crate) fn missing_from(&self, listed: &[SealedRevocation]) -> Vec<SealedRevocation> {
        let listed: BTreeSet<_> = listed.iter().map(|sealed| &sealed.revocation).collect();
        let KnownSeals { seals, further_seals, .. } = &*self.contents();
        let missing = seals.iter().rev().filter(|(revocation, _)| !listed.contains(revocation));
        let with_each_seal = missing.flat_map(|(one, first)| {
            let all = further_seals.get(one).into_iter().flatten().chain([first]);
            all.map(|&seal| SealedRevocation { revocation: one.clone(), seal })
        });
        with_each_seal.collect()
    }

    /// Neither a failure nor a disk that hangs stops anything, since the directory has it all.
    /// After a failure, the next call tries again.
    pub(crate) async fn save(self: &Arc<Self>) {
        {
            let mut contents = self.contents();
            if !contents.is_unsaved || std::mem::replace(&mut contents.is_saving, true) {
                return;
            }
        }
        let held = self.clone();
        let saving = tokio::task::spawn_blocking(move || held.write_until_saved());
        let _ = tokio::time::timeout(WAIT_FOR_THE_DISK, saving).await;
    }

    /// Goes on to what was heard during a write, since no other may begin meanwhile.
    fn write_until_saved(&self) {
        let mut contents = self.contents();
        while std::mem::take(&mut contents.is_unsaved) {
            let mut bytes = file::header();
            file::push_record(&mut bytes, &contents.seals);
            file::push_record(&mut bytes, &contents.heard);
            let saved = contents.whole_up_to;
            file::push_record(&mut bytes, &saved);
            if !contents.further_seals.is_empty() {
                file::push_record(&mut bytes, &contents.further_seals);
            }
            drop(contents);
            let written = file::replace(&self.path, &bytes);
            contents = self.contents();
            if let Err(error) = written {
                tracing::warn!(%error, "cannot save the node's copy of the revocations");
                contents.is_unsaved = true;
                break;
            }
            self.word.send_if_modified(|word| std::mem::replace(&mut word.saved, saved) != saved);
        }
        contents.is_saving = false;
    }

    fn contents(&self) -> MutexGuard<'_, KnownSeals> {
        self.contents.lock().expect("merging does not panic")
    }
}

impl KnownSeals {
    /// Says whether anything changed.
    fn insert(&mut self, SealedRevocation { revocation, seal }: &SealedRevocation) -> bool {
        match self.seals.get(revocation) {
            Some(first) if first == seal => false,
            Some(first) if first.key_id == seal.key_id => {
                self.further_seals.entry(revocation.clone()).or_default().insert(*seal)
            }
            _ => self.seals.insert(revocation.clone(), *seal) != Some(*seal),
        }
    }

    fn shut_out(&self) -> Revoked {
        let labs = self.seals.keys().filter_map(Revocation::former_lab).collect();
        let mut revoked = Revoked { labs, ..Revoked::default() };
        self.seals.keys().for_each(|revocation| revocation.add_to(&mut revoked));
        revoked
    }
}
