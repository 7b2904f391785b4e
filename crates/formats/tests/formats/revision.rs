//! What each revision of the readers makes of the test files, so that nobody changes a reader
//! without noticing. A line of `testdata/readings/` has the digest of a file, the count and the
//! digest of its entries, and its name. The lists of released revisions never change.

use std::fs;
use std::io::Cursor;
use std::path::{Path, PathBuf};

use spectra::Revision;
use spectramesh_formats::{
    Identifications, LibraryItem, PeptideRules, Problem, Readers, TableRules, read_library_as,
    read_queries,
};

use crate::{any_mass, more_samples, samples};

const ROOT: &str = env!("CARGO_MANIFEST_DIR");

struct Reading {
    name: String,
    file: String,
    count: usize,
    entries: String,
    /// Only libraries are restored without a digest.
    read_alike_since: Revision,
}

fn short(bytes: impl AsRef<[u8]>) -> String {
    blake3::hash(bytes.as_ref()).to_hex()[..12].to_owned()
}

impl Reading {
    fn of(name: &str, file: &[u8], entries: Vec<String>, read_alike_since: Revision) -> Reading {
        let (count, entries) = (entries.len(), short(entries.concat()));
        Reading { name: name.to_owned(), file: short(file), count, entries, read_alike_since }
    }

    fn line(&self) -> String {
        format!("{} {} {} {}\n", self.file, self.count, self.entries, self.name)
    }
}

fn entries_of(items: impl Iterator<Item = Result<LibraryItem, Problem>>) -> Vec<String> {
    let describe = |item| match item {
        LibraryItem::Entry(it) => {
            Some(format!("{:?}", (it.index, it.peptide, it.usi, it.spectrum)))
        }
        LibraryItem::Decoy { .. } => None,
        LibraryItem::Unidentified { .. } => panic!("none was asked for"),
    };
    items.flatten().filter_map(describe).collect()
}

fn library(readers: Readers, name: &str, file: &[u8], checks_masses: bool) -> Reading {
    let rules = if checks_masses { Default::default() } else { any_mass() };
    let mut reader =
        read_library_as(readers, None, file, name).ok().map(|reader| reader.with_rules(rules));
    let entries = entries_of(reader.iter_mut().flatten());
    let since = reader.map_or(Revision::CURRENT, |reader| reader.read_alike_since());
    Reading::of(name, file, entries, since)
}

fn run(name: &str, file: &[u8]) -> Reading {
    let spectra = read_queries(file, name).into_iter().flatten().flatten();
    let spectra = spectra.map(|it| format!("{:?}", (it.index, it.scan, it.spectrum)));
    Reading::of(name, file, spectra.collect(), Revision::CURRENT)
}

fn identified(readers: Readers, name: &str, table: &[u8], run: &[u8], run_name: &str) -> Reading {
    let peptides = PeptideRules { readers, ..PeptideRules::default() };
    let read =
        Identifications::read_with(table, name, TableRules { peptides, ..TableRules::default() });
    let items = read.and_then(|table| table.annotate(Cursor::new(run), run_name));
    let entries = entries_of(items.into_iter().flatten());
    Reading::of(name, &[table, run].concat(), entries, Revision::CURRENT)
}

/// The name and the bytes of each.
fn files_in(folder: &Path) -> Vec<(String, Vec<u8>)> {
    let mut paths = Vec::from_iter(fs::read_dir(folder).unwrap().map(|it| it.unwrap().path()));
    paths.sort();
    let is_data = |path: &&PathBuf| {
        path.is_file() && path.extension().is_some_and(|it| it != "md" && it != "json")
    };
    let read = |path: &PathBuf| {
        (path.file_name().unwrap().to_str().unwrap().to_owned(), fs::read(path).unwrap())
    };
    paths.iter().filter(is_data).map(read).collect()
}

