//! A peptide's modifications, as section 5.8 of mzTab 1.0 wants them.
//!
//! Each is an accession of Unimod or PSI-MOD, or else a formula or a mass. No term for "some
//! modification" is allowed, so where none of these is known the whole cell is `null`.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use api::Hit;
use formats::{Composition, PlacedModification};
use identify::neutral_mass;

use super::or_null;

const WATER: f64 = 18.010_564_684;
/// Labs choose the labels, and the list is kept in memory.
const MAX_DECLARED: usize = 1000;

/// The modifications that a file's rows have, for its metadata. A library search has no other list.
#[derive(Default)]
pub struct Modifications(BTreeSet<String>);

impl Modifications {
    pub fn add(&mut self, hit: &Hit) {
        let Some(parts) = hit.peptide.contains('[').then(|| Composition::of(&hit.peptide)) else {
            return;
        };
        for Term { accession, name, .. } in parts.iter().flat_map(|it| terms(it, hit)).flatten() {
            let (list, _) = accession.split_once(':').unwrap_or_default();
            let name = crate::inert(&name.replace([',', '[', ']'], " ")).into_owned();
            if self.0.len() < MAX_DECLARED {
                self.0.insert(format!("[{list}, {accession}, {name}, ]"));
            }
        }
    }

    pub fn write(&self, line: &mut impl FnMut(&str, &str) -> io::Result<()>) -> io::Result<()> {
        line("fixed_mod[1]", "[MS, MS:1002453, No fixed modifications searched, ]")?;
        if self.0.is_empty() {
            line("variable_mod[1]", "[MS, MS:1002454, No variable modifications searched, ]")?;
        }
        (self.0.iter().zip(1..)).try_for_each(|(it, at)| line(&format!("variable_mod[{at}]"), it))
    }
}

/// The `sequence` and `modifications` cells.
pub fn take_apart(hit: &Hit) -> (String, String) {
    let Ok(parts) = Composition::of(&hit.peptide) else {
        return (or_null(&hit.peptide), or_null(""));
    };
    let describe = |Term { sites, accession, .. }: Term| {
        let sites = Vec::from_iter(sites.iter().map(usize::to_string)).join("|");
        format!("{}-{accession}", or_null(&sites))
    };
    let described = terms(&parts, hit).into_iter().flatten().map(describe);
    let cell = or_null(&Vec::from_iter(described).join(","));
    (parts.sequence, cell)
}

/// One modification, however many tags ProForma spreads it over.
pub(crate) struct Term {
    /// Where it may be. Empty if that is not known.
    pub sites: BTreeSet<usize>,
    /// Empty if nothing is known of it.
    pub accession: String,
    pub name: String,
    pub mass: Option<f64>,
}

/// `None` if some modification cannot be written.
fn terms(parts: &Composition, hit: &Hit) -> Option<Vec<Term>> {
    Some(all_terms(parts, hit)).filter(|all| all.iter().all(|it| !it.accession.is_empty()))
}

pub(crate) fn all_terms(parts: &Composition, hit: &Hit) -> Vec<Term> {
    // ProForma's `S[Phospho#g1]..T[#g1]` is one phosphate on either residue.
    let mut groups: BTreeMap<&str, BTreeSet<usize>> = BTreeMap::new();
    let mut real = Vec::new();
    for tag in &parts.modifications {
        let (name, group) = split_group(tag);
        groups.entry(group).or_default().extend(tag.position);
        if !name.is_empty() && !is_remark(name) {
            real.push((tag, group, read_alone(tag, name)));
        }
    }
    // The library's precursor tells the mass of a modification that is alone in lacking one.
    let (massless, known): (Vec<_>, Vec<_>) = real.iter().partition(|it| it.2.mass.is_none());
    let bare = Composition { sequence: parts.sequence.clone(), modifications: Vec::new() };
    let masses = bare.residue_masses().into_iter().chain(known.iter().map(|it| it.2.mass));
    let rest = masses.sum::<Option<f64>>().filter(|_| massless.len() == 1);
    let left_over = rest.map(|rest| neutral_mass(hit.precursor_mz, hit.charge) - WATER - rest);
    let left_over = left_over.map(|mass| (mass * 1000.0).round() / 1000.0);

    let term = |(tag, group, it): &(&PlacedModification, &str, PlacedModification)| {
        let by_mass = |mass: f64| format!("CHEMMOD:{mass:+}");
        let accession = (it.unimod.map(|number| format!("UNIMOD:{number}")))
            .or_else(|| it.mass.map(by_mass))
            .or_else(|| stated_accession(&it.name))
            .or_else(|| left_over.map(by_mass))
            .unwrap_or_default();
        let is_choice = !group.is_empty() && !group.starts_with("XL") && *group != "BRANCH";
        let sites =
            if is_choice { groups[group].clone() } else { tag.position.into_iter().collect() };
        Term { sites, accession, name: it.name.clone(), mass: it.mass.or(left_over) }
    };
    real.iter().map(term).collect()
}

