//! Files that are cut, corrupt or hostile. No reader may end early in silence.

use std::io::{self, Read};

use spectramesh_formats::{FileError, Identifications, Inspection, read_queries};

use crate::more_samples::{MZIDENTML, MZXML, PEPXML};
use crate::samples::{self, MGF, MSP, MZSPECLIB, gzip};
use crate::{assert_problem, library, queries, spectra};

/// Whether a reader says anything at all about this file.
fn is_noticed(file: &[u8]) -> bool {
    Inspection::of(file, "file").map_or(true, |found| !found.whole || !found.warnings.is_empty())
}

#[test]
fn a_cut_anywhere_in_xml_or_gzip_is_noticed() {
    for file in
        samples::all().map(|file| gzip(file.as_bytes())).into_iter().chain([samples::mzml().into()])
    {
        assert!(!is_noticed(&file));
        for length in 0..file.len() {
            assert!(is_noticed(&file[..length]), "cut at {length} of {}", file.len());
            if let Ok(found) = Inspection::of(&file[..length], "file") {
                assert!(found.problems.last().unwrap().cut_off, "{:?}", found.problems);
            }
        }
    }
}

#[test]
fn a_cut_inside_a_text_entry_is_noticed_unless_it_loses_no_number() {
    for (file, second_entry) in
        [(MGF, "BEGIN IONS\nTITLE=mz"), (MSP, "Name: n"), (MZSPECLIB, "<Spectrum=2>")]
    {
        for length in file.find(second_entry).unwrap() + 1..file.len() {
            let cut = &file[..length];
            assert!(is_noticed(cut.as_bytes()) || spectra(cut) == spectra(file), "{cut}");
        }
    }
}

#[test]
fn an_entry_whose_last_number_may_be_cut_is_searched_with_a_warning_but_not_deposited() {
    let msp = "Name: PEPK/2\nMW: 235.634\nNum peaks: 2\n200.1 5000\n300.1 7000";
    let mzspeclib = "<mzSpecLib>\n<Spectrum=1>\nMS:1000744|selected ion m/z=235.634\n\
        MS:1000041|charge state=2\nMS:1003059|number of peaks=2\n<Analyte=1>\n\
        MS:1003169|proforma peptidoform sequence=PEPK\n<Peaks>\n200.1\t5000\n300.1\t7000";
    for file in [msp, mzspeclib] {
        let cut = &file[..file.len() - 2];
        assert_problem(&library(cut)[0], "may be cut off");
        let found = Inspection::of(cut.as_bytes(), "file").unwrap();
        assert_eq!((found.spectra, found.warnings.len()), (1, 1));
        for ending in ["\n", " ", ";"] {
            assert!(library(format!("{file}{ending}"))[0].is_ok());
        }
    }
}

#[test]
fn an_entry_that_is_cut_off_is_named_but_not_counted() {
    let found = Inspection::of(&MGF.as_bytes()[..MGF.len() - 12], "file").unwrap();
    let [problem] = &found.problems[..] else { panic!() };
    assert_eq!((found.spectra, found.whole, problem.entry), (1, false, Some(1)));
    assert!(problem.cut_off && !problem.fatal);
}

#[test]
fn a_cut_between_two_peak_lines_is_a_problem_unless_a_blank_line_closes_the_list() {
    let sptxt = MSP.replace("PrecursorMZ", "LibID: 1\nPrecursorMZ");
    for file in [MZSPECLIB.to_owned(), MZSPECLIB.replace('\n', "\r\n"), sptxt] {
        let cut = &file[..file.trim_end().rfind('\n').unwrap() + 1];
        let found = Inspection::of(cut.as_bytes(), "file").unwrap();
        assert_eq!((found.spectra, found.whole, found.problems.len()), (1, false, 1));
        let found = Inspection::of(format!("{cut}\n").as_bytes(), "file").unwrap();
        assert_eq!((found.spectra, found.whole, found.warnings.len()), (2, true, 1));
    }
}

