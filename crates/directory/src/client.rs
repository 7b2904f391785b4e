//! How every other node, and an administrator, talks to the directory.

pub mod absentees;
mod administering;
mod all_changes;
mod bars;
pub mod first_read;
mod glancing;
mod keepers;
mod losses;
mod own_lab;
mod registering;
pub mod spreading;
mod vouching;

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::Duration;

use futures::future::join_all;
use net::{Endpoint, Service};
use tokio::time::{Instant, sleep};

use crate::paging::{self, Paging};
use crate::protocol::{MAX_REPLY, Reply, Request, Response, TIMEOUT};
use crate::state::{LabChange, MAX_NAMES_AT_ONCE, RecordBasis};
use crate::{
    Cursor, Delta, DepositPage, DirectoryError, Era, EraEnds, LastCheckIn, NewDeposit, News,
    NodeStatus, Publication, Reading, ReplicaStatus, Replicas, Restoration, Revocation, SealedName,
    SealedRevocation,
};
use net::rpc::Client;

/// The longest way to a replica and back, with slack.
const TRAVEL: Duration = Duration::from_secs(1);
/// A replica that takes longer than this to answer is asked whether it is still there.
const PING_AFTER: Duration = Duration::from_secs(1);
/// No new attempt starts after this long. It outlasts a change of leader.
const GIVE_UP: Duration = Duration::from_secs(5);
const PAUSE_BETWEEN_ROUNDS: Duration = Duration::from_millis(250);
/// With room to spare in a member's largest request.
const MAX_REVOCATIONS_AT_ONCE: usize = 256;
/// Soon enough for a revocation to take effect within 10 s.
const ASK_NEXT_AFTER: Duration = Duration::from_secs(3);

/// Any replica that has caught up will do, for it relays to the leader. The client keeps to one
/// until that fails. A call that gets no reply tries for 5 to 8 s before it returns `Unavailable`.
/// An administrator's first tries a majority of the replicas.
#[derive(Clone)]
pub struct DirectoryClient(Arc<Shared>, Option<Era>);

struct Shared {
    endpoint: Endpoint,
    replicas: Replicas,
    links: Vec<Client<Request, Response>>,
    preferred: AtomicUsize,
    paging: Mutex<Paging>,
}

impl DirectoryClient {
    /// Connects only when first used.
    pub fn new(endpoint: Endpoint, replicas: impl Into<Replicas>) -> DirectoryClient {
        let replicas: Replicas = replicas.into();
        let link = |address| Client::new(endpoint.clone(), address, Service::Directory, MAX_REPLY);
        let shared = Shared {
            preferred: AtomicUsize::new(rand::random_range(0..replicas.count().max(1))),
            links: replicas.slots().map(link).collect(),
            replicas,
            endpoint,
            paging: Mutex::default(),
        };
        DirectoryClient(Arc::new(shared), None)
    }

    pub fn endpoint(&self) -> &Endpoint {
        &self.0.endpoint
    }

    /// A client whose lab's changes take effect only in `era`, and otherwise end in `NewEra`.
    pub fn in_era(&self, era: Era) -> DirectoryClient {
        DirectoryClient(self.0.clone(), Some(era))
    }

    /// Records a deposit of the certificate's lab, and returns its number once a majority has it.
    /// A digest that is already recorded gets its old number. Gateways do not count it yet.
    pub async fn record_deposit(&self, deposit: NewDeposit) -> Result<u32, DirectoryError> {
        self.change_lab(LabChange::Record(deposit)).await
    }

    /// Likewise, but it ends in `NewEra` if a node of the lab has started since `basis` was read.
    pub async fn record_deposit_since(
        &self,
        basis: RecordBasis,
        deposit: NewDeposit,
    ) -> Result<u32, DirectoryError> {
        self.change_lab(LabChange::RecordSince(basis, deposit)).await
    }

    /// Likewise, if the `condition` holds. It needs level 17, and a `proviso` needs 18.
    pub async fn commit_deposit(
        &self,
        basis: RecordBasis,
        (condition, proviso): (crate::CommitCondition, crate::Proviso),
        deposit: NewDeposit,
    ) -> Result<u32, DirectoryError> {
        self.change_lab(LabChange::commit(basis, condition, proviso, deposit)).await
    }

    /// When this returns, no request that the lab's nodes sent before can still get a new number.
    pub async fn note_start(&self) -> Result<(), DirectoryError> {
        self.change_lab(LabChange::Start).await.map(drop)
    }

