//! Telling the runs of one table apart.

use std::ffi::OsStr;
use std::io::Cursor;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use crate::{as_entry, merged_runs, unchecked_table};

/// The peptides that the table gives a run whose only spectrum is scan 5, or why it is refused.
fn peptides(table: impl AsRef<[u8]>, run_name: impl AsRef<Path>) -> String {
    let run = Cursor::new("BEGIN IONS\nSCANS=5\nPEPMASS=500\nCHARGE=2+\n200 5\nEND IONS\n");
    let table = unchecked_table(table.as_ref(), None);
    match table.and_then(|table| table.annotate(run, run_name)) {
        Ok(items) => {
            let sound = items.filter(Result::is_ok);
            sound.map(|item| as_entry(item).peptide).collect()
        }
        Err(error) => error.to_string(),
    }
}

#[test]
fn xml_may_name_its_runs_beyond_ascii() {
    let run = |name, peptide| {
        format!(
            r#"<msms_run_summary base_name="{name}"><spectrum_query start_scan="5">
            <search_hit peptide="{peptide}"/></spectrum_query></msms_run_summary>"#
        )
    };
    let runs = [run("Öl", "AAK"), run("Äl", "DDK"), run("1µg", "EEK")].concat();
    let utf_8 = format!("<msms_pipeline_analysis>{runs}</msms_pipeline_analysis>");
    let latin_1 = Vec::from_iter(utf_8.chars().map(|letter| letter as u8));
    for table in [utf_8.as_bytes(), &latin_1] {
        let found = ["Öl.mgf", "Äl.mgf", "1µg.mgf"].map(|run| peptides(table, run));
        assert_eq!(found, ["AAK", "DDK", "EEK"]);
    }
}

#[test]
fn a_uri_may_escape_such_a_name() {
    let mztab = "MTD,ms_run[1]-location,file:///1%C2%B5g.mgf\nMTD,ms_run[2]-location,5%25min.mgf
PSH,sequence,spectra_ref\nPSM,AAK,ms_run[1]:scan=5\nPSM,EEK,ms_run[2]:scan=5\n"
        .replace(',', "\t");
    let found = ["1µg.mgf", "5%25min.mgf"].map(|run| peptides(&mztab, run));
    assert_eq!(found, ["AAK", "EEK"]);
}

#[test]
fn runs_that_crux_only_numbers_are_not_taken_for_one() {
    let table = "PSMId\tpeptide\ntarget_0_4_2_1\tAAK\ntarget_1_5_2_1\tEEK\n";
    assert!(peptides(table, "first.mgf").contains("(file_0, file_1)"));
    assert_eq!(peptides(table.replace("t_0", "t_1"), "second.mgf"), "EEK");

    let named = "file\tPSMId\tpeptide\na\ttarget_0_5_2_1\tAAK\nb\ttarget_1_5_2_1\tEEK\n";
    assert_eq!(peptides(named, "b.mgf"), "EEK");
}

#[test]
fn crux_may_number_its_runs_in_a_column() {
    let table = "file_idx\tscan\tsequence\n0\t4\tAAK\n1\t5\tEEK\n";
    assert!(peptides(table, "first.mgf").contains("(file_0, file_1)"));
    assert_eq!(peptides(table.replace("\n0", "\n1"), "second.mgf"), "EEK");
}

#[test]
fn a_latin_1_table_keeps_its_runs_apart_and_still_finds_its_titles() {
    let table = b"file\tscan\tpeptide\n\xc4l.raw\t4\tAAK\n\xd6l.raw\t5\tEEK\n";
    assert_eq!(["Äl.mgf", "Öl.mgf"].map(|run| peptides(table, run)), ["", "EEK"]);

    let run = Cursor::new(b"BEGIN IONS\nTITLE=\xd6l\nPEPMASS=500\nCHARGE=2+\n200 5\nEND IONS\n");
    let table = unchecked_table(&b"title\tpeptide\n\xd6l\tEEK\n"[..], None);
    let items = table.unwrap().annotate(run, "run.mgf").unwrap();
    assert_eq!(items.flatten().count(), 1);
}

