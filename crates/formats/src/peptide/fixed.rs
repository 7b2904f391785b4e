//! Modifications that a search applied to every site of a kind, and that its output leaves unsaid.

use std::fmt;
use std::str::FromStr;

use super::modification::{Modification, Termini, resolve};
use super::{Draft, Site};

/// A name or a signed mass, and its sites: `Carbamidomethyl@C`, `+229.1629@K,N-term`.
#[derive(Clone, Debug)]
pub struct FixedModification {
    modification: Modification,
    targets: Vec<Target>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Target {
    NTerminus,
    Residue(u8),
    CTerminus,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FixedModificationError {
    #[error("write the modification and its sites, like Carbamidomethyl@C or TMT6plex@K,N-term")]
    Form,
    #[error("\"{0}\" is not a site; give a residue's capital letter, N-term or C-term")]
    Site(String),
    #[error("\"{0}\" is not in Unimod; give its mass instead, like +57.021464@C")]
    Name(String),
}

impl FromStr for FixedModification {
    type Err = FixedModificationError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (name, sites) = text.rsplit_once('@').ok_or(FixedModificationError::Form)?;
        let targets: Vec<Target> = sites.split(',').map(Target::parse).collect::<Result<_, _>>()?;
        match targets[0].resolve(name) {
            Some(modification) => Ok(Self { modification, targets }),
            None => Err(FixedModificationError::Name(name.to_owned())),
        }
    }
}

impl fmt::Display for FixedModification {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let name = |target: &Target| match *target {
            Target::NTerminus => "N-term".to_owned(),
            Target::Residue(residue) => char::from(residue).to_string(),
            Target::CTerminus => "C-term".to_owned(),
        };
        let sites: Vec<String> = self.targets.iter().map(name).collect();
        write!(out, "{}@{}", self.modification.name(), sites.join(","))
    }
}

impl Target {
    fn parse(text: &str) -> Result<Self, FixedModificationError> {
        match text.trim().as_bytes() {
            &[residue @ b'A'..=b'Z'] => Ok(Self::Residue(residue)),
            name if name.eq_ignore_ascii_case(b"N-term") => Ok(Self::NTerminus),
            name if name.eq_ignore_ascii_case(b"C-term") => Ok(Self::CTerminus),
            _ => Err(FixedModificationError::Site(text.to_owned())),
        }
    }

    /// A mass gets its name from the site, so it is read on a peptide that has this one.
    fn resolve(self, spelling: &str) -> Option<Modification> {
        let (site, residue) = match self {
            Self::NTerminus => (Site::NTerminus, b'X'),
            Self::Residue(residue) => (Site::Residue(1), residue),
            Self::CTerminus => (Site::CTerminus, b'X'),
        };
        let placed = resolve(spelling, site, &[b'X', residue, b'X'], Termini::Distinct);
        placed.ok().map(|(_, modification)| modification).filter(|it| it.mass().is_some())
    }
}

impl FixedModification {
    /// Its sites that carry nothing yet. So a file that does state it is not given it twice.
    fn free_sites(&self, draft: &Draft) -> Vec<Site> {
        let residues = draft.residues.iter().enumerate();
        let residues = residues.map(|(at, &residue)| (Site::Residue(at), Target::Residue(residue)));
        let termini = [(Site::NTerminus, Target::NTerminus), (Site::CTerminus, Target::CTerminus)];
        let is_taken = |site: Site| {
            draft.modifications.iter().any(|(at, modification)| {
                // This one is written on the terminus, but is made of the first cysteine's.
                *at == site
                    || (site == Site::Residue(0) && modification.name() == "Pyro-carbamidomethyl")
            })
        };
        let sites = residues.chain(termini).filter(|(_, target)| self.targets.contains(target));
        sites.map(|(site, _)| site).filter(|&site| !is_taken(site)).collect()
    }

    pub(super) fn apply(&self, draft: &mut Draft) {
        let sites = self.free_sites(draft);
        draft.modifications.extend(sites.into_iter().map(|site| (site, self.modification.clone())));
    }

    /// What [`Self::apply`] would add to the peptide's mass.
    pub(super) fn added_mass(&self, draft: &Draft) -> f64 {
        self.free_sites(draft).len() as f64 * self.modification.mass().unwrap_or(0.0)
    }
}
