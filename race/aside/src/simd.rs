//! A limit on the vector instructions that a search uses. Answers never depend on it.

/// Below the limit, a searcher takes the widest instructions that its processor has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Simd {
    None,
    Avx2,
    Avx512,
}

impl Simd {
    pub const ALL: [Simd; 3] = [Simd::None, Simd::Avx2, Simd::Avx512];

    /// No limit, unless `SPECTRAMESH_SIMD` is `none` or `avx2`.
    pub fn from_environment() -> Simd {
        match std::env::var("SPECTRAMESH_SIMD").as_deref() {
            Ok("none") => Simd::None,
            Ok("avx2") => Simd::Avx2,
            _ => Simd::Avx512,
        }
    }
}
