//! The `testbed` crate of SpectraMesh.
