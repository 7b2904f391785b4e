//! The web page, whose files are built into the binary. It loads nothing from anywhere else.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;

use anyhow::Context;
use api::Problem;
use axum::extract::{Query, Request, State};
use axum::http::header;
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodRouter, get};
use axum::{Json, Router};
use bytes::Bytes;
use formats::Composition;
use serde::Deserialize;
use serde_json::json;

use super::{Gateway, caller};

macro_rules! built_in {
    ($($name:literal),*) => {
        [$(($name, include_bytes!(concat!("../../../../web/", $name)).as_slice())),*]
    };
}

/// Titles, peptides and contacts come from strangers; should one ever become markup, it still
/// could neither run nor send the token anywhere.
const POLICY: &str = "default-src 'self'; script-src 'self' 'wasm-unsafe-eval'; \
                      frame-ancestors 'none'; base-uri 'none'; form-action 'none'";

/// `example` is an MGF file to offer in place of the built-in one.
pub fn router(example: Option<&Path>, generated_data: bool) -> anyhow::Result<Router> {
    let [page, built_in_example, files @ ..] = built_in![
        "index.html",
        "example.mgf",
        "logo.svg",
        "style.css",
        "app.js",
        "card.js",
        "context.js",
        "corrections.js",
        "coverage.js",
        "dom.js",
        "download.js",
        "engine.js",
        "files.js",
        "gateway.js",
        "ions.js",
        "lookup-form.js",
        "lookup.js",
        "plot.js",
        "posting.js",
        "protein-lookup.js",
        "protein-map.js",
        "result.js",
        "run-coverage.js",
        "run.js",
        "saved-run.js",
        "searching.js",
        "sightings.js",
        "spectrum-list.js",
        "tables.js",
        "variants.js",
        "verdict.js",
        "worker.js"
    ];
    let example_is_generated = example.is_none() || generated_data;
    let terms = BTreeMap::from_iter(context::terms().map(|(_, term, name)| (term, name)));
    let about = json!({"generated_data": generated_data, "generated_example": example_is_generated,
            "terms": terms});
    let example = match example {
        Some(path) => {
            std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?
        }
        None => built_in_example.1.to_vec(),
    };
    let mut router = Router::new()
        .route("/", serve(page.0, page.1.into()))
        .route("/web/example.mgf", serve(built_in_example.0, example.into()))
        .route("/web/engine.wasm", get(engine))
        .route("/web/about.json", get(async move || Json(about)));
    for (name, content) in files {
        router = router.route(&format!("/web/{name}"), serve(name, content.into()));
    }
    Ok(router)
}

fn serve(name: &str, content: Bytes) -> MethodRouter {
    let media_type = match name.rsplit('.').next() {
        Some("html") => "text/html; charset=utf-8",
        Some("css") => "text/css; charset=utf-8",
        Some("js") => "text/javascript; charset=utf-8",
        Some("svg") => "image/svg+xml",
        _ => "text/plain; charset=utf-8",
    };
    let headers = [
        (header::CONTENT_TYPE, media_type),
        (header::CONTENT_SECURITY_POLICY, POLICY),
        (header::X_CONTENT_TYPE_OPTIONS, "nosniff"),
        (header::CACHE_CONTROL, "no-cache"),
    ];
    get(async move || (headers, content))
}

/// Only browsers ask for it, and they all take gzip.
async fn engine() -> impl IntoResponse {
    let headers = [
        (header::CONTENT_TYPE, "application/wasm"),
        (header::CONTENT_ENCODING, "gzip"),
        (header::CACHE_CONTROL, "no-cache"),
    ];
    (headers, include_bytes!("../../../../web/engine.wasm.gz").as_slice())
}

#[derive(Deserialize)]
pub(super) struct Peptide {
    proforma: String,
}

/// Spares the page a ProForma parser and a copy of Unimod.
pub(super) async fn composition(
    State(gateway): State<Arc<Gateway>>,
    Query(Peptide { proforma }): Query<Peptide>,
    request: Request,
) -> Result<Response, Problem> {
    let gateway = &gateway;
    let answering = caller::serve(gateway, request, |caller, _| async move {
        let json =
            gateway.shares.turns.parse(&caller.researcher, 0, None, || describe(&proforma)).await?;
        caller.reply(json)
    });
    answering.await
}

fn describe(proforma: &str) -> Result<Vec<u8>, Problem> {
    if proforma.len() > spectra::Entry::MAX_PEPTIDE_BYTES {
        return Err(Problem::bad_request("the peptide is too long"));
    }
    let Composition { sequence, modifications } = Composition::of(proforma)
        .map_err(|error| Problem::bad_request(format!("the peptide cannot be read: {error}")))?;
    let modifications: Vec<_> = (modifications.iter())
        .map(|each| json!({"position": each.position, "name": each.name, "mass": each.mass}))
        .collect();
    Ok(json!({"sequence": sequence, "modifications": modifications}).to_string().into())
}
