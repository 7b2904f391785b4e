//! A search request, and every check that it must pass.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;
use std::ops::RangeInclusive;
use std::time::Duration;

use serde::de::Error;
use serde::{Deserialize, Deserializer, Serialize};
use spectra::{FragmentTolerance, PrecursorTolerance, Query, SearchOptions, Spectrum};
use utoipa::ToSchema;

use crate::Problem;

pub const MAX_BATCH_SPECTRA: usize = 200;
pub const MAX_SPECTRUM_PEAKS: usize = 200_000;
pub const MAX_SEARCH_BODY_BYTES: usize = 32 << 20;
pub const MAX_ID_BYTES: usize = 1024;
pub const MAX_DEADLINE_MS: u64 = 60_000;
/// A header of a search whose hits are to be identified. Hits that name no peptide are then left
/// out, and take no other lab's place among the k best.
pub const NAMED_ONLY: &str = "spectramesh-named-only";
/// A header that repeats the `deadline_ms` of a body in gzip. A gateway that has no time to inflate
/// the body can then still refuse it by its deadline.
pub const DEADLINE_MS: &str = "spectramesh-deadline-ms";

const DEFAULT_DEADLINE_MS: u64 = 1000;

/// A batch of spectra and how to search them. Only `spectra` is required.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SearchRequest {
    #[schema(min_items = 1, max_items = 200)]
    pub spectra: Vec<QuerySpectrum>,
    /// How many hits to return for each spectrum.
    #[serde(default, deserialize_with = "whole", skip_serializing_if = "Option::is_none")]
    #[schema(default = 10, minimum = 1, maximum = 100)]
    pub k: Option<i64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub distinct: Option<Distinct>,
    /// The precursor tolerance, plus or minus.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(default = 20)]
    pub precursor_ppm: Option<f64>,
    /// The precursor tolerance in m/z, plus or minus. Replaces `precursor_ppm`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(maximum = 500)]
    pub precursor_da: Option<f64>,
    /// By how many carbon-13 steps the query's precursor may lie above the library's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(default = json!([0]))]
    pub isotope_errors: Option<Vec<i64>>,
    /// The fragment tolerance in m/z, plus or minus.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(default = 0.02, maximum = 1)]
    pub fragment_da: Option<f64>,
    /// Replaces `fragment_da`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub fragment_ppm: Option<f64>,
    /// Hits that score less are left out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(default = 0, minimum = 0, maximum = 1)]
    pub min_score: Option<f64>,
    /// Only a request [for sightings](Self::for_sightings) has this.
    #[serde(default, deserialize_with = "whole", skip_serializing_if = "Option::is_none")]
    #[schema(ignore)]
    pub min_matched_peaks: Option<i64>,
    /// The answer is written within this time of the request's arrival, with the labs heard by then.
    #[serde(default, deserialize_with = "whole", skip_serializing_if = "Option::is_none")]
    #[schema(default = 1000, minimum = 1, maximum = 60000)]
    pub deadline_ms: Option<i64>,
    /// Search only these labs. The others are missing as `excluded`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub labs: Option<Vec<String>>,
    /// Search all labs but these, which are missing as `excluded`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub exclude_labs: Option<Vec<String>>,
    /// An earlier answer's `covered`: search only those labs, at those counts of deposits.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub as_of: Option<BTreeMap<String, u32>>,
    /// An earlier answer's `covered`: search only the deposits beyond those counts, and all of any
    /// other lab's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub after: Option<BTreeMap<String, u32>>,
    /// Search only the deposits that have one of the listed values in every named field of their
    /// context. A value is a name or an ontology's term, and `collected` also takes a year.
    #[serde(rename = "where", default, skip_serializing_if = "Option::is_none")]
    #[schema(example = json!({"organism": ["human"], "origin": ["clinical"]}))]
    pub filter: Option<BTreeMap<String, Vec<String>>>,
    /// Give the contexts of the hits' deposits, as `where` does too.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub context: Option<bool>,
    /// It travels as the header [`NAMED_ONLY`], since a gateway of 0.4.0 would refuse a new field.
    #[serde(skip)]
    pub is_named_only: bool,
}

