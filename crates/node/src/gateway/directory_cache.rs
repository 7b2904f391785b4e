//! Following the directory.
//!
//! No clock can tell how old a view is, since any machines may have been frozen with their clocks.
//! So each batch waits for a read that began after it came, which goes into the view at once.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use compact_str::CompactString;
use directory::{
    Census, ChangeFeed, Delta, DirectoryClient, DirectoryError, Exclusion, HeldRevocations,
};
use net::{DualClockInstant, Endpoint};
use search::{EraId, Member, Retirements, View};
use spectra::LabId;
use tokio::sync::mpsc;

use super::Gateway;
use super::directory_reads::{POLL, Read, Reader};
use super::lost_numbers::LostNumbers;
use super::waking::Grace;

/// The promise is ten seconds; the rest is slack for clocks that run at different rates.
const FRESH_FOR: Duration = Duration::from_secs(8);
/// A lab that missed the directory's last words can be covered only in the era that it knows. So a new
/// one waits this long, in which each lab tries the directory again. Batches go on as in an outage.
const SETTLE_NEW_ERA: Duration = Duration::from_millis(1500);

#[derive(Default)]
pub struct DirectoryCache {
    pub view: View,
    /// How often the directory was found to have gone back.
    pub rewinds: u64,
    as_of: Option<DualClockInstant>,
    /// The labs that the directory has named, up to the last read that is wholly in the view.
    pub census: Census,
    /// The view has some pages of a later read.
    pub is_mid_read: bool,
    /// Since when a majority of the replicas has agreed with that each time that it was asked.
    pub agreed_since: Option<Instant>,
    pub grace: Grace,
    /// Each with the time at which the token ends, if it does.
    names_by_token: HashMap<[u8; 32], (Arc<str>, Option<Duration>)>,
    tokens_by_name: HashMap<Arc<str>, [u8; 32]>,
    groups_by_name: HashMap<Arc<str>, Vec<CompactString>>,
    /// Researchers whom the directory has not named since it went back.
    unlisted: HashSet<Arc<str>>,
    /// The labs that have been read, and are not yet in the view.
    arriving: HashSet<String>,
    /// When a lab was last found ahead of its pin.
    pub last_ahead: Option<Instant>,
}

impl DirectoryCache {
    /// False until the directory has been read once.
    pub fn is_ready(&self) -> bool {
        self.as_of.is_some()
    }

    pub fn is_fresh(&self) -> bool {
        self.as_of.is_some_and(|timestamp| timestamp.age() < FRESH_FOR)
    }

    /// The view is halfway to expiring, or beyond.
    pub fn is_ageing(&self) -> bool {
        self.as_of.is_some_and(|timestamp| timestamp.age() >= FRESH_FOR / 2)
    }

    /// The view has expired before the gateway could try for long to renew it.
    pub fn is_waking(&self) -> bool {
        !self.is_fresh() && !self.grace.is_over()
    }

    /// To be called when a read is wholly in the view.
    pub fn note_read(&mut self, asked_at: DualClockInstant) {
        self.as_of = Some(asked_at);
        // Otherwise a slow directory would pass for a pause.
        if !self.is_ageing() {
            self.grace = Grace::WHOLE;
        }
    }

    /// Labs go on changing, and only they tell of it: this gateway alone is cut off.
    pub fn is_outpaced(&self) -> bool {
        self.last_ahead.is_some_and(|then| then.elapsed() < FRESH_FOR)
    }

    pub fn has_heard_of(&self, lab: &str) -> bool {
        self.view.knows(lab) || self.arriving.contains(lab)
    }

    pub fn researcher(&self, token: &str) -> Option<Arc<str>> {
        let (name, expiry) = self.names_by_token.get(&directory::token_hash(token))?;
        let now = || SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        expiry.is_none_or(|end| now() < end).then(|| name.clone())
    }

    pub fn groups_of(&self, researcher: &str) -> Vec<CompactString> {
        self.groups_by_name.get(researcher).cloned().unwrap_or_default()
    }

    /// Takes in at once what need not settle, and returns the rest. What is `held` overrules a
    /// directory that has lost it. `retired` has the list of each of the delta's labs.
    fn learn(
        &mut self,
        delta: Delta,
        retired: Vec<Retirements>,
        held: &HeldRevocations,
    ) -> Vec<(Member, bool)> {
        let era = EraId(delta.cursor.era.number());
        for mut researcher in delta.researchers {
            researcher.groups.retain(|group| {
                let (researcher, group) = (researcher.name.clone(), group.clone());
                !held.excludes(&Exclusion::FromGroup { researcher, group })
            });
            let name: Arc<str> = researcher.name.into();
            self.unlisted.remove(&name);
            if let Some(old_token) = self.tokens_by_name.remove(&name) {
                self.names_by_token.remove(&old_token);
            }
            let groups = researcher.groups.into_iter().map(CompactString::from);
            self.groups_by_name.insert(name.clone(), groups.collect());
            if !researcher.revoked && !held.has_token(researcher.token_hash) {
                self.tokens_by_name.insert(name.clone(), researcher.token_hash);
                let expiry = held.expiry_of(researcher.token_hash).map(Duration::from_secs);
                self.names_by_token.insert(researcher.token_hash, (name, expiry));
            }
        }
        if delta.complete {
            // The administrator could not revoke a token that the directory does not know.
            for name in std::mem::take(&mut self.unlisted) {
                self.tokens_by_name.remove(&name).map(|token| self.names_by_token.remove(&token));
            }
        }
        // The directory says nothing more of a former lab that it has forgotten.
        let roster = self.view.roster().clone();
        let former = (delta.revocations.iter().filter_map(|sealed| sealed.revocation.former_lab()))
            .filter_map(|id| roster.iter().find(|member| member.id == id))
            .map(|member| (member.clone(), true));
        let labs = delta.labs.into_iter().zip(retired).map(|(lab, retired)| {
            if !self.view.knows(&lab.name) {
                self.arriving.insert(lab.name.clone());
            }
            self.view.add_bins(lab.id, &lab.new_bins);
            let is_suspended = lab.suspended || held.excludes(&Exclusion::Suspension(lab.id));
            self.view.set_suspended(lab.id, is_suspended);
            self.view.note_recorded(lab.id, era, lab.deposits, lab.history);
            let (name, contact) = (lab.name.into(), lab.contact.into());
            let (id, deposits, is_confirmed) = (lab.id, lab.deposits, lab.is_confirmed);
            let is_revoked = lab.revoked || held.has_lab(id);
            (
                Member { id, name, contact, deposits, history: lab.history, retired, is_confirmed },
                is_revoked,
            )
        });
        labs.chain(former).collect()
    }
}

