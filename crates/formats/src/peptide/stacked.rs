//! A variable mass that a search put on top of a fixed one, so that only their sum is on the site.
//!
//! MS-GF+ finds an acetyl in a TMT sample as `K-187.152+229.163`. But `K+114.043+229.163` has two true
//! modifications, and so has any pair that is written by name.

use super::modification::{Modification, Termini, resolve};
use super::{Placed, Site, unimod};

/// With the decimals of its mass, if it was written as one.
type Written = (Placed, Option<usize>);

pub(super) fn add_up(
    placed: Vec<Placed>,
    decimals: Vec<Option<usize>>,
    residues: &[u8],
) -> Vec<Placed> {
    if placed.len() < 2 || decimals.iter().all(Option::is_none) {
        return placed;
    }
    let mut all = Vec::from_iter(placed.into_iter().zip(decimals));
    all.sort_by_key(|((site, _), _)| *site);
    // A search may undo the N-terminus's label by a mass on the first residue, or the reverse.
    let is_front = |it: &Written| matches!(it.0.0, Site::NTerminus | Site::Residue(0));
    let is_alone = |it: &Written| all.iter().filter(|other| other.0.0 == it.0.0).count() == 1;
    let joins_front = all.iter().any(|it| is_front(it) && takes_away(it) && is_alone(it));
    let sites = all.chunk_by(|a, b| a.0.0 == b.0.0 || joins_front && is_front(a) && is_front(b));
    let as_written = |site: &[Written]| site.iter().map(|it| it.0.clone()).collect();
    sites.flat_map(|site| sum_of(site, residues).unwrap_or_else(|| as_written(site))).collect()
}

/// No loss that Unimod knows for the site is so large.
fn takes_away(((_, modification), _): &Written) -> bool {
    !modification.is_known() && modification.mass().is_some_and(|mass| mass < 0.0)
}

/// The one modification or none that those of a site amount to, unless each is true by itself.
fn sum_of(parts: &[Written], residues: &[u8]) -> Option<Vec<Placed>> {
    let [((site, _), _), .., ((last_site, _), _)] = parts else { return None };
    let decimals =
        parts.iter().filter_map(|it| it.1).min().filter(|_| *site != Site::Unlocalised)?;
    let mass: f64 = parts.iter().map(|it| it.0.1.mass()).sum::<Option<_>>()?;
    if mass.abs() <= unimod::tolerance(decimals) {
        return Some(Vec::new());
    }
    let text = format!("{mass:+.*}", decimals.min(4));
    let sum = resolve(&text, *site, residues, Termini::Distinct).ok()?;
    let is_one = match &sum.1 {
        Modification::Known(known) => {
            unimod::is_usual(known.name, sum.0.within(residues))
                || parts.iter().any(|it| !it.0.1.is_known())
        }
        _ => site == last_site && parts.iter().any(takes_away),
    };
    is_one.then(|| vec![sum])
}
