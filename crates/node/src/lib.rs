//! The `node` crate of SpectraMesh.