#[test]
fn an_msp_entry_that_ends_short_with_its_file_is_counted_but_not_deposited() {
    for file in [MSP.to_owned(), MSP.replace('\n', "\r\n"), MSP.replace("Mods=2/", "DECOY M=")] {
        let cut = &file[..file.trim_end().rfind('\n').unwrap() + 1];
        let found = Inspection::of(cut.as_bytes(), "file").unwrap();
        assert_eq!((found.spectra, found.whole, spectra(cut).len()), (2, true, 2));
        assert_problem(&library(cut)[1], "seems to be cut off");
        assert!(library(format!("{cut}\n\n"))[1].is_ok());
    }
}

/// The file with a run of zero bytes, for each place where it may begin.
fn with_holes(file: &str) -> impl Iterator<Item = Vec<u8>> {
    let holes = (0..file.len()).flat_map(|start| [1, 150].map(|length| start..start + length));
    holes.map(|hole| {
        file.bytes().zip(0..).map(|(byte, at)| if hole.contains(&at) { 0 } else { byte }).collect()
    })
}

#[test]
fn zero_bytes_anywhere_in_a_text_are_fatal() {
    for file in samples::all().iter().map(String::as_str).chain([MZXML]).flat_map(with_holes) {
        let Ok(items) = read_queries(&file[..], "file") else { continue };
        let is_fatal = items.last().unwrap().is_err_and(|problem| problem.fatal);
        assert!(is_fatal, "{}", String::from_utf8_lossy(&file));
    }
    let table = "scan\tpeptide\tnote\n".to_owned() + &"7\tPEPK\tsome words\n".repeat(20);
    for file in [&table, PEPXML, MZIDENTML].into_iter().flat_map(with_holes) {
        let is_refused = Identifications::read(&file[..], "table", None).is_err();
        assert!(is_refused, "{}", String::from_utf8_lossy(&file));
    }
}

#[test]
fn a_cut_inside_a_line_of_a_librarys_header_is_noticed() {
    assert!(is_noticed(&MZSPECLIB.as_bytes()[..MZSPECLIB.find("origin type").unwrap()]));
}

#[test]
fn every_member_of_a_gzip_file_is_read() {
    let (front, back) = MGF.as_bytes().split_at(50);
    assert_eq!(spectra([gzip(front), gzip(b""), gzip(back)].concat()), spectra(MGF));
}

#[test]
fn a_wrong_gzip_checksum_is_fatal() {
    let mut file = gzip(MGF.repeat(2000).as_bytes());
    let checksum = file.len() - 6;
    file[checksum] ^= 1;
    assert!(queries(file).last().unwrap().as_ref().unwrap_err().fatal);
}

/// Gives its bytes a few at a time, and then fails as a dropped connection does.
struct BrokenUpload<'a>(&'a [u8]);

impl Read for BrokenUpload<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = buffer.len().min(7);
        match self.0.read(&mut buffer[..length])? {
            0 => Err(io::ErrorKind::UnexpectedEof.into()),
            count => Ok(count),
        }
    }
}

#[test]
fn a_broken_upload_is_fatal_even_between_entries() {
    for file in samples::all() {
        for bytes in [gzip(file.as_bytes()), file.into()] {
            let last = read_queries(BrokenUpload(&bytes), "file").unwrap().last().unwrap();
            assert!(last.unwrap_err().fatal);
        }
    }
}

#[test]
fn endless_input_is_refused_in_bounded_memory() {
    let last = |start: &str, filler| {
        read_queries(start.as_bytes().chain(io::repeat(filler)), "file").unwrap().last().unwrap()
    };
    assert_problem(&last("BEGIN IONS\nTITLE=", b'a'), "a line of over");
    assert_problem(&last("<mzML><binary>", b'A'), "an XML element of over");
    let crowded = format!("BEGIN IONS\nPEPMASS=500\n{}END IONS\n", "1 1\n".repeat(1_000_001));
    assert_problem(&queries(crowded)[0], "over 1000000 peaks");
}

#[test]
fn a_gzip_bomb_is_refused() {
    let blank_lines = gzip((" ".repeat(1 << 20) + "\n").repeat(4).as_bytes());
    let items = queries([gzip(MGF.as_bytes()), blank_lines.repeat(1000)].concat());
    assert_problem(items.last().unwrap(), "ratio of over 500");
}