/// The current readers must give their own list, and those that restore a deposit of 0.4.0 its list.
fn check(set: &str, read_all: impl Fn(Readers) -> Vec<Reading>) {
    let list = |Revision(number)| format!("{ROOT}/testdata/readings/{set}-{number}.txt");
    let (readings, earlier) = (read_all(Readers::Current), read_all(Readers::Of040));
    let released = fs::read_to_string(list(Readers::Of040.revision())).unwrap();
    let is_changed = |it: &&Reading| released.contains(&it.file) && !released.contains(&it.line());
    let changed = Vec::from_iter(earlier.iter().filter(is_changed).map(|it| &it.name));
    assert!(changed.is_empty(), "a lost deposit of 0.4.0 could not be restored from {changed:?}");

    let second = fs::read_to_string(list(Revision::SECOND)).unwrap_or_default();
    let alike = Vec::from_iter(earlier.iter().filter(|it| it.read_alike_since <= Revision::SECOND));
    let (mut compared, mut unmarked) = (0, Vec::new());
    for Reading { name, file, count, entries, .. } in alike {
        if let Some((_, rest)) = second.split_once(&format!("{file} {count} ")) {
            compared += 1;
            unmarked.extend((!rest.starts_with(entries)).then_some(name));
        }
    }

    let (current, found) =
        (Revision::CURRENT, String::from_iter(readings.iter().map(Reading::line)));
    if std::env::var_os("UPDATE_READINGS").is_some() {
        let changelog = fs::read_to_string(format!("{ROOT}/../../CHANGELOG.md")).unwrap();
        let unreleased = changelog.split("\n## ").find(|part| part.starts_with("Unreleased"));
        let words = format!("The readers have revision {}", current.0);
        assert!(
            unreleased.is_some_and(|part| part.contains(&words)),
            "this revision is released: raise Revision::CURRENT, and say so in the changelog"
        );
        fs::write(list(current), &found).unwrap();
    }
    assert!(
        unmarked.is_empty(),
        "these would restore a deposit of 0.2.0 with other entries: {unmarked:?}"
    );
    assert!(compared >= 10, "only {compared} files were compared with the second revision");
    let pinned = fs::read_to_string(list(current)).unwrap();
    let changed = Vec::from_iter(found.lines().filter(|line| !pinned.contains(line)));
    assert!(
        changed.is_empty(),
        "these files are new, or are read in a new way. If that is meant, say in the changelog \
         which deposits to make again, and run this test with UPDATE_READINGS=1: {changed:#?}"
    );
}

#[test]
fn the_test_files_are_read_as_their_revision_reads_them() {
    check("made-up", read_test_files);
}

fn read_test_files(readers: Readers) -> Vec<Reading> {
    let mut readings = vec![
        library(readers, "MGF", samples::MGF.as_bytes(), false),
        library(readers, "MSP", samples::MSP.as_bytes(), false),
        library(readers, "mzSpecLib", samples::MZSPECLIB.as_bytes(), false),
        library(readers, "blib", &more_samples::blib(""), false),
        run("mzML", samples::mzml().as_bytes()),
        run("mzXML", more_samples::MZXML.as_bytes()),
    ];
    let odd_files = files_in(&Path::new(ROOT).join("../../testdata/odd-files"));
    readings.extend(odd_files.iter().map(|(name, file)| run(name, file)));
    for text in include_str!("../../testdata/readings/notations.txt").lines() {
        let mgf = format!("BEGIN IONS\nPEPMASS=500\nCHARGE=2+\nSEQ={text}\n200.1 5\nEND IONS\n");
        readings.push(library(readers, text, mgf.as_bytes(), false));
    }
    // The b and y ions of PEMTIDEK with an oxidation.
    let ions =
        "147.113 9\n227.103 9\n276.155 9\n374.138 9\n391.182 9\n475.186 9\n504.266 9\n605.314 9\n";
    let mgf = format!("BEGIN IONS\nTITLE=a.7.7.2\nPEPMASS=489.726\nCHARGE=2+\n{ions}END IONS\n");
    for (name, table) in [
        ("own columns", "scan\tpeptide\n7\tPEM[Oxidation]TIDEK\n"),
        (
            "Percolator",
            "PSMId\tscore\tq-value\tposterior_error_prob\tpeptide\tproteinIds\na_7_2_1\t1\t0\t0\tK.PEM[15.9949]TIDEK.A\tP1\n",
        ),
        (
            "MaxQuant",
            "Raw file\tScan number\tSequence\tModified sequence\tCharge\tReverse\na\t7\tPEMTIDEK\t_PEM(ox)TIDEK_\t2\t\n",
        ),
    ] {
        readings.push(identified(readers, name, table.as_bytes(), mgf.as_bytes(), "a.mgf"));
    }
    readings
}

#[test]
#[ignore = "needs real spectra: set SPECTRAMESH_DATA and pass --include-ignored"]
fn the_real_files_are_read_as_their_revision_reads_them() {
    check("real", read_real_files);
}

fn read_real_files(readers: Readers) -> Vec<Reading> {
    let data =
        PathBuf::from(std::env::var_os("SPECTRAMESH_DATA").expect("SPECTRAMESH_DATA is set"));
    let libraries = files_in(&data.join("libraries"));
    let mut readings =
        Vec::from_iter(libraries.iter().map(|(name, file)| library(readers, name, file, true)));
    readings.extend(files_in(&data.join("queries")).iter().map(|(name, file)| run(name, file)));
    let yeast = fs::read(data.join("queries/yeast_hcd.mzML")).unwrap();
    for (name, table) in files_in(&data.join("identifications")) {
        readings.push(identified(readers, &name, &table, &yeast, "yeast_hcd.mzML"));
    }
    readings
}
