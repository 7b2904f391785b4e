//! Writes a library of generated spectra as MGF, to time its deposit:
//! `cargo run --release --example write_library -- 500000 SEED > library.mgf`.

use std::io::{BufWriter, Write, stdout};

use anyhow::Context;
use generator::{LabProfile, World};

fn main() -> anyhow::Result<()> {
    let argument = |place| std::env::args().nth(place).context("give a count and a seed");
    let (count, seed): (u32, u64) = (argument(1)?.parse()?, argument(2)?.parse()?);
    let lab = World::new(seed).lab(0, LabProfile { specialist: false, prepared_only: true });
    let mut out = BufWriter::with_capacity(1 << 20, stdout().lock());
    for index in 0..count {
        formats::mgf::write_entry(&mut out, &lab.entry(1, index))?;
    }
    Ok(out.flush()?)
}
