//! Each engine's table, with its own columns and its own names for modifications.

use spectramesh_formats::{PeptideRules, TableRules};

use crate::scenes::{deposit, deposit_with, mass, mz, run_of, spectrum, with_columns};

const OXIDISED: &str = "TVM[Oxidation]ENFVAFVDK";
const ALKYLATED: &str = "YIC[Carbamidomethyl]DNQDTISSK";
const DEAMIDATED: &str = "SLGN[Deamidated]GVEFTDLK";

/// Each header with a row for [`OXIDISED`]. `MASS`, `MH` and `MZ` stand for its calculated values.
const WITH_MASSES: [&str; 10] = [
    "Raw file~Scan number~Sequence~Modifications~Modified sequence~Charge~m/z~Mass~Reverse~id
run~1~TVMENFVAFVDK~Oxidation (M)~_TVM(Oxidation (M))ENFVAFVDK_~2~708.3474~MASS~~0",
    "Spectrum~Peptide~Modified Peptide~Charge~Calculated Peptide Mass~Assigned Modifications
run.00001.00001.2~TVMENFVAFVDK~TVM[147]ENFVAFVDK~2~MASS~3M(15.9949)",
    "scannum~precursor_neutral_mass~charge~hit_rank~peptide~calc_neutral_pep_mass~modification_info
1~1414.68~2~1~TVMENFVAFVDK~MASS~3M(15.9949)",
    "psm_id~peptide~filename~scannr~rank~label~expmass~calcmass~charge~spectrum_q
0~TVM[+15.9949]ENFVAFVDK~run.mgf~scan=1~1~1~1414.68~MASS~2~0.001",
    "CometVersion 2019.01 rev. 5~run~01/04/2027~db.fasta
scan~num~charge~exp_neutral_mass~calc_neutral_mass~modified_peptide~modifications
1~1~2~1414.68~MASS~K.TVM[15.9949]ENFVAFVDK.C~3_V_15.994900~",
    "file~scan~charge~spectrum precursor m/z~peptide mass~tdc q-value~sequence~target/decoy
run.mgf~1~2~708.3474~MASS~0.001~TVM[15.99]ENFVAFVDK~target",
    "File Name~Scan Number~Precursor Charge~Base Sequence~Full Sequence~Mods~Monoisotopic Mass~Decoy/Contaminant/Target
run~1~2~TVMENFVAFVDK~TVM[Common Variable:Oxidation on M]ENFVAFVDK~Oxidation on M~MASS~C|T",
    "Annotated Sequence~Modifications~Charge~m/z [Da]~Theo. MH+ [Da]~First Scan~Spectrum File
[K].TVmENFVAFVDK.[C]~M3(Oxidation)~2~708.3474~MH~1~run.raw",
    "Peptide,-10lgP,Mass,m/z,Z,Scan,Source File,PTM
TVM(+15.99)ENFVAFVDK,80.1,MASS,708.3474,2,F1:1,run.raw,Oxidation (M)",
    "MTD~ms_run[1]-location~file:///data/run.mgf
PSH~sequence~PSM_ID~modifications~charge~calc_mass_to_charge~spectra_ref
PSM~TVMENFVAFVDK~1~3-UNIMOD:35,3-[MS, MS:1001524, fragment neutral loss, 63.998285]~2~MZ~ms_run[1]:index=0",
];

fn with_mass(table: &str, mass: f64) -> String {
    let [mass, mh, mz] =
        [mass, mass + 1.007_28, mass / 2.0 + 1.007_28].map(|it| format!("{it:.4}"));
    table.replace("MASS", &mass).replace("~MH", &format!("~{mh}")).replace("MZ", &mz) + "\n"
}

#[test]
fn each_engines_calculated_mass_is_held_against_the_peptide() {
    let run = run_of(&[OXIDISED]);
    for table in WITH_MASSES {
        deposit(&with_mass(table, 1414.6803), &run).saves(&[OXIDISED]);
        let deamidated = with_mass(table, 1415.6643);
        deposit(&deamidated, &run).fails("1415.664 Da to the search engine");
        deposit_with(&deamidated, &run, "run.mgf", with_columns(&["calculated_mass=none"]))
            .saves(&[OXIDISED]);
    }
}

