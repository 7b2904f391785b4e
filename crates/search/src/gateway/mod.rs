//! The root of the tree: a batch is pinned to a view, asked in two waves, and answered.

pub(crate) mod coordinator;
mod next_try;
pub(crate) mod pending_batch;
pub(crate) mod selection;
mod unproven;
pub(crate) mod view;
mod wave;
