//! Reads the files of real proteomics tools as streams of spectra.
//!
//! [`read_queries`] and [`read_library`] take MGF, mzML, mzXML, MSP, sptxt, mzSpecLib text and
//! blib, gzipped or not, and tell them apart by content. [`Identifications`] puts the peptides of a
//! search engine's output on a run's spectra.
//!
//! # Invariants
//!
//! - A reader ends only at the file's clean end, or right after a [`Problem`] that says why.
//! - Memory is bounded whatever the file holds: by one line, by one entry's peaks, and by the
//!   32 MiB that MSP reads ahead.
//! - Every spectrum handed out passes `Spectrum::validate`, and every peptide is canonical.
//! - A library entry's precursor is within 20 ppm of its peptide's m/z, unless that mass is unknown.
//!
//! ```
//! let file = "BEGIN IONS\nPEPMASS=309.15\nCHARGE=2+\nSEQ=PEM(ox)PK\n244.17 80\nEND IONS\n";
//! let mut library = spectramesh_formats::read_library(file.as_bytes(), "run.mgf").unwrap();
//! let Some(Ok(spectramesh_formats::LibraryItem::Entry(entry))) = library.next() else { panic!() };
//! assert_eq!(entry.peptide, "PEM[Oxidation]PK");
//! ```

mod acquisition;
mod advice;
mod decimal;
mod expansion;
mod fields;
mod format;
mod formula_guard;
mod identifications;
mod input;
mod inspection;
mod lab_list;
mod lines;
mod member_list;
pub mod mgf;
mod msp;
mod mzml;
mod mzspeclib;
mod mzxml;
mod numbered_names;
#[cfg_attr(target_family = "wasm", path = "without_parquet.rs")]
mod parquet_table;
mod peak_list;
mod people;
mod peptide;
mod problem;
mod protein_fields;
mod proteins;
mod reader;
mod readers;
mod reagents;
mod record;
mod reference;
mod remarks;
mod sdrf;
mod sheet;
#[cfg_attr(target_family = "wasm", path = "without_sqlite.rs")]
mod sqlite;
mod text;
mod transcoding;
mod transitions;
mod unfinished_database;
mod unidentified;
mod xml;

pub use acquisition::{Acquisition, DIA_ADVICE};
pub use format::Format;
pub use formula_guard::guard_formulas;
pub use identifications::{
    AnnotatedRun, CONFIDENT_MARGIN, ColumnChoice, Confidence, DECOY_MARGIN_FACTOR, Identifications,
    LeftOut, PinId, Summary, TableRules, WRONG_TARGETS_PER_DECOY, counted_margin,
    least_confident_margin, path_as_text, run_in, run_path, run_stem,
};
pub use inspection::{Inspection, inspect};
pub use lab_list::{LabList, ListedLab};
pub use people::{People, Person};
pub use peptide::{
    Composition, FixedModification, FixedModificationError, Peptide, PeptideError,
    PlacedModification, former_name,
};
pub use problem::{FileError, Problem};
pub use reader::{
    LibraryReader, QueryReader, open, read_library, read_library_as, read_library_in, read_queries,
};
pub use readers::Readers;
pub use record::{DEFAULT_MAX_Q, LibraryItem, NamedSpectrum, PeptideRules};
pub use remarks::Remarks;
pub use sdrf::{ListedContext, Sdrf};
pub use unidentified::run_name;
