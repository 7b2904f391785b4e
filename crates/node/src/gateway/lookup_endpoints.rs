//! `GET /v1/peptides` and `POST /v1/peptides`, and `POST /v1/digest`, which gives the sequences of proteins.

use std::sync::Arc;
use std::time::Duration;

use api::{Declined, DigestRequest, LookupRequest, Problem, SearchRequest, SequencesRequest};
use axum::extract::rejection::QueryRejection;
use axum::extract::{Query, Request, State};
use axum::response::Response;
use search::{Answer, ByContext, Work};
use spectra::SequenceKey;

use super::answer::counts_to_json;
use super::answer_room::AnswerRoom;
use super::batch_search::{self, Search, Searched};
use super::json::{end_with, write, write_text};
use super::lab_counts::{self, Rows, WantedForms, write_list};
use super::{Gateway, caller};

/// Room for the longest sequences, and for the counts of all labs in `after` and `as_of`.
const MAX_BODY_BYTES: usize = 4 << 20;
/// Writing out a byte of forms takes about as long as parsing so many bytes of a body.
const WORK_PER_FORM_BYTE: usize = 16;
/// What a sequence takes in JSON, beside its letters and its rows.
const SEQUENCE_BYTES: usize = 26;
/// What a digest of the most peptides that are allowed may take, as values and as JSON.
const MAX_DIGEST_BYTES: usize = 48 << 20;
/// The most that one residue may add to that, in a semi-tryptic digest.
const DIGEST_BYTES_PER_RESIDUE: usize = 8 << 10;
/// In residues, as in the digest of a protein.
const LONGEST_USUAL_PEPTIDE: usize = 50;
const LOST_CONTEXTS: &str = "The labs hold it in too many contexts, so those of some labs are left out. \
                             The counts are exact. To see more of the contexts, use a filter.";

const _: () = assert!(api::MAX_LOOKUP_SEQUENCES == search::MAX_SEQUENCES);

/// Its rows are JSON already.
#[derive(Default)]
struct OneFinding<'a> {
    peptide: &'a str,
    labs: Vec<u8>,
    other_forms: Vec<u8>,
    warnings: Vec<String>,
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
        let last_wait = caller.last_wait(query.as_ref().ok().and_then(|it| it.deadline_ms));
        let (wanted, options) = gateway
            .shares
            .turns
            .parse(&caller.researcher, 0, last_wait, || read_query(query))
            .await?;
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
        let work = work_to_write(&answer);
        let write = move |room: &mut AnswerRoom| {
            let mut finding = wanted.find_in(&answer, room)?;
            finding.warnings.extend(has_lost_contexts(&answer).then(|| LOST_CONTEXTS.to_owned()));
            counts_to_json(&answer, (view, Declined::new), room, |json| finding.write(json))
        };
        caller.write_by(gateway, deadline, work, write).await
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
        let work = work_to_write(&answer);
        let write = move |room: &mut AnswerRoom| {
            if sequences.len() > 1 && has_lost_contexts(&answer) {
                return Err(Problem::too_large(
                    "the labs hold these sequences in too many contexts; ask for fewer at a time",
                ));
            }
            room.take(sequences.iter().map(|it| SEQUENCE_BYTES + it.len()).sum())?;
            let rows = Rows::of(&answer, &sequences, WantedForms::ALL, room)?;
            counts_to_json(&answer, (view, Declined::new), room, |json| {
                json.extend(br#","results":["#);
                for sequence in &sequences {
                    write_text(json, r#"{"sequence":"#, sequence.as_bytes());
                    write_list(json, r#","labs":"#, rows.of_sequence(sequence));
                    json.extend(b"},");
                }
                end_with(json, b']');
            })
        };
        caller.write_by(gateway, deadline, work, write).await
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
        let researcher = caller.researcher.clone();
        let digest = || {
            let most = request.fasta.len().saturating_mul(DIGEST_BYTES_PER_RESIDUE);
            caller.claim_more(most.min(MAX_DIGEST_BYTES))?;
            digest_to_json(&request)
        };
        let json = gateway.shares.turns.at_leisure(&researcher, digest).await?;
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

impl Wanted {
    fn find_in(&self, answer: &Answer, room: &mut AnswerRoom) -> Result<OneFinding<'_>, Problem> {
        let mut labs_of = |sequence: &String, wants: &dyn Fn(&str) -> bool, are_listed| {
            let (sequences, wanted) =
                (std::slice::from_ref(sequence), WantedForms { wants, are_listed });
            Ok::<_, Problem>(
                Rows::of(answer, sequences, wanted, room)?.of_sequence(sequence).to_vec(),
            )
        };
        Ok(match self {
            Wanted::Sequence(sequence) => {
                let labs = labs_of(sequence, &|_| true, true)?;
                OneFinding { peptide: sequence, labs, ..Default::default() }
            }
            Wanted::Unmodified(peptide) => {
                let labs = labs_of(peptide, &|form| form == peptide, false)?;
                let other_forms = labs_of(peptide, &|form| form != peptide, true)?;
                let is_nowhere = labs.is_empty() && other_forms.is_empty();
                let doubt = (is_nowhere && peptide.len() > LONGEST_USUAL_PEPTIDE).then(|| {
                    "It was looked up only as one whole peptide. If it is a protein, give it as \
                     FASTA, which starts with a line such as >spike."
                        .to_owned()
                });
                OneFinding { peptide, labs, other_forms, warnings: Vec::from_iter(doubt) }
            }
            Wanted::Sum([peptide, earlier], doubts) => {
                let labs = labs_of(peptide, &|form| form == peptide || form == earlier, false)?;
                OneFinding { peptide, labs, warnings: doubts.clone(), ..Default::default() }
            }
            Wanted::Modified(peptide, doubts) => {
                let labs = lab_counts::of_one_form(answer, room)?;
                OneFinding { peptide, labs, warnings: doubts.clone(), ..Default::default() }
            }
        })
    }
}

impl OneFinding<'_> {
    fn write(&self, json: &mut Vec<u8>) {
        write_text(json, r#","peptide":"#, self.peptide.as_bytes());
        write_list(json, r#","labs":"#, &self.labs);
        if !self.other_forms.is_empty() {
            write_list(json, r#","other_forms":"#, &self.other_forms);
        }
        if !self.warnings.is_empty() {
            write(json, r#","warnings":"#, &self.warnings);
        }
    }
}
