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
    let words = [
        one + other,
        one - other,
        one & other,
        one | other,
        one << (other & 31),
        one >> (other & 31),
        short.times(other & !0x8000),
        one.min(other),
        one.max(other),
        one.add_halves(other),
        one.scale_halves(other),
        one.raise_halves(),
        one.max_halves(other),
        (one & 0x0f0f_0f0f).look_up(&bytes),
        one.high_halves(other),
        one.after(other),
        one.if_negative(other, third),
        one.if_at_most(other, third, 7),
        vectors.load(&compressed),
    ];
    let sets = [one.at_most(other), one.equal(other), one.signed_below(other), one.in_set(&set)];
    let [left, right]: [Shorts; 2] = cast(one.words());
    let (shorts, least) = (vectors.shorts(), right[0]);
    let (left, right) = (shorts.load(&left), shorts.load(&right));
    let all = [
        left + right,
        left.min(right),
        left.scaled(right),
        shorts.spread(&bytes),
        shorts.splat(left.highest()),
    ];
    let numbers = sets.into_iter().chain(all.into_iter().flat_map(|some| some.shorts()));
    let numbers =
        numbers.map(u32::from).chain([left.at_least(least).into(), one.halves_at_least(least)]);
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
