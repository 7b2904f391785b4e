//! The forms in which a sample would have a peptide. A library's spectrum of any other cannot match.

use std::collections::{BTreeMap, BTreeSet};

use formats::Composition;

/// A residue, or one of the two ends.
type Site = u8;
const N_TERMINUS: Site = b'<';
const C_TERMINUS: Site = b'>';
const UNKNOWN_SITE: Site = b'?';
/// A state of a site is usual if one in so many of a sample's sites of that kind has it.
const USUAL_ONE_IN: usize = 4;
/// Nearly every protocol gives cysteine this.
const ALKYLATION: &str = "Carbamidomethyl";

/// How a sample differs from plain peptides, as by a label such as TMT.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Chemistry {
    usual: BTreeSet<(Site, String)>,
    seldom_bare: BTreeSet<Site>,
}

impl Chemistry {
    pub(crate) fn of<'a>(forms: impl Iterator<Item = &'a Composition>) -> Chemistry {
        let (mut sites, mut modified) = ([0; 256], BTreeMap::<_, usize>::new());
        let mut bare = sites;
        for (site, modification) in forms.flat_map(states_of) {
            sites[usize::from(site)] += 1;
            match modification {
                Some(name) => *modified.entry((site, name)).or_default() += 1,
                None => bare[usize::from(site)] += 1,
            }
        }
        let is_usual = |site: Site, count: usize| USUAL_ONE_IN * count >= sites[usize::from(site)];
        modified.retain(|&(site, _), count| site != UNKNOWN_SITE && is_usual(site, *count));
        let mut usual = BTreeSet::from_iter(modified.into_keys().map(|it| (it.0, it.1.to_owned())));
        if sites[usize::from(b'C')] == 0 {
            usual.insert((b'C', ALKYLATION.to_owned()));
        }
        // Oxidation is never complete, whatever a few matches show.
        let is_seldom_bare =
            |&site: &Site| site != b'M' && !is_usual(site, bare[usize::from(site)]);
        Chemistry { usual, seldom_bare: (0..=Site::MAX).filter(is_seldom_bare).collect() }
    }

    /// Whether a sample with the sequence of this peptide, given in ProForma, would have that form of it.
    pub fn gives(&self, peptide: &str) -> bool {
        Composition::of(peptide).is_ok_and(|form| {
            states_of(&form).all(|(site, modification)| match modification {
                Some(name) => self.usual.iter().any(|it| it.0 == site && it.1 == name),
                None => !self.seldom_bare.contains(&site),
            })
        })
    }
}

/// Whether the peaks show two channels of TMT or iTRAQ, which tells the label without any match.
pub fn has_reporter_ions(mz: &[f64]) -> bool {
    const CHANNELS: [f64; 10] =
        [114.111, 115.108, 116.112, 117.115, 126.128, 127.128, 128.131, 129.135, 130.138, 131.141];
    /// It takes in a channel's N and C forms, and leaves out lysine's ion at 129.102.
    const TOLERANCE: f64 = 0.008;
    let low = || mz.iter().filter(|&&it| it < 132.0);
    let is_there = |channel: &&f64| low().any(|it| (it - **channel).abs() <= TOLERANCE);
    low().count() >= 2 && CHANNELS.iter().filter(is_there).count() >= 2
}

/// Each site with each of its modifications, or with none.
fn states_of(form: &Composition) -> impl Iterator<Item = (Site, Option<&str>)> {
    let site_at = |position: usize| match position {
        0 => N_TERMINUS,
        _ => form.sequence.as_bytes().get(position - 1).copied().unwrap_or(C_TERMINUS),
    };
    let is_bare = |&at: &usize| form.modifications.iter().all(|it| it.position != Some(at));
    let bare = (0..=form.sequence.len() + 1).filter(is_bare).map(move |at| (site_at(at), None));
    let modified = form.modifications.iter();
    bare.chain(modified.map(move |it| (it.position.map_or(UNKNOWN_SITE, site_at), Some(&*it.name))))
}

#[cfg(test)]
mod tests {
    use super::*;

    const HELD: [&str; 5] = [
        "DEFGHK",
        "[TMT6plex]-DEFGHK[TMT6plex]",
        "DEC[Carbamidomethyl]GHK",
        "DECGHK",
        "DES[Phospho]GHK",
    ];

    fn given_by(sample: &[&str]) -> [bool; 5] {
        let forms = Vec::from_iter(sample.iter().map(|it| Composition::of(it).unwrap()));
        HELD.map(|it| Chemistry::of(forms.iter()).gives(it))
    }

    #[test]
    fn a_sample_has_the_forms_that_its_own_matches_show() {
        assert_eq!(given_by(&["AAASK"]), [true, false, true, true, false]);
        assert_eq!(given_by(&["AAC[Carbamidomethyl]K"]), [true, false, true, false, false]);
        assert_eq!(given_by(&["[TMT6plex]-AAAK[TMT6plex]"]), [false, true, false, false, false]);
        assert_eq!(given_by(&["AAS[Phospho]SK"]), [true, false, true, true, true]);
        assert_eq!(given_by(&["AAS[Phospho]SK", "SSSSK"]), [true, false, true, true, false]);
    }
}
