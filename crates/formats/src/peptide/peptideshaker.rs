//! How PeptideShaker's reports write a peptide.

use super::{Peptide, PeptideError, SiteList, alternatives};
use crate::readers::Readers;
use crate::text::{excerpt, leading_integer};

/// Its short names that stand for several labels, which only the peptide's mass tells apart.
const LABELS: [(&str, &[&str]); 2] =
    [("TMT", &["TMT6plex", "TMTpro", "TMT2plex"]), ("iTRAQ", &["iTRAQ4plex", "iTRAQ8plex"])];

/// From the bare sequence and a list like `Oxidation of M(3), Phosphorylation of S(5, 7)`.
pub(super) fn listed(
    readers: Readers,
    sequence: &str,
    list: &str,
) -> Result<Peptide, PeptideError> {
    let mut placed = Vec::new();
    for item in alternatives(list).map(str::trim).filter(|item| !item.is_empty()) {
        let misfit = || PeptideError::Site(excerpt(item));
        let (name, sites) =
            item.strip_suffix(')').and_then(|it| it.rsplit_once('(')).ok_or_else(misfit)?;
        let (name, target) = unimod_name(name.trim());
        for site in sites.split([',', ';']) {
            let position = leading_integer(site.trim()).ok_or_else(misfit)? as usize;
            let position = match target.as_bytes() {
                _ if target.ends_with("N-term") => 0,
                _ if target.ends_with("C-term") => sequence.len() + 1,
                [letter] if sequence.as_bytes().get(position.wrapping_sub(1)) != Some(letter) => {
                    return Err(misfit());
                }
                _ => position,
            };
            placed.push((position as i64, name.to_owned()));
        }
    }
    Peptide::read_as(readers, sequence, SiteList::Placed(&placed))
}

/// With the residue or terminus that it names. One like `TMT 6-plex of K+8` stays as it is.
fn unimod_name(name: &str) -> (&str, &str) {
    match name.rsplit_once(" of ").or(name.rsplit_once(" from ")) {
        Some(("Pyrolidone", "Q")) => ("Gln->pyro-Glu", "N-term"),
        Some(("Pyrolidone", "E")) => ("Glu->pyro-Glu", "N-term"),
        Some(("Pyrolidone", "carbamidomethylated C")) => ("Ammonia-loss", "N-term"),
        Some((name, target)) if target.len() == 1 || target.ends_with("-term") => (name, target),
        _ => (name, ""),
    }
}

/// From a modified sequence like `pyro-QPEM<ox>K<TMT>-COOH`.
pub(super) fn tagged(readers: Readers, text: &str) -> Result<Peptide, PeptideError> {
    let text = match text.split_once('-') {
        Some(("pyro", chain)) if chain.starts_with('C') => format!("<Ammonia-loss>-{chain}"),
        Some(("pyro", chain)) => format!("<py>-{chain}"),
        Some((tag, chain)) if tag != "NH2" && chain.contains('-') => format!("<{tag}>-{chain}"),
        _ => text.to_owned(),
    };
    let text = text.replace('<', "[").replace('>', "]");
    let read = |text: &str| Peptide::read_as(readers, text, SiteList::NONE);
    let label = LABELS.iter().find(|(short, _)| text.contains(&format!("[{short}]")));
    let Some((short, labels)) = label else { return read(&text) };
    let with = |label: &&str| read(&text.replace(&format!("[{short}]"), &format!("[{label}]")));
    Ok(with(&labels[0])?.or_any_of(labels[1..].iter().flat_map(with)))
}