#[test]
fn xml_has_its_calculated_masses_and_its_ions_checked_too() {
    let pepxml = r#"<msms_pipeline_analysis><msms_run_summary base_name="run">
        <search_summary precursor_mass_type="monoisotopic"/><spectrum_query start_scan="1" assumed_charge="2">
        <search_hit peptide="TVMENFVAFVDK" calc_neutral_pep_mass="MASS">
        <modification_info mod_nterm_mass="1.0079" mod_cterm_mass="17.0031">
        <mod_aminoacid_mass position="3" mass="147.0354"/></modification_info></search_hit>
        </spectrum_query></msms_run_summary></msms_pipeline_analysis>"#;
    let mzidentml = r#"<MzIdentML><Peptide id="P"><PeptideSequence>TVMENFVAFVDK</PeptideSequence>
        <Modification location="3" monoisotopicMassDelta="15.9949"/></Peptide>
        <SpectrumIdentificationResult spectrumID="index=0"><SpectrumIdentificationItem peptide_ref="P"
        chargeState="2" calculatedMassToCharge="MZ"/></SpectrumIdentificationResult></MzIdentML>"#;
    let run = run_of(&[OXIDISED]);
    for file in [pepxml, mzidentml] {
        deposit(&with_mass(file, 1414.6803), &run).saves(&[OXIDISED]);
        deposit(&with_mass(file, 1415.6643), &run).fails("to the search engine");
        let isomer = run_of(&["DVFAVFNEM[Oxidation]VTK"]);
        deposit(&with_mass(file, 1414.6803), &isomer).fails("--skip-ion-check");
    }
    let average = pepxml.replace("monoisotopic", "average");
    deposit(&with_mass(&average, 1415.6), &run).saves(&[OXIDISED]);
}

const MAXQUANT: &str =
    "Raw file~Scan number~Modifications~Modified sequence~Charge~m/z~Mass~Reverse\n";

#[test]
fn maxquants_two_letters_stand_for_a_name_in_its_list() {
    for (list, sequence, peptide) in [
        ("Gln->pyro-Glu", "_(gl)QTALVELLK_", "[Gln->pyro-Glu]-QTALVELLK"),
        ("GlyGly (K)", "_LIFAGK(gl)QLEDGR_", "LIFAGK[GG]QLEDGR"),
        ("N-term Trimethyl", "_(n-)GLEFVDAPR_", "[Trimethyl]-GLEFVDAPR"),
        ("Gln->pyro-Glu,GlyGly (K)", "_(gl)QIFAGK(gl)LEDR_", "[Gln->pyro-Glu]-QIFAGK[GG]LEDR"),
        (
            "2 Dimethyl (K),Dioxidation (W)",
            "_AK(di)W(di)EK(di)DR_",
            "AK[Dimethyl]W[Dioxidation]EK[Dimethyl]DR",
        ),
    ] {
        let row = format!("run~1~{list}~{sequence}~2~{}~{}~\n", mz(peptide), mass(peptide));
        deposit(&(MAXQUANT.to_owned() + &row), &run_of(&[peptide])).saves(&[peptide]);
    }
}

#[test]
fn maxquant_may_correct_a_precursor_by_more_than_four_daltons() {
    let run = spectrum("SCANS=1\nPEPMASS=650.93", "HLVDEPQNLIK");
    let table = MAXQUANT.to_owned() + "run~1~Unmodified~_HLVDEPQNLIK_~2~653.3617~1304.70885~\n";
    let outcome = deposit(&table, &run);
    outcome.saves(&["HLVDEPQNLIK"]);
    assert!((outcome.precursors[0] - 653.361_70).abs() < 1e-4);
    deposit(&table.replace("~\n", "~+\n"), &run).saves(&["decoy"]);
}

