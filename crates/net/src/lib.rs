//! The `net` crate of SpectraMesh.
