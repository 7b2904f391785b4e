//! The answer to a search.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::DepositContexts;

/// A header of an answer whose gateway had no working path to any lab that it asked.
pub const CUT_OFF: &str = "spectramesh-cut-off";

/// The exact top k of each query spectrum, over the labs and deposits that `coverage` lists.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SearchAnswer {
    pub status: Status,
    pub coverage: Coverage,
    /// One for each query spectrum, in the order of the request.
    pub results: Vec<SpectrumResult>,
    /// Whom to write to, for the labs that have hits here or have declined the search.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub contacts: BTreeMap<String, String>,
    /// With `where` or `context`: lab to deposit to its context, for the deposits of the hits. A
    /// deposit is absent if its lab could not make sure that it knows the latest correction.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    #[schema(value_type = BTreeMap<String, BTreeMap<String, BTreeMap<String, String>>>)]
    pub deposits: DepositContexts,
}

/// The labs that declined a search for one and the same cause.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Declined {
    pub cause: DeclineCause,
    /// What these labs would accept, in words.
    pub detail: String,
    pub labs: BTreeSet<String>,
}

/// `access`: the researcher may not search the lab. `options`: the search is not a standard one.
/// `budget`: the batch does not fit in the researcher's daily budget there. `sightings`: the lab
/// shows the researcher no sightings.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum DeclineCause {
    Access,
    Options,
    Budget,
    Sightings,
}

impl Declined {
    pub fn new(cause: DeclineCause, labs: BTreeSet<String>) -> Declined {
        let detail = match cause {
            DeclineCause::Access => {
                "You are not on the lab's access list. Ask the lab to allow you, or one of your groups."
            }
            DeclineCause::Options => {
                "The lab answers you only standard searches: k of at most 10, distinct peptides, \
                 precursor_ppm 5, 10 or 20, isotope_errors among 0, 1 and 2, and fragment_da 0.02, \
                 0.05 or 0.5, or fragment_ppm 20. For other options, ask the lab to trust you."
            }
            DeclineCause::Budget => {
                "The batch does not fit in what is left of your daily budget of spectra at the lab. \
                 It starts again at 00:00 UTC. For more, ask the lab to trust you."
            }
            DeclineCause::Sightings => {
                "The lab shows its sightings to nobody, or only to researchers whom it trusts."
            }
        };
        Declined { cause, detail: detail.to_owned(), labs }
    }

    /// The same, for a request for sightings.
    pub fn of_sightings(cause: DeclineCause, labs: BTreeSet<String>) -> Declined {
        const OPTIONS: &str = "The lab answers you only standard sightings: precursor_ppm 5, 10 or 20, \
             isotope_errors from -2 to 2, fragment_da 0.02, 0.05 or 0.5, or fragment_ppm 20, a \
             min_score of two decimals, and min_matched_peaks of at least 6. For other options, ask \
             the lab to trust you.";
        match cause {
            DeclineCause::Options => Declined { cause, detail: OPTIONS.to_owned(), labs },
            _ => Declined::new(cause, labs),
        }
    }
}

/// `complete` when no lab is missing and the gateway knows that its list of labs is fresh.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Status {
    Complete,
    Partial,
}

impl Status {
    pub fn as_str(self) -> &'static str {
        match self {
            Self::Complete => "complete",
            Self::Partial => "partial",
        }
    }
}

/// Every member lab is either covered or missing.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Coverage {
    /// Lab to N: the answer is exact over that lab's deposits 1 to N.
    pub covered: BTreeMap<String, u32>,
    /// Lab to the reason why none of its spectra are in the answer: `stalled`, `unreachable`,
    /// `deadline`, `overloaded`, `behind`, `damaged`, `unproven`, `invalid`, `declined`, `excluded`,
    /// `suspended`, or `outdated` if its release is too old for an option of the search. A later
    /// release may add reasons.
    pub missing: BTreeMap<String, String>,
    /// Lab to the deposits among 1 to N that it has withdrawn, which were not searched.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub retired: BTreeMap<String, Vec<u32>>,
    /// The labs whose lists are left out of `retired`, because the covered labs have retired more
    /// than 10,000 deposits in all. `GET /v1/retired` gives such a list.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub retired_omitted: BTreeMap<String, OmittedList>,
    /// The gateway has not heard from the directory lately, so a new lab may be in neither list.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub stale_members: bool,
    /// Why the labs that are missing as `declined` did so, and what they would accept.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub declined: Vec<Declined>,
    /// For an identification: the labs of which hits that name no peptide were left out.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub nameless: BTreeSet<String>,
    /// It changes whenever the directory may have been restored from a backup. If two answers
    /// differ in it, `POST /v1/renumbered` tells whether they mean the same deposit by a number.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub era: Option<String>,
}

