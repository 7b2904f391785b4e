//! Modifications that a file gives rightly, in a place or a form that is easy to misread.

use spectramesh_formats::{PeptideRules, read_library};

use crate::scenes::{deposit, run_of};
use crate::{any_mass, as_entry, assert_problem, entries, library};

#[test]
fn fields_before_an_msp_entrys_name_are_not_passed_over() {
    let entry = "Name: ANK/2\nPrecursorMZ: 500\nNum peaks: 1\n200 5\n\n";
    for field in ["Comments: Mods=1/1,N,Deamidated\nInstrument: x", "Decoy: true"] {
        let items = library(format!("{field}\n{entry}").repeat(2));
        assert_eq!(items.len(), 2);
        items.iter().for_each(|item| assert_problem(item, "before its Name"));
    }
    assert_eq!(entries(format!("Comment: our library\n{entry}")).len(), 1);
}

#[test]
fn massive_kbs_label_on_a_first_serine_is_the_n_terminuss() {
    for (first, wanted) in [('S', "[TMT6plex]-SAR"), ('K', "K[TMT6plex]AR")] {
        let file = format!(
            "Name: {first}AR/2\nComment: Parent=900 Mods=1/0,{first},TMT\nNum peaks: 1\n200 5\n"
        );
        let rules = PeptideRules { is_massive_kb: true, ..any_mass() };
        let mut items = read_library(file.as_bytes(), "file").unwrap().with_rules(rules);
        assert_eq!(as_entry(items.next().unwrap()).peptide, wanted);
    }
}

#[test]
fn peaks_tells_a_sulfate_from_a_phosphate_by_its_last_digit() {
    let peptides = ["SAEDY[Sulfo]VLTGK", "SAEDY[Phospho]VLTGK"];
    let table = "Peptide,-10lgP,Mass,Z,Scan,Source File,Accession\n\
        SAEDY(+79.96)VLTGK,52,1161.4860,2,1,run.raw,P1\nSAEDY(+79.97)VLTGK,52,1161.4955,2,2,run.raw,P1\n";
    deposit(table, &run_of(&peptides)).saves(&peptides);
}
