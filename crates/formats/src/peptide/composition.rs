//! A peptide taken apart, for writers and plots that need its sites and masses.

use super::modification::Modification;
use super::{PeptideError, Site, notation, residue_mass};

/// ```
/// let parts = spectramesh_formats::Composition::of("[Acetyl]-PEM[Oxidation]K").unwrap();
/// assert_eq!(parts.sequence, "PEMK");
/// let oxidation = &parts.modifications[1];
/// assert_eq!((oxidation.position, oxidation.unimod), (Some(3), Some(35)));
/// ```
#[derive(Clone, Debug, PartialEq)]
pub struct Composition {
    /// The residues alone, in capitals.
    pub sequence: String,
    /// In order of position.
    pub modifications: Vec<PlacedModification>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct PlacedModification {
    /// As mzTab counts: 0 is the N-terminus, and one past the last residue the C-terminus.
    /// `None` when the site is not known.
    pub position: Option<usize>,
    pub name: String,
    pub unimod: Option<u32>,
    /// The monoisotopic shift. `None` for an unknown name.
    pub mass: Option<f64>,
}

pub(super) fn has_known_residue(residues: &[u8]) -> bool {
    residues.iter().any(|it| !b"BJXZ".contains(it))
}

impl Composition {
    /// As [`super::Peptide::has_known_residue`].
    pub fn has_known_residue(&self) -> bool {
        has_known_residue(self.sequence.as_bytes())
    }

    pub fn of(peptide: &str) -> Result<Self, PeptideError> {
        Self::within(peptide, usize::MAX)
    }

    /// Like [`Composition::of`], but quickly refuses a peptide with more modifications than this.
    /// One that is spelt in several ways counts once for each.
    pub fn within(peptide: &str, max_modifications: usize) -> Result<Self, PeptideError> {
        let mut draft = notation::parse_within(peptide, max_modifications)?;
        draft.modifications.sort_by_key(|(site, _)| *site);
        let describe = |(site, modification): &(Site, Modification)| PlacedModification {
            position: match site {
                Site::Unlocalised => None,
                Site::NTerminus => Some(0),
                Site::Residue(index) => Some(index + 1),
                Site::CTerminus => Some(draft.residues.len() + 1),
            },
            name: modification.name().to_owned(),
            unimod: modification.accession(),
            mass: modification.mass(),
        };
        Ok(Self {
            sequence: draft.residues.iter().copied().map(char::from).collect(),
            modifications: draft.modifications.iter().map(describe).collect(),
        })
    }

    /// The mass of each residue with its modifications, a terminal one going with its neighbour.
    /// It is `None` where it is not known. A modification without a site is in none of them.
    pub fn residue_masses(&self) -> Vec<Option<f64>> {
        let mass_of = |residue| (residue != b'X').then(|| residue_mass(residue));
        let mut masses: Vec<_> = self.sequence.bytes().map(mass_of).collect();
        for modification in &self.modifications {
            if let Some(position) = modification.position {
                let mass = &mut masses[position.clamp(1, self.sequence.len()) - 1];
                *mass = mass.zip(modification.mass).map(|(residue, added)| residue + added);
            }
        }
        masses
    }
}
