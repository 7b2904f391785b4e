//! Which proteins some accepted peptides are a reason to report.

use std::collections::BTreeSet;

use spectramesh_identify::Proteins;

fn infer(fasta: &str, accepted: &str) -> Proteins {
    let sequences = accepted.split(' ').map(|it| (it.to_owned(), true)).collect();
    Proteins::infer(fasta.as_bytes(), &sequences).unwrap()
}

/// Each group's proteins, and its subsets in brackets.
fn groups(fasta: &str, accepted: &str) -> Vec<String> {
    let found = infer(fasta, accepted);
    let names = |places: &[usize]| {
        let mut names = Vec::from_iter(places.iter().map(|&at| &*found.proteins[at].accession));
        names.sort_unstable();
        names.join("+")
    };
    found
        .groups
        .iter()
        .map(|it| format!("{}[{}]", names(&it.proteins), names(&it.subsets)))
        .collect()
}

#[test]
fn a_short_piece_that_trypsin_cannot_cut_claims_no_protein() {
    let fasta = ">uncut\nGTPISELLREQ\n>cut\nGTKLSELLREQ\n>first\nMLSELLRG\n>long\nGASLYNTVATLG\n";
    assert_eq!(groups(fasta, "LSELLR SLYNTVATL"), ["cut+first[]", "long[]"]);
    assert_eq!(infer(fasta, "LSELLR").accessions_of("LSELLR"), ["cut", "first"]);
}

#[test]
fn nor_does_it_claim_a_protein_that_shares_another_peptide() {
    let fasta = ">pathogen\nAAAAAKGPLSELLR\n>host\nAAAAAKCCCCCK\n";
    assert_eq!(groups(fasta, "AAAAAK CCCCCK LSELLR"), ["host[pathogen]"]);
}

#[test]
fn a_protein_that_is_there_still_explains_such_a_piece() {
    let fasta = ">pathogen\nGKLSELLR\n>host\nAAAAAKGPLSELLR\n";
    assert_eq!(groups(fasta, "AAAAAK LSELLR"), ["host[pathogen]"]);
}

#[test]
fn a_stop_ends_a_chain_and_counts_as_a_place() {
    let found = infer(">cut\nKVICS*AEPK\n>whole\nGG*AA*VICSAEPK*G\n", "VLCSAEPK");
    assert_eq!(found.accessions_of("VICSAEPK"), ["whole"]);
    let place = &found.occurrences_of("VICSAEPK")[0];
    assert_eq!((place.start, place.before, place.after), (7, '-', '-'));
}

#[test]
fn strains_that_differ_only_in_the_hosts_peptides_are_one_group_in_any_order() {
    let mut entries =
        [">host\nAAKCCKDDKFFK\n", ">a\nAAKDDKEEK\n", ">b\nAAKCCKEEK\n", ">c\nFFKEEK\n"];
    for _ in 0..2 {
        assert_eq!(groups(&entries.concat(), "AAK CCK DDK EEK FFK"), ["host[c]", "a+b[c]"]);
        entries.reverse();
    }
}

#[test]
fn several_short_pieces_are_evidence_together_but_a_repeated_one_is_not() {
    let fasta = ">host\nGYWNPVAKGGHTFGSLKG\n>pathogen\nGRHTFGSLK\n>repeat\nGDDCCDDKGGDDCCDDKG\n";
    assert_eq!(groups(fasta, "YWNPVAK HTFGSLK DDCCDDK"), ["host[pathogen]"]);
}

#[test]
fn the_ends_of_another_enzyme_count_as_trypsins_do() {
    let digest = |pattern: &str| {
        Vec::from_iter("ACFGHLMNPQST".chars().map(|it| pattern.replace('x', &it.to_string())))
            .join(" ")
    };
    let fasta = ">host\nGEAVVVAEG\n>pathogen\nGRAVVVAE\n>uncut\nGGCVVVCEG\n";
    assert_eq!(groups(fasta, &digest("xVVVxE")), ["host+pathogen[]"]);
    assert_eq!(groups(">cut\nGDVVVVADG\n>uncut\nGDVVVVCG\n", &digest("DVVVVx")), ["cut[]"]);
}

