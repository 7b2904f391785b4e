//! A [keeper](crate::keepers) at work: it gives its word, and takes in what its neighbours pass on.
//! The records themselves come and go with its [check-ins](crate::check_in).

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use net::Endpoint;
use tokio::time::timeout;

use crate::keepers::Word;
use crate::{DirectoryClient, HeldRevocations, Notice, NoticeBoard};

/// A new leader has heard nobody yet.
const REPEAT_EVERY: Duration = Duration::from_secs(2);
const WHILE_CLOSED: Duration = Duration::from_millis(250);

/// Never returns.
pub async fn keep_forever(
    endpoint: Endpoint,
    directory: DirectoryClient,
    held: Arc<HeldRevocations>,
    board: Arc<NoticeBoard>,
) {
    tokio::join!(speak(&endpoint, &directory, &held, &board), listen(&endpoint, &held, &board));
}

fn signed(word: Word, endpoint: &Endpoint) -> Option<Vec<u8>> {
    Notice::Word(endpoint.identity().name.clone(), word).sign(endpoint).ok()
}

async fn speak(
    endpoint: &Endpoint,
    directory: &DirectoryClient,
    held: &HeldRevocations,
    board: &NoticeBoard,
) {
    let mut changes = held.word.subscribe();
    loop {
        let own = changes.borrow_and_update().clone();
        let (era, is_open) = (own.era, held.has_opened(own.era));
        let mut words = Vec::from_iter(signed(own, endpoint));
        if !is_open {
            let mut posted = board.all();
            posted.retain(|it| matches!(&it.notice, Notice::Word(_, word) if word.era == era));
            words.extend(posted.iter().map(|it| it.signed.clone()));
        }
        // A call may be trying in vain for seconds, and must not hold a newer word back.
        let telling = join_all(words.iter().map(|word| directory.bring_word(word)));
        tokio::select! {
            _ = telling => {}
            _ = changes.changed() => continue,
        }
        let _ = timeout(if is_open { REPEAT_EVERY } else { WHILE_CLOSED }, changes.changed()).await;
    }
}

/// This is all that a keeper hears and says while it is cut off from the replicas.
async fn listen(endpoint: &Endpoint, held: &Arc<HeldRevocations>, board: &NoticeBoard) {
    let (mut seen, mut eras, mut changes) = (0, BTreeSet::new(), held.word.subscribe());
    loop {
        eras.insert(changes.borrow_and_update().era);
        let posted = tokio::select! {
            posted = board.next(&mut seen) => posted,
            _ = changes.changed() => continue,
        };
        let (own, era) = (held.word.borrow().clone(), posted.notice.era());
        match &posted.notice {
            _ if era != own.era && eras.contains(&era) => {}
            Notice::Removals { records, revision, previous, .. } => {
                if !held.merge(records) {
                    continue;
                }
                if era != own.era {
                    held.note_strays();
                }
                previous.inspect(|previous| held.expect(*previous, (era, *revision)));
                let held = held.clone();
                tokio::spawn(async move { held.save().await });
            }
            Notice::Closed(_) if era != own.era => {
                let word = Word { era, owes: None, saved: own.saved };
                signed(word, endpoint).inspect(|word| board.post(word));
            }
            _ => {}
        }
    }
}
