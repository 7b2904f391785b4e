//! The `formats` crate of SpectraMesh.
