//! The memory and the time for one answer. Whatever grows with the labs' data is claimed before it is
//! kept or written, and a batch whose answer would not fit is refused as soon as that shows.

use std::sync::Arc;

use api::Problem;
use parking_lot::Mutex;
use search::KeepsReply;
use tokio::sync::oneshot;

use super::deadline::{BatchSize, Deadline, too_long};
use super::fair_share::Claim;
use super::gzip;
use super::resource_shares::out_of_memory;

/// Of JSON. With its copies and the labs' replies, that fits into one researcher's share.
const MAX_ANSWER_BYTES: usize = 24 << 20;
/// An answer is held so many times while it is made: in parts that have room to grow, and whole.
const COPIES: usize = 3;
/// A claim grows by at least so much, since all requests share its lock.
const STEP_BYTES: usize = 256 << 10;
/// An answer of this length is simply made, and then judged by what it has.
const UNCHECKED_BYTES: usize = 1 << 20;
/// Gzip shrinks an answer by at least this as a rule. What it has made is checked again.
const GZIP_RATIO: usize = 4;
/// The JSON of a lab's counts is about so many times as long as they are.
const JSON_PER_COUNT_BYTE: usize = 4;

/// What one batch's answer may take.
#[derive(Clone, Copy)]
pub(super) struct AnswerLimit {
    pub deadline: Deadline,
    pub size: BatchSize,
    pub is_gzip: bool,
}

impl AnswerLimit {
    /// What this JSON takes on the wire, if it is packed later along with others.
    pub fn share_of_bundle(self, json: &[u8]) -> usize {
        match json.len() {
            length if !self.is_gzip => length,
            length if length <= UNCHECKED_BYTES => length / GZIP_RATIO,
            _ => gzip::pack(json).len(),
        }
    }

    /// Refuses a batch whose answer would have about so many bytes of JSON, if it could surely not be
    /// held or be written in time.
    fn check(self, bytes: usize) -> Result<(), Problem> {
        if bytes <= UNCHECKED_BYTES
            || bytes <= MAX_ANSWER_BYTES && self.check_exactly(bytes / 4 * 3).is_ok()
        {
            return Ok(());
        }
        self.check_exactly(bytes)
    }

    fn check_exactly(self, bytes: usize) -> Result<(), Problem> {
        let ratio = if self.is_gzip { GZIP_RATIO } else { 1 };
        if bytes > MAX_ANSWER_BYTES {
            let room = MAX_ANSWER_BYTES.min(self.deadline.outlet.room * ratio);
            return Err(too_long(self.size, bytes, room));
        }
        self.deadline.check_answer(self.size, bytes / ratio).map(drop)
    }
}

/// What an answer has taken so far.
pub(super) struct AnswerRoom<'a> {
    limit: AnswerLimit,
    memory: &'a mut Claim,
    /// By the request, before its answer was begun.
    held: usize,
    claimed: usize,
    taken: usize,
}

impl<'a> AnswerRoom<'a> {
    pub fn new(limit: AnswerLimit, memory: &'a mut Claim) -> AnswerRoom<'a> {
        AnswerRoom { limit, held: memory.amount(), memory, claimed: 0, taken: 0 }
    }

    pub fn taken(&self) -> usize {
        self.taken
    }

    /// Call it before so many more bytes of JSON are made.
    pub fn take(&mut self, bytes: usize) -> Result<(), Problem> {
        self.taken += bytes;
        if self.taken > self.claimed {
            self.limit.check(self.taken)?;
            self.claimed = self.taken + STEP_BYTES.min(self.taken);
            self.memory.resize(self.held + COPIES * self.claimed).map_err(out_of_memory)?;
        }
        Ok(())
    }

    /// What has been taken was for `done` of `all`. Refuses now if the rest would not fit.
    pub fn project(&self, done: usize, all: usize) -> Result<(), Problem> {
        // A few rows say little, and one item's answer cannot be split anyway.
        if self.taken < STEP_BYTES || self.limit.size.items <= 1 {
            return Ok(());
        }
        self.limit.check((self.taken as f64 * all as f64 / done.max(1) as f64) as usize)
    }
}

/// The memory of the labs' replies to one batch, while it waits for the others.
pub(super) struct ReplyRoom(Arc<Mutex<Replies>>);

struct Replies {
    memory: Claim,
    claimed: usize,
    labs_heard: usize,
    /// `None` once the batch has been refused.
    refuse: Option<oneshot::Sender<Problem>>,
}

impl ReplyRoom {
    /// The refusal comes as soon as a reply could not be kept.
    pub fn new(memory: Claim) -> (ReplyRoom, oneshot::Receiver<Problem>) {
        let (refuse, refusal) = oneshot::channel();
        let replies = Replies { memory, claimed: 0, labs_heard: 0, refuse: Some(refuse) };
        (ReplyRoom(Arc::new(Mutex::new(replies))), refusal)
    }

