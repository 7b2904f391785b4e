//! What a run with a filter does about contexts that are corrected before it ends.

use anyhow::Context;
use api::SearchRequest;
use client::identification::{Checkpoint, Identification};
use client::{Credentials, Gateways};

fn has_filter(request: &SearchRequest) -> bool {
    request.filter.as_ref().is_some_and(|fields| !fields.is_empty())
}

/// Forgets the batches that a correction since the last call has outdated, and says if there are any.
pub fn forget_corrected(
    request: &SearchRequest,
    credentials: &Credentials,
    checkpoint: &mut Checkpoint,
) -> anyhow::Result<bool> {
    if !has_filter(request) {
        return Ok(false);
    }
    let gateways = Gateways::new(credentials.clone())?;
    let news = super::unless_interrupted(async {
        Ok(gateways.filter_news(request, checkpoint.filter()).await?)
    })?;
    let outdated = checkpoint.forget_corrected(news).context("cannot keep the results")?;
    if outdated > 0 {
        eprintln!(
            "{outdated} batches are searched again, because --where now keeps other deposits of a lab \
             that they covered."
        );
    }
    Ok(outdated > 0)
}

pub fn note_doubts(request: &SearchRequest, checkpoint: &Checkpoint, run: &mut Identification) {
    let labs = checkpoint.filter().labs_in_doubt().filter(|_| has_filter(request));
    let labs = Vec::from_iter(labs.cloned());
    run.note_filter(checkpoint.filter(), &labs);
    if let Some(first) = labs.first() {
        run.summary.uneven_coverage = true;
        run.note(format!(
            "Some labs, such as {first}, could not say whether a context was corrected after the run \
             began. Their matches may be from deposits that --where no longer keeps. To \
             be sure, repeat the run with --restart."
        ));
    }
}
