//! The `search` crate of SpectraMesh.
