//! One mass for both the N-terminus and the first residue, as Skyline, EncyclopeDIA and X!Tandem write it.
//!
//! Acetyl with Oxidation would otherwise be read as Carboxymethyl, which has the same atoms.

use crate::readers::Readers;

/// TMT6plex, TMTpro, iTRAQ4plex, iTRAQ8plex, Dimethyl and Acetyl. Then Propionyl, the light and the
/// heavy mTRAQ, three heavy dimethyls, and TMT2plex.
#[rustfmt::skip]
const TERMINAL: [&str; 13] = [
    "+229.1629", "+304.2071", "+144.1021", "+304.2054", "+28.0313", "+42.0106",
    "+56.0262", "+140.095", "+148.1092", "+32.0564", "+34.0631", "+36.0757", "+225.1558",
];
const TERMINAL_IN_030: usize = 6;

/// The shifts of the terminus and of the side chain, if this is a usual sum on this first residue.
pub(super) fn split(mass: f64, residue: u8, readers: Readers) -> Option<[&'static str; 2]> {
    let known = if readers == Readers::Of030 { &TERMINAL[..TERMINAL_IN_030] } else { &TERMINAL };
    let pairs = known.iter().filter_map(|&terminal| match residue {
        b'M' => Some([terminal, "+15.9949"]),
        b'C' => Some([terminal, "+57.0215"]),
        b'S' | b'T' | b'Y' => Some([terminal, "+79.9663"]),
        b'K' => Some([terminal, terminal]),
        _ => None,
    });
    // The two TMTs also label these side chains.
    let is_labelled = b"HSTY".contains(&residue);
    let pairs = pairs.chain(TERMINAL[..2].iter().filter(|_| is_labelled).map(|&tmt| [tmt, tmt]));
    let miss =
        |pair: &[&str; 2]| (pair.iter().flat_map(|it| it.parse::<f64>()).sum::<f64>() - mass).abs();
    // A mass of one decimal may be off by half of that.
    let tolerance = if (mass * 10.0 - (mass * 10.0).round()).abs() < 1e-6 { 0.06 } else { 0.006 };
    pairs.filter(|pair| miss(pair) <= tolerance).min_by(|a, b| miss(a).total_cmp(&miss(b)))
}
