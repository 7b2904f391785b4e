//! Predictors mark a decoy only by its proteins, and leave modifications out of some columns.

use spectramesh_formats::{LibraryItem, Readers, read_library_as};

use crate::more_samples::blib;
use crate::public_libraries::dlib;
use crate::scenes::{deposit, run_of};
use crate::{any_mass, queries};

fn read_by(readers: Readers, file: impl AsRef<[u8]>) -> Vec<String> {
    let scratch = tempfile::tempdir().unwrap();
    let items = read_library_as(readers, scratch.path(), file.as_ref(), "file").unwrap();
    Vec::from_iter(items.with_rules(any_mass()).map(|item| match item {
        Ok(LibraryItem::Entry(entry)) => entry.peptide,
        Ok(LibraryItem::Decoy { .. }) => "decoy".to_owned(),
        Ok(LibraryItem::Unidentified { .. }) => panic!("none was asked for"),
        Err(problem) => problem.message,
    }))
}

fn read(file: impl AsRef<[u8]>) -> Vec<String> {
    read_by(Readers::Current, file)
}

fn table(columns: &str, rows: &[&str]) -> String {
    let rows = String::from_iter(rows.iter().map(|row| format!("{row},500,2,200,1\n")));
    format!("{columns},PrecursorMz,PrecursorCharge,FragmentMz,RelativeIntensity\n{rows}")
}

/// Their first entry has these proteins, in a field that 0.3.0 did not read.
fn files_with(proteins: &str) -> Vec<Vec<u8>> {
    let texts = ["ProteinIds", "Protein_ids", "Proteins", "UniProtIds"].map(|field| {
        [
            table(
                &format!("ModifiedPeptide,ProteinName,{field}"),
                &[&format!("PEPK,ALBU,{proteins}")],
            ),
            format!("Name: PEPK/2\nComment: Parent=500 {field}={proteins}\nNum peaks: 1\n200 5\n"),
            format!(
                "BEGIN IONS\nPEPMASS=500\nCHARGE=2\nSEQ=PEPK\n{field}={proteins}\n200 5\nEND IONS\n"
            ),
        ]
    });
    let databases = [
        dlib(&format!("UPDATE peptidetoprotein SET isDecoy = 0, ProteinAccession = '{proteins}'")),
        blib(&format!(
            "CREATE TABLE Proteins (id INTEGER PRIMARY KEY, accession VARCHAR(200));
             CREATE TABLE RefSpectraProteins (RefSpectraId INTEGER, ProteinId INTEGER);
             INSERT INTO Proteins VALUES (1, '{proteins}'); INSERT INTO RefSpectraProteins VALUES (3, 1)"
        )),
    ];
    texts.into_iter().flatten().map(String::into_bytes).chain(databases).collect()
}

#[test]
fn every_format_has_one_rule_for_decoys() {
    for proteins in ["REV__sp|P1|A_HUMAN", "REV__P1;REV__P2", "P1_REVERSED", "Random_P1"] {
        for file in files_with(proteins) {
            assert_eq!(read(&file)[0], "decoy", "{proteins}");
            assert_ne!(read_by(Readers::Of030, &file)[0], "decoy");
        }
    }
    for proteins in ["P1", "REV__P1;P2", "REV_HV1H2", "HIV1_Rev", ""] {
        for file in files_with(proteins) {
            assert_ne!(read(&file)[0], "decoy", "{proteins}");
            assert_eq!(read(&file), read_by(Readers::Of030, &file));
        }
    }
    assert_eq!(read(table("ModifiedPeptide,ProteinName", &["PEPK,Decoy receptor 3"])), ["PEPK"]);
}

#[test]
fn two_columns_of_proteins_that_disagree_are_both_named() {
    let file = |cells| table("ModifiedPeptide,ProteinGroup,UniprotID", &[cells]);
    assert_eq!(read(file("PEPK,rev_sp|P1|A_HUMAN,P1")), ["decoy"]);
    for cells in ["PEPK,rev_P1,rev_P1;P2", "PEPK,P2,rev_P1"] {
        let said = read(file(cells)).remove(0);
        assert!(said.contains("ProteinGroup") && said.contains("UniprotID"), "{said}");
        assert!(queries(file(cells))[0].is_ok());
    }
}

