//! Cutting a place to its country. A town says more of a patient than a context may, so nothing
//! but the name of a known country ever comes out.

use crate::Field::Country;
use crate::field::alternatives;
use crate::vocabulary::{long_known_name_of, name_of, words_of};

/// Beside a town, any other code may be a state's, as in `Boston, MA`.
const PLAIN_CODES: [&str; 5] = ["us", "usa", "uk", "uae", "drc"];
/// Beside a town, each of these may be a region or another country.
const AMBIGUOUS: [&str; 8] =
    ["america", "congo", "georgia", "holland", "jersey", "macedonia", "samoa", "trinidad"];
/// A part that has only such words goes on with a name, as in `China, Republic of`.
const QUALIFIERS: &str = "american bissau british dem democratic dr dutch equatorial french new \
    north northern peoples rep republic south";

/// The country of one sample, by all the cells that give its place. A pool has several, as in
/// `Kenya | Uganda`. The error says why there is none.
pub fn countries_of<'a>(cells: &[&'a str]) -> Result<Vec<&'a str>, String> {
    let read = |cell: &&'a str| {
        Some((*cell, alternatives(cell).map(country_in).collect::<Option<Vec<_>>>()?))
    };
    let mut known = cells.iter().filter_map(read);
    let Some((first, countries)) = known.next() else {
        return Err(format!("\"{:.120}\" does not clearly name one country", cells.join("; ")));
    };
    let is_listed = |it: &&str| countries.iter().any(|one| is_same(one, it));
    match known.find(|(_, others)| !others.iter().all(is_listed)) {
        Some((other, _)) => Err(format!("\"{first:.120}\" and \"{other:.120}\" disagree")),
        None => Ok(countries),
    }
}

fn is_same(one: &str, other: &str) -> bool {
    name_of(Country, one) == name_of(Country, other)
}

/// As it is written, or as its code where a lab of 0.3.0 would not know that spelling.
fn country(name: &str) -> Option<&str> {
    let name = name.trim();
    long_known_name_of(Country, name).map(|_| name).or_else(|| name_of(Country, name))
}

fn country_in(place: &str) -> Option<&str> {
    // Sequence archives write `USA: Georgia`, with the country first.
    if let Some(found) = place.split(':').next().and_then(country) {
        return Some(found);
    }
    let mut found = None;
    for part in place.split([',', ':', ';', '/', '(', ')']).flat_map(|part| part.split(" - ")) {
        let is_qualifier = |word: &String| QUALIFIERS.split(' ').any(|it| it == word);
        match &words_of(part)[..] {
            [] => continue,
            words if words.iter().all(is_qualifier) => return None,
            [word] if word.len() <= 3 && !PLAIN_CODES.contains(&word.as_str()) => continue,
            [word] if AMBIGUOUS.contains(&word.as_str()) => continue,
            _ => {}
        }
        if let Some(named) = country(part)
            && !is_same(found.get_or_insert(named), named)
        {
            return None;
        }
    }
    found
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_country_leaves_a_place() {
        for (place, wanted) in [
            ("Kisumu, Kenya", "Kenya"),
            ("Uganda (Gulu)", "Uganda"),
            ("Gulu - Uganda", "Uganda"),
            ("Kenya: Kisumu", "Kenya"),
            ("Georgia", "Georgia"),
            ("USA: Lebanon, NH", "USA"),
            ("Atlanta, Georgia, USA", "USA"),
            ("San Diego, CA, United States", "United States"),
            ("Seoul, Republic of Korea", "Republic of Korea"),
            ("Congo, Democratic Republic of the", "CD"),
            ("Congo (Kinshasa)", "CD"),
        ] {
            assert_eq!(countries_of(&[place]), Ok(vec![wanted]), "{place}");
        }
        assert_eq!(countries_of(&["Kisumu, Kenya | UG"]), Ok(vec!["Kenya", "UG"]));
    }

    #[test]
    fn a_place_in_doubt_has_no_country() {
        for place in [
            "Kisumu",
            "Boston, MA",
            "Atlanta, Georgia",
            "Lebanon, USA",
            "Goma, Congo",
            "China, Republic of",
            "Ireland, Northern",
        ] {
            assert!(countries_of(&[place]).unwrap_err().contains(place));
        }
        let error = countries_of(&["Kenya", "Gulu, Uganda"]).unwrap_err();
        assert!(error.contains("Kenya") && error.contains("Uganda"));
    }
}
