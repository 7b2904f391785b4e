//! The [notices](crate::Notice) that a node has heard, from the directory or a neighbour.
//!
//! The node sends each once on every link, so it reaches its lab by whatever way there is. The
//! board takes no notice twice, and thus none goes round for ever.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard};

use net::{Endpoint, Identity};
use tokio::sync::watch;

use crate::notice::Topic;
use crate::{Era, News, Notice};

/// An honest one takes under half of this.
const MAX_NOTICE_BYTES: usize = 8 << 10;

/// A notice whose signature has been checked.
pub struct PostedNotice {
    pub notice: Notice,
    /// What is passed on.
    pub signed: Vec<u8>,
}

/// In memory only. A node that starts is sent them all again by its neighbours.
pub struct NoticeBoard {
    endpoint: Endpoint,
    contents: Mutex<Contents>,
    /// How many notices have been posted.
    count: watch::Sender<u64>,
}

#[derive(Default)]
struct Contents {
    /// Nobody who is cut off can tell which of two eras is the later, so each has its own.
    latest: BTreeMap<(Topic, Era), Latest>,
    /// Those that are still passed on, by their serial numbers.
    posted: BTreeMap<u64, Arc<PostedNotice>>,
    /// As of the node's latest check-in.
    era: Option<Era>,
}

struct Latest {
    revision: u64,
    signer: Identity,
    serial: u64,
}

impl NoticeBoard {
    pub fn new(endpoint: Endpoint) -> Arc<NoticeBoard> {
        Arc::new(NoticeBoard { endpoint, contents: Mutex::default(), count: watch::Sender::new(0) })
    }

    /// For the reply to each check-in. The notices of a new era take the place of all others.
    pub fn hear_directory(&self, news: &News) {
        let (era, mut contents) = (news.cursor.era, self.contents());
        if contents.era.replace(era) != Some(era) {
            contents.posted.retain(|_, posted| posted.notice.era() == era);
        }
        drop(contents);
        news.notices.iter().for_each(|signed| self.post(signed));
    }

    /// Ignores what is old or false. The sender may be honest even so, and not know that the signer
    /// has been revoked.
    pub fn post(&self, bytes: &[u8]) {
        let read = (bytes.len() <= MAX_NOTICE_BYTES).then(|| Notice::read(bytes));
        let Some((notice, signed)) = read.flatten() else { return };
        if !self.is_news(&notice, &self.contents()) {
            return;
        }
        let signer = self.endpoint.signer_of(&signed).ok();
        let Some(signer) = signer.filter(|signer| notice.may_come_from(signer)) else { return };
        let mut contents = self.contents();
        // Another link may have brought it meanwhile.
        if !self.is_news(&notice, &contents) {
            return;
        }
        let serial = *self.count.borrow();
        let latest = Latest { revision: notice.revision(), signer, serial };
        if let Some(older) = contents.latest.insert((notice.topic(), notice.era()), latest) {
            contents.posted.remove(&older.serial);
        }
        contents.posted.insert(serial, Arc::new(PostedNotice { notice, signed: bytes.to_vec() }));
        let mut removals = contents.posted.iter().filter(|(_, it)| it.notice.topic().is_removals());
        let most = Notice::max_stretches_at(self.endpoint.identity().role);
        if let Some((&oldest, _)) = removals.nth_back(most) {
            contents.posted.remove(&oldest);
        }
        self.count.send_replace(serial + 1);
    }

    /// In the order in which they came.
    pub fn all(&self) -> Vec<Arc<PostedNotice>> {
        self.contents().posted.values().cloned().collect()
    }

    /// Waits for the next notice after the `seen` ones, and counts it. It is safe to cancel.
    pub async fn next(&self, seen: &mut u64) -> Arc<PostedNotice> {
        let mut count = self.count.subscribe();
        loop {
            if let Some((serial, posted)) = self.contents().posted.range(*seen..).next() {
                *seen = serial + 1;
                return posted.clone();
            }
            count.changed().await.expect("the board holds the sender");
        }
    }

    /// A stolen key may have signed any revision, which must not block true notices once it is revoked.
    fn is_news(&self, notice: &Notice, contents: &Contents) -> bool {
        contents.latest.get(&(notice.topic(), notice.era())).is_none_or(|latest| {
            latest.revision < notice.revision() || self.endpoint.has_shut_out(&latest.signer)
        })
    }

    fn contents(&self) -> MutexGuard<'_, Contents> {
        self.contents.lock().expect("posting does not panic")
    }
}