    /// Lets gateways count the deposits up to this one, whose numbers the lab has saved.
    pub async fn publish(&self, count: u32) -> Result<(), DirectoryError> {
        self.change_lab(LabChange::Publish(count)).await.map(drop)
    }

    /// Puts back what the directory lacks, and publishes up to `published`. It fails if a deposit
    /// would get another number.
    pub async fn restore(
        &self,
        mut lost: Restoration,
        published: impl Into<Publication>,
    ) -> Result<(), DirectoryError> {
        let published = published.into();
        loop {
            let part = lost.take_part();
            if !lost.has_records() {
                return self.restore_part(part, published).await;
            }
            // Or another node could have this part dropped, and the next would follow other records.
            let count = published.count.min(lost.first.saturating_sub(1));
            self.restore_part(part, Publication { count, ..published.clone() }).await?;
        }
    }

    async fn restore_part(
        &self,
        part: Restoration,
        published: Publication,
    ) -> Result<(), DirectoryError> {
        self.change_lab(published.with(part)).await.map(drop)
    }

    /// Drops records that are not published, unless the lab is confirmed. Of very many, some stay.
    pub async fn drop_unpublished(&self) -> Result<(), DirectoryError> {
        self.change_lab(LabChange::DropUnpublished).await.map(drop)
    }

    /// Notes an operator's word on a number, unless the lab is confirmed.
    pub async fn settle(&self, word: crate::Settlement) -> Result<(), DirectoryError> {
        self.change_lab(LabChange::Settle(word)).await.map(drop)
    }

    /// Gives names, by digest, to recorded deposits that have none.
    pub async fn name_deposits(
        &self,
        all: &[([u8; 32], SealedName)],
    ) -> Result<(), DirectoryError> {
        for some in all.chunks(MAX_NAMES_AT_ONCE) {
            self.change_lab(LabChange::Name(some.to_vec())).await?;
        }
        Ok(())
    }

    /// Retires one of the lab's own deposits, and has every replica erase its name.
    pub async fn withdraw(&self, number: u32) -> Result<(), DirectoryError> {
        self.change_lab(LabChange::Withdraw(number)).await.map(drop)
    }

    /// Ends the lab's membership, for good.
    pub async fn leave(&self) -> Result<(), DirectoryError> {
        self.change_lab(LabChange::Leave).await.map(drop)
    }

    /// Makes the certificate's lab a member again, if the directory has lost all record of it.
    pub async fn rejoin(&self) -> Result<(), DirectoryError> {
        self.call(Request::Rejoin).await.map(drop)
    }

    /// Puts back revocations that the directory has lost. It ignores any that it did not seal.
    pub async fn give_back(&self, all: &[SealedRevocation]) -> Result<(), DirectoryError> {
        let (retirements, others): (Vec<_>, Vec<_>) = (all.iter().cloned())
            .partition(|one| matches!(one.revocation, Revocation::Retirement(..)));
        // The levels go first and by themselves, since the others may need them.
        let (levels, others): (Vec<_>, Vec<_>) =
            others.into_iter().partition(|one| matches!(one.revocation, Revocation::Level(_)));
        for some in
            levels.chunks(MAX_REVOCATIONS_AT_ONCE).chain(others.chunks(MAX_REVOCATIONS_AT_ONCE))
        {
            self.call(Request::GiveBack(some.to_vec())).await?;
        }
        // A retirement may have to wait for a file of its lab's records, and must hold up no other.
        let mut outcome = Ok(());
        for some in retirements.chunks(MAX_REVOCATIONS_AT_ONCE) {
            outcome = outcome.and(self.call(Request::GiveBack(some.to_vec())).await.map(drop));
        }
        outcome
    }

    /// The lab's volumes of which no replica has a sound file, as far as one of them knows.
    pub async fn lost_volumes(&self) -> Result<Vec<u32>, DirectoryError> {
        match self.ask_preferred(&Request::LostVolumes).await? {
            Reply::LostVolumes(all) => Ok(all),
            _ => Err(out_of_turn()),
        }
    }

    /// Puts one of those back: each record's digest, and how its file was read.
    pub async fn give_volume(
        &self,
        index: u32,
        records: Vec<([u8; 32], Reading)>,
    ) -> Result<(), DirectoryError> {
        self.ask_preferred(&Request::GiveVolume { index, records }).await.map(drop)
    }

