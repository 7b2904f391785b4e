//! An answer as the JSON of [`api::SearchAnswer`], written from borrowed parts: with 2,000 labs and
//! 2,000 hits in each, building that type first would cost more than the rest of the gateway.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use api::{DeclineCause, Declined, DepositContexts, OmittedList, Status};
use search::{Answer, Decline, EraId, Member, Reason};
use serde::{Serialize, Serializer};

use super::contexts::deposits;
use super::retired::RetiredLists;

/// What an answer says about the gateway's view, to which its batch was pinned.
#[derive(Clone, Copy)]
pub struct ViewFacts {
    /// The list of members was not fresh.
    pub is_stale: bool,
    pub era: EraId,
}

#[derive(Serialize)]
struct SearchAnswer<'a, Coverage, Results> {
    status: Status,
    coverage: Coverage,
    results: Results,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    contacts: BTreeMap<&'a str, &'a str>,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    deposits: DepositContexts,
}

#[derive(Serialize)]
struct LookupAnswer<'a, Coverage, Findings> {
    status: Status,
    coverage: Coverage,
    #[serde(flatten)]
    findings: Findings,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    contacts: BTreeMap<&'a str, &'a str>,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    deposits: DepositContexts,
}

#[derive(Serialize)]
struct Coverage<'a, Covered> {
    covered: Covered,
    missing: BTreeMap<&'a str, String>,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    retired: BTreeMap<&'a str, Vec<u32>>,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    retired_omitted: BTreeMap<&'a str, OmittedList>,
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    stale_members: bool,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    declined: Vec<Declined>,
    era: String,
}

#[derive(Serialize)]
struct SpectrumResult<'a, Hits> {
    id: &'a str,
    hits: Hits,
}

#[derive(Serialize)]
struct Hit<'a> {
    score: f64,
    peptide: Cow<'a, str>,
    charge: u8,
    precursor_mz: f64,
    matched_peaks: u8,
    lab: &'a str,
    deposit: u32,
    index: u32,
    #[serde(skip_serializing_if = "str::is_empty")]
    usi: Cow<'a, str>,
}

impl<'a> Hit<'a> {
    fn of(hit: &spectra::HitRef<'a>, answer: &'a Answer) -> Hit<'a> {
        Hit {
            score: f64::from(hit.score) / 1e6,
            peptide: String::from_utf8_lossy(hit.peptide),
            charge: hit.charge,
            precursor_mz: hit.precursor_mz,
            matched_peaks: hit.matched_peaks,
            lab: &answer.roster[usize::from(hit.lab)].name,
            deposit: hit.deposit,
            index: hit.index,
            usi: String::from_utf8_lossy(hit.usi),
        }
    }
}

impl From<Hit<'_>> for api::Hit {
    fn from(hit: Hit<'_>) -> api::Hit {
        let Hit { score, peptide, charge, precursor_mz, matched_peaks, lab, deposit, index, usi } =
            hit;
        let usi = (!usi.is_empty()).then(|| usi.into());
        let (peptide, matched_peaks, lab) = (peptide.into(), matched_peaks.into(), lab.into());
        api::Hit { score, peptide, charge, precursor_mz, matched_peaks, lab, deposit, index, usi }
    }
}

struct Array<Items>(Items);

impl<Items: Iterator<Item: Serialize> + Clone> Serialize for Array<Items> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.0.clone())
    }
}

struct Counts<Members>(Members);

impl<'a, Members: Iterator<Item = &'a Member> + Clone> Serialize for Counts<Members> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.0.clone().map(|member| (&*member.name, member.deposits)))
    }
}

fn declined(answer: &Answer) -> Vec<Declined> {
    let mut labs_by_cause = BTreeMap::<_, BTreeSet<_>>::new();
    for (&rank, reason) in &answer.missing {
        let cause = match reason {
            Reason::Declined(Decline::Access) => DeclineCause::Access,
            Reason::Declined(Decline::Options) => DeclineCause::Options,
            Reason::Declined(Decline::Budget) => DeclineCause::Budget,
            _ => continue,
        };
        let name = answer.roster[usize::from(rank)].name.to_string();
        labs_by_cause.entry(cause).or_default().insert(name);
    }
    labs_by_cause.into_iter().map(|(cause, labs)| Declined::new(cause, labs)).collect()
}