#[test]
fn an_engines_mass_may_lack_some_of_the_fixed_modifications() {
    let labelled = "[TMT6plex]-YIC[Carbamidomethyl]DNQDTISSK[TMT6plex]";
    let row = format!("run~1~Unmodified~_YICDNQDTISSK_~2~{}~{}~\n", mz(labelled), mass(ALKYLATED));
    let (table, run) = (MAXQUANT.to_owned() + &row, run_of(&[labelled]));
    deposit(&table, &run).fails("--fixed-modification TMT6plex@K,N-term");
    let fixed = ["Carbamidomethyl@C", "TMT6plex@K,N-term"].map(|it| it.parse().unwrap()).to_vec();
    let peptides = PeptideRules { fixed, ..PeptideRules::default() };
    deposit_with(&table, &run, "run.mgf", TableRules { peptides, ..TableRules::default() })
        .saves(&[labelled]);
}

const FRAGPIPE: &str = "Spectrum~Peptide~Modified Peptide~Charge~Assigned Modifications\n";

#[test]
fn fragpipe_may_show_a_modification_only_in_the_sequence() {
    let table =
        FRAGPIPE.to_owned() + "run.00001.00001.2~NGDFCSLEEK~N[115]GDFCSLEEK~2~5C(57.0215)\n";
    let peptide = "N[Deamidated]GDFC[Carbamidomethyl]SLEEK";
    deposit(&table, &run_of(&[peptide])).saves(&[peptide]);
}

#[test]
fn a_run_is_found_with_its_engines_suffix_or_by_the_curators_word() {
    let table =
        FRAGPIPE.to_owned() + "a.00001.00001.2~LVNELTEFAK~~2~\nb.00001.00001.2~AEFVEVTK~~2~\n";
    let run = run_of(&["LVNELTEFAK"]);
    let named = |path, run_name: Option<&str>| {
        let rules = TableRules { run: run_name.map(String::from), ..TableRules::default() };
        deposit_with(&table, &run, path, rules)
    };
    named("a_uncalibrated.mgf", None).saves(&["LVNELTEFAK"]);
    named("renamed.mgf", None).fails("--run");
    named("renamed.mgf", Some("a")).saves(&["LVNELTEFAK"]);
    named("a.mgf", Some("b")).fails("does not fit its precursor");
}

#[test]
fn proteome_discoverer_has_small_letters_flanks_and_lost_methionines() {
    for (sequence, list, peptide) in [
        ("[K].YIcDNQDTISSK.[G]", "C3(Carbamidomethyl)", ALKYLATED),
        ("SLGnGVEFTDLK", "N4(Deamidated)", DEAMIDATED),
        (
            "[K].tVmENFVAFVDk.[G]",
            "N-Term(TMT6plex); M3(Oxidation); K12(TMT6plex)",
            "[TMT6plex]-TVM[Oxidation]ENFVAFVDK[TMT6plex]",
        ),
        ("[K].aSEDFVLTGK.[G]", "N-Term(Prot)(Acetyl)", "[Acetyl]-ASEDFVLTGK"),
        ("[-].mASEDFVLTGK.[G]", "N-Term(Prot)(Met-loss+Acetyl)", "[Acetyl]-ASEDFVLTGK"),
        ("[-].mASEDFVLTGK.[G]", "N-Term(Prot)(Met-loss)", "ASEDFVLTGK"),
    ] {
        let table = format!(
            "\"PSM Ambiguity\"~\"Annotated Sequence\"~\"Modifications\"~\"Theo. MH+ [Da]\"~\"First Scan\"\n\
             \"Unambiguous\"~\"{sequence}\"~\"{list}\"~\"{}\"~\"1\"\n",
            mass(peptide) + 1.007_28
        );
        deposit(&table, &run_of(&[peptide])).saves(&[peptide]);
        deposit(&table.replace("Unambiguous", "Rejected"), &run_of(&[peptide])).saves(&[""; 0]);
    }
}

