//! Hits as a stream of bits, in two fifths of their bytes. Nothing is lost, whatever they hold.
//!
//! A hit has these fields. Most are short only if hits come by query entry, and then best first.
//!
//! ```text
//! query entry and charge, as steps | lab, as its place among the reply's | deposit | index | matched peaks |
//! score and precursor's key, as steps within one query entry | what the precursor has beyond its key |
//! peptide, in runs of 5-bit residues | USI and context, less what they share with the previous ones
//! ```

use spectra::HitRef;
use spectra::bits::{BitReader, BitWriter, bit_length};

use super::{HEAD_BYTES, Hits, LENGTH_BITS};

/// These follow a run of residues. A level's list never changes.
const MODIFICATIONS: [&[u8]; 13] = [
    b"[Carbamidomethyl]",
    b"[Oxidation]",
    b"[TMT6plex]",
    b"[TMT6plex]-",
    b"[TMTpro]",
    b"[TMTpro]-",
    b"[Phospho]",
    b"[Acetyl]",
    b"[Acetyl]-",
    b"[Deamidated]",
    b"[Gln->pyro-Glu]-",
    b"[iTRAQ4plex]",
    b"[iTRAQ4plex]-",
];
/// The codes after a run. Those between stand for the modifications.
const END: u64 = 0;
const OTHER_TEXT: u64 = MODIFICATIONS.len() as u64 + 1;
const RESIDUE_BITS: u32 = 5;
const EACH_BYTE: u64 = u64::from_le_bytes([1; 8]);
const KEYS_PER_MZ: f64 = 100_000.0;

/// The usual sizes of values, in bits.
const MATCHED_PEAKS: u32 = 3;
const RUN: u32 = 4;
const TEXT: u32 = 4;
const BEYOND_KEY: u32 = 26;
/// For a query entry's first hit, whose steps are from zero, and for its others.
const SCORE: [u32; 2] = [20, 14];
const KEY: [u32; 2] = [28, 10];

/// The hit before, from which steps are taken.
#[derive(Default)]
struct Previous {
    entry: u8,
    charge: u8,
    score: u32,
    key: u32,
}

impl Previous {
    /// Returns which of the two sizes the hit's steps have.
    fn go_to(&mut self, entry: u8) -> usize {
        if std::mem::replace(&mut self.entry, entry) != entry {
            (self.score, self.key) = (0, 0);
        }
        usize::from(self.key != 0)
    }
}

impl Hits {
    /// `labs` are those of the reply's outcomes.
    pub(crate) fn write_bits(&self, labs: &[u16], bits: &mut BitWriter) {
        bits.put_scaled(&[self.count as u64], 0);
        if self.is_empty() {
            return;
        }
        let any =
            self.iter().fold([0; 2], |any, (_, hit)| [any[0] | hit.deposit, any[1] | hit.index]);
        let [deposit_bits, index_bits] = any.map(|it| bit_length(it.into()));
        bits.put((deposit_bits | index_bits << 6).into(), 12);
        let (mut previous, mut texts) = (Previous::default(), [&[][..]; 2]);
        let mut rest = &self.bytes[..];
        for record in self.records() {
            let (entry, hit) = (record.entry(), record.hit());
            let (key, charge) = (key_of(hit.precursor_mz), hit.charge);
            let beyond_key = step(mz_of(key).to_bits(), hit.precursor_mz.to_bits());
            let own_texts = [hit.usi, record.context()];
            let has_texts = own_texts.iter().any(|text| !text.is_empty());
            let place = labs.binary_search(&hit.lab).ok();
            let is_odd = beyond_key != 0 || has_texts || place.is_none();
            let entry_step = entry.wrapping_sub(previous.entry).into();
            let charge_step = step(previous.charge.into(), charge.into());
            bits.put_scaled(&[entry_step, charge_step, is_odd.into()], 0);
            let size = previous.go_to(entry);
            let lab_and_index =
                place.unwrap_or(0) as u64 | u64::from(hit.index) << place_bits(labs);
            bits.put(lab_and_index, place_bits(labs) + index_bits);
            bits.put(hit.deposit.into(), deposit_bits);
            bits.put_scaled(&[hit.matched_peaks.into()], MATCHED_PEAKS);
            bits.put_scaled(&[step(previous.score.into(), hit.score.into())], SCORE[size]);
            bits.put_scaled(&[step(previous.key.into(), key.into())], KEY[size]);
            write_peptide(&rest[HEAD_BYTES..], hit.peptide.len(), bits);
            rest = &rest[record.whole.len()..];
            previous = Previous { entry, charge, score: hit.score, key };
            if !is_odd {
                continue;
            }
            bits.put_scaled(&[place.is_none(), beyond_key != 0, has_texts].map(u64::from), 0);
            if place.is_none() {
                bits.put(hit.lab.into(), u16::BITS);
            }
            if beyond_key != 0 {
                bits.put_scaled(&[beyond_key], BEYOND_KEY);
            }
            for (before, text) in texts.iter_mut().zip(own_texts).filter(|_| has_texts) {
                let shared =
                    before.iter().zip(text).take_while(|(one, other)| one == other).count();
                bits.put_scaled(&[shared as u64], TEXT);
                write_text(&text[shared..], bits);
                *before = text;
            }
        }
    }

