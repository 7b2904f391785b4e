//! Everything that puts a mesh to the test: a launcher, load, faults, an oracle and a checker.
//! No node depends on it.

pub mod bench_lab;
pub mod bench_mesh;
pub mod chaos;
pub mod checker;
pub mod hostile_lab;
pub mod http;
mod load;
pub mod mesh;
pub mod oracle;