    /// For a batch that is sent to so many labs, and has claimed the `usual` bytes already.
    pub fn keeper(&self, limit: AnswerLimit, labs_asked: usize, usual: usize) -> KeepsReply {
        let replies = Arc::downgrade(&self.0);
        Arc::new(move |held| {
            let Some(replies) = replies.upgrade() else { return false };
            let Replies { memory, claimed, labs_heard, refuse } = &mut *replies.lock();
            *labs_heard += held.new_labs;
            let mut keep = || {
                // No JSON is shorter than its counts, so then the answer is sure not to fit.
                if limit.size.items > 1 && limit.check(held.counts).is_err() {
                    let of_all = held.counts * labs_asked.max(*labs_heard) / (*labs_heard).max(1);
                    limit.check(of_all * JSON_PER_COUNT_BYTE)?;
                }
                let needed = (held.hits + held.counts).saturating_sub(usual);
                if needed > *claimed {
                    *claimed = needed + STEP_BYTES.min(needed);
                    memory.resize(*claimed).map_err(out_of_memory)?;
                }
                Ok(())
            };
            if refuse.is_some()
                && let Err(problem) = keep()
            {
                refuse.take().map(|refuse| refuse.send(problem));
            }
            refuse.is_some()
        })
    }
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use net::http::Outlet;
    use search::HeldReplies;

    use super::super::fair_share::FairShare;
    use super::*;

    const MB: usize = 1_000_000;

    fn limit(items: usize) -> AnswerLimit {
        let outlet = Outlet { room: 5 * MB, ..Outlet::default() };
        let deadline =
            Deadline { arrival: Instant::now(), length: Duration::from_secs(600), outlet };
        AnswerLimit { deadline, size: BatchSize { items, hits: 0 }, is_gzip: false }
    }

    fn claim(share: &FairShare) -> Claim {
        share.claim(&"ada".into(), &Default::default())
    }

    #[test]
    fn an_answer_is_claimed_as_it_grows_and_is_refused_after_its_first_labs_if_all_would_not_fit() {
        let share = FairShare::new(10 * MB, 10 * MB);
        let mut memory = claim(&share);
        let mut room = AnswerRoom::new(limit(2000), &mut memory);
        room.take(MB).unwrap();
        assert!(share.held() >= COPIES * MB && room.project(1, 4).is_ok());
        assert_eq!(room.project(1, 40).unwrap_err().fits, Some(200));
        assert_eq!(room.take(3 * MB).unwrap_err().status, 429);
    }

    #[test]
    fn replies_are_claimed_until_their_batch_ends_and_too_many_refuse_it_at_once() {
        for (share_bytes, status, fits) in [(100 * MB, 503, Some(85)), (5 * MB, 429, None)] {
            let share = FairShare::new(share_bytes, share_bytes);
            let (room, mut refusal) = ReplyRoom::new(claim(&share));
            let keeps = room.keeper(limit(2000), 100, 0);
            let after = |bytes, new_labs| keeps(HeldReplies { hits: 0, counts: bytes, new_labs });
            assert!(after(4 * MB, 20) && share.held() >= 4 * MB);
            assert!(!after(if fits.is_some() { 7 * MB } else { 5 * MB }, 10) && !after(0, 0));
            let refusal = refusal.try_recv().unwrap();
            assert_eq!((refusal.status, refusal.fits), (status, fits));
            drop(room);
            assert_eq!(share.held(), 0);
        }
    }
}
