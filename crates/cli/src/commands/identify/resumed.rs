//! What a resumed run must say about the batches that it has kept.

use api::SearchRequest;
use client::identification::{Checkpoint, Identification};

pub fn note_gaps(request: &SearchRequest, checkpoint: &Checkpoint, run: &mut Identification) {
    let is_wanted = |lab: &&String| {
        request.as_of.is_none() && request.labs.as_ref().is_none_or(|labs| labs.contains(lab))
    };
    let grown = Vec::from_iter(checkpoint.grown_labs.iter().filter(is_wanted));
    let coverage = &mut run.summary.coverage;
    for lab in &grown {
        // As for a lab that joins between two batches.
        if !coverage.lists(lab) {
            coverage.covered.insert(lab.to_string(), 0);
        }
    }
    if let Some(first) = grown.first() {
        run.summary.uneven_coverage = true;
        run.note(format!(
            "Some labs, such as {first}, have joined or deposited since the run was begun, and its \
             earlier batches lack those deposits. To search them too, pass --restart."
        ));
    }
    if let batches @ 1.. = checkpoint.repeated_in_vain {
        run.note(format!(
            "{batches} batches keep their earlier answers, because the new ones lack a lab that those \
             had. To do without that lab, pass --restart."
        ));
    }
}
