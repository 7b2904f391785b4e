//! Searching the lab's deposits for its leaves. Of the deposits, it sees only what is
//! [`Searchable`](crate::driver::Searchable).

pub mod answering;
pub mod cancellation;
pub mod capacity_report;
pub mod lab;
pub mod leaves;
pub mod link_health;
pub mod long_replies;
pub mod overruns;
pub mod peaks_service;
pub mod search_job;
pub mod search_threads;
pub mod turns;
pub mod uplink;
pub mod worker_pool;
