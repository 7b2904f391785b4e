//! Which values mean the same, so that people can type names where others have written terms.
//!
//! A lab applies this to its own contexts and to a filter alike, so the two never disagree on it.

use std::collections::HashMap;
use std::sync::LazyLock;

use celes::{Country, LookupTable};

use crate::field::alternatives;
use crate::{DepositContext, Field};

/// From each folded spelling to the name for which it stands.
static NAMES: LazyLock<HashMap<(Field, String), &str>> = LazyLock::new(|| {
    let mut names = HashMap::new();
    for country in Country::get_countries() {
        let short = country.long_name.trim_start_matches("The ");
        let spellings = [country.alpha2, country.alpha3, country.long_name, short];
        let spellings = spellings.iter().chain(country.aliases.iter());
        names.extend(spellings.map(|it| ((Field::Country, fold(it)), country.alpha2)));
    }
    names.extend(listed().map(|(field, spelling, name)| ((field, fold(spelling)), name)));
    names
});

/// Each spelling of the file, between its field and its name.
fn listed() -> impl Iterator<Item = (Field, &'static str, &'static str)> {
    include_str!("vocabulary.txt").split("\n[").skip(1).flat_map(|section| {
        let (field, lines) = section.split_once("]\n").expect("a section has a heading");
        let field: Field = field.parse().expect("a heading is a field");
        lines.lines().filter(|line| !line.starts_with('#')).flat_map(move |line| {
            let name = alternatives(line).next().unwrap_or(line);
            alternatives(line).map(move |spelling| (field, spelling, name))
        })
    })
}

/// `Q-Exactive` and `q exactive` are one spelling, but `COVID-` is not `COVID`.
fn fold(spelling: &str) -> String {
    let plain = deunicode::deunicode(spelling).to_ascii_lowercase();
    let sign = if plain.ends_with('-') { "-" } else { "" };
    plain.replace([' ', '-', '_', '.', ':', '\''], "") + sign
}

/// Whether it is like `NCBITaxon:9606` or `NCIT:C3262`.
fn is_term(text: &str) -> bool {
    text.split_once(':').is_some_and(|(ontology, id)| {
        let is_word = |it: &str| !it.is_empty() && it.bytes().all(|it| it.is_ascii_alphanumeric());
        is_word(ontology) && is_word(id) && id.ends_with(|last: char| last.is_ascii_digit())
    })
}

/// The usual name for a value, if the vocabulary has it.
pub fn name_of(field: Field, value: &str) -> Option<&'static str> {
    NAMES.get(&(field, fold(value))).copied()
}

/// Two values match if they share one of these. `Vero E6 (CVCL:0574)` is its name and its term.
pub(crate) fn keys(field: Field, value: &str) -> Vec<String> {
    let spellings = alternatives(value).flat_map(|one| {
        let parts = one.strip_suffix(')').and_then(|rest| rest.rsplit_once('('));
        parts.filter(|(_, term)| is_term(term)).map_or(vec![one], |(name, term)| vec![name, term])
    });
    let plain = |text: &str| Vec::from_iter(text.split_whitespace()).join(" ").to_lowercase();
    spellings.map(|spelling| plain(name_of(field, spelling).unwrap_or(spelling))).collect()
}

/// A warning for each bare term that no name finds.
pub fn unknown_terms(context: &DepositContext) -> Vec<String> {
    let named = context.iter().filter(|(field, _)| *field != Field::Dataset);
    let values = named.flat_map(|(field, value)| alternatives(value).map(move |it| (field, it)));
    let warn = |(field, term)| {
        format!(
            "SpectraMesh has no name for the {field} {term}, so researchers find it only by that \
             term. Write its name too, as in \"NAME ({term})\""
        )
    };
    values.filter(|&(field, it)| is_term(it) && name_of(field, it).is_none()).map(warn).collect()
}

/// A value for people to read, with a name in place of each term that has one.
pub fn in_words(field: Field, value: &str) -> String {
    let words =
        alternatives(value).map(|it| name_of(field, it).filter(|_| is_term(it)).unwrap_or(it));
    Vec::from_iter(words).join(" | ")
}

/// Each term of the vocabulary, between its field and its name.
pub fn terms() -> impl Iterator<Item = (Field, &'static str, &'static str)> {
    listed().filter(|(_, spelling, _)| is_term(spelling))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Field::{Country, Dataset, Disease, Instrument, Organism, Tissue};

    fn is_same(field: Field, one: &str, other: &str) -> bool {
        keys(field, one).iter().any(|key| keys(field, other).contains(key))
    }

    #[test]
    fn no_spelling_stands_for_two_names() {
        listed().for_each(|(field, it, name)| assert_eq!(name_of(field, it), Some(name), "{it}"));
    }

    #[test]
    fn names_terms_and_codes_of_one_thing_match() {
        for (field, one, other) in [
            (Organism, "HUMAN", "NCBITaxon_9606"),
            (Organism, "e.coli", "mouse | Escherichia coli"),
            (Organism, "vero  e6", "Vero E6 (CVCL:0574)"),
            (Organism, "CVCL:0574", "Vero E6 (CVCL:0574)"),
            (Instrument, "Q-Exactive", "MS:1001911"),
            (Country, "Côte d’Ivoire", "CI"),
            (Country, "UK", "United Kingdom"),
            (Country, "Philippines", "PHL"),
            (Country, "Viet Nam", "vn"),
        ] {
            assert!(is_same(field, one, other), "{one} is {other}");
        }
    }

    #[test]
    fn values_that_only_look_alike_do_not() {
        for (field, one, other) in [
            (Disease, "COVID-", "COVID"),
            (Disease, "COVID+", "COVID-"),
            (Dataset, "run-1-12", "run-11-2"),
            (Instrument, "Q Exactive HF", "Q Exactive HF-X"),
            (Tissue, "lung (left)", "lung (right)"),
            (Country, "Niger", "Nigeria"),
        ] {
            assert!(!is_same(field, one, other), "{one} is not {other}");
        }
    }
}
