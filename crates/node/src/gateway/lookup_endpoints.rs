//! `GET /v1/peptides` and `POST /v1/peptides`, and `POST /v1/digest`, which gives the sequences of proteins.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::Duration;

use api::{DigestRequest, LookupRequest, Problem, SearchRequest, SequencesRequest};
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, Request, State};
use axum::response::Response;
use search::{Answer, ByContext, Forms, Work};
use serde::Serialize;
use spectra::{SequenceKey, residues};

use super::batch_search::{self, Search, Searched};
use super::contexts::{self, FormShares};
use super::{Gateway, answer, caller};

/// Room for the longest sequences, and for the counts of all labs in `after` and `as_of`.
const MAX_BODY_BYTES: usize = 4 << 20;
/// Writing out a byte of forms takes about as long as parsing so many bytes of a body.
const WORK_PER_FORM_BYTE: usize = 16;
/// The JSON of one entry of `by_context` is as long as that of so many bytes of forms.
const BYTES_PER_SHARE: usize = 3;
/// In residues, as in the digest of a protein.
const LONGEST_USUAL_PEPTIDE: usize = 50;
const LOST_CONTEXTS: &str = "The labs hold it in too many contexts, so those of some labs are left out. \
                             The counts are exact. To see more of the contexts, use a filter.";

const _: () = assert!(api::MAX_LOOKUP_SEQUENCES == search::MAX_SEQUENCES);

/// An [`api::LabCount`] that borrows its texts.
#[derive(Clone, Default, Serialize)]
struct LabCount<'a> {
    lab: &'a str,
    spectra: u64,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    forms: BTreeMap<&'a str, u64>,
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    by_context: BTreeMap<u32, u64>,
}

#[derive(Default, Serialize)]
struct OneFinding<'a> {
    peptide: &'a str,
    labs: Vec<LabCount<'a>>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    other_forms: Vec<LabCount<'a>>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    warnings: Vec<String>,
}

#[derive(Serialize)]
struct SequenceResult<'a> {
    sequence: &'a str,
    labs: &'a [LabCount<'a>],
}

enum Wanted {
    /// Canonical, with the doubts about its spelling.
    Modified(String, Vec<String>),
    /// A mass that today's readers take apart: their name and that of earlier ones, and the doubts.
    Sum([String; 2], Vec<String>),
    /// People who ask for it often mean any form, so those are shown beside it.
    Unmodified(String),
    Sequence(String),
}

pub(super) async fn one(
    State(gateway): State<Arc<Gateway>>,
    query: Result<Query<LookupRequest>, QueryRejection>,
    request: Request,
) -> Response {
    let gateway = &gateway;
    let answering = caller::serve(gateway, request, |mut caller, body| async move {
        let (wanted, options) =
            gateway.shares.turns.parse(&caller.researcher, 0, || read_query(query)).await?;
        drop(caller.admit(gateway, body).await?);
        let work = match &wanted {
            Wanted::Modified(peptide, _) => Work::Lookup(peptide.into()),
            Wanted::Sum([peptide, _], _) => work_of([peptide]),
            Wanted::Unmodified(bare) | Wanted::Sequence(bare) => work_of([bare]),
        };
        let (deadline, search) =
            (caller.deadline(options.deadline()), Search::lookup(work, options));
        let Searched { answer, view, .. } =
            batch_search::search(gateway, &mut caller, search, deadline).await?;
        let write = || {
            let mut finding = wanted.find_in(&answer)?;
            finding.warnings.extend(has_lost_contexts(&answer).then(|| LOST_CONTEXTS.to_owned()));
            Ok::<_, Problem>(answer::lookup_to_json(&answer, finding, view))
        };
        let json =
            gateway.shares.turns.go_on(&caller.researcher, work_to_write(&answer), write).await?;
        caller.reply_by(deadline, json)
    });
    gateway.batches.count(answering.await)
}

