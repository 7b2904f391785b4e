//! What must hold for any bytes at all. The seeded mutation test and `fuzz/` share these.

use std::io::Cursor;

use spectramesh_formats::{
    Composition, Identifications, Inspection, LibraryItem, Peptide, Problem, mgf, read_library,
    read_queries,
};

pub fn check_file(bytes: &[u8]) {
    let Ok(library) = read_library(bytes, "file") else { return };
    let items: Vec<_> = library.collect();
    check_items(&items);

    let queries: Vec<_> = read_queries(bytes, "file").unwrap().collect();
    assert_eq!(queries.len(), items.len());
    for query in queries.iter().flatten() {
        query.spectrum.validate().unwrap();
    }

    // Every whole entry is accounted for, under its own index.
    let indexes = queries.iter().filter_map(|query| match query {
        Ok(query) => Some(query.index),
        Err(problem) => problem.entry.filter(|_| !is_last(problem)),
    });
    let whole_entries = Inspection::of(bytes, "file").unwrap().spectra;
    assert!(indexes.eq(0..whole_entries as u32));
}

pub fn check_identifications(table: &[u8], run: &[u8]) {
    let annotated = Identifications::read(table, "table", Some(0.01))
        .and_then(|table| table.annotate(Cursor::new(run), "run"));
    if let Ok(annotated) = annotated {
        check_items(&annotated.collect::<Vec<_>>());
    }
}

pub fn check_peptide(text: &str) {
    if let Ok(peptide) = Peptide::parse(text) {
        let again = Peptide::parse(peptide.proforma()).map(Peptide::into_proforma);
        assert_eq!(again.as_deref(), Ok(peptide.proforma()), "from {text:?}");
        Composition::of(peptide.proforma()).unwrap();
    }
}

fn is_last(problem: &Problem) -> bool {
    problem.fatal || problem.cut_off
}

fn check_items(items: &[Result<LibraryItem, Problem>]) {
    for (place, item) in items.iter().enumerate() {
        match item {
            Err(problem) => assert!(!is_last(problem) || place + 1 == items.len()),
            Ok(LibraryItem::Decoy { .. }) => {}
            Ok(LibraryItem::Unidentified { .. }) => panic!("none was asked for"),
            // An entry survives being written and read again, so it was valid and canonical.
            Ok(LibraryItem::Entry(entry)) => {
                let mut file = Vec::new();
                mgf::write_entry(&mut file, entry).unwrap();
                let again = read_library(&file[..], "again").unwrap().next().unwrap();
                let Ok(LibraryItem::Entry(again)) = again else {
                    panic!("{entry:?} became {again:?}")
                };
                assert_eq!((&again.peptide, &again.spectrum), (&entry.peptide, &entry.spectrum));
            }
        }
    }
}
