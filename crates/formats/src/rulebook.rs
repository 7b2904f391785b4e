//! All that differs between the rules that have read deposits.
//!
//! A deposit that is restored from its file must get exactly the entries that it had. So neither
//! book may ever change what it makes of a library: a new way of reading needs a new book.

use spectra::{Entry, ReadingRules};

pub(crate) struct Rulebook {
    /// In a text, and as a whole page in a blib's array.
    pub refuses_zero_bytes: bool,
    /// A last entry that lacks peaks, or that ends in a digit.
    pub refuses_doubtful_end: bool,
    /// Whether the whole file tells how MSP's `Mods=` count. If not, each entry tries 0 first.
    pub counts_by_file: bool,
    /// Each has the very atoms of an artefact or a reagent that Unimod lists earlier, and is far
    /// more often what a search for that mass was after.
    pub likelier_isomers: &'static [&'static str],
    /// The most modifications that a peptide's notation may have.
    pub max_tags: usize,
    /// The most text that its fixed modifications may stand for.
    pub max_spread_bytes: usize,
}

const ORIGINAL: Rulebook = Rulebook {
    refuses_zero_bytes: false,
    refuses_doubtful_end: false,
    counts_by_file: false,
    likelier_isomers: &[],
    max_tags: 4 * Entry::MAX_PEPTIDE_BYTES,
    max_spread_bytes: usize::MAX,
};

pub(crate) const CORRECTED: Rulebook = Rulebook {
    refuses_zero_bytes: true,
    refuses_doubtful_end: true,
    counts_by_file: true,
    likelier_isomers: &["Butyryl", "Lactylation", "Hexanoyl", "Itaconatyl", "MG-H1"],
    // No more fit in a canonical peptide, where each takes a letter and two brackets.
    max_tags: Entry::MAX_PEPTIDE_BYTES / 3,
    // No more could have been written out, so the work stays within that of the longest notation.
    max_spread_bytes: 4 * Entry::MAX_PEPTIDE_BYTES,
};

impl Rulebook {
    pub fn of(rules: ReadingRules) -> &'static Rulebook {
        match rules {
            ReadingRules::Original => &ORIGINAL,
            ReadingRules::Corrected => &CORRECTED,
        }
    }
}
