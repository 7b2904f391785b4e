//! What the log's format fixes, and errors therefore quote.

use spectra::ReadingRules;

pub const VERSION: u8 = 2;
/// The most peaks of one entry. With a block's target size, it bounds the block.
pub const MAX_PEAKS: usize = 1 << 20;

/// The formats are alike but for the rules that read their entries.
pub fn version_for(rules: ReadingRules) -> u8 {
    match rules {
        ReadingRules::Original => 1,
        ReadingRules::Corrected => VERSION,
    }
}

pub fn rules_of(version: u8) -> Option<ReadingRules> {
    let mut all = [ReadingRules::Original, ReadingRules::Corrected].into_iter();
    all.find(|&rules| version_for(rules) == version)
}
