use std::time::{Duration, Instant};

use super::super::folder::Folder;
use super::*;

const MZML: &str = "<mzML></mzML>";
const PLAIN: &str = "scan\tpeptide\tq\n7\tPEPK\t0\n";
const SAGE: &str =
    "filename\tscannr\tpeptide\tspectrum_q\nx.mzML\t7\tPEPK\t0\ny.mzML\t7\tPEPK\t0\n";

fn plan_of(files: &[(&str, &str)], sources: &HashMap<String, Candidate>) -> Vec<String> {
    plan_with(Some(0.01), files, sources)
}

fn plan_with(
    max_q: Option<f64>,
    files: &[(&str, &str)],
    sources: &HashMap<String, Candidate>,
) -> Vec<String> {
    let place = tempfile::tempdir().unwrap();
    files.iter().for_each(|(name, text)| std::fs::write(place.path().join(name), text).unwrap());
    let mut folder = Folder::new(Duration::ZERO, max_q);
    folder.look(place.path(), Instant::now()).unwrap();
    let rules = folder.rules().clone();
    let by_name =
        folder.files.into_iter().map(|(path, file)| (path.file_name().unwrap().into(), file));
    let describe = |step| match step {
        Step::Deposit(Candidate { spectra, identifications, .. }) => {
            format!("{} + {}", spectra.display(), identifications.unwrap_or_default().display())
        }
        Step::Leave { file, .. } => format!("leave {}", file.display()),
    };
    let mut steps =
        Vec::from_iter(plan(&by_name.collect(), sources, &rules).into_iter().map(describe));
    steps.sort();
    steps
}

#[test]
fn runs_find_their_tables_by_content_or_by_name_and_every_other_file_is_named() {
    let files = [
        ("X.mzML", MZML),
        ("X.mgf", "BEGIN IONS\n"),
        ("y.mzXML", "<mzXML></mzXML>"),
        ("results.sage.tsv", SAGE),
        ("lfq.tsv", "peptide\tintensity\n"),
        ("a.MSP", "Name: PEPK/2\n"),
        ("b.mzML", MZML),
        ("b.percolator.target.psms.txt", PLAIN),
        ("b.percolator.decoy.psms.txt", "scan\tpeptide\tq\tprotein\n7\tKPEP\t0\trev_P\n"),
        ("c.mzML", MZML),
        ("c_2.tsv", PLAIN),
        (".d.mgf", "BEGIN IONS\n"),
        ("e.mgf.part", "BEGIN IONS\n"),
    ];
    let expected = [
        "X.mzML + results.sage.tsv",
        "a.MSP + ",
        "b.mzML + b.percolator.target.psms.txt",
        "leave .d.mgf",
        "leave X.mgf",
        "leave b.percolator.decoy.psms.txt",
        "leave c.mzML",
        "leave c_2.tsv",
        "leave e.mgf.part",
        "leave lfq.tsv",
        "y.mzXML + results.sage.tsv",
    ];
    assert_eq!(plan_of(&files, &HashMap::new()), expected);
}

#[test]
fn a_faulty_file_has_failed_only_if_a_run_goes_without_it() {
    let fates = |max_q, files: &[(&str, &str)]| {
        let place = tempfile::tempdir().unwrap();
        files.iter().for_each(|it| std::fs::write(place.path().join(it.0), it.1).unwrap());
        let mut folder = Folder::new(Duration::ZERO, max_q);
        folder.look(place.path(), Instant::now()).unwrap();
        let plan = plan(&folder.files, &HashMap::new(), folder.rules());
        [Fate::Failed, Fate::Held].map(|it| count(&plan, it))
    };
    let (run, cut, longer) =
        (("x.mzML", MZML), format!("{PLAIN}8\tPEPK\tnone\n"), format!("{PLAIN}8\tKPEP\t0\n"));
    assert_eq!(fates(Some(0.01), &[run, ("x.txt", "notes"), ("a.jpg", "picture")]), [0, 0]);
    assert_eq!(fates(Some(0.01), &[run, ("x.tsv", PLAIN), ("lfq.tsv", &cut)]), [0, 0]);
    assert_eq!(fates(Some(0.01), &[run, ("x.tsv", &cut)]), [1, 0]);
    assert_eq!(fates(Some(0.01), &[run, ("results.tsv", &cut)]), [1, 0]);
    assert_eq!(fates(Some(0.01), &[("x.mzML", "")]), [1, 0]);
    assert_eq!(fates(None, &[run, ("x.tsv", PLAIN), ("x.txt", &longer)]), [0, 1]);
}

#[test]
fn a_run_waits_until_its_other_formats_have_settled() {
    let (place, start) = (tempfile::tempdir().unwrap(), Instant::now());
    let mut folder = Folder::new(Duration::from_secs(10), Some(0.01));
    let mut steps_at = |second, files: &[(&str, &str)]| {
        for (name, text) in files {
            std::fs::write(place.path().join(name), text).unwrap();
        }
        folder.look(place.path(), start + Duration::from_secs(second)).unwrap();
        plan(&folder.files, &HashMap::new(), folder.rules()).len()
    };
    steps_at(0, &[("x.mzML", MZML), ("x.tsv", PLAIN)]);
    assert_eq!([steps_at(10, &[("x.mgf", "BEGIN IONS\n")]), steps_at(20, &[])], [0, 2]);
}

