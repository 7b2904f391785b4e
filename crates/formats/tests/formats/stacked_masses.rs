//! What a mass stands for, by the other masses of its site and by the names beside it.

use spectramesh_formats::Peptide;

use crate::scenes::{deposit, mass, run_of};

#[test]
fn a_variable_mass_on_top_of_a_fixed_one_is_added_to_it() {
    for (written, meant) in [
        ("+229.163FK-187.152+229.163DLR", "[TMT6plex]-FK[Acetyl]DLR"),
        ("-187.152+229.163ADLR", "[Acetyl]-ADLR"),
        ("+229.163FK+229.163-229.163R", "[TMT6plex]-FKR"),
        ("AK[TMT6plex][-187.152]R", "AK[Acetyl]R"),
        ("+229.163Q-246.189DLR", "[Gln->pyro-Glu]-QDLR"),
        ("AC+57.021+14.016R", "AC[Propionamide]R"),
        ("AC+57.021+68.026R", "AC[Nethylmaleimide]R"),
        ("AK+229.163-100.100R", "AK[+129.063]R"),
        // These are true by themselves.
        ("AK+114.043+229.163R", "AK[GG][TMT6plex]R"),
        ("AK+8.014+42.011R", "AK[Acetyl][Label:13C(6)15N(2)]R"),
        ("AC[Carbamidomethyl][Methyl]R", "AC[Carbamidomethyl][Methyl]R"),
        ("AK+229.163+100.123R", "AK[+100.123][TMT6plex]R"),
    ] {
        assert_eq!(Peptide::in_table(written).unwrap().proforma(), meant, "{written}");
        assert_eq!(Peptide::in_table(meant).unwrap().proforma(), meant);
    }
    let stored = "AK[-187.152][TMT6plex]R";
    assert_eq!(Peptide::parse(stored).unwrap().proforma(), stored, "it can still be looked up");
}

#[test]
fn the_masses_of_a_list_are_added_up_too() {
    let (run, meant) = (run_of(&["FK[Acetyl]DLGEEHFR"]), ["FK[Acetyl]DLGEEHFR"]);
    for list in [
        "2K(229.1629), 2K(-187.1523)",
        "2-UNIMOD:737,2-CHEMMOD:-187.1524",
        "2_S_229.162932,2_V_-187.152366",
    ] {
        deposit(&format!("scan~peptide~modifications\n1~FKDLGEEHFR~{list}\n"), &run).saves(&meant);
    }
    let mzidentml = r#"<MzIdentML><Peptide id="p"><PeptideSequence>FKDLGEEHFR</PeptideSequence>
        <Modification location="2" monoisotopicMassDelta="229.162932"><cvParam accession="UNIMOD:737"/></Modification>
        <Modification location="2" monoisotopicMassDelta="-187.152366"/></Peptide>
        <SpectrumIdentificationResult spectrumID="scan=1"><SpectrumIdentificationItem peptide_ref="p" chargeState="2"/>
        </SpectrumIdentificationResult></MzIdentML>"#;
    deposit(mzidentml, &run).saves(&meant);
}

#[test]
fn a_name_in_the_row_decides_between_modifications_of_one_mass() {
    for (written, names, meant) in [
        (
            "L(+304.21)VNELTEWAK(+304.21)",
            "iTRAQ 8plex (K, N-term)",
            "[iTRAQ8plex]-LVNELTEWAK[iTRAQ8plex]",
        ),
        ("K(+608.41)VNELTEWAR", "iTRAQ 8plex (K, N-term)", "[iTRAQ8plex]-K[iTRAQ8plex]VNELTEWAR"),
        ("L(+304.21)VNELTEWAK(+304.21)", "TMT16plex", "[TMTpro]-LVNELTEWAK[TMTpro]"),
        ("LVM(+15.99)K(+28.03)ELTER", "Oxidation (M); Ethylation", "LVM[Oxidation]K[Ethyl]ELTER"),
        ("LVMK(+28.03)ELTER", "", "LVMK[Dimethyl]ELTER"),
    ] {
        let run = run_of(&[meant]);
        let peaks =
            format!("Peptide~-10lgP~Mass~Scan~PTM\n{written}~60~{}~1~{names}\n", mass(meant));
        deposit(&peaks, &run).saves(&[meant]);
        deposit(&format!("scan~peptide~modifications\n1~{written}~{names}\n"), &run)
            .saves(&[meant]);
    }
    let table = "scan~peptide~modifications\n1~LVMK[Ethyl]ELTER~4K(28.0313)\n";
    deposit(table, &run_of(&["LVMK[Ethyl]ELTER"])).saves(&["LVMK[Ethyl]ELTER"]);
}
