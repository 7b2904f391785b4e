//! Whole directories under faults. They live in the crate so that `trusting` can plant a bug that
//! no other build contains.

mod abandoned_disks;
mod absentees;
mod bars;
mod catching_up;
mod cluster;
mod differing;
mod emptied_disks;
mod eras;
mod erasing;
mod false_revocations;
mod glances;
mod keepers;
mod levels;
mod limits;
mod losses;
mod lost_files;
mod members;
mod notices;
mod old_disks;
mod old_format;
mod partial_cuts;
mod random_faults;
mod random_restores;
mod recovering;
mod relay;
mod renumbering;
mod resuming;
mod revoked_keys;
mod running_copies;
mod sealed_records;
mod slow_links;
mod tails;
pub mod trusting;
mod uncommitted_tails;
mod witnesses;