/// One page of changes, on its way into the view.
struct Settling {
    due: Instant,
    census: Census,
    /// Each with whether it has been revoked.
    members: Vec<(Member, bool)>,
    /// The labs that must not be searched from this page on.
    unplaced: BTreeSet<LabId>,
    /// Set on the last page of a read.
    read: Option<Read>,
    /// Set on the first page after the directory went back.
    starts_over: bool,
}

pub(super) async fn follow(
    gateway: Arc<Gateway>,
    endpoint: Endpoint,
    replicas: Vec<String>,
    held: Arc<HeldRevocations>,
) {
    let (queue, settling) = mpsc::channel(64);
    tokio::spawn(settle(gateway.clone(), settling));
    let connect = || DirectoryClient::new(endpoint.clone(), replicas.clone());
    let directory = connect();
    let mut reader = Reader::new(ChangeFeed::new(directory.clone(), held.clone()), connect);
    let (mut starts_over, mut has_warned) = (false, false);
    let mut lost_numbers = LostNumbers::default();
    loop {
        let (read, delta) = match reader.next_page(&gateway.directory_reads).await {
            Ok(page) => page,
            Err(DirectoryError::Rewound) => {
                tracing::error!("{}", directory::WENT_BACK);
                let reporter = directory.clone();
                tokio::spawn(async move { reporter.report_loss().await });
                let mut directory_cache = gateway.directory_cache.write();
                directory_cache.unlisted = directory_cache.tokens_by_name.keys().cloned().collect();
                directory_cache.rewinds += 1;
                lost_numbers.on_rewind();
                starts_over = true;
                continue;
            }
            Err(error) => {
                if !std::mem::replace(&mut has_warned, true) {
                    tracing::warn!(%error, "cannot read the directory");
                }
                tokio::time::sleep(POLL / 2).await;
                continue;
            }
        };
        has_warned = false;
        lost_numbers.on_page(&delta.labs, &directory);
        let note_era = |era: &mut _| std::mem::replace(era, delta.cursor.era) != delta.cursor.era;
        let is_new_era = gateway.latest_era.send_if_modified(note_era);
        let awaits_labs = is_new_era
            && gateway.directory_cache.read().is_ready()
            && delta.labs.iter().any(|lab| !lab.is_confirmed && !lab.revoked);

        held.merge(&delta.revocations);
        let (era, read) = (EraId(delta.cursor.era.number()), delta.complete.then_some(read));
        // Sorting a long list under the lock would hold up every search.
        let retired = delta.labs.iter().map(|lab| lab.retired[..].into()).collect();
        let members = gateway.directory_cache.write().learn(delta, retired, &held);
        read.inspect(|&read| gateway.directory_reads.note_whole(read));
        let due = Instant::now() + if awaits_labs { SETTLE_NEW_ERA } else { Duration::ZERO };
        let starts_over = std::mem::take(&mut starts_over);
        hint_ahead(&gateway, era, &members);
        let (census, unplaced) = (reader.feed.census(), reader.feed.unplaced_labs());
        if queue.send(Settling { due, census, members, unplaced, read, starts_over }).await.is_err()
        {
            return;
        }
    }
}

fn hint_ahead(gateway: &Gateway, era: EraId, members: &[(Member, bool)]) {
    for (member, _) in members {
        let hint = gateway.directory_cache.read().view.hint_ahead(era, member);
        if let Some(hint) = hint {
            gateway.driver.handle(|waiters, now| waiters.hint_ahead(&hint, now));
        }
    }
}

async fn settle(gateway: Arc<Gateway>, mut queue: mpsc::Receiver<Settling>) {
    while let Some(Settling { due, census, members, unplaced, read, starts_over }) =
        queue.recv().await
    {
        if Instant::now() < due {
            tokio::time::sleep_until(due.into()).await;
        }
        let mut directory_cache = gateway.directory_cache.write();
        directory_cache.is_mid_read = read.is_none();
        if read.is_some() {
            directory_cache.census = census;
        }
        directory_cache.view.set_era(EraId(census.cursor.era.number()));
        directory_cache.view.set_unplaced(unplaced);
        if starts_over {
            directory_cache.view.doubt_all();
        }
        for (member, is_revoked) in members {
            directory_cache.arriving.remove(&*member.name);
            if is_revoked {
                directory_cache.view.remove_member(member);
            } else {
                directory_cache.view.set_member(member);
            }
        }
        if let Some(read) = read.filter(|&read| gateway.directory_reads.note_in_view(read)) {
            directory_cache.note_read(read.asked_at);
            directory_cache.view.forget_leased();
        }
    }
}
