//! The `api` crate of SpectraMesh.