    /// A few bits can stand for a long text, so the hits may take only so much `room` in bytes.
    pub(crate) fn read_bits(labs: &[u16], bits: &mut BitReader, room: usize) -> Option<Hits> {
        let count = bits.take_scaled(0).filter(|&count| count <= bits.remaining() as u64 / 32)?;
        if count == 0 {
            return Some(Hits::default());
        }
        let mut hits = Hits::with_capacity((count as usize).min(room / 64));
        let mut width = || bits.take(6).filter(|&it| it <= 32).map(|it| it as u32);
        let (deposit_bits, index_bits) = (width()?, width()?);
        let (mut previous, mut peptide) = (Previous::default(), Vec::new());
        let mut texts = [Vec::new(), Vec::new()];
        for _ in 0..count {
            let entry = previous.entry.wrapping_add(bits.take_scaled(0)? as u8);
            let charge = after(previous.charge.into(), bits.take_scaled(0)?) as u8;
            let (is_odd, size) = (bits.take_scaled(0)? != 0, previous.go_to(entry));
            let mut lab = labs.get(bits.take(place_bits(labs))? as usize).copied();
            let (index, deposit) = (bits.take(index_bits)? as u32, bits.take(deposit_bits)? as u32);
            let matched_peaks = bits.take_scaled(MATCHED_PEAKS)? as u8;
            let score = after(previous.score.into(), bits.take_scaled(SCORE[size])?) as u32;
            let key = after(previous.key.into(), bits.take_scaled(KEY[size])?) as u32;
            read_peptide(bits, &mut peptide)?;
            previous = Previous { entry, charge, score, key };
            let (mut precursor_mz, mut own_texts) = (mz_of(key), [&[][..]; 2]);
            if is_odd {
                let mut flag = || bits.take_scaled(0).map(|it| it != 0);
                let (is_unlisted, is_beyond_key, has_texts) = (flag()?, flag()?, flag()?);
                if is_unlisted {
                    lab = Some(bits.take(u16::BITS)? as u16);
                }
                if is_beyond_key {
                    let beyond_key = bits.take_scaled(BEYOND_KEY)?;
                    precursor_mz = f64::from_bits(after(precursor_mz.to_bits(), beyond_key));
                }
                for (text, own) in texts.iter_mut().zip(&mut own_texts).filter(|_| has_texts) {
                    text.truncate(bits.take_scaled(TEXT)? as usize);
                    read_text(bits, text)?;
                    *own = text;
                }
            }
            let ([usi, context], lab, peptide) = (own_texts, lab?, &peptide[..]);
            if (peptide.len() | usi.len() | context.len() << 1) >> LENGTH_BITS != 0 {
                return None;
            }
            let hit = HitRef {
                score,
                lab,
                deposit,
                index,
                peptide,
                charge,
                precursor_mz,
                matched_peaks,
                usi,
            };
            hits.push_with_context(entry, hit, context);
            if hits.byte_count() > room {
                return None;
            }
        }
        Some(hits)
    }
}

fn place_bits(labs: &[u16]) -> u32 {
    bit_length(labs.len().saturating_sub(1) as u64)
}

/// Any number will do for an m/z that is out of range, since the rest is written too.
fn key_of(mz: f64) -> u32 {
    (mz * KEYS_PER_MZ + 0.5) as u32
}

fn mz_of(key: u32) -> f64 {
    f64::from(key) / KEYS_PER_MZ
}

