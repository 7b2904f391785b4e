//! Exchanging one residue of a library's entry, with the peaks that hold it.

use formats::Composition;
use rand::prelude::*;
use spectra::Entry;

const PROTON: f64 = 1.007_276;
const WATER: f64 = 18.010_565;
/// An ion's isotope peaks, and its losses of ammonia and water.
const SATELLITES: [f64; 5] = [0.0, 1.003_35, 2.006_7, -17.026_55, -WATER];
/// Neither a site of trypsin nor a residue that is usually modified.
const EXCHANGED: &[u8] = b"GASPVTLNDQEHFYW";

pub struct Exchange {
    /// From 0.
    pub site: usize,
    pub shift: f64,
    /// Afterwards.
    pub sequence: String,
}

fn masses_of(peptide: &str) -> Vec<f64> {
    Composition::of(peptide).expect("a peptide").residue_masses().into_iter().flatten().collect()
}

impl Exchange {
    pub fn draw(before: &str, random: &mut StdRng) -> Exchange {
        let letters = before.as_bytes();
        let sites = (0..letters.len()).filter(|&at| EXCHANGED.contains(&letters[at]));
        let site = sites.choose(random).expect("a residue to exchange");
        let new = EXCHANGED.iter().filter(|&&it| it != letters[site]).choose(random);
        let new = char::from(*new.expect("another residue"));
        let sequence = format!("{}{new}{}", &before[..site], &before[site + 1..]);
        Exchange { site, shift: masses_of(&sequence)[site] - masses_of(before)[site], sequence }
    }

    pub fn apply(&self, mut entry: Entry) -> Entry {
        let (residues, spectrum) = (masses_of(&entry.peptide), &mut entry.spectrum);
        let ions = Vec::from_iter((1..residues.len()).map(|cut| match self.site < cut {
            true => residues[..cut].iter().sum::<f64>(),
            false => residues[cut..].iter().sum::<f64>() + WATER,
        }));
        let charge = spectrum.charge.expect("an entry has a charge");
        for mz in &mut spectrum.mz {
            let own = (1..=charge).map(f64::from).find(|charge| {
                let is_near = |mass: f64| (mass / charge + PROTON - *mz).abs() <= 0.02;
                ions.iter().any(|ion| SATELLITES.iter().any(|it| is_near(ion + it)))
            });
            *mz += own.map_or(0.0, |charge| self.shift / charge);
        }
        spectrum.precursor_mz += self.shift / f64::from(charge);

        let mut depth = 0;
        let mut letters = entry.peptide.char_indices().filter(|&(_, it)| {
            depth += i32::from(it == '[') - i32::from(it == ']');
            depth == 0 && it.is_ascii_uppercase()
        });
        let (at, _) = letters.nth(self.site).expect("the site");
        entry.peptide.replace_range(at..=at, &self.sequence[self.site..=self.site]);
        entry
    }
}
