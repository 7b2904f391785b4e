//! Tables that are saved as Parquet.

use std::io::Cursor;
use std::sync::Arc;

use parquet::basic::Compression;
use parquet::column::writer::ColumnWriter;
use parquet::file::properties::WriterProperties;
use parquet::file::writer::SerializedFileWriter;
use parquet::schema::parser::parse_message_type;
use spectramesh_formats::{FileError, Identifications, LibraryItem, read_library, read_library_in};

use crate::samples::gzip;
use crate::scenes::run_of;

/// As DIA-NN 2 names its columns. The second precursor is a decoy, and the third is above the cut.
const LIBRARY: &str = "\
Modified.Sequence~Precursor.Charge~Decoy~Q.Value~Precursor.Mz~Product.Mz~Relative.Intensity~Protein.Group~Flags
YIC(UniMod:4)ENQDSISSK~2~0~0.01~722.3246~277.1547~0.382~P00001~1
YIC(UniMod:4)ENQDSISSK~2~0~0.01~722.3246~321.1769~1~P00001~1
SLHTLFGDEIK~2~0~0.001~630.3352~201.1234~0.5~rev_P00002~1
SLHTLFGDELK~2~0~0.04~630.3352~201.1234~0.5~P00003~1
SLHTLFGEDLK~2~0~0~630.3352~260.1969~0.25~P00004~1
";

/// Each row is a group of its own. A letter of `kinds` says whether a column has text, integers or floats.
fn parquet(table: &str, kinds: &str, compression: Compression) -> Vec<u8> {
    let mut rows = table.lines().map(|line| line.split('~'));
    let columns = rows.next().unwrap().zip(kinds.chars()).map(|(name, kind)| match kind {
        't' => format!("required binary {name} (UTF8);"),
        'i' => format!("required int64 {name};"),
        _ => format!("required float {name};"),
    });
    let schema = parse_message_type(&format!("message table {{ {} }}", String::from_iter(columns)));
    let settings = Arc::new(WriterProperties::builder().set_compression(compression).build());
    let mut file =
        SerializedFileWriter::new(Vec::new(), Arc::new(schema.unwrap()), settings).unwrap();
    for row in rows {
        let mut group = file.next_row_group().unwrap();
        for cell in row {
            let mut column = group.next_column().unwrap().unwrap();
            let written = match column.untyped() {
                ColumnWriter::Int64ColumnWriter(it) => {
                    it.write_batch(&[cell.parse().unwrap()], None, None)
                }
                ColumnWriter::FloatColumnWriter(it) => {
                    it.write_batch(&[cell.parse().unwrap()], None, None)
                }
                ColumnWriter::ByteArrayColumnWriter(it) => {
                    it.write_batch(&[cell.into()], None, None)
                }
                _ => unreachable!(),
            };
            written.and_then(|_| column.close()).unwrap();
        }
        group.close().unwrap();
    }
    file.into_inner().unwrap()
}

fn items(file: &[u8]) -> Vec<LibraryItem> {
    read_library(file, "file").unwrap().map(Result::unwrap).collect()
}

#[test]
fn a_library_gives_what_its_text_does() {
    let wanted = items(LIBRARY.replace('~', "\t").as_bytes());
    assert!(matches!(&wanted[..], [LibraryItem::Entry(first), LibraryItem::Decoy { .. }, _]
        if first.peptide == "YIC[Carbamidomethyl]ENQDSISSK" && first.spectrum.mz == [277.1547, 321.1769]));
    let packed = [Compression::ZSTD(Default::default()), Compression::GZIP(Default::default())];
    for compression in [Compression::UNCOMPRESSED, Compression::SNAPPY].into_iter().chain(packed) {
        let file = parquet(LIBRARY, "tiiffffti", compression);
        assert_eq!([items(&file), items(&gzip(&file))], [wanted.clone(), wanted.clone()]);
    }
}

#[test]
fn a_cut_file_is_refused_and_a_lab_reads_none() {
    let file = parquet(LIBRARY, "tiiffffti", Compression::SNAPPY);
    for length in 1..file.len() {
        assert!(read_library(&file[..length], "file").is_err(), "{length}");
    }
    let refusal = read_library_in(&std::env::temp_dir(), &file[..], "file").err().unwrap();
    assert!(refusal.to_string().contains("spectramesh deposit"));
}

#[test]
fn a_table_of_matches_is_read_with_its_run() {
    let table = "scan~peptide~q_value\n1~LVNELTEFAK~0.001\n2~HLVDEPQNLIK~0.5\n";
    let file = parquet(table, "itf", Compression::SNAPPY);
    let alone = read_library(&file[..], "file").err();
    assert!(matches!(alone, Some(FileError::UnknownFormat { identifications: true, .. })));
    let run = Cursor::new(run_of(&["LVNELTEFAK", "HLVDEPQNLIK"]));
    let matches = Identifications::read(&file[..], "file", Some(0.01)).unwrap();
    let saved = matches.annotate(run, "run.mgf").unwrap().map(|it| crate::as_entry(it).peptide);
    assert_eq!(Vec::from_iter(saved), ["LVNELTEFAK"]);
}