#[test]
fn peaks_has_commas_numbered_files_merged_scans_and_substitutions() {
    let table = "Peptide,-10lgP,Mass,Z,Scan,PTM
YIC(+57.02)DNQDTISSK,80,1442.63476,2,F1:1,Carbamidomethylation
SLGN(+.98)GVEFTDLK,80,1279.62960,2,F1:2;F1:5,Deamidation (NQ)
LVNELTEFA(sub G)K,80,1162.62339,2,F1:3,Mutation
";
    let peptides = [ALKYLATED, DEAMIDATED, "LVNELTEFAK"];
    deposit(table, &run_of(&peptides)).saves(&peptides);
    deposit(&table.replace("F1:3", "F2:3"), &run_of(&peptides)).fails("(file_1, file_2)");
}

#[test]
fn metamorpheus_has_its_own_names_and_may_leave_a_choice() {
    let table = |sequence: &str, mark: &str| {
        format!(
            "File Name~Scan Number~Base Sequence~Full Sequence~Decoy/Contaminant/Target\n\
             run-calib~1~ALEDVFPTK~{sequence}~{mark}\nother-calib~1~AAK~AAK~T\n"
        )
    };
    let (sequence, peptide) = ("ALED[Metal:Calcium on D]VFPTK", "ALED[Cation:Ca[II]]VFPTK");
    let run = run_of(&[peptide]);
    deposit(&table(sequence, "T"), &run).saves(&[peptide]);
    deposit(&table(sequence, "D"), &run).saves(&["decoy"]);
    deposit(&table(sequence, "T|D"), &run).saves(&[peptide]);
    deposit(&table("ALEDVFPTK|TPFVDELAK", "T|D"), &run).saves(&["decoy"]);
    deposit(&table("ALEDVFPTK|AIEDVFPTK", "T"), &run).fails("several peptides");
}

#[test]
fn cruxs_ids_may_have_no_rank() {
    let table =
        "PSMId~q-value~peptide~proteinIds\ntarget_0_1_2_-1~0~K.TVM[15.99]ENFVAFVDK.C~P1~P2\n";
    deposit(table, &run_of(&[OXIDISED])).saves(&[OXIDISED]);
}

#[test]
fn dia_nns_report_is_named_and_so_is_what_to_give_instead() {
    let table = "Run~Modified.Sequence~Precursor.Id~Precursor.Charge~Q.Value~MS2.Scan\nrun~AAK~AAK2~2~0~0\n";
    deposit(table, &run_of(&["AAK"])).fails("DIA-NN's report");
}

#[test]
fn other_tables_name_their_columns_with_flags() {
    let (table, run) = ("MS2~Best~Sites\n1~SLGNGVEFTDLK~N4(Deamidated)\n", run_of(&[DEAMIDATED]));
    deposit(table, &run).fails("\"MS2 Best Sites\" is the header, use --column");
    let with = |choices: &[&str]| deposit_with(table, &run, "run.mgf", with_columns(choices));
    with(&["scan=MS2"]).fails("--column peptide=NAME");
    with(&["scan=MS2", "peptide=Worst"]).fails("no column is called \"Worst\"");
    with(&["scan=MS2", "peptide=Best", "modifications=Sites"]).saves(&[DEAMIDATED]);
}

#[test]
fn an_mgf_may_call_its_scans_scan_id() {
    let run = spectrum("TITLE=Spectrum 1\nSCAN ID=1201", OXIDISED);
    deposit(&format!("scan~peptide\n1201~{OXIDISED}\n"), &run).saves(&[OXIDISED]);
}

#[test]
fn our_own_table_of_matches_gives_only_the_confident_ones() {
    let table = format!(
        "scan~peptide~q_value~identified~confident~verdict
1~{ALKYLATED}~0.004~true~true~confident
2~{DEAMIDATED}~0.008~false~false~weak
"
    );
    deposit(&table, &run_of(&[ALKYLATED, DEAMIDATED])).saves(&[ALKYLATED]);
}

