use spectramesh_formats::{Composition, Peptide};

#[track_caller]
fn assert_spellings(canonical: &str, spellings: &[&str]) {
    for spelling in spellings.iter().chain([&canonical]) {
        assert_eq!(
            Peptide::parse(spelling).map(Peptide::into_proforma).as_deref(),
            Ok(canonical),
            "{spelling}"
        );
    }
}

#[test]
fn oxidation_has_one_name() {
    let tags = [
        "[UNIMOD:35]",
        "(UniMod:35)",
        "[MOD:00719]",
        "[MOD:00425]",
        "[M:L-methionine sulfoxide]",
        "[U:Oxidation]",
        "[oxidation]",
        "(Oxidation)",
        "(ox)",
        "(O)",
        "<ox>",
        "(Oxidation (M))",
        "[Oxidation (M)]",
        "[Oxidation@M]",
        "[Common Variable:Oxidation on M]",
        "[+15.994915]",
        "[+15.995]",
        "(+15.99)",
        "[+16]",
        "[+16.0]",
        "[+15.990000]",
        "+15.995",
        "+16",
        "[15.9949]",
        "[16]",
        "[147]",
        "[147.0354]",
        "[+15.995|Oxidation]",
        "[Obs:+15.995]",
    ];
    for tag in tags {
        assert_spellings("PEM[Oxidation]K", &[&format!("PEM{tag}K")]);
    }
    assert_spellings("PEM[Oxidation]K", &["PEoxMK", "<[Oxidation]@M>PEMK"]);
}

#[test]
fn what_surrounds_a_peptide_is_not_part_of_it() {
    assert_spellings(
        "PEPK",
        &["K.PEPK.A", "-.PEPK.-", "_PEPK_", ".PEPK.", "NH2-PEPK-COOH", " PEPK "],
    );
    for spelling in [
        "PEPK/2",
        "PEPK/+2",
        "PEPK2",
        "_PEPK_.2",
        "K.PEPK.A/2 (HCD)",
        "PEPK/2_0_46eV",
        "PEPK/2[+2H+]",
    ] {
        let peptide = Peptide::parse(spelling).unwrap();
        assert_eq!((peptide.proforma(), peptide.charge()), ("PEPK", Some(2)), "{spelling}");
    }
    assert_spellings(
        "PEPK[Label:13C(6)15N(2)]",
        &["R.PEPK+8.014.A", "PEPK(Label:13C(6)15N(2))", "PEPK[136]"],
    );
}

#[test]
fn terminal_modifications_sit_on_their_terminus() {
    assert_spellings(
        "[Acetyl]-APEK",
        &[
            "[UNIMOD:1]-APEK",
            "[UNIMOD:1]APEK",
            "(UniMod:1)APEK",
            "+42.011APEK",
            "[+42.011]-APEK",
            "n[43]APEK",
            "n[42.0106]APEK",
            "_(ac)APEK_",
            "_(Acetyl (Protein N-term))APEK_",
            ".(Acetyl)APEK",
            "Ac-APEK",
            "A[+42.0]PEK",
            "A(+42.01)PEK",
            "A[Acetyl]PEK",
            "[UniProt:N-acetylalanine on A]APEK",
        ],
    );
    assert_spellings(
        "[Gln->pyro-Glu]-QPEK",
        &["Q[Gln->pyro-Glu]PEK", "-17.027QPEK", "Q[111]PEK", "_(gl)QPEK_"],
    );
    assert_spellings("[Glu->pyro-Glu]-EPEK", &["E(-18.01)PEK", "_(gl)EPEK_"]);
    assert_spellings(
        "[TMT6plex]-APEK[TMT6plex]",
        &["+229.163APEK+229.163", "n[230]APEK[357]", "[TMT_6]-APEK[TMT10plex]"],
    );
    assert_spellings(
        "[Ammonia-loss][Carbamyl]-APEK",
        &["+43.006-17.027APEK", "[Carbamyl][Ammonia-loss]-APEK"],
    );
    assert_spellings(
        "PEPF-[Amidated]",
        &[
            "PEPF-[-0.984]",
            "K.PEPF(UniMod:2).A/2",
            "PEPF.(Amidated)",
            "PEPFc[16]",
            "PEPF(UniMod:2)",
            "PEPF-NH2",
        ],
    );
}

#[test]
fn a_side_chain_is_not_taken_for_the_terminus() {
    for peptide in [
        "S[Acetyl]PEK",
        "K[Acetyl]PEK",
        "C[Carbamidomethyl]PEK",
        "PEK[Methyl]",
        "[Carbamidomethyl]-CPEK",
    ] {
        assert_spellings(peptide, &[]);
    }
}

