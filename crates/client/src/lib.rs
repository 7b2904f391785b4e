//! The Rust client: searches through gateways and deposits at labs, failing over and retrying.
//!
//! ```no_run
//! # async fn example(request: api::SearchRequest) -> Result<(), spectramesh_client::Error> {
//! use spectramesh_client::{Credentials, Gateways};
//!
//! let gateways = Gateways::new(Credentials::new(vec!["http://127.0.0.1:7400".into()], "TOKEN"))?;
//! let answer = gateways.search(&request).await?;
//! println!("{} labs are missing", answer.coverage.missing.len());
//! # Ok(()) }
//! ```

mod credentials;
mod error;
mod failover;
mod gateways;
pub mod identification;
mod lab;
pub mod proteins;
mod renumbering;
pub mod report;
mod retired;
pub mod retries;
pub mod run;
mod sequences;
mod summary;
mod text;
mod variant_run;
mod whole_run;

pub use credentials::{Credentials, RetryListener};
pub use error::Error;
pub use gateways::Gateways;
pub use lab::{Lab, Upload};
pub use run::{AnsweredBatch, Batch, RunPlan, merge_hits};
pub use sequences::SequenceRun;
pub use summary::RunSummary;
pub use text::printable;
pub use whole_run::runtime;
