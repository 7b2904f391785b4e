//! A lab's half of the search protocol: whom it answers, and for which of its states.

pub(crate) mod access;
mod contexts;
mod held;
pub(crate) mod leaf_link;
pub(crate) mod searchable;
pub(crate) mod thread_count;
pub(crate) mod turns;
