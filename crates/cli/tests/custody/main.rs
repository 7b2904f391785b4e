//! The life of a deposit, on real processes and real disks. Every answer that these tests see is
//! checked against the oracle.

mod backups;
mod contexts;
mod copies;
mod depositing;
mod disks;
mod dropped_nodes;
mod hashes;
mod hostile;
mod index;
mod lab;
mod late_changes;
mod naming;
mod old_deposits;
mod racing_copies;
mod removals;
mod renumbering;
mod replicas;
mod rewritten;
mod withdrawing;
