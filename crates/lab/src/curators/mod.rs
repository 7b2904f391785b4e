//! The HTTP API for a lab's curators: deposits, removals, the policy and who searched.

mod adoption_questions;
pub mod bare_numbers;
mod block_spread;
mod comparing;
pub mod context;
mod corrections;
mod deposits;
mod doubts;
mod dropped_commands;
mod entries;
mod error;
mod given_context;
mod handover;
mod hashing_wait;
mod known_files;
mod parse;
mod parsers;
mod pieces;
mod policy;
mod read_ahead;
mod saving;
mod searches;
mod settlement;
mod shared_scans;
mod unidentified;
mod upload;
mod upload_places;
mod upload_progress;
mod usis;

use std::sync::Arc;

use api::Problem;
use axum::http::StatusCode;
use axum::middleware::from_fn_with_state;
use axum::routing::{delete, get, post, put};
use axum::{Extension, Router};

use self::context::CuratorApi;
use crate::chores::losses::LossWatch;

/// `status` serves `/healthz` and `/metrics`.
pub fn router(
    api: Arc<CuratorApi>,
    losses: Arc<LossWatch>,
    is_revoked: policy::IsRevoked,
    status: Router,
) -> Router {
    Router::new()
        .route("/v1/adoptions", post(settlement::adopt).layer(Extension(losses.clone())))
        .route("/v1/deposits", get(deposits::list).post(deposits::deposit))
        .route("/v1/deposits/{number}", delete(deposits::withdraw))
        .route("/v1/deposits/{number}/digest/{digest}", put(settlement::settle))
        .route(
            "/v1/deposits/{number}/context",
            put(corrections::correct).layer(Extension(losses.clone())),
        )
        .route("/v1/deposits/{number}/entries/{index}", get(entries::show))
        .route("/v1/files/{digest}", delete(deposits::withdraw_file))
        .route("/v1/losses", delete(settlement::accept_loss).layer(Extension(losses)))
        .route("/v1/membership", delete(deposits::leave))
        .route("/v1/removals", get(deposits::removals))
        .route("/v1/searches", get(searches::list))
        .route("/v1/searches/names", get(searches::names))
        .route("/v1/uploads/{name}", get(deposits::progress))
        .route("/v1/uploads/{name}/number", get(deposits::await_number))
        .route_layer(from_fn_with_state(api.clone(), handover::hold_changes))
        .route("/v1/old-machines", delete(handover::take_as_stopped))
        .route("/v1/policy", get(policy::show).patch(policy::change).layer(Extension(is_revoked)))
        .route("/v1/policy/version", get(policy::version))
        .route("/v1/policy/losses", delete(policy::accept_loss))
        .route("/v1/policy/spread", get(policy::spread))
        .layer(axum::middleware::from_fn(dropped_commands::refuse_changes))
        .with_state(api)
        .merge(status)
        .method_not_allowed_fallback(async || {
            Problem::new(
                StatusCode::METHOD_NOT_ALLOWED,
                "this path takes another method; see `spectramesh openapi`",
            )
        })
        .fallback(async || {
            Problem::not_found(
                "a lab serves /v1/deposits, /v1/searches, /v1/policy, /healthz and /metrics",
            )
        })
}
