//! The `index` crate of SpectraMesh.