pub(super) async fn many(State(gateway): State<Arc<Gateway>>, request: Request) -> Response {
    let gateway = &gateway;
    let answering = caller::serve(gateway, request, |mut caller, body| async move {
        let body = caller.admit(gateway, body).await?;
        let (sequences, search, length) = caller.read(gateway, body, read_body).await?;
        let deadline = caller.deadline(length);
        let Searched { answer, view, .. } =
            batch_search::search(gateway, &mut caller, search, deadline).await?;
        let write = || {
            if sequences.len() > 1 && has_lost_contexts(&answer) {
                return Err(Problem::too_large(
                    "the labs hold these sequences in too many contexts; ask for fewer at a time",
                ));
            }
            let labs = labs_by_sequence(&answer, &sequences, &|_| true)?;
            let results = Vec::from_iter(sequences.iter().map(|sequence| SequenceResult {
                sequence,
                labs: labs.get(&plain(sequence)).map_or(&[], Vec::as_slice),
            }));
            Ok::<_, Problem>(answer::lookup_to_json(
                &answer,
                BTreeMap::from([("results", results)]),
                view,
            ))
        };
        let json =
            gateway.shares.turns.go_on(&caller.researcher, work_to_write(&answer), write).await?;
        caller.reply_by(deadline, json)
    });
    gateway.batches.count(answering.await)
}

pub(super) async fn digest(
    State(gateway): State<Arc<Gateway>>,
    request: Request,
) -> Result<Response, Problem> {
    let gateway = &gateway;
    let answering = caller::serve(gateway, request, |mut caller, body| async move {
        let request = caller.read(gateway, body, read_digest_request).await?;
        let json = gateway
            .shares
            .turns
            .at_leisure(&caller.researcher, || digest_to_json(&request))
            .await?;
        caller.reply(json)
    });
    answering.await
}

fn read_digest_request(body: &[u8]) -> Result<DigestRequest, Problem> {
    serde_json::from_slice(body).map_err(|error| {
        Problem::bad_request(format!(
            r#"the body is not like {{"fasta": "..."}}: {:.500}"#,
            error.to_string()
        ))
    })
}

fn digest_to_json(request: &DigestRequest) -> Result<Vec<u8>, Problem> {
    Ok(serde_json::to_vec(&identify::digest_for(request)?).expect("it is plain data"))
}

fn read_query(
    query: Result<Query<LookupRequest>, QueryRejection>,
) -> Result<(Wanted, SearchRequest), Problem> {
    const EXAMPLE: &str = "ask as in /v1/peptides?peptide=LVNELTEFAK, or with ?sequence=LVNELTEFAK";
    let Query(request) =
        query.map_err(|error| Problem::bad_request(format!("{error}; {EXAMPLE}")))?;
    let options = request.options()?;
    let wanted = match (request.peptide, request.sequence) {
        (Some(peptide), None) => {
            let in_file = formats::Peptide::in_table(&peptide).ok();
            let peptide = formats::Peptide::parse(&peptide).map_err(|error| {
                Problem::bad_request(format!("the peptide cannot be read: {error}"))
            })?;
            let (doubts, peptide) = (peptide.doubts(), peptide.into_proforma());
            match in_file.filter(|it| it.proforma() != peptide) {
                Some(split) => Wanted::Sum([split.proforma().to_owned(), peptide], split.doubts()),
                None if peptide.bytes().all(|it| it.is_ascii_uppercase()) => {
                    Wanted::Unmodified(peptide)
                }
                None => Wanted::Modified(peptide, doubts),
            }
        }
        (None, Some(sequence)) => {
            SequencesRequest { sequences: vec![sequence.clone()], ..Default::default() }
                .options()?;
            Wanted::Sequence(sequence)
        }
        _ => {
            return Err(Problem::bad_request(format!(
                "give one peptide or one sequence; {EXAMPLE}"
            )));
        }
    };
    Ok((wanted, options))
}

/// The sequences, their look-up, and its deadline.
fn read_body(body: &[u8]) -> Result<(Vec<String>, Search, Duration), Problem> {
    if body.len() > MAX_BODY_BYTES {
        return Err(Problem::too_large(
            "the body is over 4 MiB; ask for fewer sequences at a time",
        ));
    }
    api::check_texts(body)?;
    let request: SequencesRequest = serde_json::from_slice(body).map_err(|error| {
        Problem::bad_request(format!(
            r#"the body is not like {{"sequences": ["LVNELTEFAK"]}}: {:.500}"#,
            error.to_string()
        ))
    })?;
    let options = request.options()?;
    let (deadline, search) =
        (options.deadline(), Search::lookup(work_of(&request.sequences), options));
    Ok((request.sequences, search, deadline))
}

fn work_of<'a>(sequences: impl IntoIterator<Item = &'a String>) -> Work {
    let mut keys = Vec::from_iter(sequences.into_iter().map(|it| SequenceKey::of(it.as_bytes())));
    keys.sort_unstable();
    Work::Sequences(keys.into())
}

