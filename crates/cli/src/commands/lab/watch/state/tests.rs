use std::ops::Range;

use api::DepositRecord;
use spectra::Spectrum;

use super::super::fingerprint::tests::injection;
use super::super::source::tests::source;
use super::*;

#[test]
fn a_withdrawal_outlasts_the_labs_record_of_it_and_an_older_file() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("state");
    let run = |name: &str| source(&format!("{name}.mgf={name}"));
    let mut state = State::open(path.clone()).unwrap();
    let backup = fs::read(&path).unwrap();
    state.note_sending(&run("a"), &"1".into()).unwrap();
    let record = DepositRecord { digest: "1".into(), withdrawn: true, ..Default::default() };
    let list = DepositList { deposits: vec![record], ..Default::default() };
    state.note_withdrawals(&list).unwrap();
    fs::write(&path, backup).unwrap();
    state.note_sending(&run("b"), &"2".into()).unwrap();

    let mut state = State::open(path.clone()).unwrap();
    state.note_withdrawals(&DepositList::default()).unwrap();
    assert!(state.is_withdrawn(&run("a")) && !state.is_withdrawn(&run("b")));

    fs::write(&path, "{").unwrap();
    assert!(State::open(path).is_err(), "a damaged file must not pass for an empty one");
}

#[test]
fn an_upload_without_an_answer_holds_back_its_run_with_any_other_table() {
    let folder = tempfile::tempdir().unwrap();
    let open = || State::open(folder.path().join("state")).unwrap();
    let (first, spare) = (source("a.mgf=a a.tsv=rows"), source("a.mgf=a a.pin=spare"));
    let earlier = |run, deposit: &str| {
        open().deposited_otherwise(run, &deposit.into(), &DepositList::default())
    };
    open().note_sending(&first, &"1".into()).unwrap();
    open().note_unanswered(&"1".into(), true).unwrap();
    assert_eq!([earlier(&first, "1"), earlier(&spare, "2")], [None, Some(Earlier::Unanswered)]);
    open().note_unanswered(&"1".into(), false).unwrap();
    assert_eq!(earlier(&spare, "2"), None, "it was refused");
}

#[test]
fn a_file_is_a_copy_by_its_neighbour_or_its_table_but_not_by_a_former_name_alone() {
    let folder = tempfile::tempdir().unwrap();
    let mut state = State::open(folder.path().join("state")).unwrap();
    let first = source("qc.mzML=monday qc.tsv=rows");
    state.note_sending(&first, &"1".into()).unwrap();
    for files in [
        "qc.mzML=monday qc.mgf=copy",
        "qc.mzML=tuesday qc.mgf=copy",
        "z.mgf=copy z.mzXML=third",
        "qc.mgf=alone",
    ] {
        state.note_side_by_side(&Vec::from_iter(files.split(' ').map(source)));
    }
    let is_copy = |files| state.is_copy(&source(files), &first);
    assert!(is_copy("y.mgf=copy") && is_copy("y.mzXML=third"));
    assert!(!is_copy("qc.mzML=tuesday") && !is_copy("y.mzML=tuesday"));
    assert!(is_copy("y.mgf=alone y.tsv=rows") && !is_copy("y.mgf=alone y.tsv=others"));
}

