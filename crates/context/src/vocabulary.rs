//! Which values mean the same, so that people can type names where others have written terms.
//!
//! A lab applies this to its own contexts and to a filter alike, so the two never disagree on it.

use std::collections::HashMap;
use std::sync::LazyLock;

use celes::{Country, LookupTable};

use crate::field::alternatives;
use crate::{DepositContext, Field};

/// Those whose ids need not have the seven digits that the OBO Foundry's have.
const ONTOLOGIES: &str = "bto cellosaurus chebi cl clo cvcl doid efo envo fma foodon gaz hp icd10 \
    icd11 meddra mesh mod mondo ms ncbi ncbitax ncbitaxid ncbitaxon ncbitaxonomy ncit newt omim ordo \
    orpha orphanet pato po pride sctid sep snomed snomedct taxid taxon taxonomy uberon unimod xlmod";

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

/// From the [words](words_of) of each country's names to its code. Lists such as ISO 3166 turn a
/// name around, as in `Tanzania, United Republic of`.
static COUNTRIES: LazyLock<HashMap<Vec<String>, &str>> = LazyLock::new(|| {
    let usual = Country::get_countries().map(|country| (country.long_name, country.alpha2));
    let lines = include_str!("countries.txt").lines().filter_map(|line| line.split_once(" | "));
    let other = lines.flat_map(|(code, names)| alternatives(names).map(move |name| (name, code)));
    usual.into_iter().chain(other).map(|(name, code)| (words_of(name), code)).collect()
});

/// Folded and sorted, and without those that tell no two countries apart.
pub(crate) fn words_of(name: &str) -> Vec<String> {
    let words = name.split([' ', ',', '(', ')', '-']).map(fold);
    let mut words =
        Vec::from_iter(words.filter(|it| !["", "the", "of", "and", "&"].contains(&it.as_str())));
    words.sort_unstable();
    words
}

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

/// Whether it is like `NCBITaxon:9606` or `NCIT:C3262`, and no ratio or setting like `NCE:28`.
fn is_term(text: &str) -> bool {
    text.split_once(':').is_some_and(|(ontology, id)| {
        let is_word = |it: &str| !it.is_empty() && it.bytes().all(|it| it.is_ascii_alphanumeric());
        let is_obos = ontology.starts_with(char::is_alphabetic)
            && id.len() == 7
            && id.bytes().all(|it| it.is_ascii_digit());
        let is_known = || ONTOLOGIES.split(' ').any(|it| it.eq_ignore_ascii_case(ontology));
        (is_obos || is_known())
            && is_word(ontology)
            && is_word(id)
            && id.ends_with(|last: char| last.is_ascii_digit())
    })
}

/// Whether it has the shape of a term of any ontology, as `ICD10CM:B54.1` and `txid:562` have.
/// A ratio, a remark like `PCR:negative` and a small setting like `Ct:38.5` have not.
fn may_be_a_term(text: &str) -> bool {
    let is_of_a_term = |it: char| it.is_ascii_alphanumeric() || "-_.:".contains(it);
    let has_shape = text.split_once(':').is_some_and(|(ontology, id)| {
        let code = id.split('.').next().unwrap_or(id);
        ontology.starts_with(char::is_alphabetic)
            && code.len() >= 3
            && code.matches(char::is_numeric).count() >= 2
    });
    has_shape && text.chars().all(is_of_a_term) || is_term(&text.replace(' ', ""))
}

/// The term that an accession such as `NCBITaxon_9606`, or its address, stands for.
pub fn term_from(accession: &str) -> Option<String> {
    let term = accession.rsplit('/').next()?.replace(' ', "").replace('_', ":");
    is_term(&term).then_some(term)
}

/// The usual name for a value, if the vocabulary has it.
pub fn name_of(field: Field, value: &str) -> Option<&'static str> {
    let as_a_country = || COUNTRIES.get(&words_of(value)).copied();
    long_known_name_of(field, value).or_else(|| (field == Field::Country).then(as_a_country)?)
}

/// Likewise, but only by the spellings that a lab of 0.3.0 knows too.
pub(crate) fn long_known_name_of(field: Field, value: &str) -> Option<&'static str> {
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

/// A deposit's `malaria (UMLS:C0024530)` is found by its name even if that ontology is not known.
/// A month is found by its year.
/// A filter is not widened so, since the bracket may hold a setting that it means.
pub(crate) fn keys_of_deposit(field: Field, value: &str) -> Vec<String> {
    let names = alternatives(value).filter_map(|one| {
        let (name, bracket) = one.strip_suffix(')')?.rsplit_once('(')?;
        may_be_a_term(bracket).then_some(name)
    });
    let years =
        alternatives(value).filter_map(|it| it.get(..4).filter(|_| field == Field::Collected));
    names.chain(years).chain([value]).flat_map(|it| keys(field, it)).collect()
}

/// A warning for each bare term that no name finds, and each country that no code finds.
pub fn unknown_terms(context: &DepositContext) -> Vec<String> {
    let named = context.iter().filter(|(field, _)| *field != Field::Dataset);
    let values = named.flat_map(|(field, value)| alternatives(value).map(move |it| (field, it)));
    let warn = |(field, term)| {
        format!(
            "SpectraMesh has no name for the {field} {term}, so researchers find it only by that \
             term. Write its name too, as in \"NAME ({term})\""
        )
    };
    let warning = |(field, value)| match name_of(field, value) {
        None if is_term(value) => Some(warn((field, value))),
        None if field == Field::Country
            && keys(field, value).iter().all(|key| name_of(field, key).is_none()) =>
        {
            Some(format!(
                "SpectraMesh knows no country called {value}, so researchers find it only by those \
                 words. Write the country's ISO code, such as KE"
            ))
        }
        _ => None,
    };
    values.filter_map(warning).collect()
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
            (Country, "Tanzania, United Republic of", "Tanzania"),
            (Country, "Korea (the Republic of)", "KR"),
            (Country, "Korea, Democratic People's Republic of", "KP"),
            (Country, "Congo, The Democratic Republic of the", "CD"),
            (Country, "Republic of the Congo", "CG"),
            (Country, "Virgin Islands, U.S.", "VI"),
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
            (Tissue, "urine (1:10)", "plasma (1:10)"),
            (Tissue, "plasma (1:100)", "plasma (1:10)"),
            (Instrument, "Q Exactive (NCE:28)", "Orbitrap Fusion (NCE:28)"),
            (Country, "Niger", "Nigeria"),
        ] {
            assert!(!is_same(field, one, other), "{one} is not {other}");
        }
    }

    #[test]
    fn a_deposit_is_found_by_the_name_before_a_term_but_not_before_a_remark() {
        let is_found = |bracket: &str| {
            let own = keys_of_deposit(Disease, &format!("malaria ({bracket})"));
            keys(Disease, "malaria").iter().all(|key| own.contains(key))
        };
        for term in ["ICD10CM:B54", "ICD-10:B50.9", "UMLS:C0024530", "txid:562", "DOID: 12365"] {
            assert!(is_found(term), "{term}");
        }
        assert!(is_found("RRID:CVCL_0030") && is_found("ATCC:CCL-81"));
        for remark in ["PCR: negative", "PCR:negative", "1:10", "1:1000", "NCE:28", "Ct:38.5"] {
            assert!(!is_found(remark), "{remark}");
        }
    }
}
