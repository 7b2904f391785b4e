//! A job's part in the [`SearchMemory`](crate::memory::SearchMemory) of its node.

use std::time::Instant;

use search::{Reason, Reply, Request, Up, wire};

use super::SearchJob;
use crate::serving::long_replies::LongReply;

/// With the room that its list has to spare.
const USUAL_HIT_BYTES: usize = 100;

impl SearchJob {
    /// Claims what a costly job usually takes by its end, so that it is refused before its work.
    pub fn claim_memory(&self) -> bool {
        let each = self.context.snapshot.spectra().min(self.options().k.into()) as usize;
        let bytes = self.requests[0].rough_bytes() + self.entry_count * each * USUAL_HIT_BYTES;
        let mut progress = self.progress.lock();
        progress.memory = self.context.memory.claim(self.researcher(), bytes);
        progress.memory.is_some()
    }

    /// The reply takes over the job's claim.
    pub(super) fn reply_at_length(&self, request: &Request, reply: Reply, expires: Instant) {
        let (params, cancelled) = (request.params.clone(), self.cancelled.clone());
        let frame = wire::encode_up(&[Up::Reply(reply)]);
        let memory = match self.progress.lock().memory.take() {
            Some(mut claim) => claim.resize(frame.len()).then_some(claim),
            None => self.context.memory.claim(&params.researcher, frame.len()),
        };
        let Some(_memory) = memory else {
            return (self.context.replies)(vec![Reply::refusing(request, Reason::Overloaded)]);
        };
        let reply = LongReply { frame, params, expires, cancelled, _memory };
        self.context.long_replies.add(reply, Instant::now());
    }
}
