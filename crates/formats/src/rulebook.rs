//! All that differs between the rules that have read deposits.
//!
//! A deposit that is restored from its file must get exactly the entries that it had. So neither
//! book may ever change what it makes of a library, or of a run and its identifications: a new way
//! of reading needs a new book.

use spectra::{Entry, ReadingRules};

use crate::identifications::{SCAN_LABELS, labelled_scan};

pub(crate) struct Rulebook {
    /// In a text or XML, and as a whole page in a blib's array.
    pub refuses_zero_bytes: bool,
    /// A last entry that lacks peaks, or that ends in a digit, and a last row without a line break.
    pub refuses_doubtful_end: bool,
    /// Whether the whole file tells how MSP's `Mods=` count. If not, each entry tries 0 first.
    pub counts_by_file: bool,
    /// Each has the very atoms of an artefact or a reagent that Unimod lists earlier, and is far
    /// more often what a search for that mass was after.
    pub likelier_isomers: &'static [&'static str],
    /// Whether pepXML's description of a modification chooses among isomers.
    pub reads_descriptions: bool,
    /// Whether a mass that suits both the first residue and the N-terminus goes to the one that is free.
    pub shares_front: bool,
    /// Whether a listed mass that Unimod lacks outweighs the name that the sequence's rough mass suggests.
    pub keeps_listed_masses: bool,
    /// Whether two modifications that Unimod also knows as one get that one's name.
    pub merges_names: bool,
    /// Whether an unsigned mass is a residue with a usual modification sooner than a rare shift.
    pub prefers_usual_whole_mass: bool,
    /// Whether XML is damaged, and not just cut off, if an unclosed tag has swallowed later elements.
    pub refuses_runaway_markup: bool,
    /// Whether a row's id, or another row's title, can show that its number is not its scan.
    pub doubts_scan_column: bool,
    /// Whether a table is refused whole if most of its matches contradict their spectra, or some are clearly another run's.
    pub refuses_table_of_other_run: bool,
    /// Whether XML, a run's URI and its name in a Latin-1 table may have letters such as `µ`.
    /// If not, XML gets a `?` for each of their bytes.
    pub reads_beyond_ascii: bool,
    /// Whether Crux's `target_0` and `target_1` are known to be two runs.
    pub tells_crux_files_apart: bool,
    /// Whether a file that has one of the runs in a table's titles is known not to be another of them.
    pub tells_titled_runs_apart: bool,
    /// Whether a comma or a slash in a protein's description, or in brackets, is known to begin no other protein.
    pub keeps_protein_remarks: bool,
    /// Whether `REV_HV1H2` and its like are real proteins.
    pub knows_rev_proteins: bool,
    /// Whether columns such as MSFragger's `modification_info` are read.
    pub reads_further_lists: bool,
    /// Whether the plain peptide stands in for a blank modified one.
    pub falls_back_on_plain_peptide: bool,
    /// Whether rows that name their spectra alike, but differ in titled run or precursor, each get an estimated q-value.
    pub parts_spectra_of_one_name: bool,
    /// Takes a scan from one title alone. Without it, all the titles of a file are judged together.
    pub guess_scan: Option<fn(&str) -> Option<u64>>,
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
    reads_descriptions: false,
    shares_front: false,
    keeps_listed_masses: false,
    merges_names: false,
    prefers_usual_whole_mass: false,
    refuses_runaway_markup: false,
    doubts_scan_column: false,
    refuses_table_of_other_run: false,
    reads_beyond_ascii: false,
    tells_crux_files_apart: false,
    tells_titled_runs_apart: false,
    keeps_protein_remarks: false,
    knows_rev_proteins: false,
    reads_further_lists: false,
    falls_back_on_plain_peptide: false,
    parts_spectra_of_one_name: false,
    guess_scan: Some(any_two_equal_numbers),
    max_tags: 4 * Entry::MAX_PEPTIDE_BYTES,
    max_spread_bytes: usize::MAX,
};

pub(crate) const CORRECTED: Rulebook = Rulebook {
    refuses_zero_bytes: true,
    refuses_doubtful_end: true,
    counts_by_file: true,
    likelier_isomers: &["Butyryl", "Lactylation", "Hexanoyl", "Itaconatyl", "MG-H1"],
    reads_descriptions: true,
    shares_front: true,
    keeps_listed_masses: true,
    merges_names: true,
    prefers_usual_whole_mass: true,
    refuses_runaway_markup: true,
    doubts_scan_column: true,
    refuses_table_of_other_run: true,
    reads_beyond_ascii: true,
    tells_crux_files_apart: true,
    tells_titled_runs_apart: true,
    keeps_protein_remarks: true,
    knows_rev_proteins: true,
    reads_further_lists: true,
    falls_back_on_plain_peptide: true,
    parts_spectra_of_one_name: true,
    guess_scan: None,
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

/// As in `run.17.17.2`, but wherever they stand. Or else the scan of Percolator's `run_17_2_1`.
fn any_two_equal_numbers(title: &str) -> Option<u64> {
    if SCAN_LABELS.iter().any(|label| title.contains(label)) {
        return labelled_scan(title);
    }
    let name = title.split(' ').next()?;
    let numbers = |separator| {
        Vec::from_iter(name.split(separator).skip(1).map(|part: &str| part.parse::<u64>().ok()))
    };
    let dotted = numbers('.');
    let pair = dotted.windows(2).rev().find(|pair| pair[0].is_some() && pair[0] == pair[1]);
    match (pair, &numbers('_')[..]) {
        (Some(pair), _) => pair[0],
        (None, &[.., scan, Some(1..=9), Some(1)]) => scan,
        _ => None,
    }
}
