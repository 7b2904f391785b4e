//! Small files that would take much memory, time or disk.

use std::io::Write;

use base64::Engine;
use flate2::Compression;
use flate2::write::{GzEncoder, ZlibEncoder};
use spectramesh_formats::{read_library, read_queries};

use crate::more_samples::blib;
use crate::public_libraries::dlib;
use crate::{assert_problem, entries, library};

const THOUSAND: &str =
    "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 1000)";

fn zlib_of_zeros(bytes: usize) -> Vec<u8> {
    let mut packer = ZlibEncoder::new(Vec::new(), Compression::default());
    packer.write_all(&vec![0; bytes]).and_then(|()| packer.finish()).unwrap()
}

#[track_caller]
fn assert_expands_too_far(file: &[u8]) {
    let last = read_queries(file, "file").unwrap().last().unwrap().map(drop);
    assert_problem(&last, "ratio of over 500");
    assert!(last.unwrap_err().fatal);
}

#[test]
fn a_table_may_be_as_wide_as_a_spreadsheet_but_not_have_millions_of_cells() {
    let table = |in_header: usize, in_row: usize| {
        format!(
            "PrecursorMz\tProductMz\tLibraryIntensity\tModifiedPeptide\tPrecursorCharge{}\n\
             582.319\t300.2\t1\tLVNELTEFAK\t2{}\n",
            "\t".repeat(in_header),
            "\t".repeat(in_row)
        )
    };
    assert_eq!(entries(table(16_384, 16_384)).len(), 1);
    assert_problem(&library(table(0, 1 << 20))[0], "over 100000 cells");
    let refusal = read_library(table(1 << 20, 0).as_bytes(), "file").err().unwrap();
    assert!(refusal.to_string().contains("over 100000 cells"), "{refusal}");
}

#[test]
fn views_that_are_each_within_the_limit_are_refused_together() {
    let with_views = |count: usize| {
        blib(&format!(
            "PRAGMA writable_schema = ON; {THOUSAND} INSERT INTO sqlite_schema
             SELECT 'view', 'v' || i, 'v' || i, 0, 'CREATE VIEW v' || i || ' AS SELECT 1 IN ({}1)'
             FROM n LIMIT {count}",
            "1,".repeat(30_000)
        ))
    };
    assert_eq!(entries(with_views(3)).len(), 2);
    let refusal = read_library(&with_views(40)[..], "file").err().unwrap();
    assert!(refusal.to_string().contains("schema has over 1 MiB"), "{refusal}");
}

#[test]
fn entries_that_all_name_one_row_pay_for_it_each() {
    assert_expands_too_far(&blib(&format!(
        "DROP TABLE RefSpectra; DELETE FROM RefSpectraPeaks;
         CREATE TABLE RefSpectra (id, peptideSeq, peptideModSeq, precursorMZ, precursorCharge, numPeaks);
         {THOUSAND} INSERT INTO RefSpectra SELECT 1, 'PEPK', 'PEPK', 500, 2, 80000 FROM n;
         INSERT INTO RefSpectraPeaks VALUES (1, printf('%.640000c', '@'), printf('%.320000c', '@'))"
    )));
}

#[test]
fn packed_arrays_count_even_if_their_entries_are_faulty() {
    let array = String::from_iter(zlib_of_zeros(800_000).iter().map(|it| format!("{it:02x}")));
    let database = dlib(&format!(
        "{THOUSAND} INSERT INTO entries
         SELECT 500, 2, 'PEPK', 'PEPK', 800000, x'{array}', x'00' FROM n"
    ));
    let array = base64::engine::general_purpose::STANDARD.encode(zlib_of_zeros(9_000_000));
    let spectrum = format!(
        r#"<spectrum id="a"><cvParam accession="MS:1000511" value="2"/><binaryDataArray>
           <cvParam accession="MS:1000514"/><cvParam accession="MS:1000523"/>
           <cvParam accession="MS:1000574"/><binary>{array}</binary></binaryDataArray></spectrum>"#
    );
    let scan = format!(r#"<scan msLevel="2"><peaks compressionType="zlib">{array}</peaks></scan>"#);
    for file in [
        database,
        format!("<mzML>{}</mzML>", spectrum.repeat(40)).into(),
        format!("<mzXML>{}</mzXML>", scan.repeat(40)).into(),
    ] {
        let mut packer = GzEncoder::new(Vec::new(), Compression::default());
        assert_expands_too_far(&packer.write_all(&file).and_then(|()| packer.finish()).unwrap());
    }
}

#[test]
fn what_is_passed_over_for_each_entry_counts_too() {
    let padded = |key: &str, padding: usize| {
        blib(&format!(
            "DROP TABLE RefSpectra; DROP TABLE RefSpectraPeaks;
             CREATE TABLE RefSpectra AS {THOUSAND} SELECT 1 id, 'PEPK' peptideSeq, '' peptideModSeq,
                 500 precursorMZ, 2 precursorCharge, 1 numPeaks FROM n;
             CREATE TABLE RefSpectraPeaks AS
                 SELECT {key} RefSpectraID, zeroblob({padding}), '@@@@@@@@' peakMZ, '@@@@' peakIntensity"
        ))
    };
    assert_eq!(entries(padded("1", 100)).len(), 1000);
    assert_expands_too_far(&padded("1", 1 << 20));
    let refusal = read_library(&padded("zeroblob(1 << 20)", 0)[..], "file").err().unwrap();
    assert!(refusal.to_string().contains("key of over 8 KiB"), "{refusal}");
}

#[test]
fn a_group_of_parameters_counts_each_time_that_it_is_named() {
    let file = format!(
        r#"<mzML><referenceableParamGroup id="g"><cvParam accession="MS:1000511" value="{}2"/>
           </referenceableParamGroup><spectrum id="a">{}</spectrum></mzML>"#,
        "0".repeat(500_000),
        r#"<referenceableParamGroupRef ref="g"/>"#.repeat(1000)
    );
    assert_expands_too_far(file.as_bytes());
}
