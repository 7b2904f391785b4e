//! The `library` crate of SpectraMesh.