#[test]
fn a_run_waits_until_its_other_formats_can_be_read() {
    let place = tempfile::tempdir().unwrap();
    std::fs::write(place.path().join("x.mzML"), MZML).unwrap();
    std::fs::write(place.path().join("x.tsv"), PLAIN).unwrap();
    std::os::unix::fs::symlink("on a share that is away", place.path().join("x.mgf")).unwrap();
    let mut folder = Folder::new(Duration::ZERO, Some(0.01));
    folder.look(place.path(), Instant::now()).unwrap();
    let steps = plan(&folder.files, &HashMap::new(), folder.rules());
    assert!(matches!(steps[..], [Step::Leave { .. }, Step::Leave { .. }, Step::Leave { .. }]));
}

#[test]
fn a_name_may_have_a_capital_beyond_ascii() {
    let files = [("Ölprobe.mzML", MZML), ("Ölprobe.tsv", PLAIN)];
    assert_eq!(plan_of(&files, &HashMap::new()), ["Ölprobe.mzML + Ölprobe.tsv"]);
}

#[test]
fn a_run_that_was_deposited_keeps_its_table_when_another_arrives() {
    let files = [("x.mzML", MZML), ("x.tsv", PLAIN), ("results.sage.tsv", SAGE)];
    assert_eq!(plan_of(&files, &HashMap::new()), ["leave x.tsv", "x.mzML + results.sage.tsv"]);
    let source = Candidate {
        spectra: "x.mzML".into(),
        identifications: Some("x.tsv".into()),
        stamps: Vec::new(),
        contents: Vec::new(),
    };
    let sources = HashMap::from([("x".to_owned(), source)]);
    assert_eq!(plan_of(&files, &sources), ["leave results.sage.tsv", "x.mzML + x.tsv"]);
    assert!(plan_of(&files[..1], &sources).is_empty());
}

#[test]
fn a_table_finds_a_run_whose_file_has_a_latin_1_name() {
    use std::os::unix::ffi::OsStrExt;

    let place = tempfile::tempdir().unwrap();
    let run = place.path().join(std::ffi::OsStr::from_bytes(b"1\xb5g.mzML"));
    std::fs::write(&run, MZML).unwrap();
    std::fs::write(place.path().join("all.tsv"), SAGE.replace("x.", "1µg.")).unwrap();
    let mut folder = Folder::new(Duration::ZERO, Some(0.01));
    folder.look(place.path(), Instant::now()).unwrap();
    let steps = plan(&folder.files, &HashMap::new(), folder.rules());
    assert!(matches!(&steps[..], [Step::Deposit(it)] if it.spectra == run), "{steps:?}");
}

#[test]
fn without_a_cut_a_run_is_held_while_its_tables_disagree() {
    let raw = format!("{PLAIN}8\tKPEP\t0.9\n");
    let mut files = [("x.mzML", MZML), ("x.tsv", PLAIN), ("x.txt", &*raw)];
    let none = HashMap::new();
    assert_eq!(plan_with(None, &files, &none), ["leave x.mzML", "leave x.tsv", "leave x.txt"]);
    assert_eq!(plan_with(None, &files[..2], &none), ["x.mzML + x.tsv"]);
    let source = Candidate {
        spectra: "x.mzML".into(),
        identifications: Some("x.tsv".into()),
        stamps: Vec::new(),
        contents: Vec::new(),
    };
    let sources = HashMap::from([("x".to_owned(), source)]);
    assert_eq!(plan_with(None, &files, &sources), ["leave x.txt", "x.mzML + x.tsv"]);
    // A filtered table may accept nothing (X50).
    files[2].1 = "scan\tpeptide\tq\n";
    assert!(plan_with(None, &files, &none).iter().all(|step| step.starts_with("leave")));
    for harmless in [PLAIN, "scan\tpeptide\tq\tprotein\n7\tKPEP\t0\trev_P\n"] {
        files[2].1 = harmless;
        assert_eq!(plan_with(None, &files, &none), ["leave x.txt", "x.mzML + x.tsv"]);
    }
}

#[test]
fn without_a_cut_a_run_waits_for_a_table_that_may_be_its_own() {
    for (late, is_prefiltered, waits) in
        [("psm.tsv", true, true), ("psm.tsv", false, false), ("y.tsv", true, false)]
    {
        let (place, start) = (tempfile::tempdir().unwrap(), Instant::now());
        let mut folder = Folder::new(Duration::from_secs(10), (!is_prefiltered).then_some(0.01));
        let mut deposits_at = |second, files: &[(&str, &str)]| {
            for (name, text) in files {
                std::fs::write(place.path().join(name), text).unwrap();
            }
            folder.look(place.path(), start + Duration::from_secs(second)).unwrap();
            let steps = plan(&folder.files, &HashMap::new(), folder.rules());
            steps.iter().any(|step| matches!(step, Step::Deposit(_)))
        };
        deposits_at(0, &[("x.mzML", MZML), ("x.tsv", PLAIN)]);
        assert_eq!(deposits_at(10, &[(late, PLAIN), ("y.mzML", MZML)]), !waits, "{late}");
        assert!(deposits_at(20, &[]));
    }
}
