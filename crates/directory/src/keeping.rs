//! A [keeper](crate::keepers) at work: it gives its word, and takes in what its neighbours pass on.
//! The records themselves come and go with its [check-ins](crate::check_in).

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use net::Endpoint;
use rand::seq::IndexedRandom;
use tokio::time::timeout;

use crate::keepers::Word;
use crate::{DirectoryClient, HeldRevocations, Notice, NoticeBoard};

/// A new leader has heard nobody yet.
const REPEAT_EVERY: Duration = Duration::from_secs(2);
const WHILE_CLOSED: Duration = Duration::from_millis(250);
/// What all keepers together may send in that time. The leader checks the signature of each.
const WORDS_WHILE_CLOSED: usize = 500;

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
        let (mut words, mut pause) = (Vec::from_iter(signed(own, endpoint)), REPEAT_EVERY);
        if !is_open {
            let mut posted = board.all();
            posted.retain(|it| matches!(&it.notice, Notice::Word(_, word) if word.era == era));
            let (brought, rest) = share_of_words(held.panel_size(), posted.len());
            let by_lot = posted.choose_multiple(&mut rand::rng(), brought);
            words.extend(by_lot.map(|it| it.signed.clone()));
            pause = rest;
        }
        // A call may be trying in vain for seconds, and must not hold a newer word back.
        let telling = join_all(words.iter().map(|word| directory.bring_word(word)));
        tokio::select! {
            _ = telling => {}
            _ = changes.changed() => continue,
        }
        let _ = timeout(pause, changes.changed()).await;
    }
}

/// How many of the `posted` words a keeper brings with its own, and how long it then pauses. Every
/// keeper may hold the word of every other, so the whole would grow with the square of their number.
fn share_of_words(keepers: usize, posted: usize) -> (usize, Duration) {
    let keepers = keepers.max(posted).max(1);
    let brought = posted.min((WORDS_WHILE_CLOSED / keepers).max(2));
    let rounds = ((1 + brought) * keepers) as f64 / WORDS_WHILE_CLOSED as f64;
    (brought, WHILE_CLOSED.mul_f64(rounds.max(1.0)))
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn few_keepers_bring_every_word_and_many_do_not_flood_the_leader() {
        assert_eq!(share_of_words(16, 15), (15, WHILE_CLOSED));
        for (keepers, posted) in [(100, 0), (100, 99), (672, 20), (672, 671), (5000, 4999)] {
            let (brought, pause) = share_of_words(keepers, posted);
            let per_second = (keepers * (1 + brought)) as f64 / pause.as_secs_f64();
            assert!(per_second < 2001.0 && (brought > 0 || posted == 0), "{keepers}, {posted}");
        }
    }
}
