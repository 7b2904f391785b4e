//! Work that runs beside the machine, and tells it only what it has found.

pub mod index;
pub mod log_scrub;
pub mod losses;
pub mod lost_records;
pub mod names;
pub mod unidentified;
pub mod withdrawn_hashes;