#[test]
fn a_latin_1_file_name_picks_its_run() {
    let file = OsStr::from_bytes(b"2\xb5g.mgf");
    let latin_1 = b"file\tscan\tpeptide\n1\xb5g.raw\t5\tAAK\n2\xb5g.raw\t5\tEEK\n";
    assert_eq!(peptides(latin_1, file), "EEK");
    assert_eq!(peptides(&*String::from_utf8_lossy(latin_1), file), "EEK");
}

#[test]
fn runs_that_only_titles_name_are_not_taken_for_one() {
    let identified = |own: &str| {
        let spectrum = |scan| {
            format!(
                "BEGIN IONS\nTITLE={own}.{scan}.{scan}.2\nPEPMASS=500\nCHARGE=2+\n200 5\nEND IONS\n"
            )
        };
        let table = "title\tpeptide\na.1.1.2\tAAK\nb.2.2.2\tEEK\n";
        let table = unchecked_table(table, None).unwrap();
        let items = table.annotate(Cursor::new(spectrum(1) + &spectrum(2)), "run.mgf").unwrap();
        let sound = items.filter(Result::is_ok);
        String::from_iter(sound.map(|item| as_entry(item).peptide))
    };
    assert_eq!(["a", "b"].map(identified), ["AAK", "EEK"]);

    let table = "title\tpeptide\na.4.4.2\tAAK\nb.5.5.2\tEEK\n";
    assert_eq!(["a.mgf", "b.mgf"].map(|run| peptides(table, run)), ["", "EEK"]);
}

/// What a run of two spectra gets from a table with the first scan of `own`, and the second of `other`.
/// In the forms of a title, `R` stands for the run and `#` for the scan.
fn two_runs(forms: [&str; 2], [own, other]: [&str; 2], path: &str) -> String {
    let [in_file, in_table] = forms;
    let title = |form: &str, run, scan| form.replace('R', run).replace('#', scan);
    let spectrum = |scan| {
        let title = title(in_file, own, scan);
        format!(
            "BEGIN IONS\nTITLE={title}\nSCANS={scan}\nPEPMASS=500\nCHARGE=2+\n200 5\nEND IONS\n"
        )
    };
    let (first, second) = (title(in_table, own, "101"), title(in_table, other, "102"));
    let table = format!("title\tpeptide\n{first}\tAAK\n{second}\tEEK\n");
    let table = unchecked_table(&table, None).unwrap();
    match table.annotate(Cursor::new(spectrum("101") + &spectrum("102")), path) {
        Ok(items) => {
            let sound = items.filter(Result::is_ok);
            sound.map(|item| as_entry(item).peptide).collect()
        }
        Err(error) => error.to_string(),
    }
}

#[test]
fn a_titled_run_may_have_a_blank_or_stand_before_a_labelled_scan() {
    for form in [
        r#"R.#.#.2 File:"R.raw", NativeID:"controllerType=0 controllerNumber=1 scan=#""#,
        "mzspec:PXD000001:R:scan:#",
        "R.raw scan=#",
        "R_controllerType=0 controllerNumber=1 scan=#",
    ] {
        // The file shows its run by the same titles, by other titles, or by its name.
        for (in_file, path) in [(form, "x.mgf"), ("R.#.#.2", "x.mgf"), ("scan=#", "HeLa 1.mgf")] {
            let found = |other| two_runs([in_file, form], ["HeLa 1", other], path);
            assert_eq!(found("HeLa 2"), "AAK", "{form} for {in_file}");
            assert_eq!(found("HeLa 1"), "AAKEEK", "{form} for {in_file}");
        }
    }
}

#[test]
fn titled_runs_of_one_name_are_told_apart_by_their_folders() {
    let found = |path| two_runs(["scan=#", "R.#.#.2"], ["p1/run", "p2/run"], path);
    assert_eq!(["/data/p1/run.mgf", "p2/run.mgf"].map(found), ["AAK", "EEK"]);
    assert!(found("/data/run.mgf").contains("several runs called \"run\""));

    let usi = "mzspec:R:run:scan:#";
    assert_eq!(two_runs([usi, usi], ["PXD000001", "PXD000002"], "run.mgf"), "AAK");
}