fn fragpipes(plain: &str, shown: &str, calculated: f64, assigned: &str, observed: &str) -> String {
    format!(
        "Spectrum~Peptide~Modified Peptide~Charge~Calculated Peptide Mass~Assigned Modifications~\
         Observed Modifications\nrun.1.1.2~{plain}~{shown}~2~{calculated:.4}~{assigned}~{observed}\n"
    )
}

#[test]
fn a_shift_that_an_open_search_observed_must_be_in_the_peptide() {
    let plain = "SLGNGVEFTDLK";
    let table = |observed| fragpipes(plain, "", mass(plain), "", observed);
    let named = "Mod1: Deamidation (PeakApex: 0.9836, Theoretical: 0.9840)";
    let flag = "--column observed_modifications=none";
    let run = run_of(&[DEAMIDATED]);
    deposit(&table(named), &run).fails(flag);
    deposit(&table("Mod1: First isotopic peak, Mod2: Deamidation"), &run).fails(flag);
    deposit(&table("Mod1: Lys->Gln"), &run_of(&["SLGNGVEFTDLQ"])).fails(flag);
    deposit(&fragpipes(plain, "", mass(DEAMIDATED), "4N(0.9840)", named), &run)
        .saves(&[DEAMIDATED]);

    let isotope = spectrum(&format!("SCANS=1\nPEPMASS={}", mz(plain) + 0.5017), plain);
    deposit(&table("Mod1: First isotopic peak (Theoretical: 1.0024)"), &isotope).saves(&[plain]);
    let unread = with_columns(&["observed_modifications=none"]);
    deposit_with(&table(named), &isotope, "run.mgf", unread).saves(&[plain]);
}

#[test]
fn fragpipes_calculated_mass_tells_trimethyl_from_acetyl() {
    let (acetyl, trimethyl) = ("AEFK[Acetyl]VEVTK", "AEFK[Trimethyl]VEVTK");
    let read = |peptide, assigned| {
        let table = fragpipes("AEFKVEVTK", "AEFK[170]VEVTK", mass(peptide), assigned, "");
        deposit(&table, &run_of(&[peptide]))
    };
    read(acetyl, "").saves(&[acetyl]);
    read(trimethyl, "").fails("Assigned Modifications");
    read(trimethyl, "4K(42.0470)").saves(&[trimethyl]);
}

#[test]
fn any_engines_calculated_mass_tells_trimethyl_from_acetyl() {
    let (acetyl, trimethyl) = ("AEFK[Acetyl]VEVTK", "AEFK[Trimethyl]VEVTK");
    let read = |peptide, shown| {
        let table = format!("scan~peptide~calculated_mass\n1~{shown}~{:.4}\n", mass(peptide));
        deposit(&table, &run_of(&[peptide]))
    };
    for shown in ["AEFK[170]VEVTK", "AEFK[+42]VEVTK"] {
        read(acetyl, shown).saves(&[acetyl]);
        read(trimethyl, shown).fails("to the search engine");
    }
}

#[test]
fn a_delta_mass_that_is_no_isotope_step_leaves_its_match_out() {
    let plain = "SLGNGVEFTDLK";
    let tables = [
        "Spectrum~Peptide~Charge~Assigned Modifications~Delta Mass\nrun.1.1.2~SLGNGVEFTDLK~2~~",
        "scannum~hit_rank~peptide~charge~modification_info~massdiff\n1~1~SLGNGVEFTDLK~2~~",
    ];
    for table in tables {
        let read = |delta: f64, rules| {
            let run = spectrum(&format!("SCANS=1\nPEPMASS={}", mz(plain) + delta / 2.0), plain);
            deposit_with(&format!("{table}{delta}\n"), &run, "run.mgf", rules)
        };
        for shift in [0.984, -0.984, 1.9873, -0.0364, 0.9476, 1.9793] {
            read(shift, TableRules::default()).fails("no isotope step");
            read(shift, with_columns(&["observed_modifications=none"])).saves(&[plain]);
        }
        for isotopes in [0.0, -0.015, 0.998, 1.012, 2.0067, -1.0034] {
            read(isotopes, TableRules::default()).saves(&[plain]);
        }
    }
}
