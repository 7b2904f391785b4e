//! From a search's body to its request.

use std::fmt::Display;

use crate::peak_lists::PeakLists;
use crate::{MAX_BATCH_SPECTRA, MAX_SEARCH_BODY_BYTES, Problem, SearchRequest};

/// Enough to name every lab of the largest mesh in three options.
const MAX_TEXTS: usize = 200_000;

/// Parsed, the shortest text takes over ten times its bytes. So they are counted before that.
pub fn check_texts(body: &[u8]) -> Result<(), Problem> {
    if body.len() <= 2 * MAX_TEXTS || memchr::memchr_iter(b'"', body).count() <= 2 * MAX_TEXTS {
        return Ok(());
    }
    Err(Problem::too_large(format!(
        "the body has over {MAX_TEXTS} names and other texts; split it, or name fewer labs"
    )))
}

/// Reads the body of `POST /v1/search`. Its values are checked by [`SearchRequest::options`] and
/// [`SearchRequest::queries`].
pub fn parse_search(body: &[u8]) -> Result<SearchRequest, Problem> {
    Some(parse(body)?).filter(|request| !request.is_for_sightings()).ok_or_else(|| {
        Problem::bad_request("min_matched_peaks is an option of /v1/sightings only; leave it out")
    })
}

/// Likewise for `POST /v1/sightings`.
pub fn parse_sightings(body: &[u8]) -> Result<SearchRequest, Problem> {
    parse(body).map(SearchRequest::for_sightings)
}

fn parse(body: &[u8]) -> Result<SearchRequest, Problem> {
    if body.len() > MAX_SEARCH_BODY_BYTES {
        let limit = MAX_SEARCH_BODY_BYTES >> 20;
        return Err(Problem::too_large(format!(
            "the body is over {limit} MiB; split the batch (--batch-size)"
        )));
    }
    check_texts(body)?;
    let complaint = |what: &dyn Display| {
        // An error may quote the input, which may be huge.
        let what: String = what.to_string().chars().take(500).collect();
        Problem::bad_request(format!("the body is not a search request: {what}"))
    };
    // Serde would also take an array of the fields' values.
    if !body.trim_ascii_start().starts_with(b"{") {
        return Err(complaint(&r#"send a JSON object such as {"spectra": [...]}"#));
    }
    if let Some(request) = parse_usual(body) {
        return Ok(request);
    }
    // A second, slower reading takes any spelling, and can say in which field an error is.
    let mut json = serde_json::Deserializer::from_slice(body);
    let request = serde_path_to_error::deserialize(&mut json).map_err(|error| complaint(&error))?;
    json.end().map_err(|error| complaint(&error))?;
    Ok(request)
}

/// If this gives a request, it is the one that `serde_json` alone would give.
fn parse_usual(body: &[u8]) -> Option<SearchRequest> {
    let PeakLists { rest, mz, intensity } = PeakLists::take_from(body, MAX_BATCH_SPECTRA)?;
    let mut request: SearchRequest = serde_json::from_slice(&rest).ok()?;
    // Each spectrum has both fields once, so the lists are theirs in order if none was overlooked.
    if mz.len() != request.spectra.len() || intensity.len() != mz.len() {
        return None;
    }
    for (spectrum, lists) in request.spectra.iter_mut().zip(mz.into_iter().zip(intensity)) {
        (spectrum.mz, spectrum.intensity) = lists;
    }
    Some(request)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// Both readings, as text in which 0 and -0 differ.
    fn readings(body: &str) -> [Option<String>; 2] {
        [parse_usual(body.as_bytes()), serde_json::from_str(body).ok()]
            .map(|request| request.map(|request| format!("{request:?}")))
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        #[test]
        fn a_list_is_read_or_refused_just_as_serde_json_does(
            list in prop_oneof![
                "(-?[0-9]{1,10}(\\.[0-9]{1,12})?([eE][-+]?[0-9]{1,3})?, ?){0,2}[0-9]{1,8}\\.[0-9]{1,8}",
                "([0-9]{1,9}|[-+.,.,eE \n\x0c\\]\\[é]|nan|inf){0,6}",
            ]
        ) {
            let [usual, plain] = readings(&format!(
                r#"{{"spectra":[{{"mz":[{list}],"precursor_mz":500,"intensity" : [{list}]}}]}}"#
            ));
            prop_assert_eq!(usual, plain);
        }
    }

    #[test]
    fn a_body_may_name_every_lab_but_not_have_any_number_of_texts() {
        let body = |names| format!(r#"{{"spectra":[],"labs":[{}"a"]}}"#, r#""a","#.repeat(names));
        assert!(parse_search(body(3 << 16).as_bytes()).is_ok());
        assert!(parse_search(body(MAX_TEXTS).as_bytes()).is_err());
    }

    #[test]
    fn nothing_else_is_taken_for_a_list_of_peaks() {
        let sound = r#"{"precursor_mz":5,"intensity":[1],"mz":[2]}"#;
        for (is_usual, spectrum, more) in [
            (true, r#"{"id":"\"mz\":[7]\\","precursor_mz":5,"mz":[3],"intensity":[]}"#, ""),
            (true, r#"{"precursor_mz":5,"mz":[3],"id":"mz","intensity":[4]}"#, ""),
            (true, sound, r#","where":{"mz":[],"intensity":["a"]},"labs":["mz"]"#),
            (false, r#"{"precursor_mz":5,"m\u007a":[3],"intensity":[4]}"#, ""),
            (false, r#"{"precursor_mz":5,"mz":[3],"mz":[3],"intensity":[4]}"#, ""),
            (false, r#"["intensity",5,2,[3],[4]],["mz",5,2,[5],[6]]"#, ""),
        ] {
            let [usual, plain] = readings(&format!(r#"{{"spectra":[{spectrum},{sound}]{more}}}"#));
            assert_eq!(usual.is_some(), is_usual, "{spectrum}{more}");
            assert!(usual.is_none() || usual == plain, "{spectrum}{more}");
        }
    }
}
