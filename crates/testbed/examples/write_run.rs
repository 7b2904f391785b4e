//! Writes a run of generated query spectra as MGF, for a mesh that `up` filled with seed 1:
//! `cargo run --release --example write_run -- 20000 > run.mgf`.

use std::io::{BufWriter, Write, stdout};

use anyhow::Context;
use generator::{QueryMix, World};

fn main() -> anyhow::Result<()> {
    let count: u64 = std::env::args().nth(1).context("say how many spectra")?.parse()?;
    let queries = World::new(1).queries(QueryMix::default());
    let mut out = BufWriter::new(stdout().lock());
    for scan in 0..count {
        formats::mgf::write_query(&mut out, &format!("scan={scan}"), &queries.spectrum(scan))?;
    }
    Ok(out.flush()?)
}
