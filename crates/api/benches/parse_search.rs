//! Microseconds to read one query spectrum of 130 peaks: `cargo bench -p spectramesh-api`.

use std::hint::black_box;
use std::time::Instant;

use rand::{Rng, SeedableRng, rngs::StdRng};
use spectramesh_api::{QuerySpectrum, SearchRequest, parse_search};

const BATCHES: usize = 100;
const BATCH_SPECTRA: usize = 100;

fn bodies(shape: impl Fn(f64, i32) -> f64) -> Vec<Vec<u8>> {
    let mut random = StdRng::seed_from_u64(1);
    let mut spectrum = || QuerySpectrum {
        id: "scan=12345".to_owned(),
        precursor_mz: 582.3189,
        charge: Some(2),
        mz: (0..130).map(|_| shape(random.random_range(100.0..1500.0), 4)).collect(),
        intensity: (0..130).map(|_| shape(10f64.powf(random.random_range(2.0..6.0)), 1)).collect(),
    };
    let request = |_| {
        let spectra = (0..BATCH_SPECTRA).map(|_| spectrum()).collect();
        serde_json::to_vec(&SearchRequest { spectra, ..Default::default() }).unwrap()
    };
    (0..BATCHES).map(request).collect()
}

fn time(bodies: &[Vec<u8>], parse: impl Fn(&[u8]) -> SearchRequest) -> f64 {
    let start = Instant::now();
    bodies.iter().for_each(|body| drop(black_box(parse(body))));
    start.elapsed().as_secs_f64() * 1e6 / (BATCHES * BATCH_SPECTRA) as f64
}

fn main() {
    let short = bodies(|x, decimals| (x * 10f64.powi(decimals)).round() / 10f64.powi(decimals));
    for (name, bodies) in [("short decimals", short), ("17 digits", bodies(|x, _| x))] {
        for _ in 0..5 {
            let plain = time(&bodies, |body| serde_json::from_slice(body).unwrap());
            let scanner = time(&bodies, |body| parse_search(body).unwrap());
            println!("{name}: serde_json {plain:.2} us, parse_search {scanner:.2} us");
        }
    }
}
