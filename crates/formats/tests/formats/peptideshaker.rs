//! PeptideShaker's reports of matches.

use crate::scenes::{deposit, mass, mz, spectrum};

const TAIL: &str =
    "Spectrum Title~m/z~Measured Charge~Identification Charge~Theoretical Mass~Validation";

/// The instrument has picked the first isotope peak, and the converter has guessed another charge.
#[track_caller]
fn check(head: &str, cells: &str, meant: &str) {
    let measured = mz(meant) + 0.5017;
    let table =
        format!("~{head}~{TAIL}\n1~{cells}~s1~{measured}~3+~2+~{}~Confident\n", mass(meant));
    let run = spectrum(&format!("TITLE=s1\nPEPMASS={measured}"), meant).replace("2+", "3+");
    deposit(&table, &run).saves(&[meant]);
}

#[test]
fn a_peptide_is_read_from_the_two_lists() {
    for (cells, meant) in [
        ("TVMENFVAFIDK~~", "TVMENFVAFIDK"),
        (
            "TVMESFSACIDK~Oxidation of M(3), Phosphorylation of S(5, 7)~Carbamidomethylation of C(9)",
            "TVM[Oxidation]ES[Phospho]FS[Phospho]AC[Carbamidomethyl]IDK",
        ),
        (
            "SVMENFVAFIDK~Deamidation of N (5);Acetylation of protein N-term (1)~",
            "[Acetyl]-SVMEN[Deamidated]FVAFIDK",
        ),
        (
            "QVMENFVAFIDK~Pyrolidone from Q(1)~TMT 10-plex of K(12)",
            "[Gln->pyro-Glu]-QVMENFVAFIDK[TMT6plex]",
        ),
        (
            "CVMENFVAFIDR~Pyrolidone from carbamidomethylated C(1)~Carbamidomethylation of C(1)",
            "[Pyro-carbamidomethyl]-CVMENFVAFIDR",
        ),
        ("GPGFGVQAGL~~iTRAQ 4-plex of peptide N-term(1)", "[iTRAQ4plex]-GPGFGVQAGL"),
    ] {
        check("Sequence~Variable Modifications~Fixed Modifications", cells, meant);
    }
}

#[test]
fn without_the_lists_the_mass_tells_what_a_short_name_stands_for() {
    for (cell, meant) in [
        ("NH2-TVM<ox>ENFVAFIDK-COOH", "TVM[Oxidation]ENFVAFIDK"),
        ("pyro-EVMENFVAFIDK-COOH", "[Glu->pyro-Glu]-EVMENFVAFIDK"),
        ("pyro-C<cmm>VMENFVAFIDK-COOH", "[Pyro-carbamidomethyl]-CVMENFVAFIDK"),
        ("ace-TVMENFVAFIDK-COOH", "[Acetyl]-TVMENFVAFIDK"),
        ("TMT-TVMENFVAFIDK<TMT>-COOH", "[TMT6plex]-TVMENFVAFIDK[TMT6plex]"),
        ("TMT-TVMENFVAFIDK<TMT>-COOH", "[TMTpro]-TVMENFVAFIDK[TMTpro]"),
        ("iTRAQ-TVMENFVAFIDR-COOH", "[iTRAQ8plex]-TVMENFVAFIDR"),
    ] {
        check("Modified Sequence", cell, meant);
    }
}
