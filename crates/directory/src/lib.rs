//! The `directory` crate of SpectraMesh.
