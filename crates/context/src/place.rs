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
/// Many of these have a town with a country's name, such as `Peru, Indiana`. Without blanks.
const STATES: &str = "alabama alaska arizona arkansas california colorado connecticut delaware \
    florida georgia hawaii idaho illinois indiana iowa kansas kentucky louisiana maine maryland \
    massachusetts michigan minnesota mississippi missouri montana nebraska nevada newhampshire \
    newjersey newmexico newyork northcarolina northdakota ohio oklahoma oregon pennsylvania \
    rhodeisland southcarolina southdakota tennessee texas utah vermont virginia washington \
    westvirginia wisconsin wyoming";
/// Regions that are called like another country, or like a state of the USA.
const NAMESAKE_REGIONS: [(&str, &str); 6] = [
    ("BE", "luxembourg"),
    ("BG", "montana"),
    ("GN", "mali"),
    ("LR", "maryland"),
    ("NG", "niger"),
    ("UY", "florida"),
];
/// With north or south, each of these names another place, as in `Sudan: South`.
const DIVIDED: [&str; 5] = ["CY", "IE", "KP", "KR", "SD"];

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

/// The country that a part of a place names, unless it may as well name something else there.
fn clear_country(part: &str) -> Option<&str> {
    let word = words_of(part).concat();
    let is_code = word.len() <= 3 && !PLAIN_CODES.contains(&word.as_str());
    country(part).filter(|_| !is_code && !AMBIGUOUS.contains(&word.as_str()))
}

fn is_region_of(country: &str, part: &str) -> bool {
    match &*words_of(part).concat() {
        "north" | "northern" | "south" => !DIVIDED.iter().any(|it| is_same(it, country)),
        name => NAMESAKE_REGIONS.iter().any(|(of, it)| *it == name && is_same(of, country)),
    }
}

/// One part must clearly name a country, and no other may speak against it.
fn country_in(place: &str) -> Option<&str> {
    // Sequence archives write `USA: Georgia`, with the country first.
    let (head, rest) = match place.split_once(':') {
        None if country(place).is_some() => return country(place),
        Some((head, rest)) if clear_country(head).is_some() => (clear_country(head), rest),
        _ => (None, place),
    };
    // No town or region is called so.
    if head.is_some_and(|head| PLAIN_CODES.iter().any(|code| is_same(code, head))) {
        return head;
    }
    let parts = || rest.split([',', ':', ';', '/', '(', ')']).flat_map(|part| part.split(" - "));
    let found = head.or_else(|| parts().find_map(clear_country))?;
    let is_american = is_same(found, "us");
    let objects = |part: &str| {
        if head.is_some_and(|head| is_region_of(head, part)) {
            return false;
        }
        let words = words_of(part);
        let is_in = |list: &str, word: &str| list.split(' ').any(|it| it == word);
        !words.is_empty() && words.iter().all(|word| is_in(QUALIFIERS, word))
            || !is_american && is_in(STATES, &words.concat())
            || clear_country(part).is_some_and(|other| !is_same(other, found))
    };
    // What follows a name may be the larger place, as in `Lebanon, NH` or `China (ROC)`.
    let is_other_code = |part: &str| {
        let letters = part.matches(char::is_alphabetic).count();
        (letters == 2 || letters == 3 && !part.contains(char::is_lowercase))
            && !is_same(part.trim(), found)
    };
    let mut following = parts().skip_while(|part| clear_country(part).is_none());
    (!parts().any(objects) && (is_american || !following.any(is_other_code))).then_some(found)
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

    #[test]
    fn no_part_of_a_place_may_speak_against_its_country() {
        for place in [
            "CA: San Diego",
            "Georgia: Atlanta",
            "Niger: Nigeria",
            "Congo: Kinshasa",
            "Sudan: South",
            "Lebanon, NH",
            "Lebanon, N.H. 03766",
            "Peru, Indiana",
            "China (ROC)",
        ] {
            assert_eq!(country_in(place), None, "{place}");
        }
        for (place, wanted) in [
            ("CA: San Diego, USA", "USA"),
            ("Georgia: Atlanta, USA", "USA"),
            ("USA, Boston, MA", "USA"),
            ("Canada: Toronto, ON", "Canada"),
            ("Toronto, ON, Canada", "Canada"),
            ("Kenya (KE)", "Kenya"),
            ("Nigeria, Jos", "Nigeria"),
            ("Nigeria: Niger", "Nigeria"),
            ("Liberia: Maryland, Harper", "Liberia"),
            ("Sierra Leone: Northern", "Sierra Leone"),
            ("Tanzania, United Republic of: Moshi", "TZ"),
        ] {
            assert_eq!(country_in(place), Some(wanted), "{place}");
        }
    }
}
