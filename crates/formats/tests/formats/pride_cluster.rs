//! PRIDE Cluster's MSP, which counts from 0 and writes `^` and `$` in place of the outer letters.

use crate::entries;

const CASES: [(&str, &str, &str); 15] = [
    ("YICDNQDTISSK", "1/2,C,Carbamidomethyl", "YIC[Carbamidomethyl]DNQDTISSK"),
    ("LVNELTEFAK", "2/0,^,iTRAQ8plex/9,$,iTRAQ8plex", "[iTRAQ8plex]-LVNELTEFAK[iTRAQ8plex]"),
    ("AKEFVEVTR", "2/0,^,iTRAQ8plex/1,K,iTRAQ8plex", "[iTRAQ8plex]-AK[iTRAQ8plex]EFVEVTR"),
    ("CGDVEFYPLR", "1/0,C,Carbamidomethyl", "C[Carbamidomethyl]GDVEFYPLR"),
    ("AEFVEVTK", "1/7,$,iTRAQ8plex", "AEFVEVTK[iTRAQ8plex]"),
    ("KEFVEVTR", "2/0,^,iTRAQ4plex/0,K,iTRAQ4plex", "[iTRAQ4plex]-K[iTRAQ4plex]EFVEVTR"),
    ("AEFVEVTK", "2/0,A,iTRAQ4plex/7,$,iTRAQ4plex", "[iTRAQ4plex]-AEFVEVTK[iTRAQ4plex]"),
    ("VDGSSPEM", "2/4,S,Phospho/7,$,Oxidation", "VDGSS[Phospho]PEM[Oxidation]"),
    ("AEFVEVTK", "1/8,$,iTRAQ4plex", "AEFVEVTK[iTRAQ4plex]"),
    ("YEFVEVTR", "1/0,Y,iTRAQ4plex", "[iTRAQ4plex]-YEFVEVTR"),
    ("YEFVEVTR", "2/0,^,iTRAQ4plex/0,Y,iTRAQ4plex", "[iTRAQ4plex]-Y[iTRAQ4plex]EFVEVTR"),
    ("CEFVEVTK", "2/0,C,Carbamidomethyl/0,C,Pyro-glu", "[Pyro-carbamidomethyl]-CEFVEVTK"),
    ("QEFVEVTK", "1/0,^,Pyro-glu", "[Gln->pyro-Glu]-QEFVEVTK"),
    ("AEFVEVTF", "1/7,$,Amide", "AEFVEVTF-[Amidated]"),
    ("AEFVEVTK", "1/8,$,Methyl", "AEFVEVTK-[Methyl]"),
];

fn entry((sequence, list, _): (&str, &str, &str)) -> String {
    format!(
        "Name: {sequence}/2\nComment: Spec=Consensus Mods={list} Parent=500.25 Nreps=5 \
         ClusterId=f1beddba\nNum peaks: 1\n200.5 10\n\n"
    )
}

#[test]
fn each_modification_is_on_its_site_whatever_its_neighbours_in_the_file() {
    let together = entries(CASES.map(entry).concat());
    for (case, among_others) in CASES.into_iter().zip(together) {
        assert_eq!(entries(entry(case))[0].peptide, case.2);
        assert_eq!(among_others.peptide, case.2);
    }
}
