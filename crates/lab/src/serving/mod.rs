//! Searching the lab's deposits for its leaves. Of the deposits, it sees only what is
//! [`Searchable`](crate::driver::Searchable).

pub mod cancellation;
pub mod lab;
pub mod leaf_links;
pub mod load;
pub mod peaks_service;
pub mod route_costs;
pub mod scheduler;
pub mod search_job;
pub mod uplink;
pub mod worker_pool;