pub(super) fn has_lost_contexts(answer: &Answer) -> bool {
    let mut sizes = answer.counts.values().map(|count| count.by_context.byte_count());
    sizes.clone().sum::<usize>() + ByContext::MAX_BYTES > ByContext::MAX_BYTES_OF_ANSWER
        && sizes.any(|bytes| bytes == 0)
}

pub(super) fn work_to_write(answer: &Answer) -> usize {
    answer.counts.values().map(|count| count.byte_count() * WORK_PER_FORM_BYTE).sum()
}

fn plain(peptide: &str) -> Vec<u8> {
    residues(peptide.as_bytes()).collect()
}

impl Wanted {
    fn find_in<'a>(&'a self, answer: &'a Answer) -> Result<OneFinding<'a>, Problem> {
        let labs_of = |sequence: &String, wants: &dyn Fn(&str) -> bool| {
            let all = labs_by_sequence(answer, std::slice::from_ref(sequence), wants)?;
            Ok::<_, Problem>(all.into_values().next().unwrap_or_default())
        };
        Ok(match self {
            Wanted::Sequence(sequence) => {
                let labs = labs_of(sequence, &|_| true)?;
                OneFinding { peptide: sequence, labs, ..Default::default() }
            }
            Wanted::Unmodified(peptide) => {
                let mut labs = labs_of(peptide, &|form| form == peptide)?;
                labs.iter_mut().for_each(|row| row.forms.clear());
                let other_forms = labs_of(peptide, &|form| form != peptide)?;
                let is_nowhere = labs.is_empty() && other_forms.is_empty();
                let doubt = (is_nowhere && peptide.len() > LONGEST_USUAL_PEPTIDE).then(|| {
                    "It was looked up only as one whole peptide. If it is a protein, give it as \
                     FASTA, which starts with a line such as >spike."
                        .to_owned()
                });
                OneFinding { peptide, labs, other_forms, warnings: Vec::from_iter(doubt) }
            }
            Wanted::Sum([peptide, earlier], doubts) => {
                let mut labs = labs_of(peptide, &|form| form == peptide || form == earlier)?;
                labs.iter_mut().for_each(|row| row.forms.clear());
                OneFinding { peptide, labs, warnings: doubts.clone(), ..Default::default() }
            }
            Wanted::Modified(peptide, doubts) => {
                let labs = answer.counts.iter().map(|(&lab, count)| LabCount {
                    lab: &answer.roster[usize::from(lab)].name,
                    spectra: count.spectra,
                    forms: BTreeMap::new(),
                    by_context: FormShares::of(count).take(0),
                });
                OneFinding {
                    peptide,
                    labs: labs.collect(),
                    warnings: doubts.clone(),
                    ..Default::default()
                }
            }
        })
    }
}

/// By the sequences' [`plain`] spelling. A form that only shares a sequence's key is left out.
fn labs_by_sequence<'a>(
    answer: &'a Answer,
    sequences: &[String],
    wants: &dyn Fn(&str) -> bool,
) -> Result<HashMap<Vec<u8>, Vec<LabCount<'a>>>, Problem> {
    let too_large = || {
        Problem::too_large(
            "the labs hold too many forms of these sequences; ask for fewer at a time",
        )
    };
    let mut times_asked = HashMap::<_, usize>::new();
    sequences.iter().for_each(|sequence| *times_asked.entry(plain(sequence)).or_default() += 1);
    let mut labs = HashMap::<_, Vec<LabCount>>::new();
    let mut room = Forms::MAX_BYTES_OF_ANSWER;
    for (&ordinal, count) in &answer.counts {
        if count.forms.byte_count() == 0 {
            return Err(too_large());
        }
        let lab = &*answer.roster[usize::from(ordinal)].name;
        let mut shares = FormShares::of(count);
        for ((peptide, spectra), form) in
            count.forms.iter().zip(0..).filter(|((it, _), _)| wants(it))
        {
            let sequence = plain(peptide);
            let Some(times) = times_asked.get(&sequence) else { continue };
            let by_context = shares.take(form);
            // A sequence that is asked for twice is written twice.
            room = room
                .checked_sub(times * (peptide.len() + BYTES_PER_SHARE * by_context.len()))
                .ok_or_else(too_large)?;
            let rows = labs.entry(sequence).or_default();
            let row = match rows.last_mut() {
                Some(row) if row.lab == lab => row,
                _ => rows.push_mut(LabCount { lab, ..LabCount::default() }),
            };
            row.spectra = row.spectra.saturating_add(spectra);
            row.forms.insert(peptide, spectra);
            contexts::add(&mut row.by_context, by_context);
        }
    }
    Ok(labs)
}
