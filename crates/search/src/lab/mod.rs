//! A lab's half of the search protocol: whom it answers, and for which of its states.

pub(crate) mod access;
pub(crate) mod leaf_link;
pub(crate) mod turns;