fn coverage(
    answer: &Answer,
    view: ViewFacts,
) -> Coverage<'_, Counts<impl Iterator<Item = &Member> + Clone>> {
    let member = |rank: u16| &answer.roster[usize::from(rank)];
    let mut missing = answer.missing.keys().peekable();
    let members = answer.roster.iter().zip(0..=u16::MAX);
    let covered = members.filter(move |(_, rank)| missing.next_if_eq(&rank).is_none());
    let covered = covered.map(|(member, _)| member);
    let RetiredLists { listed, omitted } = RetiredLists::of(covered.clone());
    Coverage {
        covered: Counts(covered),
        missing: (answer.missing.iter())
            .map(|(&rank, reason)| (&*member(rank).name, reason.to_string()))
            .collect(),
        retired: listed,
        retired_omitted: omitted,
        stale_members: view.is_stale,
        declined: declined(answer),
        era: format!("{:016x}", view.era.0),
    }
}

fn status(answer: &Answer, view: ViewFacts) -> Status {
    if answer.missing.is_empty() && !view.is_stale { Status::Complete } else { Status::Partial }
}

/// Those of the labs with results, and of the labs that declined.
fn contacts(answer: &Answer, with_results: impl Iterator<Item = u16>) -> BTreeMap<&str, &str> {
    let mut needs_contact = vec![false; answer.roster.len()];
    with_results.for_each(|lab| needs_contact[usize::from(lab)] = true);
    for (&rank, reason) in &answer.missing {
        needs_contact[usize::from(rank)] = matches!(reason, Reason::Declined(_));
    }
    (answer.roster.iter().zip(needs_contact))
        .filter(|(member, needs_contact)| *needs_contact && !member.contact.is_empty())
        .map(|(member, _)| (&*member.name, &*member.contact))
        .collect()
}

/// `findings` has the answer's other fields.
pub fn lookup_to_json(answer: &Answer, findings: impl Serialize, view: ViewFacts) -> Vec<u8> {
    let (status, coverage) = (status(answer, view), coverage(answer, view));
    let contacts = contacts(answer, answer.counts.keys().copied());
    serde_json::to_vec(&LookupAnswer {
        status,
        coverage,
        findings,
        contacts,
        deposits: deposits(answer),
    })
    .expect("an answer has only string keys")
}

pub fn to_json(answer: &Answer, ids: &[String], view: ViewFacts) -> Vec<u8> {
    let hits: Vec<_> = answer.hits.iter().collect();
    let results = ids.iter().enumerate().map(|(number, id)| {
        let before = |number| hits.partition_point(|(probe, _)| usize::from(*probe) < number);
        let hits =
            hits[before(number)..before(number + 1)].iter().map(|(_, hit)| Hit::of(hit, answer));
        SpectrumResult { id, hits: Array(hits) }
    });

    let contacts = contacts(answer, hits.iter().map(|(_, hit)| hit.lab));
    let (status, coverage) = (status(answer, view), coverage(answer, view));

    let mut json = Vec::with_capacity(64 * ids.len() + 200 * hits.len() + 20 * answer.roster.len());
    serde_json::to_writer(
        &mut json,
        &SearchAnswer {
            status,
            coverage,
            results: Array(results),
            contacts,
            deposits: deposits(answer),
        },
    )
    .expect("an answer has only string keys");
    json
}

/// What [`to_json`] writes, for an endpoint that has more to do with it.
pub fn to_api(answer: &Answer, ids: Vec<String>, view: ViewFacts) -> api::SearchAnswer {
    let mut results =
        Vec::from_iter(ids.into_iter().map(|id| api::SpectrumResult { id, hits: Vec::new() }));
    for (number, hit) in answer.hits.iter() {
        if let Some(result) = results.get_mut(usize::from(number)) {
            result.hits.push(Hit::of(&hit, answer).into());
        }
    }
    let Coverage {
        covered: Counts(covered),
        missing,
        retired,
        retired_omitted,
        stale_members,
        declined,
        era,
    } = coverage(answer, view);
    let coverage = api::Coverage {
        covered: owned(covered.map(|member| (&*member.name, member.deposits))),
        missing: owned(missing),
        retired: owned(retired),
        retired_omitted: owned(retired_omitted),
        stale_members,
        declined,
        era: Some(era),
    };
    let contacts = owned(contacts(answer, answer.hits.iter().map(|(_, hit)| hit.lab)));
    let deposits = deposits(answer);
    api::SearchAnswer { status: status(answer, view), coverage, results, contacts, deposits }
}

fn owned<'a, Borrowed: Into<Owned>, Owned>(
    by_lab: impl IntoIterator<Item = (&'a str, Borrowed)>,
) -> BTreeMap<String, Owned> {
    by_lab.into_iter().map(|(lab, value)| (lab.to_owned(), value.into())).collect()
}
