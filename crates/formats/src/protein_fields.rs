//! The fields in which a library's entry lists its proteins, in any format, and what they make it.

use std::collections::HashSet;

use crate::problem::Fault;
use crate::proteins::Proteins;
use crate::readers::Readers;
use crate::text::excerpt;

pub(crate) const MAX_PROTEIN_COLUMNS: usize = 32;
/// Folded, and each also with an `s` at its end.
const ACCESSIONS: [&str; 8] = [
    "protein",
    "proteinid",
    "proteingroup",
    "proteinaccession",
    "pgproteingroup",
    "pgproteinaccession",
    "uniprotid",
    "accession",
];
/// A decoy may keep its target's name, so this can only show that an entry is a decoy.
const NAME: &str = "proteinname";
/// These keep a decoy's mark, which a tool may strip for the others.
const VERBATIM: [&str; 2] = ["proteingroup", "proteinid"];
/// What tools write where they have no protein. Folded.
const PLACEHOLDERS: [&str; 5] = ["none", "null", "na", "nan", "unknown"];

/// Whether a field or a column of this name lists proteins.
pub(crate) fn lists_proteins(key: &[u8]) -> bool {
    lists_accessions(key) || is_called(key, NAME)
}

pub(crate) fn lists_accessions(key: &[u8]) -> bool {
    ACCESSIONS.iter().any(|name| is_called(key, name))
}

fn is_called(key: &[u8], name: &str) -> bool {
    let letters = key.iter().filter(|it| it.is_ascii_alphanumeric());
    let mut letters = letters.map(u8::to_ascii_lowercase);
    letters.by_ref().take(name.len()).eq(name.bytes())
        && matches!([letters.next(), letters.next()], [None | Some(b's'), None])
}

#[derive(Debug)]
struct Listing {
    key: Vec<u8>,
    list: Vec<u8>,
    /// It is a field of names, in which nothing is an unmistakable mark.
    has_plain_names: bool,
}

/// The first field that lists only decoys, and the first that lists a target.
#[derive(Debug, Default)]
pub(crate) struct ProteinFields {
    decoy: Option<Listing>,
    target: Option<Listing>,
    is_in_doubt: bool,
    has_verbatim_target: bool,
    /// A field of accessions lists no clear target.
    has_marked_field: bool,
    is_of_match: bool,
}

impl ProteinFields {
    /// For a table of identifications, where any column of accessions outweighs a plain name.
    pub fn of_match() -> Self {
        Self { is_of_match: true, ..Self::default() }
    }

    pub fn add(&mut self, key: &[u8], list: &[u8], readers: Readers) {
        let shows_targets = readers > Readers::Of030
            && !is_called(key, NAME)
            && list.iter().any(u8::is_ascii_alphabetic)
            && !PLACEHOLDERS.iter().any(|word| is_called(list, word));
        let verdict = Proteins::in_library(list, readers);
        self.has_marked_field |= verdict != Proteins::Target && !is_called(key, NAME);
        let first = match verdict {
            Proteins::Decoy => &mut self.decoy,
            Proteins::Target if shows_targets => {
                self.has_verbatim_target |= VERBATIM.iter().any(|name| is_called(key, name));
                &mut self.target
            }
            other => return self.is_in_doubt |= other == Proteins::InDoubt,
        };
        first.get_or_insert_with(|| Listing {
            key: key.to_vec(),
            list: list.to_vec(),
            has_plain_names: readers > Readers::Of030
                && is_called(key, NAME)
                && Proteins::in_free_text(list, readers) == Proteins::Target,
        });
    }

    /// Takes any field of a text format, of which 0.3.0 knew one name.
    pub fn offer(&mut self, key: &[u8], value: &[u8], readers: Readers) {
        if lists_proteins(key) && (readers > Readers::Of030 || key.eq_ignore_ascii_case(b"protein"))
        {
            self.add(key, value, readers);
        }
    }

    pub fn verdict(&self) -> Result<Proteins, Fault> {
        match (&self.decoy, &self.target) {
            (None, _) if self.is_in_doubt => Ok(Proteins::InDoubt),
            (None, _) => Ok(Proteins::Target),
            // A field that is repeated is one list.
            (Some(decoy), Some(target)) if decoy.key == target.key => Ok(Proteins::Target),
            (Some(decoy), Some(target))
                if (self.has_verbatim_target || self.is_of_match && !self.has_marked_field)
                    && decoy.has_plain_names
                    && !target.is_cut_from(decoy) =>
            {
                Ok(Proteins::Target)
            }
            (Some(decoy), Some(target)) if !target.is_cut_from(decoy) => Err(Fault::Cell(format!(
                "{} is \"{}\", which has only decoys, but {} is \"{}\"; correct one of them, or mark \
                 the entry with a Decoy of 1",
                excerpt(&decoy.key),
                excerpt(&decoy.list),
                excerpt(&target.key),
                excerpt(&target.list),
            ))),
            (Some(decoy), None) if decoy.has_plain_names && !self.has_marked_field => {
                Ok(Proteins::Target)
            }
            (Some(_), _) => Ok(Proteins::Decoy),
        }
    }
}

impl Listing {
    /// Tools cut `P02769` out of `rev_sp|P02769|ALBU_BOVIN` for a column of its own.
    fn is_cut_from(&self, other: &Listing) -> bool {
        self.words().is_subset(&other.words())
    }

    fn words(&self) -> HashSet<&[u8]> {
        self.list.split(|it| !it.is_ascii_alphanumeric()).filter(|it| !it.is_empty()).collect()
    }
}
