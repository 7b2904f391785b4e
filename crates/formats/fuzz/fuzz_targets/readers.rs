//! Gives the same bytes to every reader. From `crates/formats`:
//!
//! ```text
//! cargo +nightly fuzz run readers -- -max_len=4096
//! ```
//!
//! Put the first 4 KB of some real files in `fuzz/corpus/readers` to start it off.

#![no_main]

#[path = "../../tests/formats/invariants.rs"]
mod invariants;

const RUN: &[u8] =
    b"BEGIN IONS\nTITLE=first\nSCANS=8\nPEPMASS=310.65\nCHARGE=2+\n147.11 20\nEND IONS\n";

libfuzzer_sys::fuzz_target!(|bytes: &[u8]| {
    invariants::check_file(bytes);
    invariants::check_identifications(bytes, RUN);
    invariants::check_peptide(&String::from_utf8_lossy(bytes));
});