    /// Tells the administrator, through `spectramesh status`, that the directory has gone back.
    pub async fn report_loss(&self) -> Result<(), DirectoryError> {
        self.call(Request::ReportLoss).await.map(drop)
    }

    /// The first page of what [`ledger`](Self::ledger) gives.
    pub async fn ledger_page(&self, after: u32) -> Result<DepositPage, DirectoryError> {
        match self.call(Request::DepositPage { after }).await? {
            Reply::DepositPage(page) => Ok(page),
            _ => Err(out_of_turn()),
        }
    }

    /// The certificate's lab's deposits numbered above `after`. Linearizable.
    pub async fn ledger(&self, after: u32) -> Result<DepositPage, DirectoryError> {
        self.rest_of_ledger(self.ledger_page(after).await?).await
    }

    async fn rest_of_ledger(&self, mut page: DepositPage) -> Result<DepositPage, DirectoryError> {
        let (mut deposits, era) = (Vec::new(), page.era);
        loop {
            let after = page.deposits.last().map_or(page.count, |last| last.number);
            deposits.append(&mut page.deposits);
            if after >= page.count {
                return Ok(DepositPage { deposits, ..page });
            }
            page = self.ledger_page(after).await?;
            if page.era != era {
                return Err(DirectoryError::NewEra);
            }
        }
    }

    /// The next page of changes; start from the default cursor. A complete page is linearizable.
    pub async fn changes_since(&self, cursor: Cursor) -> Result<Delta, DirectoryError> {
        let (page_bytes, began) = (self.paging().page_bytes, Instant::now());
        let response = self.call(Request::Changes { cursor, page_bytes }).await;
        let Reply::Delta(delta) = response.inspect_err(|_| self.paging().on_failure())? else {
            return Err(out_of_turn());
        };
        self.paging().on_page(&delta, began.elapsed());
        Ok(delta)
    }

    /// The current era, and how those before it ended. For gateways.
    pub async fn era_ends(&self) -> Result<(Era, Arc<EraEnds>), DirectoryError> {
        match self.call(Request::EraEnds).await? {
            Reply::EraEnds(current, ends) => Ok((current, ends)),
            _ => Err(out_of_turn()),
        }
    }

    /// Leaves a report, and returns the news: as soon as there is a revocation or a new era since
    /// `cursor`, or else after `wait`. It tries one replica only; after a failure, the next call tries
    /// the next.
    pub async fn check_in(
        &self,
        report: NodeStatus,
        cursor: Cursor,
        wait: Duration,
    ) -> Result<News, DirectoryError> {
        match self.ask_preferred(&Request::CheckIn { report: report.into(), cursor, wait }).await? {
            Reply::News(news) => Ok(news),
            Reply::NewsForLab(news, bars) => Ok(News { bars: Some(bars), ..news }),
            _ => Err(out_of_turn()),
        }
    }

    /// Each node's latest check-in at any replica that answers. For administrators.
    pub async fn last_check_ins(&self) -> Vec<LastCheckIn> {
        self.gather_check_ins(Request::LastCheckIns).await
    }

    /// Likewise, once the gateways have held a [roll call](crate::RollCall) or a few seconds have
    /// passed. No report has one that began before this call.
    pub async fn call_roll(&self) -> Vec<LastCheckIn> {
        self.gather_check_ins(Request::CallRoll(rand::random_range(1..=u64::MAX))).await
    }

    async fn gather_check_ins(&self, request: Request) -> Vec<LastCheckIn> {
        let mut all = Vec::new();
        for response in self.ask_all(request).await {
            if let Ok(Reply::LastCheckIns(some)) = response {
                all.extend(some);
            }
        }
        latest_of_each(all)
    }

    /// What each replica says of itself, in the order of their addresses.
    pub async fn status(&self) -> Vec<Result<ReplicaStatus, DirectoryError>> {
        let status = |response: Response| match response? {
            Reply::Status(status) => Ok(status),
            _ => Err(out_of_turn()),
        };
        self.ask_all(Request::Status).await.into_iter().map(status).collect()
    }

    /// Lets a directory that has no leader recover without `lost_slots`, and from a majority of
    /// empty disks. **This can lose acknowledged deposits.** The leave lasts half a minute.
    pub async fn force_recovery(&self, lost_slots: Vec<usize>) -> Result<(), DirectoryError> {
        let responses = self.ask_all(Request::ForceRecovery { lost_slots: lost_slots.clone() });
        let needed = |(slot, _): &(usize, Response)| !lost_slots.contains(slot);
        let mut responses = responses.await.into_iter().enumerate().filter(needed);
        responses.try_for_each(|(_, response)| response.map(drop))
    }

