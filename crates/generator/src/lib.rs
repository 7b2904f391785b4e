//! Seeded, chemically real MS/MS spectra for labs that do not exist.
//!
//! Everything here is a pure function of seeds, so a checker on another machine can rebuild any
//! entry of any lab without being sent it. `docs/design/generator.md` describes the model and
//! compares its figures with those of real spectra; [`calibration`] measures them.
//!
//! ```
//! use spectramesh_generator::{LabProfile, QueryMix, World};
//!
//! let world = World::new(7);
//! let lab = world.lab(0, LabProfile::default());
//! assert_eq!(lab.entry(1, 42).spectrum.precursor_mz, lab.precursor(1, 42).0);
//! let query = world.queries(QueryMix::default()).spectrum(0);
//! assert!(!query.mz.is_empty());
//! ```

pub mod calibration;
mod fragments;
mod held;
mod ions;
mod lab;
mod narrow;
mod peptide;
mod proteome;
mod queries;
mod query_mix;
mod random;
mod scan;
mod slice;

pub use held::{HeldPrecursor, HeldPrecursors};
pub use lab::{LabProfile, LabSource, lab_sizes};
pub use narrow::NarrowRanges;
pub use queries::QuerySource;
pub use query_mix::QueryMix;
pub use slice::MassSlice;

/// The peptides that exist, how popular each is, and which labs study which organisms.
#[derive(Clone, Copy, Debug)]
pub struct World {
    seed: u64,
}

impl World {
    pub fn new(seed: u64) -> Self {
        Self { seed: random::mix(seed, 0x5eed) }
    }

    /// The spectra of one lab. Labs share popular peptides, and never a spectrum.
    pub fn lab(&self, lab_index: u32, profile: LabProfile) -> LabSource {
        LabSource::new(self.seed, lab_index, profile)
    }

    pub fn held_precursors(&self) -> HeldPrecursors {
        HeldPrecursors::new(self.seed)
    }

    /// An endless stream of query spectra, none a copy of another or of a library spectrum.
    pub fn queries(&self, mix: QueryMix) -> QuerySource {
        QuerySource::new(self.seed, mix)
    }
}
