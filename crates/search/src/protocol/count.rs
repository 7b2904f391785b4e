//! What a lab answers to a look-up.

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use spectra::{Entry, SequenceKey};

use crate::ByContext;

/// The most sequences of one look-up.
pub const MAX_SEQUENCES: usize = 2000;

/// Of two counts from one lab, the greater is that of more deposits.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Count {
    /// The last deposit that was counted. Under a filter, more deposits need not mean more spectra,
    /// for a context may have been corrected between two counts.
    pub through: u32,
    pub spectra: u64,
    /// For a look-up of sequences: which peptides those spectra are of. For sightings: the rows.
    pub forms: Forms,
    /// Only if the batch asks for contexts.
    pub by_context: ByContext,
}

/// Peptides with their counts of spectra, or [`Sighting`](crate::Sighting)s, as bytes that the tiers pass on unread.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Forms(Vec<u8>);

impl From<u64> for Count {
    fn from(spectra: u64) -> Count {
        Count { spectra, ..Count::default() }
    }
}

impl Count {
    /// `forms` are in order of peptide.
    pub fn of_forms<'a>(forms: impl IntoIterator<Item = (&'a [u8], u64)>) -> Count {
        let mut spectra = 0;
        let forms = Forms::of_rows(forms.into_iter().inspect(|form| spectra += form.1));
        Count { spectra, forms, ..Count::default() }
    }

    pub fn byte_count(&self) -> usize {
        self.forms.byte_count() + self.by_context.byte_count()
    }

    /// Whether a lab could have counted this. `sequences` are sorted.
    pub(crate) fn could_be_of(&self, sequences: &[SequenceKey]) -> bool {
        let (mut left, mut last) = (self.spectra, "");
        let is_plausible = |(peptide, spectra)| {
            std::mem::replace(&mut last, peptide) < peptide
                && spectra > 0
                && could_be_a_peptide(peptide)
                && sequences.binary_search(&SequenceKey::of(peptide.as_bytes())).is_ok()
                && left.checked_sub(spectra).map(|rest| left = rest).is_some()
        };
        self.forms.has_only::<(&str, u64)>(is_plausible) && left == 0
    }
}

pub(super) fn could_be_a_peptide(text: &str) -> bool {
    (1..=Entry::MAX_PEPTIDE_BYTES).contains(&text.len())
        && !text.contains(|letter: char| letter.is_ascii_control())
}

impl Forms {
    /// What one lab may send: about 20 forms of each sequence of a full look-up.
    pub const MAX_BYTES: usize = 1 << 20;
    /// What a gateway keeps of all labs together. Their JSON is about four times as long.
    pub const MAX_BYTES_OF_ANSWER: usize = 16 << 20;

    pub fn iter(&self) -> impl Iterator<Item = (&str, u64)> {
        self.rows()
    }

    pub(super) fn of_rows(rows: impl Iterator<Item = impl Serialize>) -> Forms {
        let append = |bytes, row| postcard::to_extend(&row, bytes).expect("it has a known length");
        Forms(rows.fold(Vec::new(), append))
    }

    pub(super) fn rows<'a, Row: Deserialize<'a>>(&'a self) -> impl Iterator<Item = Row> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || take_row(&mut rest))
    }

    /// Whether it is whole rows, each of which passes.
    pub(super) fn has_only<'a, Row: Deserialize<'a>>(
        &'a self,
        passes: impl FnMut(Row) -> bool,
    ) -> bool {
        let mut rest = &self.0[..];
        std::iter::from_fn(|| take_row(&mut rest)).all(passes) && rest.is_empty()
    }

    pub fn byte_count(&self) -> usize {
        self.0.len()
    }
}

pub(crate) fn form_bytes(counts: &[(u16, Count)]) -> usize {
    counts.iter().map(|(_, count)| count.byte_count()).sum()
}

fn take_row<'a, Row: Deserialize<'a>>(bytes: &mut &'a [u8]) -> Option<Row> {
    let (row, rest) = postcard::take_from_bytes(bytes).ok()?;
    *bytes = rest;
    Some(row)
}

impl Serialize for Forms {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.0)
    }
}

impl<'de> Deserialize<'de> for Forms {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Forms, D::Error> {
        Ok(Forms(<&[u8]>::deserialize(deserializer)?.to_vec()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_distinct_forms_of_the_sequences_that_add_up_are_plausible() {
        let asked = [SequenceKey::of(b"PEMLK")];
        let count = |forms: &[(&'static str, u64)]| {
            Count::of_forms(forms.iter().map(|&(peptide, spectra)| (peptide.as_bytes(), spectra)))
        };
        let honest = count(&[("PEMIK", 2), ("PEM[Oxidation]LK", 1)]);
        assert!(honest.could_be_of(&asked));
        assert!(honest.forms.iter().eq([("PEMIK", 2), ("PEM[Oxidation]LK", 1)]));
        let with_a_tail = Forms([&honest.forms.0[..], &[9]].concat());
        for lie in [
            count(&[("PEMLR", 1)]),
            count(&[("PEMLK", 1), ("PEMLK", 1)]),
            count(&[("PEMIK", 0), ("PEMLK", 1)]),
            count(&[("PEM[\x1b]LK", 1)]),
            Count::from(1),
            Count { spectra: 2, ..honest.clone() },
            Count { spectra: 4, ..honest.clone() },
            Count { forms: with_a_tail, ..honest.clone() },
        ] {
            assert!(!lie.could_be_of(&asked), "{lie:?}");
        }
    }
}
