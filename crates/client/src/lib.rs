//! The Rust client: searches through gateways and deposits at labs, failing over and retrying.
//!
//! Without the feature `native` it has no sockets, threads or clock, and its user drives [`run::Run`].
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

#[cfg(feature = "native")]
pub mod budget;
pub mod changes;
mod contexts;
mod corrections;
#[cfg(feature = "native")]
mod credentials;
#[cfg(feature = "native")]
mod earlier_search;
mod error;
#[cfg(feature = "native")]
mod failover;
#[cfg(feature = "native")]
mod gateways;
#[cfg(feature = "native")]
mod health;
#[cfg(not(target_family = "wasm"))]
pub mod identification;
#[cfg(feature = "native")]
mod json_calls;
#[cfg(feature = "native")]
mod lab;
#[cfg(feature = "native")]
pub mod login;
mod misfits;
#[cfg(feature = "native")]
pub mod proteins;
#[cfg(feature = "native")]
mod proxied;
#[cfg(feature = "native")]
mod renumbering;
#[cfg(feature = "native")]
mod repetition;
#[cfg(not(target_family = "wasm"))]
pub mod report;
#[cfg(feature = "native")]
mod retired;
pub mod retries;
pub mod run;
pub mod sequence_parts;
#[cfg(feature = "native")]
mod sequences;
mod sources;
mod summary;
pub mod tables;
mod text;
#[cfg(feature = "native")]
mod upload_silence;
#[cfg(feature = "native")]
mod variant_run;
mod variants;
#[cfg(feature = "native")]
mod whole_run;

pub use contexts::{
    FILTER_HINT, FromDeposit, context_of, describe_context, describe_context_of, describe_shares,
    list_shares, shares_cell,
};
pub use corrections::{FilterNews, FilterWatch, UnevenLabs};
#[cfg(feature = "native")]
pub use credentials::{Credentials, RetryListener};
#[cfg(feature = "native")]
pub use earlier_search::EarlierSearch;
pub use error::Error;
#[cfg(feature = "native")]
pub use gateways::Gateways;
#[cfg(feature = "native")]
pub use health::{Health, ask_health};
#[cfg(feature = "native")]
pub use json_calls::{reply_to, request_to};
#[cfg(feature = "native")]
pub use lab::{Lab, Upload};
pub use misfits::Misfits;
pub use run::{AnsweredBatch, Batch, RunPlan, merge_hits};
#[cfg(feature = "native")]
pub use sequences::SequenceRun;
pub use sources::Sources;
pub use summary::{RunSummary, SavedSummary};
pub use text::{inert, printable};
pub use variants::{Variant, VariantSearch};
#[cfg(feature = "native")]
pub use whole_run::{BATCHES_READ_AHEAD, runtime};
