//! From a search's body to its request.

use std::fmt::Display;

use crate::{MAX_SEARCH_BODY_BYTES, Problem, SearchRequest};

/// Reads the body of `POST /v1/search`. Its values are checked by [`SearchRequest::options`] and
/// [`SearchRequest::queries`].
pub fn parse_search(body: &[u8]) -> Result<SearchRequest, Problem> {
    if body.len() > MAX_SEARCH_BODY_BYTES {
        let limit = MAX_SEARCH_BODY_BYTES >> 20;
        return Err(Problem::too_large(format!(
            "the body is over {limit} MiB; split the batch (--batch-size)"
        )));
    }
    let complaint = |what: &dyn Display| {
        // An error may quote the input, which may be huge.
        let what: String = what.to_string().chars().take(500).collect();
        Problem::bad_request(format!("the body is not a search request: {what}"))
    };
    // Serde would also take an array of the fields' values.
    if !body.trim_ascii_start().starts_with(b"{") {
        return Err(complaint(&r#"send a JSON object such as {"spectra": [...]}"#));
    }
    if let Ok(request) = serde_json::from_slice(body) {
        return Ok(request);
    }
    // Only a second, slower reading can say in which field the error is.
    let mut json = serde_json::Deserializer::from_slice(body);
    let request = serde_path_to_error::deserialize(&mut json).map_err(|error| complaint(&error))?;
    json.end().map_err(|error| complaint(&error))?;
    Ok(request)
}
