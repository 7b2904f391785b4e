//! The hashes of one spectrum.
//!
//! Most are of the peaks. A precursor may be corrected, and a scan need not be identified.
//! Labs keep those of withdrawn deposits for good, so what a hash stands for must never change.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::LazyLock;

use itertools::Itertools;
use spectra::{Spectrum, Trace};

/// Fewer peaks may recur in another entry, so they stand for a scan only together with its peptide
/// or with its precursor. Either will do, since a new reading may change the other.
pub const TELLING_PEAKS: usize = 6;
/// A spectrum with fewer has no coarse hash.
const STRONGEST_PEAKS: usize = 8;
/// Weaker peaks this near to a chosen one may be its isotopes, which a converter may drop.
const ISOTOPE_WINDOW: f64 = 2.5;
/// The masses of peptides gather at multiples of this.
const MASS_SPACING: f64 = 1.0005;
const COARSE_STEPS: f64 = 64.0;
const FINE_STEPS: f64 = 512.0;
/// Fewer different heights may come from a rule, or from counts of a few ions, and so may recur.
const TELLING_HEIGHTS: usize = 4;
const TIME_STEP_S: f64 = 0.01;
const PRECURSOR_STEP: f64 = 0.05;

/// One is enough to show a shared scan. It is of every m/z and height, or else [fine](fine_hash).
pub const EXACT: usize = 0;
/// See [`coarse_hash`].
pub const COARSE: usize = 1;
/// Of every m/z alone. It outlasts new heights, but two libraries with computed m/z share it too.
pub const POSITIONS: usize = 2;
/// A deposit keeps its hashes as one of the kinds above.
pub const STORED_KINDS: usize = 3;
/// See [`time_hash`]. These are stored among the exact ones: whoever seeks one knows its kind.
pub const TIMES: usize = 3;
/// Of the run's name, with a key of the lab. These are stored likewise.
pub const NAME: usize = 4;
/// Any of [`hashes_of_run`]. These are only sought.
pub const RUN: usize = 5;
pub const KINDS: usize = 6;

/// Those of a scan that is not deposited, such as one that no search has identified.
pub fn hashes_of_run(spectrum: &Spectrum) -> impl Iterator<Item = u64> + use<> {
    hashes_of(spectrum, "").into_iter().take(2).flatten().map(|(_, hash)| hash)
}

/// Each with its kind. Neither the order of the peaks counts, nor a digit that a 32-bit float lacks.
pub fn hashes_of(spectrum: &Spectrum, peptide: &str) -> [Option<(usize, u64)>; 4] {
    let bits = |(mz, height): (f64, f64)| [mz, height].map(|it| (it as f32).to_bits());
    let mut peaks = Vec::with_capacity(spectrum.mz.len());
    peaks.extend(peaks_of(spectrum).map(bits));
    peaks.sort_unstable();
    let column = |at: usize| Vec::from_iter(peaks.iter().map(|peak| peak[at].to_le_bytes()));
    let mut hasher = blake3::Hasher::new();
    let positions = number_of(hasher.update(column(0).as_flattened()));
    hasher.update(column(1).as_flattened());
    let exact = |more: &[u8]| Some((EXACT, number_of(hasher.clone().update(more))));
    let precursor = (spectrum.precursor_mz as f32).to_le_bytes();
    match peaks.len() {
        0 => [None; 4],
        1..TELLING_PEAKS if peptide.is_empty() => [exact(&precursor), None, None, None],
        1..TELLING_PEAKS => [exact(peptide.as_bytes()), exact(&precursor), None, None],
        _ => {
            let strongest = strongest_peaks(spectrum);
            let coarse = coarse_hash_of(&strongest).map(|it| (COARSE, it));
            let fine = fine_hash(&strongest).map(|it| (EXACT, it));
            [exact(&[]), coarse, Some((POSITIONS, positions)), fine]
        }
    }
}

/// Of the whole masses and the relative heights of the strongest peaks. That is coarse enough to
/// outlast a conversion, and too fine to recur often in another injection of the same sample.
pub fn coarse_hash(spectrum: &Spectrum) -> Option<u64> {
    coarse_hash_of(&strongest_peaks(spectrum))
}

fn coarse_hash_of(strongest: &[(f64, f64)]) -> Option<u64> {
    static HASHER: LazyLock<blake3::Hasher> =
        LazyLock::new(|| blake3::Hasher::new_derive_key("spectramesh lab watch fingerprint 1"));
    Some(hash_of_shape(&HASHER, shape_of(strongest, COARSE_STEPS)?))
}

