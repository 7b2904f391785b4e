//! Researchers take turns, however much each has queued.

use std::collections::VecDeque;

/// Moves all that `is_theirs` behind everybody else's, and keeps each one's order.
pub fn send_to_the_back<T>(queue: &mut VecDeque<T>, is_theirs: impl Fn(&T) -> bool) {
    queue.make_contiguous().sort_by_key(is_theirs);
}
