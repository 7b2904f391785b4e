//! The modifications of one peptide, whose sites at its front depend on each other.

use super::modification::{
    Modification, Termini, among_named, as_named, decimals, is_mass, resolve,
};
use super::unimod::Known;
use super::{PeptideError, Placed, Site, stacked};
use crate::readers::Readers;

const FIRST: Site = Site::Residue(0);

pub(super) struct Placing<'a> {
    pub residues: &'a [u8],
    pub readers: Readers,
    /// Release 0.3.0 made something else of one of them.
    pub is_read_anew: bool,
    /// What the entry names apart from these.
    named: &'a [&'static Known],
    placed: Vec<Placed>,
    /// For each of `placed` that was written as a mass, its decimals.
    decimals: Vec<Option<usize>>,
    /// Places in `placed` of those that, as they were written, may be the first residue's or the N-terminus's.
    either: Vec<usize>,
}

impl<'a> Placing<'a> {
    pub fn on(residues: &'a [u8], readers: Readers, named: &'a [&'static Known]) -> Self {
        let (placed, decimals, either) = Default::default();
        Self { residues, readers, is_read_anew: false, named, placed, decimals, either }
    }

    pub fn add(&mut self, text: &str, site: Site, termini: Termini) -> Result<(), PeptideError> {
        let mut placed = resolve(text, site, self.residues, termini)?;
        if let Some(known) = among_named(text, &placed, self.named, self.residues) {
            placed = resolve(known.name, placed.0, self.residues, Termini::Conflated)?;
        }
        if self.readers > Readers::Of030
            && let Some(named) = as_named(text, &placed, self.residues)
        {
            self.is_read_anew |= (named.0, named.1.name()) != (placed.0, placed.1.name());
            placed = named;
        } else if let (FIRST, Modification::Known(known)) = (site, &placed.1)
            && (termini == Termini::Conflated || text.split('|').any(is_mass))
            && known.is_side_chain_of(self.residues[0], true)
            && known.is_common_at(Site::NTerminus.within(self.residues))
        {
            self.either.push(self.placed.len());
        }
        self.placed.push(placed);
        self.decimals.push(decimals(text.trim()));
        Ok(())
    }

    /// What a list gives twice for the first residue is once on its terminus.
    pub fn add_once(
        &mut self,
        text: &str,
        site: Site,
        termini: Termini,
    ) -> Result<(), PeptideError> {
        self.add(text, site, termini)?;
        self.move_repeat(self.placed.len() - 1);
        Ok(())
    }

    /// Also says whether any is read anew.
    pub fn finish(mut self) -> (Vec<Placed>, bool) {
        self.share_front();
        if self.readers > Readers::Of040 {
            self.placed = stacked::add_up(self.placed, self.decimals, self.residues);
        }
        (self.placed, self.is_read_anew)
    }

    /// The terminus takes one of those that suit either site, and none if it has its own.
    fn share_front(&mut self) {
        let is_own = |(place, (site, _)): (usize, &Placed)| {
            *site == Site::NTerminus && !self.either.contains(&place)
        };
        let mut is_taken = self.placed.iter().enumerate().any(is_own);
        // The order in which they were written says nothing, and must not change the peptide's name.
        self.either.sort_by_key(|&place| self.placed[place].1.accession());
        for place in std::mem::take(&mut self.either) {
            if is_taken {
                self.placed[place].0 = FIRST;
            } else {
                self.move_repeat(place);
                is_taken = self.placed[place].0 == Site::NTerminus;
            }
        }
    }

    fn move_repeat(&mut self, place: usize) {
        let (site, modification) = &self.placed[place];
        let is_same = |(at, other): &Placed| at == site && other.name() == modification.name();
        if *site == FIRST && self.placed[..place].iter().any(is_same) {
            self.placed[place].0 = Site::NTerminus;
        }
    }
}
