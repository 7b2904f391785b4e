//! The crate's behaviour over real sockets.

mod calls;
mod frames;
mod members;
mod trust;
#[cfg(feature = "simulator")]
mod wan;