#[test]
fn an_id_of_percolators_names_its_run_in_a_column_of_titles_too() {
    let rows = |run, peptide| (1..=13).map(move |scan| format!("{run}_{scan}_2_1\t{peptide}\n"));
    let table =
        format!("title\tpeptide\n{}", String::from_iter(rows("a", "AAK").chain(rows("b", "EEK"))));
    assert_eq!(["a.mgf", "b.mgf"].map(|run| peptides(&table, run)), ["AAK", "EEK"]);
}

#[test]
fn a_run_may_be_quoted_or_follow_the_scan() {
    for form in [
        "mzspec=R.raw: controllerType=0 controllerNumber=1 scan=#",
        "500.0_#.5_controllerType=0 controllerNumber=1 scan=#_R",
        r#"File:"R.raw", NativeID:"scan=#""#,
    ] {
        for (in_file, path) in [(form, "x.mgf"), ("R.#.#.2", "x.mgf"), ("scan=#", "a.mgf")] {
            let found = |other| two_runs([in_file, form], ["a", other], path);
            assert_eq!(found("b"), "AAK", "{form} for {in_file}");
            assert_eq!(found("a"), "AAKEEK", "{form} for {in_file}");
        }
    }
}

#[test]
fn one_run_may_be_written_in_two_forms() {
    let found = |titles: &[&str], rows: &str| {
        let run = merged_runs::mgf(&Vec::from_iter(titles.iter().map(|title| (*title, 500.0))));
        merged_runs::annotate(&format!("title\tpeptide\na.101.101.2\tAAK\n{rows}"), &run, "a.mgf")
    };
    for other_form in ["a.raw scan=102\tEEK\n", "mzspec:PXD000001:a:scan:102\tEEK\n"] {
        assert_eq!(found(&["scan=101", "scan=102"], other_form), "0 AAK, 1 EEK");
        let merged = ["a.101.101.2", "b.102.102.2", "a.102.102.2"];
        assert_eq!(found(&merged, other_form), "0 AAK, 2 EEK");
        assert!(found(&merged[..2], other_form).contains("has no spectrum"));
    }

    // They are two runs if the file has both forms, or if the table has them in two folders.
    let titles = ["a.101.101.2", "a.102.102.2", "p1/a.103.103.2"];
    assert!(found(&titles, "p1/a.102.102.2\tEEK\n").contains("has no spectrum"));
    let two_folders = "p1/a.102.102.2\tEEK\np2/a.102.102.2\tEEK\n";
    assert!(!found(&titles[..2], two_folders).contains("1 EEK"));
}

/// For the file `a.mgf`, whose spectra have one precursor.
fn annotated(titles: &[&str], rows: &str) -> String {
    let run = merged_runs::mgf(&Vec::from_iter(titles.iter().map(|title| (*title, 500.0))));
    merged_runs::annotate(&format!("title\tpeptide\n{rows}"), &run, "a.mgf")
}

#[test]
fn a_merged_file_may_be_named_after_one_of_its_runs() {
    let titles = ["a.101.101.2", "b.101.101.2", "b.102.102.2"];
    let rows = "a.raw scan=101\tAAK\nb.raw scan=101\tEEK\n";
    assert_eq!(annotated(&titles, rows), "0 AAK, 1 EEK");
    for foreign in ["c.raw scan=102\tDDK\n", "p1/b scan=102\tDDK\np2/b scan=102\tDDK\n"] {
        assert!(!annotated(&titles, &format!("{rows}{foreign}")).contains("2 DDK"), "{foreign}");
    }
}

#[test]
fn a_usi_and_a_path_may_be_one_run() {
    let path = r#"File:"D:\data\a.raw", NativeID:"scan=101""#;
    let rows = format!("{path} \tAAK\nmzspec:PXD000001:a:scan:102\tEEK\n");
    for titles in [["scan=101", "scan=102"], ["a.101.101.2", "a.102.102.2"]] {
        assert_eq!(annotated(&titles, &rows), "0 AAK, 1 EEK");
        let two_collections = format!("{rows}mzspec:PXD000002:a:scan:102\tEEK\n");
        assert!(annotated(&titles, &two_collections).contains("several runs called"));
    }
}
