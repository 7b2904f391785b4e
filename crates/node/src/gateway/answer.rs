//! An answer as the JSON of [`api::SearchAnswer`], written from borrowed parts: with 2,000 labs and
//! 2,000 hits in each, building that type first would cost more than the rest of the gateway.

use std::collections::{BTreeMap, BTreeSet};

use api::{DeclineCause, Declined, DepositContexts, OmittedList, Status};
use search::{Answer, Decline, Member, Reason};
use serde::{Serialize, Serializer};
use spectra::HitRef;

use super::contexts::deposits;
use super::era_name::EraName;
use super::retired::RetiredLists;

/// What an answer says about the gateway's view, to which its batch was pinned.
#[derive(Clone, Copy)]
pub struct ViewFacts {
    /// The list of members was not fresh.
    pub is_stale: bool,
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
    #[serde(skip_serializing_if = "BTreeSet::is_empty")]
    nameless: BTreeSet<String>,
    era: String,
}

fn api_hit(hit: HitRef, answer: &Answer) -> api::Hit {
    api::Hit {
        score: f64::from(hit.score) / 1e6,
        peptide: String::from_utf8_lossy(hit.peptide).into(),
        charge: hit.charge,
        precursor_mz: hit.precursor_mz,
        matched_peaks: hit.matched_peaks.into(),
        lab: answer.roster[usize::from(hit.lab)].name.to_string(),
        deposit: hit.deposit,
        index: hit.index,
        usi: (!hit.usi.is_empty()).then(|| String::from_utf8_lossy(hit.usi).into()),
    }
}

/// The same as JSON. Two thirds of it are the names of its fields, which need no escaping.
fn write_hit(json: &mut Vec<u8>, hit: HitRef, answer: &Answer) {
    write(json, r#"{"score":"#, &(f64::from(hit.score) / 1e6));
    write_text(json, r#","peptide":"#, hit.peptide);
    write(json, r#","charge":"#, &hit.charge);
    write(json, r#","precursor_mz":"#, &hit.precursor_mz);
    write(json, r#","matched_peaks":"#, &hit.matched_peaks);
    write_text(json, r#","lab":"#, answer.roster[usize::from(hit.lab)].name.as_bytes());
    write(json, r#","deposit":"#, &hit.deposit);
    write(json, r#","index":"#, &hit.index);
    if !hit.usi.is_empty() {
        write_text(json, r#","usi":"#, hit.usi);
    }
    json.push(b'}');
}

#[inline]
fn write(json: &mut Vec<u8>, before: &str, value: &impl Serialize) {
    json.extend_from_slice(before.as_bytes());
    serde_json::to_writer(json, value).expect("an answer has only string keys");
}

#[inline]
fn write_text(json: &mut Vec<u8>, before: &str, text: &[u8]) {
    let is_plain = |&byte| (b' '..=b'~').contains(&byte) & (byte != b'"') & (byte != b'\\');
    if !text.iter().all(is_plain) {
        return write(json, before, &String::from_utf8_lossy(text));
    }
    json.extend_from_slice(before.as_bytes());
    json.push(b'"');
    json.extend_from_slice(text);
    json.push(b'"');
}

struct Counts<Members>(Members);

impl<'a, Members: Iterator<Item = &'a Member> + Clone> Serialize for Counts<Members> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_map(self.0.clone().map(|member| (&*member.name, member.deposits)))
    }
}

/// Puts into words why these labs have declined.
type Wording = fn(DeclineCause, BTreeSet<String>) -> Declined;

fn declined(answer: &Answer, wording: Wording) -> Vec<Declined> {
    let mut labs_by_cause = BTreeMap::<_, BTreeSet<_>>::new();
    for (&rank, reason) in &answer.missing {
        let cause = match reason {
            Reason::Declined(Decline::Access) => DeclineCause::Access,
            Reason::Declined(Decline::Options) => DeclineCause::Options,
            Reason::Declined(Decline::Budget) => DeclineCause::Budget,
            Reason::Declined(Decline::Sightings) => DeclineCause::Sightings,
            _ => continue,
        };
        let name = answer.roster[usize::from(rank)].name.to_string();
        labs_by_cause.entry(cause).or_default().insert(name);
    }
    labs_by_cause.into_iter().map(|(cause, labs)| wording(cause, labs)).collect()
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
        era: EraName::of(answer.era, covered.clone()).to_string(),
        covered: Counts(covered),
        missing: (answer.missing.iter())
            .map(|(&rank, reason)| (&*member(rank).name, reason.to_string()))
            .collect(),
        retired: listed,
        retired_omitted: omitted,
        stale_members: view.is_stale,
        declined: declined(answer, Declined::new),
        nameless: answer.nameless.iter().map(|&rank| member(rank).name.to_string()).collect(),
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
    counts_to_json(answer, findings, view, Declined::new)
}

pub fn counts_to_json(
    answer: &Answer,
    findings: impl Serialize,
    view: ViewFacts,
    wording: Wording,
) -> Vec<u8> {
    let status = status(answer, view);
    let coverage = Coverage { declined: declined(answer, wording), ..coverage(answer, view) };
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
    let room = 64 * ids.len() + 200 * answer.hits.len() + 20 * answer.roster.len();
    let (mut json, mut hits) = (Vec::with_capacity(room), answer.hits.iter().peekable());
    let end_list = |json: &mut Vec<u8>| {
        json.pop_if(|last| *last == b',');
        json.push(b']');
    };
    write(&mut json, r#"{"status":"#, &status(answer, view));
    write(&mut json, r#","coverage":"#, &coverage(answer, view));
    json.extend(br#","results":["#);
    for (place, id) in ids.iter().enumerate() {
        write_text(&mut json, r#"{"id":"#, id.as_bytes());
        json.extend(br#","hits":["#);
        while let Some((_, hit)) = hits.next_if(|&(number, _)| usize::from(number) == place) {
            write_hit(&mut json, hit, answer);
            json.push(b',');
        }
        end_list(&mut json);
        json.extend(b"},");
    }
    end_list(&mut json);
    let contacts = contacts(answer, answer.hits.iter().map(|(_, hit)| hit.lab));
    if !contacts.is_empty() {
        write(&mut json, r#","contacts":"#, &contacts);
    }
    let deposits = deposits(answer);
    if !deposits.is_empty() {
        write(&mut json, r#","deposits":"#, &deposits);
    }
    json.push(b'}');
    json
}

/// What [`to_json`] writes, for an endpoint that has more to do with it.
pub fn to_api(answer: &Answer, ids: Vec<String>, view: ViewFacts) -> api::SearchAnswer {
    let mut results =
        Vec::from_iter(ids.into_iter().map(|id| api::SpectrumResult { id, ..Default::default() }));
    for (number, hit) in answer.hits.iter() {
        if let Some(result) = results.get_mut(usize::from(number)) {
            result.hits.push(api_hit(hit, answer));
        }
    }
    let Coverage {
        covered: Counts(covered),
        missing,
        retired,
        retired_omitted,
        stale_members,
        declined,
        nameless,
        era,
    } = coverage(answer, view);
    let coverage = api::Coverage {
        covered: owned(covered.map(|member| (&*member.name, member.deposits))),
        missing: owned(missing),
        retired: owned(retired),
        retired_omitted: owned(retired_omitted),
        stale_members,
        declined,
        nameless,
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