#[test]
fn the_column_with_all_the_modifications_gives_the_peptide() {
    let file = |rows| table("ModifiedPeptide,LabeledPeptide", rows);
    let isomers = file(&["_N[Deamidation (NQ)]ANK_,NANK", "_NAN[Deamidation (NQ)]K_,NANK"]);
    assert_eq!(read(&isomers), ["N[Deamidated]ANK", "NAN[Deamidated]K"]);
    assert_eq!(read_by(Readers::Of030, &isomers), ["NANK"]);
    assert_eq!(read(file(&["_AM[+16]K_,"])), ["AM[Oxidation]K"]);
    assert_eq!(
        read(file(&["_AM[+16]K_,_AM[Oxidation (M)]K[Lys8]_"])),
        ["AM[Oxidation]K[Label:13C(6)15N(2)]"]
    );
    for said in read(file(&["_AM[+16]K_,_AMK[Lys8]_", "_AMK_,MAK", "_AM[+16]MK_,_AMM[+16]K_"])) {
        assert!(said.contains("ModifiedPeptide") && said.contains("LabeledPeptide"), "{said}");
    }
}

#[test]
fn an_mzspeclibs_decoy_may_name_its_kind_or_a_second_origin() {
    for mark in [
        "MS:1003192|decoy spectrum=MS:1003195|unnatural peptidoform decoy spectrum",
        "MS:1003072|origin=MS:1003192|decoy spectrum\nMS:1003072|origin=MS:1003074|predicted spectrum",
    ] {
        let file = format!(
            "<mzSpecLib>\n<Spectrum=1>\nMS:1000744|selected ion m/z=500\n{mark}\n<Analyte=1>\n\
             MS:1003270|proforma=PEPK/2\n<Peaks>\n200\t5\n\n"
        );
        assert_eq!(read(&file), ["decoy"]);
        assert_eq!(read_by(Readers::Of030, &file), ["PEPK"]);
    }
}

#[test]
fn a_protein_called_rev_is_a_target_in_a_library() {
    for protein in ["HXB2_Rev", "HIV-1_NL4-3_REV", "P04618_Rev", "K03455_rev", "M19921_REV"] {
        files_with(protein).iter().for_each(|file| assert_ne!(read(file)[0], "decoy", "{protein}"));
    }
    for protein in ["P02769_rev", "A2BC19_rev", "sp|O15304|SIVA_HUMAN_REV"] {
        files_with(protein).iter().for_each(|file| assert_eq!(read(file)[0], "decoy", "{protein}"));
    }
    let file = table("ModifiedPeptide,ProteinGroup,ProteinName", &["PEPK,Q9SE43,REV_ARATH"]);
    assert_eq!(read(file), ["PEPK"]);
}

#[test]
fn a_decoy_whose_gene_begins_like_a_virus_is_left_out() {
    let peptides = ["LVNELTEFAK", "AEFVEVTK"];
    let table = "scan~peptide~proteins\n1~LVNELTEFAK~ALB\n2~AEFVEVTK~SIVA1_REV\n";
    deposit(table, &run_of(&peptides)).saves(&[peptides[0], "decoy"]);
}

#[test]
fn a_placeholder_is_no_target() {
    let file = table("ModifiedPeptide,ProteinGroup,UniprotId", &["PEPK,rev_P1,None"]);
    assert_eq!(read(file), ["decoy"]);
}

#[test]
fn a_notation_without_termini_names_the_same_peptide() {
    let rows = [
        "(UniMod:1)M(UniMod:35)EK,M[+58.0]EK",
        "(UniMod:1)KER,K[+42.0]ER",
        "(UniMod:888)AER,A[+140.1]ER",
    ];
    let file = table("FullUniModPeptideName,ModifiedSequence", &rows);
    assert_eq!(read(file), ["[Acetyl]-M[Oxidation]EK", "[Acetyl]-KER", "[mTRAQ]-AER"]);
}

#[test]
fn the_readers_of_0_3_0_pass_over_a_shorter_header() {
    let header = "ModifiedPeptide,PrecursorMz,PrecursorCharge,FragmentMz,RelativeIntensity";
    let file = format!("{header},More\nPEPK,500,2,200,1,1\n{header}\nPEPR,600,2,200,1\n");
    assert_eq!(read_by(Readers::Of030, file), ["PEPK", "PEPR"]);
}