#[test]
fn a_file_of_version_1_still_knows_its_runs() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("state");
    let (kept, withdrawn) = (source("a.mgf=a a.tsv=rows"), source("b.mgf=b"));
    let sent = serde_json::json!({&kept.spectra.bytes: ["1"], &withdrawn.run: ["2"]});
    fs::write(&path, format!(r#"{{"version": 1, "sent": {sent}, "withdrawn": ["2"]}}"#)).unwrap();
    let state = State::open(path).unwrap();
    assert!(state.is_withdrawn(&withdrawn));

    let record = DepositRecord { deposit: 7, digest: "1".into(), ..Default::default() };
    let list = DepositList { deposits: vec![record], ..Default::default() };
    let earlier = |deposit: &str, list| state.deposited_otherwise(&kept, &deposit.into(), list);
    assert_eq!([earlier("1", &list), earlier("3", &list)], [None, Some(Earlier::Saved(7))]);
    assert_eq!(earlier("3", &DepositList::default()), None, "it never arrived");
}

#[test]
fn the_labs_name_for_a_deposit_of_version_1_tells_a_copy_from_a_changed_file() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("state");
    let first = source("x.mzML=peaks");
    let sent = serde_json::json!({&first.spectra.bytes: ["1"], &first.run: ["1"]});
    fs::write(&path, format!(r#"{{"version": 1, "sent": {sent}, "withdrawn": []}}"#)).unwrap();
    let state = State::open(path).unwrap();
    let repeats = |name: &str, files| {
        let record = DepositRecord { name: name.into(), digest: "1".into(), ..Default::default() };
        let list = DepositList { deposits: vec![record], ..Default::default() };
        state.deposited_otherwise(&source(files), &"2".into(), &list).is_some()
    };
    assert!(repeats("x.mzML", "x.mgf=converted") && repeats("x.mzML", "x.mzML.gz=peaks"));
    assert!(repeats("x.mzML.gz", "x.mzML=unzipped"));
    assert!(!repeats("x.mzML", "x.mzML=longer") && !repeats("x.mzML", "y.mgf=other"));
}

/// Notes that the files have these spectra and were sent as `deposit`.
fn send(state: &mut State, deposit: &str, files: &str, parts: [Range<u32>; 2]) -> Source {
    let run = source(files);
    state.note_fingerprint(&run, &parts.into_iter().flat_map(|it| injection(0, it)).collect());
    state.note_sending(&run, &deposit.into()).unwrap();
    run
}

#[test]
fn neither_a_part_of_a_file_nor_a_merged_file_is_its_copy() {
    let folder = tempfile::tempdir().unwrap();
    let mut state = State::open(folder.path().join("state")).unwrap();
    let first = send(&mut state, "1", "a.mgf=a a.tsv=a", [0..50, 50..100]);
    let mut is_copy = |files, parts| {
        let run = send(&mut state, files, files, parts);
        state.is_copy(&run, &first)
    };
    assert!(is_copy("copy.mzML=copy copy.tsv=copy", [50..100, 0..50]));
    assert!(!is_copy("part.mzML=part part.tsv=part", [0..0, 50..100]));
    assert!(!is_copy("merged.mgf=merged merged.tsv=merged", [0..100, 200..202]));
    assert!(!is_copy("library.msp=library", [0..60, 200..220]));
}

#[test]
fn spectra_that_a_live_library_has_too_tie_no_file_to_a_withdrawn_one() {
    let folder = tempfile::tempdir().unwrap();
    let mut state = State::open(folder.path().join("state")).unwrap();
    send(&mut state, "gone", "gone.msp=gone", [0..11, 100..150]);
    send(&mut state, "library", "library.msp=library", [0..11, 200..290]);
    send(&mut state, "run", "run.mgf=run run.tsv=rows", [0..11, 300..390]);
    let new = send(&mut state, "new", "new.msp=new", [0..11, 400..490]);
    let mixed = send(&mut state, "mixed", "mixed.msp=mixed", [0..11, 149..190]);
    let excerpt = send(&mut state, "excerpt", "excerpt.msp=excerpt", [0..11, 0..0]);
    let mut are_withdrawn = |live: &str| {
        let record = |digest: &str, withdrawn| DepositRecord {
            digest: digest.into(),
            spectra: 101,
            withdrawn,
            ..Default::default()
        };
        let deposits = vec![record("gone", true), record(live, false)];
        state.note_withdrawals(&DepositList { deposits, ..Default::default() }).unwrap();
        [&new, &mixed, &excerpt].map(|it| state.is_withdrawn(it))
    };
    assert_eq!(are_withdrawn("library"), [false, true, true]);
    assert_eq!(are_withdrawn("run"), [true; 3], "its table may leave them out");
}

/// Of these deposits, each with its number of spectra.
fn list_of(deposits: &[(&str, u64)]) -> DepositList {
    let record = |&(digest, spectra): &(&str, u64)| DepositRecord {
        digest: digest.into(),
        spectra,
        ..Default::default()
    };
    DepositList { deposits: deposits.iter().map(record).collect(), ..Default::default() }
}

#[test]
fn a_library_whose_deposit_left_entries_out_vouches_for_none() {
    let folder = tempfile::tempdir().unwrap();
    let mut state = State::open(folder.path().join("state")).unwrap();
    send(&mut state, "gone", "gone.mgf=gone gone.tsv=rows", [0..40, 40..100]);
    send(&mut state, "live", "live.mgf=live", [0..40, 200..260]);
    let new = send(&mut state, "new", "new.mgf=new", [0..40, 400..460]);
    let mut is_withdrawn = |deposited| {
        let mut list = list_of(&[("gone", 100), ("live", deposited)]);
        list.deposits[0].withdrawn = true;
        state.note_withdrawals(&list).unwrap();
        state.is_withdrawn(&new)
    };
    assert_eq!([100, 99, 60].map(&mut is_withdrawn), [false, true, true]);
}

#[test]
fn entries_without_peaks_do_not_make_up_for_those_that_were_left_out() {
    let folder = tempfile::tempdir().unwrap();
    let mut state = State::open(folder.path().join("state")).unwrap();
    send(&mut state, "gone", "gone.mgf=gone gone.tsv=rows", [0..40, 40..100]);
    let new = send(&mut state, "new", "new.mgf=new", [0..40, 400..460]);
    let live = source("live.mgf=live");
    let empty = injection(0, 0..40).map(|it| Spectrum { mz: vec![], intensity: vec![], ..it });
    let entries = injection(0, 0..40).chain(injection(0, 200..260)).chain(empty);
    state.note_fingerprint(&live, &entries.collect());
    state.note_sending(&live, &"live".into()).unwrap();
    let mut is_withdrawn = |deposited| {
        let mut list = list_of(&[("gone", 100), ("live", deposited)]);
        list.deposits[0].withdrawn = true;
        state.note_withdrawals(&list).unwrap();
        state.is_withdrawn(&new)
    };
    assert_eq!([140, 100].map(&mut is_withdrawn), [false, true]);
}

#[test]
fn spectra_that_a_live_library_has_too_tie_no_file_to_a_forgotten_one() {
    let folder = tempfile::tempdir().unwrap();
    let mut state = State::open(folder.path().join("state")).unwrap();
    send(&mut state, "live", "live.msp=live", [0..11, 100..150]);
    send(&mut state, "lost", "lost.msp=lost", [0..11, 200..250]);
    state.note_withdrawals(&list_of(&[("live", 61), ("lost", 61)])).unwrap();
    let new = send(&mut state, "new", "new.msp=new", [0..11, 300..350]);
    let mixed = send(&mut state, "mixed", "mixed.msp=mixed", [0..11, 249..290]);
    let mut are_forgotten = |list: DepositList| {
        state.note_withdrawals(&list).unwrap();
        [&new, &mixed].map(|it| state.is_forgotten(it, &"unsent".into(), &list))
    };
    assert_eq!(are_forgotten(list_of(&[("live", 61)])), [false, true]);
    assert_eq!(are_forgotten(list_of(&[])), [true; 2]);
}