impl Coverage {
    /// The reason of a lab whose policy does not allow the search.
    pub const DECLINED: &str = "declined";
    /// The reason of a lab that the search's own options left out.
    pub const EXCLUDED: &str = "excluded";
    /// The reason of a lab whose release is too old for an option of the search.
    pub const OUTDATED: &str = "outdated";
    /// The reason of a lab that had no capacity for the batch.
    pub const OVERLOADED: &str = "overloaded";
    /// The reason of a lab that the administrator has taken out of searches.
    pub const SUSPENDED: &str = "suspended";

    /// The missing labs that the researcher wanted, each with its reason.
    pub fn wanted_but_missing(&self) -> impl Iterator<Item = (&String, &String)> {
        self.missing.iter().filter(|(_, reason)| *reason != Coverage::EXCLUDED)
    }

    /// Whether `lab` is a member, be it covered or missing.
    pub fn lists(&self, lab: &str) -> bool {
        self.covered.contains_key(lab) || self.missing.contains_key(lab)
    }

    /// Whether `lab` has left the mesh or is suspended, so that nobody's search covers it.
    pub fn has_taken_out(&self, lab: &str) -> bool {
        let has_left = !self.lists(lab) && !self.stale_members;
        has_left || self.missing.get(lab).is_some_and(|why| why == Self::SUSPENDED)
    }

    /// Whether `lab` does not let this researcher search it at all.
    pub fn denies_access(&self, lab: &str) -> bool {
        self.declined.iter().any(|it| it.cause == DeclineCause::Access && it.labs.contains(lab))
    }

    /// Whether some lab has fewer deposits than an earlier answer `covered`, as after a restore.
    /// A gateway that lags looks the same.
    pub fn has_fewer_than(&self, covered: &BTreeMap<String, u32>) -> bool {
        covered.iter().any(|(lab, &then)| self.covered.get(lab).is_some_and(|&now| now < then))
    }

    /// Those of `labs` that may be members but are not covered, so that this does not tell which
    /// deposits they have retired. Each has its reason.
    pub fn silent_about(&self, labs: &BTreeSet<String>) -> BTreeMap<String, String> {
        let is_silent =
            |lab: &&String| !self.covered.contains_key(*lab) && !self.has_taken_out(lab);
        let reason = |lab| self.missing.get(lab).map_or("unlisted", String::as_str).to_owned();
        labs.iter().filter(is_silent).map(|lab| (lab.clone(), reason(lab))).collect()
    }

    /// Whether nothing is missing but what the researcher left out.
    pub fn has_all_wanted(&self) -> bool {
        !self.stale_members && self.wanted_but_missing().next().is_none()
    }

    /// Whether a lab is missing that asking again would not bring back.
    pub fn is_final(&self) -> bool {
        let is_final = |reason: &String| {
            [Self::DECLINED, Self::OUTDATED, Self::SUSPENDED].contains(&&**reason)
        };
        self.missing.values().any(is_final)
    }

    /// Takes in another answer's declines, and keeps those of labs that are declined here.
    pub fn merge_declined(&mut self, others: &[Declined]) {
        for other in others {
            match self.declined.iter_mut().find(|own| own.cause == other.cause) {
                Some(own) => own.labs.extend(other.labs.iter().cloned()),
                None => self.declined.push(other.clone()),
            }
        }
        let is_declined =
            |lab: &String| self.missing.get(lab).is_some_and(|why| why == Self::DECLINED);
        self.declined.retain_mut(|declined| {
            declined.labs.retain(is_declined);
            !declined.labs.is_empty()
        });
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SpectrumResult {
    /// The `id` of the query spectrum.
    pub id: String,
    /// Best first. Ties go by lab name, then deposit, then index.
    pub hits: Vec<Hit>,
    /// In place of hits, if a client has made this of a [`SightingsAnswer`](crate::SightingsAnswer).
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[schema(ignore)]
    pub sightings: Vec<crate::Sighting>,
}

/// A library spectrum that resembles the query. `lab`, `deposit` and `index` identify it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Hit {
    /// Cosine similarity, to six decimals. It is not a probability.
    #[schema(example = 0.912345)]
    pub score: f64,
    /// Canonical ProForma, without the charge.
    #[schema(example = "LVNELTEFAK")]
    pub peptide: String,
    pub charge: u8,
    pub precursor_mz: f64,
    pub matched_peaks: u32,
    pub lab: String,
    /// The lab's deposits are numbered from 1.
    pub deposit: u32,
    /// The entry's place in the deposited file, from 0.
    pub index: u32,
    /// The Universal Spectrum Identifier, where the lab's file gave one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub usi: Option<String>,
}

/// What an answer says in place of a lab's list of retired deposits.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OmittedList {
    /// How many of the lab's deposits 1 to N are retired, and were not searched.
    pub count: usize,
    /// It changes whenever the lab's list does.
    pub version: String,
}
