//! What a node does for the other nodes of its lab.

use std::sync::Arc;
use std::time::Duration;

use directory::NoticeBoard;
use library::Digest;
use net::{Identity, Listener};
use spectra::Provenance;
use tokio::sync::Semaphore;
use tokio::time::timeout;

use crate::access::AccessStore;
use crate::driver::Driver;
use crate::machine::{Event, Request, Response};
use crate::replication::link::{LinkError, Message, PeerLink, TIMEOUT};
use crate::replication::{budgets, notices, withdrawn_hashes};
use crate::storage::disk_watch::DiskHangs;
use crate::unlisted_nodes::{has_dropped_another, is_unlisted};

const MAX_LINKS: usize = 128;
/// Apart from the curators' parsers, so that a peer's small deposit waits for no large one here.
const MAX_IMPORTS: usize = 2;
const IDLE: Duration = Duration::from_secs(30);

struct PeerService {
    driver: Arc<Driver>,
    access: Arc<AccessStore>,
    notices: Arc<NoticeBoard>,
    imports: Semaphore,
}

pub async fn serve(
    mut listener: Listener,
    own: Identity,
    driver: Arc<Driver>,
    access: Arc<AccessStore>,
    notices: Arc<NoticeBoard>,
) {
    let imports = Semaphore::new(MAX_IMPORTS);
    let service = Arc::new(PeerService { driver, access, notices, imports });
    let room = Arc::new(Semaphore::new(MAX_LINKS));
    loop {
        let (connection, storage) = (listener.accept().await, service.driver.storage().clone());
        let caller = connection.peer().clone();
        let link = match PeerLink::new(connection, &own) {
            Ok(_) if storage.old_machines.open_handover().is_some() => continue,
            Ok(link) => link,
            Err(error) => {
                tracing::warn!(%error, "turned a node away");
                continue;
            }
        };
        if storage.old_machines.note_caller(&caller) {
            tokio::task::spawn_blocking(move || storage.old_machines.save_callers());
        }
        if has_dropped_another(&service.driver, &caller.name) {
            continue;
        }
        let Ok(place) = room.clone().try_acquire_owned() else { continue };
        let service = service.clone();
        tokio::spawn(async move {
            match service.answer_all(link, &caller.name).await {
                LinkError::Connection(_) | LinkError::Silent | LinkError::Withheld => {}
                error => tracing::warn!(%error, "could not answer a peer"),
            }
            drop(place);
        });
    }
}

impl PeerService {
    async fn answer_all(&self, mut link: PeerLink, caller: &str) -> LinkError {
        loop {
            if let Err(error) = self.answer(&mut link, caller).await {
                return error;
            }
        }
    }

    async fn answer(&self, link: &mut PeerLink, caller: &str) -> Result<(), LinkError> {
        let storage = self.driver.storage();
        match link.next_question(IDLE).await? {
            Message::Compare(theirs, name_key, _) => {
                storage.add_name_keys(&[name_key]);
                // It may wait for the ledger's write.
                let answer =
                    self.while_disk_works(link, 0, self.driver.request(Request::Compare(*theirs)));
                let Ok(Response::Compared(mut own)) = answer.await else {
                    unreachable!("a comparison is always answered")
                };
                own.is_saved &= !is_unlisted(&self.driver, caller);
                link.send(Message::Compare(own, storage.names.keys.own, storage.memory.capacity()))
                    .await
            }
            Message::Offer(..) if is_unlisted(&self.driver, caller) => Err(LinkError::Withheld),
            // The sender's record may be one that a restore has undone. So it is not heeded.
            Message::Offer(digest, _recorded) => self.keep(link, digest).await,
            Message::Fetch(digest) => match link.while_working(self.can_send(digest)).await? {
                true => link.send_file(storage, digest).await,
                false => link.send(Message::Lacking).await,
            },
            Message::AskUsage { cursor, waits } => {
                budgets::answer(&self.access, link, cursor, waits).await
            }
            Message::NameKeys(theirs) => {
                storage.add_name_keys(&theirs);
                link.send(Message::NameKeys(storage.names.keys.all())).await
            }
            Message::FollowNotices => notices::answer(&self.notices, link).await,
            Message::WantHashes(wanted) => withdrawn_hashes::answer(storage, link, wanted).await,
            announced @ Message::HashFile(_) => {
                withdrawn_hashes::take(storage, link, announced).await?;
                link.send(Message::End).await
            }
            _ => Err(LinkError::Unexpected),
        }
    }

    async fn keep(&self, link: &mut PeerLink, digest: Digest) -> Result<(), LinkError> {
        self.driver.send(Event::CopyWanted(digest));
        if !self.driver.query(|machine| machine.may_keep(&digest)) {
            return Err(LinkError::Withheld);
        }
        let storage = self.driver.storage();
        storage.watch.check()?;
        self.while_disk_works(link, 0, self.require_recorded_reading(digest)).await;
        if let Some(provenance) =
            self.while_disk_works(link, 0, self.verify_and_sync(digest)).await?
        {
            return link.send(Message::Kept(provenance)).await;
        }
        link.send(Message::Lacking).await?;
        let copy = link.receive_file(storage, None).await?;
        let bytes = copy.written();
        let import = async {
            let _turn = self.imports.acquire().await;
            storage.blocking(move |disk| disk.library.import(digest, copy)).await
        };
        let provenance = self.while_disk_works(link, bytes, import).await?.provenance;
        self.driver.note_file(digest);
        self.while_disk_works(link, 0, self.require_recorded_reading(digest)).await;
        link.send(Message::Kept(provenance)).await
    }

    async fn require_recorded_reading(&self, digest: Digest) {
        let recorded = self.driver.query(|it| Some(it.record_of(&digest)?.reading.provenance));
        if let Some(recorded) = recorded {
            let storage = self.driver.storage();
            storage.blocking(move |disk| disk.library.require_reading(&digest, recorded)).await;
            self.driver.note_file(digest);
        }
    }

    /// If the disk hangs, the node falls silent and its peer gives up. The work is still finished,
    /// since the machine must hear of a file that it leaves.
    async fn while_disk_works<T>(
        &self,
        link: &PeerLink,
        bytes: u64,
        work: impl Future<Output = T>,
    ) -> T {
        let mut work = std::pin::pin!(work);
        match link.while_working(self.driver.storage().unless_hung(bytes, &mut work)).await {
            Ok(outcome) => outcome,
            Err(DiskHangs) => work.await,
        }
    }

    /// A file that is withheld is not answered with `Lacking`, for the peer would call it lost.
    async fn can_send(&self, digest: Digest) -> Result<bool, LinkError> {
        let may_send = || self.driver.query(|machine| machine.may_send(&digest));
        if !may_send() {
            let _ = timeout(TIMEOUT, self.driver.until(|status| status.is_ready)).await;
        }
        let is_held = self.verify_and_sync(digest).await?.is_some();
        may_send().then_some(is_held).ok_or(LinkError::Withheld)
    }

    /// The provenance of the deposit, if it is whole and durable here. The file's mere presence proves neither.
    async fn verify_and_sync(&self, digest: Digest) -> Result<Option<Provenance>, library::Error> {
        let storage = self.driver.storage();
        if !storage.library.holds(&digest) {
            return Ok(None);
        }
        match storage.blocking(move |disk| disk.library.verify_and_sync(&digest)).await {
            Err(library::Error::Damaged(_)) => {
                self.driver.note_file(digest);
                Ok(None)
            }
            secured => secured.map(|manifest| Some(manifest.provenance)),
        }
    }
}
