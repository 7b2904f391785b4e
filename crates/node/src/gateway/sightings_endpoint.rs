//! `POST /v1/sightings`.

use std::sync::Arc;
use std::time::Duration;

use api::{BestMatch, Problem};
use axum::extract::{Request, State};
use axum::response::Response;
use search::{Answer, Count, SightingOptions, Work};
use serde::{Serialize, Serializer};
use spectra::Month;

use super::answer_room::AnswerRoom;
use super::batch_search::{self, Search, Searched};
use super::json::write;
use super::lookup_endpoints::{has_lost_contexts, work_to_write};
use super::{Gateway, answer, caller};

/// What a row and a spectrum take in JSON, beside their texts.
const ROW_BYTES: usize = 130;
const SPECTRUM_BYTES: usize = 26;

/// An [`api::SightingsResult`] that borrows its texts.
#[derive(Serialize)]
struct SpectrumRows<'a> {
    id: &'a str,
    sightings: Vec<Row<'a>>,
}

#[derive(Serialize)]
struct Row<'a> {
    lab: &'a str,
    score: f64,
    peptide: Option<&'a str>,
    spectra: u64,
    deposits: u32,
    first_deposited: Option<MonthText>,
    best: BestMatch,
}

struct MonthText(Month);

impl Serialize for MonthText {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&self.0)
    }
}

pub(super) async fn answer(State(gateway): State<Arc<Gateway>>, request: Request) -> Response {
    let gateway = &gateway;
    let answering = caller::serve(gateway, request, |mut caller, body| async move {
        let body = caller.admit(gateway, body).await?;
        let (search, length) = caller.read(gateway, body, prepare).await?;
        let deadline = caller.deadline(length);
        let Searched { answer, ids, view } =
            batch_search::search(gateway, &mut caller, search, deadline).await?;
        let work = work_to_write(&answer);
        let make = move |room: &mut AnswerRoom| {
            let results = rows_by_spectrum(&answer, &ids, room)?;
            answer::counts_to_json(&answer, (view, api::Declined::of_sightings), room, |json| {
                write(json, r#","results":"#, &results);
            })
        };
        caller.write_by(gateway, deadline, work, make).await
    });
    gateway.batches.count(answering.await)
}

/// The search, and its deadline.
fn prepare(body: &[u8]) -> Result<(Search, Duration), Problem> {
    let request = api::parse_sightings(body)?;
    let (options, queries, deadline) = (request.options()?, request.queries()?, request.deadline());
    let min_matched_peaks = request.min_matched_peaks.expect("it has a default") as u8;
    let work = Work::Sightings(SightingOptions { min_matched_peaks });
    Ok((Search { work, ..Search::of(request, options, &queries) }, deadline))
}

fn rows_by_spectrum<'a>(
    answer: &'a Answer,
    ids: &'a [String],
    room: &mut AnswerRoom,
) -> Result<Vec<SpectrumRows<'a>>, Problem> {
    let has_lost_rows = answer.counts.values().any(|count| count.sightings().next().is_none());
    if has_lost_rows || ids.len() > 1 && has_lost_contexts(answer) {
        let detail = "too many labs have seen these spectra for one answer; send fewer at a time";
        let fits = (ids.len() > 1).then_some(ids.len() as u16 / 2);
        return Err(Problem { fits, ..Problem::too_large(detail) });
    }
    room.take(ids.iter().map(|id| SPECTRUM_BYTES + id.len()).sum())?;
    let (mut done, all) = (0, answer.counts.values().map(Count::byte_count).sum());
    let mut results = Vec::from_iter(ids.iter().map(|id| SpectrumRows { id, sightings: vec![] }));
    for (&ordinal, count) in &answer.counts {
        let lab = &answer.roster[usize::from(ordinal)];
        // As with hits, only a lab that lies names a retired deposit.
        for row in count.sightings().filter(|row| !lab.retired.contains(&row.best.0)) {
            let Some(result) = results.get_mut(usize::from(row.entry)) else { continue };
            room.take(ROW_BYTES + lab.name.len() + row.peptide.map_or(0, str::len))?;
            result.sightings.push(Row {
                lab: &lab.name,
                score: f64::from(row.hundredths) / 100.0,
                peptide: row.peptide,
                spectra: row.spectra,
                deposits: row.deposits,
                first_deposited: row.first_deposited.map(MonthText),
                best: BestMatch { deposit: row.best.0, index: row.best.1 },
            });
        }
        done += count.byte_count();
        room.project(done, all)?;
    }
    // They are in order of lab already.
    for result in &mut results {
        result.sightings.sort_by(|one, next| next.score.total_cmp(&one.score));
    }
    Ok(results)
}
