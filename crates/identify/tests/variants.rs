//! Spectra of one peptide, against a library that holds only a close variant of it.

use std::time::Instant;

use api::{Hit, QuerySpectrum, SearchRequest, Verdict};
use formats::Composition;
use spectramesh_identify::{assess, decoy_of, search_options};

const PROTON: f64 = 1.007_276;
const WATER: f64 = 18.010_565;
const ISOTOPE: f64 = 1.003_35;

/// All b and y ions at charge 2. Those of a heavy precursor come with and without a 13C.
fn spectrum_of(peptide: &str, isotope: u8) -> QuerySpectrum {
    let residues = Composition::of(peptide).unwrap().residue_masses();
    let whole = residues.iter().flatten().sum::<f64>() + WATER;
    let (mut mz, mut b) = (Vec::new(), 0.0);
    for residue in &residues[..residues.len() - 1] {
        b += residue.unwrap();
        for extra in (0..=isotope.min(1)).map(|count| f64::from(count) * ISOTOPE + PROTON) {
            mz.extend([b + extra, whole - b + extra]);
        }
    }
    let precursor_mz = (whole + f64::from(isotope) * ISOTOPE) / 2.0 + PROTON;
    let intensity = vec![100.0; mz.len()];
    QuerySpectrum { id: String::new(), precursor_mz, charge: Some(2), mz, intensity }
}

fn verdict(query: &QuerySpectrum, held: &str) -> Verdict {
    let hit = Hit {
        score: 0.9,
        peptide: held.to_owned(),
        charge: 2,
        precursor_mz: spectrum_of(held, 0).precursor_mz,
        matched_peaks: 12,
        lab: "hill".to_owned(),
        deposit: 1,
        index: 0,
        usi: None,
    };
    let options = search_options(&mut SearchRequest::default()).unwrap();
    let found = assess((query, &[hit]), Some((query, &[])), &options);
    assert_eq!(found.winner.is_none(), found.verdict == Verdict::Variant);
    found.verdict
}

#[test]
fn a_variant_does_not_pass_for_the_peptide_that_is_held() {
    for (real, isotope, held) in [
        ("LVDELTEFAK", 0, "LVNELTEFAK"),
        ("LVNELTEFAEK", 0, "LVNELTEFAQK"),
        ("LVNELTR[Deamidated]FAK", 0, "LVNELTRFAK"),
        ("LVNELTC[Carboxymethyl]FAK", 0, "LVNELTC[Carbamidomethyl]FAK"),
        ("LVNELTEFAK", 1, "LVN[Deamidated]ELTEFAK"),
        ("LTNELTEFAK", 0, "LVNELTEFAK"),
        ("LVNELTMFAK", 0, "LVNELTEFAK"),
        ("LVNENTEFAK", 0, "LVNELTEFAK"),
        ("LVNELTEFAQAK", 0, "LVNELTEFAKAK"),
        ("LVNELTEFAK", 0, "LVNELTEM[Oxidation]AK"),
        ("LVNELTFEAK", 0, "LVNELTEFAK"),
        ("YICDNQDTISSK", 0, "YICENQDSISSK"),
        ("LVS[Phospho]ELTEFAK", 0, "LVSELT[Phospho]EFAK"),
        ("LM[Oxidation]NEMTEFAK", 0, "LMNEM[Oxidation]TEFAK"),
    ] {
        assert_eq!(verdict(&spectrum_of(real, isotope), held), Verdict::Variant, "{real}");
        for (peptide, isotope) in [real, held].into_iter().flat_map(|it| [0, 1, 2].map(|n| (it, n)))
        {
            let found = verdict(&spectrum_of(peptide, isotope), peptide);
            assert_eq!(found, Verdict::Confident, "{peptide} on isotope {isotope}");
        }
    }
}

#[test]
fn no_substitution_makes_a_relative_into_a_decoy() {
    let query = spectrum_of("LVNELTEFAK", 0);
    let shift = (decoy_of(&query).unwrap().precursor_mz - query.precursor_mz) * 2.0;
    let residues = Composition::of("GASPVTC[Carbamidomethyl]CLNDQKEM[Oxidation]MHFRYW").unwrap();
    let masses = Vec::from_iter(residues.residue_masses().into_iter().flatten());
    for change in masses.iter().flat_map(|old| masses.iter().map(move |new| new - old)) {
        assert!((change - shift).abs() > 0.03, "{change}");
    }
}

/// A gateway has about a millisecond for each spectrum of a batch that waited for a slow lab.
#[test]
fn the_variants_of_a_long_peptide_take_little_longer_than_those_of_a_short_one() {
    let least_time = |repeats| {
        let peptide = "ASDNVTEQGL".repeat(repeats);
        let query = spectrum_of(&peptide, 0);
        let time = |_| {
            let began = Instant::now();
            assert_eq!(verdict(&query, &peptide), Verdict::Confident);
            began.elapsed()
        };
        (0..200).map(time).min().unwrap()
    };
    let (short, long) = (least_time(1), least_time(5));
    assert!(long < 15 * short, "{long:?} against {short:?}");
}
