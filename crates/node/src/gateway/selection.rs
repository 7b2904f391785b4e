//! The options of a search that name labs.

use api::{Problem, SearchRequest};
use search::{Selection, View};

/// Moves those options out of the request.
pub fn take(request: &mut SearchRequest) -> Selection {
    Selection {
        labs: request.labs.take().map(|labs| labs.into_iter().collect()),
        exclude_labs: request.exclude_labs.take().into_iter().flatten().collect(),
        as_of: request.as_of.take(),
        after: request.after.take().unwrap_or_default(),
    }
}

/// A misspelt name would silently search a lab that was to be left out, or the reverse. A lab that
/// has left the mesh may still be named, so that earlier answers and scripts stay usable.
pub fn check(selection: &Selection, view: &View) -> Result<(), Problem> {
    match selection.names().find(|(_, lab)| !view.knows(lab)) {
        None => Ok(()),
        Some((option, lab)) => Err(Problem::bad_request(format!(
            "{option} names {lab:.64}, but the mesh has no lab of that name; the coverage of any \
             answer lists the names"
        ))),
    }
}
