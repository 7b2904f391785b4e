//! `Mods=` whose positions may count from 0 or from 1.

use spectramesh_formats::LibraryItem;

use crate::library;

const EITHER: (&str, &str) = ("VDGSSPEK", "1/4,S,Phospho");
const FROM_ZERO: (&str, &str) = ("AGSPEK", "1/2,S,Phospho");
const FROM_ONE: (&str, &str) = ("AGSPEK", "1/3,S,Phospho");
const PLAIN: (&str, &str) = ("PEPK", "0");

/// Each entry's peptide or problem.
fn read(entries: &[(&str, &str)]) -> Vec<String> {
    let entry = |(name, list): &(&str, &str)| {
        format!("Name: {name}/2\nComment: Mods={list} Parent=300\nNum peaks: 1\n200.5 10\n\n")
    };
    let describe = |(item, index)| match item {
        Ok(LibraryItem::Entry(entry)) if entry.index == index => entry.peptide,
        other => format!("{other:?}"),
    };
    library(String::from_iter(entries.iter().map(entry)))
        .into_iter()
        .zip(0..)
        .map(describe)
        .collect()
}

#[test]
fn an_entry_that_fits_both_ways_counts_as_the_rest_of_its_file_does() {
    for (telling, meant) in [(FROM_ZERO, "VDGSS[Phospho]PEK"), (FROM_ONE, "VDGS[Phospho]SPEK")] {
        let found = read(&[EITHER, PLAIN, EITHER, telling, EITHER]);
        assert_eq!(found, [meant, "PEPK", meant, "AGS[Phospho]PEK", meant]);
    }
}

#[test]
fn the_termini_count_as_the_rest_of_the_file_does() {
    let (start, end) = (("KAAK", "1/0,K,Acetyl"), ("KAAK", "1/-1,K,Methyl"));
    assert_eq!(read(&[start, end, FROM_ZERO])[..2], ["K[Acetyl]AAK", "[Methyl]-KAAK"]);
    assert_eq!(read(&[start, end, FROM_ONE])[..2], ["[Acetyl]-KAAK", "KAAK-[Methyl]"]);
}

#[test]
fn a_tools_mark_tells_where_no_other_entry_does() {
    for (entry, meant) in [
        (("VDGSSPEK", "1/4,S,Phospho SpectrumIdentifier=7"), "VDGS[Phospho]SPEK"),
        (("VDGSSPEK", "1/4,S,Phospho ModString=VDGSSPEK//Phospho@S4/2"), "VDGSS[Phospho]PEK"),
        (("VDGSSPEK", "1(4,S,Phospho)"), "VDGSS[Phospho]PEK"),
        (("VDGSS[167]PEK", "1/4,S,Phospho"), "VDGSS[Phospho]PEK"),
    ] {
        assert_eq!(read(&[entry]), [meant]);
    }
}

#[test]
fn an_entry_is_refused_if_nothing_tells_or_the_file_counts_both_ways() {
    assert!(read(&[EITHER, PLAIN])[0].contains("no entry near this one shows"));
    let joined = read(&[FROM_ZERO, EITHER, FROM_ONE, EITHER]);
    assert!(joined[1].contains("does both") && joined[3].contains("does both"), "{joined:?}");
    assert_eq!([&joined[0], &joined[2]], ["AGS[Phospho]PEK"; 2]);
}

#[test]
fn only_so_many_entries_are_held_back() {
    let found = read(&[&[EITHER][..], &[PLAIN; 20_000], &[EITHER, FROM_ONE]].concat());
    assert!(found[0].contains("no entry near this one shows"));
    assert_eq!(found[20_001], "VDGS[Phospho]SPEK");
}

#[test]
fn position_0_is_refused_too_where_it_could_be_the_residue_or_the_terminus() {
    assert!(read(&[("KAAK", "1/0,K,Acetyl")])[0].contains("no entry near this one shows"));
    assert_eq!(read(&[("KAAK", "1/0,K,Acetyl"), ("AMK", "1/1,M,Oxidation")])[0], "K[Acetyl]AAK");
    assert_eq!(read(&[("MAAK", "1/0,M,Oxidation")]), ["M[Oxidation]AAK"]);
    assert_eq!(read(&[("AAAK", "1/0,A,Acetyl")]), ["[Acetyl]-AAAK"]);
}