#[test]
fn what_is_no_spectrum_file_is_refused() {
    assert!(matches!(read_queries(&b""[..], "file"), Err(FileError::Empty { .. })));
    for file in [
        &b"hello\n"[..],
        b"<mzData>",
        b"\xff\xfeB\0E\0",
        b"PK\x03\x04\0\nBEGIN IONS\n",
        b"# remark",
    ] {
        assert!(matches!(read_queries(file, "file"), Err(FileError::UnknownFormat { .. })));
    }
}

/// A disk that fails once, when it is asked for the byte at `fails_at`.
struct FailingDisk {
    file: io::Cursor<String>,
    fails_at: Option<u64>,
}

impl FailingDisk {
    fn after(sound: &str, rest: &str) -> Self {
        Self { file: io::Cursor::new(format!("{sound}{rest}")), fails_at: Some(sound.len() as u64) }
    }
}

impl Read for FailingDisk {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        const EIO: i32 = 5;
        match self.fails_at.take_if(|at| *at == self.file.position()) {
            Some(_) => Err(io::Error::from_raw_os_error(EIO)),
            None => self.file.by_ref().take(1).read(buffer),
        }
    }
}

impl io::Seek for FailingDisk {
    fn seek(&mut self, to: io::SeekFrom) -> io::Result<u64> {
        self.file.seek(to)
    }
}

#[test]
fn an_error_of_the_disk_is_not_blamed_on_the_file() {
    for file in samples::all() {
        let at_once = read_queries(FailingDisk::after("", &file), "file");
        assert!(matches!(at_once, Err(FileError::Disk { .. })));
        let last = read_queries(FailingDisk::after(&file, ""), "file").unwrap().last().unwrap();
        assert!(last.unwrap_err().of_disk);
    }
    let table = Identifications::read(FailingDisk::after("scan\tpep", "tide\n"), "file", None);
    assert!(matches!(table, Err(FileError::Disk { .. })));
}

#[test]
fn an_error_of_the_disk_in_the_first_pass_over_a_run_makes_no_row_an_orphan() {
    let scan = |scan| format!("BEGIN IONS\nSCANS={scan}\nPEPMASS=235.634\n200 5\nEND IONS\n");
    let table = "scan\tpeptide\tcharge\n1\tPEPK\t2\n2\tPEPK\t2\n";
    let table = Identifications::read(table.as_bytes(), "run.tsv", None).unwrap();
    let run = table.annotate(FailingDisk::after(&scan(1), &scan(2)), "run.mgf");
    assert!(matches!(run, Err(FileError::Disk { .. })));
}

#[test]
fn a_quote_that_is_lost_anywhere_in_xml_is_no_cut() {
    for file in [&samples::mzml(), MZXML] {
        for (place, _) in file.match_indices('"') {
            let damaged = [&file[..place], &file[place + 1..]].concat();
            let Ok(found) = Inspection::of(damaged.as_bytes(), "file") else { continue };
            assert!(found.problems.iter().all(|it| !it.cut_off), "{place}: {:?}", found.problems);
        }
    }
}

#[test]
fn a_byte_order_mark_does_not_make_a_cut_malformed() {
    let file = format!("\u{feff}{}", samples::mzml());
    for length in file.find("<spectrum ").unwrap()..file.trim_end().len() {
        let found = Inspection::of(&file.as_bytes()[..length], "file").unwrap();
        assert!(found.problems.last().unwrap().cut_off, "{length}: {:?}", found.problems);
    }
}

#[test]
fn a_gzip_file_may_end_in_zeros_but_has_nothing_after_them() {
    let packed = crate::samples::gzip(crate::samples::MGF.as_bytes());
    let twice = packed.repeat(2);
    for zeros in [1, 9, 100_000] {
        let padded = [twice.clone(), vec![0; zeros]].concat();
        assert_eq!(crate::queries(&padded), crate::queries(&twice));
        let last = crate::queries([padded, packed.clone()].concat()).pop().unwrap();
        crate::assert_problem(&last, "damaged");
    }
}