fn mzspeclib(of_analyte: &str) -> String {
    format!(
        "<mzSpecLib>\n<Spectrum=1>\nMS:1000744|selected ion m/z=500\n<Analyte=1>\n\
         MS:1003270|proforma=PEPK/2\n{of_analyte}\n<Peaks>\n200\t5\tb2\n"
    )
}

#[test]
fn no_mark_of_a_decoy_is_passed_over() {
    for mark in [
        "MS:1003061|library spectrum name=DECOY_PEPK/2",
        "MS:1000886|protein name=rev_P1",
        "[1]MS:1003275|name=Protein_ids\n[1]MS:1003276|value=rev_P1",
    ] {
        assert_eq!(read(mzspeclib(mark)), ["decoy"]);
        assert_eq!(read_by(Readers::Of030, mzspeclib(mark)), ["PEPK"]);
    }
    assert_eq!(read(mzspeclib("MS:1000885|accession=Q9SE43\nMS:1000886|name=REV_ARATH")), ["PEPK"]);
    let msp = "Name: PEPK/2\nPrecursorMZ: 500\nNum peaks: 1\n200 5\nComment: Protein=rev_P1\n\n";
    assert_eq!(read(msp.repeat(2)).iter().filter(|it| it.contains("rev_P1")).count(), 2);
    assert_eq!(read_by(Readers::Of030, msp), ["PEPK"]);
}

#[test]
fn a_proteins_name_is_no_mark() {
    for name in ["REV_ARATH", "Rev_HXB2", "Decoy TRAIL receptor", "Reverse_transcriptase"] {
        assert_eq!(read(mzspeclib(&format!("MS:1000886|protein name={name}"))), ["PEPK"]);
        assert_eq!(
            read(table("ModifiedPeptide,ProteinName", &[&format!("PEPK,{name}")])),
            ["PEPK"]
        );
    }
    for name in ["REV_P02769", "REV_ALBU_BOVIN", "DECOY_Albumin", "Reverse_sp|P1|A_B"] {
        assert_eq!(read(mzspeclib(&format!("MS:1000886|protein name={name}"))), ["decoy"]);
    }
}

#[test]
fn a_decoy_mark_is_understood_or_a_fault() {
    for (mark, wanted) in [("1.0", "decoy"), ("T", "decoy"), ("0.0", "PEPK"), ("WAHR", "WAHR")] {
        for file in [
            format!("BEGIN IONS\nPEPMASS=500\nCHARGE=2\nSEQ=PEPK\nDECOY={mark}\n200 5\nEND IONS\n"),
            format!("Name: PEPK/2\nComment: Parent=500 Decoy={mark}\nNum peaks: 1\n200 5\n"),
            mzspeclib(&format!("[1]MS:1003275|name=Decoy\n[1]MS:1003276|value={mark}")),
        ] {
            let found = &read(&file)[0];
            assert!(found == wanted || mark == wanted && found.contains(mark), "{found}");
            assert_eq!(read_by(Readers::Of030, &file), ["PEPK"]);
        }
    }
}

#[test]
fn joined_databases_are_refused_but_blank_room_is_not() {
    let (one, joined) = (blib(""), blib("").repeat(2));
    let error = spectramesh_formats::read_library(&joined[..], "file").err().unwrap();
    assert!(error.to_string().contains("one by one"));
    assert_eq!(read_by(Readers::Of030, joined), read(&one));
    assert_eq!(read([&one[..], &[0; 4096]].concat()), read(&one));
}

#[test]
fn xml_does_not_pass_for_the_last_peaks_annotation() {
    for first in [
        mzspeclib("").trim_end(),
        "Name: PEPK/2\nPrecursorMZ: 500\nNum peaks: 1\n200\t5\t\"b2\"",
        "ModifiedPeptide,PrecursorMz,PrecursorCharge,FragmentMz,RelativeIntensity,Ion\nPEPK,500,2,200,1,b2",
    ] {
        let file = format!("{first}<mzML><spectrum></spectrum></mzML>\n");
        assert_ne!(read(&file), ["PEPK"]);
        assert_eq!(read_by(Readers::Of030, &file), ["PEPK"]);
    }
}