/// Small if the two are near, whichever is the larger.
fn step(from: u64, to: u64) -> u64 {
    let difference = to.wrapping_sub(from) as i64;
    (difference << 1 ^ difference >> 63) as u64
}

fn after(from: u64, step: u64) -> u64 {
    from.wrapping_add(step >> 1 ^ (step & 1).wrapping_neg())
}

/// `text` begins with the peptide. What follows it is only read, so that whole words can be.
fn write_peptide(text: &[u8], length: usize, bits: &mut BitWriter) {
    let mut rest = &text[..length];
    loop {
        let from = &text[length - rest.len()..];
        let run = count_residues(from, rest.len());
        bits.put_scaled(&[run as u64], RUN);
        for at in (0..run).step_by(8) {
            let width = RESIDUE_BITS * (run - at).min(8) as u32;
            bits.put(pack(word_of(&from[at..])) & ((1 << width) - 1), width);
        }
        rest = &rest[run..];
        if rest.is_empty() {
            return bits.put_scaled(&[END], 0);
        }
        let end = rest.iter().position(|&it| it == b']').map_or(rest.len(), |at| at + 1);
        let text;
        (text, rest) = rest.split_at(end + usize::from(rest.get(end) == Some(&b'-')));
        match MODIFICATIONS.iter().position(|it| *it == text) {
            Some(place) => bits.put_scaled(&[place as u64 + 1], 0),
            None => {
                bits.put_scaled(&[OTHER_TEXT], 0);
                write_text(text, bits);
            }
        }
    }
}

fn read_peptide(bits: &mut BitReader, peptide: &mut Vec<u8>) -> Option<()> {
    peptide.clear();
    while peptide.len() >> LENGTH_BITS == 0 {
        let mut left = bits.take_scaled(RUN)? as usize;
        while left > 0 {
            let count = left.min(8);
            let end = peptide.len() + count;
            peptide.extend(unpack(bits.take(RESIDUE_BITS * count as u32)?).to_le_bytes());
            peptide.truncate(end);
            left -= count;
        }
        match bits.take_scaled(0)? {
            END => return Some(()),
            OTHER_TEXT => read_text(bits, peptide)?,
            code => peptide.extend_from_slice(MODIFICATIONS.get(code as usize - 1)?),
        }
    }
    None
}

/// The first eight bytes, with zeros past the end.
fn word_of(text: &[u8]) -> u64 {
    let padded = || text.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte));
    text.first_chunk().map_or_else(padded, |&bytes| u64::from_le_bytes(bytes))
}

/// How many bytes from `@` to `Z` the text begins with, up to the `most`.
fn count_residues(text: &[u8], most: usize) -> usize {
    let mut count = 0;
    while count < most {
        let word = word_of(&text[count..]) ^ (0x40 * EACH_BYTE);
        let others =
            (((word & (0x7f * EACH_BYTE)) + (0x80 - 27) * EACH_BYTE) | word) & (0x80 * EACH_BYTE);
        count += others.trailing_zeros() as usize / 8;
        if others != 0 {
            break;
        }
    }
    count.min(most)
}

/// The low five bits of each byte, side by side.
fn pack(word: u64) -> u64 {
    let pairs = word & 0x001f_001f_001f_001f | word >> 3 & 0x03e0_03e0_03e0_03e0;
    let fours = pairs & 0x0000_03ff_0000_03ff | pairs >> 6 & 0x000f_fc00_000f_fc00;
    fours & 0xf_ffff | fours >> 12 & 0xff_fff0_0000
}

fn unpack(packed: u64) -> u64 {
    let fours = packed & 0xf_ffff | (packed & 0xff_fff0_0000) << 12;
    let pairs = fours & 0x0000_03ff_0000_03ff | (fours & 0x000f_fc00_000f_fc00) << 6;
    pairs & 0x001f_001f_001f_001f | (pairs & 0x03e0_03e0_03e0_03e0) << 3 | (0x40 * EACH_BYTE)
}

fn write_text(text: &[u8], bits: &mut BitWriter) {
    bits.put_scaled(&[text.len() as u64], TEXT);
    text.iter().for_each(|&byte| bits.put(byte.into(), u8::BITS));
}

fn read_text(bits: &mut BitReader, text: &mut Vec<u8>) -> Option<()> {
    for _ in 0..bits.take_scaled(TEXT)? {
        text.push(bits.take(u8::BITS)? as u8);
    }
    Some(())
}