    fn replicas(&self) -> &[Client<Request, Response>] {
        &self.0.links[..self.0.replicas.count()]
    }

    fn paging(&self) -> MutexGuard<'_, Paging> {
        self.0.paging.lock().expect("sizing a page does not panic")
    }

    async fn change_lab(&self, change: LabChange) -> Result<u32, DirectoryError> {
        match self.call(Request::ForLab(self.1, change)).await? {
            Reply::Number(number) => Ok(number),
            _ => Err(out_of_turn()),
        }
    }

    async fn ask_all(&self, request: Request) -> Vec<Response> {
        join_all((0..self.replicas().len()).map(|slot| self.ask(slot, &request))).await
    }

    /// Waits long for a replica that is busy, and briefly for one that is stalled or cut off. A
    /// reply that keeps coming is never given up, since the next try would take as long.
    async fn ask(&self, slot: usize, request: &Request) -> Response {
        let replica = &self.replicas()[slot];
        let expected_silence = match request {
            Request::Changes { cursor, .. } if self.paging().is_far_behind(*cursor) => {
                paging::PATIENCE
            }
            Request::EraEnds => paging::PATIENCE,
            Request::CheckIn { wait, .. } => *wait,
            _ => Duration::ZERO,
        };
        let limit = expected_silence + TIMEOUT + TRAVEL;
        let silent = async {
            sleep(expected_silence).await;
            loop {
                sleep(PING_AFTER).await;
                if let Err(error) = replica.call_patiently(&Request::Status, TRAVEL).await {
                    return error;
                }
            }
        };
        tokio::select! {
            biased;
            response = replica.call_patiently(request, limit) => response?,
            error = silent => Err(error.into()),
        }
    }

    /// Moves on to the next replica if this one is unavailable, or if the thin line may be its own.
    async fn ask_preferred(&self, request: &Request) -> Response {
        let (slot, count) = (self.0.preferred.load(Relaxed), self.replicas().len());
        if count == 0 {
            return Err(DirectoryError::Invalid("no directory replica is configured".into()));
        }
        let began = Instant::now();
        // A revocation may wait behind a long page, and another replica's line may be better.
        let may_race = count > 1 && matches!(request, Request::Changes { .. });
        let next = async {
            sleep(ASK_NEXT_AFTER).await;
            // One at a time, since the thin line may be this node's own.
            for nth in 1..count {
                if let Ok(reply) = self.ask((slot + nth) % count, request).await {
                    return Some(reply);
                }
            }
            None
        };
        let (response, is_slow) = tokio::select! {
            response = self.ask(slot, request) => (response, began.elapsed() > TIMEOUT),
            Some(reply) = next, if may_race => (Ok(reply), true),
        };
        if response.as_ref().is_err_and(DirectoryError::is_transient) || is_slow {
            // Unless another call has moved on already.
            let _ = self.0.preferred.compare_exchange(slot, (slot + 1) % count, Relaxed, Relaxed);
        }
        response
    }

    async fn call(&self, request: Request) -> Response {
        let started = Instant::now();
        // A replica of a minority can use up all the time. A node's next call goes to another, but
        // a command has no next call.
        let is_command = self.0.endpoint.identity().role == net::Role::Admin;
        let mut spare_tries = 0..if is_command { self.replicas().len() / 2 } else { 0 };
        let mut may_go_on = || spare_tries.next().is_some() || started.elapsed() < GIVE_UP;
        loop {
            for _ in 0..self.replicas().len().max(1) {
                match self.ask_preferred(&request).await {
                    Err(failure) if failure.is_transient() && may_go_on() => {}
                    settled => return settled,
                }
            }
            // Jitter, so that 2,000 labs do not all return in the same instant.
            sleep(PAUSE_BETWEEN_ROUNDS.mul_f64(rand::random_range(0.5..1.5))).await;
        }
    }
}

fn latest_of_each(mut all: Vec<LastCheckIn>) -> Vec<LastCheckIn> {
    let node = |seen: &LastCheckIn| {
        (seen.node.name.clone(), seen.node.lab.clone(), seen.node.role.as_str())
    };
    all.sort_by_cached_key(|seen| (node(seen), seen.age));
    all.dedup_by_key(|seen| node(seen));
    all
}

fn out_of_turn() -> DirectoryError {
    DirectoryError::unavailable("a replica's reply does not match the request")
}