#[test]
fn close_masses_are_told_apart() {
    assert_spellings("AK[Acetyl]R", &["AK[+42.011]R", "AK[+42]R"]);
    assert_spellings("AK[Trimethyl]R", &["AK[+42.047]R", "AK[+42.05]R"]);
    assert_spellings(
        "AY[Phospho]R",
        &["AY[+79.966]R", "AY[+79.97]R", "AY[+79.96]R", "AY[243]R", "ApYR"],
    );
    assert_spellings("AY[Sulfo]R", &["AY[+79.957]R"]);
    assert_spellings(
        "AN[Deamidated]R",
        &["AN(+.98)R", "AN[115]R", "AN[Common Artifact:Deamidation on N]R"],
    );
    assert_spellings("AK[GG]R", &["AK[+114.043]R", "AK(gl)R", "AK[GlyGly (K)]R"]);
    assert_spellings("AY[Nitro]R", &["AY[+44.985]R"]);
}

#[test]
fn an_unknown_modification_is_kept() {
    assert_spellings("AM[+123.456]K", &["AM+123.456K", "AM(123.456)K"]);
    assert_spellings("AC[+777]K", &["AC[880]K"]);
    assert_spellings("AC[My own label]K", &["AC(My own label)K"]);
    assert_spellings("[Hex]?[Acetyl]-ASK", &["{Hex}[Acetyl]-ASK"]);
    assert_spellings("AM[INFO:*]K", &["AM*K"]);
    for peptide in [
        "AC[UNIMOD:99999]K",
        "AA[+16]K",
        "[Phospho]?ASTK",
        "AN[Glycan:Hex5HexNAc2]K",
        "AD[Metal:Xy[III] on D]K",
    ] {
        assert_spellings(peptide, &[]);
    }
}

#[test]
fn what_is_not_one_peptide_is_refused() {
    let long = "A".repeat(2000);
    for text in [
        "",
        "/3",
        "Caffeine",
        "ACETIC ACID",
        "PEM[OxK",
        "PEM[]K",
        "PEPK/2+AAK/2",
        "PEPK+AAK",
        "PEPK/-2",
        "PEPK/999",
        "PR(ESF)[+19.05]K",
        "(?DQ)NK",
        "PEM(a]b)K",
        "PEM[a\tb]K",
        &long,
    ] {
        assert!(Peptide::parse(text).is_err(), "{text}");
    }
}

#[test]
fn valid_proforma_that_is_not_read_is_refused_by_its_name() {
    for (text, part) in [
        ("PR(ST)[Phospho]K", "ranges"),
        ("(ST)[Phospho]K", "ranges"),
        ("[Phospho]^2?PRSTK", "counts"),
        ("<15N>PRSTK", "isotope labels"),
    ] {
        let message = Peptide::parse(text).unwrap_err().to_string();
        assert!(message.starts_with(&format!("ProForma's {part}")), "{message}");
    }
    assert!(Peptide::parse("[Phospho][Phospho]?PRSTK").is_ok());
}

#[test]
fn a_rule_may_not_stand_for_more_text_than_could_be_written_out() {
    let tag = [".111"; 166].join("|");
    let everywhere = format!("<[{tag}|Oxidation]@A>{}", "A".repeat(80));
    let error = Composition::of(&everywhere).map(drop).unwrap_err().to_string();
    assert!(error.contains("over 4096 bytes"), "{error}");
    assert!(Composition::of(&format!("A{}", "*".repeat(1000))).is_err());

    let wordy = format!("<[Common Fixed:Carbamidomethyl on C]@C>{}", "C".repeat(56));
    assert_spellings(&"C[Carbamidomethyl]".repeat(56), &[&wordy]);
}

#[test]
fn every_unknown_modification_is_doubted_and_a_few_get_a_suggestion() {
    let tags = ('a'..='z').map(|slip| format!("[Oxidation{slip}]").repeat(2));
    let doubts = Peptide::parse(&format!("M[+1.1]{}", String::from_iter(tags))).unwrap().doubts();
    let suggestions = doubts.iter().filter(|doubt| doubt.contains("Did you mean \"Oxidation\"?"));
    assert_eq!((doubts.len(), suggestions.count()), (27, 3));
}

#[test]
fn a_name_that_the_original_rules_saved_can_still_be_looked_up() {
    for peptide in ["[TMT6plex][TMT6plex]-SAK", "K[TMT6plex][TMT6plex]AK", "S[+458.3259]AK"] {
        assert_spellings(peptide, &[]);
    }
}