#[test]
fn a_peptide_is_explained_anew_when_the_protein_with_its_piece_is_dropped() {
    let fasta = ">a\nAAKCCKGAEFVEVTKG\n>b\nAAKDDK\n>c\nCCKEEK\n>virus\nGRAEFVEVTKG\n";
    assert_eq!(groups(fasta, "AAK CCK DDK EEK AEFVEVTK"), ["b[a]", "c[a]", "virus[a]"]);
}

#[test]
fn lysarginase_cuts_before_both_its_residues_and_lys_n_before_one() {
    let fasta = ">host\nGERVVVVAKG\n";
    let others = "KAC KAD KAE KAF KAG KAH KAL KAM KAN KAP";
    assert_eq!(groups(fasta, &format!("RVVVVA RAC RAD {others}")), ["host[]"]);
    assert!(groups(fasta, &format!("RVVVVA {others}")).is_empty());
}

#[test]
fn a_files_enzyme_counts_for_that_files_peptides_alone() {
    let digest = |pattern: &str, residues: &str| {
        BTreeSet::from_iter(residues.chars().map(|it| pattern.replace('x', &it.to_string())))
    };
    let mut files = [digest("xVVVxE", "ACFGHLMNPQ"), digest("xTTTxK", "ACFGHLMNPQST")];
    files[1].insert("WWWWWE".to_owned());
    let sequences: std::collections::BTreeMap<_, _> =
        files.iter().flatten().map(|it| (it.clone(), true)).collect();
    let fasta = ">host\nGEAVVVAEG\n>uncut\nGEWWWWWEG\n".as_bytes();
    let found = Proteins::infer_from_files(
        &spectramesh_identify::Excerpt::read(fasta, sequences.keys()).unwrap(),
        &sequences,
        &files,
    )
    .unwrap();
    assert_eq!((found.groups.len(), found.accessions_of("AVVVAE")), (1, vec!["host"]));
    assert_eq!(Proteins::infer(fasta, &sequences).unwrap().groups.len(), 2, "as one file");
}

#[test]
fn a_second_enzyme_counts_among_many_tryptic_peptides_but_lends_them_no_site() {
    let letters = || "ACFGHLMNPQST".chars();
    let tryptic = letters().flat_map(|a| letters().map(move |b| format!("{a}TTT{b}K")));
    let all = Vec::from_iter(tryptic.chain(letters().map(|it| format!("{it}VVV{it}E"))));
    let fasta = ">host\nGEAVVVAEG\n>uncut\nGEATTTAKG\n";
    assert_eq!(groups(fasta, &all.join(" ")), ["host[]"]);
    // Where it ends a tenth of all, both may have cut one sample.
    assert_eq!(groups(">both\nGETTTTTKG\n", &all[100..].join(" ")), ["both[]"]);
}

#[test]
fn in_a_run_too_small_to_tell_any_usual_enzyme_may_have_cut_both_ends() {
    let fasta = ">gluc\nGEHTFGSLVEG\n>aspn\nGGDTFGSLVADG\n>mixed\nGFHTFGSLVEG\n";
    assert_eq!(groups(fasta, "HTFGSLVE DTFGSLVA"), ["aspn[]", "gluc[]"]);
}

#[test]
fn one_stray_end_among_ten_peptides_is_no_site() {
    assert!(groups(">uncut\nGPLSELLRG\n", "LSELLR AK CK DK EK FK GK HK MK AAP").is_empty());
}

#[test]
fn under_ten_peptides_of_a_second_enzyme_count_in_a_small_run() {
    let fasta = ">gluc\nGEHTFGSLVEG\n>uncut\nGELSELLRG\n";
    assert_eq!(groups(fasta, "HTFGSLVE AAE CCE LSELLR AK CK DK FK HK MK NK"), ["gluc[]"]);
}
