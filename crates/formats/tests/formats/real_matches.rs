//! What the check of ions makes of real spectra. `--nocapture` prints the figures of `journal/dialects.md`.

use std::io::Cursor;

use spectra::Entry;
use spectramesh_formats::{Identifications, LibraryItem, PeptideRules, Readers, TableRules, mgf};

use crate::real_files::read;
use crate::{library, queries};

const LABELLED: [(&str, &str); 4] = [
    ("federation/queries.mgf.gz", "federation/truth.tsv"),
    ("runs/sml.mgf.gz", "runs/sml.truth.tsv"),
    ("pairs/hek293_hcd/queries.mgf.gz", "pairs/hek293_hcd/truth.tsv"),
    ("pairs/proteometools_hcd/queries.mgf.gz", "pairs/proteometools_hcd/truth.tsv"),
];
const LIBRARIES: [&str; 12] = [
    "federation/labs/massivekb-500.mgf.gz",
    "federation/labs/nist-cho.mgf.gz",
    "federation/labs/hela-maxquant.mgf.gz",
    "federation/labs/casanovo-mouse.mgf.gz",
    "libraries/proteometools_seq.mgf.gz",
    "libraries/pride_export_seq.mgf.gz",
    "libraries/winnow_unimod_seq.mgf.gz",
    "libraries/nist_cho_hcd.msp.gz",
    "libraries/metamorpheus.msp",
    "libraries/spectrast_human_plasma.sptxt",
    "libraries/spectrast_phospho.sptxt",
    "libraries/spectrast_fetal_brain.mzSpecLib.txt",
];

/// Each set's name, and its spectra with their measured precursors and true peptides.
fn sets() -> Vec<(&'static str, Vec<Entry>)> {
    let labelled = LABELLED.map(|(run, truth)| {
        let spectra = Vec::from_iter(queries(read(run)).into_iter().flatten());
        let truth = String::from_utf8(read(truth)).unwrap();
        let entries = truth.lines().skip(1).map(|line| {
            let cells = Vec::from_iter(line.split('\t'));
            let mut spectrum =
                spectra.iter().find(|it| it.id == cells[0]).unwrap().spectrum.clone();
            spectrum.charge = cells[2].parse().ok();
            Entry { index: 0, peptide: cells[1].to_owned(), usi: None, spectrum }
        });
        (run, entries.collect())
    });
    let libraries = LIBRARIES.map(|name| (name, sound(library(read(name)))));
    labelled.into_iter().chain(libraries).collect()
}

fn sound<E>(items: impl IntoIterator<Item = Result<LibraryItem, E>>) -> Vec<Entry> {
    let entries = items.into_iter().filter_map(|item| match item {
        Ok(LibraryItem::Entry(entry)) => Some(entry),
        _ => None,
    });
    entries.collect()
}

/// The entries that are saved, how many are left out for their ions, and whether the table passes.
fn deposit(entries: &[Entry]) -> (Vec<Entry>, usize, bool) {
    deposit_with(entries, TableRules::default())
}

fn deposit_with(entries: &[Entry], rules: TableRules) -> (Vec<Entry>, usize, bool) {
    let (mut run, mut table) = (Vec::new(), "title\tpeptide\n".to_owned());
    for (place, entry) in entries.iter().enumerate() {
        mgf::write_query(&mut run, &format!("s{place}"), &entry.spectrum).unwrap();
        table += &format!("s{place}\t{}\n", entry.peptide);
    }
    let table = Identifications::read_with(table.as_bytes(), "table", rules).unwrap();
    let mut items = table.annotate(Cursor::new(run), "run.mgf").unwrap();
    (sound(&mut items), items.left_out.unsupported as usize, items.check_table_is_of_run().is_ok())
}

#[test]
#[ignore = "needs real spectra: set SPECTRAMESH_DATA and pass --include-ignored"]
fn under_one_in_a_hundred_true_matches_is_left_out() {
    let (mut all, mut lost, mut with_motif) = (0, 0, 0);
    for (name, entries) in sets() {
        let (saved, unsupported, passes) = deposit(&entries);
        let tens = entries.chunks_exact(10).filter(|ten| !deposit(ten).2).count();
        println!(
            "{name}: {unsupported} of {} left out, {} saved; {tens} tables of ten refused",
            entries.len(),
            saved.len()
        );
        assert!(passes, "{name}");
        let is_lost = |(index, _): &(u32, _)| saved.iter().all(|it| it.index != *index);
        with_motif += (0..)
            .zip(&entries)
            .filter(is_lost)
            .filter(|it: &(_, &Entry)| it.1.peptide.contains("NG"))
            .count();
        (all, lost) = (all + entries.len(), lost + unsupported);
    }
    println!("true matches: {lost} of {all} left out, {with_motif} with NG");
    // NG deamidates most readily, so a label with it whose spectrum shows that is no true match.
    assert!(400 * (lost - with_motif) < all && 80 * lost < all);
}

