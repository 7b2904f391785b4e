//! The options of a search that name labs.

use std::time::Instant;

use api::{Problem, Refusal, SearchRequest};
use search::Selection;
use tokio::time::timeout_at;

use super::fair_share::Claim;
use super::resource_shares::out_of_memory;
use super::{Gateway, directory_reads};

/// What a name takes in a [`Selection`], beside its letters.
const NAME_BYTES: usize = 64;

/// Moves those options out of the request.
pub fn take(request: &mut SearchRequest) -> Selection {
    Selection {
        labs: request.labs.take().map(|labs| labs.into_iter().collect()),
        exclude_labs: request.exclude_labs.take().into_iter().flatten().collect(),
        as_of: request.as_of.take(),
        after: request.after.take().unwrap_or_default(),
    }
}

/// Raises the claim to what the names take, and returns that.
pub fn claim_memory(selection: &Selection, memory: &mut Claim) -> Result<usize, Problem> {
    let bytes = selection.names().map(|(_, lab)| NAME_BYTES + lab.len()).sum();
    memory.resize(memory.amount().max(bytes)).map_err(out_of_memory)?;
    Ok(bytes)
}

/// A misspelt name would silently search a lab that was to be left out, or the reverse. A lab that
/// has left the mesh may still be named, so that earlier answers and scripts stay usable.
///
/// The name may be of a lab that has just joined, and come from another gateway's answer. So only a
/// read of the directory that began after the request's `arrival` can show that it is wrong.
pub async fn check(
    gateway: &Gateway,
    selection: &Selection,
    arrival: Instant,
    cut_off: Instant,
) -> Result<(), Problem> {
    let unknown = {
        let directory_cache = gateway.directory_cache.read();
        selection.names().find(|(_, lab)| !directory_cache.view.knows(lab))
    };
    let Some((option, lab)) = unknown else { return Ok(()) };
    let read = timeout_at(cut_off.into(), directory_reads::begun_after(gateway, arrival)).await;
    if read.is_ok() && !gateway.directory_cache.read().has_heard_of(lab) {
        return Err(Problem::bad_request(format!(
            "{option} names {lab:.64}, but the mesh has no lab of that name; the coverage of any \
             answer lists the names"
        )));
    }
    Err(Problem::unavailable(format!(
        "{option} names {lab:.64}, which this gateway does not know yet; check the spelling, and \
         try again or use another gateway"
    ))
    .because(Refusal::Directory))
}

#[cfg(test)]
mod tests {
    use super::super::fair_share::FairShare;
    use super::*;

    #[test]
    fn names_count_as_they_are_parsed_and_not_as_they_were_sent() {
        let exclude_labs = (0..10_000).map(|number| number.to_string()).collect();
        let selection = Selection { exclude_labs, ..Selection::default() };
        let memory = FairShare::new(1 << 20, 1 << 20);
        let mut claims = [(); 2].map(|()| memory.claim(&"ada".into(), &Default::default()));
        assert_eq!(claims.each_mut().map(|it| claim_memory(&selection, it).is_ok()), [true, false]);
    }
}
