//! An SDRF file names each sample's channel, and a context names the set of reagents.

use std::collections::BTreeSet;

use crate::sheet::fold;

/// Sets of one chemistry, which Unimod calls by the first name. Each has the channels of those before.
const TMT: [&str; 3] = ["TMT6plex", "TMT10plex", "TMT11plex"];

/// Our name for the isobaric tag of this name.
pub(crate) fn tag_named(name: &str) -> Option<&'static str> {
    Some(match &*fold(name) {
        "tmtpro" | "tmt16plex" | "tmt18plex" | "unimod2016" => "TMTpro",
        "tmt2plex" | "unimod738" => "TMT2plex",
        "tmt6plex" | "unimod737" => "TMT6plex",
        "tmt10plex" => "TMT10plex",
        "tmt11plex" => "TMT11plex",
        "iodotmt6plex" | "unimod1342" => "iodoTMT6plex",
        "cystmt6plex" | "unimod985" => "cysTMT6plex",
        "itraq8plex" | "unimod730" => "iTRAQ8plex",
        "itraq4plex" | "unimod214" => "iTRAQ4plex",
        _ => return None,
    })
}

/// The smallest set that has these channels, and the tag that the file lists. Nothing if the labels
/// are no channels of one set. The error says what disagrees.
pub(crate) fn reagent_of<'a>(
    labels: impl Iterator<Item = &'a String>,
    tags: &BTreeSet<&'static str>,
) -> Result<Option<&'static str>, String> {
    let labels = Vec::from_iter(labels.map(|label| fold(label)));
    let Some(smallest) = smallest_set(&labels) else { return Ok(None) };
    if tags.is_empty() || tag_named(smallest).is_none() {
        return Ok(Some(smallest));
    }
    let size = |set: &str| TMT.iter().position(|it| *it == set);
    if let Some((own, listed)) = size(smallest).zip(tags.iter().filter_map(|it| size(it)).max()) {
        return Ok(Some(TMT[own.max(listed)]));
    }
    let is_of_duplex = |label: &String| ["tmt126", "tmt127", "tmt127c"].contains(&label.as_str());
    match (smallest, &Vec::from_iter(tags.iter().copied())[..]) {
        _ if tags.contains(smallest) => Ok(Some(smallest)),
        (_, [tag @ "TMT2plex"]) if labels.iter().all(is_of_duplex) => Ok(Some(tag)),
        (_, [tag @ "TMTpro"]) if TMT.contains(&smallest) => Ok(Some(tag)),
        ("TMT6plex", [tag @ ("iodoTMT6plex" | "cysTMT6plex")])
        | ("iTRAQ4plex", [tag @ "iTRAQ8plex"]) => Ok(Some(tag)),
        (_, others) => Err(format!(
            "its channels are those of {smallest}, but its modifications have {}",
            others.join(" and ")
        )),
    }
}

fn smallest_set(labels: &[String]) -> Option<&'static str> {
    // A channel has the three digits of its mass. `TMT16` is a set.
    let is_channel = |label: &String| label.matches(char::is_numeric).count() == 3;
    let are_of = |family| labels.iter().all(|it| it.starts_with(family) && !it.contains("plex"));
    let has = |marks: &[&str]| labels.iter().any(|it| marks.iter().any(|mark| it.contains(mark)));
    let is = |names: &[&str]| labels.iter().all(|it| names.contains(&it.as_str()));
    Some(match () {
        () if are_of("silac") => "SILAC",
        () if are_of("tmt") && has(&["pro", "132", "133", "134", "135"]) => "TMTpro",
        () if is(&["tmt16", "tmt18"]) => "TMTpro",
        () if is(&["tmt11"]) || are_of("tmt") && has(&["131c"]) => "TMT11plex",
        () if is(&["tmt10"]) => "TMT10plex",
        () if !labels.iter().all(is_channel) => return None,
        () if are_of("tmt1") && has(&["n", "c"]) => "TMT10plex",
        () if are_of("tmt1") => "TMT6plex",
        () if are_of("itraq") && has(&["113", "118", "119", "121"]) => "iTRAQ8plex",
        () if are_of("itraq") && has(&["11"]) => "iTRAQ4plex",
        () => return None,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_listed_tag_decides_between_sets_that_share_channels() {
        let of = |label: &str, tag| {
            reagent_of([label.to_owned()].iter(), &tag_named(tag).into_iter().collect())
        };
        assert_eq!(of("TMT127N", "TMT6plex"), Ok(Some("TMT10plex")));
        assert_eq!(of("iTRAQ114", "iTRAQ8plex"), Ok(Some("iTRAQ8plex")));
        assert_eq!(of("TMT16", ""), Ok(Some("TMTpro")));
        assert_eq!(of("TMT12", ""), Ok(None));
        assert!(of("TMT134N", "TMT6plex").unwrap_err().contains("TMTpro, but"));
    }

    #[test]
    fn a_tag_that_names_its_set_is_not_taken_for_tmt6plex() {
        let of = |other: &str, tag| {
            let labels = ["TMT126", other].map(String::from);
            reagent_of(labels.iter(), &tag_named(tag).into_iter().collect())
        };
        for tag in ["TMT2plex", "TMT6plex", "iodoTMT6plex", "TMT10plex", "TMT11plex"] {
            assert_eq!(of("TMT127", tag), Ok(Some(tag)));
        }
        assert_eq!(of("TMT127C", "UNIMOD:738"), Ok(Some("TMT2plex")));
        assert_eq!(of("TMT131C", "TMT10plex"), Ok(Some("TMT11plex")));
        assert!(of("TMT131", "TMT2plex").is_err() && of("TMT127N", "iodoTMT6plex").is_err());
    }
}