/// The tag's name, and the label of its group without a score. Either may be empty.
fn split_group(tag: &PlacedModification) -> (&str, &str) {
    let (name, group) = tag.name.split_once('#').unwrap_or((&tag.name, ""));
    (name, group.split(['(', '|']).next().unwrap_or_default())
}

/// SEQUEST's marks, such as `M*`, are kept as remarks, but do stand for a modification.
fn is_remark(name: &str) -> bool {
    name.get(..5).is_some_and(|prefix| prefix.eq_ignore_ascii_case("INFO:"))
        && !["*", "hash", "at"].contains(&&name[5..])
}

/// The modification that `name` stands for, once the label of its group is off.
fn read_alone(tag: &PlacedModification, name: &str) -> PlacedModification {
    let alone = (name != tag.name).then(|| Composition::of(&format!("[{name}]?X")).ok());
    alone.flatten().and_then(|mut it| it.modifications.pop()).unwrap_or_else(|| tag.clone())
}

/// An accession of PSI-MOD other than its root, or a plain formula.
fn stated_accession(name: &str) -> Option<String> {
    let (list, rest) = name.split_once(':')?;
    match &*list.to_ascii_uppercase() {
        "MOD" => rest.parse::<u32>().ok().filter(|&it| it > 0).map(|it| format!("MOD:{it:05}")),
        "FORMULA" => {
            let formula = rest.replace(' ', "");
            let is_plain = formula.starts_with(|letter: char| letter.is_ascii_uppercase())
                && formula.bytes().all(|byte| byte.is_ascii_alphanumeric());
            is_plain.then(|| format!("CHEMMOD:+{formula}"))
        }
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    /// The precursor is that of LVSELTEFAK and 162.053 Da.
    fn hit(peptide: &str) -> Hit {
        let hit = json!({"score": 1, "peptide": peptide, "charge": 2, "precursor_mz": 649.8399,
            "matched_peaks": 4, "lab": "hill", "deposit": 1, "index": 0});
        serde_json::from_value(hit).unwrap()
    }

    #[test]
    fn each_modification_is_written_once_and_by_a_term_that_names_it() {
        for (peptide, cell) in [
            ("LVSELTEFAK", "null"),
            ("[Acetyl]-PEM[Oxidation]K[+1234.5678]", "0-UNIMOD:1,3-UNIMOD:35,4-CHEMMOD:+1234.5678"),
            ("LVS[Phospho#g1]ELT[#g1]EFAK", "3|6-UNIMOD:21"),
            ("LVS[#g1(0.1)]ELT[Phospho#g1(0.9)]EFAK", "3|6-UNIMOD:21"),
            ("[Phospho#g1]?LVS[#g1]ELT[#g1]EFAK", "3|6-UNIMOD:21"),
            ("[Phospho]?LVSELTEFAK", "null-UNIMOD:21"),
            ("LVS[Formula:C6 H10 O5]ELTEFAK", "3-CHEMMOD:+C6H10O5"),
            ("LVS[MOD:01999]ELTEFAK", "3-MOD:01999"),
            ("LVS[Glycan:Hex1]ELTEFAK[INFO:checked]", "3-CHEMMOD:+162.053"),
            ("LVS[GNO:G00001AA]ELTEFAK", "3-CHEMMOD:+162.053"),
            ("LVS[MOD:00000]ELTEFAK", "3-CHEMMOD:+162.053"),
            ("LVS[Novel]ELT[Other]EFAK[Acetyl]", "null"),
        ] {
            assert_eq!(take_apart(&hit(peptide)).1, cell, "{peptide}");
        }
        assert_eq!(take_apart(&hit("[Acetyl]-PEM[Oxidation]KR[Novel]")).0, "PEMKR");
    }

    #[test]
    fn the_metadata_lists_what_the_rows_have() {
        let (mut found, mut text) = (Modifications::default(), String::new());
        found.add(&hit("LVS[Phospho#g1]ELT[#g1]EFAK"));
        let mut line = |key: &str, value: &str| {
            text += &format!("{key} {value}\n");
            Ok(())
        };
        found.write(&mut line).unwrap();
        assert!(text.ends_with("\nvariable_mod[1] [UNIMOD, UNIMOD:21, Phospho, ]\n"), "{text}");
    }
}