/// A raw MS/MS spectrum.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct QuerySpectrum {
    /// Any label; it comes back with the result.
    #[serde(default)]
    #[schema(example = "scan=17", max_length = 1024)]
    pub id: String,
    #[schema(example = 582.3189)]
    pub precursor_mz: f64,
    /// Null or 0 when unknown.
    #[serde(default, deserialize_with = "whole")]
    #[schema(example = 2, minimum = 0)]
    pub charge: Option<i64>,
    /// In any order.
    #[schema(example = json!([175.119]))]
    pub mz: Vec<f64>,
    /// One for each `mz`.
    #[schema(example = json!([1200.0]))]
    pub intensity: Vec<f64>,
}

/// With `peptide`, the default, only the best hit of each peptide counts; with `spectrum`, all do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Distinct {
    Peptide,
    Spectrum,
}

impl SearchRequest {
    /// Checks every field but `spectra`, and fills in the defaults.
    pub fn options(&self) -> Result<SearchOptions, Problem> {
        let defaults = SearchOptions::default();
        within("deadline_ms", self.deadline_ms, 1..=MAX_DEADLINE_MS as i64)?;
        if self.labs.as_ref().is_some_and(Vec::is_empty) {
            return Err(Problem::bad_request("labs is empty; leave it out to search every lab"));
        }
        self.context_filter()?;
        if self.is_for_sightings() {
            self.check_for_sightings()?;
        }
        let precursor = match (self.precursor_ppm, self.precursor_da) {
            (Some(_), Some(_)) => return Err(only_one_of("precursor_ppm", "precursor_da")),
            (ppm, da) => (within("precursor_ppm", ppm, 0.0..=100_000.0)?
                .map(PrecursorTolerance::Ppm))
            .or(within("precursor_da", da, 0.0..=500.0)?.map(PrecursorTolerance::Da)),
        };
        // 1,000 ppm is 1 m/z at m/z 1,000.
        let fragment = match (self.fragment_ppm, self.fragment_da) {
            (Some(_), Some(_)) => return Err(only_one_of("fragment_ppm", "fragment_da")),
            (ppm, da) => (within("fragment_ppm", ppm, 0.0..=1000.0)?.map(FragmentTolerance::Ppm))
                .or(within("fragment_da", da, 0.0..=1.0)?.map(FragmentTolerance::Da)),
        };
        let min_score = within("min_score", self.min_score, 0.0..=1.0)?;
        Ok(SearchOptions {
            k: within("k", self.k, 1..=100)?.map_or(defaults.k, |k| k as u16),
            distinct: match self.distinct {
                Some(Distinct::Spectrum) => spectra::Distinct::Spectrum,
                Some(Distinct::Peptide) | None => spectra::Distinct::Peptide,
            },
            precursor: precursor.unwrap_or(defaults.precursor),
            isotope_errors: (self.distinct_isotope_errors()?)
                .map_or(defaults.isotope_errors, Into::into),
            fragment: fragment.unwrap_or(defaults.fragment),
            floor: min_score.map_or(defaults.floor, SearchOptions::floor_of),
        })
    }

    fn distinct_isotope_errors(&self) -> Result<Option<Vec<i8>>, Problem> {
        let Some(errors) = &self.isotope_errors else { return Ok(None) };
        if errors.is_empty() {
            return Err(Problem::bad_request("isotope_errors is empty; give [0] to allow none"));
        }
        let mut distinct = BTreeSet::new();
        for &error in errors {
            within("each of isotope_errors", Some(error), -10..=10)?;
            distinct.insert(error as i8);
        }
        Ok(Some(distinct.into_iter().collect()))
    }

