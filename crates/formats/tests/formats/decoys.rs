//! Decoys that are known only by their proteins.

use spectramesh_formats::{Identifications, LibraryItem, Problem, TableRules, read_library};

use crate::any_mass;
use crate::scenes::{deposit, deposit_with, run_of};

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

fn in_libraries(proteins: &str) -> [Result<LibraryItem, Problem>; 3] {
    [
        format!("BEGIN IONS\nPEPMASS=500\nCHARGE=2\nSEQ=PEPK\nPROTEIN={proteins}\n200 5\nEND IONS\n"),
        format!("Name: PEPK/2\nComment: Parent=500 Protein=\"{proteins}\"\nNum peaks: 1\n200 5\n\n"),
        format!(
            "<mzSpecLib>\n<Spectrum=1>\nMS:1000744|selected ion m/z=500\n<Analyte=1>\n\
             MS:1003270|proforma=PEPK/2\nMS:1000885|protein accession={proteins}\n<Peaks>\n200\t5\n\n"
        ),
    ]
    .map(|file| {
        let reader = read_library(std::io::Cursor::new(file), "file").unwrap();
        reader.with_rules(any_mass()).next().unwrap()
    })
}

fn is_decoy_in_libraries(proteins: &str) -> bool {
    let verdicts =
        in_libraries(proteins).map(|it| matches!(it.unwrap(), LibraryItem::Decoy { .. }));
    assert_eq!(verdicts, [verdicts[0]; 3], "{proteins}");
    verdicts[0]
}

#[test]
fn a_remark_on_a_decoy_is_no_second_protein() {
    for proteins in [
        "XXX_sp|P02769|ALBU_BOVIN(pre=K,post=A)",
        "XXX_P1(pre=K,post=_);XXX_P2(pre=-,post=A)",
        "rev_P1 heat shock protein, mitochondrial",
        "rev_P1 antigen, beta chain;rev_P2 1,4-alpha-glucan enzyme",
        "rev_P1 transferase (strain K12; DH10B)",
        "rev_P1 kinase; 1000 kDa",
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

/// No rule of shapes can tell `B3GAT1`, a gene in a description, from `A2BC19`, a target's accession.
#[test]
fn what_may_be_an_accession_after_a_decoys_description_is_a_problem_until_the_separator_is_named() {
    let run = run_of(&["AEFVEVTK"]);
    let targets = [
        ";b0001",
        ";Rv0001",
        "; FBpp0070000",
        ",Cre01.g000050.t1.1",
        ", P02769",
        ",P02769",
        ", P02769-2",
        ", A2BC19",
        ", A0A024R161",
        ", b0001",
        ", YAL001C",
        ", ENSP00000354587",
        ", putative; P02769",
    ];
    let remarks = [
        ";p120",
        ", KIAA1234",
        ", CYP102",
        ", S100A8",
        ", B3GAT1",
        ", DRB1",
        ",N2-dimethyl",
        ", NP_001",
    ];
    for (rest, is_target) in
        targets.map(|it| (it, true)).into_iter().chain(remarks.map(|it| (it, false)))
    {
        let proteins = format!("rev_P1 kinase{rest} homolog");
        let table = format!("scan~peptide~protein\n1~AEFVEVTK~{proteins}\n");
        deposit(&table, &run).fails("--protein-separator");
        let protein_separator = Some(if is_target == rest.contains(';') { ';' } else { ',' });
        let rules = TableRules { protein_separator, ..TableRules::default() };
        deposit_with(&table, &run, "run.mgf", rules).saves(&[if is_target {
            "AEFVEVTK"
        } else {
            "decoy"
        }]);
        for item in in_libraries(&proteins) {
            crate::assert_problem(&item, "list only the accessions");
        }
    }
}

/// Release 0.2.0 saved the first two and left the others out, and a restore must not differ unasked.
#[test]
fn a_librarys_entry_does_not_change_sides_in_silence() {
    for proteins in ["DECOY_P1 kinase/ALBU_BOVIN", "DECOY_P1 kinase (cut of;ALBU_BOVIN"] {
        for item in in_libraries(proteins) {
            crate::assert_problem(&item, "list only the accessions");
        }
    }
    for proteins in ["2,DECOY_P1,DECOY_P2", "2/DECOY_P1,45/DECOY_P2,7"] {
        assert!(is_decoy_in_libraries(proteins), "{proteins}");
    }
}
