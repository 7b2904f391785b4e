//! The `spectra` crate of SpectraMesh.
