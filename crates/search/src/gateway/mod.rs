//! The root of the tree: a batch is pinned to a view, asked in two waves, and answered.

pub(crate) mod coordinator;
pub(crate) mod freshness;
mod next_try;
pub(crate) mod pending_batch;
pub(crate) mod pinning;
pub(crate) mod reads;
pub(crate) mod selection;
mod unproven;
pub(crate) mod view;
mod wave;
