//! The nodes of a mesh: thin shells that give the state machines sockets, disks and a clock.

pub mod config;