#[test]
#[ignore = "needs real spectra: set SPECTRAMESH_DATA and pass --include-ignored"]
fn most_other_peptides_of_the_right_mass_are_left_out_and_a_table_of_them_is_refused() {
    let (mut all, mut kept) = (0, 0);
    for (name, entries) in sets().into_iter().filter(|(_, entries)| entries.len() >= 100) {
        // An isomer that keeps the last residue, as another run's tryptic peptide would.
        let isomers =
            Vec::from_iter(entries.iter().filter(|it| !it.peptide.contains('[')).map(|entry| {
                let (front, last) = entry.peptide.split_at(entry.peptide.len() - 1);
                let mut residues = Vec::from_iter(front.chars());
                residues.sort_by_key(|&residue| (residue as usize * 7 + front.len()) % 23);
                Entry { peptide: String::from_iter(residues) + last, ..entry.clone() }
            }));
        assert!(isomers.is_empty() || !deposit(&isomers).2, "{name}");
        let (saved, ..) = deposit(&[&entries[..], &isomers].concat());
        let wrong = saved.iter().filter(|it| it.index as usize >= entries.len()).count();
        println!("{name}: {wrong} of {} isomers kept", isomers.len());
        (all, kept) = (all + isomers.len(), kept + wrong);
    }
    println!("isomers: {kept} of {all} kept");
    assert!(10 * kept < all);
}

#[test]
#[ignore = "needs real spectra: set SPECTRAMESH_DATA and pass --include-ignored"]
fn most_matches_whose_deamidation_was_not_reported_are_left_out() {
    let (mut all, mut kept) = (0, 0);
    for (_, mut entries) in sets() {
        entries.retain(|it| it.peptide.matches("[Deamidated]").count() == 1);
        entries.iter_mut().for_each(|it| it.peptide = it.peptide.replace("[Deamidated]", ""));
        if !entries.is_empty() {
            (all, kept) = (all + entries.len(), kept + deposit(&entries).0.len());
        }
    }
    println!("hidden deamidations: {kept} of {all} kept");
    assert!(2 * kept < all);
}

#[test]
#[ignore = "needs real spectra: set SPECTRAMESH_DATA and pass --include-ignored"]
fn a_library_loses_most_of_its_hidden_deamidations_and_few_true_entries() {
    // For true labels and for hidden deamidations: all, left out, and left out without NG.
    let mut counts = [[0; 3]; 2];
    for mut entry in sets().into_iter().take(LABELLED.len()).flat_map(|it| it.1) {
        let is_hidden = entry.peptide.matches("[Deamidated]").count() == 1;
        if is_hidden {
            entry.peptide = entry.peptide.replace("[Deamidated]", "");
        }
        let mut file = Vec::new();
        mgf::write_entry(&mut file, &entry).unwrap();
        let is_left_out =
            spectramesh_formats::read_library(&file[..], "file").unwrap().count() == 0;
        let events = [true, is_left_out, is_left_out && !entry.peptide.contains("NG")];
        for (count, event) in counts[usize::from(is_hidden)].iter_mut().zip(events) {
            *count += usize::from(event);
        }
    }
    println!("a library: {counts:?}");
    let [[labels, _, lost], [hidden, found, _]] = counts;
    assert!(200 * lost < labels && 3 * found > 2 * hidden);
}

/// Each real run by itself, with its measured precursors.
fn runs() -> Vec<(String, Vec<Entry>)> {
    let mut runs = std::collections::BTreeMap::<_, Vec<_>>::new();
    for ((name, entries), (_, truth)) in sets().into_iter().zip(LABELLED) {
        let truth = String::from_utf8(read(truth)).unwrap();
        for (entry, line) in entries.into_iter().zip(truth.lines().skip(1)) {
            let run = line.split('.').next().filter(|_| name.starts_with("federation"));
            runs.entry(run.unwrap_or(name).to_owned()).or_default().push(entry);
        }
    }
    runs.into_iter().collect()
}

#[test]
#[ignore = "needs real spectra: set SPECTRAMESH_DATA and pass --include-ignored"]
fn a_runs_own_precision_finds_most_of_the_deamidations_that_its_ions_do_not() {
    let runs = runs();
    // An ion trap's errors are put on the real peaks.
    for (setting, skips_ions, blur) in
        [("sharp", false, 0.0), ("trap", false, 0.25), ("no ions", true, 0.0)]
    {
        let [before, now] = [Readers::Of040, Readers::Current].map(|readers| {
            let (mut hidden, mut kept, mut labels, mut lost, mut lost_without_motif) = (0, 0, 0, 0, 0);
            for (_, entries) in &runs {
                let mut entries = entries.clone();
                let peaks = entries.iter_mut().flat_map(|it| &mut it.spectrum.mz);
                peaks.for_each(|mz| *mz += blur * (*mz * 1e4).sin());
                let is_hidden = Vec::from_iter(entries.iter().map(|it| it.peptide.matches("[Deamidated]").count() == 1));
                for (entry, _) in entries.iter_mut().zip(&is_hidden).filter(|it| *it.1) {
                    entry.peptide = entry.peptide.replace("[Deamidated]", "");
                }
                let peptides = PeptideRules { readers, ..PeptideRules::default() };
                let saved = deposit_with(&entries, TableRules { skips_ions, peptides, ..TableRules::default() }).0;
                for ((entry, is_hidden), index) in entries.iter().zip(is_hidden).zip(0..) {
                    let is_saved = saved.iter().any(|it| it.index == index);
                    if is_hidden {
                        (hidden, kept) = (hidden + 1, kept + usize::from(is_saved));
                    } else {
                        (labels, lost) = (labels + 1, lost + usize::from(!is_saved));
                        lost_without_motif += usize::from(!is_saved && !entry.peptide.contains("NG"));
                    }
                }
            }
            println!("{setting}, {readers:?}: {kept} of {hidden} hidden kept, {lost} of {labels} labels lost, {lost_without_motif} without NG");
            (kept, lost_without_motif, labels)
        });
        assert!(2 * now.0 < before.0, "{setting}");
        assert!(100 * (now.1 - before.1) < now.2, "{setting}");
    }
}
