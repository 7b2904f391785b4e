//! Looking up some sequences in as many parts as the gateway and the labs need. No sockets.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use api::{Coverage, SequencesAnswer, SequencesRequest, Status};

use crate::Error;

/// A lab that is overloaded by a batch gets it again in so many parts.
const PARTS: usize = 4;

/// The answers for all the sequences, in order. `ask` sends one request. All parts share the `size` of a batch.
pub async fn lookup_part<Reply: Future<Output = Result<SequencesAnswer, Error>>>(
    ask: &impl Fn(SequencesRequest) -> Reply,
    mut rest: &[String],
    options: &SequencesRequest,
    size: &AtomicUsize,
) -> Result<Vec<SequencesAnswer>, Error> {
    let mut answers = Vec::new();
    while !rest.is_empty() {
        let (batch, later) = rest.split_at(size.load(Relaxed).min(rest.len()));
        let request = SequencesRequest { sequences: batch.to_vec(), ..options.clone() };
        match ask(request).await {
            Err(Error::Rejected(problem))
                if let Some(smaller) = problem.smaller_batch(batch.len()) =>
            {
                size.fetch_min(smaller, Relaxed);
            }
            answer => {
                answers.extend(add_overloaded_labs(ask, answer?, options).await);
                rest = later;
            }
        }
    }
    Ok(answers)
}

/// A lab with too many forms for one reply is `overloaded`, so only those labs are asked again, for
/// ever smaller parts. One that is so for a single sequence is really busy, and is given up.
async fn add_overloaded_labs<Reply: Future<Output = Result<SequencesAnswer, Error>>>(
    ask: &impl Fn(SequencesRequest) -> Reply,
    whole: SequencesAnswer,
    options: &SequencesRequest,
) -> Vec<SequencesAnswer> {
    let (mut done, mut given_up) = (Vec::new(), Vec::new());
    let wanted = |part: &SequencesAnswer, given_up: &[String]| {
        let busy = part.coverage.missing.iter().filter(|(_, why)| *why == Coverage::OVERLOADED);
        Vec::from_iter(busy.map(|(lab, _)| lab.clone()).filter(|lab| !given_up.contains(lab)))
    };
    let mut open = vec![(whole, true)];
    while let Some((mut part, was_asked)) = open.pop() {
        let labs = wanted(&part, &given_up);
        if !was_asked && !labs.is_empty() {
            let request = SequencesRequest {
                sequences: part.results.iter().map(|it| it.sequence.clone()).collect(),
                labs: Some(labs.clone()),
                exclude_labs: None,
                ..options.clone()
            };
            match ask(request).await {
                Ok(more) if more.coverage.era == part.coverage.era => {
                    add_labs(&mut part, more, &labs)
                }
                Err(Error::Rejected(it)) if it.smaller_batch(part.results.len()).is_some() => {}
                // This loses nothing: the answer in hand says that it is partial.
                _ => given_up.extend(labs),
            }
        }
        let labs = wanted(&part, &given_up);
        if labs.is_empty() || part.results.len() == 1 {
            given_up.extend(labs);
            done.push(part);
            continue;
        }
        let all = std::mem::take(&mut part.results);
        let pieces = all.chunks(all.len().div_ceil(PARTS)).rev();
        open.extend(
            pieces.map(|it| (SequencesAnswer { results: it.to_vec(), ..part.clone() }, false)),
        );
    }
    done
}

/// `more` is an answer for the same sequences from only these `labs`, which `answer` lacks.
fn add_labs(answer: &mut SequencesAnswer, more: SequencesAnswer, labs: &[String]) {
    let coverage = &mut answer.coverage;
    coverage.merge_retired(&more.coverage);
    coverage.missing.retain(|lab, _| !more.coverage.covered.contains_key(lab));
    coverage
        .missing
        .extend(more.coverage.missing.into_iter().filter(|(lab, _)| labs.contains(lab)));
    coverage.covered.extend(more.coverage.covered);
    coverage.merge_declined(&more.coverage.declined);
    coverage.stale_members |= more.coverage.stale_members;
    if coverage.missing.is_empty() && !coverage.stale_members {
        answer.status = Status::Complete;
    }
    answer.contacts.extend(more.contacts);
    api::add_contexts(&mut answer.deposits, more.deposits);
    for (result, more) in answer.results.iter_mut().zip(more.results) {
        result.labs.extend(more.labs);
        result.labs.sort_by(|one, other| one.lab.cmp(&other.lab));
    }
}
