//! Decoys that are known only by their proteins.

use spectramesh_formats::{Identifications, LibraryItem, read_library};

use crate::any_mass;

/// A table and each kind of library must agree.
#[track_caller]
fn is_decoy(proteins: &str) -> bool {
    let table = format!("scan\tpeptide\tprotein\tq\n1\tPEPK\t{proteins}\t0\n");
    let in_libraries = is_decoy_in_libraries(proteins);
    assert_eq!(is_decoy_in_table(&table), in_libraries, "{proteins}");
    in_libraries
}

fn is_decoy_in_table(table: &str) -> bool {
    let table = Identifications::read(table.as_bytes(), "table", None).unwrap();
    assert_eq!(table.summary().matches, 1);
    table.summary().passing == 0
}

fn is_decoy_in_libraries(proteins: &str) -> bool {
    let verdicts = [
        format!("BEGIN IONS\nPEPMASS=500\nCHARGE=2\nSEQ=PEPK\nPROTEIN={proteins}\n200 5\nEND IONS\n"),
        format!("Name: PEPK/2\nComment: Parent=500 Protein=\"{proteins}\"\nNum peaks: 1\n200 5\n\n"),
        format!(
            "<mzSpecLib>\n<Spectrum=1>\nMS:1000744|selected ion m/z=500\n<Analyte=1>\n\
             MS:1003270|proforma=PEPK/2\nMS:1000885|protein accession={proteins}\n<Peaks>\n200\t5\n\n"
        ),
    ]
    .map(|file| {
        let reader = read_library(std::io::Cursor::new(file), "file").unwrap();
        matches!(reader.with_rules(any_mass()).next().unwrap().unwrap(), LibraryItem::Decoy { .. })
    });
    assert_eq!(verdicts, [verdicts[0]; 3], "{proteins}");
    verdicts[0]
}

#[test]
fn a_remark_on_a_decoy_is_no_second_protein() {
    for proteins in [
        "XXX_sp|P02769|ALBU_BOVIN(pre=K,post=A)",
        "XXX_P1(pre=K,post=_);XXX_P2(pre=-,post=A)",
        "rev_P1 heat shock protein, mitochondrial",
        "rev_P1 antigen, DRB1 beta chain;rev_P2 1,4-alpha-glucan enzyme",
        "rev_P1 N2,N2-dimethylguanosine transferase (strain K12; DH10B)",
    ] {
        assert!(is_decoy(proteins), "{proteins}");
    }
    let slashed = "1/DECOY_P1 Serine/threonine kinase MEK1/MEK2";
    assert!(is_decoy_in_libraries(slashed));
    let suffixed = "scan\tpeptide\tprotein\n1\tPEPK\tP1_REVERSED(pre=K,post=A)\n";
    assert!(is_decoy_in_table(suffixed));
}

#[test]
fn a_target_after_a_remark_still_shares_the_peptide() {
    for proteins in [
        "XXX_P1(pre=K,post=A);albumin(pre=K,post=A)",
        "rev_P1, albumin",
        "rev_P1 kinase, putative; P02769 albumin",
        "rev_P1 kinase,P02769 albumin",
        "rev_P1 kinase, sp|P02769|ALBU_BOVIN",
        "rev_P1 kinase (cut of;sp|P02769|ALBU_BOVIN",
        "P1 kinase, putative;rev_P2",
    ] {
        assert!(!is_decoy(proteins), "{proteins}");
    }
}

#[test]
fn the_rev_protein_of_a_virus_is_no_decoy() {
    for proteins in ["REV_HV1H2", "REV_SIVM1 Protein Rev", "rev_P1;REV_VILV"] {
        assert!(!is_decoy(proteins), "{proteins}");
    }
    for proteins in ["REV_REV_HV1H2", "REV_HV102_HUMAN", "REV_P04618", "REV_17", "rev_HV1H2"] {
        assert!(is_decoy(proteins), "{proteins}");
    }
}

/// An engine that was not told of a database's decoys calls them all targets.
#[test]
fn a_decoys_name_outweighs_an_engine_that_denies_it() {
    let verdicts = |accession: &str| {
        let file = format!(
            r#"<MzIdentML><DBSequence id="D" accession="{accession}"/>
            <Peptide id="P"><PeptideSequence>PEPK</PeptideSequence></Peptide>
            <PeptideEvidence id="E" dBSequence_ref="D" isDecoy="false"/>
            <SpectrumIdentificationResult spectrumID="scan=1"><SpectrumIdentificationItem peptide_ref="P">
            <PeptideEvidenceRef peptideEvidence_ref="E"/></SpectrumIdentificationItem>
            </SpectrumIdentificationResult></MzIdentML>"#
        );
        is_decoy_in_table(&file)
    };
    assert!(verdicts("DECOY_P1"));
    assert!(!verdicts("REV_HV1H2"));
}

#[test]
fn a_targets_accession_may_have_small_letters_or_follow_a_blank() {
    for target in [";b0001", ";Rv0001", "; FBpp0070000", ",Cre01.g000050.t1.1", ", P02769"] {
        assert!(!is_decoy(&format!("rev_P1 kinase{target} albumin")), "{target}");
    }
    for remark in [";p120 catenin", ", KIAA1234", ", CYP102", "; 1000 kDa"] {
        assert!(is_decoy(&format!("rev_P1 kinase{remark}")), "{remark}");
    }
}

#[test]
fn a_gene_that_uniprot_could_not_have_issued_is_no_target_but_an_isoform_is() {
    assert!(is_decoy("rev_P05109 calgranulin A, S100A8"));
    for target in ["P02769-2", "A2BC19", "A0A024R161"] {
        assert!(!is_decoy(&format!("rev_P1 kinase, {target} albumin")), "{target}");
    }
}
