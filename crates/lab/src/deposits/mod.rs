//! A deposit's way from a curator's request to its receipt, and its withdrawal.
//!
//! The steps are `http`, `upload`, `parse` and `commit`. Whatever a crash, a time-out or a bad disk
//! leaves undone, [`repair`](crate::repair) finishes.

pub mod commit;
pub mod error;
pub mod http;
pub mod names;
pub mod parse;
pub mod upload;
pub mod withdrawal;
