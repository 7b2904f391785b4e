//! `spectramesh seen`: which labs have seen the spectra of whole runs.

use api::SearchRequest;

use super::search::Matching;
use crate::earlier_search::EarlierSearch;
use crate::lab_selection::LabSelection;
use crate::tolerances::Tolerances;

#[derive(clap::Args)]
#[command(next_help_heading = "Matching")]
pub struct Options {
    #[command(flatten)]
    minimums: Minimums,
    #[command(flatten)]
    tolerances: Tolerances,
    /// How long each batch waits for slow labs [default: 10000].
    #[arg(long, value_name = "MS")]
    deadline_ms: Option<i64>,
    #[command(flatten)]
    labs: LabSelection,
}

/// What a lab's spectrum must reach to count as a sighting.
#[derive(clap::Args)]
pub struct Minimums {
    /// The least score of a sighting, from 0.5 to 1 [default: 0.7].
    #[arg(long, value_name = "SCORE")]
    min_score: Option<f64>,
    /// The fewest matched peaks of a sighting [default: 6].
    #[arg(long, value_name = "N")]
    min_matched_peaks: Option<i64>,
}

impl Minimums {
    /// `request`, with these minimums.
    pub fn set_in(&self, request: SearchRequest) -> SearchRequest {
        let Minimums { min_score, min_matched_peaks } = *self;
        SearchRequest { min_score, min_matched_peaks, ..request }
    }
}

impl Matching for Options {
    fn labs(&self) -> &LabSelection {
        &self.labs
    }

    fn request(
        &self,
        earlier: Option<&EarlierSearch>,
        after: Option<&EarlierSearch>,
    ) -> SearchRequest {
        let given = SearchRequest { deadline_ms: self.deadline_ms, ..self.labs.request(after) };
        let given = self.minimums.set_in(self.tolerances.set_in(given));
        match earlier {
            Some(earlier) => earlier.repeat_for_sightings(given),
            None => given.for_sightings(),
        }
    }
}