    /// Checks and prepares the spectra, in their order.
    pub fn queries(&self) -> Result<Vec<Query>, Problem> {
        match self.spectra.len() {
            0 => return Err(Problem::bad_request("spectra is empty; send at least one spectrum")),
            1..=MAX_BATCH_SPECTRA => {}
            count => {
                return Err(Problem::too_large(format!(
                    "the batch has {count} spectra; split it into batches of at most {MAX_BATCH_SPECTRA}"
                )));
            }
        }
        let mut scratch = Spectrum::default();
        let mut queries = Vec::with_capacity(self.spectra.len());
        for (place, spectrum) in self.spectra.iter().enumerate() {
            spectrum.check_into(&mut scratch).map_err(|problem| {
                let detail =
                    format!("spectra[{place}] (id {:.60}): {}", spectrum.id, problem.detail);
                Problem { detail, ..problem }
            })?;
            queries.push(Query::prepare(&scratch));
        }
        Ok(queries)
    }

    pub fn deadline(&self) -> Duration {
        let milliseconds = self.deadline_ms.map_or(DEFAULT_DEADLINE_MS, |ms| ms.max(1) as u64);
        Duration::from_millis(milliseconds.min(MAX_DEADLINE_MS))
    }

    /// `k`, or its default.
    pub fn hits_wanted(&self) -> usize {
        self.k.map_or(SearchOptions::default().k.into(), |k| k.max(1) as usize)
    }
}

impl QuerySpectrum {
    pub fn new(id: impl Into<String>, spectrum: Spectrum) -> Self {
        let Spectrum { precursor_mz, charge, mz, intensity } = spectrum;
        Self { id: id.into(), precursor_mz, charge: charge.map(i64::from), mz, intensity }
    }

    fn check_into(&self, spectrum: &mut Spectrum) -> Result<(), Problem> {
        if self.id.len() > MAX_ID_BYTES {
            return Err(Problem::bad_request(format!("shorten the id to {MAX_ID_BYTES} bytes")));
        }
        if self.mz.len().max(self.intensity.len()) > MAX_SPECTRUM_PEAKS {
            return Err(Problem::too_large(format!(
                "it has more than {MAX_SPECTRUM_PEAKS} peaks; send centroids, not a profile"
            )));
        }
        let charge = within("charge (0 or null if unknown)", self.charge, 0..=u8::MAX.into())?;
        spectrum.charge = charge.map(|charge| charge as u8).filter(|&charge| charge != 0);
        spectrum.precursor_mz = self.precursor_mz;
        spectrum.mz.clone_from(&self.mz);
        spectrum.intensity.clone_from(&self.intensity);
        spectrum.validate().map_err(|fault| Problem::bad_request(fault.to_string()))
    }
}

/// JSON has one kind of number, and a table's column of charges with a gap in it holds `2.0`.
fn whole<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<i64>, D::Error> {
    let Some(number) = Option::<serde_json::Number>::deserialize(deserializer)? else {
        return Ok(None);
    };
    let float = number.as_f64().filter(|float| float.fract() == 0.0);
    let whole = number.as_i64().or(float.map(|float| float as i64));
    whole.map(Some).ok_or_else(|| D::Error::custom(format!("{number} is not a whole number")))
}

pub(crate) fn within<T: PartialOrd + Debug>(
    field: &str,
    value: Option<T>,
    range: RangeInclusive<T>,
) -> Result<Option<T>, Problem> {
    match value {
        Some(value) if !range.contains(&value) => {
            let (least, most) = range.into_inner();
            Err(Problem::bad_request(format!(
                "{field} must be from {least:?} to {most:?}, not {value:?}"
            )))
        }
        _ => Ok(value),
    }
}

fn only_one_of(first: &str, second: &str) -> Problem {
    Problem::bad_request(format!("{first} and {second} replace each other; give only one"))
}
