//! Every set of instructions that this processor has gives what the portable code does.

use rand::prelude::*;

use super::*;

/// What each operation makes of some random words.
fn outcomes(vectors: impl Vectors, seed: u64) -> (Vec<Words>, Vec<u32>) {
    let mut random = StdRng::seed_from_u64(seed);
    // Few different bits make equal words common.
    let bits = *[u32::MAX, 0x8000_8001, 0x0003_0003].choose(&mut random).unwrap();
    let [one, other, third] = [(); 3].map(|()| vectors.load(&random.random()) & bits);
    let (bytes, places, set) = (random.random(), random.random(), random.random());
    let (short, mut compressed) = (one >> 17, [0; VECTOR]);
    one.compress(places, &mut compressed);
    compressed[places.count_ones() as usize..].fill(0);
    let squares = (other >> 10).max(1);
    for (place, found) in short.over_root(1020.0, squares).words().into_iter().enumerate() {
        let exact =
            f64::from(short.words()[place]) * 1020.0 / f64::from(squares.words()[place]).sqrt();
        assert!(((exact * 0.9996) as u32..=(exact * 1.0004) as u32).contains(&found));
    }
    let words = [
        one + other,
        one - other,
        one & other,
        one | other,
        one << (other & 31),
        one >> (other & 31),
        one.min(other),
        one.max(other),
        short.times(other >> 17),
        one.after(other),
        one.if_at_most(other, third, 7),
        vectors.widen(&bytes),
        vectors.expand(places, &bytes),
        vectors.load(&compressed),
    ];
    let sets = [
        one.at_most(other),
        one.at_least(other),
        one.equal(other),
        one.halves_within(places, random.random::<u32>() & bits, random.random::<u32>() & bits),
        one.in_set(&set),
    ];
    let numbers = sets.into_iter().map(u32::from).chain([one.highest()]);
    (words.map(Vector::words).into(), numbers.collect())
}

#[test]
fn all_versions_agree() {
    for (seed, limit) in (0..2000).flat_map(|seed| Simd::ALL.map(|limit| (seed, limit))) {
        let found = match Cpu::up_to(limit) {
            Cpu::Portable(vectors) => outcomes(vectors, seed),
            #[cfg(target_arch = "x86_64")]
            Cpu::Avx2(vectors) => outcomes(vectors, seed),
            #[cfg(target_arch = "x86_64")]
            Cpu::Avx512(vectors) => outcomes(vectors, seed),
        };
        assert_eq!(found, outcomes(portable::Portable, seed), "{limit:?}, seed {seed}");
    }
}
