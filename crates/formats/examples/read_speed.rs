//! Times reading, from memory and on one core: `cargo run --release --example read_speed -- FILE...`

use std::hint::black_box;
use std::time::{Duration, Instant};

use spectramesh_formats::{Inspection, read_queries};

fn main() -> Result<(), Box<dyn std::error::Error>> {
    for name in std::env::args().skip(1) {
        let bytes = std::fs::read(&name)?;
        let queries = read_queries(&bytes[..], &name)?.flatten();
        let peaks: usize = queries.map(|query| query.spectrum.mz.len()).sum();
        let mut times = Vec::new();
        let mut spectra = 0.0;
        while times.len() < 5 || times.iter().sum::<Duration>() < Duration::from_secs(1) {
            let start = Instant::now();
            spectra = black_box(Inspection::of(&bytes[..], &name)?).spectra as f64;
            times.push(start.elapsed());
        }
        times.sort();
        let median = times[times.len() / 2].as_secs_f64();
        println!(
            "{name}: {:.0} peaks and {:.2} us a spectrum, {:.0} MB/s",
            peaks as f64 / spectra,
            median * 1e6 / spectra,
            bytes.len() as f64 / median / 1e6,
        );
    }
    Ok(())
}
