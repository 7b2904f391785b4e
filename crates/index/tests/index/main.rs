//! The index through its public interface.

mod edges;
mod exactness;
mod extremes;
mod families;
mod fixture;
mod hostile;
mod likely_labs;
mod outgrown;
mod storage;