/// The same with heights so fine that no other injection has them. It outlasts any rounding of the m/z,
/// and mostly one of the heights to four digits.
fn fine_hash(strongest: &[(f64, f64)]) -> Option<u64> {
    static HASHER: LazyLock<blake3::Hasher> =
        LazyLock::new(|| blake3::Hasher::new_derive_key("spectramesh fine shape 1"));
    let shape = shape_of(strongest, FINE_STEPS)?;
    let heights = shape.iter().map(|[_, height]| height).dedup().count();
    (heights >= TELLING_HEIGHTS).then(|| hash_of_shape(&HASHER, shape))
}

/// The whole mass and the height in `steps` of each peak.
type Shape = [[u32; 2]; STRONGEST_PEAKS];

fn shape_of(strongest: &[(f64, f64)], steps: f64) -> Option<Shape> {
    let strongest @ [(_, highest), .., (_, lowest)] =
        *strongest.first_chunk::<STRONGEST_PEAKS>()?;
    // The quarter keeps ions of one and of two charges away from the edges.
    let mass = |mz: f64| (mz / MASS_SPACING + 0.25) as u32;
    let step = |height: f64| (steps * (height / highest).sqrt()).round() as u32;
    // Without heights, all spectra of one peptide are alike.
    (highest != lowest).then(|| strongest.map(|(mz, height)| [mass(mz), step(height)]))
}

fn hash_of_shape(hasher: &blake3::Hasher, mut shape: Shape) -> u64 {
    shape.sort_unstable();
    let bytes = shape.map(|peak| peak.map(u32::to_le_bytes));
    number_of(hasher.clone().update(bytes.as_flattened().as_flattened()))
}

/// Of the scan's number, its retention time and its precursor, which stay when its peaks are picked anew.
pub fn time_hash(spectrum: &Spectrum, trace: &Trace) -> Option<u64> {
    static HASHER: LazyLock<blake3::Hasher> =
        LazyLock::new(|| blake3::Hasher::new_derive_key("spectramesh scan time 1"));
    // Some converters write 0 for a time that they do not know.
    let time = trace.retention_time_s.filter(|it| *it > 0.0)? / TIME_STEP_S;
    let precursor = spectrum.precursor_mz / PRECURSOR_STEP;
    let bytes = [trace.scan?, time.round() as u64, precursor.round() as u64].map(u64::to_le_bytes);
    Some(number_of(HASHER.clone().update(bytes.as_flattened())))
}

/// A name may tell of a patient and can be guessed, so its hash is of no use without the `key`.
pub fn name_hash(key: &[u8; 32], run: &str) -> u64 {
    let key = blake3::derive_key("spectramesh name of a run 1", key);
    number_of(blake3::Hasher::new_keyed(&key).update(run.as_bytes()))
}

/// The m/z and the height of each, the strongest first.
fn strongest_peaks(spectrum: &Spectrum) -> Vec<(f64, f64)> {
    // It orders doubles as `total_cmp` does, and is its own inverse.
    let ordered = |bits: i64| bits ^ ((bits >> 63) & i64::MAX);
    // Of two equal peaks, the lighter comes first.
    let key = |(mz, height): (f64, f64)| (height.to_bits(), Reverse(ordered(mz.to_bits() as i64)));
    let mut peaks = Vec::with_capacity(spectrum.mz.len());
    peaks.extend(peaks_of(spectrum).map(key));
    let (mut peaks, mut chosen) = (BinaryHeap::from(peaks), Vec::with_capacity(STRONGEST_PEAKS));
    while chosen.len() < STRONGEST_PEAKS
        && let Some((height, Reverse(mz))) = peaks.pop()
    {
        let (mz, height) = (f64::from_bits(ordered(mz) as u64), f64::from_bits(height));
        if chosen.iter().all(|other: &(f64, f64)| (other.0 - mz).abs() > ISOTOPE_WINDOW) {
            chosen.push((mz, height));
        }
    }
    chosen
}

fn peaks_of(spectrum: &Spectrum) -> impl Iterator<Item = (f64, f64)> {
    let peaks = spectrum.mz.iter().copied().zip(spectrum.intensity.iter().copied());
    peaks.filter(|&(_, height)| height > 0.0)
}

fn number_of(hasher: &blake3::Hasher) -> u64 {
    u64::from_le_bytes(*hasher.finalize().as_bytes().first_chunk().expect("a hash has 32 bytes"))
}
