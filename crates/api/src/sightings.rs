//! `POST /v1/sightings`: which labs have seen each spectrum.
//!
//! Programs hold such a request as a [`SearchRequest`] that has a `min_matched_peaks`, and its answer
//! as a [`SearchAnswer`]. So whole runs, retries and coverage have one implementation for both.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::openapi::{ObjectBuilder, RefOr, Schema, Type};
use utoipa::{PartialSchema, ToSchema};

use crate::request::within;
use crate::{
    Coverage, DepositContexts, Problem, SearchAnswer, SearchRequest, Sighting, SpectrumResult,
    Status,
};

const MIN_SCORE: f64 = 0.7;
/// Below this, unrelated spectra match by chance.
const LOWEST_MIN_SCORE: f64 = 0.5;
const MIN_MATCHED_PEAKS: i64 = 6;
/// Both precursors may be measured, and so either may be an isotope peak.
const ISOTOPE_ERRORS: [i64; 5] = [-2, -1, 0, 1, 2];
const DEADLINE_MS: i64 = 10_000;

impl SearchRequest {
    /// The request for sightings that has these options, with its defaults spelt out.
    pub fn for_sightings(mut self) -> SearchRequest {
        self.min_score.get_or_insert(MIN_SCORE);
        self.min_matched_peaks.get_or_insert(MIN_MATCHED_PEAKS);
        self.isotope_errors.get_or_insert_with(|| ISOTOPE_ERRORS.into());
        self.deadline_ms.get_or_insert(DEADLINE_MS);
        self
    }

    pub fn is_for_sightings(&self) -> bool {
        self.min_matched_peaks.is_some()
    }

    pub(crate) fn check_for_sightings(&self) -> Result<(), Problem> {
        if self.k.is_some() || self.distinct.is_some() {
            return Err(Problem::bad_request(
                "sightings have one row for each lab with a match, so leave out k and distinct",
            ));
        }
        within("min_score", self.min_score, LOWEST_MIN_SCORE..=1.0)?;
        within("min_matched_peaks", self.min_matched_peaks, 1..=spectra::MAX_PEAKS as i64).map(drop)
    }
}

/// Stands for the request in the OpenAPI description, where it is a search's with a few changes.
pub(crate) struct SightingsRequest;

impl ToSchema for SightingsRequest {}

impl PartialSchema for SightingsRequest {
    fn schema() -> RefOr<Schema> {
        let RefOr::T(Schema::Object(mut request)) = SearchRequest::schema() else {
            unreachable!("a request is an object")
        };
        let peaks = ObjectBuilder::new()
            .schema_type(Type::Integer)
            .description(Some("A spectrum in which fewer peaks pair does not match."))
            .minimum(Some(1))
            .maximum(Some(spectra::MAX_PEAKS));
        request.properties.insert("min_matched_peaks".into(), peaks.into());
        request.properties.retain(|name, _| name != "k" && name != "distinct");
        let defaults = serde_json::json!(SearchRequest::default().for_sightings());
        for (name, property) in request.properties.iter_mut().filter(|it| it.0 != "spectra") {
            match (property, defaults.get(name).cloned()) {
                (RefOr::T(Schema::Array(list)), Some(default)) => list.default = Some(default),
                (RefOr::T(Schema::Object(number)), Some(default)) => {
                    number.default = Some(default);
                    if name == "min_score" {
                        number.minimum = Some(LOWEST_MIN_SCORE.into());
                    }
                }
                _ => {}
            }
        }
        request.into()
    }
}

/// The labs that have seen each query spectrum, among the labs and deposits that `coverage` lists.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SightingsAnswer {
    pub status: Status,
    pub coverage: Coverage,
    /// One for each query spectrum, in the order of the request.
    pub results: Vec<SightingsResult>,
    /// Whom to write to, for the labs that have rows here or have declined.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub contacts: BTreeMap<String, String>,
    /// With `where` or `context`: lab to deposit to its context, for the deposits of each `best`.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[schema(value_type = BTreeMap<String, BTreeMap<String, BTreeMap<String, String>>>)]
    pub deposits: DepositContexts,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SightingsResult {
    /// The `id` of the query spectrum.
    pub id: String,
    /// One for each covered lab that has a match, by falling score and then by lab.
    pub sightings: Vec<Sighting>,
}

impl From<SightingsAnswer> for SearchAnswer {
    fn from(answer: SightingsAnswer) -> SearchAnswer {
        let SightingsAnswer { status, coverage, results, contacts, deposits } = answer;
        let result =
            |SightingsResult { id, sightings }| SpectrumResult { id, hits: Vec::new(), sightings };
        let results = results.into_iter().map(result).collect();
        SearchAnswer { status, coverage, results, contacts, deposits }
    }
}
