//! Leading a curator from a hit or a sighting back to its scan.

use std::sync::Arc;

use api::{EntryRecord, Problem};
use axum::Json;
use axum::extract::{Path, State};
use axum::http::{HeaderMap, StatusCode};
use spectra::{Trace, TracedEntry};

use super::context::CuratorApi;
use crate::machine::Request;

pub async fn show(
    State(api): State<Arc<CuratorApi>>,
    Path((number, index)): Path<(String, String)>,
    headers: HeaderMap,
) -> Result<Json<EntryRecord>, Problem> {
    api.authorize(&headers)?;
    let (Ok(deposit), Ok(index)) = (number.parse(), index.parse()) else {
        return Err(Problem::bad_request(
            "name the entry by two numbers, as in /v1/deposits/3/entries/4711",
        ));
    };
    let recorded = || api.driver.query(|machine| machine.record_by_number(deposit).cloned());
    // Another node may have confirmed it, and a node that has just started may have an old disk.
    if recorded().is_none() || !api.driver.status().borrow().is_open {
        api.driver.request(Request::CatchUp).await?;
    }
    let record = recorded().ok_or(crate::machine::Refusal::NoSuchDeposit(deposit))?;
    let digest = record.digest;
    if api.driver.query(|machine| machine.is_withdrawn(&digest)) {
        let detail =
            format!("deposit {deposit} was withdrawn or replaced, so its entries are erased");
        return Err(Problem::new(StatusCode::GONE, detail));
    }
    let found = api.driver.storage().blocking(move |disk| disk.library.entry(&digest, index)).await;
    let (manifest, found) = found.map_err(|error| {
        api.driver.note_file(digest);
        Problem::unavailable(format!("this node cannot read deposit {deposit}: {error}"))
    })?;
    if manifest.provenance != record.reading.provenance {
        return Err(Problem::unavailable(format!(
            "this node must restore deposit {deposit} first"
        )));
    }
    let Some(TracedEntry { entry, trace: Trace { id, scan, retention_time_s } }) = found else {
        return Err(Problem::not_found(format!("deposit {deposit} has no entry of index {index}")));
    };
    Ok(Json(EntryRecord {
        lab: api.lab.clone(),
        deposit,
        index,
        run: formats::run_name(&manifest.name, id.as_deref()).to_owned(),
        scan,
        retention_time: retention_time_s,
        peptide: entry.identified().map(|it| it.peptide.clone()),
        usi: entry.identified().and_then(|it| it.usi.clone()),
        precursor_mz: entry.spectrum().precursor_mz,
        charge: entry.spectrum().charge,
        id,
        file: manifest.name,
        deposited: record.reading.month.map(|it| it.to_string()),
    }))
}
