//! How a gateway's shell keeps the replies to a batch within its memory.

use std::sync::Arc;

/// Whether there is memory for a batch's next reply. One that is not kept counts as lost.
pub type KeepsReply = Arc<dyn Fn(HeldReplies) -> bool + Send + Sync>;

/// The bytes that a batch's replies would take with the next one.
pub struct HeldReplies {
    pub hits: usize,
    pub counts: usize,
    /// The labs that the next one is about.
    pub new_labs: usize,
}
