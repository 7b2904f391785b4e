//! The `client` crate of SpectraMesh.
