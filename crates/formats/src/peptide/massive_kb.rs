//! What the sptxt files of MassIVE-KB leave unsaid.

use super::modification::Modification;
use super::precursor::{ISOTOPE_STEP, is_close_but_for_isotopes};
use super::{Draft, PROTON, Peptide, PeptideError, Site, notation, unimod};
use crate::readers::Readers;

/// The files list one modification for the first residue, so its own hides any of these.
const HIDDEN_BY_THE_FIRST: [&str; 3] = ["Acetyl", "Carbamyl", "Ammonia-loss"];
const LABEL: &str = "TMT6plex";
const BESIDE_ACETYL_DA: f64 = 0.11;

impl Peptide {
    /// `TMT` becomes TMT6plex. A free N-terminus gets what the precursor proves it to lack.
    pub(crate) fn with_proven_tags(
        self,
        mz: f64,
        charge: u8,
        readers: Readers,
    ) -> Result<Self, PeptideError> {
        let known = |name| unimod::by_name(name).expect("it is Unimod's name");
        let mut draft = Draft { charge: self.charge, ..notation::parse(&self.proforma)? };
        let mut lacking = (mz - PROTON) * f64::from(charge) - self.known_mass;
        let is_free = draft.modifications.iter().all(|it| it.0 != Site::NTerminus);
        // As under its full name, it takes a free N-terminus sooner than a side chain but a lysine's.
        let mut may_move = is_free && draft.residues[0] != b'K' && readers > Readers::Of030;
        for (site, label) in draft.modifications.iter_mut().filter(|it| it.1.name() == "TMT") {
            lacking -= known(LABEL).mass - known("TMT").mass;
            if *site == Site::Residue(0) && std::mem::take(&mut may_move) {
                *site = Site::NTerminus;
            }
            *label = Modification::Known(known(LABEL));
        }
        let is_taken = |site| draft.modifications.iter().any(|it| it.0 == site);
        let hidden = HIDDEN_BY_THE_FIRST.into_iter().filter(|_| is_taken(Site::Residue(0)));
        let tags = [LABEL].into_iter().chain(hidden).map(known);
        let fitting = tags.filter(|it| is_close_but_for_isotopes(lacking - it.mass));
        let nearest = |distance: fn(f64) -> f64| {
            let to = |mass: f64| distance(lacking - mass).abs();
            fitting.clone().min_by(|a, b| to(a.mass).total_cmp(&to(b.mass)))
        };
        // A carbamyl is 0.008 Da from an acetyl with a 13C. So a tag must need the fewest isotope
        // steps, and leave the least error too.
        let most_exact = nearest(|it| it - (it / ISOTOPE_STEP).round() * ISOTOPE_STEP);
        let proven = nearest(|it| it).filter(|it| {
            !is_taken(Site::NTerminus) && most_exact.is_some_and(|other| other.mass == it.mass)
        });
        // Those searches also put the label beside an acetyl, and such precursors are less exact.
        let mut at_terminus = draft.modifications.iter().filter(|it| it.0 == Site::NTerminus);
        let is_beside_acetyl = readers > Readers::Of030
            && !is_free
            && at_terminus.all(|it| it.1.name() == "Acetyl")
            && (lacking - known(LABEL).mass).abs() <= BESIDE_ACETYL_DA;
        let proven = proven.or(is_beside_acetyl.then(|| known(LABEL)));
        draft.modifications.extend(proven.map(|it| (Site::NTerminus, Modification::Known(it))));
        draft.finish()
    }
}
