//! The `generator` crate of SpectraMesh.
