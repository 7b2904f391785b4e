//! A sample's claims rest on that sample alone. Another can move their q-values, and nothing else.

use std::collections::HashMap;

use api::Winner;
use proptest::prelude::*;
use spectramesh_identify::{Claim, Excerpt, Finding, Presence, Sample};

/// The FASTA files use only so many of the peptides. The rest are of something else.
const KNOWN: usize = 12;
const PEPTIDES: usize = 18;
/// No q-value is this low, so that every finding is one that the sample has earned by itself.
const FDR: f64 = 1e-9;

fn peptide(number: usize) -> String {
    format!("{}K", &"ADEFGHMNQSTVWY".repeat(4)[number % 14..][..9 + number / 14])
        .replace('A', ["A", "L"][number / 14])
}

fn file(matches: &[(usize, f64, bool)]) -> Vec<Winner> {
    let winner = |&(number, margin, decoy)| Winner { peptide: peptide(number), margin, decoy };
    matches.iter().map(winner).collect()
}

fn any_file() -> impl Strategy<Value = Vec<Winner>> {
    let matched = (0..PEPTIDES, 0.3..1.0, prop::bool::weighted(0.1));
    prop::collection::vec(matched, 0..14).prop_map(|it| file(&it))
}

fn any_proteins() -> impl Strategy<Value = Vec<Vec<usize>>> {
    prop::collection::vec(prop::collection::vec(0..KNOWN, 1..6), 1..6)
}

fn judge(files: &[&[Winner]], proteins: &[Vec<usize>], background: Option<&[usize]>) -> Presence {
    let residues = |own: &Vec<usize>| String::from_iter(own.iter().map(|&it| peptide(it)));
    let fasta = String::from_iter(proteins.iter().map(|it| format!(">P\n{}\n", residues(it))));
    let excerpt = Excerpt::read(fasta.as_bytes(), []).unwrap();
    let held = |all: &[usize]| HashMap::from_iter(all.iter().map(|&it| (peptide(it), "H".into())));
    let samples = Vec::from_iter(files.iter().map(|it| Sample::of(it)));
    Presence::judge(&samples, &excerpt, background.map(held).as_ref(), FDR).unwrap()
}

fn claims(presence: &Presence, sample: usize) -> Vec<Claim> {
    let group_of = |place| presence.groups(sample).find(|it| it.contains(&place));
    (0..6).map(|place| presence.claim(sample, group_of(place).unwrap_or(&[place]))).collect()
}

/// The groups, and each protein's claim without its q-value.
fn verdicts(presence: &Presence, sample: usize) -> (Vec<Vec<u32>>, Vec<Claim>) {
    let claims = claims(presence, sample).into_iter().map(|it| Claim { q_value: 1.0, ..it });
    (presence.groups(sample).map(<[u32]>::to_vec).collect(), claims.collect())
}

proptest! {
    #[test]
    fn another_sample_changes_no_verdict(
        (own, other, proteins) in (any_file(), any_file(), any_proteins()),
        background in prop::option::of(prop::collection::vec(0..PEPTIDES, 0..6)),
    ) {
        let alone = verdicts(&judge(&[&own], &proteins, background.as_deref()), 0);
        prop_assert_eq!(&verdicts(&judge(&[&own, &other], &proteins, background.as_deref()), 0), &alone);
        prop_assert_eq!(&verdicts(&judge(&[&other, &own], &proteins, background.as_deref()), 1), &alone);
    }

    #[test]
    fn a_copy_changes_not_even_a_q_value(own in any_file(), other in any_file(), proteins in any_proteins()) {
        let before = judge(&[&own, &other], &proteins, None);
        let twice = [&other[..], &other].concat();
        for files in [&[&own[..], &other, &other][..], &[&own, &twice]] {
            let after = judge(files, &proteins, None);
            prop_assert_eq!([0, 1].map(|it| claims(&after, it)), [0, 1].map(|it| claims(&before, it)));
        }
    }

    #[test]
    fn a_background_that_explains_nothing_changes_nothing(own in any_file(), proteins in any_proteins()) {
        let [without, with] = [None, Some(&[][..])].map(|it| judge(&[&own], &proteins, it));
        prop_assert_eq!(claims(&with, 0), claims(&without, 0));
    }
}

fn confident(numbers: &[usize], margin: f64) -> Vec<Winner> {
    file(&Vec::from_iter(numbers.iter().map(|&it| (it, margin, false))))
}

#[test]
fn a_strain_is_named_only_by_a_peptide_of_that_sample() {
    let (a, b) = (confident(&[1, 2, 3, 4, 5], 0.9), confident(&[1, 2, 3], 0.8));
    let presence = judge(&[&a, &b], &[vec![1, 2, 3, 4, 5], vec![1, 2, 3, 7, 8]], None);
    assert_eq!([0, 1].map(|it| verdicts(&presence, it).0), [[vec![0]], [vec![0, 1]]]);
    let findings = [&[0, 1][..], &[0]].map(|it| presence.claim(1, it).finding);
    assert_eq!(findings, [Finding::TwoPeptides, Finding::NoUniquePeptide]);
}

#[test]
fn a_peptide_that_another_group_explains_tells_no_strains_apart() {
    let own = confident(&[1, 2, 3, 4, 5, 6], 0.9);
    let presence = judge(&[&own], &[vec![1, 2, 3], vec![1, 2], vec![3, 4, 5, 6]], None);
    assert_eq!(verdicts(&presence, 0).0, [vec![2], vec![0, 1]]);
}

#[test]
fn a_part_of_a_run_adds_no_claim_to_the_count() {
    let whole = confident(&[0, 1, 2, 3, 4], 0.9);
    let proteins = [vec![0, 1], vec![2, 3], vec![4]];
    let [alone, beside] =
        [&[&whole[..]][..], &[&whole, &whole[1..]]].map(|it| judge(it, &proteins, None));
    assert_eq!((claims(&beside, 0), beside.competing), (claims(&alone, 0), 3));
}

#[test]
fn a_sample_that_neither_file_explains_detects_nothing() {
    let own = confident(&[0, 1, 12, 13, 14, 15], 0.9);
    let finding =
        |background| judge(&[&own], &[vec![0, 1]], Some(background)).claim(0, &[0]).finding;
    assert_eq!([finding(&[17]), finding(&[12, 13])], [Finding::NoBackground, Finding::TwoPeptides]);
}

#[test]
fn a_genome_is_no_file_of_proteins() {
    let refusal = Excerpt::read(format!(">G\n{}", "acgt".repeat(100)).as_bytes(), []).unwrap_err();
    assert!(refusal.to_string().contains("DNA or RNA"));
}
