//! Tables that could make a wrong match pass, or a right one vanish.

use crate::scenes::{deposit, deposit_with, mass, mz, peptide_number, run_of, with_columns};
use crate::unchecked_table;

const PEPTIDE: &str = "LVNELTCFAK";

#[test]
fn one_name_does_not_make_a_search_one_with_decoys() {
    let passing = |name: &str, has_it: fn(u64) -> bool| {
        let rows = String::from_iter((1..=300).map(|scan| {
            let protein = if has_it(scan) { name } else { "P1" };
            format!("{scan},{},{scan},{protein}\n", peptide_number(scan))
        }));
        unchecked_table(format!("scan,peptide,e-value,protein\n{rows}"), Some(0.01))
            .map(|it| it.summary().passing)
    };
    for name in ["HXB2_Rev", "Reverse_transcriptase", "rev_HXB2"] {
        assert!(passing(name, |scan| scan == 50).unwrap_err().to_string().contains("no decoys"));
        assert_eq!(passing(name, |scan| scan > 200 && scan % 2 == 1).unwrap(), 201);
    }
    assert_eq!(passing("DECOY_P1", |scan| scan == 50).unwrap(), 299);
}

#[test]
fn a_logarithm_is_no_q_value() {
    let refusal = |name, value| {
        let table = format!("scan,peptide,{name}\n1,{PEPTIDE},{value}\n");
        unchecked_table(table, Some(0.01)).err().map(|it| it.to_string())
    };
    assert!(refusal("-log10(q-value)", 0.0).unwrap().contains("no column has q-values"));
    assert!(refusal("q-value", 4.0).unwrap().contains("is no q-value"));
    assert_eq!(refusal("q-value", 1.01), None);
}

#[test]
fn cruxs_second_rank_is_left_out() {
    let table = format!("scan,sequence,xcorr rank,q\n1,{PEPTIDE},1,0\n2,{PEPTIDE},2,0\n");
    deposit(&table, &run_of(&[PEPTIDE; 2])).saves(&[PEPTIDE]);
}

#[test]
fn a_match_must_name_its_run_if_there_are_several() {
    let table = format!("run,scan,peptide,q\nrun,1,{PEPTIDE},0\n,2,{PEPTIDE},0\n");
    let run = run_of(&[PEPTIDE; 2]);
    deposit(&table, &run).saves(&[PEPTIDE; 2]);
    deposit(&format!("{table}other,1,{PEPTIDE},0\n"), &run).fails("names no run");
}

#[test]
fn comets_masses_at_one_site_are_added() {
    for (variable, wanted) in
        [("-68.026215", "LVNELTC[Carbamidomethyl]FAK"), ("-125.047679", PEPTIDE)]
    {
        let table = format!(
            "scan~exp_neutral_mass~calc_neutral_mass~plain_peptide~modified_peptide~modifications~q\n\
             1~{0}~{0}~{PEPTIDE}~K.LVNELTC[{variable}]FAK.A~7_S_125.047679,7_V_{variable}~0\n",
            mass(wanted)
        );
        deposit(&table, &run_of(&[wanted])).saves(&[wanted]);
    }
}

#[test]
fn an_open_searchs_pepxml_keeps_its_shift() {
    let run =
        run_of(&[PEPTIDE]).replace(&mz(PEPTIDE).to_string(), &(mz(PEPTIDE) + 1.99745).to_string());
    let by = |engine| {
        format!(
            r#"<msms_pipeline_analysis><msms_run_summary base_name="run"><search_summary search_engine="{engine}"/>
            <spectrum_query spectrum="run.1.1.2" start_scan="1" assumed_charge="2">
            <search_hit peptide="{PEPTIDE}" massdiff="3.9949"><search_score name="q-value" value="0"/></search_hit>
            </spectrum_query></msms_run_summary></msms_pipeline_analysis>"#
        )
    };
    deposit(&by("MSFragger"), &run).fails("shift");
    deposit(&by("Comet"), &run).saves(&[PEPTIDE]);
    let rules = with_columns(&["observed_modifications=none"]);
    deposit_with(&by("MSFragger"), &run, "run.mgf", rules).saves(&[PEPTIDE]);
}

#[test]
fn joined_mzidentml_files_have_their_own_ids() {
    let file = |run, decoy| {
        format!(
            r#"<MzIdentML><Peptide id="p"><PeptideSequence>{PEPTIDE}</PeptideSequence></Peptide>
            <PeptideEvidence id="e" isDecoy="{decoy}"/><SpectraData id="s" location="{run}.mgf"/>
            <SpectrumIdentificationResult spectraData_ref="s" spectrumID="scan=1">
            <SpectrumIdentificationItem chargeState="2" peptide_ref="p"><PeptideEvidenceRef peptideEvidence_ref="e"/>
            <userParam name="q-value" value="0"/></SpectrumIdentificationItem></SpectrumIdentificationResult></MzIdentML>"#
        )
    };
    deposit(&[file("other", true), file("run", false)].join("\n"), &run_of(&[PEPTIDE]))
        .saves(&[PEPTIDE]);
}

#[test]
fn a_q_value_in_xml_that_is_no_number_is_refused_if_there_is_a_cut() {
    let file = crate::more_samples::MZIDENTML.replacen("value=\"0.001\"", "value=\"0,5\"", 1);
    let read = |max_q, readers| {
        let peptides = spectramesh_formats::PeptideRules { readers, ..Default::default() };
        let rules = spectramesh_formats::TableRules { max_q, peptides, ..Default::default() };
        spectramesh_formats::Identifications::read_with(file.as_bytes(), "file", rules).err()
    };
    use spectramesh_formats::Readers::{Current, Of040};
    assert!(read(Some(0.01), Current).unwrap().to_string().contains("\"0,5\" is not a number"));
    assert!(read(None, Current).is_none() && read(Some(0.01), Of040).is_none());
}
